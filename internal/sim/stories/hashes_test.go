package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// sleepUntilAlike waits until the lowest bits of the time are those of an earlier one. Fake time cannot go back, as the
// clock of a resumed machine does, so this stands for a write in the same millisecond of both lives.
func sleepUntilAlike(c *sim.Cluster, earlier int64, bits uint) {
	period := int64(1) << bits
	at := earlier + ((time.Now().UnixMilli()-earlier)/period+1)*period
	c.Sleep(time.Until(time.UnixMilli(at)))
}

// Both lives write one key under one dot, at times whose lowest 16 bits agree. A tablet that has seen
// only the first life's value then replaces that.
func TestAContextSparesAnotherLifesWriteWhateverItsTime(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the fork is found", "after it is mended"} {
		t.Run(when, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				seen := a.Put(wagon, "first life", nil)
				made := a.Get(wagon).Siblings[0].Time
				c.Converge()
				b.Put(wagon, "another crew", b.Get(wagon).Context)

				c.Partition(a)
				a.Revert(snapshot)
				c.Rounds(3)
				sleepUntilAlike(c, made, 16)
				a.Put(wagon, "second life", nil)
				if when == "after it is mended" {
					mend(c)
				}
				a.Put(wagon, "tablet", seen)
				mend(c)
				b.Want(wagon, "second life", "another crew", "tablet")
			})
		})
	}
}

// As TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval, but both lives write one key at times whose lowest
// 12 bits agree, and the late member has restarted, so that only its trails remember the edit.
func TestAnEditOverOneBranchSparesTheOtherWhateverItsTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, late)
		first := a.Put(wagon, "first life", nil)
		made := a.Get(wagon).Siblings[0].Time
		c.Converge(a, b)
		position := b.Node().Replica().Log().Head()
		b.Put(wagon, "over it", first)
		entries, err := b.Node().Replica().Log().From(position + 1).Next()
		c.Must(err)

		c.Partition(a)
		a.Revert(snapshot)
		c.Rounds(3)
		sleepUntilAlike(c, made, 12)
		second := a.Put(wagon, "second life", nil)
		check(c, second[0].Dot == first[0].Dot, "no dot was used twice")
		c.Net.Mend(a, late)
		c.Converge(a, late)
		c.Partition(a)
		for range 2 {
			c.Must(late.Stop())
			late.Start()
		}
		_, _ = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch}) // as by a link that began before either branch came
		c.Net.Mend(a, late)
		c.Rounds(sim.ConvergeRounds) // so that b has the fewest links, and renames its branch
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			if got := m.Values(wagon); len(got) != 2 {
				t.Errorf("%s shows %q, want \"over it\" and \"second life\"; all clocks are equal: %t", m, got, c.Level())
			}
		}
	})
}

// Release 1.0 would misread a hash. And a context from before the upgrade must still remove what it saw.
func TestBatchesHaveHashesOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		install(c, newer, c.Members...)
		c.Partition(other)
		before := a.Put(wagon, "before", nil)
		check(c, !before[0].Mark.IsHash(), "a write has a hash in format 1")
		c.Heal()
		c.Must(finalize(a))
		c.Await("the new format", 2*sim.ConvergeRounds, using(2, c.Members...))
		after := a.Put(wagon, "after", before)
		check(c, after[0].Mark.IsHash(), "a write has no hash in format 2")
		b.Put(wagon, "last", after)
		mend(c)
		other.Want(wagon, "last")
	})
}
