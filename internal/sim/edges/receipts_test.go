package edges_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// loseReceipts damages the block that has the receipts at a member, which must be cut off.
func (y yard) loseReceipts(m *sim.Member) {
	y.Must(m.Stop())
	for _, table := range m.Disk.Files(disk.TableSuffix) {
		data, err := disk.ReadFile(m.Disk.FS(), table.Path)
		y.Must(err)
		if at := bytes.Index(data, []byte(`"made":`)); at >= 0 {
			m.Disk.Flip(table.Path, int64(at))
		}
	}
}

func TestGivenUpReceiptsHoldUpNoStreamAndRepeatNoWrite(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		t.Run(fmt.Sprint("unheard=", unheard), func(t *testing.T) {
			t.Parallel()
			edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
				y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
				y.quarry = w.AddEdge("quarry", held, y.a)
				for i := range 400 { // these part the receipts from the keys of the story
					y.at(y.a).patch(fmt.Sprint("aside/", i), fmt.Sprintf(`{"n":"%x%x%x"}`, rand.Uint64(), rand.Uint64(), rand.Uint64()), "")
				}
				siding, q := y.crew(y.AddEdge("siding", held, y.a).Client()), y.atQuarry()
				siding.put("wagon/8", "old", "")
				q.add(1)
				y.settle()
				y.Partition(y.c) // so that what follows is made, and stays in the outbox
				q.add(10)
				q.put(wagon, "replaced", "")
				y.Rounds(3)
				y.at(y.a).replace(wagon, "kept")
				y.Rounds(3)
				want := 1011
				if unheard {
					y.madeUnheard(100)
					want += 100
				}
				y.quarry.Reach()
				q.add(1000)
				y.quarry.Restart()
				q.replace("wagon/8", "new")
				q.patch(stock, `{"n":{"$inc":0}}`, "")

				y.at(y.a).fill(0, 20_000) // so that the receipts leave the log
				y.Rounds(10)
				y.Must(y.b.Stop())
				y.Must(y.c.Stop())
				y.loseReceipts(y.a)
				folders := []sim.Folder{y.a.GiveUp(), y.b.SetAside(), y.c.SetAside()}
				y.Heal()
				y.a.Salvage(folders...)
				y.quarry.Reach(y.a)
				y.settle()
				q.refused(client.ErrSessionLost)(q.Get(q.ctx, wagon))
				for _, reader := range []crew{y.at(y.b), y.atQuarry()} {
					reader.wantCount(want)
					reader.want(wagon, "kept")
					reader.want("wagon/8", "new")
				}
			})
		})
	}
}

func TestAGiveUpKeepsTheReceiptsInItsLogSoThatAnUnheardWriteStaysDeleted(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().add(1)
		y.settle()
		y.pad()
		y.at(y.a).fill(0, 20_000) // so that the log cannot repair the hole
		y.Rounds(10)
		y.quarry.Line.BreakNext(wire.PushPath, 0)
		for y.atQuarry().put(wagon, "deleted", ""); len(y.a.Values(wagon)) == 0; {
			y.Sleep(100 * time.Microsecond)
		}
		if y.quarry.Reach(); y.quarry.Status().Edge.Pending != 1 {
			y.T.Fatal("the edge has heard of its receipt")
		}
		y.a.Delete(wagon, y.a.Get(wagon).Context)
		y.loseReceipts(y.a)
		y.a.Salvage(y.a.GiveUp())
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.a).want(wagon)
	})
}

func TestAReplacedWriteStaysGoneWhenItsReceiptIsGivenUpAndOtherEditsAreLost(t *testing.T) {
	edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		y.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a, y.b)
		y.Must(y.c.Stop()) // so that the write is made, and stays in the outbox
		y.atQuarry().put(wagon, "replaced", "")
		y.Rounds(3)
		y.at(y.a).replace(wagon, "kept")
		y.pad()
		y.at(y.a).fill(0, 20_000) // so that the receipt leaves the log
		y.quarry.MoveTo(y.b)
		y.Rounds(10)
		y.loseReceipts(y.a)
		y.at(y.b).put("wagon/8", "lost", "")
		y.Rounds(3)
		y.atQuarry().want("wagon/8", "lost")
		y.quarry.Reach()
		y.Must(y.b.Stop())
		y.a.Salvage(y.a.GiveUp(), y.b.SetAside(), y.c.SetAside())
		y.at(y.a).want(wagon, "kept")
		y.quarry.Reach(y.a, y.b)
		y.settle()
		y.at(y.a).want(wagon, "kept")
	})
}

