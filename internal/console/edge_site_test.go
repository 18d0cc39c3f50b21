//go:build linux

package console_test

import (
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

func TestTheConsoleWorksAtAnEdgeThatIsCutOff(t *testing.T) {
	b, parent, c := start(t, 1)
	parent.add("wagon/1", "worn", "new")
	parent.add("payroll/1", "secret")
	e, err := c.AddEdge(t.Context(), "quarry", []string{"wagon/"}, c.Members(), nil)
	must(t, err)
	must(t, cluster.StartAll(t.Context(), []*cluster.Member{e.Member}))
	quarry := connect(t, e.URL, e.Token)

	b.open(quarry.console("view=records"))
	b.want(".keys b", "wagon/1")
	parent.add("wagon/2", "arrived")
	b.want(".keys b", "wagon/1", "wagon/2")
	c.Members()[0].Kill()
	b.see(".here", "cut off")
	b.replace("[name=key]", "", "wagon/2\r")
	b.replace("textarea", "arrived", "loaded")
	b.press("Save")
	b.see(".record", "Saved at quarry")
	b.open(quarry.console("view=conflicts"))
	b.want(".keys b", "wagon/1")
	b.open(quarry.console("view=network"))
	b.see("main", "parent is answering")
	b.screenshot("edge")

	must(t, c.Start(t.Context()))
	parent.holds("wagon/2", "loaded")
}
