package wal

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestASkimPassesOverJustTheBatchesWithItsTerms(t *testing.T) {
	const edits, step = 3000, 700
	terms := []causal.BriefTerms{{1}, {1}, {1}, {2}, {}}
	batchAt := func(position uint64) *causal.Batch {
		e := causal.Edit{Key: "k", Value: valueOf(entry(other, position))}
		if brief := terms[position%5]; brief != (causal.BriefTerms{}) {
			e.Terms = brief[:]
		}
		return &causal.Batch{First: causal.Dot{Origin: other, Counter: position}, Edits: []causal.Edit{e}}
	}
	for _, memory := range []int64{0, 200 << 10, 1 << 30} {
		opts := options(disktest.New(), 4<<20)
		opts.Memory = memory
		l := open(t, opts)
		for position := uint64(1); position <= edits; position++ {
			b := batchAt(position)
			l.Append(Entry{First: b.First, Edits: 1, Batch: b.Append(nil), Terms: b.BriefTerms()})
		}
		must(t, l.Sync(t.Context(), l.Head()))

		var s Skim
		for c := l.From(1); c.Position() <= edits; {
			next, until := c.Position(), min(c.Position()+step, edits)
			must(t, c.Skim(&s, terms[0], until))
			if c.Position() == next || c.Position() > until+1 {
				t.Fatalf("a skim from %d until %d came to %d", next, until, c.Position())
			}
			for entries, skipped := s.Entries, s.Skipped; next < c.Position(); next++ {
				if b := batchAt(next); b.BriefTerms() == terms[0] && len(skipped) > 0 && skipped[0] == (Skipped{next, b.First}) {
					skipped = skipped[1:]
				} else if b.BriefTerms() != terms[0] && len(entries) > 0 && bytes.Equal(entries[0].Batch, b.Append(nil)) {
					entries = entries[1:]
				} else {
					t.Fatalf("with %d bytes in memory, entry %d is missing or on the wrong list", memory, next)
				}
			}
		}
	}
}
