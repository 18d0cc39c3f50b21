package records

import (
	"context"
	"slices"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/settle"
)

// many has the flags with which depot resolve settles many conflicts.
type many struct {
	Prefix *string     `help:"Settle the conflicts of every key that starts with this, in place of one key."`
	Prefer settle.Rule `placeholder:"RULE" help:"With --prefix, which value to keep: member:NAME, author:NAME, greatest, least, or by the sites' clocks latest or earliest."`
	Field  []string    `sep:"none" placeholder:"PATH" help:"With --prefix, only documents' conflicts at or inside this path, such as /status; may be repeated."`
	// Apply makes the writes. It is off since a rule discards crews' values, which a person should see first. Turn it
	// on once the dry run looks right. See journal/switches.md.
	Apply bool `help:"With --prefix, write what has been decided. Otherwise it is a dry run."`
}

func (m many) given() bool {
	return m.Prefix != nil || m.Prefer != (settle.Rule{}) || len(m.Field) > 0 || m.Apply
}

func (c *ResolveCmd) checkMany() error {
	const try = "depot resolve KEY, or depot resolve --prefix wagon/ --prefer RULE"
	switch {
	case c.Key != "" || c.Keep != "" || c.Value != nil || c.Context != "" || c.First != 0:
		return exit.Fail(exit.Usage, try, "--prefix, --prefer, --field and --apply go with no key, nor its flags")
	case c.Prefix == nil || c.Prefer == (settle.Rule{}):
		return exit.Fail(exit.Usage, try, `give a key, or both --prefix and --prefer; --prefix "" is every key`)
	case slices.ContainsFunc(c.Field, func(path string) bool { return !strings.HasPrefix(path, "/") }):
		return exit.Fail(exit.Usage, "--field /status", "a field's path begins with a slash")
	case len(c.Field) > 0 && c.Values:
		return exit.Fail(exit.Usage, "without --values", "only documents have fields")
	}
	return nil
}

func (c *ResolveCmd) resolveMany(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := c.checkMany(); err != nil {
		return err
	}
	var kept, left int
	var err error
	q := client.ResolveQuery{
		Prefix: *c.Prefix, EveryKey: true, Prefer: c.Prefer.String(), Fields: c.Field, Apply: c.Apply,
		DocsOnly: c.Docs, ValuesOnly: c.Values,
	}
	for page, failure := range depot.Resolve(ctx, q) {
		for i := 0; i < len(page.Decisions) && failure == nil; i++ {
			if failure = c.printDecision(t, page.Decisions[i]); page.Decisions[i].Kept != nil {
				kept++
			} else {
				left++
			}
		}
		if err = failure; err != nil {
			break
		}
	}
	if c.Apply {
		t.Notef("settled %s, and left %d", display.Count(kept, "conflict"), left)
	} else if err == nil {
		t.Notef("would settle %s, and leave %d; nothing is written without --apply",
			display.Count(kept, "conflict"), left)
	}
	status, unread := depot.Status(ctx)
	if err == nil && unread == nil && status.ConflictsLagSeconds >= conflictsLagShown {
		t.Notef("this member's list of conflicts is %s behind: run this again later",
			display.Span(status.ConflictsLagSeconds))
	}
	if err == nil && left > 0 {
		return exit.Fail(exit.Siblings, "another rule, or depot resolve KEY for each",
			"the rule leaves %s", display.Count(left, "conflict"))
	}
	return err
}

// conflictsLagShown is the lag, in seconds, that is worth a remark.
const conflictsLagShown = 10

func (c *ResolveCmd) printDecision(t *terminal.Terminal, d client.Decision) error {
	if c.JSON { // which has every value whole, so that the output is a record of what was discarded
		return t.JSON(d)
	}
	name := d.Key
	if d.Path != nil && *d.Path != "" {
		name += " " + display.Preview([]byte(*d.Path))
	}
	if d.Kept == nil {
		t.Printf("leave  %s: %s\n", name, display.Printable([]byte(d.Left)))
		return nil
	}
	spell := func(s client.Side) string {
		return display.Preview(d.ValueOf(s)) + " from " + s.Member + byAuthor(s.Author)
	}
	var dropped []string
	for _, s := range d.Dropped {
		dropped = append(dropped, spell(s))
	}
	line := "keep   " + name + ": " + spell(*d.Kept)
	if len(dropped) > 0 {
		line += ", and not " + display.Some(dropped)
	}
	t.Printf("%s\n", line)
	return nil
}
