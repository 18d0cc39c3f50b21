package stories

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// Both lives give one dot to one key. The removal is handed to late as a link would push it, ahead of the version that it waits for.
func TestAnEditThatReplacedAWriteOfOneLifeLeavesTheOthersWrite(t *testing.T) {
	t.Parallel()
	for _, s := range []struct{ patched, secondKept bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, left, right, late := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				twoHalvesOf(c, [2][]*sim.Member{{left}, {right}}, func(i int) {
					if name := []string{"first", "second"}[i]; s.patched {
						a.Patch("axle", fmt.Sprintf(`{"by":"Ann","wear":%q}`, name), causal.Context{})
					} else {
						a.Put("axle", name, causal.Context{})
					}
				})
				log, want := left.Node().Replica().Log(), "second"
				cursor := log.From(log.Head() + 1)
				if s.patched { // which cuts one field, and so names no stamp
					left.Patch("axle", `{"wear":"over the first"}`, left.Doc("axle").Context)
					want = `{"by":"Ann","wear":"second"}`
				} else {
					left.Put("axle", "over the first", left.Get("axle").Context)
				}
				entries, err := cursor.Next()
				c.Must(err)
				_, err = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch})
				c.Must(err)
				c.Net.Mend(late, right)
				c.Net.Mend(a, right)
				a.Start()
				c.Rounds(2 * sim.ConvergeRounds)
				for _, m := range c.Members {
					m.Backup() // which flushes, so that the salvage takes no record from a log
				}
				c.Heal()
				c.Rounds(sim.ConvergeRounds)
				var got *sim.Salvaged
				if s.secondKept {
					got = c.Salvage(right, left)
				} else {
					got = c.Salvage(left, a, right, late)
				}
				check(c, slices.Contains(got.Values("axle"), want), "the second life's write is not among %q", got.Values("axle"))
			})
		})
	}
}

// The member at which the edit crosses finds the fork either before or after that. Its log then turns over.
func TestAWriteThatACrossingEditDropsOutlastsTheLog(t *testing.T) {
	t.Parallel()
	for _, foundFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("the fork is found first: ", foundFirst), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
				a, left, right := c.Members[0], c.Members[1], c.Members[2]
				var forked causal.Dot
				twoHalvesOf(c, [2][]*sim.Member{{left}, {right}}, func(i int) {
					a.Put("axle", []string{"first", "second"}[i], causal.Context{})
					forked = a.Get("axle").Siblings[0].Dot
					c.Rounds(1) // so that the two lives' stamps differ
				})
				log := left.Node().Replica().Log()
				cursor := log.From(log.Head() + 1)
				left.Put("axle", "over the first", left.Get("axle").Context)
				entries, err := cursor.Next()
				c.Must(err)
				cross := func() {
					_, err = right.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch})
					c.Must(err)
				}
				if !foundFirst {
					cross()
				}
				c.Net.Mend(left, right)
				c.Rounds(sim.ConvergeRounds)
				for i := range 400 {
					right.Put(key(i), fmt.Sprint("pad ", i), causal.Context{})
				}
				check(c, !right.Node().Replica().Log().Holds(forked), "the log has not turned over")
				if foundFirst {
					cross()
				}
				c.Rounds(sim.ConvergeRounds)
				right.Want("axle", "over the first")
				got, err := right.TrySalvage(node.SalvageRequest{DryRun: true}, nil)
				c.Must(err)
				listed := got.Values("axle")
				check(c, slices.Equal(listed, []string{"second"}), "the salvage lists %q", listed)
			})
		})
	}
}
