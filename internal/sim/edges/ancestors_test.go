package edges_test

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim/edges"
)

// In these stories the quarry replaces a write of another edge, the siding, and their home loses both.
// Until the siding's write is made again, the members show what that had replaced. The quarry must not.

// loseHome has a, which is cut off, lose its disk. Every edge is left out of reach.
func (y yard) loseHome() {
	y.Rounds(3)
	for _, e := range y.Edges {
		e.Reach()
	}
	y.strand(func() {})
}

// relink waits until an edge has compared its view with a, and has pushed what it can.
func (y yard) relink(e *edges.Edge) {
	e.MoveTo(y.a)
	e.Await("compare", func(s edge.SyncStatus) bool { return s.Linked && !s.Comparing })
	y.Rounds(40)
}

// relay has each crew in turn replace the wagon's value, and waits for each value to spread. The values are "0", "1" and so on.
func (y yard) relay(crews ...crew) {
	for i, c := range crews {
		c.replace(wagon, string(rune('0'+i)))
		y.Rounds(3)
	}
}

func TestAnEdgeHidesAnEarlierWriteOfTheStreamThatItReplacedWhileThatIsHalfMadeAgain(t *testing.T) {
	for _, remade := range []string{"before the comparison", "after the comparison"} {
		t.Run(remade, func(t *testing.T) {
			storyWithAnyIDs(t, func(y yard) {
				siding, van := y.AddEdge("siding", held, y.a), y.AddEdge("van", held, y.a)
				s := y.crew(siding.Client())
				y.Partition(y.a)
				y.crew(van.Client()).put(stock, "van's", "")
				y.Rounds(3)
				s.put(wagon, "first", "")
				s.replace(stock, "siding's") // the siding's stream will stop here until the van is back
				s.replace(wagon, "second")
				y.Rounds(3)
				y.atQuarry().replace(wagon, "third")
				y.loseHome()

				if remade == "after the comparison" {
					y.relink(y.quarry)
				}
				y.relink(siding)
				y.relink(y.quarry)
				y.at(y.a).want(wagon, "first")
				y.atQuarry().want(wagon, "third")
				y.quarry.Restart()
				q := y.atQuarry()
				if got, want := q.contents("wagon/"), []string{wagon + ` ["third"]`}; !slices.Equal(got, want) {
					y.T.Fatalf("a scan has %q, want %q", got, want)
				}

				van.Reach(y.a)
				y.settle()
				q.want(wagon, "third") // in the same session
				y.everywhere(func(c crew) { c.want(wagon, "third") })
			})
		})
	}
}

func TestAnEdgeHidesASurvivingValueThatALostWriteWhichItReplacedHadReplaced(t *testing.T) {
	for name, refused := range map[string]string{"its own write was made": "", "its own write was unsent": wire.PushPath} {
		t.Run(name, func(t *testing.T) {
			storyWithAnyIDs(t, func(y yard) {
				siding := y.AddEdge("siding", held, y.a)
				y.at(y.b).put(wagon, "old", "")
				y.settle()
				y.Partition(y.a)
				y.quarry.Line.Refuse(refused)
				y.relay(y.crew(siding.Client()), y.atQuarry())
				y.at(y.b).put(wagon, "unseen", "")
				y.loseHome()
				y.quarry.Line.Refuse("")

				y.relink(y.quarry)
				y.at(y.a).want(wagon, "old", "unseen")
				q := y.atQuarry()
				q.want(wagon, "1", "unseen")
				result, err := q.Put(q.ctx, wagon, []byte("last"), q.get(wagon).Context)
				if q.must(err); result.Siblings != 1 {
					y.T.Fatalf("a write over all that shows leaves %d siblings", result.Siblings)
				}
				q.want(wagon, "last")

				siding.Reach(y.a)
				y.settle()
				q.want(wagon, "last")
				y.everywhere(func(c crew) { c.want(wagon, "last") })
			})
		})
	}
}

func TestAnEdgeHidesItsOwnLostWriteThatItReplacedByWayOfAnothers(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.Partition(y.a)
		y.relay(y.atQuarry(), y.crew(siding.Client()), y.atQuarry())
		y.loseHome()
		for _, refused := range []string{wire.PushPath, ""} { // pending, and then made again
			y.quarry.Line.Refuse(refused)
			y.relink(y.quarry)
			y.atQuarry().want(wagon, "2")
		}
		y.at(y.a).want(wagon, "0")
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "2") })
	})
}

