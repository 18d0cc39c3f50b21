package declared_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/system/declared"
)

func change(t *testing.T, d *Depot, name string, value []byte) error {
	_, err := d.Declarations().Change(t.Context(), declared.Change{Kind: declared.Roles, Name: name, Value: value})
	return err
}

func current(t *testing.T, d *Depot) *declared.Snapshot {
	t.Helper()
	now, err := d.Declarations().Current(t.Context())
	Must(t, err)
	return now
}

func want(t *testing.T, d *Depot, entry string) {
	t.Helper()
	e, _ := current(t, d).Named(declared.Roles, "r")
	if got := fmt.Sprintf("%s %t", e.Values, e.Deleted); got != entry {
		t.Fatalf("the values, and whether a delete is among them: %s, want %s", got, entry)
	}
}

func TestTheSnapshotFollowsEditsStateDeltasAndRestarts(t *testing.T) {
	a, b := NewDepot(t, 1), NewDepot(t, 2)
	want(t, b, "[] false")
	Must(t, change(t, a, "r", []byte(`{"v":1}`)))
	b.Replay(a)
	want(t, b, `[{"v":1}] false`)
	Must(t, change(t, a, "r", []byte(`{"v":2}`)))
	b.Transfer(a)
	want(t, b, `[{"v":2}] false`)

	before := current(t, b)
	if Must(t, b.Membership().Declare(t.Context(), roster.Fact{Revoked: "a token"})); current(t, b) != before {
		t.Error("an edit of another reserved key made a new snapshot")
	}
	want(t, b.Crash(), `[{"v":2}] false`)
}

func TestADeleteStaysInSightOfAConcurrentChange(t *testing.T) {
	a, b := NewDepot(t, 1), NewDepot(t, 2)
	Must(t, change(t, a, "r", []byte(`{"v":1}`)))
	b.Replay(a)
	Must(t, change(t, a, "r", nil))
	WantError(t, "a second delete", change(t, a, "r", nil), declared.ErrNotDeclared)
	a.Stabilise()
	a.Compact()
	Must(t, change(t, b, "r", []byte(`{"v":2}`)))
	a.Replay(b)
	want(t, a, `[{"v":2}] true`)
	Must(t, change(t, a, "r", []byte(`{"v":3}`)))
	want(t, a, `[{"v":3}] false`)
}

func TestAFullKindTakesOnlyChangesThatDoNotGrowIt(t *testing.T) {
	d := NewDepot(t, 1, Roomy)
	large := []byte(`{"v":"<` + strings.Repeat("x", declared.BytesMax/16-10) + `"}`)
	for i := range 16 {
		Must(t, change(t, d, fmt.Sprint(i), large))
	}
	WantError(t, "one more", change(t, d, "r", large), declared.ErrTooMany)
	Must(t, change(t, d, "0", []byte("{}")))
	Must(t, change(t, d, "r", large))

	var carried declared.Snapshot
	text, err := json.Marshal(current(t, d))
	Must(t, err)
	if Must(t, json.Unmarshal(text, &carried)); carried.Digest() != current(t, d).Digest() || len(carried.Written()) == 0 {
		t.Error("the snapshot changed on its way to an edge")
	}
}
