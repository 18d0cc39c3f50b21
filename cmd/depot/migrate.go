package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

type migrateCmd struct {
	Dir   target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The member's folder, which holds identity/ and data/."`
	Check bool             `help:"Change nothing: say whether the folder can be migrated, and the time and room that it needs. The member may be running."`
	JSON  bool             `help:"Print JSON."`
}

func (*migrateCmd) Help() string {
	return display.Help("Converts the data of release 1.0 or 1.1, as depot serve does by itself. It is safe to stop at any moment. "+
		"The old data stays in data/"+migrate.OldDir+" until you remove it.",
		"depot migrate --check --dir /var/lib/depot",
		"depot migrate --dir /var/lib/depot")
}

func (c *migrateCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	id, err := c.Dir.Load()
	if err != nil {
		return err
	}
	name := id.Self().Name
	needed, err := migrate.Needed(vfs.Default, c.Dir.Data())
	if err != nil {
		return fmt.Errorf("open %s: %w", c.Dir.Data(), err)
	}
	bar := t.Progress("reading", -1, terminal.InKeys)
	progress := func(records, entries int64) {
		bar.ChangeMax64(max(entries, 1))
		_ = bar.Set64(records) // a bar that cannot be drawn stops nothing
	}
	result, summary := map[string]any{"name": name, "needed": needed}, name+" needs no migration"
	switch {
	case needed && c.Check:
		var plan migrate.Plan
		if plan, err = migrate.Check(ctx, vfs.Default, c.Dir.Data(), progress); err != nil {
			err = fmt.Errorf("check %s: %w", c.Dir.Data(), err)
		}
		took := max(time.Second, plan.Time.Round(time.Second))
		result["format"], result["records"], result["generation"] = plan.Format, plan.Records, fmt.Sprintf("%x", plan.Generation)
		result["bytes"], result["free_bytes"], result["seconds"] = plan.Bytes, plan.Free, took.Seconds()
		summary = fmt.Sprintf("%s can be migrated: %s of format %d, in about %s. It needs %s, and %s are free. Its generation is %x",
			name, display.Count(plan.Records, "record"), plan.Format, took, display.Size(plan.Bytes), display.Size(plan.Free), plan.Generation)
	case needed:
		var records int64
		records, err = datadir.Migrate(ctx, c.Dir.Data(), id, progress)
		result["records"], summary = records, fmt.Sprintf("migrated %s: %s", name, display.Count(records, "record"))
		if old := filepath.Join(c.Dir.Data(), migrate.OldDir); disk.Exists(vfs.Default, old) {
			result["old"], summary = old, summary+". Remove "+display.ShellWord(old)+" once the cluster has caught up"
		}
	}
	if bar.Finish(); err != nil {
		return err
	} else if c.JSON {
		return t.JSON(result)
	}
	t.Printf("%s\n", summary)
	return nil
}
