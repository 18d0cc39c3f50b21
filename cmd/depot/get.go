package main

import (
	"context"

	"depotledger.example/depot/client"
)

type getCmd struct {
	Key string `arg:"" help:"The key."`
	// Raw gives the exact bytes. It is off since they may upset a terminal, and cannot show siblings. Give it in a pipe. The gain was not
	// measured, and there is no journal entry.
	Raw bool `help:"Write the value's exact bytes. Fails if there are siblings."`
	space
	remote
}

func (*getCmd) Help() string {
	return help("Prints the key's value, or all its siblings if it was edited concurrently. "+
		"If it has no value, prints its document and any conflicts in that. Exits with 3 if it has neither.",
		"depot get wagon/7",
		"depot get wagon/7 --json | jq -r .context",
		"depot get wagon/7/photo --raw > photo.jpg")
}

func (c *getCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	item, doc, err := c.read(ctx, depot, c.Key)
	switch {
	case err != nil:
		return err
	case doc != nil:
		return c.printDocument(t, *doc)
	case c.JSON:
		err = t.json(item)
	case len(item.Siblings) > 1 && c.Raw:
		return hasSiblings(item, "--raw can write only one")
	case len(item.Siblings) > 1:
		showSiblings(t.out, item)
	case len(item.Siblings) == 1 && c.Raw:
		_, err = t.out.Write(item.Siblings[0].Value)
	case len(item.Siblings) == 1:
		t.printf("%s\n", printable(item.Siblings[0].Value))
	}
	if err == nil && len(item.Siblings) == 0 {
		return noValue(c.Key)
	}
	return err
}

func (c *getCmd) printDocument(t *terminal, doc client.Document) (err error) {
	switch {
	case c.JSON:
		err = t.json(doc)
	case !doc.Exists():
	case c.Raw && len(doc.Conflicts) > 0:
		return hasConflicts(doc, "--raw would leave that out")
	case c.Raw && doc.Partial:
		return fail(exitFailed, "without --raw, to see the part that can be read", "%s is too large to read whole", doc.Key)
	case c.Raw:
		_, err = t.out.Write(doc.Doc)
	default:
		showDocument(t.out, doc)
	}
	if err == nil && !doc.Exists() {
		return noValue(c.Key)
	}
	return err
}

func noValue(key string) error {
	return fail(exitNotFound, "depot scan, to see which keys there are", "%s has no value", key)
}

func hasSiblings(item client.Item, so string) error {
	return fail(exitSiblings, "depot resolve "+shellWord(item.Key), "%s has %d siblings, and %s", item.Key, len(item.Siblings), so)
}
