package store

import (
	"context"

	"depotledger.example/depot/internal/causal"
)

// ForgetRetirements durably does without the retirements that are lost. Each origin of those that still has a version or
// a running sum returns to the clock, as far as the records show it, since an edit that replaces a version waits for its dot.
// The clock then covers less than the store has had, so this must begin a generation. No batch may be committed meanwhile.
func (s *Store) ForgetRetirements(ctx context.Context) error {
	had, found := s.Retirements().Expand(s.Progress().Clock), causal.Clock{}
	note := func(d causal.Dot) {
		if had[d.Origin] == 0 {
			found.Raise(d)
		}
	}
	records := s.Records("")
	for ; records.Valid(); records.Next() {
		c := records.Peek().Cursor()
		for _, sum := range c.Header.Sums {
			if !sum.OfStream() {
				note(sum.Dot)
			}
		}
		for v := range c.All() {
			note(v.Dot)
		}
	}
	if err := records.Close(); err != nil {
		return err
	}
	s.mu.Lock()
	s.heads.drain()
	s.progress.Clock.Join(found)
	s.progress.Watermark.Join(found)
	err := s.loadRetirements() // the clock may now cover some more
	s.progress.retirements = s.Retirements().Checksum()
	s.retirementsLost.Store(false)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.Flush(ctx)
}
