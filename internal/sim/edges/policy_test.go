package edges_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// leak returns a client of the quarry's, and what revokes its token at a member.
func (y yard) leak() (_ crew, revoke func(at *sim.Member)) {
	text, id := y.Token(token.Grant{Name: "crew", Rights: []token.Right{token.Read, token.Write}, Edge: "quarry"})
	thief := y.crew(y.quarry.ClientWith(client.Options{Token: text}))
	thief.get(wagon)
	return thief, func(at *sim.Member) { y.Must(at.Node().Revoke(y.T.Context(), id)) }
}

func (y yard) fillDisk(m *sim.Member) {
	m.Disk.SetCapacity(m.Disk.Used())
	y.Await("the disk to be full", 30, func() bool { return m.Says("disk_full") })
}

func TestAnEdgeLeavesAParentWhoseDiskIsFull(t *testing.T) {
	story(t, func(y yard) {
		y.fillDisk(y.a)
		y.atQuarry().put(wagon, "before the move", "")
		y.at(y.b).put("wagon/8", "stopped", "")
		y.Rounds(30)
		y.atQuarry().want("wagon/8", "stopped")
		y.awaitValue(y.c, wagon, "before the move")
	})
}

func TestAnEdgeStaysWithAFullParentIfTheOtherIsBehindIt(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.b)
		y.at(y.a).put(wagon, "seen", "")
		y.Rounds(3)
		y.fillDisk(y.a)
		for range 12 {
			if y.Rounds(5); !y.quarry.Status().Edge.Linked {
				y.T.Fatalf("the status is %+v", y.quarry.Status().Edge)
			}
		}
	})
}

func TestARevocationReachesAnEdgeInEveryState(t *testing.T) {
	for name, bring := range map[string]func(yard){
		"its only parent is full": func(y yard) { y.quarry.Reach(y.a); y.fillDisk(y.a) },
		"its own disk has failed": func(y yard) { y.quarry.Disk.FailWrites() },
		"its pull is refused": func(y yard) {
			y.quarry.Line.Refuse(wire.PullPath)
			y.quarry.Restart()
		},
		"it is catching up": func(y yard) {
			y.quarry.Line.SetRate(2 << 10)
			y.at(y.a).fill(0, 3000)
		},
		"it is comparing": func(y yard) {
			y.quarry.Reach()
			y.at(y.a).fill(0, 3000)
			y.quarry.Line.SetRate(2 << 10)
			y.quarry.Reach(y.b)
			y.quarry.Await("compare", func(s edge.SyncStatus) bool { return s.Comparing })
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				y.grant(y.c, "wagon/")
				y.settle()
				thief, revoke := y.leak()
				fitter := y.fitterAtQuarry()
				fitter.get(wagon)
				bring(y)
				y.Rounds(2)
				revoke(y.c)
				y.grant(y.c, "stock/")
				y.Rounds(15)
				thief.refused(client.ErrUnauthenticated)(thief.Get(thief.ctx, wagon))
				fitter.refused(client.ErrForbidden)(fitter.Get(fitter.ctx, wagon))
			})
		})
	}
}

// As it starts, the edge hears the policy from the parent that it does not pull from.
func TestWhatAnEdgeHasRefusedOnceItRefusesAfterAPowerCut(t *testing.T) {
	story(t, func(y yard) {
		y.grant(y.c, "wagon/")
		y.settle()
		thief, revoke := y.leak()
		fitter := y.fitterAtQuarry()
		y.quarry.Reach()
		revoke(y.c)
		y.grant(y.c, "stock/")
		y.Rounds(3)
		fitter.get(wagon)

		y.quarry.Line.Refuse(wire.PullPath)
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restart()
		y.Rounds(1)
		for range 2 {
			thief.refused(client.ErrUnauthenticated)(thief.Get(thief.ctx, wagon))
			fitter.refused(client.ErrForbidden)(fitter.Get(fitter.ctx, wagon))
			y.quarry.Reach()
			y.quarry.PowerCut(0)
			y.quarry.Start()
		}
	})
}

func TestABacklogCrossesALineThatEndsEveryLargeRequest(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Reach()
		for i := range 400 {
			y.atQuarry().fill(i, 1)
		}
		y.quarry.Line.SetRate(500)
		y.quarry.Line.SetBodyLimit(4<<10, 0)
		y.quarry.Reach(y.a)
		y.settle()
		y.atQuarry().wantSameAs(y.at(y.c), held...)
	})
}

func TestAnEdgeComparesBehindAProxyThatRefusesItsHashes(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).fill(0, 2000)
		y.settle()
		y.quarry.Reach()
		y.at(y.a).remove(numbered(5))
		y.at(y.a).remove(numbered(1995))
		y.quarry.Line.SetBodyLimit(4<<10, http.StatusRequestEntityTooLarge)
		y.quarry.SetPrefixes("wagon/", "part/")
		y.Rounds(3)
		y.quarry.Reach(y.a)
		y.settle()
		y.atQuarry().wantSameAs(y.at(y.a), "wagon/")
	})
}

