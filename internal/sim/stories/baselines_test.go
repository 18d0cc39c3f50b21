package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about contexts in a long stall, when records have floors.

// floors gives a record a floor as soon as the versions of two origins have gone from it.
var floors = sim.Config{Members: 4, GoneMax: 1, TickRounds: 2}

// A stall has two members that replace each other's values, one that wrote first, and one that is cut off.
type stall struct {
	*sim.Cluster
	a, b, first, away *sim.Member
}

func runStall(t *testing.T, config sim.Config, story func(stall)) {
	t.Helper()
	sim.Run(t, config, func(c *sim.Cluster) { story(stall{c, c.Members[0], c.Members[1], c.Members[2], c.Members[3]}) })
}

func originOf(m *sim.Member) causal.Origin { return m.Node().Replica().Origin() }

func baselineOf(m *sim.Member) *causal.Baseline { return m.Node().Replica().Baselines().Named() }

// enrol has every member write, and waits for a stable baseline in which all are open.
func (s stall) enrol() {
	s.T.Helper()
	for _, m := range s.Members {
		m.Put("enrolled/"+m.Name, "x", m.Get("enrolled/"+m.Name).Context)
	}
	s.Await("a stable baseline", 2*sim.ConvergeRounds, every(s.Members, func(reader *sim.Member) bool {
		return every(s.Members, func(m *sim.Member) bool { return baselineOf(reader).IsOpen(originOf(m)) })()
	}))
}

// churn has a and b replace the wagon by turns, and returns a context that has a floor.
func (s stall) churn() causal.Context {
	s.T.Helper()
	for _, m := range []*sim.Member{s.a, s.b, s.a, s.b, s.a} {
		m.Put(wagon, "churn", m.Get(wagon).Context)
		s.Converge(s.a, s.b)
	}
	seen := s.a.Get(wagon).Context
	check(s.Cluster, seen.Horizon.Floor != 0, "the story needs a floor: %+v", seen)
	return seen
}

func isException(c causal.Context, m *sim.Member) bool {
	return slices.Contains(c.Horizon.Exceptions, originOf(m))
}

func TestAnOriginsStampsNeverFall(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put("before", "x", causal.Context{})
		a.SetWallClock(-1500 * time.Millisecond) // which is too little to end the origin
		a.Put("after", "x", causal.Context{})
		before, after := a.Get("before").Siblings[0], a.Get("after").Siblings[0]
		check(c, before.Dot.Origin == after.Dot.Origin && after.Time >= before.Time, "%+v came after %+v", after, before)
	})
}

func TestAContextCoversWhatHasGoneUnderItsFloorAndNothingElse(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(stall){
		"by the baseline's clock": func(s stall) { s.first.Put(wagon, "old", causal.Context{}); s.enrol() },
		"by an open origin's stamp": func(s stall) {
			s.enrol()
			s.first.Put(wagon, "old", causal.Context{})
		},
		"by a chain of retirements that the baseline covers": func(s stall) {
			s.first.Put(wagon, "old", causal.Context{})
			for range 3 {
				retire(s.Cluster, s.first)
			}
			s.enrol()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStall(t, floors, func(s stall) {
				before(s)
				s.Converge()
				old := s.away.Get(wagon).Siblings[0].Dot
				s.Partition(s.away)
				s.away.Put(wagon, "concurrent", causal.Context{})
				s.churn()
				s.Rounds(3 * floors.TickRounds) // in which the first writer ticks
				seen := s.a.Get(wagon).Context
				check(s.Cluster, !seen.Seen.Has(old), "the context lists the old version: %+v", seen)
				s.away.Put(wagon, "carried", seen)
				s.away.Want(wagon, "carried", "concurrent")
				s.Heal()
				s.Converge()
				s.b.Want(wagon, "carried", "concurrent")
			})
		})
	}
}

func TestAContextListsAnOriginThatHasRetiredSinceItsBaseline(t *testing.T) {
	t.Parallel()
	runStall(t, sim.Config{Members: 4, GoneMax: 1}, func(s stall) { // which is too small to be given a baseline
		old := s.first.Put(wagon, "old", causal.Context{})
		retire(s.Cluster, s.first)
		s.Partition(s.away)
		seen := s.churn()
		check(s.Cluster, seen.Horizon.Baseline.Counter == 0 && seen.Seen.Has(old.Mark.Dot), "the context is %+v", seen)
		s.away.Put(wagon, "carried", seen)
		s.away.Want(wagon, "carried")
	})
}

