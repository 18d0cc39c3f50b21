package index

import (
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/view/selector"
)

// entriesMax bounds one document's entries in one index. It has one for each way to choose a term of every field.
// A field that would take it past this has termAny in place of its terms.
const entriesMax = 4096

// A row is what an index knows of one document. The zero row, which is not stored, says that all its fields are plain and empty.
type row struct {
	// readAt, unless it is zero, is the log position at which the document was read. The row has every edit up to there.
	readAt uint64
	cells  [FieldsMax]cell
	// undecoded says that the document could not be decoded. It is never stored.
	undecoded bool
}

// A cell is one field of a row.
type cell struct {
	terms []selector.Term // clipped, in order, and none twice
	// intricate says that the field is not document.Field.Plain, so only a read can tell what an edit has made of it.
	intricate bool
	holder    document.PartID // of a plain field's value, or zero
	// own says that the holder is a part of the edit that is being drafted. It is never stored.
	own bool
}

// rowOf returns the row of a merged document, which is nil if it cannot be decoded. Every query that could match it then meets that error.
func rowOf(doc *document.Document, fields []string) (r row) {
	for i, path := range fields {
		f := document.Field{Unknown: true}
		if doc != nil {
			f = doc.Field(path)
		}
		if f.Unknown {
			r.cells[i] = cell{terms: []selector.Term{termAny}, intricate: true}
			continue
		}
		r.cells[i] = cell{terms: clipped(selector.Terms(f)), intricate: !f.Plain, holder: f.Holder}
		r.cells[i].own = f.Plain && len(f.Values) > 0 && f.Holder.Dot == causal.Dot{}
	}
	r.bound(len(fields))
	r.undecoded = doc == nil
	return r
}

func clipped(terms []selector.Term) []selector.Term {
	for i := range terms {
		terms[i] = clip(terms[i])
	}
	return slices.Compact(terms)
}

// bound keeps a row within entriesMax. Its other fields become intricate too, since an edit of one may make room again.
func (r *row) bound(fields int) {
	entries := 1
	for i := range fields {
		if n := max(len(r.cells[i].terms), 1); entries*n <= entriesMax {
			entries *= n
			continue
		}
		r.cells[i].terms = []selector.Term{termAny}
		for j := range fields {
			r.cells[j] = cell{terms: r.cells[j].terms, intricate: true}
		}
	}
}

func (r *row) withinBound(fields int) bool {
	entries := 1
	for i := range fields {
		entries = min(entries*max(len(r.cells[i].terms), 1), entriesMax+1)
	}
	return entries <= entriesMax
}

func (r *row) sameCells(other *row) bool {
	return slices.EqualFunc(r.cells[:], other.cells[:], func(a, b cell) bool {
		return a.intricate == b.intricate && a.holder == b.holder && slices.Equal(a.terms, b.terms)
	})
}

var onlyNone = []selector.Term{termNone}

// listed returns the terms that the entries have for a field.
func (r *row) listed(field int) []selector.Term {
	if terms := r.cells[field].terms; len(terms) > 0 || field == 0 {
		return terms
	}
	return onlyNone
}

// entries yields the terms of each of the row's entries, and its links.
func (r *row) entries(fields int) iter.Seq2[tuple, tuple] {
	return func(yield func(terms, below tuple) bool) {
		count := 1
		for i := range fields {
			count *= len(r.listed(i))
		}
		for n := range count {
			var terms, below tuple
			for i := range fields {
				listed := r.listed(i)
				at := n % len(listed)
				if terms[i], n = listed[at], n/len(listed); at > 0 {
					below[i] = listed[at-1]
				}
			}
			if !yield(terms, below) {
				return
			}
		}
	}
}

// find returns the links of the row's entry for some terms, if it has one.
func (r *row) find(terms *tuple, fields int) (below tuple, found bool) {
	for i := range fields {
		at, found := slices.BinarySearch(r.listed(i), terms[i])
		if !found {
			return below, false
		} else if at > 0 {
			below[i] = r.listed(i)[at-1]
		}
	}
	return below, true
}

// A stored cell begins with its number of terms, above these flags.
const (
	cellIntricate = 1 << iota
	cellHeld
	cellSameDot  // its holder is of the same version as that of the cell before
	cellFlagBits = iota
)

func (r *row) append(b []byte, fields int) []byte {
	b = codec.AppendUint(b, r.readAt)
	var dot causal.Dot
	for _, c := range r.cells[:fields] {
		head := len(c.terms) << cellFlagBits
		switch {
		case c.intricate:
			b = codec.AppendUint(b, head|cellIntricate)
		case c.holder == document.PartID{}:
			b = codec.AppendUint(b, head)
		case c.holder.Dot == dot:
			b = codec.AppendUint(codec.AppendUint(b, head|cellHeld|cellSameDot), c.holder.Number)
		default:
			b = codec.AppendUint(c.holder.Dot.Append(codec.AppendUint(b, head|cellHeld)), c.holder.Number)
		}
		for _, t := range c.terms {
			b = codec.AppendBytes(b, t)
		}
		dot = c.holder.Dot
	}
	return b
}

// parseRow reads what append wrote, or nothing.
func parseRow(value []byte, fields int) (r row, _ error) {
	if len(value) == 0 {
		return r, nil
	}
	from := codec.NewReader(value)
	r.readAt = from.Uint()
	var dot causal.Dot
	for i := range fields {
		c, head := &r.cells[i], from.Uint()
		if c.intricate = head&cellIntricate != 0; head&cellHeld != 0 {
			if head&cellSameDot == 0 {
				dot = causal.ReadDot(from)
			}
			c.holder = document.PartID{Dot: dot, Number: int(from.Uint())}
		}
		for range from.Fitting(head>>cellFlagBits, 2) {
			c.terms = append(c.terms, selector.Term(from.Bytes()))
		}
	}
	if from.Done() != nil {
		return row{}, fmt.Errorf("a row of an index is malformed: %w", disk.ErrDamaged)
	}
	return r, nil
}
