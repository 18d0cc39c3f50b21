package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestWallClocksDecideNothingAboutOrder(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		fast, reset, right := abc(c)
		fast.SetWallClock(400 * 24 * time.Hour)
		for _, name := range []string{"replaced", "deleted", "contested"} {
			fast.Put(name, "next year's", causal.Context{})
		}
		fast.Patch("wagon", `{"pads":"next year's","stock":{"$inc":5}}`, causal.Context{})
		reset.Put("its own", "before the power cut", causal.Context{})
		c.Converge()

		reset.PowerCut()
		reset.SetWallClock(time.Until(time.Unix(60, 0)))
		reset.Start()
		c.Await("it to answer", 10, reset.Node().Ready)
		c.Partition(reset)
		for _, name := range []string{"replaced", "its own"} {
			reset.Put(name, "1970's", reset.Get(name).Context)
		}
		reset.Delete("deleted", reset.Get("deleted").Context)
		reset.Put("contested", "1970's", causal.Context{})
		reset.Patch("wagon", `{"pads":"1970's","stock":100}`, reset.Doc("wagon").Context)
		right.Patch("wagon", `{"stock":{"$inc":1}}`, causal.Context{})
		c.Heal()
		c.Converge()

		for _, m := range c.Members {
			m.Want("replaced", "1970's")
			m.Want("its own", "1970's")
			m.Want("deleted")
			m.Want("contested", "1970's", "next year's")
			m.WantDoc("wagon", `{"pads":"1970's","stock":101}`)
		}
		var years []int
		for _, v := range right.Get("contested").Siblings {
			years = append(years, time.UnixMilli(v.Time).UTC().Year())
		}
		check(c, slices.Min(years) == 1970 && slices.Max(years) > time.Now().Year(), "the wrong clocks did not reach the edits: %v", years)
	})
}
