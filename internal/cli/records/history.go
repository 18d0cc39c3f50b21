package records

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

const (
	historyPage = 1000
	// momentLayout has the milliseconds, so that a time which is printed can be given to --at.
	momentLayout = time.DateTime + ".000"
	// gapsShown is how many are spelt out.
	gapsShown = 10
)

// A moment is a time on the command line. It is zero if none was given.
type moment struct{ at time.Time }

// UnmarshalText reads RFC 3339, a local date with or without a time, or how long ago.
func (m *moment) UnmarshalText(text []byte) error {
	spelt := string(text)
	days, err := strconv.ParseUint(strings.TrimSuffix(spelt, "d"), 10, 15)
	if err == nil && strings.HasSuffix(spelt, "d") {
		m.at = time.Now().AddDate(0, 0, -int(days))
		return nil
	} else if ago, err := time.ParseDuration(spelt); err == nil && ago >= 0 {
		m.at = time.Now().Add(-ago)
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		at, err := time.ParseInLocation(layout, strings.Replace(spelt, " ", "T", 1), time.Local)
		if err == nil && !at.IsZero() {
			m.at = at
			return nil
		}
	}
	return fmt.Errorf("%q is not a time such as 2027-01-05T12:00:00Z or '2027-01-05 12:00', "+
		"nor an age such as 90m or 3d", spelt)
}

func spellMoment(t time.Time) string { return t.Local().Format(momentLayout) }

// HistoryCmd is depot history.
type HistoryCmd struct {
	Key    string  `arg:"" optional:"" help:"The key."`
	Prefix *string `help:"Every key that starts with this, in place of one key."`
	Author string  `help:"Only this author's edits."`
	Since  moment  `placeholder:"TIME" help:"Only edits from then on: 2027-01-05T12:00:00Z, a local '2027-01-05 12:00', or an age such as 90m or 3d."`
	Until  moment  `placeholder:"TIME" help:"Only edits up to then."`
	Limit  int     `default:"100" help:"The most edits to print, or 0 for all."`
	target.Remote
}

func (*HistoryCmd) Help() string {
	return display.Help("Prints a record's edits from the latest back, with what each changed. "+
		"Any member gets them from an archive: "+
		"see depot archive. It exits with 1 if the archive lacks edits that may belong among them.",
		"depot history wagon/7",
		"depot history --prefix wagon/ --author importer --since 2h --limit 0 --json")
}

func (c *HistoryCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if (c.Key == "") == (c.Prefix == nil) {
		return exit.Fail(exit.Usage, `depot history KEY, or --prefix "" for every key`,
			"give a key or --prefix, and not both")
	} else if c.Limit < 0 {
		return exit.Fail(exit.Usage, "--limit 0, for all", "the limit is below zero")
	}
	q := client.HistoryQuery{
		Key: c.Key, Prefix: *cmp.Or(c.Prefix, new("")), Author: c.Author, Since: c.Since.at, Until: c.Until.at,
		Diffs: true, PageSize: min(cmp.Or(c.Limit, historyPage)+1, historyPage),
	}
	var coverage client.Coverage
	printed := 0
	for page, err := range depot.History(ctx, q) {
		if err != nil {
			return err
		} else if len(coverage.Gaps) == 0 {
			coverage = page.Coverage
		}
		for _, e := range page.Edits {
			if printed++; c.Limit > 0 && printed > c.Limit {
				t.Notef("there are more than %s: give a higher --limit, or 0 for all", display.Count(c.Limit, "edit"))
				return noteCoverage(t, coverage)
			} else if !c.JSON {
				showPastEdit(t, e)
			} else if err := t.JSON(e); err != nil {
				return err
			}
		}
	}
	if printed == 0 {
		t.Notef("no edits")
	}
	if c.Since.at.Before(coverage.Begins) {
		t.Notef("the archive at %s goes back to %s", coverage.Archive, spellMoment(coverage.Begins))
	}
	return noteCoverage(t, coverage)
}

