package edges_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/edge/wire"
)

func TestAPatchThatWasMadeAgainShowsOnceAndStaysDeletedWhenItsHomesBackupIsRestored(t *testing.T) {
	for patch, shown := range map[string]string{
		`{"fault":"brakes"}`:                 `{"fault":"brakes"}`,
		`{"axle":{"worn":true}}`:             `{"axle":{"worn":true}}`,
		`{"km":{"$max":900}}`:                `{"km":900}`,
		`{"notes":{}}`:                       `{"notes":{}}`,
		`{"n":{"$inc":3},"fault":"brakes"}`:  `{"fault":"brakes","n":3}`,
		`{"km":{"$min":9},"fault":"brakes"}`: `{"fault":"brakes","km":9}`,
	} {
		for _, deleted := range []string{"before", "after"} {
			t.Run(patch+" deleted "+deleted, func(t *testing.T) {
				story(t, func(y yard) {
					restore := y.strand(func() { y.atQuarry().patch(wagon, patch, "") })
					y.quarry.Reach(y.a)
					y.Rounds(20)
					remove := func(c crew) {
						c.wantDoc(wagon, shown)
						_, err := c.DeleteDoc(c.ctx, wagon, c.doc(wagon).Context)
						c.must(err)
					}
					if deleted == "before" {
						remove(y.at(y.c))
						restore()
					} else {
						restore()
						y.at(y.c).wantDoc(wagon, shown)
						remove(y.atQuarry())
					}
					y.settle()
					y.at(y.c).wantDoc(wagon, "null")
					y.atQuarry().wantDoc(wagon, "null")
				})
			})
		}
	}
}

func TestALostMaxThatAnEdgeBeatAndResetStaysGoneWhenItsBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.at(y.a).patch(wagon, `{"km":{"$max":900}}`, "") })
		q := y.atQuarry()
		q.wantDoc(wagon, `{"km":900}`)
		q.patch(wagon, `{"km":{"$max":1000}}`, "")
		q.patch(wagon, `{"km":0}`, q.doc(wagon).Context)
		y.quarry.Reach(y.a)
		y.settle()
		restore()
		y.at(y.c).wantDoc(wagon, `{"km":0}`)
		y.atQuarry().wantDoc(wagon, `{"km":0}`)
	})
}

func TestAnEdgesLosingMaxLeavesTheBestThatOutlivesItsParentsDisk(t *testing.T) {
	for _, writer := range []string{"the edge", "another edge", "another member", "the edge, behind another that is lost too"} {
		t.Run(writer, func(t *testing.T) {
			story(t, func(y yard) {
				siding := y.AddEdge("siding", held, y.a)
				y.settle()
				y.strand(func() {
					y.Net.Mend(y.c, y.a)
					y.Net.CutOneWay(y.a, y.c)
					y.raise(y.at(y.a), 900, 800)
					switch writer {
					case "the edge":
						y.raise(y.atQuarry(), 700)
					case "another edge":
						y.raise(y.crew(siding.Client()), 700)
					case "another member":
						y.raise(y.at(y.c), 700)
					default:
						y.raise(y.crew(siding.Client()), 760, 750)
						y.raise(y.atQuarry(), 700)
					}
					siding.Reach()
					y.raise(y.atQuarry(), 100)
				})
				if writer == "another edge" {
					siding.Reach(y.a)
				}
				y.quarry.Reach(y.a)
				y.Rounds(40)
				y.at(y.c).wantDoc(wagon, `{"km":700}`)
				y.atQuarry().wantDoc(wagon, `{"km":700}`)
			})
		})
	}
}

func TestAnEdgesLosingMaxLeavesAValueThatIsBehindThoseOfALostEdge(t *testing.T) {
	story(t, func(y yard) {
		siding, van := y.AddEdge("siding", held, y.a), y.AddEdge("van", held, y.a)
		y.settle()
		y.strand(func() {
			y.raise(y.crew(van.Client()), 900, 800)
			y.raise(y.crew(siding.Client()), 700)
			siding.Reach()
			van.PowerCut(0) // for good
			y.raise(y.atQuarry(), 100)
		})
		siding.Reach(y.a)
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.c).wantDoc(wagon, `{"km":700}`)
		y.atQuarry().wantDoc(wagon, `{"km":700}`)
	})
}

func (y yard) raise(c crew, values ...int) {
	for _, km := range values {
		c.patch(wagon, fmt.Sprintf(`{"km":{"$max":%d}}`, km), "")
		y.Rounds(1)
	}
}

func TestALostSetReplacesTheIncrementsThatWereMadeAgainWhenItsBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() {
			y.atQuarry().add(3)
			y.Rounds(3)
			y.at(y.a).patch(stock, `{"n":100}`, y.at(y.a).doc(stock).Context)
			y.Rounds(3)
			y.atQuarry().add(20)
		})
		y.atQuarry().add(1000)
		y.quarry.Reach(y.a)
		y.Rounds(20)
		y.at(y.c).wantCount(1023)
		restore()
		y.at(y.c).wantCount(1120)
		y.atQuarry().wantCount(1120)
	})
}

func TestAWriteThatReplacesItsOwnEdgesLostOneGoesOnceItIsUnblocked(t *testing.T) {
	story(t, func(y yard) {
		backup := y.a.Backup()
		seen := y.atQuarry().put(wagon, "lost", "")
		y.settle()
		y.restoreAll(backup)
		y.Rounds(60)
		y.atQuarry().put(wagon, "its successor", seen)
		y.Rounds(60)
		y.unblock()
		y.settle()
		y.at(y.b).want(wagon, "its successor")
	})
}

func TestAWriteThatItsEdgeNeverSawMadeStaysReplacedWhenItsHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() {
			y.Sleep(100 * time.Millisecond) // to between two of its parent's commits
			y.quarry.Line.BreakNext(wire.PushPath, 0)
			for y.atQuarry().put(wagon, "stopped", ""); len(y.a.Values(wagon)) == 0; {
				y.Sleep(100 * time.Microsecond)
			}
			if y.quarry.Reach(); y.quarry.Status().Edge.Pending != 1 {
				y.T.Fatal("the edge has heard of its receipt")
			}
		})
		y.quarry.Reach(y.a)
		y.Await("the write to be made again", 200, func() bool { return len(y.c.Values(wagon)) > 0 }) // its unanswered push must time out
		y.at(y.c).want(wagon, "stopped")
		y.at(y.c).replace(wagon, "fit")
		restore()
		y.at(y.c).want(wagon, "fit")
	})
}

func TestAWriteThatItsHomeHadDeletedIsGoneAgainWhenThatHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() {
			y.atQuarry().put(wagon, "stopped", "")
			y.Rounds(3)
			y.at(y.a).want(wagon, "stopped")
			y.a.Delete(wagon, y.a.Get(wagon).Context)
		})
		y.quarry.Reach(y.a)
		y.Rounds(20)
		restore()
		y.at(y.c).want(wagon)
	})
}

func TestAContextThatSawALostMakingRemovesTheNext(t *testing.T) {
	story(t, func(y yard) {
		y.strand(func() {
			y.atQuarry().put(wagon, "stopped", "")
			y.Rounds(3)
			y.at(y.a).want(wagon, "stopped")
			y.at(y.c).put(wagon, "fit", y.at(y.a).get(wagon).Context)
		})
		y.quarry.Reach(y.a)
		y.settle()
		y.at(y.c).want(wagon, "fit")
	})
}
