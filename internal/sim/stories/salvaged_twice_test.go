package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Each side deletes one of its own copies, and replaces one field, before the two meet.
func TestAFolderThatIsSalvagedByForceOnBothSidesOfACutIsEnteredOnce(t *testing.T) {
	t.Parallel()
	for _, batchBytes := range []int{0, 1} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			folder := strand(c, func(a *sim.Member) {
				for _, k := range []string{wagon, key(0), key(1)} {
					a.Put(k, "x", causal.Context{})
				}
				a.Patch(padStock, `{"f0":"old","f1":"old","kept":true,"pads":{"$inc":4}}`, causal.Context{})
			})
			isolate(c, c.Members[0])
			var seen []causal.Context
			for i, m := range c.Members {
				req := m.Bring(folder)
				req.Force, req.BatchBytes = true, batchBytes
				m.SalvageAs(req)
				m.Delete(key(i), m.Get(key(i)).Context)
				m.Patch(padStock, fmt.Sprintf(`{"f%d":"new"}`, i), m.Doc(padStock).Context)
				seen = append(seen, m.Get(wagon).Context)
			}
			c.Heal()
			c.Converge()
			c.Rounds(2)
			c.Converge()
			for _, m := range c.Members {
				m.Want(wagon, "x")
				m.Want(key(0))
				m.Want(key(1))
				m.WantDoc(padStock, `{"f0":"new","f1":"new","kept":true,"pads":4}`)
			}
			c.Members[0].Put(wagon, "y", seen[batchBytes])
			c.Members[0].Want(wagon, "y")
		})
	}
}

// The second folder has only bans of the first one's writes, which by then have new dots.
func TestALaterSalvageRemovesWhatItsFolderHadBanned(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		third.Put("notice", "x", causal.Context{})
		c.Converge()
		c.Partition(a)
		c.Partition(b)
		b.Delete(wagon, a.Put(wagon, "old", causal.Context{}))
		a.Patch(padStock, `{"shelf":"old","kept":true}`, causal.Context{})
		b.Patch(padStock, `{"shelf":null}`, a.Doc(padStock).Context)
		folders := []sim.Folder{a.SetAside(), b.SetAside()}
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		for _, folder := range folders {
			third.Salvage(folder)
		}
		third.Want(wagon)
		third.WantDoc(padStock, `{"kept":true}`)
	})
}

func TestAFolderThatHoldsALostSalvageDoublesNothing(t *testing.T) {
	t.Parallel()
	for name, inOneRun := range map[string]bool{"after the first folder": false, "with another such folder": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				first := strand(c, func(a *sim.Member) { a.Put(wagon, "x", causal.Context{}) })
				loseSalvage := func() sim.Folder {
					return strand(c, func(a *sim.Member) {
						req := a.Bring(first)
						req.Force = true
						a.SalvageAs(req)
					})
				}
				if second := loseSalvage(); inOneRun {
					a.Salvage(second, loseSalvage())
				} else {
					a.Salvage(first)
					a.Salvage(second)
				}
				c.Rounds(2)
				c.Converge()
				c.Members[1].Want(wagon, "x")
			})
		})
	}
}

// Each lost run copies the copies of the runs before it, and drops some as doubles, before its own folder is salvaged.
func TestChainedSalvagesLeaveOneCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				folders := []sim.Folder{strand(c, func(a *sim.Member) { a.Put(wagon, "x", causal.Context{}) })}
				salvage := func(m *sim.Member, folder int) { salvageByForce(c, m, folders[folder]) }
				for step := range 4 {
					folders = append(folders, strand(c, func(a *sim.Member) { salvage(a, random.IntN(len(folders))) }))
					salvage(c.Members[random.IntN(2)], random.IntN(step+1))
				}
				for _, folder := range random.Perm(len(folders)) {
					salvage(c.Members[1], folder)
				}
			})
		})
	}
}

// Each side copies the other's copy, and bans it. Neither may then drop its new copy for the sake of its old one.
func TestSalvagesOfEachOthersCopiesLeaveOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		first := strand(c, func(a *sim.Member) { a.Put(wagon, "x", causal.Context{}) })
		c.Partition(c.Members[:2]...)
		var folders []sim.Folder
		for side := range 2 {
			salvageByForce(c, c.Members[2*side], first)
			folders = append(folders, c.Members[2*side+1].SetAside())
		}
		for side := range 2 {
			salvageByForce(c, c.Members[2*side], folders[1-side])
		}
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Rounds(2)
		c.Converge()
		c.Members[1].Want(wagon, "x")
	})
}

// salvageByForce also gives the member time to drop its doubles.
func salvageByForce(c *sim.Cluster, m *sim.Member, folder sim.Folder) {
	req := m.Bring(folder)
	req.Force = true
	m.SalvageAs(req)
	c.Rounds(3)
	m.Want(wagon, "x")
}

// The crew's context gets the number of the one salvage, and must not pass for having heard of the other.
func TestSalvagesThatTookOneNumberEachRevokeTheOthersContexts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		var crews causal.Context
		folders := []sim.Folder{
			strand(c, func(*sim.Member) { crews = a.Patch(padStock, `{"shelf":"old"}`, causal.Context{}) }),
			strand(c, func(*sim.Member) { a.Put(wagon, "x", causal.Context{}) }),
		}
		isolate(c, a)
		for i, m := range c.Members {
			req := m.Bring(folders[i])
			req.Force = true
			m.SalvageAs(req)
		}
		crews = b.Patch(padStock, `{"checked":true}`, crews)
		c.Heal()
		c.Converge()
		op := replica.Op{Key: document.Prefix + padStock, Value: []byte(`{"shelf":null}`), Context: crews}
		if _, _, err := b.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}}); err != nil {
			b.Patch(padStock, string(op.Value), b.Doc(padStock).Context)
		}
		b.WantDoc(padStock, `{"checked":true}`)
	})
}

func TestSalvagesOfAnEarlierAndALaterFolderAcrossACutUndoNoDelete(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		settle(c)
		isolate(c, third)
		seen := a.Put(wagon, "x", causal.Context{})
		c.Await("the write to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Must(b.Stop())
		a.Delete(wagon, seen)
		salvageAcrossACut(c, []sim.Folder{a.SetAside(), b.SetAside()})
	})
}

// salvageAcrossACut salvages the folders of the first two members, each on its own side of a cut, and wants the wagon to stay deleted.
func salvageAcrossACut(c *sim.Cluster, folders []sim.Folder) {
	c.Heal()
	c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
	c.Converge()
	isolate(c, c.Members[1])
	for i, folder := range folders {
		req := c.Members[i].Bring(folder)
		req.Force = true
		c.Members[i].SalvageAs(req)
	}
	c.Heal()
	c.Converge()
	check(c, len(c.Members[2].Values(wagon)) == 0, "the deleted value is back")
}
