package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// undoProgressEvery spaces out the lines of progress.
const undoProgressEvery = 5 * time.Second

// UndoCmd is depot undo.
type UndoCmd struct {
	Key    string  `arg:"" optional:"" help:"The key."`
	Prefix *string `help:"Every key that starts with this, in place of one key."`
	Author string  `required:"" help:"Whose edits to undo."`
	Since  moment  `required:"" placeholder:"TIME" help:"Undo the edits from then on: 2027-01-05T12:00:00Z, a local '2027-01-05 12:00', or an age such as 90m or 3d."`
	Until  moment  `placeholder:"TIME" help:"Only edits up to then."`
	// Apply makes the writes. It is off since a wrong author or time would take back good edits. Turn it on once the
	// dry run looks right. See journal/switches.md.
	Apply bool `help:"Make the writes. Otherwise it is a dry run."`
	// DespiteGaps lets an undo go on while the archive lacks edits. It is off since one of those may have removed a
	// value that would come back. Turn it on for a gap that will never be filled. See journal/undo.md.
	DespiteGaps bool `help:"Go on though the archive lacks some edits. A value that one of those removed may come back."`
	Quiet       bool `help:"Print only what is left for a person."`
	target.Remote
}

func (*UndoCmd) Help() string {
	return display.Help("Takes back one author's edits with ordinary writes, and keeps everybody else's. "+
		"It needs an archive: see depot archive. It only prints what it would do, until you add --apply. "+
		"It lists each field that it leaves for a person, and then exits with 4. "+
		"If it is interrupted, run it again: nothing is written twice.",
		"depot undo --author importer --prefix wagon/ --since '2027-01-09 10:00' --until '2027-01-09 10:20'",
		"depot undo wagon/7 --author j.patel --since 10m --apply")
}

// undoTotals are those of the pages so far.
type undoTotals struct{ edits, records, left int }

func (c *UndoCmd) summary(n undoTotals) string {
	verbs := [2]string{"would put", "leave"}
	if c.Apply {
		verbs = [2]string{"put", "left"}
	}
	return fmt.Sprintf("%s of %s: %s %s right, and %s %s",
		display.Count(n.edits, "edit"), display.Printable([]byte(c.Author)),
		verbs[0], display.Count(n.records, "record"), verbs[1], display.Count(n.left, "field"))
}

func (c *UndoCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if (c.Key == "") == (c.Prefix == nil) {
		return exit.Fail(exit.Usage, `depot undo KEY, or --prefix "" for every key`,
			"give a key or --prefix, and not both")
	}
	q := client.UndoQuery{
		Author: c.Author, Key: c.Key, Prefix: *cmp.Or(c.Prefix, new("")), EveryKey: c.Prefix != nil && *c.Prefix == "",
		Since: c.Since.at, Until: c.Until.at, Apply: c.Apply, DespiteGaps: c.DespiteGaps,
	}
	var totals undoTotals
	var coverage client.Coverage
	noted := time.Now()
	for page, err := range depot.Undo(ctx, q) {
		if err != nil {
			return c.stopped(t, totals, err)
		} else if err := c.print(t, page); err != nil {
			return err
		}
		totals = undoTotals{totals.edits + page.Edits, totals.records + len(page.Ops), totals.left + len(page.Left)}
		if coverage = page.Coverage; page.Next != "" && time.Since(noted) >= undoProgressEvery {
			t.Notef("so far, %s", c.summary(totals))
			noted = time.Now()
		}
	}
	if t.Notef("%s", c.summary(totals)); !c.Apply && totals.records > 0 {
		t.Notef("nothing is written without --apply")
	}
	_ = noteCoverage(t, coverage) // there are gaps only with --despite-gaps
	if totals.left > 0 {
		return exit.Fail(exit.Siblings, "depot history KEY for each, and then depot patch or depot put",
			"a person must look at %s", display.Count(totals.left, "field"))
	}
	return nil
}

func (c *UndoCmd) stopped(t *terminal.Terminal, totals undoTotals, err error) error {
	if totals != (undoTotals{}) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Notef("stopped after %s; run it again to finish", c.summary(totals))
	}
	if errors.Is(err, client.ErrHistoryIncomplete) {
		return exit.Fail(exit.Failed, "again once depot archive status shows no gap, or --despite-gaps", "%v", err)
	}
	return err
}

func (c *UndoCmd) print(t *terminal.Terminal, page client.UndoPage) error {
	if c.Quiet {
		page.Ops = nil
	}
	for _, op := range page.Ops {
		if !c.JSON {
			t.Printf("%s  %s\n", op.Op, op.Key)
			showDiff(t, op.Diff)
		} else if err := t.JSON(op); err != nil {
			return err
		}
	}
	for _, left := range page.Left {
		if !c.JSON {
			t.Printf("leave  %s: %s\n", left.Key, display.Printable([]byte(left.Detail)))
			if len(left.Now)+len(left.Old) > 0 {
				t.Printf("    %sis %s, and was %s\n",
					fieldName(left.Path), spellValues(left.Now), spellValues(left.Old))
			}
		} else if err := t.JSON(left); err != nil {
			return err
		}
	}
	return nil
}