// Only an edge's first install after a give-up is told that receipts may be missing, so a crash must not undo what it concluded.
func TestADeletedWriteStaysGoneThoughItsEdgeLosesPowerWhileItLearnsOfAGiveUp(t *testing.T) {
	for name, nextParent := range map[string]string{"resumes": "a", "moves": "b"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
				y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
				y.Converge()
				y.quarry = w.AddEdge("quarry", []string{"stock/"}, y.a, y.b) // without the filler, so that installs are quick

				y.Must(y.c.Stop()) // so that the write is made, and stays in the outbox
				y.atQuarry().put(stock, "deleted", "")
				y.Rounds(3)
				y.a.Delete(stock, y.a.Get(stock).Context)
				y.Rounds(3)
				y.atQuarry().want(stock)
				y.quarry.Reach()
				y.pad()
				y.at(y.a).fill(0, 20_000) // so that the receipt leaves the log
				y.Rounds(10)
				y.loseReceipts(y.a)
				y.Must(y.b.Stop())
				y.a.Salvage(y.a.GiveUp(), y.b.SetAside(), y.c.SetAside())

				image := y.quarry.Disk.Image()
				for step, ended := 1, false; !ended; step++ {
					y.quarry.Restore(image)
					y.quarry.Disk.CutPowerAt(sim.Nth(step, sim.On("sync", "")), 0)
					y.quarry.Reach(y.a)
					y.Await("a power cut or an empty outbox", 200, func() bool {
						s := y.quarry.Status().Edge
						return !y.quarry.Up() || s.Linked && !s.Comparing && s.Outbox == 0
					})
					ended = y.quarry.Up()
					y.quarry.Reach()
					y.quarry.Disk.Mend()
					y.quarry.Restart()
					y.atQuarry().want(stock)
					y.quarry.MoveTo(y.Member(nextParent))
					y.quarry.Await("end its comparison", func(s edge.SyncStatus) bool { return s.Linked && !s.Comparing })
					y.atQuarry().want(stock)
					y.quarry.Settle()
					y.at(y.a).want(stock)
					y.quarry.Reach()
				}
			})
		})
	}
}

// giveUpReceipts has a lone member lose its receipts, once they have left its log.
func (y yard) giveUpReceipts() {
	y.pad()
	y.at(y.a).fill(0, 20_000)
	y.Rounds(10)
	y.loseReceipts(y.a)
	y.a.Salvage(y.a.GiveUp())
}

func (y yard) inDoubt() bool {
	return strings.Contains(fmt.Sprint(y.quarry.Status().Edge.Waiting), "is in doubt")
}

func (y yard) unblock() { y.tellOutbox((*edge.Outbox).Unblock) }
func (y yard) remake()  { y.tellOutbox((*edge.Outbox).Remake) }

func (y yard) tellOutbox(word func(*edge.Outbox) error) {
	outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir)
	y.Must(err)
	defer outbox.Close()
	y.Must(word(outbox))
}

func TestAWriteThatMayHaveBeenMadeAndDeletedWaitsForTheOperatorOnceItsReceiptIsGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.unheard(func(c crew) { c.put(wagon, "deleted", "") })
		y.at(y.a).want(wagon, "deleted")
		y.a.Delete(wagon, y.a.Get(wagon).Context)
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.Rounds(100)
		y.atQuarry().put("wagon/8", "later", "")
		y.Rounds(100)
		y.at(y.a).want(wagon)
		y.at(y.a).want("wagon/8", "later")
		y.unblock()
		y.Rounds(200)
		y.at(y.a).want(wagon)
		y.atQuarry().want(wagon, "deleted")
		y.remake()
		y.settle()
		y.at(y.a).want(wagon, "deleted")
	})
}

// The first making is never stable before the give-up, so no compaction can have trimmed its ban.
func TestARemadeWriteShowsAtEveryMemberThoughItsFirstMakingsBanWasNotTrimmed(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		t.Run(fmt.Sprint("salvaged=", salvaged), func(t *testing.T) {
			t.Parallel()
			edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
				y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
				y.Converge()
				y.quarry = w.AddEdge("quarry", held, y.a)
				y.Must(y.c.Stop())
				y.unheard(func(c crew) { c.put(wagon, "deleted", "") })
				y.a.Delete(wagon, y.a.Get(wagon).Context)
				y.pad()
				y.at(y.a).fill(0, 20_000) // so that the receipt leaves the log
				y.Rounds(10)
				y.loseReceipts(y.a)
				y.Must(y.b.Stop())
				if folders := []sim.Folder{y.a.GiveUp(), y.b.SetAside(), y.c.SetAside()}; salvaged {
					y.a.Salvage(folders...)
				}
				y.quarry.Reach(y.a)
				y.Await("the edge to say why it waits", 200, y.inDoubt)
				y.Rounds(100)
				y.remake()
				y.settle()
				for _, m := range w.Members {
					y.at(m).want(wagon, "deleted")
				}
			})
		})
	}
}

