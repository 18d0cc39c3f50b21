package stories

import (
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

// Some edits reach one peer and leave their member's log. That peer loses its disk, and the member its store.
func TestASalvageEntersWhatFollowsEditsThatWereLostWithTwoDisks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		const card, stock = document.Prefix + "card", document.Prefix + "stock"
		a, b, rest := abc(c)
		rest.Write(replacingOp(rest, card, `{"state":"stopped"}`))
		settle(c)
		isolate(c, rest)
		a.Write(replacingOp(a, card, `{"state":"in repair"}`))
		a.Write(replacingOp(a, "note", "fitted"), replacingOp(a, stock, `{"pads":{"$inc":1}}`))
		fill(a, 0, stocked)
		c.Converge(a, b)
		c.Rounds(10)
		b.PowerCut()
		b.Wipe()
		a.Write(replacingOp(a, card, `{"state":"fit"}`))
		a.Write(replacingOp(a, stock, `{"pads":{"$inc":10}}`))
		a.PowerCut()
		damageStore(c, a)
		c.Heal()
		a.Start()
		b.Start()
		c.Await("the loss to be reported", 5*sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
		got := a.Salvage()
		c.Converge()
		check(c, got.Lost > 0, "the salvage reports no loss")
		for _, m := range c.Members {
			m.Want("note")
			pads, conflicts := string(m.Get(stock).Document.JSON), m.Get(card).Document.Conflicts
			check(c, pads == `{"pads":11}`, "the running sum includes the lost increment (W29), and %s shows %s", m, pads)
			check(c, len(conflicts) == 1, "the first state is back beside the last, and %s shows %d conflicts", m, len(conflicts))
		}
	})
}
