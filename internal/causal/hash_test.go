package causal_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func sealed(change func(*causal.Batch)) causal.Hash {
	b := causal.Batch{First: someDots[0], Time: 5, Follows: 7, Author: []byte("crew"), Edits: []causal.Edit{
		{Key: "k", Value: []byte("v"), Awaits: []causal.Awaited{{Dot: someDots[1], Effect: causal.Cuts, Cut: "\x02"}}},
	}}
	change(&b)
	b.Seal()
	return b.Hash
}

func TestAHashStandsForAllThatWasWritten(t *testing.T) {
	same := sealed(func(*causal.Batch) {})
	for name, change := range map[string]func(*causal.Batch){
		"past":      func(b *causal.Batch) { b.Follows++ },
		"time":      func(b *causal.Batch) { b.Time += 1 << 16 },
		"author":    func(b *causal.Batch) { b.Author = nil },
		"key":       func(b *causal.Batch) { b.Edits[0].Key = "l" },
		"value":     func(b *causal.Batch) { b.Edits[0].Value = nil },
		"tombstone": func(b *causal.Batch) { b.Edits[0].Tombstone = true },
		"parent":    func(b *causal.Batch) { b.Edits[0].Awaits[0].Dot.Counter++ },
		"cut":       func(b *causal.Batch) { b.Edits[0].Awaits[0].Cut = "\x06" },
		"dot":       func(b *causal.Batch) { b.First.Counter++ },
		"ban":       func(b *causal.Batch) { b.Edits[0].Bans = someBans },
		"offset":    func(b *causal.Batch) { b.Edits[0].Offsets = someCounts },
	} {
		if sealed(change) == same {
			t.Errorf("a batch with another %s has the same hash", name)
		}
	}
}
