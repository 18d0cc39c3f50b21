package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

const (
	changesPage = 1000
	changesWait = 30 * time.Second
)

// ChangesCmd is depot changes.
type ChangesCmd struct {
	Prefix string `arg:"" optional:"" help:"Only keys that start with this."`
	After  string `placeholder:"POSITION" help:"Start after a position that an earlier run printed, or after now. Otherwise the oldest edit still kept comes first."`
	// Follow shows edits as they come. It is off since the command then never ends. Give it to watch the feed. The gain was not measured; see
	// journal/change-feed.md.
	Follow bool `help:"Go on printing edits as they come, until Ctrl-C."`
	// IncludeDocs saves a read for each edit. It is off since it makes a page larger. Give it to keep a copy of the documents.
	// See journal/reads-and-the-feed.md.
	IncludeDocs bool `help:"Print each edited document too, as it is now."`
	target.Remote
}

func (*ChangesCmd) Help() string {
	return display.Help("Prints every edit in the order that this member delivered them, and then the position to go on from. "+
		"The member keeps edits for as long as its --keep-changes says. Without --after, it exits with 1 if earlier ones have gone.",
		"depot changes wagon/7",
		"depot changes --after now --follow --json")
}

func (c *ChangesCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var opts []client.ChangesOption
	if c.IncludeDocs {
		opts = append(opts, client.IncludeDocs())
	}
	var gone error
	for begun := false; ; begun = true {
		page, err := depot.Changes(ctx, c.After, c.Prefix, changesPage, opts...)
		if gap, refused := errors.AsType[*client.Error](err); refused && gap.Resume != "" {
			t.Notef("to go on after the gap: --after %s", gap.Resume)
		}
		if err != nil && !(c.Follow && ctx.Err() != nil) {
			if begun && !errors.Is(err, client.ErrPositionGone) {
				t.Notef("to go on from here: --after %s", c.After)
			}
			return err
		}
		if page.GoneBefore != nil {
			gone = fmt.Errorf("the feed no longer has the edits from before %s; give --after to read on from a position, "+
				"and the member a longer --keep-changes", display.Timestamp(*page.GoneBefore))
			if c.Follow { // which may never end
				t.Notef("%v", gone)
				gone = nil
			}
		}
		for _, e := range page.Edits {
			if !c.JSON {
				t.Printf("%s  %s  %s  %s  %s  %s\n", display.Timestamp(e.Time), e.Member, cmp.Or(e.Author, "-"), e.Op, e.Key, display.Preview(e.Value()))
				if e.Doc != nil {
					t.Printf("  now: %s\n", previewDocument(client.Document{Doc: e.Doc, Conflicts: e.Conflicts}))
				}
			} else if err := t.JSON(e); err != nil {
				return err
			}
		}
		c.After = cmp.Or(page.Next, c.After)
		if ctx.Err() != nil || !page.More && !c.Follow {
			t.Notef("to go on from here: --after %s", c.After)
			return gone
		}
		if c.Follow && !begun { // from the second call, so that Ctrl-C has a position to print
			opts = append(opts, client.Wait(changesWait))
		}
	}
}
