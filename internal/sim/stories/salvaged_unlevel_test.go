package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

func TestAnOlderFolderThatNobodyCanJudgeMakesNoForkOfASoundOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Patch(wagon, `{"A":true,"exams":{"$inc":10}}`, causal.Context{})
		c.Converge()
		c.Partition(b)
		older := b.SetAside()
		a.Put("later", "x", causal.Context{})
		c.Heal()
		c.Converge()
		a.Wipe() // after which no member has the hash at the older folder's end
		a.Start()
		sound := strand(c, func(*sim.Member) { a.Patch(wagon, `{"A":null,"B":true,"exams":{"$inc":5}}`, a.Doc(wagon).Context) })
		b.Patch(wagon, `{"exams":{"$inc":7}}`, causal.Context{})
		got := b.Salvage(older, sound)
		check(c, len(got.Forked) == 0, "it takes %q for resumed", got.Forked)
		b.WantDoc(wagon, `{"B":true,"exams":22}`)
	})
}

func TestFoldersThatAreNotLevelListACountersTrueTotal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Patch("a", `{"x":1}`, causal.Context{})
		a.Patch("z", `{"x":1}`, causal.Context{})
		forgetLogs(c, a, b)
		c.Partition(b)
		for _, m := range c.Members {
			holdCompactions(c, m)
			restart(c, m)
		}
		c.Heal()
		a.Patch("stock", `{"pads":{"$inc":40}}`, causal.Context{})
		c.Converge()
		c.Partition(b)
		b.Patch("stock", `{"pads":100}`, b.Doc("stock").Context)
		a.Patch("stock", `{"pads":{"$inc":-4}}`, causal.Context{})
		for _, m := range c.Members {
			rotRecord(c, m, document.Prefix+"z") // whose block spans the stock
			scrub(c, m)
		}
		folders := []sim.Folder{a.GiveUp(), b.SetAside()}
		c.Heal()
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		listed := a.Salvage(folders...).Values("stock")
		check(c, slices.Equal(listed, []string{`{"pads":96}`}), "it lists %q", listed)
	})
}
