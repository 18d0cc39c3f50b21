package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
)

// A Range is the records from one key up to but not including another. An empty To has no end.
type Range struct{ From, To string }

// Holds reports whether key is in r.
func (r Range) Holds(key string) bool { return key >= r.From && (r.To == "" || key < r.To) }

// Within returns what r shares with another range, and whether that is anything.
func (r Range) Within(other Range) (Range, bool) {
	if r.From = max(r.From, other.From); r.To == "" || other.To != "" && other.To < r.To {
		r.To = other.To
	}
	return r, r.Holds(r.From)
}

// Append appends r's encoding to b.
func (r Range) Append(b []byte) []byte { return codec.AppendBytes(codec.AppendBytes(b, r.From), r.To) }

// ReadRange reads what Range.Append wrote, which is never empty.
func ReadRange(from *codec.Reader) Range {
	r := Range{string(from.Bytes()), string(from.Bytes())}
	if !r.Holds(r.From) {
		from.Fail()
	}
	return r
}

// Ranges are a list of them that can be kept in a file of JSON, which would spoil a bound that ends inside a character.
type Ranges []Range

// MarshalText implements encoding.TextMarshaler.
func (all Ranges) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, codec.AppendList(nil, all, Range.Append)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (all *Ranges) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	r := codec.NewReader(encoded)
	*all = codec.ReadList(r, 2, ReadRange)
	return errors.Join(err, r.Done())
}

// inTree returns r in the tree's keys.
func (r Range) inTree() lsm.Range {
	keys := lsm.Range{From: appendRecordKey(nil, r.From), To: afterRecords}
	if r.To != "" {
		keys.To = appendRecordKey(nil, r.To)
	}
	return keys
}

// Holes are a store's holes at one moment, in any of its tables.
type Holes []lsm.Hole

// Holes returns the holes that the store has now.
func (s *Store) Holes() Holes { return s.tree.Holes() }

// Records returns those among the records, in key order.
func (holes Holes) Records() (found []Range) {
	for _, h := range holes {
		if from, to := within(h, tableRecords); from != nil {
			found = append(found, Range{string(from[1:]), string(to[1:])})
		}
	}
	return found
}

// Hold reports whether a record is in one.
func (holes Holes) Hold(key string) bool {
	if len(holes) == 0 {
		return false
	}
	from := appendRecordKey(nil, key)
	return overlap(holes, from, append(slices.Clip(from), 0))
}

// Overlap reports whether any of a range's records is in one.
func (holes Holes) Overlap(keys Range) bool {
	h := keys.inTree()
	return overlap(holes, h.From, h.To)
}

// Ranges returns the Union of Records.
func (holes Holes) Ranges() []Range { return Union(holes.Records()) }

// Union returns the keys of some holes, which it sorts, as ranges that do not touch, in order.
func Union(records []Range) (ranges []Range) {
	slices.SortFunc(records, func(a, b Range) int { return strings.Compare(a.From, b.From) })
	for _, h := range records {
		if last := len(ranges) - 1; last < 0 || ranges[last].To != "" && ranges[last].To < h.From {
			ranges = append(ranges, h)
		} else if h.To == "" || !ranges[last].Holds(h.To) {
			ranges[last].To = h.To
		}
	}
	return ranges
}

// InQueue reports whether the trimming queue has one, or the table of conflicts beside it. Both are read without them.
func (holes Holes) InQueue() bool { return overlap(holes, afterRecords, sides[1:]) }

// within returns the part of a hole whose keys begin with one byte, or nil.
func within(h lsm.Hole, first byte) (from, to []byte) {
	if from, to = later(h.From, []byte{first}), earlier(h.To, []byte{first + 1}); bytes.Compare(from, to) >= 0 {
		return nil, nil
	}
	return from, to
}

func later(a, b []byte) []byte   { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }
func earlier(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }

func overlap(holes []lsm.Hole, from, to []byte) bool {
	return slices.ContainsFunc(holes, func(h lsm.Hole) bool { return bytes.Compare(h.From, to) < 0 && bytes.Compare(from, h.To) < 0 })
}

// IsHole reports whether a read failed because it came to a hole.
func IsHole(err error) bool { return errors.As(err, new(*lsm.HoleError)) }

// HoleMet returns the range of records that made a read fail, if one did.
func HoleMet(err error) (Range, bool) {
	if e, met := errors.AsType[*lsm.HoleError](err); met {
		for _, h := range (Holes{e.Hole}).Records() {
			return h, true
		}
	}
	return Range{}, false
}

func lenientWalk(tree *lsm.Tree) *lsm.Walk {
	w := tree.Walk()
	w.Lenient = true
	return w
}

// MendQueue ends the known holes in the trimming queue, once every tombstone has been queued again.
func (s *Store) MendQueue(known Holes) error {
	return s.tree.Mend(lsm.Range{From: afterRecords, To: sides[1:]}, nil, known)
}

// A Scrub is how far a pass that checks the whole store has come.
type Scrub = lsm.Scrub

// BeginScrub starts a pass.
func (s *Store) BeginScrub() (Scrub, error) { return s.tree.BeginScrub() }

// Scrub checks about bytesMax more, and returns how many it read. Damage becomes holes, and is no error.
func (s *Store) Scrub(pass *Scrub, bytesMax int64) (read int64, err error) {
	return s.tree.Scrub(pass, bytesMax)
}

// Export writes a read-only store's files, each to the writer that next gives. It checks
// every byte on its way, and fails if the copy would have a hole.
func (s *Store) Export(next func(name string, size int64) (io.Writer, error)) error {
	return s.tree.Export(next)
}

// Check is Export to nowhere.
func (s *Store) Check() error {
	return s.Export(func(string, int64) (io.Writer, error) { return io.Discard, nil })
}
