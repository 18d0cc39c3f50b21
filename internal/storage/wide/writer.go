// Package wide is the form of a record, or of a change to one, that is too large to
// hold in memory. Many depots can write one key at once, and none of their edits may
// be refused, so a record has no bound on its size (R19).
//
// A narrow change is what causal.Change.Append writes, and is parsed whole. A wide one
// is a stream of elements in dot order, each the part of the change that concerns one
// dot. Its header, which is always held whole, is the element of the zero dot. So any number of changes can be folded as they are read, a dot at a time, and a
// removal meets its version without either having been looked for. An element is
//
//	the lengths of its head, of its stored value, and of that value once decoded
//	its head: a narrow change, less the value
//	the stored value, which a reader may step over
package wide

import (
	"io"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/envelope"
)

// NarrowBytesMax is the longest narrow change that is stored. It holds a storm's hundred
// siblings, and a read that finds one in each of a hundred tables still holds little.
const NarrowBytesMax = 32 << 10

// Append appends c's wide form to b.
func Append(b []byte, c causal.Change) []byte {
	var head []byte
	for part := range c.ByDot() {
		var v causal.Version
		var value []byte
		if len(part.Adds) > 0 {
			v = part.Adds[0]
			value, v.Value = v.Value, nil
			part.Adds = []causal.Version{v}
		}
		head = part.Append(head[:0])
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, len(head)), len(value)), Length(value))
		b = append(append(b, head...), value...)
	}
	return b
}

// Length returns how long a stored value is once it is decoded. That was checked on its way in.
func Length(stored []byte) int {
	n, _ := envelope.Length(stored)
	return n
}

// A Writer makes one change of many, which come in dot order. The result is narrow if it
// is small. Otherwise it is wide, and goes to Out as it is made.
type Writer struct {
	Out io.Writer

	held    []byte
	spilled bool
}

// Add appends a change whose dots are all above those so far.
func (w *Writer) Add(c causal.Change) error {
	if w.held = Append(w.held, c); len(w.held) > NarrowBytesMax {
		return w.spill()
	}
	return nil
}

func (w *Writer) spill() error {
	_, err := w.Out.Write(w.held)
	w.held, w.spilled = w.held[:0], true
	return err
}

// Close returns the narrow result. That is nil if the result is empty, or has gone to Out.
func (w *Writer) Close() (narrow []byte, err error) {
	if w.spilled {
		return nil, w.spill()
	}
	var all causal.Change
	r := NewReader([]Operand{{Value: w.held, Long: true}})
	for r.Next() {
		c := r.Load()
		all.Adds, all.Removes, all.Cuts = append(all.Adds, c.Adds...), append(all.Removes, c.Removes...), append(all.Cuts, c.Cuts...)
	}
	if all.Header = r.Header(); all.Empty() {
		return nil, r.Err()
	}
	return all.Append(nil), r.Err()
}
