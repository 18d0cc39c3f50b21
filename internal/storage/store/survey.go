package store

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/wide"
)

// A Survey says which versions a hole may have lost. One that the records lack and that it has not lost has been removed.
type Survey struct {
	// Lost covers them, with the retired origins too. The removals of every edit beyond it have been kept.
	Lost causal.Clock
	// Before covers none of them.
	Before causal.Clock
	// ID, unless it is zero, names the store's list of the records that were written whole above the damage, and so have lost none.
	// In a hole that a state delta has left, it names the list of what that was sent.
	ID uint64
	// Whole is some of that list, in order. It is filled in only for a peer.
	Whole []string
}

func (s *Survey) append(b []byte) []byte {
	b = codec.AppendUint(s.Before.Append(s.Lost.Append(b)), s.ID)
	return codec.AppendList(b, s.Whole, func(key string, b []byte) []byte { return codec.AppendBytes(b, key) })
}

func readSurvey(r *codec.Reader) Survey {
	return Survey{causal.ReadClock(r), causal.ReadClock(r), r.Uint(), codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })}
}

// unsurveyed reports whether a hole is among the records, was made by this disk's damage, and has no Survey.
func unsurveyed(h lsm.Hole) bool {
	from, _ := within(h, tableRecords)
	return from != nil && len(h.Note)+len(h.Annotation) == 0
}

// An Inquiry is what the tables say of a hole that this disk's damage has made.
type Inquiry struct {
	// Lost and Before are as in a Survey. Each is nil if it is not known.
	Lost, Before causal.Clock
	// Unnamed says that Removals must pass over the dots that were used twice, since nothing says which edits they meant (R15). Unkept says that it has.
	Unnamed, Unkept bool

	store   *Store
	hole    lsm.Hole
	renames causal.Forks // since the damaged table was written
	below   bool         // the tables under the damage can be believed too
}

// Inquire begins to survey a hole. table reads the retired origins.
func Inquire(s *Store, h lsm.Hole, table func() (causal.Clock, error)) (*Inquiry, error) {
	w := s.tree.Walk()
	defer w.Close()
	history := lsm.HistoryOf(s.tree)
	flushed := progressOf(history.Metadata)
	retired, err := table()
	if err != nil {
		return nil, err
	}
	var sum causal.Sum
	for o, n := range retired {
		sum.Raise(causal.Dot{Origin: o, Counter: n}, 0)
	}
	t := timelineOf(history)
	q := &Inquiry{store: s, hole: h, Unnamed: flushed.Renamed > 0}
	if was, known := s.retired.between(flushed.retired, sum); known && h.Layer > 0 {
		latest := moment{seqNum(history.Metadata), causal.Clock{}, was}
		latest.absorb(moment{clock: flushed.Clock, retired: retired})
		t.moments = append([]moment{latest}, t.moments...)
		q.date(w, t)
	}
	q.below = q.believesOlder(w.Holes(), flushed.Losses)
	return q, nil
}

// date finds the clocks between which the damaged table was written. The timeline's first moment must have every entry.
func (q *Inquiry) date(w *lsm.Walk, t timeline) {
	h, lost := q.hole, -1
	for i, m := range t.moments {
		if m.seqNum+1 >= h.Layer && !w.FoldedAcross(h.From, h.To, m.seqNum) {
			lost = i
		}
	}
	for i := range t.moments {
		m := &t.moments[i]
		if i > 0 {
			m.absorb(t.moments[i-1])
		}
		if i == lost {
			q.Lost = t.whole(*m)
			q.place(t, *m)
		} else if m.seqNum < h.Floor {
			q.Before = t.whole(*m)
			for _, f := range t.renamedAfter(m.seqNum) { // under their new names, its versions came later
				delete(q.Before, f.As)
			}
			break
		}
	}
	for _, f := range q.renames { // which could read the block, and has written those versions again
		if q.Before == nil {
			q.Before = causal.Clock{}
		}
		if last := q.Lost[f.As]; last > 0 {
			q.Before[f.As] = last
		}
	}
}

