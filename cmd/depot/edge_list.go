package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"depotledger.example/depot/client"
)

type edgeListCmd struct{ remote }

func (*edgeListCmd) Help() string {
	return help("Lists every edge that has called any member, until its token is revoked. A silent edge's unsent writes are as it last said.",
		"depot edge list")
}

func (c *edgeListCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	edges, err := depot.Edges(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return t.json(map[string]any{"edges": edges})
	}
	table := t.table()
	fmt.Fprintln(table, "NAME\tPARENT\tSTATE\tLAG\tUNSENT\tOLDEST UNSENT\tPREFIXES\tWAITING")
	for _, e := range edges {
		state, oldest := "silent", "-"
		if e.Connected {
			state = "connected"
		}
		if e.UnsentWrites > 0 {
			oldest = span(e.OldestUnsentSeconds).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\n", printable([]byte(e.Name)), e.Parent, state, span(e.LagSeconds), e.UnsentWrites, oldest,
			cmp.Or(printable([]byte(strings.Join(e.Prefixes, " "))), "-"), cmp.Or(printable([]byte(strings.Join(strings.Fields(e.Waiting), " "))), "-"))
	}
	return table.Flush()
}