// Each write has a stamp far below the floor, and the reader has never had it.
func TestAWrongClockLosesNoWriteThatAContextHasNotSeen(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(stall){
		"of an open origin, which is an exception": func(stall) {},
		"of an origin that began since": func(s stall) {
			s.away.SetWallClock(-24 * time.Hour)
			s.away.PowerCut()
			s.away.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStall(t, floors, func(s stall) {
				s.a.SetWallClock(time.Hour)
				s.b.SetWallClock(time.Hour)
				s.enrol()
				s.Partition(s.away)
				fault(s)
				s.away.Put(wagon, "unseen", causal.Context{})
				seen := s.churn()
				s.b.Put(wagon, "at home", seen)
				s.away.Put(wagon, "carried", seen)
				s.Heal()
				s.Converge()
				s.a.Want(wagon, "at home", "carried", "unseen")
			})
		})
	}
}

func TestAPartialReadsContextSparesTheSiblingsThatItLeftOut(t *testing.T) {
	t.Parallel()
	runStall(t, floors, func(s stall) {
		s.enrol()
		s.Partition(s.away)
		s.first.Put(wagon, "left out", causal.Context{})
		s.Converge(s.a, s.b, s.first)
		var seen causal.Context
		for _, m := range []*sim.Member{s.a, s.b, s.a, s.b, s.a} {
			seen = m.Put(wagon, "churn", seen)
			s.Converge(s.a, s.b)
		}
		s.Rounds(3 * floors.TickRounds)
		item := s.a.Get(wagon)
		partial := item.First(1).Context
		check(s.Cluster, !isException(item.Context, s.first) && isException(partial, s.first), "the contexts are %+v and %+v", item.Context, partial)
		carried := replica.Op{Key: wagon, Value: []byte("carried"), Context: partial}
		wantError(s.Cluster, "a write where neither sibling has come", tryOp(s.Cluster, s.away, carried), causal.ErrLacksUnshown)
		for b, err := range s.first.Node().Replica().Salvager().Batches() { // so that the horizon meets what it must spare
			if s.Must(err); b.First.Origin.Member() == s.first.ID {
				_, err = s.away.Node().Replica().Deliver(s.T.Context(), [][]byte{b.Append(nil)})
				s.Must(err)
			}
		}
		s.away.Put(wagon, "carried", partial)
		s.away.Want(wagon, "carried", "left out")
		s.Heal()
		s.Converge()
		s.b.Want(wagon, "carried", "left out")
	})
}

func TestAVersionThatArrivesUnderABanByStampIsNeverShown(t *testing.T) {
	t.Parallel()
	runStall(t, floors, func(s stall) {
		s.enrol()
		s.Partition(s.away)
		old := s.first.Put(wagon, "old", causal.Context{})
		s.Converge(s.a, s.b, s.first)
		s.Partition(s.first)
		s.churn()
		s.first.Put("later", "x", causal.Context{})
		for _, m := range []*sim.Member{s.a, s.b} { // which hear of that, while it hears of nothing
			deliverLog(s.Cluster, s.first, m)
		}
		s.Rounds(2)
		seen := s.a.Get(wagon).Context
		check(s.Cluster, !seen.Seen.Has(old.Mark.Dot), "the context lists the old version: %+v", seen)
		s.away.Put(wagon, "carried", seen)
		deliverLog(s.Cluster, s.first, s.away)
		check(s.Cluster, s.away.Clock().Covers(old.Mark.Dot), "the old version has not arrived")
		s.away.Want(wagon, "carried")

		s.Heal()
		s.Converge()
		for _, m := range s.Members {
			m.Put("past every stamp/"+m.Name, "x", causal.Context{})
		}
		settle(s.Cluster)
		for _, m := range s.Members {
			item := m.Get(wagon)
			check(s.Cluster, len(item.Siblings) == 1 && len(item.Context.Bans) == 0 && item.Context.Horizon.Floor == 0, "%s has %+v", m, item)
		}
	})
}

