package stories

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

const photo = "wagon/7/photo"

func incompressible(bytes int) string {
	b := make([]byte, bytes)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return string(b)
}

// pileUp has each member write to one key as much as it may, before it hears of the others.
func pileUp(c *sim.Cluster, each, bytes int) {
	for _, m := range c.Members {
		c.Partition(m)
	}
	for _, m := range c.Members {
		for range each {
			m.Put(photo, incompressible(bytes), causal.Context{})
		}
		_, err := tryWrite(c, m, photo)
		wantError(c, "one more", err, replica.ErrTooManySiblings)
	}
	c.Heal()
	c.Converge()
}

func TestEveryDepotFillsOneKeyAndNothingElseSuffers(t *testing.T) {
	t.Parallel()
	const each, bytes = 4, 200 << 10
	sim.Run(t, sim.Config{Members: 4, MaxSiblings: each, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
		a, b, wiped := abc(c)
		fill(a, 0, 100)
		c.Converge()
		pileUp(c, each, bytes)

		backup := b.Backup()
		wiped.PowerCut()
		wiped.Wipe()
		wiped.Start()
		c.Must(b.Stop())
		b.Restore(backup)
		b.Start()
		c.Converge()
		for _, m := range c.Members {
			check(c, len(m.Values(photo)) == 4*each && len(m.Items()) == 101 && m.Status().Damage.Found == 0, "%s has %d of the values", m, len(m.Values(photo)))
		}

		a.Put(photo, "chosen", a.Get(photo).Context)
		c.Converge()
		wiped.Want(photo, "chosen")
	})
}

// Each member that takes the same write sees a replacement, and each adds a sibling.
func TestOneWriteSentToEveryDepotCannotGrowAKeyForEver(t *testing.T) {
	t.Parallel()
	const limit = 8
	for replaced, most := range map[int]int{1: limit + 2, 2: 3 * 2 * limit} {
		sim.Run(t, sim.Config{Members: 3, MaxSiblings: limit}, func(c *sim.Cluster) {
			a := c.Members[0]
			for range limit / 2 {
				a.Put(photo, "first", causal.Context{})
			}
			for i := range 100 {
				c.Converge()
				var seen causal.Context
				for n, all := 0, a.Get(photo).Siblings; n < replaced; n++ {
					seen.Seen = seen.Seen.Union(causal.DotSet{causal.Only(all[(i+n)%len(all)].Dot)})
				}
				for _, m := range c.Members {
					c.Partition(m)
				}
				for _, m := range c.Members {
					_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: photo, Value: []byte("again"), Context: seen}}})
					check(c, err == nil || errors.Is(err, replica.ErrTooManySiblings), "%s answered: %v", m, err)
				}
				c.Heal()
			}
			c.Converge()
			values := a.Values(photo)
			check(c, len(values) > limit && len(values) <= most, "replacing %d at a time left %d siblings: %.50s", replaced, len(values), strings.Join(values, " "))
			a.Put(photo, "chosen", a.Get(photo).Context)
			a.Want(photo, "chosen")
		})
	}
}
