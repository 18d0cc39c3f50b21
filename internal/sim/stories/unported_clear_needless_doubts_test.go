//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

func hasGaps(c *sim.Cluster, m *sim.Member) bool {
	gaps, err := m.Node().Replica().Trails().Gaps(c.T.Context())
	c.Must(err)
	return len(gaps) > 0
}

// forgetOwedTrails leaves a store as release 1.0 does, which keeps no note of gaps.
func forgetOwedTrails(c *sim.Cluster, m *sim.Member) {
	c.Must(m.Stop())
	s, err := store.Open(store.Options{FS: m.Disk.FS(), Dir: sim.DataDir + "/" + replica.StoreDir, Memory: 1 << 20})
	c.Must(err)
	b := s.NewBatch()
	b.OweTrails(false)
	b.Commit(0)
	c.Must(s.Flush(c.T.Context()))
	c.Must(s.Close())
}

func TestAnImageIsComparedByAMemberThatHadAStateDeltaInFormatOne(t *testing.T) {
	t.Parallel()
	for name, upgradedFirst := range map[string]bool{"after its upgrade": true, "under release 1.0": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
				a, b, late := abc(c)
				if upgradedFirst {
					install(c, newer, c.Members...)
				}
				if resyncPastTheLastWrites(c, late); !upgradedFirst {
					check(c, hasGaps(c, late), "it has asked release 1.0 for trails")
					forgetOwedTrails(c, late)
					install(c, newer, late, b)
				}
				c.Partition(b)
				c.Net.Mend(a, late)
				a.Start()
				c.Rounds(2 * sim.ConvergeRounds)
				wantNoDoubt(c)
				wantNothingBack(c, `{"km":20}`)
			})
		})
	}
}

func markersOf(c *sim.Cluster, m *sim.Member) *format.Markers {
	markers, err := format.Open(m.Disk.FS(), sim.DataDir, newer, true)
	c.Must(err)
	return markers
}

// The image's last writes have reached a member that is behind.
func TestAHolderOfEditsInDoubtGoesOnOnceTheirAuthorHasBeenTold(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		settle(c)
		isolate(c, holder)
		deleted := lastWrites(a)
		image := a.Disk.Image()
		a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
		c.Converge(a, b)
		outrunTheTrails(c, b, deleted)
		c.Partition(a)
		a.RollBack(image)
		c.Net.Mend(a, holder)
		a.Start()
		c.Await("their link", sim.ConvergeRounds, func() bool { return holder.Clock().CoversAll(a.Clock()) })
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		c.Heal()
		c.Await("the holder to say so", sim.ConvergeRounds, func() bool { return has(holder, "holds_doubted_edits") })
		tell(c, a)
		wantNothingBack(c, `{"km":120}`)
		check(c, !has(holder, "holds_doubted_edits"), "it still says so")
	})
}

// Nobody is left to say what the edits were, so the holder must ask for the operator itself.
func TestAHolderOfEditsInDoubtSaysSoThoughTheirAuthorHasBeenWiped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		_, b, holder := abc(c)
		wipeAnAuthorInDoubt(c)
		check(c, has(holder, "holds_doubted_edits") && !has(b, "holds_doubted_edits"), "the holder does not say why it has no link")
		holder.Want("second life", "acknowledged")
		holder.Put("meanwhile", "x", nil)

		c.Must(holder.Stop()) // as the runbook says
		holder.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		b.Want("meanwhile", "x")
		b.Put("second life", holder.Values("second life")[0], nil)
		holder.Wipe()
		holder.Start()
		mend(c)
		holder.Want("second life", "acknowledged")
	})
}

func TestAHolderOfEditsInDoubtNeedsNoRestartOnceTheirAuthorHasBeenWiped(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks19", `"meanwhile" at b is \[\]`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
			_, b, holder := abc(c)
			wipeAnAuthorInDoubt(c)
			holder.Put("meanwhile", "x", nil)
			c.Rounds(4 * sim.ConvergeRounds)
			b.Want("meanwhile", "x")
		})
	})
}
