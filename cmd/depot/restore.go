package main

import (
	"cmp"
	"context"
	"io"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/storage/vfs"
)

type restoreCmd struct {
	File string           `arg:"" predictor:"file" help:"The backup. With -, standard input."`
	Dir  target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The member's folder. Its data/ must hold no replica."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON."`
}

func (*restoreCmd) Help() string {
	return display.Help("Unpacks a backup, from any member of the same cluster, as this member's data. The member then knows "+
		"that its disk is old, and answers nothing about keys until it has caught up from a peer.",
		"depot restore d001.tar --dir /var/lib/depot")
}

func (c *restoreCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	id, err := c.Dir.Load()
	if err != nil {
		return err
	}
	in, total, err := t.Open(ctx, c.File)
	if err != nil {
		return err
	}
	defer in.Close()
	defer context.AfterFunc(ctx, func() { in.Close() })()
	bar := t.Progress("restoring", total, terminal.InBytes)
	migrating := false
	err = datadir.Restore(vfs.Default, c.Dir.Data(), id, io.TeeReader(in, bar), func(records, entries int64) {
		if !migrating {
			bar.Finish()
			bar, migrating = t.Progress("migrating", max(entries, 1), terminal.InKeys), true
		}
		_ = bar.Set64(records) // a bar that cannot be drawn stops nothing
	})
	bar.Finish()
	if err != nil {
		return cmp.Or(ctx.Err(), err) // an interrupt shows as a closed file
	}
	if c.JSON {
		return t.JSON(map[string]any{"name": id.Self().Name, "dir": c.Dir})
	}
	t.Printf("restored %s. Start it, and it will catch up from a peer:\n\n  depot serve --dir %s\n", id.Self().Name, display.ShellWord(c.Dir.String()))
	return nil
}
