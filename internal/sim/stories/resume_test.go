package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// resumed leaves a cut off, as if its memory and disk had gone back to before its last
// write. Memory cannot go back here, so that write is made up, and given to b.
func resumed(c *sim.Cluster, a, b *sim.Member) (lost replica.Session) {
	next := a.Put("first", "x", causal.Context{}).Mark.Dot
	next.Counter++
	c.Converge()
	c.Partition(a)
	lost, _ = tryRead(c, a, replica.Session{})
	lost.Position++
	forgotten := causal.Batch{First: next, Edits: []causal.Edit{{Key: wagon, Value: []byte("before")}}}
	_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{forgotten.Append(nil)})
	c.Must(err)
	return lost
}

func TestAResumedMemberThatIsGivenAnySignReusesNoDot(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]func(*sim.Cluster, *sim.Member, replica.Session){
		"its wall clock jumps": func(_ *sim.Cluster, a *sim.Member, _ replica.Session) { a.Suspend(time.Hour) },
		"a peer is ahead": func(c *sim.Cluster, _ *sim.Member, _ replica.Session) {
			c.Heal()
			c.Converge()
		},
		"a session is ahead": func(c *sim.Cluster, a *sim.Member, lost replica.Session) {
			origin := a.Node().Replica().Origin()
			_, err := tryRead(c, a, lost)
			wantError(c, "the read", err, node.ErrSyncing)
			check(c, a.Node().Replica().Origin() != origin, "it kept its origin, and the peer that it finds may lack the write too")
			c.Heal()
			c.Converge()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				sign(c, a, resumed(c, a, b))
				a.Put(wagon, "after", causal.Context{})
				c.Heal()
				c.Converge()
				a.Want(wagon, "before", "after")
			})
		})
	}
}

func TestAClockThatKeepsJumpingStopsNothingAndAddsFewOrigins(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		var seen causal.Context
		var session replica.Session
		for range 100 {
			a.Suspend(time.Minute)
			seen = a.Put(wagon, "x", seen)
			var err error
			session, err = tryRead(c, a, session)
			c.Must(err)
			c.Sleep(c.Config.Round / 10)
		}
		a.PowerCut()
		a.Start()
		_, err := tryRead(c, a, session)
		c.Must(err)
		c.Converge()
		b.Want(wagon, "x")
		check(c, len(b.Clock()) <= 20, "every clock now has %d entries", len(b.Clock()))
	})
}

// The twin's edits are made up, since one address has only one node here.
func TestATwinLeftRunningAddsNoOriginButItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		twin := replica.DrawOrigin(a.ID)
		for i := range uint64(20) {
			edit := causal.Batch{First: causal.Dot{Origin: twin, Counter: i + 1}, Edits: []causal.Edit{{Key: key(int(i)), Value: []byte("x")}}}
			_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{edit.Append(nil)})
			c.Must(err)
			c.Converge()
		}
		check(c, len(b.Clock()) == 1, "every clock now has %d entries", len(b.Clock()))
	})
}
