package records

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/bulk"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/filecmd"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// ExportCmd is depot export.
type ExportCmd struct {
	File   string   `arg:"" default:"-" predictor:"file" help:"The file. With - or none, standard output."`
	Prefix string   `help:"Only keys that start with this."`
	CSV    bool     `help:"Write only the documents, as CSV for a spreadsheet."`
	Fields []string `placeholder:"PATH" help:"The CSV's columns, if not every field."`
	target.Remote
}

func (*ExportCmd) Help() string {
	return display.Help(`Writes one {"key", "value"} a line, in key order, with a line for each sibling, and then a {"key", "doc"} for each document. `+
		"Keys are read a page at a time; for a copy of one moment, or one with seals, use depot backup.",
		"depot export records.jsonl",
		"depot export --prefix wagon/7/ | jq -r .value",
		"depot export parts.csv --csv --prefix part/")
}

func (c *ExportCmd) Validate() error {
	if len(c.Fields) > 0 && !c.CSV {
		return errors.New("--fields chooses the columns of --csv")
	}
	return checkColumns(c.Fields)
}

// noteOmissions says where the file's form may not be what was meant.
func (c *ExportCmd) noteOmissions(ctx context.Context, t *terminal.Terminal, depot *client.Client) {
	if !c.CSV && strings.HasSuffix(strings.ToLower(c.File), ".csv") {
		t.Notef("%s has JSON lines: for CSV, give --csv", c.File)
	} else if c.CSV {
		for _, err := range depot.Scan(ctx, client.Query{Prefix: c.Prefix, PageSize: 1, KeysOnly: true}) {
			if err == nil {
				t.Notef("a CSV has only documents: export the plain values without --csv")
			}
			break
		}
	}
}

func (c *ExportCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if filecmd.Any(ctx, depot, client.Query{Prefix: c.Prefix}) {
		defer t.Notef("an export has no files: depot file backup copies those")
	}
	var values int64
	sealed := false
	err := t.Save(c.File, func(w io.Writer) (err error) {
		if !terminal.IsTerminal(w) {
			bar := t.Progress("exporting", -1, terminal.InBytes)
			defer bar.Finish()
			w = io.MultiWriter(w, bar)
		}
		observe := func(doc client.Document) { sealed = sealed || doc.Sealed }
		if c.CSV {
			values, err = bulk.ExportSheet(ctx, depot, c.Prefix, c.Fields, w, observe)
		} else {
			values, err = bulk.Export(ctx, depot, c.Prefix, w, observe)
		}
		return explainColumns(err)
	})
	if err == nil {
		c.noteOmissions(ctx, t, depot)
	}
	if sealed {
		t.Notef("an export has no seals, so an import leaves its documents unsealed: depot seals lists them, and depot backup keeps them")
	}
	switch {
	case t.IsOutput(c.File):
		return err
	case err != nil:
		return fmt.Errorf("%s was not written: %w", c.File, err)
	case c.JSON:
		return t.JSON(map[string]any{"file": c.File, "exported": values})
	}
	t.Printf("exported %s to %s\n", display.Count(values, "value"), c.File)
	return nil
}
