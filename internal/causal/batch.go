package causal

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Batch is consecutive edits of one origin that travel and apply as one.
type Batch struct {
	First Dot
	// Time is the batch's stamp: Unix milliseconds at the origin, raised so that they never fall within that origin.
	Time  int64
	Edits []Edit
	// Needs, unless it is zero, is the edit that declared the dictionary of these values. The batch waits for it.
	Needs  Dot
	Author []byte // an encoded Byline
	// Follows is the hash of its origin's batch before.
	Follows Hash
	// Hash is not encoded: Parse and Seal work it out.
	Hash Hash
}

// Dot returns the dot of the i-th edit.
func (b Batch) Dot(i int) Dot { return Dot{b.First.Origin, b.First.Counter + uint64(i)} }

// AuthorOf returns the author of the i-th edit's version.
func (b *Batch) AuthorOf(i int) []byte {
	if own := b.Edits[i].Author; own != "" {
		return []byte(own)
	}
	return b.Author
}

// Last returns the dot of the last edit.
func (b Batch) Last() Dot { return Dot{b.First.Origin, b.First.Counter + uint64(len(b.Edits)) - 1} }

// Append appends the batch's encoding to buf.
func (b Batch) Append(buf []byte) []byte {
	buf = b.Follows.Append(codec.AppendUint(b.First.Append(buf), b.Time))
	buf = codec.AppendUint(codec.AppendBytes(b.Needs.AppendOptional(buf), b.Author), len(b.Edits))
	for i := range b.Edits {
		buf = b.Edits[i].append(buf, b.Time)
	}
	return buf
}

// readHeader reads all of a batch that comes before its number of edits.
func (b *Batch) readHeader(r *codec.Reader) {
	b.First, b.Time, b.Follows, b.Needs, b.Author = ReadDot(r), int64(r.Uint()), ReadHash(r), ReadOptionalDot(r), readAuthor(r)
}

func readAuthor(r *codec.Reader) []byte {
	author := r.Bytes()
	if len(author) > AuthorBytesMax {
		r.Fail()
	}
	if len(author) == 0 {
		return nil
	}
	return author
}

// ParseBatch reads what Batch.Append wrote. The values alias data.
func ParseBatch(data []byte) (b Batch, err error) {
	err = b.Parse(data)
	return b, err
}

// Parse is ParseBatch into a batch that is zero, or has been Reset.
func (b *Batch) Parse(data []byte) error {
	err := b.View(data, nil)
	b.Hash = HashOf(data)
	return err
}

// View is Parse for those who read every edit. It leaves out the Hash, and makes the keys and cuts with a Texts.
func (b *Batch) View(data []byte, keys *codec.Texts) error {
	r := codec.NewReader(data)
	b.readHeader(r)
	n := r.Count(editBytes)
	b.Edits = slices.Grow(b.Edits, n)
	for range n {
		b.AddEdit().read(r, b.Time, keys)
	}
	if n == 0 || !b.Last().Valid() { // no record could hold that dot
		r.Fail()
	}
	return r.Done()
}

// BatchKeys yields the keys of an encoded batch that has been parsed once.
func BatchKeys(data []byte, keys *codec.Texts) iter.Seq[string] {
	return func(yield func(string) bool) {
		r := codec.NewReader(data)
		new(Batch).readHeader(r)
		for range r.Count(editBytes) {
			for range r.Count(1) {
				a := Awaited{Dot: ReadDot(r), Effect: Effect(r.Uint())}
				a.ReadDetail(r, 0, keys)
			}
			if SkipExtras(r); !yield(keys.Of(r.Bytes())) {
				return
			}
			r.Bytes()
		}
	}
}

// OnlyKeyAt returns a place in b's encoding that holds its key, if it has one edit. It returns zero otherwise,
// or if it cannot tell without parsing.
func (b *Batch) OnlyKeyAt(encoded []byte) uint16 {
	e := &b.Edits[0]
	end := len(encoded) - len(e.Value) - (bits.Len(uint(len(e.Value))|1)+6)/7
	at := end - len(e.Key)
	if len(b.Edits) > 1 || at <= 0 || at > math.MaxUint16 || string(encoded[at:end]) != e.Key { // a length may have needless bytes
		return 0
	}
	return uint16(at)
}

// Reset empties b. It keeps the memory of a few edits for Parse and AddEdit, and none that it only aliased.
func (b *Batch) Reset() {
	const keptMax, keptEditsMax = 64, 256
	for i := range b.Edits {
		e := &b.Edits[i]
		if *e = (Edit{Awaits: e.Awaits[:0]}); cap(e.Awaits) > keptMax {
			e.Awaits = nil
		}
	}
	if *b = (Batch{Edits: b.Edits[:0]}); cap(b.Edits) > keptEditsMax {
		b.Edits = nil
	}
}

// AddEdit adds an empty edit to a batch that is being filled, and returns it.
func (b *Batch) AddEdit() *Edit {
	b.Edits = slices.Grow(b.Edits, 1)[:len(b.Edits)+1]
	return &b.Edits[len(b.Edits)-1]
}

// BatchSpan reads only the first dot and the number of edits of an encoded batch.
func BatchSpan(data []byte) (first Dot, edits int, err error) {
	first, _, edits, err = BatchPlace(data)
	return first, edits, err
}

// BatchPlace is BatchSpan, with the hash that the batch follows.
func BatchPlace(data []byte) (first Dot, follows Hash, edits int, err error) {
	r := codec.NewReader(data)
	var b Batch
	b.readHeader(r)
	if edits = r.Count(1); edits == 0 {
		return Dot{}, 0, 0, codec.ErrMalformed
	}
	return b.First, b.Follows, edits, nil
}
