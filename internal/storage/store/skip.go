package store

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Looking for the recent changes first is wasted if they are over 1/recentShare of the store's
// bytes, and the gap over 1/gapShare of its entries: nearly every block is then read twice.
const recentShare, gapShare = 4, 64

// Ignore lets SkipOld pass records that hold no version and no running sum which known lacks. The store must be read-only.
func (w *Records) Ignore(known causal.Clock) {
	t := w.store.tree
	metadata, past := t.Past()
	now := progressOf(metadata)
	then := now.Clock
	gap := known.Lacks(then)
	for _, s := range parsePast(past, then) {
		if !known.CoversAll(then) {
			s.undo(then)
		}
	}
	if !w.Valid() || !known.CoversAll(then) || gap > t.Entries()/gapShare && t.SizeSince(then.Total()+now.swept) > t.Size()/recentShare {
		return
	}
	w.since = then.Total() + now.swept
	w.recent, w.known = t.WalkSince(w.since), known
	w.recent.Lenient = w.it.Lenient
	w.recent.Seek(w.it.Key(), afterRecords)
}

// SkipOld moves forward past records that are ignored, but not past any of the sorted keys in
// stops. It returns how many of them it had to read, which is no more than readMax.
func (w *Records) SkipOld(stops []string, readMax int) (read int) {
	if w.recent == nil || !w.Valid() {
		return 0
	} else if w.recent.Valid() && bytes.Compare(w.recent.Key(), w.it.Key()) < 0 {
		w.recent.Seek(w.it.Key(), afterRecords)
	}
	return w.skipRecent(stops, readMax)
}

// NextNew is Next and SkipOld, but does not merge a record only to skip it. The stops must be above the current key.
func (w *Records) NextNew(stops []string, readMax int) (read int) {
	if w.recent == nil || !w.Valid() {
		w.Next()
		return 0
	}
	for w.recent.Valid() && bytes.Compare(w.recent.Key(), w.it.Key()) <= 0 {
		w.recent.Next()
	}
	return w.skipRecent(stops, readMax)
}

// skipRecent moves to the next of the recent records that may have something new, or to the first of the stops.
func (w *Records) skipRecent(stops []string, readMax int) (read int) {
	next := afterRecords
	if len(stops) > 0 {
		w.key = appendRecordKey(w.key[:0], stops[0])
		next = w.key
	}
	for ; w.err == nil && w.recent.Valid() && bytes.Compare(w.recent.Key(), next) < 0; w.recent.Next() {
		if long := w.recent.Value() == nil; long || read >= readMax || w.recentIsNew() {
			next = w.recent.Key()
			break
		}
		read++
	}
	if w.err == nil {
		w.err = w.recent.Err()
	}
	if w.err == nil && bytes.Compare(w.it.Key(), next) < 0 {
		w.it.Seek(next, afterRecords)
	}
	return read
}

func (w *Records) recentIsNew() bool {
	r := parseAt(w.recent, &w.parser, w.recent.Value())
	return r.HasSumBeyond(w.known.Covers) ||
		slices.ContainsFunc(r.Versions, func(v causal.Version) bool { return !w.known.Covers(v.Dot) })
}
