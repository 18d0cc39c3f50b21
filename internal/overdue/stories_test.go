package overdue_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestOverdueDocumentsAreDeletedOnceAndNoOthers(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		start := y.feedNow(y.c)
		issue(y.b, "old", -time.Hour)
		issue(y.b, "counted", -time.Hour)
		y.Must(y.tryPatch(y.b, "counted", `{"uses":{"$inc":3}}`))
		issue(y.b, "signed", -time.Hour)
		y.Must(y.trySeal(y.b, "signed"))
		issue(y.b, "later", time.Minute)
		ends := time.Now().Add(time.Minute)
		y.b.Patch("permit/undated", `{"holder":"Patel","expires":"never"}`, causal.Context{})
		y.b.Patch("permits", `{"expires":`+in(-time.Hour)+`}`, causal.Context{})
		y.b.Put("permit/old", "a value", causal.Context{})
		y.Converge()
		count, err := y.Client(y.c).CountOverdue(y.T.Context(), permits())
		y.check(err == nil && count.Documents == 5 && count.Sealed == 1 && count.Undated == 1 && count.Overdue == 2 &&
			slices.Equal(count.Keys, []string{"permit/counted", "permit/old"}), "the count is %+v: %v", count, err)

		y.declare(y.c, permits("a", "b"))
		y.awaitGone(y.c, "old", "counted")
		y.awaitGone(y.a, "later")
		y.check(time.Since(ends) > grace, "it has gone %v after its time", time.Since(ends))
		y.Rounds(2 * sweepsApart)
		y.Converge()
		y.wantWhole("signed", "undated")
		y.c.Want("permit/old", "a value")
		y.check(y.c.Doc("permits").Exists(), "a document outside the prefix has gone")
		y.wantDeletes(y.c, start, "old", "counted", "later")
		s := y.status(y.c)
		y.check(s.Sweeper == "a" && s.Deleted == 3 && s.Swept != nil && y.a.Status().OverdueDeleted == 3, "the status is %+v", s)
		y.check(errors.Is(y.tryPatch(y.c, "signed", `{"a":1}`), document.ErrSealed), "a sealed document is refused as overdue")
		for _, m := range y.Members {
			y.check(!m.Says("expiry_stalled") && !m.Says("expiry_late"), "%s has a condition", m)
		}
	})
}

func TestASweepWaitsForACutOffDepotThatExtendsOrSeals(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		for _, key := range []string{"extended", "noted", "signed", "left"} {
			issue(y.a, key, 10*time.Second)
		}
		y.declare(y.a, permits("a", "c"))
		y.Converge()
		y.Partition(y.c)
		y.awaitWaitingFor(y.a, "c")
		y.extend(y.c, "extended") // long after its time, since c has no cutoff
		y.Must(y.tryPatch(y.c, "noted", `{"note":"seen"}`))
		y.Must(y.trySeal(y.c, "signed"))
		y.wantRefused(y.b, "left")
		y.check(errors.Is(y.trySeal(y.b, "left"), kv.ErrOverdue), "an overdue document can be sealed")
		y.Await("the condition", 610, func() bool { y.Rounds(10); return y.a.Says("expiry_stalled") })
		y.wantWhole("extended", "noted", "signed", "left")

		y.Heal()
		y.awaitGone(y.c, "left", "noted") // the second by a later sweep, with its note
		y.Converge()
		y.wantWhole("extended", "signed")
		y.check(!y.a.Says("expiry_stalled"), "the condition has outlasted its cause")
	})
}

func TestAMemberThatHasConfirmedRefusesPatchesThoughItIsCutOffAndRestarted(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "1", -time.Hour)
		issue(y.a, "again", -time.Hour)
		y.Converge()
		y.Partition(y.c)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "c")
		y.Repartition(y.b) // so the three are never in reach at once
		y.awaitGone(y.a, "1", "again")
		y.b.PowerCut()
		y.b.Start()
		y.Await("b to be ready", 20, y.b.Node().Ready)
		y.wantRefused(y.b, "1")
		y.b.Delete(document.Prefix+"permit/again", y.b.Doc("permit/again").Context)
		issue(y.b, "again", year)
		y.Heal()
		y.Converge()
		y.wantWhole("again")
		y.check(!has(y.b, "1"), "part of a deleted permit is left")
	})
}

