package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

// Some edits reach one peer and leave their member's log. That peer loses its disk, and the member its store.
func TestASalvageEntersWhatFollowsEditsThatWereLostWithTwoDisks(t *testing.T) {
	t.Parallel()
	for name, tablesLost := range map[string]bool{"with its tables": true, "but not its tables": false} {
		t.Run(name, func(t *testing.T) { salvagePastTwoDisks(t, tablesLost) })
	}
}

func salvagePastTwoDisks(t *testing.T, tablesLost bool) {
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
		if tablesLost {
			c.Must(a.Disk.FS().RemoveAll(sim.DataDir + "/damaged-store-0000"))
		}
		got := a.Salvage()
		c.Converge()
		check(c, got.Lost > 0, "the salvage reports no loss")
		check(c, got.Lists("stock") && (tablesLost || got.Lists("note") && got.Lists("card")), "the list lacks a key")
		for _, m := range c.Members {
			m.Want("note")
			pads, conflicts := string(m.Get(stock).Document.JSON), m.Get(card).Document.Conflicts
			check(c, pads == "", "the running sum includes the lost increment, and %s shows %s", m, pads)
			check(c, !tablesLost || len(conflicts) == 1, "the first state is back beside the last, and %s shows %d conflicts", m, len(conflicts))
		}
	})
}

func TestASalvageListsACounterOnlyIfItGrewInALostBatch(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		const pads, bolts = document.Prefix + "pads", document.Prefix + "bolts"
		a := c.Members[0]
		a.Write(replacingOp(a, pads, `{"n":{"$inc":100}}`))
		settle(c)
		isolate(c, a)
		a.Write(replacingOp(a, bolts, `{"n":{"$inc":7}}`))
		fitted := noise()
		a.Write(replacingOp(a, pads, `{"n":{"$inc":-4}}`), replacingOp(a, wagon, string(fitted)))
		a.Write(replacingOp(a, pads, `{"n":{"$inc":-1}}`))
		a.Write(replacingOp(a, bolts, `{"n":{"$inc":-2}}`))
		a.PowerCut()
		loseEntryWith(c, a, fitted)
		c.Heal()
		a.Start()
		c.Await("the loss to be reported", 5*sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
		got := a.Salvage()
		shown := string(a.Get(pads).Document.JSON) + string(a.Get(bolts).Document.JSON)
		check(c, got.Lists("pads") && shown == `{"n":100}{"n":5}`, "it shows %s, and lists %v", shown, got.Lines)
	})
}

// A lost batch rewrites one field of a version. A later patch takes the only other, and so drops that version whole.
func TestASalvagePastALostBatchRemovesOnlyFieldsThatAreNamed(t *testing.T) {
	t.Parallel()
	const first, km, remove = `{"defect":"hot","km":1}`, `{"km":2}`, ""
	for name, story := range map[string]struct {
		first string
		later []string
		want  string
	}{
		"a value":            {first, []string{km}, `{"defect":"hot","km":2}`},
		"a null":             {first, []string{`{"km":null}`}, `{"defect":"hot"}`},
		"an object":          {`{"defect":"hot","km":{"a":1,"b":{}}}`, []string{km}, `{"defect":"hot","km":2}`},
		"a maximum":          {`{"defect":"hot","km":{"$max":1}}`, []string{`{"km":{"$max":2}}`}, `{"defect":"hot","km":2}`},
		"then an increment":  {first, []string{km, `{"n":{"$inc":1}}`}, `{"defect":"hot","km":2,"n":1}`},
		"then a delete":      {first, []string{km, remove}, ""},
		"then the other":     {first, []string{km, `{"defect":"none"}`}, `{"defect":"none","km":2}`},
		"the other is first": {first, []string{`{"defect":null}`, km}, km},
	} {
		for where, sent := range map[string]bool{"sent": true, "unsent": false} {
			t.Run(name+"/"+where, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
					const card = document.Prefix + "card"
					a := c.Members[0]
					if sent {
						a.Write(replacingOp(a, card, story.first))
					}
					settle(c)
					if isolate(c, a); !sent {
						a.Write(replacingOp(a, card, story.first))
					}
					photo := noise()
					a.Write(replacingOp(a, card, `{"defect":"hot, left rear"}`), replacingOp(a, wagon, string(photo)))
					for _, patch := range story.later {
						op := replacingOp(a, card, patch)
						if patch == remove {
							op.Value, op.Delete = nil, true
						}
						a.Write(op)
					}
					a.PowerCut()
					loseEntryWith(c, a, photo)
					c.Heal()
					a.Start()
					c.Await("the loss to be reported", 5*sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
					got := a.Salvage()
					c.Converge()
					check(c, got.Lost == 2 && got.Listed == 0, "the salvage reports %+v", got)
					for _, m := range c.Members {
						doc := m.Get(card).Document
						check(c, string(doc.JSON) == story.want && len(doc.Conflicts) == 0, "%s shows %s, with %d conflicts", m, doc.JSON, len(doc.Conflicts))
					}
				})
			})
		}
	}
}

// A leaving member takes no salvage, and does not drain while its log has writes that no replica shows.
func TestALeavingMemberWhoseLogIsUnreadableLeavesOnceItsFolderIsSalvagedElsewhere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		leaver, b, other := abc(c)
		settle(c)
		isolate(c, leaver)
		leaver.Put("lost", "pad ordered", causal.Context{})
		fill(leaver, 0, 500)
		leaver.Put(wagon, "stopped", causal.Context{})
		leaver.PowerCut()
		loseEntryWith(c, leaver, []byte("pad ordered"))
		c.Heal()
		leaver.Start()
		c.Converge()
		removed := remove(c, b, leaver, false)
		for range longWait {
			c.Rounds(1)
			check(c, !removed() && has(leaver, "log_unreadable"), "it has left, or says %v", leaver.Status().Conditions)
		}
		folder := leaver.SetAside()
		c.Await("the removal", 3*sim.ConvergeRounds, removed)
		leaver.PowerCut()
		b.Salvage(folder)
		c.Converge(b, other)
		other.Want(wagon, "stopped")
	})
}
