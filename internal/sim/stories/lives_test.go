package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Each life is resumed from the middle of the one before, replaces a write that they share, and adds to a counter before and after its own snapshot.
func livesResumedFromRecoveredOnes(t *testing.T, lastSets bool) {
	const lives = 3
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
		settle(c)
		snapshot, want := a.Snapshot(), `{"km":1133}`
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		fill(a, 100, 10)
		for life := range lives {
			settle(c)
			isolate(c, a)
			a.Revert(snapshot)
			a.Put("replaced", key(life), a.Get("replaced").Context)
			a.Put(key(life), "x", causal.Context{})
			a.Patch(wagon, `{"km":{"$inc":10}}`, causal.Context{})
			snapshot = a.Snapshot()
			if a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{}); lastSets && life == lives-1 {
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
	a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{})
	settle(c)
	early := time.Now()
	c.Rounds(2)
	isolate(c, away)
	isolate(c, a)
	a.Patch(wagon, `{"km":{"$inc":10}}`, causal.Context{})
	proof := a.Put("proof", "x", causal.Context{})
	snapshot := a.Snapshot()
	seen := a.Put("replaced", "old", causal.Context{})
	image := a.Disk.Image()
	a.Put("replaced", "new", seen)
	a.Put("first life", "x", causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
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
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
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
	a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{})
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
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		fill(a, 100, 10)
		for life := range lives {
			settle(c)
			isolate(c, a)
			a.Revert(snapshot)
			a.Delete("deleted", a.Put("deleted", "x", causal.Context{}))
			seen := a.Put("replaced", "x", causal.Context{})
			a.Put("replaced", key(life), seen)
			for range lives - life%2 {
				a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{})
			}
			loseTheStoreAndMend(c, a)
		}
		b.Want("deleted")
		b.Want("replaced", key(0), key(1), key(2))
		b.WantDoc(wagon, `{"km":1108}`)
	})
}

// forkedCounter has a add 1000, and then 100 in its first life and 20 in its second, each followed by a patch of another field.
// It leaves a cut off, and returns what was read in the first life.
func forkedCounter(c *sim.Cluster) causal.Context {
	a := c.Members[0]
	a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	a.Patch(wagon, `{"by":"first life"}`, causal.Context{})
	c.Converge()
	seen := a.Doc(wagon).Context
	c.Partition(a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	a.Patch(wagon, `{"at":"second life"}`, causal.Context{})
	return seen
}

// refusesSet checks that a member refuses to set the counter with a context, and changes nothing.
func refusesSet(c *sim.Cluster, m *sim.Member, seen causal.Context, why error) {
	before := m.Doc(wagon).Document.JSON
	set := replica.Op{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: seen}
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{set}})
	wantError(c, "the set", err, why)
	m.WantDoc(wagon, string(before))
}

// setBetweenLives has a add 1000, and then 100 and 200 in its first life, which reaches all but away. The second adds 20, is read
// for a set that away refuses, and then adds 1. It leaves a and away cut off, and returns what was read.
func setBetweenLives(c *sim.Cluster) causal.Context {
	a, b, away := abc(c)
	a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, away)
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":200}}`, causal.Context{})
	c.Converge(slices.Concat([]*sim.Member{a, b}, c.Members[3:])...)
	isolate(c, a)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	seen := a.Doc(wagon).Context
	refusesSet(c, away, seen, causal.ErrLacksStable)
	a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{})
	return seen
}

// setOverACopy has a's first life write a key and add 100. Its second loses a write from the log, and adds 20, which is recovered as a copy
// under the same dot as the 100. That is set to 5 at near. It leaves a with near, the first life with b and another, and the last member
// alone, with the first life's key if it is early.
func setOverACopy(c *sim.Cluster, early bool) (last *sim.Member) {
	a, b, near := abc(c)
	last, lost := c.Members[4], noise()
	a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	if isolate(c, near); !early {
		isolate(c, last)
	}
	if a.Put("first life", "x", causal.Context{}); early {
		c.Converge(a, last)
		isolate(c, last)
	}
	a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
	c.Converge(a, b, c.Members[3])
	isolate(c, b, c.Members[3])
	a.Revert(snapshot)
	a.Write(replica.Op{Key: "lost", Value: lost})
	a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
	a.PowerCut()
	loseEntryWith(c, a, lost[:32])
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

// The life that is left ends before the dot that the set saw, so that dot never comes, as if it had only been lost.
func TestASetThatSawALongerLostLifeSparesTheIncrementsOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a)
		for range 3 {
			a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		}
		seen := a.Doc(wagon).Context
		refusesSet(c, b, seen, causal.ErrLacksStable)
		b.Patch(wagon, `{"km":5}`, b.Doc(wagon).Context)
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
		mend(c)
		refusesSet(c, b, seen, causal.ErrLacksStable)
		b.WantDoc(wagon, `{"km":25}`)
	})
}
