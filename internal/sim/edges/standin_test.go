package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// In these stories a parent makes the writes of a home that cannot.

// awaitValue allows for the minute that a parent gives a home.
func (y yard) awaitValue(m *sim.Member, key, value string) {
	y.T.Helper()
	y.Await(fmt.Sprintf("%s to have %q", m, value), int(2*time.Minute/y.Config.Round), func() bool { return slices.Contains(m.Values(key), value) })
}

// feed returns the edits that a member's feed lists, in the order of their dots.
func (y yard) feed(m *sim.Member) (edits []string) {
	page, err := y.Client(m).Changes(y.T.Context(), "", "", 1000)
	for ; ; page, err = y.Client(m).Changes(y.T.Context(), page.Next, "", 1000) {
		y.Must(err)
		for _, e := range page.Edits {
			edits = append(edits, fmt.Sprint(e.Dot, " of ", e.Key, " in ", e.Batch))
		}
		if !page.More {
			return slices.Sorted(slices.Values(edits))
		}
	}
}

func TestWritesLeaveThroughAnotherParentWhileTheirHomeIsDown(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.a.PowerCut()
		q.put(wagon, "first", "")
		q.add(1)
		y.quarry.MoveTo(y.b)
		q.add(10)
		q.replace(wagon, "second")
		y.awaitValue(y.c, wagon, "second")
		y.at(y.c).wantCount(11)
		y.a.Start()
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "second"); c.wantCount(11) })
	})
}

func TestABatchThatIsMadeOnBothSidesOfACutCountsOnceAndHasOneNameInEveryFeed(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.unheard(func(q crew) {
			_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Value: []byte("stopped")}, {Doc: true, Key: stock, Value: []byte(`{"n":{"$inc":1}}`)}})
			q.must(err)
		})
		y.at(y.a).remove(wagon)
		y.quarry.MoveTo(y.b)
		y.awaitValue(y.c, wagon, "stopped")
		y.Heal()
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon); c.wantCount(1) })
		if a, c := y.feed(y.a), y.feed(y.c); len(c) != 3 || !slices.Equal(a, c) {
			y.T.Errorf("the feeds list %v and %v, want the batch's two edits and the delete", a, c)
		}
	})
}

func TestAHomeThatRestartsWithinAMinuteCausesNoRemaking(t *testing.T) {
	story(t, func(y yard) {
		y.a.PowerCut()
		y.atQuarry().put(wagon, "stopped", "")
		y.quarry.MoveTo(y.b)
		y.Sleep(30 * time.Second)
		y.a.Start()
		y.settle()
		y.at(y.c).replace(wagon, "fit")
		y.settle()
		y.Rounds(20)
		if bytes := y.collapse(y.c, wagon); bytes > 0 {
			y.T.Errorf("the record has %d bytes of bans", bytes)
		}
	})
}

func TestARestoredEdgeRepeatsNoWriteThatAnotherParentHasMade(t *testing.T) {
	story(t, func(y yard) {
		y.a.PowerCut()
		y.atQuarry().add(1)
		y.atQuarry().put(wagon, "stopped", "")
		image := y.quarry.Disk.Image()
		y.quarry.MoveTo(y.b)
		y.awaitValue(y.c, wagon, "stopped")
		y.at(y.c).remove(wagon)
		y.quarry.PowerCut(0)
		y.Partition(y.a)
		y.a.Start()
		y.quarry.Reach(y.a)
		y.quarry.Restore(image)
		y.awaitValue(y.a, wagon, "stopped")
		y.Heal()
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon); c.wantCount(1) })
	})
}

func TestNoParentMakesAWriteThatSawItsHomesUnsentEdits(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.at(y.a).put(wagon, "only at a", "")
		y.Rounds(3)
		write := wire.Write{Key: wagon, Value: []byte("its successor"), Replaces: []causal.Dot{y.a.Get(wagon).Siblings[0].Dot}}
		push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, Clock: y.a.Clock(), First: 1, Ops: []wire.Op{{Writes: []wire.Write{write}}}}
		for range 6 {
			if pushed, _ := y.pushAsVan(y.b, push); pushed.Made > 0 {
				y.T.Fatal("b has made the write")
			}
			y.Sleep(30 * time.Second)
		}
		y.Heal()
		y.settle()
		_, err := y.pushAsVan(y.b, push)
		y.Must(err)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "its successor") })
	})
}

func TestTheWritesOfARemovedHomeWaitForNoAbsentMember(t *testing.T) {
	story(t, func(y yard) {
		y.c.PowerCut()
		y.quarry.Reach()
		y.atQuarry().put(wagon, "stopped", "")
		y.a.PowerCut()
		_, err := y.b.Node().RemoveMember(y.T.Context(), "a", true)
		y.Must(err)
		y.quarry.MoveTo(y.b)
		y.Rounds(10)
		y.at(y.b).want(wagon, "stopped")
	})
}