func TestASweepWaitsForEditsThatComeLaterThanTheirMembersAnswer(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "extended", -time.Hour)
		issue(y.a, "left", -time.Hour)
		y.Converge()
		y.Net.Shape(y.c, y.a, 10*time.Millisecond, 20<<10)
		y.Net.Shape(y.c, y.b, 10*time.Millisecond, 20<<10)
		fill(y.c, 640<<10)
		y.extend(y.c, "extended")
		y.declare(y.a, permits("a"))
		y.awaitGone(y.a, "left")
		y.Await("the backlog", 100, func() bool { return y.Level() })
		y.wantWhole("extended")
	})
}

// A document that has become overdue since the cutoff was written may be current at a member that has confirmed.
func TestADocumentThatIsEditedDuringASweepIsLeftToTheNext(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "left", -time.Hour)
		issue(y.a, "shortened", year)
		y.Converge()
		y.Partition(y.c)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "c")
		y.Must(y.tryPatch(y.c, "shortened", `{"expires":`+in(-time.Hour)+`}`))
		y.Repartition(y.b)
		y.awaitGone(y.a, "left")
		y.extend(y.b, "shortened")
		y.Heal()
		y.Rounds(2 * sweepsApart)
		y.wantWhole("shortened")
	})
}

func TestOneWrongClockDeletesNothingEarly(t *testing.T) {
	for _, wrong := range []struct {
		member string
		by     time.Duration
	}{{"a", 3 * year}, {"a", 50 * time.Minute}, {"b", 3 * year}, {"b", -3 * year}} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			play(t, sim.Config{Members: 3}, func(y yard) {
				y.Member(wrong.member).SetWallClock(wrong.by)
				y.Rounds(5)
				issue(y.c, "old", -time.Hour)
				issue(y.c, "current", 10*time.Minute)
				y.declare(y.c, permits("a"))
				y.awaitGone(y.c, "old")
				y.Rounds(sweepsApart)
				y.wantWhole("current")
				y.extend(y.Member(wrong.member), "current")
			})
		})
	}
}

func TestASlowSweeperDeletesLateAndSaysSo(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		y.a.SetWallClock(-3 * year)
		y.Rounds(5)
		issue(y.c, "old", -time.Hour)
		y.declare(y.c, permits("a"))
		y.Await("the condition", sweepsApart, func() bool { return y.a.Says("expiry_late") })
		y.wantWhole("old")
		y.a.SetWallClock(0)
		y.awaitGone(y.c, "old")
		y.check(!y.a.Says("expiry_late"), "the condition has outlasted its cause")
	})
}

func TestClocksThatAllLeapAreNotBelievedUntilAnOperatorSaysSo(t *testing.T) {
	for _, members := range []int{1, 3} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			play(t, sim.Config{Members: members}, func(y yard) {
				issue(y.a, "soon", time.Minute)
				issue(y.a, "next year", year)
				issue(y.a, "far", 10*year)
				y.declare(y.a, permits("a"))
				y.Rounds(5)
				for _, m := range y.Members {
					m.PowerCut()
					m.SetWallClock(3 * year)
				}
				for _, m := range y.Members {
					m.Start()
				}
				y.awaitGone(y.a, "soon") // by the time that has been counted
				y.Rounds(sweepsApart)
				y.wantWhole("next year", "far")
				y.check(y.a.Says("expiry_late") && y.status(y.b).Late != "", "nobody is told")
				y.Must(y.tryPatch(y.b, "next year", `{"note":"still in use"}`))

				y.declare(y.a, permits("a")) // as a script might, each day
				y.Rounds(sweepsApart)
				y.wantWhole("next year")
				y.Must(y.Client(y.a).DeleteExpiry(y.T.Context(), "permits"))
				y.declare(y.a, permits("a"))
				y.awaitGone(y.b, "next year")
				y.wantWhole("far")
				y.check(!y.a.Says("expiry_late"), "the condition has outlasted its cause")
			})
		})
	}
}

func TestTheOtherMembersCountTheTimeWhileTheSweeperIsDown(t *testing.T) {
	play(t, sim.Config{Members: 3, Round: 30 * time.Second}, func(y yard) {
		issue(y.a, "1", 90*time.Minute)
		y.declare(y.a, permits("a"))
		y.Rounds(5)
		y.a.PowerCut()
		y.Sleep(2 * time.Hour)
		s := y.status(y.b)
		y.check(s.State == "waiting" && slices.Equal(s.WaitingFor, []string{"a"}), "the status is %+v", s)
		y.a.Start()
		y.awaitGone(y.b, "1")
		y.check(!y.a.Says("expiry_late"), "the clocks are not believed")
	})
}

