package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/client"
)

type conflictsCmd struct{ listing }

func (*conflictsCmd) Help() string {
	return help("Lists the keys that were edited concurrently, and that nobody has merged yet, and each conflicting field of a document. depot resolve settles one.",
		"depot conflicts",
		"depot conflicts wagon/ --json")
}

func (c *conflictsCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	c.bare = !c.JSON // the keys that it is for may have more values than fit in memory
	return c.list(ctx, t, depot, client.Query{ConflictsOnly: true}, "no conflicts", "KEY\tSIBLINGS\tFROM", func(item client.Item) string {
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
			rows += conflictRow(doc.Key+" "+preview([]byte(conflict.Path)), members)
		}
		return rows
	})
}

// conflictRow takes the member of each value.
func conflictRow(what string, members []string) string {
	slices.Sort(members)
	return fmt.Sprintf("%s\t%d\t%s\n", what, len(members), some(slices.Compact(members)))
}

// some lists names, or the first few of many.
func some(names []string) string {
	const shown = 8
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
