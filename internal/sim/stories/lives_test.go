package stories

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// A machine is resumed from a snapshot of its memory and takes writes while it is cut off. Then its store loses its
// manifests, or one bit of its log flips, so the log is set aside and read again. The writes that can be read must come back.
func TestRecoveryKeepsTheWritesOfAResumedMachine(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*sim.Cluster, *sim.Member){"store": damageStore, "log": damageLog} {
		t.Run("damage to the "+name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				fill(a, 0, 200) // the first life
				c.Converge()

				c.Partition(a)
				a.Revert(snapshot)
				a.Put("before the damaged block", "acknowledged", nil)
				seen := a.Put(wagon, "deleted by a tablet", a.Put(wagon, "overwritten", nil))
				b.Delete(wagon, seen)
				fill(a, 1000, 100)
				a.Put("after the damaged block", "acknowledged", a.Put("after the damaged block", "overwritten", nil))
				b.Delete("late", a.Put("late", "deleted by a tablet", nil))
				c.Rounds(3)
				a.PowerCut()
				spoil(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				c.Converge()
				for _, key := range []string{"before the damaged block", "after the damaged block"} {
					if len(b.Values(key)) != 1 {
						t.Errorf("%q is lost; forks found: %d; files of the log that are still set aside: %d", key, a.Status().Forks, len(a.Disk.Files("salvage-")))
					}
				}
				b.Want(wagon)
				b.Want("late")
				check(c, len(b.Values(key(0))) == 1 && len(b.Values(key(199))) == 1, "the first life's writes are not shown once")
			})
		})
	}
}

// The state delta that refills the machine lacks the start of its first life's trail, which the neighbours then send slowly.
func TestRecoveryWaitsForTheTrailsThatTellTwoLivesApart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, RetireAfter: 10_000}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 4000)
		c.Converge()
		c.Partition(a)
		crowdTrails(c, b)
		a.Revert(snapshot)
		a.Put("second life", "acknowledged", nil)
		a.PowerCut()
		damageStore(c, a)
		a.Options.RepairRate = 2 << 10
		a.Start()
		c.Heal()
		c.Await("the machine to answer", 10*sim.ConvergeRounds, func() bool { return a.Node().Ready() })
		a.Want("second life", "acknowledged")
		mend(c)
		b.Want("second life", "acknowledged")
		wantNoDoubt(c)
	})
}

// Each life removes a write of its own, adds to a counter, and loses its store before it meets a peer.
func TestRecoveryKeepsTheWritesOfEachLifeThatLosesItsStore(t *testing.T) {
	t.Parallel()
	livesThatLoseTheirStores(t, 3)
}

func TestRecoveryKeepsTheWritesOfMoreLivesThanAnOriginHasTwins(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "another life of this machine has used", func(t *testing.T) { livesThatLoseTheirStores(t, 5) })
}

func TestRecoveryKeepsTheWritesOfALifeThatWasResumedFromARecoveredOne(t *testing.T) {
	t.Parallel()
	livesResumedFromRecoveredOnes(t, false)
}

// A third member has the last life's originals, with those that it shares with the one before. It comes back once both have been recovered.
func TestALifeThatWasResumedFromARecoveredOneShowsOnceThoughAHolderOfItReturns(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", `is \["x" "x"\]`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
			a, b, holder := abc(c)
			a.Put("common", "x", nil)
			settle(c)
			snapshot := a.Snapshot()
			isolate(c, holder)
			fill(a, 100, 10)
			for life := range 2 {
				c.Rounds(5)
				isolate(c, a)
				a.Revert(snapshot)
				a.Put(key(life), "x", nil)
				snapshot = a.Snapshot()
				if a.Put(key(10+life), "x", nil); life == 1 {
					c.Net.Mend(a, holder)
					c.Converge(a, holder)
				}
				a.PowerCut()
				damageStore(c, a)
				c.Heal()
				c.Partition(holder)
				a.Start()
				c.Rounds(3 * sim.ConvergeRounds)
			}
			mend(c)
			b.Want(key(0), "x")
		})
	})
}