func TestALoneMemberKeepsItsCountOfTheTimeThroughARestart(t *testing.T) {
	play(t, sim.Config{Members: 1, Round: 30 * time.Second}, func(y yard) {
		issue(y.a, "1", 130*time.Minute)
		y.declare(y.a, permits())
		y.Sleep(2 * time.Hour)
		y.a.PowerCut()
		y.Sleep(30 * time.Minute)
		y.a.Start()
		y.awaitGone(y.a, "1")
		y.check(!y.a.Says("expiry_late"), "the clock is not believed")
	})
}

func TestASweepBeginsAgainAfterItsSweepersFault(t *testing.T) {
	for name, fault := range map[string]func(y yard){
		"a power cut": func(y yard) { y.a.PowerCut(); y.a.Start(); y.Heal() },
		"a lost disk": func(y yard) { y.a.Wipe(); y.a.Start(); y.Heal() },
		"a state delta": func(y yard) {
			y.overflowLog(y.c)
			installs := y.a.Node().Replica().Installs()
			y.Net.Mend(y.a, y.c)
			y.Await("a state delta", 60, func() bool { return y.a.Node().Replica().Installs() > installs })
			y.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Members: 3, LogLimit: smallLog}, func(y yard) {
				issue(y.a, "left", -time.Hour)
				issue(y.a, "noted", -time.Hour)
				issue(y.a, "extended", -time.Hour)
				y.Converge()
				y.Partition(y.c)
				y.declare(y.a, permits("a", "b"))
				y.awaitWaitingFor(y.a, "c")
				y.extend(y.c, "extended")
				y.Must(y.tryPatch(y.c, "noted", `{"note":"seen"}`))
				fault(y)
				y.awaitGone(y.b, "left", "noted")
				y.Rounds(sweepsApart)
				y.Converge()
				y.wantWhole("extended")
				deleted := y.a.Status().OverdueDeleted + y.b.Status().OverdueDeleted
				y.check(deleted == 2, "there were %d deletes", deleted)
			})
		})
	}
}

// The edit that makes the permit overdue comes in a state delta, which leaves nothing in the log.
func TestAStateDeltaEndsASweep(t *testing.T) {
	play(t, sim.Config{Members: 3, LogLimit: smallLog}, func(y yard) {
		issue(y.a, "left", -time.Hour)
		issue(y.a, "shortened", year)
		y.Converge()
		y.Partition(y.c)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "c")
		y.Must(y.tryPatch(y.c, "shortened", `{"expires":`+in(-time.Hour)+`}`))
		y.overflowLog(y.c)
		y.Repartition(y.b)
		y.Await("a state delta", 60, func() bool { return y.a.Node().Replica().Installs() > 0 })
		y.Rounds(sweepsApart)
		y.extend(y.b, "shortened")
		y.Heal()
		y.awaitGone(y.b, "left")
		y.wantWhole("shortened")
	})
}

func TestAMemberThatLosesItsDiskAfterConfirmingStillRefusesPatches(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "1", -time.Hour)
		y.declare(y.a, permits("a"))
		y.awaitGone(y.b, "1")
		y.Rounds(3)
		issue(y.a, "2", -time.Hour)
		y.b.Wipe()
		y.b.Start()
		y.Await("b to be ready", sweepsApart/2, y.b.Node().Ready)
		y.wantRefused(y.b, "2")
	})
}

func TestTheNextSweeperTakesOverOnceTheFirstHasBeenRemoved(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "1", 10*time.Second)
		y.declare(y.a, permits("a", "b"))
		y.declare(y.a, client.Expiry{Name: "tickets", Prefix: "ticket/", Field: "/at"})
		y.Converge()
		y.a.PowerCut()
		y.awaitWaitingFor(y.b, "a")
		y.wantWhole("1")
		_, err := y.b.Node().RemoveMember(y.T.Context(), "a", true)
		y.Must(err)
		y.awaitGone(y.c, "1")
		y.check(y.c.Says("expiry_stalled"), "nobody says that the tickets have no sweeper")
	})
}

