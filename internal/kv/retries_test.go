package kv_test

import (
	"testing"

	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestTheSameOpsByAnotherAuthorAreNoRetry(t *testing.T) {
	d, request := NewDepot(t, 1), Named("job-1", Wagon)
	request.Author = "fitter"
	if first, again := d.Send(request), d.Send(request); first[0].Dot != again[0].Dot {
		t.Error("its own author's retry was made again")
	}
	request.Author = "shunter"
	_, _, err := d.Write(t.Context(), request)
	WantError(t, "another author's write", err, kv.ErrIdempotencyMismatch)
	if !request.Repeats(request.Fingerprint[:]) {
		t.Error("a record of release 2.0 does not answer its retry")
	}
}
