package filecmd

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type heldCmd struct {
	State  string `arg:"" enum:"kept,unsent,short,deleted,pinned,cached" help:"kept, unsent, short, deleted, pinned or cached."`
	Prefix string `arg:"" optional:"" help:"Only keys that start with this."`
	target.Remote
}

func (*heldCmd) Help() string {
	return display.Help("Lists this member's own copies, in no order. It is a keeper of the kept ones, and has yet to hand the unsent ones "+
		"to theirs. It lacks some of the short ones. Deleted ones wait to be collected, but an orphan never is: its record was lost.",
		"depot file held unsent",
		"depot file held deleted wagon/7/")
}

func (c *heldCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	table := t.Table()
	defer table.Flush()
	listed := 0
	for f, err := range depot.HeldFiles(ctx, c.State, c.Prefix) {
		if err == nil && c.JSON {
			err = t.JSON(f)
		} else if err == nil {
			if listed == 0 {
				fmt.Fprintln(table, "KEY\tSIZE\tTYPE\tID")
			}
			_, err = fmt.Fprintf(table, "%s\t%s\t%s\t%s%s\n", display.Printable([]byte(f.Key)), display.Size(f.Size), f.Type, f.ID,
				map[bool]string{true: " (an orphan)"}[f.Orphan])
		}
		if listed++; err != nil {
			return err
		} else if listed%tableRows == 0 {
			table.Flush()
		}
	}
	if listed == 0 && !c.JSON {
		t.Notef("no %s files", c.State)
	}
	return nil
}

type restoreCmd struct {
	Key  string `arg:"" optional:"" help:"The deleted file's key. With --from, a prefix."`
	ID   string `xor:"source" help:"Which of the key's deleted files, from depot file held deleted."`
	From string `xor:"source" placeholder:"DIR" predictor:"dir" help:"A folder of depot file backup."`
	saving
}

func (*restoreCmd) Help() string {
	return display.Help("Saves this member's copy of a deleted or replaced file again, as a new file. With --from, it gives this member "+
		"the bytes of the files that it is short of. Run either at a keeper.",
		"depot file restore wagon/7/axle.jpg",
		"depot file restore --from /vault/files")
}

func (c *restoreCmd) Validate() error {
	if c.Key == "" && c.From == "" {
		return errors.New("give the key of a deleted file, or --from")
	}
	return nil
}

func (c *restoreCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if c.From != "" {
		var supplied tally
		if err := supply(ctx, t, depot, vault(c.From), c.Key, &supplied); err != nil {
			return err
		}
		return supplied.report(t, c.JSON, "restored", "another backup; or depot file delete, to give them up")
	}
	id, err := deletedID(ctx, depot, c.Key, c.ID)
	if err != nil {
		return err
	}
	r, err := depot.OpenHeldFile(ctx, c.Key, id)
	if err != nil {
		return notHeld(c.Key, err)
	}
	defer r.Close()
	return c.save(ctx, t, depot, c.Key, source{r, r.Size, r.Type, r.ID})
}

// deletedID returns the ID that was given, or else that of the member's only deleted copy of a key.
func deletedID(ctx context.Context, depot *client.Client, key, given string) (id string, _ error) {
	if given != "" {
		return given, nil
	}
	for f, err := range depot.HeldFiles(ctx, "deleted", key) {
		switch {
		case err != nil:
			return "", err
		case f.Key == key && id != "":
			return "", exit.Fail(exit.Siblings, "depot file held deleted "+display.ShellWord(key)+", and then --id",
				"this member has several deleted files of %s", key)
		case f.Key == key:
			id = f.ID
		}
	}
	if id == "" {
		return "", notHeld(key, client.ErrNotFound)
	}
	return id, nil
}

func notHeld(key string, err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return exit.Fail(exit.NotFound, "the --url of each of its keepers, which depot keepers list names",
			"this member has no such deleted file of %s", key)
	}
	return err
}

type discardCmd struct {
	Key string `arg:"" help:"The deleted file's key."`
	ID  string `help:"Which of the key's deleted files, from depot file held deleted."`
	target.Remote
}

func (*discardCmd) Help() string {
	return display.Help("Removes this member's copy of a deleted file or an orphan for good, without waiting for keep_deleted. "+
		"To erase a file, run it at each keeper.",
		"depot file discard wagon/7/axle.jpg")
}

func (c *discardCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	id, err := deletedID(ctx, depot, c.Key, c.ID)
	if err == nil {
		err = notHeld(c.Key, depot.DiscardFile(ctx, c.Key, id))
	}
	return c.Confirm(t, "discarded", c.Key, err)
}
