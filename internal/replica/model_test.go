package replica_test

import (
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// threeDepots may have a cap on Gone that gives most records a floor.
func threeDepots(t *rapid.T) (depots []*Depot) {
	for member := range causal.MemberID(3) {
		goneMax := rapid.IntRange(0, 1).Draw(t, "cap")
		depots = append(depots, NewDepot(t, member+1, func(o *replica.Options) { o.GoneMax = goneMax }))
	}
	return depots
}

func (w *documentWorld) Write(t *rapid.T) {
	reader, d := w.Depots[w.Draw(t)], w.Depots[w.Draw(t)]
	w.Offer(reader.MustGet(WorldDocument).Context, reader.Place())
	w.History.Write(t, d.MustGet(WorldDocument).Context, d.Place(), func(op causaltest.Op) (causal.Dot, causal.Context, error) {
		dot, answer, err := d.Accept(WorldDocument, op)
		if err == nil {
			w.Keep(t, d)
		}
		return dot, answer, err
	})
}

// A documentWorld is the same replicas and network, with one document in place of the values.
type documentWorld struct {
	*World
	documenttest.History
}

func (w *documentWorld) Collapse(t *rapid.T) {
	Must(t, w.Depots[w.Draw(t)].Collapse(WorldDocument))
}

func (w *documentWorld) Check(t *rapid.T) {
	for i, d := range w.Depots {
		if err := w.Judge(d.MustGet(WorldDocument).Document, d.Place()); err != nil {
			t.Fatalf("depot %d: %v", i, err)
		}
	}
}

func TestRealReplicasShowTheDocumentsThatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &documentWorld{World: NewWorld(threeDepots(t)...)}
		w.Increments = rapid.Bool().Draw(t, "increments")
		t.Repeat(map[string]func(*rapid.T){
			"": w.Check, "write": w.Write, "write more": w.Write, "deliver": w.Deliver,
			"transfer": w.Transfer, "trim": w.Trim, "collapse": w.Collapse, "crash": w.Crash,
		})
	})
}

func TestRealReplicasShowWhatTheSlowModelDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) { t.Repeat(rapid.StateMachineActions(NewWorld(threeDepots(t)...))) })
}
