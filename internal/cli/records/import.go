package records

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/bulk"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// importPatience lets a long import ride out a restart of its member.
const importPatience = 2 * time.Minute

// ImportCmd is depot import.
type ImportCmd struct {
	File      string            `arg:"" default:"-" predictor:"file" help:"The file. With - or none, standard input."`
	Key       *bulk.KeyTemplate `placeholder:"TEMPLATE" help:"Make a document of each row or object, under a key such as 'part/{serial}'."`
	Number    []string          `sep:"none" placeholder:"COLUMN" help:"A CSV's column that holds numbers. Other cells are strings."`
	Delimiter delimiter         `placeholder:"CHAR" help:"What separates a CSV's cells, if not a comma: ';', '|' or tab."`
	// DecimalPoint reads 1.250 as a decimal from the first row. It is off since, between semicolons, that may mean
	// 1,250. Turn it on if the file has no separators of thousands. See
	// journal/bugs/bug-public18-semicolons-and-decimal-points.md.
	DecimalPoint bool `help:"Read a number such as 1.250 as a decimal, though semicolons are between the cells."`
	// KeepTotals takes a record whose name is Total. It is off since such a row is usually a spreadsheet's sums. Turn
	// it on once you have looked at the row. See journal/import-files.md.
	KeepTotals bool `help:"Import a CSV's row of 'Total' and numbers, which is otherwise a bad record."`
	// KeepHeaders takes a record that looks like a header. It is off since a joined file's rows would then land in the
	// wrong fields. Turn it on once you have looked at the row. See journal/import-files.md.
	KeepHeaders bool   `help:"Import a CSV's row that has only some of its header's names, which otherwise stops the import."`
	Rejects     string `placeholder:"FILE" predictor:"file" help:"Go on past bad records, and write each here, with its line and the cause."`
	DryRun      bool   `help:"Check the whole file, and say what would be imported. Write nothing."`
	// SkipExisting keeps an old file from bringing back, as siblings, values that crews have since replaced; that gain was not measured. It is off
	// since it leaves lines out. Turn it on to repeat an import into a cluster that is in use. See journal/import.md.
	SkipExisting bool `help:"Leave alone any key that has a value already."`
	// RestoreDeleted lets a file undo deletes a second time. It is off since running an interrupted import again would
	// undo crews' deletes. Turn it on to restore records. See journal/import-progress.md.
	RestoreDeleted bool `xor:"deleted" help:"Write the missing records that an earlier import of this file saved, or may have."`
	// SkipDeleted lets a repeated import succeed after crews' deletes. It is off since a record that was lost with a disk
	// looks deleted too. Turn it on if the cluster has lost nothing. See journal/import-progress.md.
	SkipDeleted bool `xor:"deleted" help:"Take the missing records that an earlier import of this file saved for deleted, and leave them out."`
	// AllowBehind lets a depot that is cut off load new records. It is off since counts that exist elsewhere would be
	// doubled. Turn it on for records that no other depot has. See
	// journal/bugs/bug-lead5-import-at-a-member-that-is-behind.md.
	AllowBehind bool `help:"Import at a site that is cut off, is catching up, or lacks the file's increments. Give it only for records that no other depot has."`
	Parallel    int  `default:"8" help:"How many batches to send at once."`
	target.Remote
}

// A delimiter is a flag of one character, or the word tab.
type delimiter rune

func (d *delimiter) UnmarshalText(text []byte) error {
	if s := string(text); s == "tab" || s == `\t` {
		text = []byte("\t")
	}
	r, n := utf8.DecodeRune(text)
	if n != len(text) || strings.ContainsRune("\x00\"\r\n\ufffd", r) {
		return fmt.Errorf("%q is not one character such as ';', or tab", text)
	}
	*d = delimiter(r)
	return nil
}