// deliverLog gives a member all that another's log has.
func deliverLog(c *sim.Cluster, from, to *sim.Member) {
	for cursor := from.Node().Replica().Log().Oldest(); ; {
		entries, err := cursor.Next()
		if c.Must(err); len(entries) == 0 {
			return
		}
		for _, e := range entries {
			if !e.Hole() {
				_, err := to.Node().Replica().Deliver(c.T.Context(), [][]byte{slices.Clone(e.Batch)})
				c.Must(err)
			}
		}
	}
}

func TestAnOldContextLeavesNoBanOfOriginsThatHaveSinceRetired(t *testing.T) {
	t.Parallel()
	runStall(t, floors, func(s stall) {
		s.enrol()
		s.Partition(s.away)
		s.churn()
		s.Rounds(3 * floors.TickRounds)
		seen := s.a.Get(wagon).Context
		check(s.Cluster, !isException(seen, s.first), "the story needs an origin that is covered by stamp")
		s.away.Put(wagon, "carried", seen)
		s.Heal()
		s.Converge()
		for _, m := range s.Members {
			origin := originOf(m)
			m.PowerCut() // so that its origin has no end
			m.Start()
			retire(s.Cluster, m)
			awaitSweep(s.Cluster, origin)
		}
		s.b.Put(wagon, "long after", seen)
		settle(s.Cluster)
		for _, m := range s.Members {
			m.Want(wagon, "carried", "long after")
			check(s.Cluster, len(m.Get(wagon).Context.Bans) == 0, "%s has the bans %+v", m, m.Get(wagon).Context.Bans)
		}
	})
}

func TestAnIdleMemberTicksOnlyWhileOthersWriteInAStall(t *testing.T) {
	t.Parallel()
	runStall(t, sim.Config{Members: 4, GoneMax: 1, TickRounds: 10}, func(s stall) {
		s.enrol()
		edits := func() uint64 { return s.first.Clock()[originOf(s.first)] }
		before := edits()
		for i := range 40 {
			s.a.Put(key(i), "x", causal.Context{})
			s.Rounds(1)
		}
		check(s.Cluster, edits() == before, "it has ticked with every member present")

		s.Partition(s.away)
		check(s.Cluster, isException(s.churn(), s.first), "the story needs an exception")
		s.Rounds(40)
		seen := s.a.Get(wagon).Context
		check(s.Cluster, !isException(seen, s.first) && isException(seen, s.away), "the exceptions are %v", seen.Horizon.Exceptions)

		total := s.a.Clock().Total()
		s.Rounds(200)
		check(s.Cluster, s.a.Clock().Total() == total, "an idle cluster has made %d edits", s.a.Clock().Total()-total)
	})
}

func TestACleanStopLeavesNoException(t *testing.T) {
	t.Parallel()
	for name, clean := range map[string]bool{"a clean stop": true, "a power cut": false} {
		t.Run(name, func(t *testing.T) {
			runStall(t, floors, func(s stall) {
				s.enrol()
				s.Partition(s.away)
				ended := originOf(s.first)
				if !clean {
					s.first.PowerCut()
					s.first.Start()
				} else {
					restart(s.Cluster, s.first)
				}
				s.Converge(s.a, s.b, s.first)
				seen := s.churn()
				check(s.Cluster, slices.Contains(seen.Horizon.Exceptions, ended) != clean, "the exceptions are %v", seen.Horizon.Exceptions)
			})
		})
	}
}

func TestEditsAboutOriginsShowInNoFeedOrWatchOrScan(t *testing.T) {
	t.Parallel()
	config := floors
	config.KeepChanges, config.RetireAfter = time.Hour, 1
	runStall(t, config, func(s stall) {
		ctx, r := s.T.Context(), s.b.Node().Replica()
		watcher, _, err := r.Watch(ctx, "", replica.Session{})
		s.Must(err)
		s.enrol()
		ended := originOf(s.first)
		restart(s.Cluster, s.first)
		s.enrol()
		s.Await("a retirement", sim.ConvergeRounds, func() bool { return r.Origins().Last(ended) > 0 })
		s.Partition(s.away)
		s.churn()
		s.Rounds(3 * floors.TickRounds)
		s.b.Put("last", "x", causal.Context{})

		const written = 2*4 + 5 + 1
		page, _, err := r.Feed().Read(ctx, replica.FeedQuery{Limit: 1000})
		s.Must(err)
		check(s.Cluster, s.b.Clock().Total() >= written+5, "the story needs two baselines, an end, a retirement and a tick")
		check(s.Cluster, len(page.Edits) == written && len(s.b.Items()) == 6, "the feed has %d edits, and a scan %d keys", len(page.Edits), len(s.b.Items()))
		for last := ""; last != "last"; {
			changes, err := watcher.Next(ctx)
			s.Must(err)
			for _, change := range changes {
				last = change.Item.Key
				check(s.Cluster, !change.Reset && last[0] >= ' ', "the watch has %+v", change)
			}
		}
	})
}