// place finds the renames that have come since the damaged table, and since the moment that covers it, if they could all read its block.
func (q *Inquiry) place(t timeline, lost moment) {
	since := t.renamedAfter(q.hole.Layer - 1)
	twice := func(f causal.Fork) bool {
		return lost.clock[f.As]+lost.retired[f.As] > 0 || q.store.Copies().Carry(f.As)
	}
	if !q.hole.Rewritten && t.places(q.hole.Layer-1) && !slices.ContainsFunc(since, twice) {
		q.Unnamed, q.renames = false, since
	}
}

// believesOlder reports whether no damaged table can have put back what the older ones remove. Only the result of a loss does that.
func (q *Inquiry) believesOlder(holes Holes, losses Losses) bool {
	h, plain, newest := q.hole, q.hole.Floor > 0, q.Lost != nil
	for _, other := range holes {
		if other.Layer > 1 && overlap([]lsm.Hole{other}, h.From, h.To) {
			plain, newest = plain && other.Floor > 0, newest && other.Layer <= h.Layer
		}
	}
	return plain || h.Layer > 0 && !slices.ContainsFunc(losses, func(l Loss) bool {
		keys := Hole{Range: l.Keys}.inTree()
		return overlap([]lsm.Hole{h}, keys.From, keys.To) && (!newest || causal.Cover{Clock: q.Lost, Copies: q.store.Copies()}.Covers(l.Declared))
	})
}

// Whole visits the keys of the records that have been written whole above the damage.
func (q *Inquiry) Whole(visit func(key string) error) error {
	return q.each(&q.hole, func(key string, w *lsm.Walk) error {
		if !w.Whole() {
			return nil
		}
		return visit(key)
	})
}

// Removals visits all that the tables still show to have been removed or cut. A version that one adds and another removes is among them.
// A table names a version only by its dot, so one that was used twice counts only where no rename lies between that table and the damage (R15).
func (q *Inquiry) Removals(forks causal.Forks, visit func(causal.Pending) error) error {
	err := q.removals(&q.hole, func(p causal.Pending) error {
		if q.Unnamed && forks.Doubles(p.Dot) {
			q.Unkept = true
			return nil
		} else if q.renames.Doubles(p.Dot) { // the clocks speak for both branches
			return nil
		}
		return visit(p)
	})
	if err != nil || !q.below {
		return err
	}
	return q.removals(nil, func(p causal.Pending) error {
		if forks.Doubles(p.Dot) {
			return nil
		}
		return visit(p)
	})
}

func (q *Inquiry) removals(over *lsm.Hole, visit func(causal.Pending) error) error {
	return q.each(over, func(key string, w *lsm.Walk) (err error) {
		changes := w.Long()
		defer changes.Close()
		r := wide.NewReader(operands(changes.Operands))
		for err == nil && r.Next() {
			if c := r.Change(); len(c.Cuts) > 0 {
				err = visit(causal.Pending{Key: key, Removal: c.Cuts[0]})
			} else if len(c.Adds) == 0 {
				err = visit(causal.Pending{Key: key, Removal: causal.Removal{Dot: r.Dot()}})
			}
		}
		if IsHole(r.Err()) {
			return lsm.ErrMoreDamage
		} else if errors.Is(r.Err(), codec.ErrMalformed) { // which makes a hole when its record is read
			return err
		}
		return errors.Join(err, r.Err())
	})
}

func (q *Inquiry) each(over *lsm.Hole, visit func(key string, w *lsm.Walk) error) (err error) {
	w := q.store.tree.Walk()
	w.Unfolded(over)
	known := len(w.Holes())
	from, to := within(q.hole, tableRecords)
	for w.Seek(from, to); w.Valid() && err == nil; w.Next() {
		err = visit(string(w.Key()[1:]), w)
	}
	if len(w.Holes()) > known {
		err = errors.Join(err, lsm.ErrMoreDamage)
	}
	return errors.Join(err, w.Close())
}

