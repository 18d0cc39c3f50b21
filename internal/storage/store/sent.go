package store

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/sstable"
)

// A state delta removes only the versions that it finds, so over a block that cannot be read it leaves a hole of its own.
// What it sent of those keys is kept in that hole's list, so that it can be finished if the disk reads the block after all.

// A Sent is a state delta's part for some ranges.
type Sent struct {
	Ranges []Range
	// Full says that the sender had no record but those.
	Full bool
	// Clock, Retired and Copies are the sender's.
	Clock, Retired causal.Clock
	Copies         causal.Copies
	// Records are filled in when it is read.
	Records map[string]SentRecord
}

// A SentRecord is a delta in which every version is shared. It speaks of the dots after one.
type SentRecord struct {
	causal.Delta
	After causal.Dot
}

// NewSentRecord returns what a delta removes, without its values.
func NewSentRecord(d causal.Delta, after causal.Dot) SentRecord {
	s := SentRecord{causal.Delta{Key: d.Key, Shared: slices.Clone(d.Shared), Cuts: slices.Clone(d.Cuts)}, after}
	for _, v := range d.Lacked {
		if s.Shared = append(s.Shared, v.Dot); v.Cut != "" {
			s.Cuts = append(s.Cuts, causal.Removal{Dot: v.Dot, Cut: v.Cut})
		}
	}
	slices.SortFunc(s.Shared, causal.Dot.Compare)
	slices.SortFunc(s.Cuts, func(a, b causal.Removal) int { return a.Dot.Compare(b.Dot) })
	return s
}

// A SentList is a list that is being staged. Its entries are numbered from one, and the one at zero counts them, so that a loss shows.
type SentList struct {
	ID, Count uint64
	Bytes     int

	unstaged []sstable.Entry
}

func sentKey(list, n uint64) []byte { return codec.AppendFixed(wholeKey(list, ""), n) }

func appendAnyDot(d causal.Dot, b []byte) []byte {
	return codec.AppendUint(codec.AppendFixed(b, uint64(d.Origin)), d.Counter)
}

func readAnyDot(r *codec.Reader) causal.Dot {
	return causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Uint()}
}

// Add adds a record, or the next piece of one, and returns its size.
func (l *SentList) Add(s SentRecord) int {
	b := codec.AppendList(appendAnyDot(s.After, codec.AppendBytes(nil, s.Key)), s.Shared, appendAnyDot)
	b = codec.AppendList(b, s.Cuts, func(c causal.Removal, b []byte) []byte { return codec.AppendBytes(appendAnyDot(c.Dot, b), c.Cut) })
	l.Count, l.Bytes = l.Count+1, l.Bytes+len(b)
	l.unstaged = append(l.unstaged, sstable.Entry{Key: sentKey(l.ID, l.Count), Value: b})
	return len(b)
}

// EndSent completes a list, which need not have been installed yet.
func (b *Batch) EndSent(l SentList, s Sent) {
	value := codec.AppendBool(codec.AppendList(codec.AppendUint(nil, l.Count), s.Ranges, Range.Append), s.Full)
	b.set(sentKey(l.ID, 0), s.Copies.Append(s.Retired.Append(s.Clock.Append(value))))
}

// Unstaged reports whether anything has been added since the last Stage.
func (l *SentList) Unstaged() bool { return len(l.unstaged) > 0 }

// Sent returns what a hole's list has for some keys, or nil if it has none, or that is not complete.
func (n HoleNotes) Sent(h Hole, keys Range) (*Sent, error) {
	if !h.hasSent() {
		return nil, nil
	}
	var s *Sent
	var left uint64
	id, sound := h.Survey.ID, true
	err := n.store.mirrored.between(n.store.tree.Walk, wholeKey(id, ""), wholeKey(id+1, ""), func(entry, value []byte) bool {
		r := codec.NewReader(slices.Clone(value))
		if slices.Equal(entry, sentKey(id, 0)) {
			left = r.Uint()
			s = &Sent{codec.ReadList(r, 2, ReadRange), r.Bool(), causal.ReadClock(r), causal.ReadClock(r), causal.ReadCopies(r), map[string]SentRecord{}}
		} else if s != nil {
			left--
			s.read(r, keys)
		}
		sound = r.Done() == nil
		return sound
	})
	if err != nil || !sound || left != 0 {
		return nil, err
	}
	return s, nil
}

func (s *Sent) read(r *codec.Reader, keys Range) {
	key, after := string(r.Bytes()), readAnyDot(r)
	record, begun := s.Records[key]
	if !begun {
		record.After = after
	}
	record.Shared = append(record.Shared, codec.ReadList(r, 9, readAnyDot)...)
	record.Cuts = append(record.Cuts, codec.ReadList(r, 10, func(r *codec.Reader) causal.Removal {
		return causal.Removal{Dot: readAnyDot(r), Cut: causal.Cut(r.Bytes())}
	})...)
	if keys.Holds(key) {
		s.Records[key] = record
	}
}

// hasSent reports whether a state delta has left the hole, and a list with it.
func (h Hole) hasSent() bool { return len(h.Missed) > 0 && h.Survey != nil && h.Survey.ID != 0 }

// Finishable returns the ranges of the holes that state deltas have left with their lists, and that no other kind of hole overlaps.
func (holes Holes) Finishable() (ranges []Range) {
	others := holes.without(Hole.hasSent)
	for _, h := range holes.Records() {
		if keys := h.inTree(); h.hasSent() && !overlap(others, keys.From, keys.To) {
			ranges = append(ranges, h.Range)
		}
	}
	return ranges
}

// Same reports whether two lists are of one moment, or no hole has changed between them.
func (holes Holes) Same(others Holes) bool {
	return len(holes) == len(others) && (len(holes) == 0 || &holes[0] == &others[0])
}
