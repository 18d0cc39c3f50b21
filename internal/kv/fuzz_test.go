package kv

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func FuzzIdempotencyRecord(f *testing.F) {
	dot := causal.Dot{Origin: causal.NewOrigin(1, 7), Counter: 2}
	seen := causal.Context{Seen: causal.DotSet{causal.Only(dot)}, Mark: causal.Head{Dot: dot, Digest: 9}}
	seed := &idempotencyRecord{id: make([]byte, idempotencyIDBytes), head: seen.Mark, answers: []answer{{causal.Answer{Context: seen}, 1}}}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := parseIdempotencyRecord(data); err == nil {
			if again, err := parseIdempotencyRecord(c.encode()); err != nil || len(again.answers) != len(c.answers) {
				t.Fatalf("%v reads back as %v, %v", c, again, err)
			}
			c.resultsFor(make([]Op, len(c.answers)))
		}
	})
}
