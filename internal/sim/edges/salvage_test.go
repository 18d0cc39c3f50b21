package edges_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// loseFolder has the cut-off home make some writes, and sets its folder aside while the edge is away.
func (y yard) loseFolder(write func()) sim.Folder {
	y.Converge()
	y.Partition(y.a)
	write()
	y.Rounds(3)
	y.quarry.Reach()
	folder := y.a.SetAside()
	y.Net.Reset(y.a, y.b)
	y.Net.Reset(y.a, y.c)
	y.Heal()
	y.Converge()
	return folder
}

// batch has the home replace some keys' values in one batch.
func (y yard) batch(value string, keys ...string) {
	var ops []replica.Op
	for _, key := range keys {
		ops = append(ops, replica.Op{Key: key, Value: []byte(value), Context: y.a.Get(key).Context})
	}
	y.a.Write(ops...)
}

func TestASalvageShowsNoPartOfABatchWhoseKeyHeldAnEdgesWriteForAWhile(t *testing.T) {
	story(t, func(y yard) {
		req := y.b.Bring(y.loseFolder(func() {
			y.atQuarry().put(wagon, "stopped", "")
			y.Rounds(3)
			y.a.Write(replica.Op{Key: wagon, Value: []byte("coupled")}, replica.Op{Key: "wagon/8", Value: []byte("coupled")})
			y.batch("fit", wagon, "wagon/9")
		}))
		req.BatchBytes = 1
		_, err := y.b.TrySalvage(req, func(salvage.Progress) error {
			if first, second := y.b.Values(wagon), y.b.Values("wagon/8"); len(first) != len(second) {
				return fmt.Errorf("the keys of one batch show %q and %q", first, second)
			}
			return nil
		})
		y.Must(err)
		y.quarry.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit"); c.want("wagon/8", "coupled") })
	})
}

func TestASalvageListsTheWholeBatchOfAKeyInDoubtAndEntersTheRest(t *testing.T) {
	story(t, func(y yard) {
		const taken = `{"n":{"$inc":1}}`
		doc := func(key string) string { return document.Prefix + key }
		got := y.b.Salvage(y.loseFolder(func() {
			y.atQuarry().add(1) // which puts the stock in doubt
			y.Rounds(3)
			y.batch(taken, doc("bay/1"), doc("bay/2"))
			y.batch(taken, doc(stock), doc("bay/1"), "note/kept", "note/replaced")
			y.batch("later", "note/replaced", "note/apart")
		}))
		for _, key := range []string{stock, "bay/1", "bay/2", "note/kept"} {
			if !got.Lists(key) || y.at(y.b).doc(key).Exists() || len(y.b.Values(key)) > 0 {
				t.Errorf("%s is entered, or is not in the list: %+v", key, got)
			}
		}
		y.at(y.b).want("note/replaced", "later")
		y.at(y.b).want("note/apart", "later")
		y.b.Import(got)
		y.at(y.b).wantDoc("bay/1", `{"n":2}`)
		y.at(y.b).want("note/kept", taken)
	})
}

func TestASalvageListsWhatMayShareADroppedBatchWithAKeyInDoubt(t *testing.T) {
	t.Parallel()
	for _, overwritten := range []bool{false, true} {
		edges.Run(t, sim.Config{Members: 3, LogLimit: 64 << 10}, func(w *edges.World) {
			y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
			y.quarry = w.AddEdge("quarry", held, y.a)
			got := y.b.Salvage(y.loseFolder(func() {
				y.batch("coupled", wagon, "wagon/8")
				if y.Rounds(1); overwritten {
					y.batch("uncoupled", wagon)
				}
				y.at(y.a).fill(0, 3000)
				y.Rounds(5)
				y.a.ShedOwnEdits()
				y.quarry.Reach()
				y.atQuarry().put(wagon, "stopped", "")
				y.quarry.Reach(y.a)
				y.Await("the edge's write", 200, func() bool { return len(y.a.Values(wagon)) == 2 })
				y.batch("logged", "note/1", "note/2")
			}))
			if y.at(y.b).want("wagon/8"); len(got.Values("wagon/8")) != 1 {
				t.Errorf("it reports %+v", got.Report)
			}
			y.at(y.b).want("note/2", "logged")
			if len(y.b.Values(numbered(1500))) != 1 {
				t.Errorf("a batch that is known whole is not entered: %+v", got.Report)
			}
		})
	}
}

func TestABatchThatWaitedForAnEdgeIsEnteredByTheNextSalvage(t *testing.T) {
	story(t, func(y yard) {
		folder := y.loseFolder(func() {
			y.atQuarry().put(wagon, "stopped", "")
			y.Rounds(3)
			y.a.Write(replica.Op{Key: wagon, Value: []byte("coupled")}, replica.Op{Key: "wagon/8", Value: []byte("coupled")})
		})
		y.b.Salvage(folder)
		y.at(y.b).want("wagon/8")
		y.quarry.Reach(y.a)
		y.settle()
		y.b.Salvage(folder)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "coupled", "stopped"); c.want("wagon/8", "coupled") })
	})
}
