//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// What it has forgotten was damaged and recovered meanwhile, so no peer's clock is ahead on its run.
func TestAResumedMemberReusesNoDotThatACopyCarries(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		afterTheDamage := a.Put("first", "x", nil)[0].Dot
		afterTheDamage.Counter += 2
		copied := causal.Batch{
			First: causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1}, Of: afterTheDamage,
			Edits: []causal.Edit{{Key: wagon, Value: []byte("before")}},
		}
		_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{copied.Append(nil)})
		c.Must(err)
		c.Converge()
		seen := a.Put(wagon, "soon replaced", nil)
		a.Put(wagon, "after", seen)
		a.Want(wagon, "before", "after")
		c.Converge()
		b.Want(wagon, "before", "after")
	})
}

// The other life's next moment is made up: it has the next position, and an earlier stamp than this life gives that.
func TestAResumedMemberRefusesASessionOfItsOtherLifeThoughItsLogIsAsLong(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){
		"at once":           func(*sim.Cluster, *sim.Member) {},
		"as it runs":        func(_ *sim.Cluster, a *sim.Member) { fill(a, 10, 300) },
		"after a restart":   func(c *sim.Cluster, a *sim.Member) { c.Must(a.Stop()); a.Start(); fill(a, 10, 300) },
		"after a power cut": func(_ *sim.Cluster, a *sim.Member) { a.PowerCut(); a.Start(); fill(a, 10, 300) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				lost := resumed(c, a, b)
				c.Rounds(1)
				var own replica.Session
				for i := range 3 {
					a.Put(key(i), "x", nil)
					var err error
					own, err = tryRead(c, a, own)
					c.Must(err)
				}
				check(c, own.Position > lost.Position, "its log is not as long")
				befall(c, a)
				_, err := tryRead(c, a, own)
				c.Must(err)
				_, err = tryRead(c, a, lost)
				wantError(c, "a read that would miss the client's own write", err, node.ErrSyncing)
			})
		})
	}
}