// A read works out its exceptions from what the member has, however it came by that.
func TestAMemberGivesTheSameHorizonHoweverItWasFilled(t *testing.T) {
	t.Parallel()
	for name, refill := range map[string]func(stall){
		"after a power cut": func(s stall) { s.b.PowerCut(); s.b.Start() },
		"from a backup":     func(s stall) { s.b.Restore(s.b.Backup()); override(s.Cluster, s.b) },
		"by a state delta":  func(s stall) { s.b.Wipe(); override(s.Cluster, s.b) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStall(t, floors, func(s stall) {
				s.first.Put(wagon, "old", causal.Context{})
				retire(s.Cluster, s.first)
				s.enrol()
				s.Partition(s.away)
				s.churn()
				s.Rounds(3 * floors.TickRounds)
				refill(s)
				s.Converge(s.a, s.b, s.first)
				s.Rounds(5)
				want, got := s.a.Get(wagon).Context, s.b.Get(wagon).Context
				check(s.Cluster, fmt.Sprint(got.Horizon, got.Seen) == fmt.Sprint(want.Horizon, want.Seen), "it gives %+v, and its peer %+v", got, want)
				s.away.Put(wagon, "carried", got)
				s.away.Want(wagon, "carried")
			})
		})
	}
}

func TestADamagedBaselineRefusesOnlyTheContextsThatNameItUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	runStall(t, floors, func(s stall) {
		s.first.Put(wagon, "old", causal.Context{})
		s.Converge()
		s.b.Backup() // which flushes, so that the baseline shares no block with the wagon
		s.enrol()
		s.b.Backup()
		s.Await("b's log to lose its start, from which b would repair the block by itself", sim.ConvergeRounds, func() bool {
			return s.b.Node().Replica().Log().Oldest().Position() > 1
		})
		s.Partition(s.away)
		seen := s.churn()
		s.b.Backup() // which flushes
		s.Must(s.b.Stop())
		s.Partition(s.b)
		name := "r" + seen.Horizon.Baseline.Key()
		rotBlocks(s.Cluster, s.b, func(from, to []byte) bool {
			return from[0] == 'r' && string(from) <= name && name < string(to) && string(to) < "r"+wagon
		})
		s.b.Options.AcceptStaleData = true // since the roster's records lie beside it
		s.b.Start()
		s.Rounds(3)
		_, _, err := s.b.Node().Write(s.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: wagon, Value: []byte("x"), Context: seen}}})
		wantError(s.Cluster, "a write that names the baseline", err, replica.ErrDamaged)

		without := s.b.Get(wagon).Context
		check(s.Cluster, without.Horizon.Floor != 0 && without.Horizon.Baseline != seen.Horizon.Baseline, "its context is %+v", without)
		s.away.Put(wagon, "carried", without)
		s.away.Want(wagon, "carried")

		s.Heal()
		s.Await("the repair", 3*sim.ConvergeRounds, func() bool { return sound(s.b) })
		s.b.Put(wagon, "repaired", seen)
		s.Converge()
		s.a.Want(wagon, "carried", "repaired")
	})
}

func TestOneMemberMakesABaselineOnceItWouldShortenContexts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(b, 0, 10)
		c.Rounds(130)
		check(c, baselineOf(b) == nil, "a small cluster has been given a baseline")
		writeInSomeRuns(c, b)
		c.Await("a baseline", 130, every(c.Members, func(m *sim.Member) bool { return baselineOf(m) != nil }))
		made, total := baselineOf(b).Name, b.Clock().Total()
		c.Rounds(4000)
		check(c, made.Origin.Member() == a.ID && b.Clock().Total() == total, "%s made it, and %d edits followed", made.Origin, b.Clock().Total()-total)
	})
}
