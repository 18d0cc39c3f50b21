package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type edgeListCmd struct{ target.Remote }

func (*edgeListCmd) Help() string {
	return display.Help("Lists every edge that has called any member, until its token is revoked. A silent edge's unsent writes are as it last said. "+
		"Its state is unknown if this member cannot reach a parent that it may be calling.",
		"depot edge list")
}

func (c *edgeListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	edges, err := depot.Edges(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]any{"edges": edges})
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPARENT\tSTATE\tLAG\tUNSENT\tOLDEST UNSENT\tPREFIXES\tWAITING")
	for _, e := range edges {
		state, lag, oldest := "silent", display.Span(e.LagSeconds).String(), "-"
		if e.Connected {
			state = "connected"
		} else if e.Unknown {
			state, lag = "unknown", "-"
		}
		if e.UnsentWrites > 0 {
			oldest = display.Span(e.OldestUnsentSeconds).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\n", display.Printable([]byte(e.Name)), e.Parent, state, lag, e.UnsentWrites, oldest,
			cmp.Or(display.Printable([]byte(strings.Join(e.Prefixes, " "))), "-"), cmp.Or(display.Printable([]byte(strings.Join(strings.Fields(e.Waiting), " "))), "-"))
	}
	return table.Flush()
}
