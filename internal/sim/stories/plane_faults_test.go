package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

var planeSeeds = flag.Uint64("plane-seeds", 1, "how many clusters shrink out of a plane and grow into one again")

// While it is split, one side's roster is too small for a plane and the other's is not. A third of the members cannot be called.
func TestSidesThatDisagreeAboutThePlaneMeetThoughTheirLinksReturnOneByOne(t *testing.T) {
	t.Parallel()
	for seed := range *planeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 57, Memory: tinyMemory}, func(c *sim.Cluster) {
				dice, all := rand.New(rand.NewPCG(seed, 0)), slices.Clone(c.Members)
				c.Converge()
				dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				for i := 2; i < len(all); i += 3 {
					c.Net.SetUncallable(all[i], true)
				}
				c.Net.ShareUplink(all[3], c.Members, 64<<10)
				gone, few := all[0], 4+dice.IntN(24)
				away, stayed := slices.Clone(all[1:few]), slices.Clone(all[few:])
				gone.PowerCut()
				c.Partition(away...)
				_, err := away[0].Node().RemoveMember(c.T.Context(), gone.Name, true)
				c.Must(err)
				c.Rounds(10)
				fill(away[0], 0, 2500)
				fill(stayed[0], 2500, 2500)
				for i, m := range all[1:] {
					m.Put(key(5000+i), "v", causal.Context{})
				}
				c.Rounds(10)
				for _, path := range dice.Perm(len(away) * len(stayed)) {
					c.Net.Mend(away[path%len(away)], stayed[path/len(away)])
					time.Sleep(10 * time.Second / time.Duration(len(away)*len(stayed)))
				}
				shrunk := c.Converge(all[1:]...)
				all[0] = c.Join(away[0])
				grown := c.Converge(all...)
				c.Rounds(15)
				away[0].Put(wagon, "last", causal.Context{})
				c.Await("an edit to be pushed to all", 1, every(all, func(m *sim.Member) bool { return len(m.Values(wagon)) == 1 }))
				check(c, len(all[0].Items()) == 5057, "the new member has %d records", len(all[0].Items()))
				t.Logf("with %d away, they agreed after %.1f and %.1f rounds", len(away), shrunk, grown)
			})
		})
	}
}
