package edges_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/gc"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/sim"
)

// unheard has the home make a write of the quarry's, which is cut off before it hears of that.
func (y yard) unheard(write func(crew)) {
	y.Sleep(100 * time.Millisecond) // to between two of its parent's commits
	y.quarry.Line.BreakNext(wire.PushPath, 0)
	before := y.a.Node().Replica().Applied()
	for write(y.atQuarry()); y.a.Node().Replica().Applied() == before; {
		y.Sleep(100 * time.Microsecond)
	}
	if y.quarry.Reach(); y.quarry.Status().Edge.Pending != 1 {
		y.T.Fatal("the edge has heard of its receipt")
	}
}

// collapse has a member trim a record now, and returns how many bytes of bans that leaves.
func (y yard) collapse(m *sim.Member, key string) int {
	y.Must(gc.Collapse(m.Node().Replica().Engine, m.Node().Replica().KV(), key))
	y.Must(m.Node().Replica().Barrier(y.T.Context()))
	record, err := m.Node().Replica().Store().Read(key)
	y.Must(err)
	defer record.Close()
	header, err := record.Header()
	y.Must(err)
	return header.Bans.Size()
}

func (y yard) everywhere(check func(crew)) {
	for _, c := range []crew{y.at(y.a), y.at(y.b), y.at(y.c), y.atQuarry()} {
		check(c)
	}
}

func TestAFieldThatIsReplacedInOneMakingIsReplacedInBothAndTheOtherFieldsStay(t *testing.T) {
	const written, mended = `{"axle":2,"fault":"brakes"}`, `{"axle":2,"fault":"none"}`
	for _, when := range []string{"at the home", "by a carried context", "by its successor's context", "by a kept context", "at a member", "at the edge"} {
		for _, heard := range []bool{false, true} {
			t.Run(fmt.Sprint(when, ", heard=", heard), func(t *testing.T) {
				story(t, func(y yard) {
					mend := func(c crew, seen client.Context) { c.patch(wagon, `{"fault":"none"}`, seen) }
					write := func(c crew) { c.patch(wagon, written, "") }
					var first client.Context
					restore := y.strand(func() {
						if heard {
							write(y.atQuarry())
						} else {
							y.unheard(write)
						}
						y.Rounds(3)
						y.at(y.a).wantDoc(wagon, written)
						switch first = y.at(y.a).doc(wagon).Context; when {
						case "at the home":
							mend(y.at(y.a), first)
						case "by a carried context":
							mend(y.at(y.c), first)
						case "by its successor's context":
							mend(y.at(y.c), y.at(y.a).patch(wagon, `{"fault":"doors"}`, first))
						}
					})
					y.quarry.Reach(y.a)
					y.Rounds(200) // an unanswered push must time out
					switch y.settle(); when {
					case "by a kept context":
						mend(y.at(y.c), first)
					case "at a member":
						mend(y.at(y.c), y.at(y.c).doc(wagon).Context)
					case "at the edge":
						mend(y.atQuarry(), y.atQuarry().doc(wagon).Context)
					}
					if y.settle(); when != "at the home" {
						y.everywhere(func(c crew) { c.wantDoc(wagon, mended) })
					}
					y.collapse(y.b, document.Prefix+wagon)
					restore()
					y.collapse(y.c, document.Prefix+wagon)
					y.everywhere(func(c crew) { c.wantDoc(wagon, mended) })
				})
			})
		}
	}
}

func TestAContextThatSawARemakingRemovesTheFirstMakingThatHasTakenItsPlace(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.settle()
		seen := y.at(y.c).get(wagon).Context
		restore()
		written, err := y.Client(y.b).Put(y.T.Context(), wagon, []byte("fit"), seen)
		if y.Must(err); written.Siblings != 1 {
			y.T.Errorf("the write left %d siblings", written.Siblings)
		}
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}

func TestARemadeMaxThatWasBeatenAndResetStaysGoneWhenItsFirstMakingTurnsUp(t *testing.T) {
	for _, atEdge := range []bool{false, true} {
		t.Run(fmt.Sprint("atEdge=", atEdge), func(t *testing.T) {
			story(t, func(y yard) {
				restore := y.strand(func() { y.atQuarry().patch(wagon, `{"km":{"$max":900}}`, "") })
				y.quarry.Reach(y.a)
				y.settle()
				writer := y.at(y.c)
				if atEdge {
					writer = y.atQuarry()
				}
				writer.patch(wagon, `{"km":{"$max":1000}}`, "")
				writer.patch(wagon, `{"km":0}`, writer.doc(wagon).Context)
				y.settle()
				restore()
				y.everywhere(func(c crew) { c.wantDoc(wagon, `{"km":0}`) })
			})
		})
	}
}

func TestARemadeChainLeavesOneRangeAndSparesTheSiblingThatItNeverSaw(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() {
			q := y.atQuarry()
			seen := q.put(wagon, "first", "")
			q.put(wagon, "beside", seen)
			for i := range 100 {
				seen = q.put(wagon, fmt.Sprint(i), seen)
				q.add(1)
			}
		})
		y.quarry.Reach(y.a)
		y.settle()
		if bytes := y.collapse(y.c, wagon); bytes > 100 {
			y.T.Errorf("the record has %d bytes of bans", bytes)
		}
		y.everywhere(func(c crew) { c.want(wagon, "99", "beside") })
		restore()
		y.everywhere(func(c crew) { c.want(wagon, "99", "beside") })
	})
}

