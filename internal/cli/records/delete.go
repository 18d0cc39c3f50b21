package records

import (
	"cmp"
	"context"
	"errors"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/filecmd"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// DeleteCmd is depot delete.
type DeleteCmd struct {
	Key     string      `arg:"" help:"The key."`
	Context contextFlag `help:"Delete exactly what this context, from depot get, had seen."`
	// WithFiles saves deleting a record's files one by one. It is off since files may have to outlive their record, as
	// evidence does. Turn it on when they should not. See journal/switches.md.
	WithFiles bool `help:"Then delete the key's file too, and the files under KEY/."`
	// Amend withdraws a sealed document. It is off since an old clean-up script would otherwise delete signed ones.
	// Turn it on for one that you mean to withdraw. See journal/seals.md.
	Amend bool `help:"Delete a document even if it is sealed. This needs the amend right, and its seals stay."`
	space
	target.Remote
}

func (*DeleteCmd) Help() string {
	return display.Help("Deletes the key's one value, and prints it. If the key has siblings, it refuses, unless --context "+
		"shows that you have seen them. A value saved concurrently at another depot survives. "+
		"If the key has no value, all this goes for its document.",
		"depot delete wagon/7",
		`depot delete wagon/7 --context "$context"`)
}

func (c *DeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	err := c.deleteRecord(ctx, t, depot)
	gone := err != nil && exit.Explain(err).Code == exit.NotFound // as when an earlier command was interrupted
	if !c.WithFiles || err != nil && !gone {
		return err
	}
	deleted, failed := filecmd.DeleteUnder(ctx, depot, c.Key)
	if deleted == 0 {
		return cmp.Or(failed, err)
	} else if c.JSON {
		return cmp.Or(failed, t.JSON(map[string]int{"deleted_files": deleted}))
	}
	t.Printf("deleted %s\n", display.Count(deleted, "file"))
	return failed
}

func (c *DeleteCmd) deleteRecord(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	done, seen, partial := receipt{Key: c.Key}, client.Context(c.Context), false
	if seen == "" {
		item, doc, err := c.read(ctx, depot, c.Key)
		switch {
		case err != nil:
			return err
		case doc != nil && len(doc.Conflicts) > 0:
			return hasConflicts(*doc, "deleting it would discard every value")
		case doc != nil && doc.Exists():
			c.Docs, seen, done.Fields, partial = true, doc.Context, doc.Doc, doc.Partial
		case len(item.Siblings) == 0:
			return noValue(c.Key)
		default:
			seen, done.Replaced, partial = item.Context, item.Siblings, item.Partial
		}
		if err := checkSingle(item, "deleting it"); err != nil {
			return err
		}
	}
	var err error
	if !c.Docs {
		done.Result, err = depot.Delete(ctx, c.Key, seen)
	}
	if c.Docs || !c.Values && errors.Is(err, client.ErrBadContext) { // a context opens only for what it was read from
		deleteDoc := depot.DeleteDoc
		if c.Amend {
			deleteDoc = depot.DeleteSealed
		}
		done.Result, err = deleteDoc(ctx, c.Key, seen)
	}
	if err != nil {
		return done.failed(t, err)
	} else if partial {
		left := exit.Fail(exit.Failed, "the same command again", "%s was too large to read whole, so some of it is left", c.Key)
		return cmp.Or(done.print(t, "deleted part of", c.JSON), left)
	}
	return done.print(t, "deleted", c.JSON)
}
