package kv_test

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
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
	WantError(t, "another author's write", err, kv.ErrOtherSender)
	if request.CheckRepeats(request.Fingerprint[:]) != nil {
		t.Error("a record of release 2.0 does not answer its retry")
	}
}

func TestTheContextOfAnAnswerFitsInARequest(t *testing.T) {
	d := NewDepot(t, 1, Roomy)
	var fields []string
	for i := range 4000 {
		fields = append(fields, fmt.Sprintf(`"%d-%0220d":{"$inc":1}`, i, 0))
	}
	seen := d.Patch("{"+strings.Join(fields, ",")+"}", causal.Context{})
	if size := len(seen.Append(nil)); size > 560<<10 {
		t.Errorf("it has %d bytes", size)
	}
	seen = d.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(`{"status":"fit"}`), Context: seen})[0].Context
	_, _, err := d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, Delete: true, Context: seen}}})
	WantError(t, "a delete, which would leave the counters that it had no room for", err, document.ErrReadAgain)
}
