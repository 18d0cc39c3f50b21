package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestALargeSalvageHasASecondCopyUntilItHasSpread(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		b := c.Members[1]
		req := largeSalvage(c)
		isolate(c, b)
		b.Put(key(0), "before", causal.Context{})
		b.SalvageAs(req)
		b.Put(key(0), "after", b.Get(key(0)).Context) // which must be replayed after the salvage's edits
		c.Rounds(5)
		c.Must(b.Stop())
		rotBlocks(c, b, func(from, to []byte) bool { return from[0] == 'r' && string(to) > "r"+key(0) })
		b.Start()
		scrub(c, b)
		c.Heal()
		staySound(c, []*sim.Member{c.Members[0], c.Members[2]}, "the repair", func() bool { return sound(b) && c.Level() })
		check(c, b.Status().Damage.RepairedParts > 0, "it has met no damage")
		wantSalvaged(c, c.Members...)
		for _, m := range c.Members {
			m.Want(key(0), "after")
		}
		c.Await("the second copy to go", 10, func() bool { return len(b.Disk.Files("/unsent-")) == 0 })
	})
}

// The edits have left the log, since another member had them. That one then loses its disk.
func TestASalvageListsWhatOnlyAStoreWithNoManifestHas(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		const records = 3000
		a, b, away := abc(c)
		a.Put("common", "x", causal.Context{})
		settle(c)
		isolate(c, away)
		away.Delete("common", away.Get("common").Context)
		a.Put(wagon, "replaced", causal.Context{})
		fill(a, 0, records/2)
		a.Put(wagon, "kept", a.Get(wagon).Context)
		fill(a, records/2, records/2)
		c.Converge(a, b)
		c.Await("the log to keep to its limit", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
		b.Wipe()
		c.Must(a.Stop())
		damageStore(c, a)
		c.Heal()
		a.Start()
		b.Start()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		check(c, len(a.Items()) < records, "nothing was lost")
		a.Import(a.Salvage())
		c.Converge()
		away.Want("common")
		away.Want(wagon, "kept")
		check(c, len(away.Items()) == records+1, "%d records are back", len(away.Items()))
	})
}
