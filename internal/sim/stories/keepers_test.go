package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestAStateDeltaDoesNotWaitForAKeeperInVain(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ pruned, removed, expired bool }{
		"the hashes were pruned": {pruned: true}, "the keeper was removed": {removed: true}, "the asker has expired": {expired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := sim.Config{Members: 5, LogLimit: tinyLog}
			if s.expired {
				config.Retention = 3 * shortRetention
			}
			sim.Run(t, config, func(c *sim.Cluster) {
				a, b, asker, keeper := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				away := c.Members[4]
				c.Converge()
				if !s.expired {
					keeper.PowerCut() // so that the asker's head does not become stable
					away.PowerCut()
				}
				a.Put("first", "x", causal.Context{})
				for len(asker.Clock()) == 0 {
					time.Sleep(time.Millisecond)
				}
				isolate(c, asker)
				fill(a, 0, 600)
				c.Rounds(int(4 * shortRetention / c.Config.Round))
				c.Await("the rest to agree", 3*sim.ConvergeRounds, func() bool { return c.Level(a, b) })
				if keeper.PowerCut(); s.removed {
					c.Await("the removal", sim.ConvergeRounds, remove(c, a, keeper, true))
				}
				for _, m := range []*sim.Member{a, b} {
					if s.pruned {
						m.Backup() // which flushes
						c.Must(m.Node().Replica().Heads().Prune(time.Now().Add(time.Hour)))
						c.Rounds(2)
						m.Backup()
						restart(c, m)
					} else if m == a {
						loseHashes(c, m)
					}
				}
				b.PowerCut()
				if s.removed {
					c.Await("the removal", 3*sim.ConvergeRounds, remove(c, a, b, true))
				}
				away.PowerCut()
				if c.Heal(); s.removed {
					c.Await("the wait", 3*sim.ConvergeRounds, func() bool { return has(asker, "hashes_awaited") })
					c.Must(asker.Node().Excuse([]string{away.Name}))
				}
				c.Await("the asker to catch up", 3*sim.ConvergeRounds, func() bool { return c.Level(a, asker) })
				check(c, s.expired || asker.Status().Repair.StateDeltas > 0, "it needed no state delta")
			})
		})
	}
}
