package store

import (
	"bytes"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/sstable"
)

// A store holds exactly the retirements that its clock covers. They are all in memory, so no question about a dot
// ever waits for the disk or fails, and damage that is found while it runs is mended from there.
//
// On the disk each is kept twice, and the progress has their checksum. It also has the recent ones whole, so a
// start can lack only retirements that are stable. Those never change, and every sound member has them.

// recentEnds is how many ends the progress keeps at least. A very small cluster may have no peer to fetch from, and takes years to have more.
const recentEnds = 256

// ErrRetirementsLost refuses what needs all of a store's retirements, while it lacks some.
var ErrRetirementsLost = errors.New("damage has taken some of this member's retirements, and it has yet to fetch them from a peer")

// Retirements returns those that the store has now.
func (s *Store) Retirements() *causal.Retirements { return s.retirements.Load() }

// RetirementsLost reports whether some are missing. The store then covers more than it can tell.
func (s *Store) RetirementsLost() bool { return s.retirementsLost.Load() }

func retirementEntry(r causal.Retirement) sstable.Entry {
	return sstable.Entry{Key: dotKey(tableRetired, r.By), Value: r.Append(nil)}
}

// loadRetirements reads what is left of one side, and of the other if that is not all.
func (s *Store) loadRetirements() error { return Rewalk(s.readRetirements) }

func (s *Store) readRetirements() error {
	found := (*causal.Retirements)(nil).With(s.progress.Retiring...)
	for _, side := range sides {
		if found.Checksum() == s.progress.retirements {
			break
		}
		var stored []causal.Retirement
		w := lenientWalk(s.tree)
		for w.Seek([]byte{side, tableRetired}, []byte{side, tableRetired + 1}); w.Valid(); w.Next() {
			r := codec.NewReader(w.Value())
			if retirement := causal.ReadRetirement(r); r.Done() == nil {
				stored = append(stored, retirement)
			}
		}
		if err := w.Close(); err != nil {
			return err
		}
		found = found.With(stored...)
	}
	s.adoptRetirements(found)
	return nil
}

// adoptRetirements keeps those that the clock covers. A peer may have more, and so may a table that was mended
// just before a crash. It needs the store's mu.
func (s *Store) adoptRetirements(found *causal.Retirements) {
	if found.Checksum() != s.progress.retirements {
		found = (*causal.Retirements)(nil).With(found.Select(found.Expand(s.progress.Clock).Covers)...)
	}
	s.retirements.Store(found)
	s.retirementsLost.Store(found.Checksum() != s.progress.retirements)
}

// SupplyRetirements takes those that the store has lost from among another member's, which may be
// behind or ahead. They are durable after a Flush. No other batch may be committed meanwhile.
func (s *Store) SupplyRetirements(theirs []causal.Retirement) {
	before := s.Retirements()
	s.mu.Lock()
	s.heads.drain()
	s.adoptRetirements(before.With(theirs...))
	s.mu.Unlock()
	if s.opts.ReadOnly {
		return
	}
	b := s.NewBatch()
	for _, r := range theirs {
		if e := retirementEntry(r); !before.Has(r) && s.Retirements().Has(r) {
			b.set(e.Key, e.Value)
		}
	}
	b.Commit(0)
}

// retirementsBetween returns the entries that one side should have between two of its keys.
func (s *Store) retirementsBetween(side byte, from, to []byte) (entries []sstable.Entry) {
	for _, r := range s.Retirements().Select(func(by causal.Dot) bool {
		key := onSide(side, dotKey(tableRetired, by))
		return bytes.Compare(from, key) <= 0 && bytes.Compare(key, to) < 0
	}) {
		entries = append(entries, retirementEntry(r))
	}
	return entries
}

// Retire delivers a retirement. Its origins are stable, and stay in the clock until Sweep.
func (b *Batch) Retire(r causal.Retirement) {
	e := retirementEntry(r)
	b.set(e.Key, e.Value)
	b.retirements = append(b.retirements, r)
}

// Sweep takes retired origins out of the clock, apart from those that have made more edits since.
func (b *Batch) Sweep(ends causal.Clock) { b.swept = ends }

// Retiring returns the ends of the origins that have been retired, and have yet to leave the clock.
func (s *Store) Retiring() causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends := causal.Clock{}
	s.heads.drain()
	for _, r := range s.progress.Retiring {
		for _, end := range r.Ends {
			if s.progress.endsClock(end) {
				ends.Raise(end.Dot)
			}
		}
	}
	return ends
}

func (p *Progress) endsClock(end causal.Dropped) bool {
	return p.Clock[end.Dot.Origin] == end.Dot.Counter
}

// retire takes in retirements that the clock has just come to cover.
func (p *Progress) retire(list []causal.Retirement) {
	for _, r := range list {
		p.retirements.Raise(r.By, 0)
		for _, end := range r.Ends {
			if p.Clock[end.Dot.Origin] > 0 {
				p.Watermark.Raise(end.Dot)
			}
		}
	}
	p.Retiring = append(slices.Clip(p.Retiring), list...)
	p.sweep(nil)
}

// sweep is the progress's part of Batch.Sweep. It also lets go of the old retirements that are stable and have been swept.
func (p *Progress) sweep(ends causal.Clock) {
	for o, n := range ends {
		if p.Clock[o] == n {
			p.swept += n
			delete(p.Clock, o)
			delete(p.Watermark, o)
			delete(p.Hashes, o)
			delete(p.Lives, o)
		}
	}
	var kept []causal.Retirement
	later := 0
	for _, r := range slices.Backward(p.Retiring) {
		stable := p.Watermark.Covers(r.By) || p.Clock[r.By.Origin] == 0
		if later += len(r.Ends); later <= recentEnds || !stable || slices.ContainsFunc(r.Ends, p.endsClock) {
			kept = append(kept, r)
		}
	}
	slices.Reverse(kept)
	p.Retiring = kept
}
