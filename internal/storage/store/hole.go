package store

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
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

// A Hole is a range whose records may have lost versions, or regained replaced ones.
type Hole struct {
	Range
	// Exact is the clock up to which nothing has been lost. It is empty unless the damage was a sender's (R14).
	Exact causal.Clock
	// Missed is the clock of a state delta that has been installed on a hole, and could not tell what to remove.
	Missed causal.Clock
	// Conceded says that an accepted loss has made the hole. Its records have lost no edit here, and only wait for the result.
	Conceded bool
	// Survey, unless it is nil, bounds what the hole has lost.
	Survey *Survey
}

func (h Hole) note() []byte {
	return codec.AppendBool(h.Missed.Append(h.Exact.Append(nil)), h.Conceded)
}

// annotation has the survey. That must not outlast a run of release 1.0, which keeps no removals.
func (h Hole) annotation() []byte {
	if h.Survey == nil {
		return nil
	}
	return h.Survey.append(nil)
}

// holeOf reads a note, which may end early, and an annotation. Either may be empty.
func holeOf(keys Range, note, annotation []byte) Hole {
	r := codec.NewReader(note)
	h := Hole{Range: keys, Exact: causal.ReadClock(r), Missed: causal.ReadClock(r), Conceded: r.More() && r.Bool()}
	if r = codec.NewReader(annotation); r.More() {
		if survey := readSurvey(r); r.Done() == nil {
			h.Survey = &survey
		}
	}
	return h
}

// AppendHole appends all that is known of a hole to b.
func AppendHole(h Hole, b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(h.Append(b), h.note()), h.annotation())
}

// ReadHole reads what AppendHole wrote.
func ReadHole(r *codec.Reader) Hole { return holeOf(ReadRange(r), r.Bytes(), r.Bytes()) }

// MarshalText is for files of JSON, which would spoil a bound that ends inside a character.
func (h Hole) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, h.Missed.Append(h.Exact.Append(h.Append(nil)))), nil
}

// UnmarshalText reads what MarshalText wrote.
func (h *Hole) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	r := codec.NewReader(encoded)
	*h = Hole{Range: ReadRange(r), Exact: causal.ReadClock(r), Missed: causal.ReadClock(r)}
	return errors.Join(err, r.Done())
}

// inTree returns h in the tree's keys, with its clocks as the note.
func (h Hole) inTree() lsm.Hole {
	hole := lsm.Hole{From: appendRecordKey(nil, h.From), To: afterRecords}
	if h.To != "" {
		hole.To = appendRecordKey(nil, h.To)
	}
	if hole.Note, hole.Annotation = h.note(), h.annotation(); len(h.Missed) > 0 {
		hole.Layer = 1 // it has lost nothing itself
	}
	return hole
}

// Holes are a store's holes at one moment, in any of its tables.
type Holes []lsm.Hole

// Holes returns the holes that the store has now.
func (s *Store) Holes() Holes { return s.tree.Holes() }

// Records returns those among the records, oldest first. They may overlap.
func (holes Holes) Records() (found []Hole) {
	for _, h := range holes {
		if from, to := within(h, tableRecords); from != nil {
			found = append(found, holeOf(Range{string(from[1:]), string(to[1:])}, h.Note, h.Annotation))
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

// Unsurveyed returns those among the records that this disk's damage has made, and that have no Survey.
func (holes Holes) Unsurveyed() Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(h lsm.Hole) bool { return !unsurveyed(h) })
}

// Listing returns the holes whose lists of whole records may name one that has since been lost in others.
func (holes Holes) Listing(others Holes) Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(h lsm.Hole) bool {
		return len(h.Note) > 0 || len(Holes{h}.lists()) == 0 || !overlap(others, h.From, h.To)
	})
}

// Awaiting returns those that will end if the disk reads their blocks after all.
func (holes Holes) Awaiting() Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(h lsm.Hole) bool { return h.Awaits == nil })
}

// Survey gives a survey to one of the Unsurveyed holes, at once. The next flush makes it durable.
func (b *Batch) Survey(h lsm.Hole, survey Survey) {
	h.Annotate(b.store.tree, survey.append(nil))
}

// Damage returns those that are not Conceded.
func (holes Holes) Damage() Holes { return holes.without(func(h Hole) bool { return h.Conceded }) }

// Conceded returns those among the records that an accepted loss has made.
func (holes Holes) Conceded() Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(h lsm.Hole) bool { return len(Holes{h}.Damage()) > 0 })
}

func (holes Holes) without(chosen func(Hole) bool) Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(h lsm.Hole) bool { return slices.ContainsFunc(Holes{h}.Records(), chosen) })
}

// Ranges returns the Union of Records.
func (holes Holes) Ranges() []Range { return Union(holes.Records()) }

// Union returns the keys of some holes, which it sorts, as ranges that do not touch, in order.
func Union(records []Hole) (ranges []Range) {
	slices.SortFunc(records, func(a, b Hole) int { return strings.Compare(a.From, b.From) })
	for _, h := range records {
		if last := len(ranges) - 1; last < 0 || ranges[last].To != "" && ranges[last].To < h.From {
			ranges = append(ranges, h.Range)
		} else if h.To == "" || !ranges[last].Holds(h.To) {
			ranges[last].To = h.To
		}
	}
	return ranges
}

// Join returns the Union of some lists of ranges.
func Join(lists ...[]Range) []Range {
	var holes []Hole
	for _, keys := range slices.Concat(lists...) {
		holes = append(holes, Hole{Range: keys})
	}
	return Union(holes)
}

// InQueue reports whether the trimming queue has one, or the table of conflicts beside it. Both are read without them.
func (holes Holes) InQueue() bool { return overlap(holes, afterRecords, sides[1:]) }

// InTrails reports whether the trails have one. It ends with those InQueue, and leaves a gap.
func (holes Holes) InTrails() bool {
	return overlap(holes, []byte{tableTrails}, []byte{tableTrails + 1})
}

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
			return h.Range, true
		}
	}
	return Range{}, false
}

func lenientWalk(tree *lsm.Tree) *lsm.Walk {
	w := tree.Walk()
	w.Lenient = true
	return w
}

// Mend commits a batch that makes every record of a range what it should be, and ends the holes there.
// It does neither if the range has a hole that is not among those known.
func (b *Batch) Mend(r Range, known Holes) error {
	h, s := Hole{Range: r}.inTree(), b.store
	s.mu.Lock()
	defer s.mu.Unlock()
	held, err := s.tree.Mend(h.From, h.To, b.entries, known)
	if err == nil {
		b.applied(0, held)
	}
	return err
}

// MendQueue ends the known holes in the trimming queue, once every tombstone has been queued again.
func (s *Store) MendQueue(known Holes) error {
	_, err := s.tree.Mend(afterRecords, sides[1:], nil, known)
	return err
}

// Reread ends the holes whose blocks can be read after all, and reports whether there were any.
func (s *Store) Reread(ctx context.Context) (ended bool, err error) { return s.tree.Reread(ctx) }

// StopRereading is lsm.StopRereading.
func StopRereading(s *Store, spared ...lsm.Hole) { lsm.StopRereading(s.tree, spared...) }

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