func TestAnEdgeHidesJustTheFieldsAndIncrementsThatALostPatchHadReplaced(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.at(y.b).patch(stock, `{"axle":2,"fault":"brakes","n":{"$inc":3}}`, "")
		y.settle()
		y.Partition(y.a)
		s := y.crew(siding.Client())
		s.patch(stock, `{"fault":"doors","n":100}`, s.doc(stock).Context)
		y.Rounds(3)
		y.atQuarry().patch(stock, `{"fault":"none","n":200}`, y.atQuarry().doc(stock).Context)
		y.at(y.b).add(10)
		y.loseHome()

		const want = `{"axle":2,"fault":"none","n":210}`
		y.relink(y.quarry)
		y.atQuarry().wantDoc(stock, want)
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(stock, want) })
	})
}

func TestAValueWhoseRemovalIsLostForGoodStaysReplacedByTheEdgesThatSawThat(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.at(y.b).put(wagon, "old", "")
		y.settle()
		y.Partition(y.a)
		y.relay(y.at(y.a), y.crew(siding.Client()), y.atQuarry())
		y.loseHome()
		y.relink(y.quarry)
		q := y.atQuarry()
		q.want(wagon, "2")

		siding.Reach(y.a)
		y.settle()
		q.want(wagon, "2") // in the same session
		y.everywhere(func(c crew) { c.want(wagon, "2") })
	})
}

func TestAnEdgeHidesAReplacedWriteOfAStreamThatHadLeftNoTraceInItsView(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding, van := y.AddEdge("siding", held, y.a), y.AddEdge("van", held, y.a)
		y.Partition(y.a)
		y.relay(y.crew(van.Client()), y.crew(siding.Client()), y.atQuarry())
		y.loseHome()
		y.relink(van)
		y.relink(y.quarry)
		y.atQuarry().want(wagon, "2")
	})
}

func TestAnEdgeHidesWhatALostWriteHadReplacedWhenAnOldContextReplacesThat(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.at(y.b).put(wagon, "old", "")
		y.settle()
		y.Partition(y.a)
		y.relay(y.crew(siding.Client()))
		seen := y.atQuarry().get(wagon).Context
		y.loseHome()
		y.relink(y.quarry)
		y.atQuarry().put(wagon, "last", seen)
		y.atQuarry().want(wagon, "last")
	})
}

func TestAnEdgeShowsItsOwnWritesAgainIfOnlyALostEditHadReplacedThem(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.Partition(y.a)
		y.relay(y.crew(siding.Client()), y.atQuarry())
		y.atQuarry().put(wagon, "later", "")
		y.Rounds(3)
		y.at(y.a).replace(wagon, "lost for good")
		y.loseHome()
		y.relink(y.quarry)
		y.atQuarry().want(wagon, "1", "later")
	})
}

func TestAnEdgeShowsAConcurrentValueThatOnlyALostEditHadReplaced(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding, van := y.AddEdge("siding", held, y.a), y.AddEdge("van", held, y.a)
		y.Partition(y.a)
		y.relay(y.crew(siding.Client()), y.atQuarry())
		y.crew(van.Client()).put(wagon, "concurrent", "")
		y.crew(van.Client()).put(stock, "a trace of its stream", "")
		y.Rounds(3)
		y.at(y.a).replace(wagon, "lost for good")
		y.loseHome()
		y.relink(van)
		y.relink(y.quarry)
		y.atQuarry().want(wagon, "1", "concurrent")
	})
}

func TestAnEdgeHidesOnlyTheFieldsThatItsOwnWriteReplaces(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.at(y.b).patch(wagon, `{"axle":2,"fault":"brakes","n":{"$inc":3}}`, "")
		y.settle()
		y.Partition(y.a)
		s := y.crew(siding.Client())
		s.patch(wagon, `{"axle":3,"fault":"doors","n":100}`, s.doc(wagon).Context)
		y.Rounds(3)
		y.atQuarry().patch(wagon, `{"fault":"none"}`, y.atQuarry().doc(wagon).Context)
		y.loseHome()
		y.relink(y.quarry)
		y.atQuarry().wantDoc(wagon, `{"axle":2,"fault":"none","n":3}`)
	})
}

