//go:build unported

package stories

func TestAMemberThatHasLostItsRetiredOriginsTakesNoDeletedVersionAgain(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ damaged, unswept bool }{
		"with sound records": {}, "with damaged records": {damaged: true}, "beside a peer whose log still has them": {unswept: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, author := abc(c)
				if story.unswept {
					b.Options.KeepChanges = time.Hour
					restart(c, b)
				}
				forgetDeletedVersions(c, true, story.damaged)
				awaitWholeTable(c, a)
				author.Start()
				c.Converge()
				for _, m := range c.Members {
					wantOnly(c, m, firstOfRun, 2)
				}
			})
		})
	}
}

// The versions in the hole were the last of their origins, so the rebuilt table does not cover them.
func TestAMemberThatHasLostItsRetiredOriginsHoldsNoVersionThatItDoesNotCover(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		retireMany(c, b)
		a.Backup() // which flushes
		c.Partition(a)
		c.Must(errors.Join(a.Stop(), away.Stop()))
		b.Restore(b.Backup()) // so that it is not whole, and no resync is asked of it
		b.Start()
		rotRetiredOrigins(c, a)
		rotRecord(c, a, lastOfRun(400))
		startWithoutOrigins(c, a)
		c.Heal()
		c.Rounds(10)
		check(c, a.Node().Replica().Origins().Rebuilt() && !sound(a), "it has taken a peer's copy before its resync")
		away.Start()
		awaitWholeTable(c, a)
		c.Converge()
		wantOnly(c, a, lastOfRun, manyRuns+1)
	})
}

// The replica's failure is then the disk's, and says nothing of the table.
func TestAMemberKeepsALinkThoughItFindsItsRetiredOriginsLostAfterItsDiskHasFailed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		a.Put("only here", "x", causal.Context{})
		writeInSomeRuns(c, b) // whose origins a link must look up
		turnReadOnly(c, a)
		rotRetiredOrigins(c, a)
		c.Heal()
		c.Await("it to hear that its write has left", 3*sim.ConvergeRounds, func() bool { return a.Status().UnsentEdits == 0 && len(b.Values("only here")) > 0 })
		c.Rounds(10)
		for range 10 {
			c.Rounds(1)
			check(c, a.Status().Neighbours == 1, "it has lost its link")
		}
	})
}

func TestASectorThatRecoversAfterTheRetiredOriginsWereRebuiltEndsItsHole(t *testing.T) {
	t.Parallel()
	recoverASectorAfterARebuilding(t, true)
}

// The rebuilding is the first to meet the sector, so nothing says which origins its block has.
func TestASectorThatFailsWhileTheRetiredOriginsAreRebuiltComesBack(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Disks4", "keys are still refused", func(t *testing.T) { recoverASectorAfterARebuilding(t, false) })
}

func recoverASectorAfterARebuilding(t *testing.T, known bool) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		var runs []causal.Batch
		for i := range manyRuns { // each of which has its only record in that table
			runs = append(runs, endedRun(a, fmt.Sprint("alone/", i)))
		}
		deliverRuns(c, a, "model", runs)
		retireMany(c, a)
		c.Rounds(10)
		a.Backup() // which flushes
		c.Must(a.Stop())
		table := tableWith(c, a, []byte("alone/"))
		if !known {
			rotRetiredOrigins(c, a)
		}
		end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at == 0 })
		if known {
			a.Start()
			scrub(c, a)
			c.Rounds(3)
			c.Must(a.Node().Replica().Damage().Save(c.T.Context()))
			c.Must(a.Stop())
			rotRetiredOrigins(c, a)
		}
		startWithoutOrigins(c, a)
		check(c, !sound(a), "no key is refused")
		end()
		c.Rounds(5)
		check(c, sound(a), "some keys are still refused: %q", a.Node().Damaged())
		had, err := a.Node().Replica().Origins().Whole(a.Clock())
		c.Must(err)
		for i, run := range runs {
			check(c, had.Covers(run.First) && len(a.Values(fmt.Sprint("alone/", i))) == 1, "record %d is lost, or not covered", i)
		}
	})
}