func TestRecoveryKeepsASetByALifeThatWasResumedFromARecoveredOne(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "shares a counter that it sets", func(t *testing.T) { livesResumedFromRecoveredOnes(t, true) })
}

// Each life is resumed from the middle of the one before, replaces a write that they share, and adds to a counter before and after its own snapshot.
func livesResumedFromRecoveredOnes(t *testing.T, lastSets bool) {
	const lives = 3
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot, want := a.Snapshot(), `{"km":1133}`
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		fill(a, 100, 10)
		for life := range lives {
			settle(c)
			isolate(c, a)
			a.Revert(snapshot)
			a.Put("replaced", key(life), a.Get("replaced").Context)
			a.Put(key(life), "x", nil)
			a.Patch(wagon, `{"km":{"$inc":10}}`, nil)
			snapshot = a.Snapshot()
			if a.Patch(wagon, `{"km":{"$inc":1}}`, nil); lastSets && life == lives-1 {
				a.Patch(wagon, `{"km":0}`, a.Doc(wagon).Context)
				want = `{"km":102}`
			}
			loseTheStoreAndMend(c, a)
		}
		for range 2 {
			for life := range lives {
				b.Want(key(life), "x")
			}
			b.Want("replaced", key(lives-1))
			b.WantDoc(wagon, want)
			loseTheStoreAndMend(c, a)
		}
		b.Patch(wagon, `{"km":5}`, b.Doc(wagon).Context)
		c.Converge()
		a.WantDoc(wagon, `{"km":5}`)
	})
}

func putBackWithoutAStore(c *sim.Cluster, m *sim.Member, image sim.Image) {
	m.RollBack(image)
	damageStore(c, m)
	m.Start()
	c.Rounds(3 * sim.ConvergeRounds)
}

// recoverWhileOneIsAway has only a value prove an increment common. That is deleted while the machine still waits for the third member.
// The machine's last edit is one that the others have gone past, or else the first of a second life.
func recoverWhileOneIsAway(c *sim.Cluster, resumed bool, meanwhile func(a *sim.Member, early time.Time)) {
	a, b, away := abc(c)
	a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
	settle(c)
	early := time.Now()
	c.Rounds(2)
	isolate(c, away)
	isolate(c, a)
	a.Patch(wagon, `{"km":{"$inc":10}}`, nil)
	proof := a.Put("proof", "x", nil)
	snapshot := a.Snapshot()
	seen := a.Put("replaced", "old", nil)
	image := a.Disk.Image()
	a.Put("replaced", "new", seen)
	a.Put("first life", "x", nil)
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	c.Net.Mend(a, b)
	c.Converge(a, b)
	c.Net.Cut(a, b)
	fill(b, 0, 400)
	rotAllTrails(c, b)
	if resumed {
		a.Revert(snapshot)
		fill(a, 1000, 10)
		image = a.Disk.Image()
	}
	c.Net.Mend(a, b)
	putBackWithoutAStore(c, a, image)
	meanwhile(a, early)
	c.Rounds(3 * sim.ConvergeRounds)
	check(c, !has(a, "edits_in_doubt") && !has(a, "salvage_waits") && !a.Node().Ready(), "it is not just waiting for the third member")
	b.WantDoc(wagon, `{"km":111}`)
	b.Delete("proof", proof)
	c.Rounds(sim.ConvergeRounds)
	c.Heal()
	c.Rounds(3 * sim.ConvergeRounds)
	check(c, !has(a, "edits_in_doubt"), "it asks the operator again")
	mend(c)
	b.WantDoc(wagon, `{"km":111}`)
	b.Want("proof")
}

func TestRecoveredLivesThatDoNotOverlapKeepTheirIncrements(t *testing.T) {
	t.Parallel()
	livesThatDoNotOverlap(t, 0, 1, 2, 3)
	livesThatDoNotOverlap(t, 2, 0, 3, 1)
}

func TestMoreLivesThanAnOriginHasTwinsKeepTheirIncrementsThoughTheyDoNotOverlap(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks10", "too many lives of this machine", func(t *testing.T) { livesThatDoNotOverlap(t, 0, 1, 2, 3, 4) })
}

