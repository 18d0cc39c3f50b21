package records

import (
	"context"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// WatchCmd is depot watch.
type WatchCmd struct {
	Prefix string `arg:"" optional:"" help:"Only keys that start with this."`
	Limit  uint   `placeholder:"N" help:"Stop after this many changes."`
	contexts
	space
	target.Remote
}

func (*WatchCmd) Help() string {
	return display.Help("Prints values and documents as they change at this member, until Ctrl-C. If the connection drops, it resumes where it was.",
		"depot watch wagon/7/",
		`depot watch --json | jq 'select(.siblings | length > 1)'`)
}

func (c *WatchCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	// A watch waits for ever for its member, which would hide a mistyped address.
	if _, err := depot.Status(ctx); err != nil {
		return err
	}
	var opts []client.WatchOption
	if c.NoContexts {
		opts = append(opts, client.NoContexts())
	}
	var changes uint
	for event, err := range c.watch(ctx, depot, c.Prefix, opts...) {
		if ctx.Err() != nil {
			break
		}
		if err == nil {
			err = c.print(t, event)
		}
		if err != nil {
			return err
		}
		if event.Kind == client.Change {
			if changes++; changes == c.Limit {
				break
			}
		}
	}
	return nil
}

func (c *WatchCmd) print(t *terminal.Terminal, event client.Event) error {
	item, now := event.Item, time.Now().Format(time.TimeOnly)
	switch doc := event.Document; {
	case c.JSON && doc.Key != "":
		return t.JSON(struct {
			Event client.EventKind `json:"event"`
			client.Document
		}{event.Kind, doc})
	case doc.Key != "":
		t.Printf("%s  %s  %s\n", now, doc.Key, previewDocument(doc))
	case c.JSON && event.Kind == client.Change:
		return t.JSON(struct {
			Event client.EventKind `json:"event"`
			client.Item
		}{event.Kind, item})
	case c.JSON:
		return t.JSON(map[string]any{"event": event.Kind})
	case event.Kind == client.Ready:
		t.Notef("watching; Ctrl-C stops")
	case event.Kind == client.Reset:
		t.Printf("%s  some changes were skipped; depot scan shows how things stand\n", now)
	case len(item.Siblings) == 0:
		t.Printf("%s  %s  deleted\n", now, item.Key)
	case len(item.Siblings) == 1:
		t.Printf("%s  %s  %s  %s\n", now, item.Key, item.Siblings[0].Member, display.Preview(item.Siblings[0].Value))
	default:
		t.Printf("%s  %s  %d siblings\n", now, item.Key, len(item.Siblings))
	}
	return nil
}
