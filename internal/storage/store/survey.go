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

// An Inquiry is what the tables say of one of the Unsurveyed holes.
type Inquiry struct {
	// Lost and Before are as in a Survey, but leave out the retired origins. Each is nil if it is not known.
	Lost, Before causal.Clock

	store *Store
	hole  lsm.Hole
	swept uint64
	below bool // the tables under the damage can be believed too
}

// Inquire begins to survey a hole.
func Inquire(s *Store, h lsm.Hole) *Inquiry {
	w := s.tree.Walk()
	defer w.Close()
	metadata, past := s.tree.Past()
	flushed := progressOf(metadata)
	q := &Inquiry{store: s, hole: h, swept: flushed.swept, below: h.Floor > 0}
	for _, other := range w.Holes() { // a repair, or the result of a loss, may have put back what they remove
		q.below = q.below && (other.Floor > 0 || other.Layer <= 1 || !overlap([]lsm.Hole{other}, h.From, h.To))
	}
	then := flushed.Clock
	for steps := parsePast(past, then); h.Layer > 0; steps = steps[1:] {
		if seqNum := then.Total() + q.swept; seqNum+1 >= h.Layer && !w.FoldedAcross(h.From, h.To, seqNum) {
			q.Lost = then.Clone()
		} else if seqNum < h.Floor {
			q.Before = then
			break
		}
		if len(steps) == 0 {
			break
		}
		steps[0].undo(then)
	}
	return q
}

// Outdated reports whether some origin has left the clock that Before may not have had all of (R17).
func (q *Inquiry) Outdated() bool {
	q.store.mu.Lock()
	defer q.store.mu.Unlock()
	return q.store.progress.swept != q.swept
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
func (q *Inquiry) Removals(visit func(causal.Pending) error) error {
	over := &q.hole
	if q.below {
		over = nil
	}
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
			for _, entry := range spent {
				b.delete(entry)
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