func TestAnEdgeOnANewDiskFillsFromAParentThatHasItsWrites(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.quarry.MoveTo(y.b)
		y.atQuarry().put(wagon, "hot axle box", "")
		y.Rounds(3)
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Settle()
		y.atQuarry().want(wagon, "hot axle box")
	})
}

func TestARestoredEdgeCatchesUpFromAParentThatHasItsWrites(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "fit", "")
		y.settle()
		image := y.quarry.Disk.Image().Copied()
		y.Partition(y.a)
		y.quarry.MoveTo(y.b)
		y.atQuarry().replace(wagon, "hot axle box")
		y.awaitValue(y.c, wagon, "hot axle box")
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restore(image)
		y.quarry.Settle()
		y.atQuarry().want(wagon, "hot axle box")
	})
}

func TestARefilledEdgeShowsNoRecordThatItHadShownDeleted(t *testing.T) {
	for i := range 8 {
		restored, recorded, lastIsCutOff := i&1 > 0, i&2 > 0, i&4 > 0
		t.Run(fmt.Sprint("restored=", restored, ",recorded=", recorded, ",lastIsCutOff=", lastIsCutOff), func(t *testing.T) {
			story(t, func(y yard) {
				y.at(y.a).put(wagon, "fit", "")
				if y.Converge(); recorded { // as a's edge, at every member
					y.Rounds(20)
				}
				image := map[bool]sim.Image{false: sim.NewDisk().Image(), true: y.quarry.Disk.Image().Copied()}[restored]
				y.quarry.Reach()
				y.Converge()
				y.Partition(map[bool]*sim.Member{false: y.a, true: y.b}[lastIsCutOff])
				y.at(y.a).put("wagon/8", "so that neither parent has all that the other has", "")
				y.quarry.MoveTo(y.b)
				y.at(y.b).remove(wagon)
				y.quarry.Settle()
				y.atQuarry().want(wagon)
				y.quarry.Reach(y.a, y.b)
				y.quarry.Restore(image)
				y.quarry.Settle()
				y.atQuarry().want(wagon)
			})
		})
	}
}

func TestARefilledEdgeKnowsItsLastParentAfterAVisitAcrossACut(t *testing.T) {
	for i := range 8 {
		copied, restarted, firstIsCutOff := i&1 > 0, i&2 > 0, i&4 > 0
		t.Run(fmt.Sprint("copied=", copied, ",restarted=", restarted, ",firstIsCutOff=", firstIsCutOff), func(t *testing.T) {
			story(t, func(y yard) {
				last, cutOff := y.a, y.b
				if firstIsCutOff {
					last, cutOff = y.b, y.a
				}
				y.quarry.MoveTo(last)
				y.at(last).put(wagon, "fit", "")
				y.Rounds(20)
				y.Converge()
				y.Partition(cutOff)
				y.quarry.MoveTo(cutOff)
				y.quarry.MoveTo(last)
				y.at(last).remove(wagon)
				y.quarry.Settle()
				y.atQuarry().want(wagon)
				if y.quarry.PowerCut(100); restarted {
					last.PowerCut()
					last.Start()
					y.Rounds(20)
				}
				y.quarry.Reach(y.a, y.b)
				y.quarry.Restore(map[bool]sim.Image{false: sim.NewDisk().Image(), true: y.quarry.Disk.Image().Copied()}[copied])
				y.quarry.Settle()
				y.atQuarry().want(wagon)
			})
		})
	}
}

func TestAnEmptyEdgeWaitsForASilentParentThatMayHaveBeenItsLast(t *testing.T) {
	for _, end := range []string{"it answers", "the cut heals", "an operator"} {
		for _, movedUnseen := range []bool{false, true} {
			t.Run(fmt.Sprint(end, ",movedUnseen=", movedUnseen), func(t *testing.T) {
				story(t, func(y yard) {
					last, cutOff := y.a, y.b
					if movedUnseen {
						last, cutOff = y.b, y.a
					}
					y.at(last).put(wagon, "fit", "")
					y.settle()
					y.Partition(cutOff)
					y.quarry.MoveTo(last)
					y.at(last).remove(wagon)
					y.quarry.Settle()
					y.quarry.Reach(cutOff)
					y.quarry.Restore(sim.NewDisk().Image())
					y.Rounds(60)
					q := y.atQuarry()
					q.refused(client.ErrSyncing)(q.Get(q.ctx, wagon))
					var want []string
					switch end {
					case "it answers":
						y.quarry.Reach(y.a, y.b)
					case "the cut heals":
						y.Heal()
					default:
						y.quarry.Options.AcceptStaleData, want = true, []string{"fit"}
						y.quarry.Restart()
					}
					y.quarry.Settle()
					y.atQuarry().want(wagon, want...)
				})
			})
		}
	}
}