func TestWritesLeaveNoBanThoughTheirHomeHasRestartedOrWasRefilledEarlier(t *testing.T) {
	story(t, func(y yard) {
		y.strand(func() { y.atQuarry().add(1) })
		y.quarry.Reach(y.a)
		y.settle()
		y.a.PowerCut()
		y.atQuarry().put(wagon, "stopped", "")
		y.atQuarry().replace(wagon, "fit")
		y.a.Start()
		y.settle()
		y.at(y.c).replace(wagon, "loaded")
		y.settle()
		y.Rounds(20)
		if bytes := y.collapse(y.c, wagon); bytes > 0 {
			y.T.Errorf("the record has %d bytes of bans", bytes)
		}
	})
}

func TestARemakingThatTurnsUpAfterItsFirstMakingWasDeletedAndTrimmedIsDropped(t *testing.T) {
	story(t, func(y yard) {
		restoreFirst := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		var second []byte
		y.strand(func() {
			y.quarry.Reach(y.a)
			y.Await("the write to be made again", 200, func() bool { return len(y.a.Values(wagon)) > 0 })
			second = y.a.Backup()
		})
		y.quarry.Reach(y.b)
		restoreFirst()
		y.at(y.c).want(wagon, "stopped")
		y.c.Delete(wagon, y.c.Get(wagon).Context)
		y.settle()
		if y.Rounds(20); y.collapse(y.b, wagon)+y.collapse(y.c, wagon) > 0 {
			y.T.Fatal("the record still has a ban")
		}
		y.a.Restore(second)
		y.a.Start()
		for range 5000 { // its home's edit would come too late
			y.Sleep(2 * time.Millisecond)
			for _, m := range y.Members {
				if m.Node().Ready() {
					m.Want(wagon)
				}
			}
		}
		y.Await("its home to answer", 200, func() bool { return y.a.Node().Ready() })
		y.Rounds(3)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon) })
		y.Must(remaking.EachNeedless(y.c.Node().Replica().Store(), func(label causal.Dot, _ []causal.Version) bool {
			y.T.Errorf("its home has not dropped the note of %s", label)
			return false
		}))
	})
}

func TestAnEdgeOfAnotherParentDropsARemakingWhenTheFirstMakingTurnsUp(t *testing.T) {
	story(t, func(y yard) {
		siding := y.crew(y.AddEdge("siding", held, y.c).Client())
		y.Partition(y.a)
		y.atQuarry().put(wagon, "stopped", "")
		y.Rounds(3)
		y.at(y.a).replace(wagon, "fit")
		image := y.a.Disk.Image() // which has the log, so that no state delta has the siding compare
		y.a.SetAside()
		y.Net.Reset(y.a, y.b)
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.Converge()
		y.settle()
		siding.want(wagon, "stopped")
		y.a.RollBack(image)
		y.a.Start()
		y.Converge()
		y.settle()
		siding.want(wagon, "fit")
	})
}

func TestAWriteThatWasRemadeTwiceShowsOnceWhenTheLostRemakingTurnsUp(t *testing.T) {
	story(t, func(y yard) {
		y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		restore := y.strand(func() {
			y.quarry.Reach(y.a)
			y.Await("the write to be made again", 200, func() bool { return len(y.a.Values(wagon)) > 0 })
		})
		y.quarry.Reach(y.a)
		y.settle()
		restore()
		y.everywhere(func(c crew) { c.want(wagon, "stopped") })
	})
}

func TestNoFeedListsADeleteWhenARemakingIsDropped(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.settle()
		restore()
		page, err := y.Client(y.a).Changes(y.T.Context(), "", "", 100)
		y.Must(err)
		for _, change := range page.Edits {
			if change.Op != "put" {
				y.T.Errorf("the feed lists %+v", change)
			}
		}
	})
}

func TestTheContextOfAPartialReadReplacesJustTheRemakingsOfWhatItSaw(t *testing.T) {
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("early=", early), func(t *testing.T) {
			story(t, func(y yard) {
				var partial client.Item
				restore := y.strand(func() {
					y.atQuarry().put(wagon, "replaced", "")
					y.Rounds(3)
					y.at(y.a).replace(wagon, "checked")
					y.atQuarry().put(wagon, "seen", "")
					y.atQuarry().put(wagon, "unseen", "")
					y.Rounds(3)
					var err error
					partial, err = y.Client(y.a).GetFirst(y.T.Context(), wagon, 2)
					if y.Must(err); early {
						y.at(y.c).put(wagon, "fit", y.at(y.b).put(wagon, "mending", partial.Context))
					}
				})
				y.quarry.Reach(y.a)
				if y.settle(); !early {
					y.at(y.c).put(wagon, "fit", partial.Context)
					y.settle()
				}
				y.everywhere(func(c crew) { c.want(wagon, "fit", "unseen") })
				restore()
				y.everywhere(func(c crew) { c.want(wagon, "fit", "unseen") })
			})
		})
	}
}

func TestTheContextOfAPartialReadLeavesNoBanWhereNothingIsLost(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.c)
		y.atQuarry().put(wagon, "seen", "")
		y.atQuarry().put(wagon, "unseen", "")
		y.Rounds(3)
		partial, err := y.Client(y.a).GetFirst(y.T.Context(), wagon, 1)
		y.Must(err)
		y.at(y.b).put(wagon, "fit", partial.Context)
		y.Heal()
		y.settle()
		y.Rounds(20)
		if y.at(y.c).want(wagon, "fit", "unseen"); y.collapse(y.c, wagon) > 0 {
			y.T.Error("the record has a ban")
		}
	})
}
