package replica_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica/replicatest"
)

const overfull = document.Prefix + "wagon/7"

// withPatchLeftOut returns a depot whose document is so large that a read has the first patch, and no room for the last.
func withPatchLeftOut(t *testing.T, first, last string) *replicatest.Depot {
	d := replicatest.NewDepot(t, 1)
	d.MustWrite(kv.Op{Key: overfull, Value: []byte(first)})
	for member := range causal.MemberID(3) {
		other := replicatest.NewDepot(t, 2+member)
		for range 12 {
			other.MustWrite(kv.Op{Key: overfull, Value: fmt.Appendf(nil, `{"photo":"%01000000d"}`, 0)})
		}
		if member == 2 {
			other.MustWrite(kv.Op{Key: overfull, Value: []byte(last)})
		}
		d.Replay(other)
	}
	return d
}

func TestTheListOfConflictsHasOneThatAPartialReadLeavesOut(t *testing.T) {
	d := withPatchLeftOut(t, `{"status":"fit"}`, `{"status":"stopped"}`)
	if keys, _ := d.ScanAll(kv.Query{Prefix: document.Prefix, ConflictsOnly: true, Limit: 10}); len(keys) != 1 {
		t.Errorf("the conflicts are %q, want the wagon", keys)
	}
}

func TestAPartialReadShowsACountersExactTotal(t *testing.T) {
	d := withPatchLeftOut(t, `{"pads":{"$inc":1}}`, `{"pads":100}`)
	var doc struct{ Pads int }
	replicatest.Must(t, json.Unmarshal(d.MustGet(overfull).Document.JSON, &doc))
	if doc.Pads != 101 {
		t.Errorf("it counts %d pads, want 101", doc.Pads)
	}
}
