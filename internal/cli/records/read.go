package records

import (
	"cmp"
	"context"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// ReadCmd is depot read.
type ReadCmd struct {
	Keys []string `arg:"" name:"key" sep:"none" help:"Up to 500 keys, or 1,000 with --docs or --values."`
	space
	target.Remote
}

func (*ReadCmd) Help() string {
	return display.Help("Lists several keys as they were at one moment, in the order given, with the rows that scan has. "+
		"Exits with 3 if a key has neither a value nor a document.",
		"depot read wagon/7 wagon/8 part/4471",
		"depot read --docs wagon/7 wagon/8 --json | jq .doc")
}

func (c *ReadCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var keys client.Keys
	if !c.Values {
		keys.Docs = c.Keys
	}
	if !c.Docs {
		keys.Values = c.Keys
	}
	if len(keys.Docs)+len(keys.Values) > client.MaxReadKeys {
		return exit.Fail(exit.Usage, "fewer keys at a time", "one read takes %d keys, or %d with --docs or --values",
			client.MaxReadKeys/2, client.MaxReadKeys)
	}
	records, err := depot.Read(ctx, keys)
	if err != nil {
		return err
	}
	table := t.Table()
	defer table.Flush()
	if !c.JSON {
		fmt.Fprintln(table, recordsHeader)
	}
	var missing []string
	show := func(record any, rows string) {
		if c.JSON {
			err = cmp.Or(err, t.JSON(record))
		} else {
			fmt.Fprint(table, rows)
		}
	}
	for i, key := range c.Keys {
		hasValue, hasDoc := !c.Docs && len(records.Values[i].Siblings) > 0, !c.Values && records.Docs[i].Exists()
		if hasValue {
			show(records.Values[i], siblingRows(records.Values[i]))
		}
		if hasDoc {
			show(records.Docs[i], documentRow(records.Docs[i]))
		}
		if !hasValue && !hasDoc {
			missing = append(missing, key)
		}
	}
	if err == nil && len(missing) > 0 {
		return exit.Fail(exit.NotFound, "depot scan, to see which keys there are", "there is no value for %s", display.Some(missing))
	}
	return err
}