func TestASweepWaitsForAMemberThatJoinsMeanwhile(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "left", -time.Hour)
		issue(y.a, "extended", -time.Hour)
		y.Converge()
		d := y.Join(y.c)
		y.Converge()
		y.Partition(y.c, d)
		e := y.Join(y.c) // of which the sweeper has not heard
		y.Repartition(y.c, d, e)
		y.declare(y.a, permits("a"))
		y.Rounds(sweepsApart)
		y.Repartition(e)
		y.awaitWaitingFor(y.a, "e")
		y.Heal()
		y.awaitGone(e, "left", "extended")
	})
}

func TestAnEdgesExtensionIsKeptWholeWithinTheGraceAndUndoneAfterIt(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		ctx, admin := y.T.Context(), y.Client(y.a)
		_, err := admin.SetArchives(ctx, client.Archives{Members: []string{"b"}})
		y.Must(err)
		y.Rounds(5)
		began := time.Now()
		issue(y.a, "in time", 30*time.Second)
		issue(y.a, "late", 60*time.Second)
		issue(y.a, "fenced", -time.Hour)
		quarry := y.AddEdge("quarry", []string{"permit/"}, y.c)
		quarry.Settle()
		extend := func(key string) {
			doc, err := quarry.Client().GetDoc(ctx, "permit/"+key)
			y.Must(err)
			_, err = quarry.Client().Patch(ctx, "permit/"+key, raw(`{"expires":`+in(year)+`}`), doc.Context)
			y.Must(err)
		}
		y.Partition(y.b)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "b")
		y.wantRefused(y.c, "fenced")
		extend("fenced") // which no member may refuse
		y.Rounds(2)
		y.Heal()

		quarry.Reach()
		extend("in time")
		y.Sleep(time.Until(began.Add(35 * time.Second)))
		quarry.Reach(y.c)
		quarry.Settle()
		quarry.Reach()
		extend("late")
		y.awaitGone(y.c, "late")
		quarry.Reach(y.c)
		quarry.Settle()
		y.Converge()
		y.wantWhole("fenced", "in time")
		left := string(y.a.Doc("permit/late").Document.JSON)
		y.check(strings.Contains(left, "expires") && !strings.Contains(left, "holder"), "the late permit is %s", left)

		y.Rounds(5)
		for _, err := range admin.Undo(ctx, client.UndoQuery{Author: "expiry:permits", Key: "permit/late", Since: began, Apply: true}) {
			y.Must(err)
		}
		y.Rounds(2 * sweepsApart)
		y.wantWhole("late")
	})
}

func TestAnExpiredMembersPatchKeepsItsFields(t *testing.T) {
	play(t, sim.Config{Members: 3, Retention: time.Minute}, func(y yard) {
		issue(y.a, "1", 10*time.Second)
		y.declare(y.a, permits("a"))
		y.Converge()
		y.Partition(y.c)
		want := `{"expires":` + in(year) + `}`
		y.Must(y.tryPatch(y.c, "1", want))
		y.awaitGone(y.a, "1")
		y.check(slices.Equal(y.a.Status().Expired, []string{"c"}), "the sweep has not waited for c to expire")
		y.Heal()
		y.Await("a resync", 100, func() bool { return y.Level() })
		y.b.WantDoc("permit/1", want)
	})
}

func TestDeletingOrChangingAnExpiryEndsItsSweepAndItsRefusals(t *testing.T) {
	longer := permits("a")
	longer.Grace = "30d"
	for name, change := range map[string]func(y yard){
		"deleted": func(y yard) { y.Must(y.Client(y.c).DeleteExpiry(y.T.Context(), "permits")) },
		"longer":  func(y yard) { y.declare(y.c, longer) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Members: 3}, func(y yard) {
				issue(y.a, "1", 10*time.Second)
				y.declare(y.a, permits("a"))
				y.Converge()
				y.Partition(y.c)
				y.awaitWaitingFor(y.a, "c")
				y.wantRefused(y.b, "1")
				change(y)
				y.Heal()
				y.Rounds(2 * sweepsApart)
				y.wantWhole("1")
				y.extend(y.b, "1")
			})
		})
	}
}

