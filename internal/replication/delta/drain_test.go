package delta

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
)

func TestASpoolIsGivenUpOnlyForAStateDeltaThatWouldBeQuicker(t *testing.T) {
	large, heldUp := awaitedDelta{edits: 1e6, took: 74 * time.Second}, awaitedDelta{edits: 100, took: time.Hour}
	for name, c := range map[string]struct {
		last                 awaitedDelta
		edits, keys          uint64
		delivering, arriving float64
		want                 bool
	}{
		"a steady load":                      {large, 1.8e6, 1.7e6, 60_000, 25_000, false},
		"a load that has just ended":         {large, 1.8e6, 1.7e6, 60_000, 0, false},
		"a burst on a few keys":              {large, 1.8e6, 1000, 60_000, 0, true},
		"a short burst on a few keys":        {large, 500_000, 1000, 60_000, 0, false},
		"a log that a slow disk must rotate": {heldUp, 8000, 8000, 100, 0, true},
	} {
		if got := c.last.isOutdone(c.edits, c.keys, c.delivering, c.arriving, time.Second); got != c.want {
			t.Errorf("after %s, giving up the spool is %t", name, got)
		}
	}
}

func TestASampleCountsEachKeyOnce(t *testing.T) {
	const keys = 100_000
	s := newKeySample()
	for n := range 3 * keys {
		first := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: uint64(n) + 1}
		batch := causal.Batch{First: first, Edits: []causal.Edit{{Key: fmt.Sprint("wagon/", n%keys), Value: []byte("v")}}}
		s.add(batch.Append(nil))
	}
	if got := s.count(); got < keys*8/10 || got > keys*12/10 {
		t.Errorf("it counts %d keys of %d", got, keys)
	}
}