func TestAnEdgeKeepsARemovedMembersEditThatAnAbsentMemberHas(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.Partition(y.b)
		y.at(y.a).put(wagon, "seen", "")
		y.Rounds(3)
		q.want(wagon, "seen")
		y.a.PowerCut()
		y.Net.Reset(y.a, y.b)
		_, err := y.b.Node().RemoveMember(y.T.Context(), "a", true)
		y.Must(err)
		for range 15 {
			y.Rounds(10)
			q.want(wagon, "seen")
		}
		y.Heal()
		y.settle()
		q.want(wagon, "seen")
	})
}

func TestABusyKeysWritesGoToThePresentParent(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Line.Refuse(wire.PushPath)
		y.atQuarry().add(1)
		y.quarry.MoveTo(y.b)
		y.atQuarry().add(10)
		y.Rounds(10)
		var homes []string
		for _, w := range y.quarry.Status().Edge.Waiting {
			homes = append(homes, fmt.Sprint(w.Pending, " for ", w.Home))
		}
		if !slices.Contains(homes, "1 for a") {
			y.T.Errorf("these writes wait: %q", homes)
		}
		y.quarry.Line.Refuse("")
		y.settle()
		y.at(y.c).wantCount(11)
	})
}

func TestTheLargestBatchOfKeysThatJSONEscapesIsMadeAgain(t *testing.T) {
	story(t, func(y yard) {
		var ops []client.Op
		for i := range wire.WritesMax {
			ops = append(ops, client.Op{Key: numbered(i) + strings.Repeat(`"&`, (1024-len(numbered(i)))/2), Value: []byte("v")})
		}
		restore := y.strand(func() {
			_, err := y.quarry.Client().Batch(y.T.Context(), ops)
			y.Must(err)
		})
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.c).want(ops[0].Key, "v")
		restore()
		y.everywhere(func(c crew) { c.want(ops[len(ops)-1].Key, "v") })
	})
}

// A home that takes no edits never hears of what its stand-in makes, in the same stream or in one that this follows.
func TestAParentStandsInForEveryWriteHoweverItsHomeHasFailed(t *testing.T) {
	for name, fail := range map[string]func(yard){
		"down":           func(y yard) { y.a.PowerCut() },
		"cut off":        func(y yard) { y.Partition(y.a) },
		"full":           func(y yard) { y.fillDisk(y.a) },
		"its disk fails": func(y yard) { y.a.Disk.FailWrites() },
		"its syncs hang": func(y yard) { y.a.Disk.HangSyncs("") },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				defer y.a.Disk.Mend()
				y.Rounds(20)
				y.quarry.Reach()
				y.Converge()
				for range 3 {
					y.atQuarry().add(1)
					y.atQuarry().replace(wagon, strings.Repeat("more than one push takes", 4000))
					y.atQuarry().replace(wagon, "fit")
					y.quarry.Restart()
				}
				fail(y)
				y.quarry.MoveTo(y.b)
				y.atQuarry().replace(wagon, "stopped")
				y.Sleep(time.Minute)
				y.awaitValue(y.c, wagon, "stopped")
				y.at(y.c).want(wagon, "stopped")
				y.at(y.c).wantCount(3)
			})
		})
	}
}

func TestAWriteWhoseLostRemakingWasReplacedAtAMemberIsNotInDoubt(t *testing.T) {
	story(t, func(y yard) {
		y.Rounds(20)
		y.quarry.Reach()
		y.Converge()
		y.Partition(y.b)
		y.atQuarry().put(wagon, "hot axle box", "")
		y.atQuarry().put("wagon/8", "pads replaced", "")
		unsent := y.quarry.Disk.Image()
		y.quarry.MoveTo(y.b)
		y.awaitValue(y.b, wagon, "hot axle box")
		y.quarry.PowerCut(0)
		y.at(y.a).put(wagon, "axle box changed", y.at(y.b).get(wagon).Context)
		y.b.PowerCut()
		y.b.Wipe()
		y.Heal()
		y.b.Start()
		y.Converge()
		y.quarry.Reach(y.a)
		y.quarry.Restore(unsent)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "axle box changed"); c.want("wagon/8", "pads replaced") })
	})
}

func TestAnEdgeThatCanStillReachItsHungHomeLeavesItInGoodTime(t *testing.T) {
	for name, hang := range map[string]func(yard){
		"its syncs hang": func(y yard) { y.a.Disk.HangSyncs("") },
		"it is frozen": func(y yard) {
			y.Partition(y.a)
			y.quarry.Line.Freeze(y.a.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				defer y.a.Disk.Mend()
				y.Rounds(20)
				hang(y)
				began := time.Now()
				y.atQuarry().put(wagon, "stopped", "")
				y.quarry.Await("move", func(s edge.SyncStatus) bool { return s.Linked && s.Parent == y.b.Name })
				moved := time.Since(began)
				y.awaitValue(y.c, wagon, "stopped")
				if made := time.Since(began) - moved; moved > 45*time.Second || made > 80*time.Second {
					y.T.Errorf("the edge moved after %s, and its write was made %s later", moved, made)
				}
			})
		})
	}
}
