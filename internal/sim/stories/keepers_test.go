package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/sim"
)

func TestAStateDeltaWaitsForNoKeeper(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ pruned, removed, expired, fifth bool }{
		"the hashes were pruned": {pruned: true}, "the keeper was removed": {removed: true}, "the asker has expired": {expired: true},
		"the hashes were pruned, and a fifth member is away": {pruned: true, fifth: true},
		"the keeper was removed, and a fifth member is away": {removed: true, fifth: true},
		"the asker has expired, and a fifth member is away":  {expired: true, fifth: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := sim.Config{Members: 4, LogLimit: tinyLog}
			if s.fifth {
				config.Members++
			}
			if s.expired {
				config.Retention = 3 * shortRetention
			}
			sim.Run(t, config, func(c *sim.Cluster) {
				a, b, asker, keeper := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				away := c.Members[config.Members-1] // among four, that is the keeper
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
				c.Heal()
				c.Await("the asker to catch up", 3*sim.ConvergeRounds, func() bool { return c.Level(a, asker) })
				check(c, s.expired || asker.Status().Repair.StateDeltas > 0, "it needed no state delta")
			})
		})
	}
}

// The asker and the one member with the hashes are both behind NAT, so neither can call the other.
func TestAKeeperThatCannotBeCalledIsAskedThroughOthers(t *testing.T) {
	t.Parallel()
	for name, forked := range map[string]bool{"one branch": false, "two branches": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, sender, asker, keeper := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				away := c.Members[4] // so that the asker's head does not become stable
				if forked {
					twoHalves(c, [2]life{{"first", 0, 100}, {"second", 600, 20}}, [2][]*sim.Member{{asker}, {sender, keeper}})
					away.PowerCut()
				} else {
					c.Converge()
					away.PowerCut()
					a.Put("first", "x", causal.Context{})
					c.Converge(a, asker)
					isolate(c, asker)
					c.Converge(a, sender, keeper)
					fill(a, 0, 600)
					c.Converge(a, sender, keeper)
					a.PowerCut()
				}
				c.Net.Mend(sender, keeper)
				c.Await("the removal", 3*sim.ConvergeRounds, remove(c, sender, a, true))
				c.Await("the keeper to know", sim.ConvergeRounds, func() bool { return c.Level(sender, keeper) })
				loseHashes(c, sender)
				c.Rounds(sim.ConvergeRounds)
				c.Net.SetUncallable(asker, true)
				c.Net.SetUncallable(keeper, true)
				c.Heal()
				c.Await("the keeper's verdict", 3*sim.ConvergeRounds, func() bool {
					return c.Level(sender, asker) || has(asker, "dots_used_twice")
				})
				check(c, c.Level(sender, asker) != forked, "the asker has taken %d state deltas", asker.Status().Repair.StateDeltas)
				check(c, len(asker.Values("first")) == 1, "it has lost its write")
			})
		})
	}
}

// Among nine members neither end keeps a's hashes. One that does is in reach through the sender.
func TestAKeeperInReachIsAskedThoughNeitherEndKeepsTheHashes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9, LogLimit: tinyLog}, func(c *sim.Cluster) {
		keepers, others := keepersOf(c, c.Members[0])
		asker, sender, keeper := others[0], others[1], keepers[0]
		twoHalves(c, [2]life{{"first", 0, 100}, {"second", 600, 20}}, [2][]*sim.Member{{asker}, {sender, keeper}})
		c.Net.Mend(sender, keeper)
		c.Rounds(sim.ConvergeRounds)
		c.Net.Mend(asker, sender)
		c.Rounds(3 * sim.ConvergeRounds)
		check(c, !c.Level(asker, sender), "a state delta has joined the two branches")
	})
}

// keepersOf parts the other members of a large cluster into those that keep one's hashes, and the rest.
func keepersOf(c *sim.Cluster, author *sim.Member) (keepers, others []*sim.Member) {
	var ids protocol.Members
	for _, m := range c.Members {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	ring := protocol.RingNeighbours(author.ID, ids, 1)
	for _, m := range c.Members {
		if slices.Contains(ring, m.ID) {
			keepers = append(keepers, m)
		} else if m != author {
			others = append(others, m)
		}
	}
	return keepers, others
}
