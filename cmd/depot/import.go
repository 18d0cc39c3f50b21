package main

import (
	"context"
	"errors"
	"io"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/bulk"
)

// importPatience lets a long import ride out a restart of its member.
const importPatience = 2 * time.Minute

type importCmd struct {
	File string `arg:"" default:"-" predictor:"file" help:"The file. With - or none, standard input."`
	// SkipExisting keeps an old file from bringing back, as siblings, values that crews have since replaced; that gain was not measured. It is off
	// since it leaves lines out. Turn it on to repeat an import into a cluster that is in use. See journal/import.md.
	SkipExisting bool `help:"Leave alone any key that has a value which is not in the file, or only part of a line."`
	Parallel     int  `default:"4" help:"How many batches to send at once."`
	remote
}

func (*importCmd) Help() string {
	return help(`Reads one {"key", "value"} or {"key", "doc"} a line. It replaces nothing: a value that its key already has is skipped, `+
		"and a different one becomes a sibling, or a conflict. So after an interruption, however long, run it again.",
		"depot import records.jsonl",
		"zstdcat records.jsonl.zst | depot import --parallel 8")
}

func (c *importCmd) Validate() error {
	if c.Parallel < 1 || c.Parallel > 64 {
		return errors.New("--parallel must be from 1 to 64")
	}
	return nil
}

func (c *importCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	if _, err := depot.Status(ctx); err != nil { // A wrong address deserves no patience.
		return err
	}
	c.RetryFor = max(c.RetryFor, importPatience)
	depot, err := c.connectTo(c.URL)
	if err != nil {
		return err
	}
	in, total, err := t.open(ctx, c.File)
	if err != nil {
		return err
	}
	defer in.Close()
	bar := t.progress("importing", total, inBytes)
	tally, err := bulk.Import(ctx, depot, io.TeeReader(in, bar), bulk.Options{Parallel: c.Parallel, SkipExisting: c.SkipExisting})
	bar.Finish()
	if err != nil {
		const try = "running it again once that is put right: what is already in will be skipped"
		return fail(explain(err).code, try, "import stopped after saving %s: %w", count(tally.Imported, "value"), err)
	}
	if c.JSON {
		return t.json(tally)
	}
	t.printf("imported %s, skipped %s\n", count(tally.Imported, "value"), count(tally.Skipped, "value"))
	if tally.Conflicts > 0 {
		t.notef("%s already had another value, which was kept: see depot conflicts", count(tally.Conflicts, "key"))
	}
	if tally.Counters > 0 {
		t.notef("left %s unchanged, though the file has another count: set a counter with depot patch", count(tally.Counters, "counter"))
	}
	return nil
}