func TestAReportIsNoVisit(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "fit", "")
		y.settle()
		y.Partition(y.b)
		y.at(y.a).remove(wagon)
		y.quarry.Settle()
		y.quarry.PowerCut(0)
		y.Rounds(3)
		y.Must(y.b.Node().Parent().Report(&token.Grant{Name: "quarry"}, wire.Report{})) // as a tablet does to each parent that it tries
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Settle()
		y.atQuarry().want(wagon)
	})
}

func TestAnEmptyEdgeFindsItsLastParentWhereverThatIsInItsList(t *testing.T) {
	restart := func(m *sim.Member) { m.PowerCut(); m.Start() }
	for name, mislead := range map[string]func(y yard, former, last *sim.Member){
		"the former restarts": func(_ yard, former, _ *sim.Member) { restart(former) },
		"both restart":        func(_ yard, former, last *sim.Member) { restart(last); restart(former) },
		"the former has a report": func(y yard, former, _ *sim.Member) {
			y.Must(former.Node().Parent().Report(&token.Grant{Name: "quarry"}, wire.Report{}))
		},
	} {
		for _, lastIsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",lastIsFirst=", lastIsFirst), func(t *testing.T) {
				story(t, func(y yard) {
					former, last := y.a, y.b
					if lastIsFirst {
						former, last = y.b, y.a
					}
					y.quarry.MoveTo(former)
					y.at(former).put(wagon, "fit", "")
					y.Rounds(20)
					if y.Converge(); name == "the former restarts" || name == "both restart" {
						y.Partition(former) // so that its own record still has the edge as connected
					}
					y.quarry.MoveTo(last)
					y.Rounds(20)
					y.Partition(former)
					y.at(last).remove(wagon)
					y.quarry.Settle()
					y.atQuarry().want(wagon)
					y.quarry.PowerCut(0)
					y.Rounds(3)
					mislead(y, former, last)
					y.Rounds(15)
					y.quarry.Reach(y.a, y.b)
					y.quarry.Restore(sim.NewDisk().Image())
					y.quarry.Settle()
					y.atQuarry().want(wagon)
				})
			})
		}
	}
}

func TestARestartedParentRemembersThatItsEdgeCameBackFromABrokenMove(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "fit", "")
		y.settle()
		y.Partition(y.b)
		y.quarry.Reach()
		y.quarry.Restart()
		y.Rounds(5)
		grant := &token.Grant{Name: "quarry", Prefixes: held}
		if y.b.Node().Parent().Pull(y.T.Context(), grant, &wire.Pull{Prefixes: held}, brokenAnswer{}) != io.ErrClosedPipe {
			y.T.Fatal("the comparison did not begin")
		}
		y.Rounds(3)
		y.quarry.MoveTo(y.a) // which resumes
		y.at(y.a).remove(wagon)
		y.quarry.Settle()
		y.quarry.PowerCut(0)
		y.a.PowerCut()
		y.a.Start()
		y.Rounds(15)
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Settle()
		y.atQuarry().want(wagon)
	})
}

type brokenAnswer struct{}

func (brokenAnswer) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }
func (brokenAnswer) Check() error              { return nil }
func (brokenAnswer) Compared()                 {}

func TestACopiedEdgeIsNotDrawnToAParentThatIsBehindIt(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.b)
		y.at(y.a).put(wagon, "fit", "")
		y.quarry.Settle()
		y.Rounds(20)
		y.quarry.PowerCut(100)
		image := y.quarry.Disk.Image().Copied()
		y.quarry.Reach(y.b)
		y.quarry.Options.AcceptStaleData = true
		y.quarry.Restore(sim.NewDisk().Image())
		y.quarry.Options.AcceptStaleData = false
		y.quarry.Settle()
		y.quarry.Reach(y.a, y.b)
		y.quarry.Restore(image)
		y.quarry.Settle()
		y.atQuarry().want(wagon, "fit")
	})
}

func TestAnEmptyEdgeWaitsForALastParentWhoseProxyAnswersForIt(t *testing.T) {
	story(t, func(y yard) {
		y.atQuarry().put(wagon, "fit", "")
		y.settle()
		y.Partition(y.b)
		y.atQuarry().replace(wagon, "hot axle box")
		y.awaitValue(y.c, wagon, "hot axle box")
		y.quarry.Line.SetMissing(y.a.Name, wire.PolicyPath)
		y.quarry.Restore(sim.NewDisk().Image())
		if y.Sleep(2 * time.Minute); y.quarry.Status().Ready {
			y.T.Fatalf("it has filled, with %+v", y.quarry.Status().Edge)
		}
		y.quarry.Line.SetMissing("", "")
		y.quarry.Settle()
		y.atQuarry().want(wagon, "hot axle box")
	})
}