// The fifth life waits for the operator if it adds to the counter too, and otherwise shares a twin.
func TestALifeThatMustShareATwinMakesNoCounterWrongUnasked(t *testing.T) {
	t.Parallel()
	for name, adds := range map[string]bool{"it adds": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				snapshots := distantSnapshots(c, 5)
				for _, snapshot := range snapshots[:4] {
					resumeAndAdd(c, snapshot)
				}
				settle(c)
				isolate(c, a)
				a.Revert(snapshots[4])
				if a.Put("fifth life", "x", nil); !adds {
					loseTheStoreAndMend(c, a)
					b.WantDoc(wagon, `{"km":5004}`)
					b.Want("fifth life", "x")
					return
				}
				a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
				a.PowerCut()
				damageStore(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				b.WantDoc(wagon, `{"km":5004}`)
				check(c, has(a, "salvage_waits") && !a.Node().Ready() && c.Said("too many lives"), "it does not wait and say why")
				c.Must(a.Stop())
				a.Options.AcceptStaleData = true
				a.Start()
				c.Rounds(sim.ConvergeRounds)
				a.Options.AcceptStaleData = false
				c.Must(a.Stop())
				a.Start()
				mend(c)
				b.Want("fifth life", "x")
				b.Patch(wagon, `{"km":5005}`, b.Doc(wagon).Context)
				c.Converge()
				a.WantDoc(wagon, `{"km":5005}`)
			})
		})
	}
}

// livesThatDoNotOverlap resumes a from snapshots of its first life, in some order.
func livesThatDoNotOverlap(t *testing.T, order ...int) {
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		snapshots := distantSnapshots(c, len(order))
		for _, i := range order {
			resumeAndAdd(c, snapshots[i])
		}
		c.Members[1].WantDoc(wagon, fmt.Sprintf(`{"km":%d}`, 1001*len(order)))
	})
}

// distantSnapshots has a add to a counter before each. They are so far apart that no two lives that are resumed from them have a dot in common.
func distantSnapshots(c *sim.Cluster, count int) (snapshots []sim.Snapshot) {
	a := c.Members[0]
	for range count {
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshots = append(snapshots, a.Snapshot())
		fill(a, 100, 10)
		erase(a, 100, 10)
	}
	return snapshots
}

func resumeAndAdd(c *sim.Cluster, snapshot sim.Snapshot) {
	a := c.Members[0]
	settle(c)
	isolate(c, a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
	loseTheStoreAndMend(c, a)
}

func loseTheStoreAndMend(c *sim.Cluster, m *sim.Member) {
	m.PowerCut()
	damageStore(c, m)
	m.Start()
	c.Heal()
	c.Rounds(2 * sim.ConvergeRounds)
	mend(c)
}

func livesThatLoseTheirStores(t *testing.T, lives int) {
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		fill(a, 100, 10)
		for life := range lives {
			settle(c)
			isolate(c, a)
			a.Revert(snapshot)
			a.Delete("deleted", a.Put("deleted", "x", nil))
			seen := a.Put("replaced", "x", nil)
			a.Put("replaced", key(life), seen)
			for range lives - life%2 {
				a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
			}
			loseTheStoreAndMend(c, a)
		}
		b.Want("deleted")
		b.Want("replaced", key(0), key(1), key(2))
		b.WantDoc(wagon, `{"km":1108}`)
	})
}

// Nobody has the trails any more. Only the second life's last write shows the fork, since the value that it replaced is still there.
func TestRecoveryKeepsTheWritesThatPrecedeTheFirstSignOfAFork(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		seen := a.Put(wagon, "common", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		c.Partition(a)
		a.Revert(snapshot)
		a.Put("a new key", "acknowledged", nil)
		a.Put(wagon, "second life", seen)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		c.Converge()
		b.Want(wagon, "second life")
		b.Want("a new key", "acknowledged")
		wantNoDoubt(c)
	})
}