func (*ImportCmd) Help() string {
	return display.Help(`Reads {"key", "value"} and {"key", "doc"} objects or a CSV that depot wrote, or with --key any CSV or any JSON objects. `+
		"It replaces nothing: a value that its key already has is skipped, "+
		"and a different one becomes a sibling, or a conflict. So after an interruption, however long, run it again.",
		"depot import records.jsonl.gz",
		"depot import parts.csv --key 'part/{serial}' --number km --dry-run",
		"depot import parts.json --key 'part/{serial}' --rejects bad.jsonl",
		"zstdcat records.jsonl.zst | depot import --parallel 16")
}

func (c *ImportCmd) Validate() error {
	if c.Parallel < 1 || c.Parallel > 64 {
		return errors.New("--parallel must be from 1 to 64")
	} else if c.Key == nil && (len(c.Number) > 0 || c.Delimiter != 0 || c.DecimalPoint || c.KeepTotals || c.KeepHeaders) {
		return errors.New("--number, --delimiter, --decimal-point, --keep-totals and --keep-headers are for a CSV, which needs --key")
	}
	return nil
}

func (c *ImportCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	status, err := depot.Status(ctx) // A wrong address deserves no patience.
	if err != nil {
		return err
	}
	behindFor := c.RetryFor
	c.RetryFor = max(c.RetryFor, importPatience)
	depot, err = c.ConnectTo(c.URL)
	if err != nil {
		return err
	}
	in, total, err := t.Open(ctx, c.File)
	if err != nil {
		return err
	}
	defer in.Close()
	if terminal.IsFile(in, c.Rejects) || c.File == terminal.StandardStream && terminal.IsFile(t.In, c.Rejects) {
		return exit.Fail(exit.Usage, "another name for --rejects", "%s is the file that is being imported", c.Rejects)
	}
	progress, err := c.openProgress(status.Cluster)
	if err != nil {
		t.Notef("this import cannot record its progress, so a second run would bring back what is deleted meanwhile: %v", err)
	}
	var tally bulk.Tally
	err = c.withRejects(t, func(rejects io.Writer) (err error) {
		bar := t.Progress("importing", total, terminal.InBytes)
		defer bar.Finish()
		var refused func(error)
		if c.DryRun {
			refused = func(why error) {
				_ = bar.Clear()
				t.Notef("%s", display.Printable([]byte(why.Error())))
			}
		}
		tally, err = bulk.Import(ctx, depot, io.TeeReader(in, bar), bulk.Options{
			Parallel: c.Parallel, BehindFor: behindFor, AllowBehind: c.AllowBehind,
			SkipExisting: c.SkipExisting, DryRun: c.DryRun, Rejects: rejects, Refused: refused,
			Progress: progress, RestoreDeleted: c.RestoreDeleted, SkipDeleted: c.SkipDeleted, DecimalPoint: c.DecimalPoint,
			Key: c.Key, Delimiter: rune(c.Delimiter), Numbers: c.Number, KeepTotals: c.KeepTotals, KeepHeaders: c.KeepHeaders,
		})
		return err
	})
	err = errors.Join(err, progress.Close())
	c.noteOmissions(t, tally)
	stopped := "import stopped after saving " + display.Count(tally.Imported, "value")
	if c.DryRun {
		stopped = "nothing was written. The trial stopped, as an import would"
	}
	switch {
	case errors.Is(err, bulk.ErrNumbersInJSON), errors.Is(err, bulk.ErrSheetHasKeys), errors.Is(err, bulk.ErrSheetDelimiter):
		return &exit.Failure{Err: err, Code: exit.Usage}
	case errors.Is(err, bulk.ErrBehind) && !errors.Is(err, client.ErrOutcomeUnknown):
		const try = "again once depot status shows that it has caught up; or --allow-behind, if no other depot has these records"
		return exit.Fail(exit.Unavailable, try, "%s: %w", stopped, err)
	case errors.Is(err, bulk.ErrLacksIncrements) && !errors.Is(err, client.ErrOutcomeUnknown):
		const try = "again once the edits of the site that made the export have come here; or --allow-behind, if they never will"
		return exit.Fail(exit.Unavailable, try, "%s: %w", stopped, err)
	case err != nil && c.DryRun:
		return fmt.Errorf("nothing was written. The trial passed %s, and found faults: %w", display.Count(tally.Imported, "value"), err)
	case err != nil:
		const try = "running it again once that is put right: what is already in will be skipped"
		return exit.Fail(exit.Explain(err).Code, try, "%s: %w", stopped, err)
	case tally.InDoubt > 0:
		return exit.Fail(exit.Failed, "the causes in "+c.Rejects, "imported %s, and left some in doubt",
			display.Count(tally.Imported, "value"))
	case tally.Rejected > 0 && tally.Imported+tally.Skipped == 0:
		return exit.Fail(exit.Failed, "the causes in "+c.Rejects, "every record was rejected")
	case tally == bulk.Tally{}:
		t.Notef("the file has no records")
	}
	if c.Rejects != "" && t.IsOutput(c.Rejects) {
		t = &terminal.Terminal{Out: t.Err, Err: t.Err}
	}
	return c.print(t, tally)
}

