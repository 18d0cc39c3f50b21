package stories

import (
	"context"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func largestSegment(m *sim.Member) sim.File {
	return m.Disk.Files("/" + replica.LogDir + "/window/")[0]
}

func TestADamagedLogGoesOnceAllThatItHeldHasComeFromPeers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 100)
		c.Converge()
		c.Must(a.Stop())
		damageLog(c, a)
		a.Start()
		check(c, len(a.Disk.Files("salvage-")) > 0, "the log was not set aside")
		c.Converge()
		c.Await("the log to go", 2, func() bool { return len(a.Disk.Files("salvage-")) == 0 && !has(a, "log_unreadable") })
		check(c, len(a.Items()) == 100, "%d of 100 records are left", len(a.Items()))
	})
}

func TestADamagedLogGivesBackEditsWhoseAuthorHasLostThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(other)
		fill(a, 0, 100)
		b.Put(wagon, "x", causal.Context{})
		c.Converge(a, b)
		c.Must(a.Stop())
		b.Wipe()
		damageLog(c, a)
		c.Heal()
		a.Start()
		b.Start()
		c.Await("the write", 2*sim.ConvergeRounds, func() bool { return other.Node().Ready() && len(other.Values(wagon)) > 0 })
	})
}

func TestLogDamageThatTheStoreMakesGoodStopsNothing(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"found by a start": true, "found by a scrub": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				c.Partition(a)
				fill(a, 0, 100)
				if restart { // which flushes the store
					c.Must(a.Stop())
					a.Start()
				}
				segment := largestSegment(a)
				a.Disk.Unreadable(segment.Path, segment.Size/2)
				a.Disk.Flip(segment.Path, segment.Size-9)
				if !restart {
					c.Must(a.Node().Replica().Log().Scrub(c.T.Context(), func(int) {}))
					c.Rounds(1)
				}
				a.PowerCut()
				a.Start()
				check(c, len(a.Items()) == 100 && has(a, "log_damaged"), "it has %d of 100 records, or does not say what it found", len(a.Items()))

				c.Heal()
				settle(c)
				check(c, len(b.Items()) == 100 && len(a.Disk.Files("salvage-")) == 0, "%d of 100 edits have spread", len(b.Items()))
				c.Await("the damage to leave the log", 10, func() bool { return !has(a, "log_damaged") })
			})
		})
	}
}

func TestAHungLogSyncCostsOnlyTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		release := a.Disk.HangSyncs("/" + replica.LogDir + "/")
		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		_, _, err := a.Node().Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{{Key: "unsure", Value: []byte("x")}}})
		wantError(c, "the write", err, replica.ErrOutcomeUnknown)
		fill(b, 0, 100)
		c.Rounds(60)
		c.Converge(b, other)
		a.Want(wagon, "x")
		b.Want("unsure")

		release()
		c.Converge()
		b.Want("unsure", "x")
		check(c, !slices.ContainsFunc(c.Members, func(m *sim.Member) bool { return m.Status().FullResyncs > 0 }), "somebody was resynced")
	})
}
