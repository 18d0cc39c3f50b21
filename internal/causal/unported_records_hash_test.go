//go:build unported

package causal_test

import "testing"

func sealed(change func(*causal.Batch)) causal.Hash {
	b := causal.Batch{First: someDots[0], Time: 5, Follows: causal.FirstLink(someDots[0].Origin), Author: []byte("crew"), Edits: []causal.Edit{
		{Key: "k", Value: []byte("v"), Replaces: []causal.Replaced{{Dot: someDots[1], Mark: 7}}},
	}}
	change(&b)
	b.Seal()
	return b.Hash
}

func TestAHashStandsForAllThatWasWrittenAndForNothingThatRecoveryChanges(t *testing.T) {
	same := sealed(func(*causal.Batch) {})
	for name, change := range map[string]func(*causal.Batch){
		"past":      func(b *causal.Batch) { b.Follows++ },
		"time":      func(b *causal.Batch) { b.Time += 1 << 16 },
		"author":    func(b *causal.Batch) { b.Author = nil },
		"key":       func(b *causal.Batch) { b.Edits[0].Key = "l" },
		"value":     func(b *causal.Batch) { b.Edits[0].Value = nil },
		"tombstone": func(b *causal.Batch) { b.Edits[0].Tombstone = true },
		"parent":    func(b *causal.Batch) { b.Edits[0].Replaces[0].Mark++ },
		"cut":       func(b *causal.Batch) { b.Edits[0].Replaces[0].Cut = "\x06" },
	} {
		if sealed(change) == same {
			t.Errorf("a batch with another %s has the same hash", name)
		}
	}
	if sealed(func(b *causal.Batch) {
		b.First, b.Of, b.Needs = someDots[1], b.First, someDots[1]
		b.Edits[0].Replaces[0].Unseen, b.Edits[0].Replaces[0].Dot.Origin = true, 9
	}) != same {
		t.Error("a copy has another hash than its original")
	}
}
