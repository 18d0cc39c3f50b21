package index

import (
	"crypto/sha256"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/view/selector"
)

// An edit's terms have one of three forms:
//
//	catalog's ID                                        the edit changes no index of that catalog
//	reference's ID, indexes, [old, new]..., [digest]    it changes the rows of the indexes whose bits are set, from old to new
//	catalog's ID, zero, clock                           it announces a reference, and says nothing of itself
//
// An edit with no terms says nothing either. The old rows are those that the document has at the edit's origin. They come
// of the edits under the reference's clock, and of those that the digest stands for. See window for who may use them.

const (
	// idBytes makes it unlikely that any member of 600 ever takes one ID for another.
	idBytes = len(causal.BriefTerms{})
	// changesBytesMax bounds the rows in an edit. Larger ones cost every link more than a read costs its member.
	changesBytesMax = 512
)

// An id names a catalog, or a reference within its catalog.
type id [idBytes]byte

// splitTerms returns the parts of the two longer forms. The rest is a clock if indexes is zero, and is nil for any other form.
func splitTerms(terms []byte) (_ id, indexes uint64, rest []byte) {
	if len(terms) <= idBytes {
		return id{}, 0, nil
	}
	r := codec.NewReader(terms[idBytes:])
	if indexes = r.Uint(); !r.More() {
		return id{}, 0, nil
	}
	return id(terms), indexes, r.Rest()
}

// append leaves out the digest of no edits, which is most keys'.
func (d digest) append(b []byte) []byte {
	if d == 0 {
		return b
	}
	return codec.AppendFixed(b, uint64(d))
}

// readDigest reads what follows an edit's changes.
func readDigest(r *codec.Reader) digest {
	if !r.More() {
		return 0
	}
	return digest(r.Fixed())
}

func appendAnnouncement(b []byte, catalog id, clock causal.Clock) []byte {
	return clock.Append(codec.AppendUint(append(b, catalog[:]...), 0))
}

// parseAnnouncement returns the reference that some terms announce within a catalog, or nil.
func parseAnnouncement(terms []byte, catalog id) *reference {
	of, indexes, rest := splitTerms(terms)
	if rest == nil || indexes != 0 || of != catalog {
		return nil
	}
	r, hash := codec.NewReader(rest), sha256.Sum256(terms)
	clock := causal.ReadClock(r)
	if r.Done() != nil {
		return nil
	}
	return &reference{id: id(hash[:]), clock: clock, lacking: clock.Entries()}
}

// A change has, for each field, the old terms, one of these, and then the new terms if they differ.
const (
	changeSame      = iota // the terms are as they were, and only a read can tell which part holds them
	changeIntricate        // as in a cell
	changeEmpty            // the field is plain, and has no value
	changeHeld             // and above: the field is plain, and is the edit's own part with the number that is left
)

// appendChange appends the step from one row to the next. The next one's holders have the zero dot if they are the edit's.
func appendChange(b []byte, old, next *row, fields int) []byte {
	for i := range fields {
		b = appendTerms(b, old.cells[i].terms)
		switch c := &next.cells[i]; {
		case c.own:
			b = appendTerms(codec.AppendUint(b, changeHeld+c.holder.Number), c.terms)
		case !c.intricate && c.holder == document.PartID{}:
			b = codec.AppendUint(b, changeEmpty)
		case slices.Equal(c.terms, old.cells[i].terms):
			b = codec.AppendUint(b, changeSame)
		default:
			b = appendTerms(codec.AppendUint(b, changeIntricate), c.terms)
		}
	}
	return b
}

// appendTerms gives each term its length, above a bit that says whether another follows. A zero stands for none.
func appendTerms(b []byte, terms []selector.Term) []byte {
	if len(terms) == 0 {
		return append(b, 0)
	}
	for i, t := range terms {
		b = append(codec.AppendUint(b, len(t)<<1|min(len(terms)-1-i, 1)), t...)
	}
	return b
}

// A change is what an edit does to a document's row in one index.
type change struct {
	// old has only terms. It differs from any other row, so that next is always stored.
	old, next row
	terms     []selector.Term // the memory of the rows' lists
}

// read parses what appendChange wrote, for the edit with a dot. The terms are cut from text, which r is reading.
func (c *change) read(r *codec.Reader, text string, fields int, dot causal.Dot) {
	c.old, c.next, c.terms = row{}, row{}, c.terms[:0]
	for i := range fields {
		old := c.readTerms(r, text)
		c.old.cells[i] = cell{terms: old, holder: document.PartID{Number: -1}}
		switch kind := r.Uint(); kind {
		case changeSame:
			c.next.cells[i] = cell{terms: old, intricate: true}
		case changeIntricate:
			c.next.cells[i] = cell{terms: c.readTerms(r, text), intricate: true}
		case changeEmpty:
		default:
			holder := document.PartID{Dot: dot, Number: int(min(kind-changeHeld, document.FieldsMax))}
			c.next.cells[i] = cell{terms: c.readTerms(r, text), holder: holder}
		}
	}
	if !c.old.withinBound(fields) || !c.next.withinBound(fields) {
		r.Fail()
	}
}

func (c *change) readTerms(r *codec.Reader, text string) []selector.Term {
	first := len(c.terms)
	for head := r.Uint(); head > 0; head = r.Uint() {
		at := len(text) - len(r.Rest())
		length := len(r.Take(head >> 1))
		t := selector.Term(text[at : at+length])
		if length == 0 || length > termBytesMax || len(c.terms) > first && t <= c.terms[len(c.terms)-1] {
			r.Fail()
			return nil
		}
		if c.terms = append(c.terms, t); head&1 == 0 {
			break
		}
	}
	return c.terms[first:len(c.terms):len(c.terms)]
}
