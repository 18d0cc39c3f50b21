package store

import (
	"bytes"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
)

// Later is what has been done to some damaged records since a flush that came after all that they have lost.
type Later struct {
	// Since is that flush's clock.
	Since causal.Clock
	// Missed covers any state delta that has been installed since, and could not tell what to remove.
	Missed causal.Clock
	walk   *lsm.Walk
	store  *Store
	swept  uint64 // as of Since
}

// ErrUnlayered says that the changes since the damage cannot be told from what is left of the rest.
var ErrUnlayered = errors.New("the damaged records' later changes are not known")

// Later returns what has been done to a damaged range until now, or nil if it is not known. It must be closed.
func (s *Store) Later(keys Range) *Later {
	l, h := &Later{Missed: causal.Clock{}, walk: s.tree.Walk(), store: s}, Hole{Range: keys}.inTree()
	doubt, layered := lsm.Doubt(l.walk.Holes(), h.From, h.To)
	metadata, past := s.tree.Past()
	flushed := progressOf(metadata)
	if l.Since, l.swept = flushed.Clock, flushed.swept; !layered || l.Outdated() {
		l.Close()
		return nil
	}
	for _, hole := range Holes(l.walk.Holes()).Records() {
		if _, overlaps := hole.Within(keys); overlaps {
			l.Missed.Join(hole.Missed)
		}
	}
	then := l.Since.Clone()
	for _, step := range parsePast(past, l.Since) {
		step.undo(then)
		if seqNum := then.Total() + l.swept; seqNum < doubt {
			break
		} else if !l.walk.FoldedAcross(h.From, h.To, seqNum) {
			l.Since = then.Clone()
		}
	}
	l.walk.Above(l.Since.Total() + l.swept)
	return l
}

// Outdated reports whether some origin has left the clock that Since may not have had all of (R17).
func (l *Later) Outdated() bool {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	return l.store.progress.swept != l.swept
}

// Each visits the changed records of a range, once. A whole change has replaced its record.
// It ends with ErrUnlayered at a wide change.
func (l *Later) Each(keys Range, visit func(key string, c causal.Change, whole bool)) error {
	h, w := Hole{Range: keys}.inTree(), l.walk
	known := len(w.Holes())
	for w.Seek(h.From, h.To); w.Valid(); w.Next() {
		if long := w.Long(); long != nil {
			long.Close()
			return ErrUnlayered
		}
		var c causal.Change
		if len(w.Value()) > 0 {
			c, _ = new(causal.Parser).Change(bytes.Clone(w.Value())) // one that is malformed makes a hole when its record is read
		}
		visit(string(w.Key()[1:]), c, w.Whole())
	}
	if len(w.Holes()) > known { // the store does not note one in a table that it has since compacted away
		return errors.Join(lsm.ErrMoreDamage, w.Err())
	}
	return w.Err()
}

// Close releases l.
func (l *Later) Close() { _ = l.walk.Close() }

// Unlayer must come before anything but an edit, an install or a Mend changes a range's damaged records.
// It may add a hole for that, and returns the holes that are known with that one.
func (s *Store) Unlayer(keys Range, known Holes) Holes {
	h := Hole{Range: keys, Survey: new(Survey)}.inTree() // which loses nothing
	for _, other := range s.tree.Holes() {
		if other.Layer == 0 && bytes.Compare(other.From, h.From) <= 0 && bytes.Compare(h.To, other.To) <= 0 {
			return known
		}
	}
	return append(slices.Clip(known), s.tree.AddHole(h, nil))
}
