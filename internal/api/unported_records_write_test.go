//go:build unported

package api

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// A retry is known by its fingerprint, so release 1.0, which drops that flag, must work out the same one.
func TestAFingerprintDoesNotSayThatALineIsTruncated(t *testing.T) {
	of := func(truncated bool) [16]byte {
		seen := causal.Context{{Dot: causal.Dot{Origin: 1, Counter: 2}, Mark: 7, Truncated: truncated}}
		sum := fingerprint(replica.Request{Ops: []replica.Op{{Key: "k", Context: seen}}})
		if seen[0].Truncated != truncated {
			t.Error("the request's context has been changed")
		}
		return sum
	}
	if of(true) != of(false) {
		t.Error("the flag changes it")
	}
}

// Release 1.0 reads the record of a write, drops that flag, and signs the context afresh.
func TestARetryAtRelease1GetsTheContextOfTheFirstAnswer(t *testing.T) {
	bugtest.ExpectFailure(t, "Upgrade6", "the retry gets another context", func(t *testing.T) {
		first := causal.Context{{Dot: causal.Dot{Origin: 1, Counter: 2}, Mark: 7, Truncated: true}}
		again := slices.Clone(first)
		if again[0].Truncated = false; !slices.Equal(first.Append(nil), again.Append(nil)) {
			t.Error("the retry gets another context")
		}
	})
}
