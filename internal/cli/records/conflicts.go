package records

import (
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/filecmd"
	"depotledger.example/depot/internal/cli/terminal"
)

// ConflictsCmd is depot conflicts.
type ConflictsCmd struct{ listing }

func (*ConflictsCmd) Help() string {
	return display.Help("Lists the keys that were edited concurrently, and that nobody has merged yet, and each conflicting field of a document. depot resolve settles one. "+
		"It also lists each field that a schema requires and a document lacks, as after a delete that met a patch, "+
		"and each sealed document that has been amended.",
		"depot conflicts",
		"depot conflicts wagon/ --json")
}

func (c *ConflictsCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	c.bare = !c.JSON // the keys that it is for may have more values than fit in memory
	none := "no conflicts"
	if !c.Docs && !c.Values && filecmd.Any(ctx, depot, client.Query{Prefix: c.Prefix, ConflictsOnly: true}) {
		none = "no values or documents are in conflict"
		defer t.Notef("some files were saved concurrently: depot file list --conflicts shows them")
	}
	return c.list(ctx, t, depot, client.Query{ConflictsOnly: true}, none, "KEY\tSIBLINGS\tFROM", func(item client.Item) string {
		var members []string
		for _, s := range item.Siblings {
			members = append(members, s.Member)
		}
		return conflictRow(item.Key, members)
	}, func(doc client.Document) (rows string) {
		for _, conflict := range doc.Conflicts {
			var members []string
			for _, v := range conflict.Values {
				members = append(members, v.Member)
			}
			rows += conflictRow(doc.Key+" "+display.Preview([]byte(conflict.Path)), members)
		}
		for _, path := range doc.Missing {
			rows += doc.Key + " " + display.Preview([]byte(path)) + "\t0\t(missing, though its schema requires it)\n"
		}
		if doc.Amended {
			rows += doc.Key + "\t-\t(amended since it was sealed: see depot seals)\n"
		}
		if doc.Partial && rows == "" {
			return doc.Key + "\t?\t(a read leaves it out: remove large fields)\n"
		}
		return rows
	})
}

// conflictRow takes the member of each value.
func conflictRow(what string, members []string) string {
	slices.Sort(members)
	return fmt.Sprintf("%s\t%d\t%s\n", what, len(members), display.Some(slices.Compact(members)))
}
