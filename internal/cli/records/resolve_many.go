package records

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/settle"
	"depotledger.example/depot/internal/cli/terminal"
)

// many has the flags with which depot resolve settles many conflicts.
type many struct {
	Prefix *string     `help:"Settle the conflicts of every key that starts with this, in place of one key."`
	Prefer settle.Rule `placeholder:"RULE" help:"With --prefix, which value to keep: member:NAME, author:NAME, greatest, least, or by the sites' clocks latest or earliest."`
	Field  []string    `sep:"none" placeholder:"PATH" help:"With --prefix, only documents' conflicts at or inside this path, such as /status; may be repeated."`
	// Apply is off since a rule discards crews' values, which a person should see first.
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
	w := settle.Writer{Depot: depot, Report: func(d settle.Decision) error {
		if d.Kept != nil {
			kept++
		} else {
			left++
		}
		return c.printDecision(t, d)
	}}
	err := c.planAll(ctx, depot, func(p settle.Plan) error {
		if !c.Apply {
			p.Op = nil
		}
		return w.Add(ctx, p)
	})
	if err == nil {
		err = w.Flush(ctx)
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

func (c *ResolveCmd) planAll(ctx context.Context, depot *client.Client, take func(settle.Plan) error) error {
	c.Docs = c.Docs || len(c.Field) > 0
	query := client.Query{Prefix: *c.Prefix, ConflictsOnly: true, PageSize: listPage}
	for found, err := range c.scan(ctx, depot, query) {
		var p settle.Plan
		if doc, isDoc := found.(client.Document); err == nil && isDoc {
			p, err = c.Prefer.PlanDocument(doc, c.Field)
		} else if err == nil {
			p = c.Prefer.PlanItem(found.(client.Item))
		}
		if err == nil && len(p.Decisions) > 0 {
			err = take(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *ResolveCmd) printDecision(t *terminal.Terminal, d settle.Decision) error {
	if c.JSON {
		return t.JSON(spellDecision(d))
	}
	name := d.Key
	if d.Path != "" {
		name += " " + display.Preview([]byte(d.Path))
	}
	if d.Kept == nil {
		t.Printf("leave  %s: %s\n", name, display.Printable([]byte(d.Reason)))
		return nil
	}
	spell := func(s settle.Side) string { return display.Preview(s.Value) + " from " + s.Member + byAuthor(s.Author) }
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

// spellDecision has every value whole, so that the output is a record of what was discarded.
func spellDecision(d settle.Decision) map[string]any {
	spell := func(s settle.Side) any {
		side := map[string]any{"member": s.Member, "author": s.Author, "time": s.Saved}
		if value := client.NewJSONValue(s.Value); d.Doc {
			side["value"] = json.RawMessage(s.Value)
		} else if value.Text != nil {
			side["value"] = value.Text
		} else {
			side["value_base64"] = value.Binary
		}
		return side
	}
	line := map[string]any{"key": d.Key}
	if d.Doc {
		line["path"] = d.Path
	}
	if d.Kept == nil {
		line["left"] = d.Reason
		return line
	}
	dropped := []any{}
	for _, s := range d.Dropped {
		dropped = append(dropped, spell(s))
	}
	line["kept"], line["dropped"] = spell(*d.Kept), dropped
	return line
}
