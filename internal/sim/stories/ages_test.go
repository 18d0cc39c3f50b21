package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

var agesHistories = flag.Uint64("ages", 4, "play so many histories of a repair from an old copy")

// A member that has been away gives the only copy of some damaged blocks. The two that hold every edit say at the end whether that was right.
func TestARepairFromAnOldCopyAgreesWithTheMembersThatHadEveryEdit(t *testing.T) {
	t.Parallel()
	keys := []string{key(100), key(500), key(900), key(1300), key(1700), key(2100), key(2500)}
	for seed := range *agesHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
				random, writers, damaged, late := rand.New(rand.NewPCG(seed, 1)), c.Members[:3], c.Members[0], c.Members[3]
				fill(damaged, 0, stocked)
				forgetLogs(c, c.Members...)
				const steps = 30
				lateLeaves := random.IntN(steps)
				for step := range steps {
					if step == lateLeaves {
						c.Must(late.Stop())
					}
					stepAtRandom(c, random, writers, keys)
				}
				c.Heal()
				fill(writers[random.IntN(2)], stocked, stocked/2)
				c.Converge(writers...)
				c.Rounds(10)
				c.Partition(damaged, late)
				restart(c, damaged)
				for _, k := range keys {
					rotBlocks(c, damaged, func(from, to []byte) bool {
						return "r" <= string(from) && string(from) <= "r"+k && "r"+k < string(to) && string(to) < "r"+key(stocked)
					})
				}
				scrub(c, damaged)
				before := len(damaged.Node().Damaged())
				late.Start()
				c.Rounds(30)
				t.Logf("%d holes of %d are left", len(damaged.Node().Damaged()), before)
				c.Heal()
				c.Await("the repair", 2*sim.ConvergeRounds, every(c.Members, sound))
				c.Converge()
			})
		})
	}
}

// stepAtRandom often writes at one member with another's context, so that a cut leaves bans.
func stepAtRandom(c *sim.Cluster, random *rand.Rand, members []*sim.Member, keys []string) {
	at, from, key := members[random.IntN(len(members))], members[random.IntN(len(members))], keys[random.IntN(len(keys))]
	switch random.IntN(10) {
	case 0:
		c.Repartition(at)
	case 1, 2:
		c.Heal()
		c.Rounds(random.IntN(8))
	case 3:
		c.Must(members[0].Node().Replica().Store().Flush(c.T.Context()))
	case 4:
		c.Must(members[0].Node().Replica().Store().Compact(c.T.Context()))
	case 5:
		at.Put(key, "beside", causal.Context{})
	case 6:
		at.Put(key, "over", from.Get(key).Context)
	default:
		at.Delete(key, from.Get(key).Context)
	}
}
