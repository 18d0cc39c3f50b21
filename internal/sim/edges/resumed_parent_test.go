package edges_test

import (
	"slices"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

func saysEscrow(m *sim.Member) bool {
	return slices.ContainsFunc(m.Status().Conditions, func(c health.Condition) bool { return c.Code == "writes_in_escrow" })
}

// liveTwice has both lives of the parent give one dot to one key. The edge sees only the first, which reaches no
// member. cutOff runs while the edge has no link, with the context of its read.
func (y yard) liveTwice(beforeCut func(), cutOff func(first client.Context)) {
	y.at(y.a).put("common", "x", "")
	y.settle()
	snapshot := y.a.Snapshot()
	y.Partition(y.a)
	y.at(y.a).put(wagon, "first", "")
	beforeCut()
	y.Await("the first life's write", sim.ConvergeRounds, func() bool { return len(y.atQuarry().get(wagon).Siblings) > 0 })
	y.Rounds(3)
	y.quarry.Reach()
	cutOff(y.atQuarry().get(wagon).Context)
	y.a.Revert(snapshot)
	y.a.Put(wagon, "second", causal.Context{})
	y.Heal()
}

// salvageSecond plays the operator, and checks that the second life's write ends beside some others.
func (y yard) salvageSecond(others ...string) {
	y.T.Helper()
	y.settle()
	if !saysEscrow(y.a) {
		y.T.Fatalf("the second life's write is not in escrow, and the key has %q", y.a.Values(wagon))
	}
	y.a.Import(y.a.Salvage())
	y.settle()
	y.atQuarry().want(wagon, append(others, "second")...)
}

func TestAnEdgesWriteOverALostLifeOfItsParentLosesNothingOfTheNext(t *testing.T) {
	t.Parallel()
	const written = "at the edge"
	nothing := func() {}
	for name, tell := range map[string]func(yard){
		"a write": func(y yard) {
			y.liveTwice(nothing, func(first client.Context) { y.atQuarry().put(wagon, written, first) })
			y.quarry.Reach(y.a)
			y.salvageSecond(written)
		},
		"a delete": func(y yard) {
			y.liveTwice(nothing, func(client.Context) { y.atQuarry().remove(wagon) })
			y.quarry.Reach(y.a)
			y.salvageSecond()
		},
		"two writes, and the edge restarts": func(y yard) {
			y.liveTwice(nothing, func(first client.Context) {
				y.atQuarry().put(wagon, written, y.atQuarry().put(wagon, "draft", first))
				y.quarry.Restart()
			})
			y.quarry.Reach(y.a)
			y.salvageSecond(written)
		},
		"the first life had restarted": func(y yard) {
			restart := func() { y.a.Stop(); y.a.Start() }
			y.liveTwice(restart, func(first client.Context) { y.atQuarry().put(wagon, written, first) })
			y.quarry.Reach(y.a)
			y.salvageSecond(written)
		},
		"the edge moves to another parent": func(y yard) {
			y.liveTwice(nothing, func(first client.Context) { y.atQuarry().put(wagon, written, first) })
			y.quarry.Reach(y.b)
			y.salvageSecond(written)
		},
		"an old context is used after a comparison, at another home": func(y yard) {
			var old client.Context
			y.liveTwice(nothing, func(first client.Context) { old = first })
			y.quarry.Reach(y.b)
			y.Rounds(30)
			y.atQuarry().want(wagon, "second")
			y.atQuarry().put(wagon, written, old)
			y.salvageSecond(written)
		},
		"a fresh context raises no alarm": func(y yard) {
			y.liveTwice(nothing, func(client.Context) {})
			y.quarry.Reach(y.a)
			y.Rounds(30)
			y.atQuarry().want(wagon, "second")
			y.atQuarry().replace(wagon, written)
			y.settle()
			if y.at(y.b).want(wagon, written); saysEscrow(y.a) {
				y.T.Error("a write that had seen the second life's is in doubt")
			}
		},
	} {
		t.Run(name, func(t *testing.T) { story(t, tell) })
	}
	t.Run("the parent is the only member", func(t *testing.T) {
		edges.Run(t, sim.Config{Members: 1}, func(w *edges.World) {
			y := yard{World: w, a: w.Members[0]}
			y.quarry = w.AddEdge("quarry", held, y.a)
			y.liveTwice(nothing, func(first client.Context) { y.atQuarry().put(wagon, written, first) })
			y.quarry.Reach(y.a)
			y.salvageSecond(written)
		})
	})
}

func TestAForgedCitationStartsNoEscrow(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "sound", "")
		dot := y.a.Get(wagon).Siblings[0].Dot
		forged := wire.Citation{Origin: dot.Origin, Proof: []byte{99, 1, 0, 0, 0, 0, 0, 0, 0, 0}}
		write := wire.Write{Key: wagon, Value: []byte("edge"), Replaces: []causal.Dot{dot}, Cited: []wire.Citation{forged}}
		_, err := y.pushAsVan(y.a, wire.Push{
			Stream: wire.NewStream("van", 1), Home: y.a.ID, First: 1, Ops: []wire.Op{{Writes: []wire.Write{write}}},
		})
		y.settle()
		if y.at(y.b).want(wagon, "edge"); err != nil || saysEscrow(y.a) {
			y.T.Errorf("the push gave %v, and the conditions are %v", err, y.a.Status().Conditions)
		}
	})
}