func TestConcurrentDeclarationsThatDifferDeleteNothingUntilTheyAreSettled(t *testing.T) {
	longer, inner := permits("a"), permits("a")
	longer.Grace, inner.Name, inner.Prefix = "30d", "some", "permit/1"
	for name, other := range map[string]client.Expiry{"one name": longer, "overlapping": inner} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Config{Members: 3}, func(y yard) {
				issue(y.a, "1", -time.Hour)
				y.Converge()
				y.Partition(y.c)
				y.declare(y.c, other)
				y.Rounds(1)
				y.declare(y.a, permits("a"))
				y.Rounds(5)
				y.Heal()
				y.Rounds(2 * sweepsApart)
				y.wantWhole("1")
				y.check(y.status(y.b).State == "paused" && y.b.Says("expiry_stalled"), "the status is %+v", y.status(y.b))
				y.Must(y.Client(y.b).DeleteExpiry(y.T.Context(), other.Name))
				y.declare(y.b, permits("a"))
				y.awaitGone(y.c, "1")
			})
		})
	}
}

func TestAPatchThatBeganBeforeAConfirmationIsNotMadeAfterIt(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.a, "1", -time.Hour)
		y.Converge()
		req := kv.Request{Ops: []kv.Op{{Key: document.Prefix + "permit/1", Blind: true}}}
		y.Must(req.Ops[0].SetPatch([]byte(`{"note":"slow to draft"}`)))
		service, err := y.b.Node().Expiries(replica.Session{})
		y.Must(err)
		service.Guard(y.T.Context(), &req)
		y.Partition(y.c)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "c")
		_, _, err = y.b.Node().Replica().Write(y.T.Context(), req)
		y.check(errors.Is(err, overdue.ErrGuardAgain), "the write gives %v", err)
	})
}

func TestALargeDocumentIsGuardedAndDeletedWhole(t *testing.T) {
	play(t, sim.Config{Members: 3}, func(y yard) {
		issue(y.b, "1", -time.Hour)
		add := func(i int) error {
			op := kv.Op{Key: document.Prefix + "permit/1", Blind: true}
			y.Must(op.SetPatch(fmt.Appendf(nil, `{"trips":{"%d":"%s"}}`, i, strings.Repeat("x", 4<<10))))
			_, _, err := y.b.Node().Write(y.T.Context(), replica.Session{}, kv.Request{Ops: []kv.Op{op}})
			return err
		}
		for i := range 20 { // so that b keeps an inventory, and does not read the document
			y.Must(add(i))
		}
		y.Converge()
		y.Partition(y.c)
		y.declare(y.a, permits("a"))
		y.awaitWaitingFor(y.a, "c")
		y.check(errors.Is(add(20), kv.ErrOverdue), "an addition is not refused")
		y.Heal()
		y.awaitGone(y.c, "1")
	})
}

func TestABacklogIsDeletedAtTenThousandASecond(t *testing.T) {
	play(t, sim.Config{Members: 1, Memory: 1 << 30}, func(y yard) {
		const documents = 5000
		for batch := range documents / 500 {
			ops := make([]kv.Op, 500)
			for i := range ops {
				ops[i] = kv.Op{Key: fmt.Sprint(document.Prefix, "permit/", batch, "/", i), Blind: true}
				y.Must(ops[i].SetPatch([]byte(`{"expires":` + in(-time.Hour) + `}`)))
			}
			y.a.Write(ops...)
		}
		y.declare(y.a, permits())
		for y.a.Status().OverdueDeleted == 0 {
			y.Sleep(10 * time.Millisecond)
		}
		y.Sleep(250 * time.Millisecond)
		deleted := y.a.Status().OverdueDeleted
		y.check(deleted >= 2000 && deleted <= 3000, "%d are deleted in a quarter of a second", deleted)
		y.Await("the rest", 3*sweepsApart, func() bool { return y.a.Status().OverdueDeleted == documents })
	})
}

func TestAnExpiryNeedsLevel4(t *testing.T) {
	play(t, sim.Config{Members: 1, Level: format.Current - 1}, func(y yard) {
		_, declaring := y.Client(y.a).PutExpiry(y.T.Context(), permits())
		_, counting := y.Client(y.a).CountOverdue(y.T.Context(), permits())
		y.check(errors.Is(declaring, client.ErrUpgradeRequired) && errors.Is(counting, client.ErrUpgradeRequired),
			"the errors are %v and %v", declaring, counting)
	})
}
