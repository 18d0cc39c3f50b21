package records

import (
	"cmp"
	"context"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// listPage is how many keys are fetched, and aligned in a table, at a time.
const listPage = 1000

// listing is what scan and conflicts have in common.
type listing struct {
	Prefix  string `arg:"" optional:"" help:"Only keys that start with this."`
	After   string `placeholder:"KEY" help:"Start after this key."`
	Until   string `placeholder:"KEY" help:"End with this key."`
	Limit   uint   `placeholder:"N" help:"Stop after this many keys."`
	Reverse bool   `help:"Go from the greatest key to the least. --after and --until follow that order."`
	contexts
	space
	target.Remote
}

// contexts is the flag of the commands that print many records.
type contexts struct {
	// NoContexts makes a page several times smaller while a member is long away. It is off since a write needs the context.
	// Give it for output that is only read. See journal/long-absence.md.
	NoContexts bool `help:"With --json, leave the contexts empty."`
}

// ScanCmd is depot scan.
type ScanCmd struct {
	// KeysOnly makes a page a tenth of the size. It is off since a scan is mostly read by a person. Give it in a pipe. See journal/reads-and-the-feed.md.
	KeysOnly bool `help:"Print only the keys, one to a line."`
	listing
}

func (*ScanCmd) Help() string {
	return display.Help("Lists keys in byte order, with a row for each sibling and each document. The table shortens values, and --json does not.",
		"depot scan wagon/7/ --limit 20",
		"depot scan wagon/ --json | jq -r .key")
}

func (c *ScanCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if c.KeysOnly {
		return c.listKeys(ctx, t, depot)
	}
	return c.list(ctx, t, depot, client.Query{}, "no keys", recordsHeader, siblingRows, documentRow)
}

const recordsHeader = "KEY\tMEMBER\tTIME\tVALUE"

func siblingRows(item client.Item) (rows string) {
	for _, s := range item.Siblings {
		rows += fmt.Sprintf("%s\t%s\t%s\t%s\n", item.Key, s.Member, display.Saved(s.SavedAt, s.Time), display.Preview(s.Value))
	}
	return rows
}

func documentRow(doc client.Document) string {
	return fmt.Sprintf("%s\t\t\t%s\n", doc.Key, previewDocument(doc))
}

// listKeys prints each key once, though it has both a value and a document.
func (c *ScanCmd) listKeys(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var last string
	var listed uint
	for found, err := range c.scan(ctx, depot, c.bounded(client.Query{KeysOnly: true})) {
		if err != nil {
			return err
		}
		item, _ := found.(client.Item)
		doc, _ := found.(client.Document)
		key := cmp.Or(item.Key, doc.Key)
		switch {
		case key == last:
			continue
		case c.JSON:
			err = t.JSON(map[string]string{"key": key})
		default:
			_, err = fmt.Fprintln(t.Out, key)
		}
		if last, listed = key, listed+1; err != nil || listed == c.Limit {
			return err
		}
	}
	return nil
}

// bounded returns q with the bounds that the flags give.
func (l *listing) bounded(q client.Query) client.Query {
	q.Prefix, q.After, q.Until, q.PageSize = l.Prefix, l.After, l.Until, int(min(cmp.Or(l.Limit, listPage), listPage))
	q.Reverse, q.NoContexts = l.Reverse, l.NoContexts
	return q
}

func (l *listing) list(ctx context.Context, t *terminal.Terminal, depot *client.Client, q client.Query, none, header string,
	valueRows func(client.Item) string, documentRows func(client.Document) string,
) error {
	table := t.Table()
	defer table.Flush()
	var listed uint
	var valued string // the last key that had a value; its document comes next, and --after would pass that too
	rows := func(found any) string {
		if doc, ok := found.(client.Document); ok {
			return documentRows(doc)
		}
		return valueRows(found.(client.Item))
	}
	for item, err := range l.scan(ctx, depot, l.bounded(q)) {
		doc, isDoc := item.(client.Document)
		another := !isDoc || doc.Key != valued
		switch {
		case err != nil:
		case another && listed > 0 && listed == l.Limit:
			return nil
		case l.JSON:
			err = t.JSON(item)
		case listed == 0:
			_, err = fmt.Fprint(table, header, "\n", rows(item))
		default:
			_, err = fmt.Fprint(table, rows(item))
		}
		if another {
			listed++
		}
		if err != nil || listed == l.Limit && (isDoc || l.Values) {
			return err
		} else if !isDoc {
			valued = item.(client.Item).Key
		}
		if listed%listPage == 0 {
			table.Flush()
		}
	}
	if listed == 0 && !l.JSON {
		t.Notef("%s", none)
	}
	return nil
}