func TestAWriteThatItsRecordShowsKeepsItsCutsWhenItsReceiptIsGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.unheard(func(c crew) { c.patch(wagon, `{"axle":2,"fault":"brakes"}`, "") })
		y.at(y.a).patch(wagon, `{"fault":null}`, y.at(y.a).doc(wagon).Context)
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Rounds(200)
		y.settle()
		y.at(y.a).wantDoc(wagon, `{"axle":2}`)
	})
}

func TestAWriteWhoseMakingIsLostInAGiveUpIsMadeAgainThoughItsEdgeSawTheReceipt(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, LogLimit: 1 << 20}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		y.Converge()
		y.quarry = w.AddEdge("quarry", held, y.b)
		y.Must(y.c.Stop()) // so that the writes stay in the outbox
		y.atQuarry().put(wagon, "deleted", "")
		y.atQuarry().put("wagon/8", "old", "")
		y.Rounds(3)
		y.a.Delete(wagon, y.a.Get(wagon).Context)
		y.pad()
		y.at(y.a).fill(0, 20_000)
		y.Rounds(10)
		y.loseReceipts(y.a)
		y.atQuarry().replace("wagon/8", "new")
		y.Rounds(3)
		y.at(y.b).want("wagon/8", "new")
		y.quarry.Reach()
		y.Must(y.b.Stop())
		y.a.Salvage(y.a.GiveUp(), y.b.SetAside(), y.c.SetAside())
		y.quarry.Restart()
		y.quarry.Reach(y.b)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon); c.want("wagon/8", "new") })
	})
}

func TestAWriteThatWasMadeAndDeletedStaysGoneThoughItsKeyIsGivenUpWithItsReceipt(t *testing.T) {
	loneStory(t, func(y yard) {
		y.unheard(func(c crew) { c.patch(stock, `{"fault":"brakes"}`, "") })
		y.a.Delete(document.Prefix+stock, y.a.Get(document.Prefix+stock).Context)
		y.at(y.a).fill(0, 20_000) // with no padding, so that one block has both
		y.Rounds(10)
		y.loseReceipts(y.a)
		given := y.a.Salvage(y.a.GiveUp()).Damaged
		if !slices.ContainsFunc(given, func(keys store.Range) bool { return keys.Holds(document.Prefix + stock) }) {
			y.T.Fatalf("it gave up only %q", given)
		}
		y.quarry.Reach(y.a)
		y.Rounds(200)
		if y.at(y.a).doc(stock).Exists() || !y.inDoubt() {
			y.T.Errorf("the document is %s, and the edge says %v", y.at(y.a).doc(stock).Doc, y.quarry.Status().Edge.Waiting)
		}
	})
}

func TestAnUnblockedWriteStillReplacesTheOneThatItDidNotWaitFor(t *testing.T) {
	story(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.strand(func() {
			y.crew(siding.Client()).put(wagon, "stopped", "")
			y.Rounds(3)
			siding.Reach()
			y.atQuarry().want(wagon, "stopped")
			y.atQuarry().replace(wagon, "fit")
		})
		y.quarry.Reach(y.a)
		y.unblock()
		y.Await("the unblocked write", 200, func() bool { return len(y.c.Values(wagon)) > 0 })
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}

func TestASetStillReplacesAnIncrementThatIsMadeAgainAfterItsReceiptWasGivenUp(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 1, LogLimit: 1 << 20}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0]}
		y.quarry = w.AddEdge("quarry", held, y.a)
		siding := w.AddEdge("siding", held, y.a)
		setter := y.crew(siding.Client())
		y.unheard(func(c crew) { c.add(1) })
		y.Rounds(3)
		siding.Reach()
		setter.wantCount(1)
		setter.patch(stock, `{"n":100}`, setter.doc(stock).Context)
		y.atQuarry().add(10)
		y.at(y.a).fill(0, 20_000) // with no padding, so that the counter goes with the receipts
		y.Rounds(10)
		y.loseReceipts(y.a)
		y.a.Salvage(y.a.GiveUp())
		outbox, err := edge.ReadOutbox(siding.Disk.FS(), sim.DataDir)
		y.Must(err)
		defer outbox.Close()
		y.Must(outbox.Remake())
		siding.Reach(y.a)
		siding.Settle()
		y.remake()
		y.quarry.Reach(y.a)
		y.Rounds(200)
		y.settle()
		y.at(y.a).wantCount(110)
	})
}
