package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"depotledger.example/depot/client"
)

type backupCmd struct {
	File string `arg:"" predictor:"file" help:"The file to write. With -, standard output."`
	remote
}

func (*backupCmd) Help() string {
	return help("Takes a consistent copy of the member's replica, which goes on serving. Every block is checked, and the file appears only once "+
		"it is whole. It holds every record, unencrypted, and not the member's identity.",
		"depot backup d001.tar",
		"depot backup - | ssh vault 'cat > d001.tar'")
}

func (c *backupCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	var written int64
	err := t.save(c.File, func(w io.Writer) (err error) {
		if isTerminal(w) {
			return fail(exitUsage, "depot backup FILE", "a backup is not for a terminal")
		}
		bar := t.progress("backing up", -1, inBytes)
		defer bar.Finish()
		written, err = depot.Backup(ctx, io.MultiWriter(w, bar))
		return err
	})
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fail(exitUnavailable, "again in a moment: a member breaks off a backup when it stops, or meets damage. Its log says why",
			"back up %s: %w", c.URL, err)
	case err != nil:
		return fmt.Errorf("back up %s: %w", c.URL, err)
	case t.isOutput(c.File):
		return nil
	case c.JSON:
		return t.json(map[string]any{"file": c.File, "bytes": written})
	}
	t.printf("wrote %s to %s\n", size(written), c.File)
	return nil
}
