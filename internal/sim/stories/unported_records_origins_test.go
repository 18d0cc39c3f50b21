//go:build unported

package stories

func TestAContextOfARetiredOriginStillRemovesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := a.Put(wagon, "old", causal.Context{})
		retire(c, a)
		c.Partition(away) // so that it gets the edit by a replay
		c.Rounds(10)
		b.Put(wagon, "new", seen)
		c.Heal()
		c.Converge()
		away.Want(wagon, "new")
		check(c, away.Status().PendingRemovals+b.Status().PendingRemovals == 0 && away.Status().Repair.StateDeltas == 0, "the origin was taken for an unknown one")
	})
}

