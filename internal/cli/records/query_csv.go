package records

import (
	"cmp"
	"context"
	"errors"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/bulk"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/sheet"
	"depotledger.example/depot/internal/view/selector"
)

// sheetPage is the most that a member gives at once.
const sheetPage = 10_000

// checkColumns passes the paths of a CSV's columns.
func checkColumns(paths []string) error {
	for _, path := range paths {
		if err := selector.CheckPath(path); err != nil {
			return err
		}
	}
	return nil
}

func (c *QueryCmd) listAsCSV(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) error {
	search.PageSize = int(min(cmp.Or(c.Limit, sheetPage), sheetPage))
	_, err := bulk.WriteSheet(t.Out, c.Fields, func(yield func(client.Document, error) bool) {
		var listed uint
		for doc, err := range depot.Query(ctx, search) {
			if listed++; !yield(doc, err) || listed == c.Limit {
				return
			}
		}
	})
	return explainColumns(err)
}

func explainColumns(err error) error {
	if errors.Is(err, bulk.ErrTooManyColumns) {
		return &exit.Failure{Err: err, Code: exit.Usage, Try: "--fields, or a longer --prefix"}
	}
	return err
}

func (c *QueryCmd) totalsAsCSV(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) error {
	totals, err := c.totals(ctx, depot, search)
	if err != nil {
		return err
	}
	out := sheet.NewTotalWriter(t.Out, *cmp.Or(c.Group, new("")), c.Sum != nil)
	for _, g := range totals {
		if err := out.Write(sheet.Total{Value: g.Value, Count: g.Count, Sum: string(g.Sum), Skipped: g.Skipped}); err != nil {
			return err
		}
	}
	return out.Flush()
}
