package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// rotBeneath damages the stocked block that spans the keys just above key(100), and no block of a later table.
func rotBeneath(c *sim.Cluster, m *sim.Member) {
	rotBlocks(c, m, func(from, to []byte) bool {
		return string(from) <= "r"+key(100) && "r"+key(101) < string(to) && string(to) < "s"
	})
}

// The key lies in the span of an old table's damaged block, but all that was written to it is in later tables.
func TestGivingUpKeepsWhatALaterTableHasOfTheRange(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, later := c.Members[0], key(100)+"/permit"
		stock(c)
		forgetLogs(c, a)
		a.Put(later, "may run", causal.Context{})
		forgetLogs(c, a)
		fill(a, stocked, 200) // so that the log no longer has it
		forgetLogs(c, a)
		rotBeneath(c, a)
		scrub(c, a)
		check(c, inRanges(a.Node().Damaged(), later), "the damage is only in %v", a.Node().Damaged())
		a.Import(c.GiveUp(a))
		a.Want(later, "may run")
	})
}

func TestAWatchThatIsResumedAfterARangeWasGivenUpIsReset(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		loseRecordEverywhere(c, key(100))
		_, from, err := a.Node().Watch(c.T.Context(), replica.Session{}, wagon, replica.Session{})
		c.Must(err)
		a.GiveUp()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Put(wagon, "later", causal.Context{})
		watch, _, err := a.Node().Watch(c.T.Context(), replica.Session{}, wagon, from)
		c.Must(err)
		changes, err := watch.Next(c.T.Context())
		c.Must(err)
		check(c, changes[0].Reset, "it goes on with %v", changes)
	})
}

// Each call then begins with one frame more.
func TestARemovedMemberLearnsThatItsDiskMayGoInALaterGeneration(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, leaving := abc(c)
		stock(c)
		loseRecordEverywhere(c, key(100))
		c.GiveUp(a)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		c.Await("it to say so", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
	})
}

// The member that was away still has the value, and no log has the delete.
func TestASalvageListsNoValueWhoseDeleteIsAmongTheRemnants(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: 16 << 10}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		later := key(100) + "/permit"
		stock(c)
		forgetLogs(c, c.Members...)
		a.Put(later, "may run", causal.Context{})
		forgetLogs(c, c.Members...)
		isolate(c, away)
		b.Delete(later, b.Get(later).Context)
		c.Converge(a, b)
		fill(b, stocked, stocked)
		c.Converge(a, b)
		for _, m := range c.Members {
			c.Must(m.Stop())
			rotBeneath(c, m)
		}
		for _, m := range c.Members {
			m.Start()
			scrub(c, m)
			check(c, inRanges(m.Node().Damaged(), later), "the damage at %s is only in %v", m, m.Node().Damaged())
		}
		c.Heal()
		a.Import(c.GiveUp(a))
		a.Want(later)
	})
}

// loseABlockAtTwo damages the same block at two members, whose edits have left their logs while a third was away.
func loseABlockAtTwo(c *sim.Cluster) {
	a, b, away := abc(c)
	isolate(c, away)
	fill(a, 0, stocked)
	c.Converge(a, b)
	c.Rounds(10)
	c.Partition(a)
	for _, m := range []*sim.Member{a, b} {
		restart(c, m)
		rotRecord(c, m, key(100))
		scrub(c, m)
	}
	c.Heal()
	c.Await("both to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") && has(b, "no_good_copy") })
}

func TestSoundEditsLeaveTwoMembersThatHaveLostTheSameBlock(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		loseABlockAtTwo(c)
		c.Await("a sound edit to arrive", sim.ConvergeRounds, func() bool { return len(c.Members[2].Values(key(stocked-1))) > 0 })
		a, _, late := abc(c)
		check(c, slices.Equal(late.Node().Damaged(), a.Node().Damaged()), "it refuses %q", late.Node().Damaged())
		late.PowerCut()
		late.Start()
		for i := range stocked {
			item, _, err := late.Node().Replica().Get(c.T.Context(), key(i))
			if inRanges(a.Node().Damaged(), key(i)) {
				wantError(c, "a read in the hole", err, replica.ErrDamaged)
			} else {
				check(c, err == nil && len(item.Siblings) == 1, "%s has %d values: %v", key(i), len(item.Siblings), err)
			}
		}
		a.Put(wagon, "later", causal.Context{})
		c.Await("a later edit to arrive", sim.ConvergeRounds, func() bool { return c.Level() })
		late.Want(wagon, "later")
	})
}

func TestASalvageFreesTheSoundEditsOfTwoMembersThatHaveLostTheSameBlock(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		loseABlockAtTwo(c)
		atA, atB := a.Node().Damaged(), b.Node().Damaged()
		got := c.Salvage(away, a, b)
		var keys []string
		for i := range stocked {
			keys = append(keys, key(i))
		}
		for batch := range slices.Chunk(keys, 10) { // as fill wrote them
			allOrNone(c, batch...)(away)
		}
		check(c, got.Listed <= 20, "it lists %d keys, which is more than the batch at each end of the hole", got.Listed)
		away.Import(got)
		for i := range stocked {
			lost := inRanges(atA, key(i)) && inRanges(atB, key(i))
			check(c, lost || len(away.Values(key(i))) == 1, "%s has %d values", key(i), len(away.Values(key(i))))
		}
	})
}
