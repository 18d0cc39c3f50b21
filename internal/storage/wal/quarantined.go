package wal

import (
	"bytes"
	"iter"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs"
)

// A Quarantined log is one that is only read, however damaged it is. It holds no file open, and is safe for concurrent use.
type Quarantined struct {
	Dir string
	// Last has the last edits that it is known to have held, readable or not. It must not be changed.
	Last causal.Clock
	// EndUnknown says that it may have held own edits beyond those, since both streams, or the witness, have lost their ends.
	EndUnknown bool

	log   *Log
	found foundLog
}

// OpenQuarantined describes the log in dir, which may be missing. It reads little but indexes, and writes nothing.
func OpenQuarantined(files vfs.FS, dir string, member causal.MemberID) (*Quarantined, error) {
	l := newLog(Options{FS: files, Dir: dir, Member: member, First: 1, ReadOnly: true})
	found, err := l.load()
	if err != nil {
		return nil, err
	}
	q := &Quarantined{Dir: dir, Last: l.Clock(), log: l, found: found}
	ownEndLost := found.ownEndLost()
	if w := found.witness; ownEndLost && w.lastOwn.Counter > 0 {
		q.Last.Raise(w.lastOwn)
	}
	q.EndUnknown = found.witness.illegible || ownEndLost && (found.endUnknown() || found.window.last == nil && found.witness.next == 0)
	for e, err := range l.own.entries(max(l.ownHead, l.own.first()), l.ownHead+1) {
		switch w := found.witness; {
		case err != nil:
			return nil, err
		case e.Lost && w.ownNext == l.ownHead+1: // only the witness names the last own edit
			q.Last.Raise(w.lastOwn)
		case e.Lost:
			q.EndUnknown = true
		}
	}
	return q, nil
}

// Entries yields once, in the order of delivery, each batch that can be read in either stream. It goes on past gaps.
func (q *Quarantined) Entries() iter.Seq2[Entry, error] { return q.EntriesBeyond(causal.Cover{}) }

// EntriesBeyond is Entries without the batches that had covers. It does not read the files that have no others.
func (q *Quarantined) EntriesBeyond(had causal.Cover) iter.Seq2[Entry, error] {
	own, window := q.log.own, q.log.window
	return func(yield func(Entry, error) bool) {
		for _, s := range []*stream{own, window} {
			for _, seg := range s.segments {
				if len(had.Lacking(seg.clock())) == 0 {
					continue
				}
				for e, err := range s.entries(seg.first, seg.next) {
					if err != nil {
						yield(Entry{}, err)
						return
					}
					if s == own && e.twin >= window.first() { // it comes in its turn
						break
					} else if s == own {
						e.Position = e.twin
					}
					if !e.Hole() && e.Last().Counter > had.Last(e.First.Origin) && !yield(e, nil) {
						return
					}
				}
			}
		}
	}
}

// Pending reports whether an entry was being written when the log stopped, and so may be in the system's memory alone.
func (q *Quarantined) Pending(e Entry) bool {
	first := q.found.witness.pendingAt(q.log.head)
	return first > 0 && e.Position >= first
}

// Notes calls keep with the note of each own edit beyond a store's clock, up to the first that is lost.
// It reports whether that was surely all of them.
func (q *Quarantined) Notes(stored causal.Clock, keep func(note []byte) error) (all bool, err error) {
	own, read, gap := q.log.own, stored.Clone(), false
	for e, err := range own.entries(own.first(), q.log.ownHead+1) {
		switch {
		case err != nil:
			return false, err
		case e.Lost:
			gap = true
		case stored.Covers(e.Last()): // and so it does all that were delivered earlier
			gap = false
		case !gap:
			if read.Raise(e.Last()); len(e.Note) > 0 {
				if err := keep(e.Note); err != nil {
					return false, err
				}
			}
		}
	}
	return !gap && !q.EndUnknown && read.CoversAll(q.Last.OfMember(q.log.opts.Member)), nil
}

// Held returns the last edits that the log held after a position, if damaged blocks are all that is wrong with
// it, and an index says what each of them held. Otherwise it returns nil.
func (q *Quarantined) Held(position uint64) (causal.Clock, error) {
	window := q.log.window
	if q.found.endUnknown() || window.first() > position+1 {
		return nil, nil
	}
	held, damaged := causal.Clock{}, false
	for _, seg := range window.segments {
		for e, err := range window.entries(max(seg.first, position+1), seg.next) {
			if damaged = damaged || e.Lost; err != nil || e.Lost && !seg.indexed {
				return nil, err
			}
		}
		if seg.next > position+1 {
			held.Join(seg.clock())
		}
	}
	if !damaged {
		return nil, nil
	}
	return held, nil
}

// Inherit copies in, from the log that this one replaces, the own edits that stored covers and stable does not.
// A replay can then still carry them, whatever happens to the store. It stops once it has used some room,
// and must come before anything is appended or trimmed.
func (l *Log) Inherit(old *Quarantined, stored, stable causal.Clock, room int64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	had := l.own.clock() // from a start that a crash cut short
	had.Join(stable)
	var run []Entry
	var runBytes int64
	for e, err := range old.Entries() {
		if err != nil {
			return err
		} else if !l.isOwn(e) || !stored.Covers(e.Last()) || had.Covers(e.Last()) {
			continue
		}
		if l.Size()+runBytes+e.size() > room || l.opts.Spare == nil || !l.opts.Spare(causal.Clock{e.First.Origin: e.Last().Counter}) {
			break
		}
		run, runBytes = append(run, Entry{First: e.First, Edits: e.Edits, Batch: bytes.Clone(e.Batch)}), runBytes+e.size()
		if runBytes >= chunkBytes {
			if err := l.own.append(run); err != nil {
				return err
			}
			run, runBytes = run[:0], 0
		}
	}
	if err := l.own.append(run); err != nil {
		return err
	}
	l.mu.Lock()
	l.ownHead = l.own.last().next - 1
	l.mu.Unlock()
	l.surveyOrigins()
	return l.own.sync()
}