// The first life of a machine recovers some edits from a damaged log, as copies. The machine is then resumed
// from an earlier snapshot of its memory, and gives the dots of those edits to new writes. Both must be kept.
func TestWritesSurviveThoughCopiesCarryTheirDots(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		c.Partition(a)
		c.Rounds(7)
		first := noise()
		a.Put("the first life's first", string(first), nil)
		c.Rounds(1)
		a.Put("first life", "acknowledged", nil)
		c.Rounds(3)
		a.PowerCut()
		flipEntryWith(c, a, first[:32])
		a.Start()
		c.Heal()
		c.Await("the first life's write to spread", 2*sim.ConvergeRounds, func() bool { return len(b.Values("first life")) == 1 })
		c.Converge()

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("the second life's first", "acknowledged", nil)
		a.Put("second life", "acknowledged", nil)
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			for _, key := range []string{"first life", "second life"} {
				if len(m.Values(key)) != 1 {
					t.Errorf("%s lacks %q; all clocks are equal: %t; forks found: %d", m, key, c.Level(), m.Status().Forks)
				}
			}
		}
	})
}

// The damage comes after the rename, and before b's writes have left. One of those replaces a version of the renamed branch.
func TestTheLogKeepsUnsentWritesThroughARename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b, friend := abc(c)
		rest := c.Members[3:]
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a, b, friend)
		seen := a.Put(wagon, "first life", nil)
		c.Converge(a, b, friend)
		c.Partition(b)
		c.Partition(friend)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		for _, m := range rest {
			c.Net.Mend(a, m)
		}
		b.Put(wagon, "over it", seen)
		fill(b, 0, stocked)
		c.Rounds(10)

		before := b.Node().Replica()
		c.Net.Mend(b, rest[0])
		for began := time.Now(); before.Failure() == nil; c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "no fork was found")
		}
		isolate(c, b)
		rotAt(b, 50)
		check(c, len(refusedKeys(c, b)) > 0, "the damage was not noticed")
		c.Heal()
		c.Await("the damage to be repaired", 4*sim.ConvergeRounds, every(c.Members, sound))
		mend(c)
		friend.Want(wagon, "over it")
		check(c, len(friend.Items()) == stocked+2, "%d records are left", len(friend.Items()))
	})
}

func TestACounterIsExactThoughRecoveryBringsBackTheOtherLifesIncrements(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		set  bool
		want string
	}{"both add": {false, `{"km":1123}`}, "the second adds, sets and adds": {true, `{"km":108}`}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
				settle(c)
				snapshot := a.Snapshot()
				a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
				c.Converge()
				c.Partition(a)
				a.Revert(snapshot)
				if a.Patch(wagon, `{"km":{"$inc":20}}`, nil); story.set {
					a.Patch(wagon, `{"km":5}`, a.Doc(wagon).Context)
				}
				a.Patch(wagon, `{"km":{"$inc":3}}`, nil)
				c.Rounds(3)
				a.PowerCut()
				damageStore(c, a)
				a.Start()
				c.Heal()
				c.Rounds(3 * sim.ConvergeRounds)
				c.Converge()
				b.WantDoc(wagon, story.want)
			})
		})
	}
}

// The edits are made up, and come as if by links that were open before either did.
func TestACopyAndAnotherLifesEditUnderOneDotAreBothKept(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		c.Rounds(3)
		made := causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1}
		for m, batch := range map[*sim.Member]causal.Batch{b: {First: made}, other: {First: causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1}, Of: made}} {
			batch.Follows, batch.Edits = causal.FirstLink(made.Origin), []causal.Edit{{Key: wagon, Value: []byte(m.Name)}}
			_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
			c.Must(err)
		}
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		a.Want(wagon, "b", "c")
	})
}

