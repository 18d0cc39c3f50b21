package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// In these stories a member takes a context of a lost life, and has no hash with which to tell (R35).

// salvageEscrow plays the operator at a member that says writes_in_escrow, and returns what is listed.
func salvageEscrow(c *sim.Cluster, m *sim.Member) *sim.Salvaged {
	c.T.Helper()
	c.Await("the condition", sim.ConvergeRounds, func() bool { return has(m, "writes_in_escrow") })
	check(c, m.Node().Ready(), "%s has stopped serving", m)
	got := m.Salvage()
	deleteEscrows(c, m)
	c.Await("the condition to end", 3, func() bool { return !has(m, "writes_in_escrow") })
	return got
}

// The peer has neither life's writes when it takes the context.
func TestAContextOfALostLifeLosesNothingThatArrivesLater(t *testing.T) {
	t.Parallel()
	type scene struct {
		more int // writes of the second life
		then func(c *sim.Cluster, a, b *sim.Member)
	}
	powerCut := func(_ *sim.Cluster, a, _ *sim.Member) { a.PowerCut(); a.Start() }
	byStateDelta := func(c *sim.Cluster, a, b *sim.Member) {
		for range 3 { // each drops the version that has the citation
			b.Put(wagon, "tablet", b.Get(wagon).Context)
		}
		fill(b, 0, 600)
		b.ShedOwnEdits()
	}
	for name, s := range map[string]scene{
		"the second life is shorter":         {},
		"the second life is longer":          {more: 30},
		"it is shorter, and has restarted":   {then: powerCut},
		"it is longer, and has restarted":    {30, powerCut},
		"the ban comes by a state delta":     {then: byStateDelta},
		"it is longer, and by a state delta": {30, byStateDelta},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, KeepChanges: time.Hour}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				snapshot := commonPast(c)
				isolate(c, a)
				life{"first", 0, 100}.play(a)
				b.Put(wagon, "tablet", a.Put(wagon, "again", a.Get(wagon).Context))
				a.Revert(snapshot)
				a.Put(wagon, "second", causal.Context{})
				if fill(a, 1000, s.more); s.then != nil {
					s.then(c, a, b)
				}
				mend(c)
				restart(c, a)
				got := salvageEscrow(c, a)
				check(c, len(got.Lines) == 1, "it lists %v", got.Lines)
				a.Import(got)
				c.Converge()
				b.Want(wagon, "tablet", "second")
			})
		})
	}
}

// The member that takes the contexts has the second life, which is stable, and keeps none of its hashes.
func TestAContextOfALostLifeLosesNothingAtAMemberThatKeepsNoHashes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		a := c.Members[0]
		_, others := keepersOf(c, a)
		snapshot := commonPast(c)
		isolate(c, a)
		life{"first", 0, 100}.play(a)
		a.Patch("axle", `{"wear":"first"}`, causal.Context{})
		value, counted, field := a.Get(wagon).Context, a.Doc(wagon).Context, a.Doc("axle").Context
		a.Revert(snapshot)
		life{"second", 0, 20}.play(a)
		a.Patch("axle", `{"wear":"second","by":"Ann"}`, causal.Context{})
		fill(a, 0, 30)
		mend(c)
		others[0].Delete(wagon, value)
		others[0].Patch(wagon, `{"km":5}`, counted)
		others[0].Patch("axle", `{"wear":"tablet"}`, field)
		c.Converge()
		got := salvageEscrow(c, a)
		check(c, slices.Equal(got.Values(wagon), []string{"second", `{"km":1020}`}), "it lists %q", got.Values(wagon))
		check(c, slices.Equal(got.Values("axle"), []string{`{"by":"Ann","wear":"second"}`}), "it lists %q", got.Values("axle"))
	})
}

// No dot is used twice, so nobody is troubled.
func TestAContextThatIsCarriedAcrossACutLeavesNoEscrow(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(c *sim.Cluster, a *sim.Member, backup []byte){
		"nothing befalls its issuer": func(*sim.Cluster, *sim.Member, []byte) {},
		"its issuer restarts":        func(_ *sim.Cluster, a *sim.Member, _ []byte) { a.PowerCut(); a.Start() },
		"its issuer is restored":     func(_ *sim.Cluster, a *sim.Member, backup []byte) { a.Restore(backup); a.Start() },
		"its issuer is wiped":        func(_ *sim.Cluster, a *sim.Member, _ []byte) { a.Wipe(); a.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				settle(c)
				isolate(c, a)
				a.Put(wagon, "old", causal.Context{})
				backup := a.Backup()
				b.Put(wagon, "tablet", a.Put(wagon, "new", a.Get(wagon).Context))
				befall(c, a, backup)
				mend(c)
				a.Want(wagon, "tablet")
				check(c, !slices.ContainsFunc(c.Members, inEscrow), "a member keeps an escrow")
			})
		})
	}
}

func TestOnlyACarriedContextIsCitedAndOnlyAtLevel4(t *testing.T) {
	t.Parallel()
	for _, level := range []int{format.Previous, format.Current} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2, Level: level}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				cites := func(m *sim.Member) bool { return len(causal.CitationsIn(m.Get(wagon).Siblings[0].Author)) > 0 }
				isolate(c, a)
				seen := a.Put(wagon, "new", a.Put(wagon, "old", causal.Context{}))
				b.Put(wagon, "tablet", seen)
				check(c, !cites(a) && cites(b) == (level == format.Current), "the wrong writes have citations")
				mend(c)
				b.Put(wagon, "later", b.Get(wagon).Context)
				check(c, !cites(b), "a stable version's citations are inherited")
			})
		})
	}
}

// A read at the peer passes the lost life's ban on, before the machine has heard of the write that cites it.
func TestABanOfALostLifeThatAReadPassesOnRemovesNothingAtTheMachine(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		snapshot := commonPast(c)
		isolate(c, a)
		life{"first", 0, 100}.play(a)
		answer := b.Put(wagon, "tablet", a.Put(wagon, "again", a.Get(wagon).Context))
		a.Revert(snapshot)
		a.Put(wagon, "second", causal.Context{})
		for _, seen := range []causal.Context{b.Get(wagon).Context, answer} {
			op := replica.Op{Key: wagon, Delete: true, Context: causaltest.Carried(seen)}
			wantError(c, "a delete at the machine", tryOp(c, a, op), replica.ErrOtherLife)
		}
	})
}

// The machine's disk holds the life that the context has seen, so only a holder of the other can tell.
func TestAContextThatIsCarriedToAHolderOfTheOtherBranchLosesNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, left, right := abc(c)
		var seen causal.Context
		twoHalvesOf(c, [2][]*sim.Member{{left}, {right}}, func(life int) {
			fill(a, 0, 30*life) // so that the second's head is one that left has yet to reach
			seen = a.Put(wagon, []string{"first", "second"}[life], a.Get(wagon).Context)
		})
		a.Start()
		left.Put(wagon, "tablet", seen)
		left.Want(wagon, "tablet")
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		got := c.Salvage(left, a, right)
		check(c, slices.Contains(got.Values(wagon), "first"), "it lists %q", got.Values(wagon))
	})
}