func showPastEdit(t *terminal.Terminal, e client.PastEdit) {
	var remarks string
	if e.SavedAt != nil {
		remarks += "  (saved there at " + display.Timestamp(*e.SavedAt) + ")"
	}
	if e.Stamp != nil && e.Stamp.Sub(e.Time).Abs() >= time.Second {
		remarks += "  (its clock said " + display.Timestamp(*e.Stamp) + ")"
	}
	if e.Lost {
		remarks += "  (lost: the cluster no longer has it)"
	}
	t.Printf("%s  %s  %s  %s  %s%s\n", spellMoment(e.Time), e.Member,
		display.Printable([]byte(cmp.Or(e.Author, "-"))), e.Op, e.Key, remarks)
	if len(e.Diff) == 0 && len(e.Value()) > 0 {
		t.Printf("    %s\n", display.Preview(e.Value()))
	}
	showDiff(t, e.Diff)
}

func showDiff(t *terminal.Terminal, diff []client.Difference) {
	for _, d := range diff {
		t.Printf("    %s%s -> %s\n", fieldName(d.Path), spellValues(d.Before), spellValues(d.After))
	}
}

// fieldName returns what comes before a field's values, which is nothing for a plain value.
func fieldName(path string) string {
	if path == "" {
		return ""
	}
	return display.Preview([]byte(path)) + ": "
}

func spellValues(values []json.RawMessage) string {
	previews := make([]string, len(values))
	for i, value := range values {
		previews[i] = display.Preview(value)
	}
	switch len(values) {
	case 0:
		return "(none)"
	case 1:
		return previews[0]
	}
	return "conflict of " + display.Some(previews)
}

// noteCoverage says what an answer may lack, and fails if that includes a gap.
func noteCoverage(t *terminal.Terminal, c client.Coverage) error {
	if len(c.Prefixes) > 0 {
		t.Notef("only the keys under %q are being archived", c.Prefixes)
	}
	if c.Behind {
		t.Notef("the archive at %s is cut off or catching up, and may lack anyone's recent edits", c.Archive)
	} else if len(c.Awaited) > 0 {
		t.Notef("edits may have yet to come from %s", display.Some(c.Awaited))
	}
	spell := func(at *time.Time, unknown string) string {
		if at == nil {
			return unknown
		}
		return spellMoment(*at)
	}
	for _, gap := range c.Gaps[:min(len(c.Gaps), gapsShown)] {
		t.Notef("gap: %s of %s, from %s to %s", display.Count(int64(gap.Edits), "edit"), gap.Member,
			spell(gap.Since, "some time"), spell(gap.Until, "now"))
	}
	if len(c.Gaps) == 0 {
		return nil
	}
	return exit.Fail(exit.Failed, "again once every member is in reach; depot archive status shows how the gaps stand",
		"this may be incomplete: the archive at %s has %s in that time",
		c.Archive, display.Count(len(c.Gaps)+c.MoreGaps, "gap"))
}

// printPast is depot get --at.
func (c *GetCmd) printPast(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var item client.PastItem
	var doc client.PastDocument
	var err error
	if !c.Docs {
		item, err = depot.GetAt(ctx, c.Key, c.At.at)
	}
	if err == nil && !c.Values && len(item.Siblings) == 0 {
		doc, err = depot.GetDocAt(ctx, c.Key, c.At.at)
	}
	if err != nil {
		return err
	}
	past, coverage, exists := any(item), item.Coverage, len(item.Siblings) > 0 || doc.Exists()
	if c.Docs || doc.Exists() {
		past, coverage = doc, doc.Coverage
	}
	switch {
	case c.JSON:
		err = t.JSON(past)
	case doc.Exists():
		err = c.printDocument(t, doc.Document)
	case exists:
		err = c.printItem(t, item.Item)
	}
	if err = cmp.Or(noteCoverage(t, coverage), err); err == nil && !exists {
		return exit.Fail(exit.NotFound, "depot history "+display.ShellWord(c.Key),
			"%s had no value at %s", c.Key, spellMoment(c.At.at))
	}
	return err
}
