//go:build unported

package stories

// In each run the second edit came as a copy, and then all three came as themselves.
func TestARebuiltTableClaimsNoCopyThatWasNeverMade(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		var batches []causal.Batch
		for i := range 4 * someRuns {
			run, copied := endedRun(a, key(3*i), key(3*i+1), key(3*i+2)), endedRun(a, key(3*i+1))
			copied.Of = run.Dot(1)
			batches = append(batches, copied, run)
		}
		deliverRuns(c, a, "model", batches)
		retireMany(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		had := a.Clock()
		c.Must(a.Stop())
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		c.Heal()
		awaitWholeTable(c, a)
		for origin, n := range had {
			check(c, a.Node().Replica().Origins().Last(origin) <= n, "it claims edits that were never made")
		}
	})
}