// lists returns the IDs of the holes' lists of whole records.
func (holes Holes) lists() (ids []uint64) {
	for _, h := range holes.Records() {
		if h.Survey != nil && h.Survey.ID != 0 {
			ids = append(ids, h.Survey.ID)
		}
	}
	return ids
}

// HoleNotes are what a store keeps for the sake of its holes, and that has no bound: the surveys' lists, and edits that have been set aside.
type HoleNotes struct{ store *Store }

// NotesIn returns a store's notes on its holes.
func NotesIn(s *Store) HoleNotes { return HoleNotes{s} }

func wholeKey(survey uint64, key string) []byte { return append(numberKey(tableWhole, survey), key...) }

// NoteWhole adds a key to a survey's list.
func (b *Batch) NoteWhole(survey uint64, key string) { b.set(wholeKey(survey, key), []byte{1}) }

// IsWhole reports whether a survey is known to have listed a key.
func (n HoleNotes) IsWhole(s *Survey, key string) bool {
	if s.ID == 0 {
		return false
	}
	value, _ := n.store.mirrored.get(wholeKey(s.ID, key))
	return value != nil
}

// Whole returns about bytesMax of the keys in a range that a survey has listed, and the next one if there are more.
func (n HoleNotes) Whole(s *Survey, keys Range, bytesMax int) (whole []string, next string, err error) {
	prefix := wholeKey(s.ID, "")
	err = n.store.mirrored.between(n.store.tree.Walk, wholeKey(s.ID, keys.From), wholeKey(s.ID+1, ""), func(entry, _ []byte) bool {
		key := string(entry[len(prefix):])
		if !keys.Holds(key) {
			return false
		} else if bytesMax <= 0 {
			next = key
			return false
		}
		whole, bytesMax = append(whole, key), bytesMax-len(key)
		return true
	})
	return whole, next, err
}

// DropLists drops the lists of the holes that have ended. No survey may be running. commit fills a batch, and commits it.
func (n HoleNotes) DropLists(commit func(func(*Batch)) error) error {
	const dropsMax = 512
	open := n.store.Holes().lists()
	for from := []byte{tableWhole}; ; {
		var spent [][]byte
		err := n.store.mirrored.between(n.store.tree.Walk, from, []byte{tableWhole + 1}, func(entry, _ []byte) bool {
			if !slices.Contains(open, codec.NewReader(entry[1:]).Fixed()) {
				spent = append(spent, slices.Clone(entry))
			}
			return len(spent) < dropsMax
		})
		if err != nil || len(spent) == 0 {
			return err
		}
		from = spent[len(spent)-1]
		if err := commit(func(b *Batch) {
			open = n.store.Holes().lists() // an install may have brought another
			for _, entry := range spent {
				if !slices.Contains(open, codec.NewReader(entry[1:]).Fixed()) {
					b.delete(entry)
				}
			}
		}); err != nil {
			return err
		}
	}
}

// SetAside keeps an encoded batch of the log's, whose first dot is given. An empty one undoes that.
func (b *Batch) SetAside(first causal.Dot, batch []byte) { b.setOnce(dotKey(tableAside, first), batch) }

// EachAside visits the batches that have been set aside, whose bytes last until visit returns. Like the trimming queue, they are read without their holes.
func (n HoleNotes) EachAside(visit func(first causal.Dot, batch []byte) error) (err error) {
	it := lenientWalk(n.store.tree)
	for it.Seek([]byte{tableAside}, []byte{tableAside + 1}); it.Valid() && err == nil; it.Next() {
		err = visit(parseDotKey(it.Key()), it.Value())
	}
	return errors.Join(err, it.Close())
}
