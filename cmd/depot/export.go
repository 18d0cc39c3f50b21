package main

import (
	"context"
	"fmt"
	"io"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/bulk"
)

type exportCmd struct {
	File   string `arg:"" default:"-" predictor:"file" help:"The file. With - or none, standard output."`
	Prefix string `help:"Only keys that start with this."`
	remote
}

func (*exportCmd) Help() string {
	return help(`Writes one {"key", "value"} a line, in key order, with a line for each sibling, and then a {"key", "doc"} for each document. `+
		"Keys are read a page at a time; for a copy of one moment, use depot backup.",
		"depot export records.jsonl",
		"depot export --prefix wagon/7/ | jq -r .value")
}

func (c *exportCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	var values int64
	err := t.save(c.File, func(w io.Writer) (err error) {
		if !isTerminal(w) {
			bar := t.progress("exporting", -1, inBytes)
			defer bar.Finish()
			w = io.MultiWriter(w, bar)
		}
		values, err = bulk.Export(ctx, depot, c.Prefix, w)
		return err
	})
	switch {
	case t.isOutput(c.File):
		return err
	case err != nil:
		return fmt.Errorf("%s was not written: %w", c.File, err)
	case c.JSON:
		return t.json(map[string]any{"file": c.File, "exported": values})
	}
	t.printf("exported %s to %s\n", count(values, "value"), c.File)
	return nil
}