// forkedCounter has a add 1000, and then 100 in its first life and 20 in its second, each followed by a patch of another field.
// It leaves a cut off, and returns what was read in the first life.
func forkedCounter(c *sim.Cluster) causal.Context {
	a := c.Members[0]
	a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
	settle(c)
	snapshot := a.Snapshot()
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	a.Patch(wagon, `{"by":"first life"}`, nil)
	c.Converge()
	seen := a.Doc(wagon).Context
	c.Partition(a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
	a.Patch(wagon, `{"at":"second life"}`, nil)
	return seen
}

func TestASetThatWasReadBeforeAForkWasMendedReplacesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		forkedCounter(c)
		seen := a.Doc(wagon).Context
		mend(c)
		a.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"at":"second life","by":"first life","km":105}`)
	})
}

func TestAContextFromOneLifeReplacesItsFieldsAtTheOtherAndNoCounter(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		seen := forkedCounter(c)
		refusesSet(c, a, seen, document.ErrReadAgain)
		a.Patch(wagon, `{"by":"tablet"}`, seen)
		mend(c)
		b.WantDoc(wagon, `{"at":"second life","by":"tablet","km":1120}`)
		a.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"at":"second life","by":"tablet","km":25}`)
	})
}

// refusesSet checks that a member refuses to set the counter with a context, and changes nothing.
func refusesSet(c *sim.Cluster, m *sim.Member, seen causal.Context, why error) {
	before := m.Doc(wagon).Document.JSON
	set := replica.Op{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: seen}
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{set}})
	wantError(c, "the set", err, why)
	m.WantDoc(wagon, string(before))
}

