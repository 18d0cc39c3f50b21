package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type backupCmd struct {
	File string `arg:"" predictor:"file" help:"The file to write. With -, standard output."`
	target.Remote
}

func (*backupCmd) Help() string {
	return display.Help("Takes a consistent copy of the member's replica, which goes on serving. Every block is checked, and the file appears only once "+
		"it is whole. It holds every record, unencrypted, and not the member's identity. Of files' bytes it has only those that have yet to "+
		"reach their keepers: depot file backup takes the rest.",
		"depot backup d001.tar",
		"depot backup - | ssh vault 'cat > d001.tar'")
}

func (c *backupCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var written int64
	err := t.Save(c.File, func(w io.Writer) (err error) {
		if terminal.IsTerminal(w) {
			return exit.Fail(exit.Usage, "depot backup FILE", "a backup is not for a terminal")
		}
		bar := t.Progress("backing up", -1, terminal.InBytes)
		defer bar.Finish()
		written, err = depot.Backup(ctx, io.MultiWriter(w, bar))
		return err
	})
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return exit.Fail(exit.Unavailable, "again in a moment: a member breaks off a backup when it stops, or meets damage. Its log says why",
			"back up %s: %w", c.URL, err)
	case err != nil:
		return fmt.Errorf("back up %s: %w", c.URL, err)
	case t.IsOutput(c.File):
		return nil
	case c.JSON:
		return t.JSON(map[string]any{"file": c.File, "bytes": written})
	}
	t.Printf("wrote %s to %s\n", display.Size(written), c.File)
	return nil
}
