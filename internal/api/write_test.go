package api

import (
	"testing"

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