// The depot holds neither life's edits, so nothing there would say which of them the set's offset is for.
func TestASetAtADepotThatHoldsNeitherLifeIsRefusedUntilItsSumHasCome(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, away)
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		c.Converge(a, b, c.Members[3])
		isolate(c, a)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
		seen := a.Doc(wagon).Context
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.WantDoc(wagon, `{"km":1120}`)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"km":105}`)
	})
}

// setBetweenLives has a add 1000, and then 100 and 200 in its first life, which reaches all but away. The second adds 20, is read
// for a set that away refuses, and then adds 1. It leaves a and away cut off, and returns what was read.
func setBetweenLives(c *sim.Cluster) causal.Context {
	a, b, away := abc(c)
	a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, away)
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	a.Patch(wagon, `{"km":{"$inc":200}}`, nil)
	c.Converge(slices.Concat([]*sim.Member{a, b}, c.Members[3:])...)
	isolate(c, a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
	seen := a.Doc(wagon).Context
	refusesSet(c, away, seen, causal.ErrTooFarAhead)
	a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
	return seen
}

// Both lives have gone on from the dot that the set saw, so no record has that sum.
func TestASetAtADepotThatHeldNeitherLifeIsExactOnceItHasTheOneThatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := setBetweenLives(c)
		c.Net.Mend(a, away)
		c.Converge(a, away)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge(a, away)
		mend(c)
		b.WantDoc(wagon, `{"km":306}`)
	})
}

// The set is tried again after each meeting. Whoever has fewer links renames its branch.
func TestASetAtADepotThatHeldNeitherLifeIsExactOrRefusedWhicheverItMeetsFirst(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(c *sim.Cluster, a, b, away *sim.Member){
		"the other":         func(c *sim.Cluster, _, b, away *sim.Member) { c.Net.Mend(b, away) },
		"both, once mended": func(c *sim.Cluster, a, b, _ *sim.Member) { c.Net.Mend(a, b) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				set := replica.Request{Ops: []replica.Op{{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: setBetweenLives(c)}}}
				meet(c, a, b, away)
				c.Rounds(sim.ConvergeRounds)
				_, _, err := away.Node().Write(c.T.Context(), replica.Session{}, set)
				check(c, errors.Is(err, document.ErrReadAgain) || errors.Is(err, causal.ErrTooFarAhead), "without the life that it saw, the set got %v", err)
				mend(c)
				want := `{"km":306}`
				if _, _, err = away.Node().Write(c.T.Context(), replica.Session{}, set); err != nil {
					wantError(c, "the set", err, document.ErrReadAgain)
					want = `{"km":1321}`
				}
				c.Converge()
				b.WantDoc(wagon, want)
			})
		})
	}
}

// Nothing says how much of the sum that it saw is shared with the life that is left.
func TestASetThatSawALostLifeIsRefusedUntilItsClientReadsAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := setBetweenLives(c)
		a.Wipe()
		a.Start()
		mend(c)
		refusesSet(c, away, seen, document.ErrReadAgain)
		b.WantDoc(wagon, `{"km":1300}`)
		away.Patch(wagon, `{"km":7}`, away.Doc(wagon).Context)
		a.Patch(wagon, `{"km":{"$inc":3}}`, nil)
		c.Converge()
		b.WantDoc(wagon, `{"km":10}`)
	})
}

// The first life adds 100 and 200, and the second 20, which reaches only away. So the dot that the set saw has not come there.
func TestASetThatSawALongerLifeCutsNoSumOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, away)
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		a.Patch(wagon, `{"km":{"$inc":200}}`, nil)
		c.Converge(a, b, c.Members[3], c.Members[4])
		seen := b.Doc(wagon).Context
		isolate(c, a)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, away)
		c.Converge(a, away)
		refusesSet(c, away, seen, causal.ErrTooFarAhead)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		away.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		b.WantDoc(wagon, `{"km":25}`)
	})
}

// setOverACopy has a's first life write a key and add 100. Its second loses a write from the log, and adds 20, which is recovered as a copy
// under the same dot as the 100. That is set to 5 at near. It leaves a with near, the first life with b and another, and the last member
// alone, with the first life's key if it is early.
func setOverACopy(c *sim.Cluster, early bool) (last *sim.Member) {
	a, b, near := abc(c)
	last, lost := c.Members[4], noise()
	a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
	settle(c)
	snapshot := a.Snapshot()
	if isolate(c, near); !early {
		isolate(c, last)
	}
	if a.Put("first life", "x", nil); early {
		c.Converge(a, last)
		isolate(c, last)
	}
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	c.Converge(a, b, c.Members[3])
	isolate(c, b, c.Members[3])
	a.Revert(snapshot)
	a.Write(replica.Op{Key: "lost", Value: lost})
	a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
	a.PowerCut()
	flipEntryWith(c, a, lost[:32])
	a.Options.AcceptStaleData = true
	a.Start()
	c.Net.Mend(a, near)
	c.Await("it to answer", 3*sim.ConvergeRounds, a.Node().Ready)
	c.Converge(a, near)
	near.WantDoc(wagon, `{"km":1020}`)
	near.Patch(wagon, `{"km":5}`, near.Doc(wagon).Context)
	c.Converge(a, near)
	return last
}

// The last member meets both sides at once, so no comparison of digests keeps the set from the first life.
func TestASetOfACopiedSumWaitsForTheCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		_, b, near := abc(c)
		last := setOverACopy(c, false)
		c.Net.Mend(last, near)
		c.Net.Mend(last, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		b.WantDoc(wagon, `{"km":105}`)
	})
}

// near takes the first life's key, which overlaps no copy, and must rename it once b has.
func TestARenameLeavesTheOffsetOfACopiedSum(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, near := abc(c)
		last := setOverACopy(c, true)
		isolate(c, a)
		c.Net.Mend(last, near)
		c.Net.Mend(a, b)
		c.Rounds(2 * sim.ConvergeRounds)
		near.Want("first life", "x")
		mend(c)
		b.WantDoc(wagon, `{"km":105}`)
	})
}

// The life that is left ends before the dot that the set saw, so that dot never comes, as if it had only been lost.
func TestASetThatSawALongerLostLifeSparesTheIncrementsOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a)
		for range 3 {
			a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		}
		seen := a.Doc(wagon).Context
		refusesSet(c, b, seen, causal.ErrTooFarAhead)
		b.Patch(wagon, `{"km":5}`, b.Doc(wagon).Context)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
		mend(c)
		refusesSet(c, b, seen, causal.ErrTooFarAhead)
		b.WantDoc(wagon, `{"km":25}`)
	})
}

// The sum that it saw has gone from the record, and its dot has come only under the new name.
func TestASetWithAStaleContextOfTheRenamedBranchReplacesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		forkedCounter(c)
		a.Patch(wagon, `{"km":{"$inc":1}}`, nil)
		seen := a.Doc(wagon).Context
		a.Patch(wagon, `{"km":{"$inc":2}}`, nil)
		mend(c)
		b.Patch(wagon, `{"km":5}`, seen)
		c.Converge()
		a.WantDoc(wagon, `{"at":"second life","by":"first life","km":107}`)
	})
}
