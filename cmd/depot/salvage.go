package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// waitingNoteAfter keeps a wait of a few rounds, which every salvage has, from being remarked on.
const waitingNoteAfter = 5 * time.Second

type salvageCmd struct {
	Folders []string `arg:"" optional:"" name:"folder" help:"A data folder that was set aside, beside the member's own data: such as data.old."`
	List    string   `default:"salvaged.jsonl" placeholder:"FILE" predictor:"file" help:"The file for the values that are in doubt: salvaged.jsonl."`
	DryRun  bool     `help:"Say what would be written, and make the list. Change nothing in the cluster."`
	// Forked finds a fork that no hash shows any longer. It is off since it lists every write of that member which has
	// since been replaced. Use it when depot verify shows a difference. The gain was not measured; see journal/salvage.md.
	Forked []string `placeholder:"MEMBER" help:"Doubt all the edits of a member that you know to have been resumed from a snapshot."`
	// Force ends a wait that lasts as long as another depot's outage. It is off since a value that such a depot has deleted
	// may come back. Use it when that depot went away before the folders last had a link. See journal/salvage.md.
	Force bool `help:"Do not wait for members that are out of reach: a value that one of them has deleted may come back."`
	target.Remote
}

func (*salvageCmd) Help() string {
	return display.Help("Has a member enter the writes, deletes and increments that are in the folders, or in a log that it has set aside, "+
		"and that the cluster lacks. What it cannot be sure of goes to a file for depot import. "+
		"It changes no folder, and is safe to run again. Name all the folders of one accident together.",
		"depot salvage data.old --dry-run",
		"depot salvage data.old leeds.old --list doubts.jsonl",
		"depot salvage")
}

func (c *salvageCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	request := client.SalvageRequest{Folders: c.Folders, Forked: c.Forked, DryRun: c.DryRun, Force: c.Force}
	var report client.SalvageReport
	errNoList := errors.New("nothing is listed") // which leaves an earlier list as it is
	kept, err := t.SaveBeside(c.List, func(w io.Writer) (err error) {
		bar, list := t.Progress("salvaging", -1, terminal.InKeys), bufio.NewWriter(w)
		defer bar.Finish()
		waits := waitNotes{t: t}
		report, err = depot.Salvage(ctx, request, list, func(p client.SalvageProgress) {
			bar.Describe(p.Step)
			_ = bar.Set64(p.Keys) // it only draws
			waits.note(p.WaitingFor)
		})
		if err == nil && report.Listed == 0 {
			return errNoList
		}
		return errors.Join(err, list.Flush())
	})
	if kept != "" {
		t.Notef("an earlier list is now %s: it may have the only copy of some values, unless it is of these same folders", kept)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return exit.Fail(exit.Unavailable, "again once the member is ready: nothing is entered twice",
			"the salvage was cut short: %w", err)
	} else if err != nil && !errors.Is(err, errNoList) {
		return err
	}
	if t.IsOutput(c.List) {
		t = &terminal.Terminal{Out: t.Err, Err: t.Err}
	}
	if c.JSON {
		return t.JSON(report)
	}
	c.print(t, report)
	return nil
}

// waitNotes says whom a salvage waits for, once that has lasted.
type waitNotes struct {
	t     *terminal.Terminal
	names string
	since time.Time
	said  bool
}

func (w *waitNotes) note(members []string) {
	if names := strings.Join(members, ", "); names != w.names {
		w.names, w.since, w.said = names, time.Now(), false
	} else if names != "" && !w.said && time.Since(w.since) >= waitingNoteAfter {
		w.t.Notef("waiting to hear from %s: bring them back, or interrupt this and add --force", names)
		w.said = true
	}
}

func (c *salvageCmd) print(t *terminal.Terminal, report client.SalvageReport) {
	summary := "compared %s: wrote %s, and listed %s\n"
	if c.DryRun {
		summary = "compared %s: would write %s, and listed %s; nothing was written\n"
	}
	t.Printf(summary, display.Count(report.Compared, "key"), display.Count(report.Written, "key"), display.Count(report.Listed, "key"))
	for _, warning := range report.Warnings {
		t.Notef("%s", warning)
	}
	if len(report.Damaged) > 0 {
		printRanges(t, report.Damaged)
		t.Printf("next: check those keys against a backup, since a write or a delete that was only there is lost\n")
	}
	if report.Lost > 0 {
		t.Notef("%s cannot be read anywhere: have the crews check what they wrote while that depot was cut off",
			display.Count(report.Lost, "edit"))
	}
	if report.Listed > 0 {
		t.Printf("next: read %s, remove any line that you do not want, and run: depot import %s\n",
			c.List, display.ShellWord(c.List))
	}
	if c.DryRun {
		return
	} else if len(report.Forked) > 0 {
		t.Printf("next: %s may have been resumed, so check each member with depot verify, and salvage any that differs\n",
			strings.Join(report.Forked, ", "))
	}
	if len(c.Folders) == 0 { // the edits in a log that was set aside count as unsent for as long as it is there
		t.Printf("next: once another member shows these writes, delete data/salvage-*\n")
		return
	}
	t.Printf("next: once depot status shows no unsent edits, archive or delete what was salvaged. Never serve it again\n")
}
