package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// damageAfterADelete cuts off a and some members with empty disks, damages a's
// store, and lets it find out. One of a's edits has been deleted at b.
func damageAfterADelete(c *sim.Cluster, a, b *sim.Member, emptied ...*sim.Member) {
	fill(b, 0, 1000)
	settle(c)
	c.Rounds(10)
	fill(a, 0, 1)
	c.Converge()
	erase(b, 0, 1)
	c.Converge()
	c.Partition(append(emptied, a)...)
	a.Put(wagon, "only here", causal.Context{})
	a.PowerCut()
	damageStore(c, a)
	for _, m := range emptied {
		m.Wipe()
	}
	startAndMeetDamage(c, a)
}

// healAfterADelete ends what damageAfterADelete began.
func healAfterADelete(c *sim.Cluster, b *sim.Member) {
	c.Heal()
	c.Await("its edit to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	c.Converge()
	check(c, len(b.Values(key(0))) == 0, "a deleted record came back")
	b.Want(wagon, "only here")
}

// Only a peer can tell which of the recovered edits have already spread, and been deleted.
func TestStaleDataAcceptedOnADamagedStoreResurrectsNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		damageAfterADelete(c, a, b)
		for _, a.Options.AcceptStaleData = range []bool{true, false} {
			c.Must(a.Stop())
			a.Start()
			c.Await("it to answer with no link", 3, a.Node().Ready)
		}
		healAfterADelete(c, b)
	})
}

func TestEditRecoveryResurrectsNothingWhoeverIsInReach(t *testing.T) {
	t.Parallel()
	answerThenHeal := func(c *sim.Cluster, a, b *sim.Member, emptied ...*sim.Member) {
		damageAfterADelete(c, a, b, emptied...)
		c.Must(a.Stop())
		for _, m := range append(emptied, a) {
			m.Options.AcceptStaleData = true
			m.Start()
		}
		c.Await("it to answer", 6, a.Node().Ready)
		c.Rounds(8)
		healAfterADelete(c, b)
	}
	t.Run("nobody, and the emptied store knows of no other member", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			b := c.Join(a)
			c.Await("the new member to be ready", sim.ConvergeRounds, b.Node().Ready)
			answerThenHeal(c, a, b)
		})
	})
	t.Run("another empty disk", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			answerThenHeal(c, a, b, other)
		})
	})
}

func TestStaleDataIsAcceptedByTheStartThatFindsTheDamage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		fill(a, 0, 50)
		a.PowerCut()
		damageLog(c, a)
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
	})
}

// strandTwo has a, which is cut off, write two keys after some edits that are then damaged.
func strandTwo(c *sim.Cluster, a *sim.Member, spread func()) (deleted, overwritten causal.Context) {
	fill(a, 0, 50)
	deleted, overwritten = a.Put(wagon, "x", causal.Context{}), a.Put("overwritten", "x", causal.Context{})
	a.Put("kept", "x", causal.Context{})
	spread()
	a.PowerCut()
	damageLog(c, a)
	return deleted, overwritten
}

func wantOnlyTheLaterWrites(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	m.Want(wagon)
	m.Want("overwritten", "y")
	m.Want("kept", "x")
}

// goOnWithout waits until a has recovered its edits and holder has expired, and then tells a to answer without what that holds (R16).
func goOnWithout(c *sim.Cluster, holder, a, other *sim.Member) {
	c.T.Helper()
	c.Await("the edit recovery, and the holder's expiry", 100, func() bool { return len(other.Values("kept")) > 0 && hasExpired(holder, a, other) })
	override(c, a)
	c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
}

// always looks a hundred times a round at each member that answers.
func always(c *sim.Cluster, rounds int, look func(*sim.Member)) {
	for end := time.Now().Add(time.Duration(rounds) * c.Config.Round); time.Now().Before(end); c.Sleep(c.Config.Round / 100) {
		for _, m := range c.Up() {
			if m.Node().Ready() {
				look(m)
			}
		}
	}
}

// neverAfter checks that no member shows x once it has the write that replaced it.
func neverAfter(c *sim.Cluster, replacers map[string]causal.Context) {
	always(c, sim.ConvergeRounds, func(m *sim.Member) {
		for key, replacer := range replacers {
			check(c, !m.Clock().Covers(replacer.Mark.Dot) || !slices.Contains(m.Values(key), "x"), "%s shows %s as it was before it was replaced", m, key)
		}
	})
	settle(c)
	wantOnlyTheLaterWrites(c, c.Members[0])
}

// copyBehindTheBackOf has a's edits reach only holder, which then expires, so that a copies them.
func copyBehindTheBackOf(c *sim.Cluster, holder, a, other *sim.Member) (deleted, overwritten causal.Context) {
	c.Partition(other)
	deleted, overwritten = strandTwo(c, a, func() { c.Converge(a, holder) })
	c.Partition(holder)
	c.Net.Mend(a, other)
	a.Start()
	goOnWithout(c, holder, a, other)
	c.Converge(a, other)
	return deleted, overwritten
}
