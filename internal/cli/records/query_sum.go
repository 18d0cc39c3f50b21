package records

import (
	"context"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/terminal"
)

// sum prints one total, or one for each group.
func (c *QueryCmd) sum(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) error {
	totals, err := c.totals(ctx, depot, search)
	switch {
	case err != nil:
		return err
	case c.JSON && c.Group == nil:
		return t.JSON(totals[0].Total)
	case c.JSON:
		return t.JSON(map[string]any{"groups": totals})
	}
	table := t.Table()
	if c.Group != nil {
		fmt.Fprint(table, "VALUE\t")
	}
	fmt.Fprintln(table, "COUNT\tSUM\tSKIPPED")
	for _, g := range totals {
		if c.Group != nil {
			fmt.Fprintf(table, "%s\t", display.Preview(g.Value))
		}
		fmt.Fprintf(table, "%d\t%s\t%d\n", g.Count, g.Sum, g.Skipped)
	}
	return table.Flush()
}

// totals returns what a query that counts asks for. With no --group that is one total, which has no value.
func (c *QueryCmd) totals(ctx context.Context, depot *client.Client, search client.Search) ([]client.GroupTotal, error) {
	switch {
	case c.Group != nil && c.Sum != nil:
		return depot.Sums(ctx, search, *c.Sum, *c.Group)
	case c.Sum != nil:
		total, err := depot.Sum(ctx, search, *c.Sum)
		return []client.GroupTotal{{Total: total}}, err
	case c.Group == nil:
		n, err := depot.Count(ctx, search)
		return []client.GroupTotal{{Total: client.Total{Count: n}}}, err
	}
	groups, err := depot.Groups(ctx, search, *c.Group)
	totals := make([]client.GroupTotal, len(groups))
	for i, g := range groups {
		totals[i].Value, totals[i].Count = g.Value, g.Count
	}
	return totals, err
}
