package wal

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
)

// Inherit copies in, from the log that this one replaces, the own edits that stored covers and stable does not.
// A replay can then still carry them, whatever happens to the store (R14). It leaves out those that the caller
// would not spare or that do not fit in room, and must come before anything is appended or trimmed.
func (l *Log) Inherit(old Quarantined, stored, stable causal.Clock, room int64) error {
	var own []Entry
	take := func(e Entry) error {
		if last := e.Last(); old.isOwn(last.Origin.Member()) && stored.Covers(last) && !stable.Covers(last) && !l.keptClock.Covers(last) {
			own = append(own, Entry{First: e.First, Edits: e.Edits, Prior: e.Prior, Batch: bytes.Clone(e.Batch)})
			l.keptClock.Raise(last)
		}
		return nil
	}
	err := old.allFiles(func(f keptFile) error {
		if !f.beyond(stable, old.isOwn) || l.opts.Spare == nil || !l.opts.Spare(f.clock(old.isOwn)) || l.Size()+f.bytes > room {
			return nil
		}
		own = own[:0]
		if _, err := f.read(take); err != nil {
			return err
		}
		return l.kept.append(own)
	})
	if err != nil {
		return err
	}
	return l.kept.sync()
}

// Notes calls keep with the note of each of the member's edits beyond stored, which a store at that position has.
// It reports whether that was surely all of them.
func (q Quarantined) Notes(position uint64, stored causal.Clock, keep func(note []byte) error) (all bool, err error) {
	missing, err := q.missing()
	if err != nil {
		return false, err
	}
	read, held, known := stored.Clone(), causal.Clock{}, true
	for _, own := range missing {
		held.Join(own)
		known = known && own != nil
	}
	err = q.files(windowDir, func(f keptFile) error {
		if f.next <= position+1 && f.lost != unknown {
			return nil
		}
		var resumes causal.Dot // the first write after the damage
		_, err := f.read(func(e Entry) error {
			if !q.isOwn(e.First.Origin.Member()) || stored.Covers(e.Last()) {
				return nil
			}
			if held.Raise(e.Last()); read[e.First.Origin]+1 == e.First.Counter {
				read.Raise(e.Last())
			}
			if len(e.Note) == 0 {
				return nil
			}
			if resumes.Counter == 0 && e.Position > f.lost {
				resumes = e.First
			}
			return keep(e.Note)
		})
		// Writes take one origin's dots in turn, so the next shows how many were lost, though nothing else says what the file held.
		held.Join(f.held.OfMember(q.Member))
		known = known && (f.held != nil || resumes.Counter > 1)
		return err
	})
	return known && read.CoversAll(held), err
}

// Held returns the last edits that the log held after a position, if damaged blocks are all that is wrong with it, and
// every file that has one still says what was written to it. Otherwise it returns nil.
func (q Quarantined) Held(position uint64) (causal.Clock, error) {
	held, end, exact, damaged := causal.Clock{}, position+1, true, false
	err := q.files(windowDir, func(f keptFile) error {
		if f.next <= position+1 && f.lost != unknown {
			return nil
		}
		whole, err := f.read(func(Entry) error { return nil })
		// The witness names only own edits, so of damaged files only those with an index say it all.
		exact, damaged, end = exact && f.first <= end && f.lost == 0, damaged || !whole, f.next
		held.Join(f.held)
		return err
	})
	if err != nil || !exact || !damaged {
		return nil, err
	}
	if w, err := readWitness(q.FS, q.Dir); err != nil || w.next > end || w.illegible {
		return nil, err
	}
	return held, nil
}