// openProgress opens what the user's earlier imports of this file into a cluster have recorded.
func (c *ImportCmd) openProgress(cluster string) (*bulk.Progress, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	} else if cluster == "" {
		return nil, errors.New("the site runs release 3.0, which does not name its cluster")
	}
	return bulk.OpenProgress(filepath.Join(cache, "depot-ledger", "imports"), cluster, c.File)
}

// withRejects keeps the file of rejects even if the import stops, since that has gone past those records.
func (c *ImportCmd) withRejects(t *terminal.Terminal, run func(rejects io.Writer) error) error {
	if c.Rejects == "" {
		return run(nil)
	}
	var runErr error
	saveErr := t.Save(c.Rejects, func(w io.Writer) error {
		buffered := bufio.NewWriter(w)
		runErr = run(buffered)
		return buffered.Flush()
	})
	return errors.Join(runErr, saveErr)
}

// noteOmissions says what the file has that the replica was not given, whether or not the import ended well.
func (c *ImportCmd) noteOmissions(t *terminal.Terminal, tally bulk.Tally) {
	if tally.Rejected > 0 {
		t.Notef("rejected %s: see %s", display.Count(tally.Rejected, "record"), c.Rejects)
	}
	if tally.Deleted > 0 {
		t.Notef("left out %s that an earlier import saved, as --skip-deleted asks", display.Count(tally.Deleted, "value"))
	}
	if tally.InDoubt > 0 {
		t.Notef("left out %s whose keys are missing, and may have been deleted. --dry-run lists them all. "+
			"Take the deleted ones out of the file, or give --skip-deleted; --restore-deleted writes them all",
			display.Count(tally.InDoubt, "value"))
	}
	if tally.Nulls > 0 {
		t.Notef("left out %s, since a document holds no null and no empty number. The first is %s",
			display.Count(tally.Nulls, "null field"), tally.FirstNull)
	}
	if tally.CutAt > 0 {
		t.Notef("line %d: the file ends with no line break. Some programs save it so, but if it was cut short, so is its last cell", tally.CutAt)
	}
	if tally.FirstLost > 0 {
		t.Notef("line %d: %v", tally.FirstLost, datafile.ErrLostCharacter)
	}
	if tally.Extremes > 0 {
		t.Notef("left %s with a $max or $min unchanged, though the file has another value: set one with depot patch", display.Count(tally.Extremes, "field"))
	}
	if tally.Counters > 0 {
		t.Notef("left %s unchanged, though the file has another count: set a counter with depot patch", display.Count(tally.Counters, "counter"))
	}
}

func (c *ImportCmd) print(t *terminal.Terminal, tally bulk.Tally) error {
	summary, conflicts := "imported %s, skipped %s\n", "%s already had another value, which was kept: see depot conflicts"
	if c.DryRun {
		summary, conflicts = "would import %s, and skip %s; nothing was written\n", "%s would be in conflict with the member's value"
	}
	if c.JSON {
		return t.JSON(tally)
	}
	t.Printf(summary, display.Count(tally.Imported, "value"), display.Count(tally.Skipped, "value"))
	if tally.Conflicts > 0 {
		t.Notef(conflicts, display.Count(tally.Conflicts, "key"))
	}
	return nil
}
