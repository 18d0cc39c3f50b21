package records

import (
	"context"
	"fmt"
	"io"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// GetCmd is depot get.
type GetCmd struct {
	Key string `arg:"" help:"The key."`
	// Raw gives the exact bytes. It is off since they may upset a terminal, and cannot show siblings. Give it in a pipe. The gain was not
	// measured, and there is no journal entry.
	Raw bool   `help:"Write the value's exact bytes. Fails if there are siblings."`
	At  moment `placeholder:"TIME" help:"As it was then, from an archive: 2027-01-05T12:00:00Z, a local '2027-01-05 12:00', or an age such as 90m or 3d."`
	space
	target.Remote
}

func (*GetCmd) Help() string {
	return display.Help("Prints the key's value, or all its siblings if it was edited concurrently. "+
		"If it has no value, prints its document and any conflicts in that. Exits with 3 if it has neither.",
		"depot get wagon/7",
		"depot get wagon/7 --at 3d",
		"depot get wagon/7 --json | jq -r .context",
		"depot get wagon/7/photo --raw > photo.jpg")
}

func (c *GetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if !c.At.at.IsZero() {
		return c.printPast(ctx, t, depot)
	}
	item, doc, err := c.read(ctx, depot, c.Key)
	if err != nil {
		return err
	} else if doc != nil {
		return c.printDocument(t, *doc)
	}
	return c.printItem(t, item)
}

func (c *GetCmd) printItem(t *terminal.Terminal, item client.Item) (err error) {
	switch {
	case c.JSON:
		err = t.JSON(item)
	case len(item.Siblings) > 1 && c.Raw:
		return hasSiblings(item, "--raw can write only one")
	case len(item.Siblings) > 1:
		showSiblings(t.Out, item)
	case len(item.Siblings) == 1 && c.Raw:
		_, err = t.Out.Write(item.Siblings[0].Value)
	case len(item.Siblings) == 1:
		t.Printf("%s\n", display.Printable(item.Siblings[0].Value))
	}
	if err == nil && len(item.Siblings) == 0 {
		return noValue(c.Key)
	}
	return err
}

func (c *GetCmd) printDocument(t *terminal.Terminal, doc client.Document) (err error) {
	switch {
	case c.JSON:
		err = t.JSON(doc)
	case !doc.Exists():
	case c.Raw && len(doc.Conflicts) > 0:
		return hasConflicts(doc, "--raw would leave that out")
	case c.Raw && doc.Partial:
		return exit.Fail(exit.Failed, "without --raw, to see the part that can be read", "%s is too large to read whole", doc.Key)
	case c.Raw:
		_, err = t.Out.Write(doc.Doc)
	default:
		showDocument(t.Out, doc)
	}
	if err == nil && !doc.Exists() {
		return noValue(c.Key)
	}
	return err
}

func noValue(key string) error {
	return exit.Fail(exit.NotFound, "depot scan, to see which keys there are", "%s has no value", key)
}

func hasSiblings(item client.Item, so string) error {
	return exit.Fail(exit.Siblings, "depot resolve "+display.ShellWord(item.Key), "%s has %d siblings, and %s", item.Key, len(item.Siblings), so)
}

// showSiblings prints each of an item's values in full, numbered from 1.
func showSiblings(w io.Writer, item client.Item) {
	fmt.Fprintf(w, "%s has %s\n", item.Key, display.Count(len(item.Siblings), "sibling"))
	for i, s := range item.Siblings {
		fmt.Fprintf(w, "\n[%d] from %s at %s, dot %s\n", i+1, s.Member+byAuthor(s.Author), display.Saved(s.SavedAt, s.Time), s.Dot)
		fmt.Fprintf(w, "    %s\n", strings.ReplaceAll(display.Printable(s.Value), "\n", "\n    "))
	}
	if item.Context != "" {
		fmt.Fprintf(w, "\ncontext: %s\n", item.Context)
	}
}

func byAuthor(name string) string {
	if name == "" {
		return ""
	}
	return " (" + name + ")"
}
