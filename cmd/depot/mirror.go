package main

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/mirror"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type mirrorCmd struct {
	// Database is a list, or the parser would print the rest of a URL that a space has split.
	Database []string `arg:"" sep:"none" help:"A URL such as postgres://user@host/name. Keep the password in PGPASSWORD or ~/.pgpass."`
	Table    string   `required:"" placeholder:"NAME" help:"The table to make and keep. NAME_mirror says how far it has come."`
	Prefix   string   `help:"Only documents whose keys start with this."`
	// Once suits a nightly job. It is off since a mirror that stays stopped loses its place in the feed, and must scan every document.
	// See journal/mirror.md.
	Once bool `help:"Exit once the table has caught up."`
	// Rescan mends a table that somebody has changed. It is off since it reads every document. See journal/mirror.md.
	Rescan bool `help:"Read every document again, and mend any row that differs."`
	target.Remote
}

func (*mirrorCmd) Help() string {
	return display.Help("Copies documents to a PostgreSQL table, and follows their edits until Ctrl-C. "+
		"Run again, it goes on where it stopped. --url may list several members, with commas between, to use if one fails.",
		"depot mirror postgres://depot@reports/hollin --prefix wagon/ --table wagons --url https://hq1:7400,https://hq2:7400")
}

func (c *mirrorCmd) Validate() error {
	if len(c.Database) > 1 {
		return errors.New("give one database, as a URL with no spaces")
	}
	return nil
}

func (c *mirrorCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	database, err := mirror.ParseDatabase(c.Database[0])
	if err = errors.Join(err, mirror.CheckName(c.Table)); err != nil {
		return &exit.Failure{Err: err, Code: exit.Usage}
	}
	var handler slog.Handler = slog.NewTextHandler(&logWriter{to: t.Err}, nil)
	if c.JSON {
		handler = slog.NewJSONHandler(&logWriter{to: t.Err}, nil)
	}
	opts := mirror.Options{Database: database, Table: c.Table, Prefix: c.Prefix, Once: c.Once, Rescan: c.Rescan, Logger: slog.New(handler)}
	for url := range strings.SplitSeq(c.URL, ",") {
		member, err := c.ConnectTo(strings.TrimSpace(url))
		if err != nil {
			return err
		}
		defer member.Close()
		opts.Members = append(opts.Members, member)
	}
	if err := mirror.Run(ctx, opts); c.Once || ctx.Err() == nil {
		return err
	}
	return nil
}
