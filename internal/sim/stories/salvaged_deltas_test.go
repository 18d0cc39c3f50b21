package stories

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// In these stories a salvage goes as a state delta, so no log has its edits, and something else happens before it has spread.

const salvagedKeys = 300

// largeSalvage returns the second member's request to salvage some puts and a delete. It waits for no member that is out of reach.
func largeSalvage(c *sim.Cluster) node.SalvageRequest {
	c.Members[0].Put(wagon, "deleted", causal.Context{})
	req := c.Members[1].Bring(strand(c, func(a *sim.Member) { fill(a, 0, salvagedKeys); deleteWagon(a) }))
	req.BatchBytes, req.Force = 1, true
	return req
}

func wantSalvaged(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	c.Converge(members...)
	for _, m := range members {
		m.Want(wagon)
		for i := 1; i < salvagedKeys; i++ {
			check(c, len(m.Values(key(i))) == 1, "%s shows %q for %s", m, m.Values(key(i)), key(i))
		}
	}
}

func TestALargeSalvageThatHasNotSpreadIsUnsentAndOutlivesTrouble(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*sim.Cluster, *sim.Member){
		"a power cut": func(_ *sim.Cluster, m *sim.Member) { m.PowerCut(); m.Start() },
		"a full disk": func(_ *sim.Cluster, m *sim.Member) { m.Disk.SetCapacity(m.Disk.Used()) },
		"a read-only disk": func(c *sim.Cluster, m *sim.Member) {
			c.Must(m.Stop())
			m.Disk.SetReadOnly(true)
			m.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, at, other := abc(c)
				req := largeSalvage(c)
				isolate(c, at)
				at.SalvageAs(req)
				c.Rounds(2)
				wantUnsent(c, at, "after the salvage", salvagedKeys, salvagedKeys+10)
				at.Put(key(0), "later", at.Get(key(0)).Context)
				trouble(c, at)
				c.Rounds(3)
				c.Heal()
				c.Await("the later write", 3*sim.ConvergeRounds, func() bool { return len(a.Values(key(0))) > 0 && a.Values(key(0))[0] == "later" })
				wantSalvaged(c, a, other)
			})
		})
	}
}

func TestAMemberThatLeavesHandsOverItsLargeSalvage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, at, other := abc(c)
		req := largeSalvage(c)
		isolate(c, at)
		at.SalvageAs(req)
		c.Heal()
		c.Await("the removal", 3*sim.ConvergeRounds, remove(c, a, at, false))
		at.PowerCut()
		wantSalvaged(c, a, other)
	})
}

func TestALargeSalvageIsInstalledWhileAStateDeltaIsOnItsWayIn(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, at, other := abc(c)
				var release func()
				_, err := at.TrySalvage(largeSalvage(c), func(p salvage.Progress) error {
					if p.Step == salvage.StepWriting && release == nil {
						isolate(c, at)
						fill(a, salvagedKeys, stocked)
						a.Put(key(0), "concurrent", causal.Context{})
						c.Converge(a, other)
						c.Rounds(10)
						release = at.Disk.HangSyncs("/" + replica.IncomingDir + "/000000")
						c.Heal()
						c.Await("the state delta", sim.ConvergeRounds, at.Node().Replica().Staging)
						c.Rounds(2)
					}
					return nil
				})
				c.Must(err)
				check(c, at.Node().Replica().Staging(), "the story needs a state delta that has not been installed")
				if release(); crashes {
					at.PowerCut()
					at.Start()
				}
				wantSalvaged(c, c.Members...)
				check(c, len(other.Values(key(0))) == 2, "the concurrent write has left %q", other.Values(key(0)))
			})
		})
	}
}

func TestALargeSalvageLeavesAGapInEveryFeedAndIsNotRepeatedOnceItsOriginHasGone(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, at, _ := abc(c)
		req, before := largeSalvage(c), at.Clock()
		positions := map[*sim.Member]replica.FeedPage{}
		for _, m := range c.Members {
			page, err := changes(m, replica.FeedQuery{Now: true})
			c.Must(err)
			positions[m] = page
		}
		at.SalvageAs(req)
		wantSalvaged(c, c.Members...)
		for m, page := range positions {
			var err error
			for range 5 {
				if page, err = changes(m, replica.FeedQuery{After: page.Next}); err != nil {
					break
				}
			}
			check(c, errors.Is(err, replica.ErrPositionGone), "the feed of %s gives %v", m, err)
		}
		origin := a.Get(key(0)).Siblings[0].Dot.Origin
		check(c, before[origin] == 0, "the salvage has used an old origin")
		a.Delete(key(0), a.Get(key(0)).Context)
		age(c, at, 4)
		awaitSweep(c, origin, c.Members...)
		wantReport(c, at.SalvageAs(req), 0, 0)
		wantSalvaged(c, c.Members...)
		a.Want(key(0))
	})
}
