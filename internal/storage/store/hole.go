package store

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
)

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

// Rewalk makes a lenient pass again if it met damage in a table that a compaction has since replaced.
// A new walk cannot meet that table, so this ends. pass must be safe to repeat.
func Rewalk(pass func() error) error {
	for {
		if err := pass(); !errors.Is(err, lsm.ErrMoreDamage) {
			return err
		}
	}
}

// MendQueue ends the known holes in the trimming queue, once every tombstone has been queued again.
func (s *Store) MendQueue(known Holes) error {
	return s.tree.Mend(lsm.Range{From: afterRecords, To: sides[1:]}, nil, known)
}

// Outdate says that the next Ingest may remove any record of some ranges without naming it. They become holes if they
// are not, and what is set aside for them counts as a copy only of the time before.
func (s *Store) Outdate(ranges []Range) {
	for _, r := range ranges {
		s.tree.AddHole(r.inTree(), errStagedUnread)
		s.tree.StopAsides(r.inTree())
	}
}

var errStagedUnread = errors.New("a state delta came while this member or its sender could not read some keys")

// Elsewhere returns edits that are known to change no key in some ranges, or else are covered by the clock of a copy of those.
// The ranges must be within holes.
func (s *Store) Elsewhere(ranges []Range, copied causal.Clock) causal.DotSet {
	r := s.tree.ReadAside()
	defer r.Close()
	holes := slices.DeleteFunc(r.Holes(), func(h lsm.Hole) bool { return len(Intersect(Holes{h}.Records(), ranges)) == 0 })
	return s.elsewhere(r, holes).Union(s.sinceLastEntry(r, holes, copied))
}

// sinceLastEntry returns edits that came after the newest entry of some holes, and before those were set aside.
//
// An edit leaves an entry at its key, its own or a successor's, until a stable delete is trimmed. State deltas rely on that too (R6).
// So the copy must cover the watermark: it then has each such delete, and all that this waited for (R3).
// An edit of release 1.x, whose origin has no stamps, may have left no entry at all.
func (s *Store) sinceLastEntry(r *lsm.AsideReader, holes Holes, copied causal.Clock) causal.DotSet {
	if len(holes) == 0 || !copied.CoversAll(s.Watermark()) {
		return nil
	}
	metadata, past := s.tree.Past()
	now := progressOf(metadata)
	steps, to := parsePast(past, now.Clock), now.Clock.Clone()
	newest := now.Clock.Total() + now.swept
	for _, step := range steps { // no earlier clock is known, so older entries need no look
		newest -= step.edits()
	}
	for i, h := range holes {
		var known bool
		if newest, known = r.Newest(h, newest); !known {
			return nil
		} else if i == 0 || !bytes.Equal(r.Metadata(h), r.Metadata(holes[i-1])) {
			to.Meet(progressOf(r.Metadata(h)).Clock)
		}
	}
	from := now.Clock
	for _, step := range steps {
		if from.Total()+now.swept-step.edits() < newest {
			break
		}
		step.undo(from)
	}
	var edits []causal.Range
	for origin, last := range to {
		if after := max(from[origin], s.Retirements().Last(origin)); after < last && now.Lives[origin].Last != 0 {
			edits = append(edits, causal.Range{Origin: origin, After: after, Through: last})
		}
	}
	return causal.NewDotSet(edits...)
}

// elsewhere returns the edits that were applied during a lull of every one of some holes.
func (s *Store) elsewhere(r *lsm.AsideReader, holes Holes) (common causal.DotSet) {
	for i, h := range holes {
		if lulls := r.Lulls(h); i == 0 {
			common = s.editsDuring(lulls)
		} else if !reflect.DeepEqual(lulls, r.Lulls(holes[i-1])) { // as they usually are
			common = common.Without(common.Without(s.editsDuring(lulls)))
		}
	}
	return common
}

func (s *Store) editsDuring(lulls []lsm.Lull) causal.DotSet {
	var edits []causal.Range
	for _, lull := range lulls {
		from, to := s.Retirements().Expand(progressOf(lull.From).Clock), s.Retirements().Expand(progressOf(lull.To).Clock)
		for origin, last := range to.Beyond(from) {
			edits = append(edits, causal.Range{Origin: origin, After: from[origin], Through: last})
		}
	}
	return causal.NewDotSet(edits...)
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
