package stories

import (
	"encoding/json"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// salvageFork follows the runbook: it salvages some members' folders at another, and imports the listed values.
// It returns the counter's listed totals, which it leaves to the operator.
func salvageFork(c *sim.Cluster, at *sim.Member, members ...*sim.Member) (totals []int) {
	c.T.Helper()
	got := c.Salvage(at, members...)
	for _, line := range got.Lines {
		var doc struct{ Km int }
		if line.Document && line.Value != nil {
			c.Must(json.Unmarshal(line.Value, &doc))
			totals = append(totals, doc.Km)
		}
	}
	got.Lines = slices.DeleteFunc(got.Lines, func(line salvage.Line) bool { return line.Document })
	at.Import(got)
	mend(c)
	for _, m := range c.Members {
		check(c, m.Node().Ready() && !forked(m) && !has(m, "edits_in_doubt"), "%s is not well after the salvage", m)
	}
	return totals
}

// salvageSecond salvages the holders of a second life. Every member must then show each write of both lives once, and
// the first life's counter. The second's total must have been listed.
func salvageSecond(c *sim.Cluster, first, second life, at *sim.Member, holders ...*sim.Member) {
	c.T.Helper()
	totals := salvageFork(c, at, holders...)
	check(c, slices.Contains(totals, 1000+second.amount), "the totals that are listed are %v", totals)
	for _, m := range c.Members {
		m.Want(wagon, first.name, second.name)
		m.Want("common", "x")
		m.WantDoc(wagon, fmt.Sprintf(`{"km":%d}`, 1000+first.amount))
		for _, l := range []life{first, second} {
			m.Want(l.name, "x")
			for i := range l.more {
				check(c, len(m.Values(fmt.Sprint(l.name, "/", i))) == 1, "%s does not show write %d of the %s life once", m, i, l.name)
			}
		}
	}
}