func TestAWriteOfOneFieldKeepsWhatItsContextHadSeenOfALostPatchForTheNext(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		y.at(y.b).patch(wagon, `{"axle":2,"fault":"brakes","note":"old"}`, "")
		y.settle()
		y.Partition(y.a)
		s := y.crew(siding.Client())
		s.patch(wagon, `{"axle":3,"fault":"doors","note":null}`, s.doc(wagon).Context)
		y.Rounds(3)
		seen := y.atQuarry().doc(wagon).Context
		y.loseHome()
		y.relink(y.quarry)

		q := y.atQuarry()
		for _, patch := range []string{`{"fault":"none"}`, `{"axle":4}`, `{"note":"new"}`} {
			seen = q.patch(wagon, patch, seen)
		}
		const want = `{"axle":4,"fault":"none","note":"new"}`
		q.wantDoc(wagon, want)
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(wagon, want) })
	})
}

// The quarry's patch takes nothing from the siding's, and so does not wait for it.
func TestAnAncestorThatIsMadeAgainAfterAWriteThatDidNotWaitStaysGone(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		siding, van := y.AddEdge("siding", held, y.a), y.AddEdge("van", held, y.a)
		y.Partition(y.a)
		for i, patch := range []string{`{"note":"old"}`, `{"axle":3,"note":null}`, `{"note":"new"}`} {
			c := y.crew([]*edges.Edge{van, siding, y.quarry}[i].Client())
			c.patch(wagon, patch, c.doc(wagon).Context)
			y.Rounds(3)
		}
		y.loseHome()
		y.relink(y.quarry)
		y.relink(van)
		y.at(y.a).wantDoc(wagon, `{"note":"new"}`)
		y.atQuarry().wantDoc(wagon, `{"note":"new"}`)
	})
}

// The ID of a member that release 1.x added can look like a stream's.
func TestAnEdgeGoesBackOnlyOnceWhenTheMembersWriteThatItReplacedIsLost(t *testing.T) {
	storyWithAnyIDs(t, func(y yard) {
		y.at(y.b).put(wagon, "old", "")
		y.settle()
		y.Partition(y.a)
		y.relay(y.at(y.a), y.atQuarry())
		y.loseHome()
		y.quarry.Line.Refuse(wire.PushPath)
		y.relink(y.quarry)
		q := y.atQuarry()
		q.want(wagon, "1")
		y.quarry.Line.Refuse("")
		y.settle()
		q.want(wagon, "1") // in the same session
	})
}

func TestAVersionListsItsLatestAncestorsAndOnlyItsParentOnceThatIsStable(t *testing.T) {
	story(t, func(y yard) {
		var labels []causal.Dot
		write := func() causal.Ancestors {
			y.quarry.Restart() // for a new stream
			q := y.atQuarry()
			result, err := q.Put(q.ctx, wagon, []byte("x"), q.get(wagon).Context)
			y.Must(err)
			label, _ := causal.ParseDot(result.Dot)
			labels = append(labels, label)
			y.quarry.Await("hand its write over", func(s edge.SyncStatus) bool { return s.Pending == 0 })
			record, err := y.a.Node().Replica().Store().Get(wagon)
			y.Must(err)
			return record.Siblings()[0].Ancestry().Known
		}
		y.Partition(y.a) // so that nothing becomes stable
		for n := range causal.AncestorsMax + 5 {
			listed := write()
			latest := slices.Clone(labels[max(0, n-causal.AncestorsMax):n])
			if copy(latest, labels[:1]); len(listed) != len(latest) || !all(latest, listed.Has) {
				y.T.Fatalf("write %d lists %v, want %v", n, listed, latest)
			}
		}
		y.Heal()
		y.settle()
		if listed := write(); len(listed) != 1 {
			y.T.Fatalf("a write over a stable one lists %v", listed)
		}
	})
}

func all(names []causal.Dot, test func(causal.Dot) bool) bool {
	return !slices.ContainsFunc(names, func(name causal.Dot) bool { return !test(name) })
}

func TestAnEdgeHidesTheSurvivorOfAChainThatWasLostWholeHoweverLong(t *testing.T) {
	story(t, func(y yard) {
		van := y.AddEdge("van", held, y.a)
		y.at(y.a).put(wagon, "fit", "")
		y.settle()
		y.Partition(y.a)
		for n := range causal.AncestorsMax + 5 {
			van.Restart()
			y.crew(van.Client()).replace(wagon, fmt.Sprint(n))
			van.Await("hand its write over", func(s edge.SyncStatus) bool { return s.Pending == 0 })
		}
		y.Rounds(3)
		y.quarry.Reach()
		y.atQuarry().replace(wagon, "scrapped")
		y.loseHome()
		y.relink(y.quarry)
		y.atQuarry().want(wagon, "scrapped")
	})
}
