package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type statusCmd struct{ target.Remote }

func (*statusCmd) Help() string {
	return display.Help("Shows the member's state, and each trouble that it knows of: what is wrong, what follows and what to do.",
		"depot status",
		"depot status --json | jq -r .clock_digest")
}

func (c *statusCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	s, err := depot.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return t.JSON(s.Document)
	}
	t.Printf("%s is %s (version %s, up %s)\n\n", s.Name, s.State, s.Version, display.Span(s.UptimeSeconds))
	if err := printFigures(t, s); err != nil {
		return err
	}
	for _, condition := range s.Conditions {
		t.Printf("\n%s: %s (%s)\n  %s\n  %s\n", condition.Severity, condition.Problem, condition.Code, condition.Consequence, condition.Action)
	}
	return nil
}

func printFigures(t *terminal.Terminal, s client.Status) error {
	table, n := t.Table(), humanize.Comma
	row := func(name, format string, args ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, args...))
	}
	if s.Edge != nil {
		printEdge(row, s)
		return table.Flush()
	}
	row("members", "%d, linked to %d", s.Members, s.Neighbours)
	row("level", "%s", describeLevel(s.Format))
	row("edits", "%s in all; since starting, %s written here and %s received", n(s.EditsTotal), n(s.EditsWritten), n(s.EditsDelivered))
	if s.UnsharedEdits > 0 {
		row("unsent", "%s may be on this disk alone: no member in reach is known to hold a copy", display.Count(s.UnsharedEdits, "edit"))
	}
	printFiles(row, s)
	row("lag", "%s, the worst of late", display.Span(s.PropagationLagSeconds))
	row("clock", "%s", s.ClockDigest)
	row("records", "%s, of which %s is still to be flushed from the log", display.Size(s.StoreBytes+s.UnflushedBytes), display.Size(s.UnflushedBytes))
	row("disk", "%s of store, %s of log, %s free", display.Size(s.StoreBytes), display.Size(s.LogBytes), display.Size(s.DiskFreeBytes))
	row("traffic", "%s sent, %s received", display.Size(s.PeerBytesSent), display.Size(s.PeerBytesReceived))
	if row("scrub", "%s without a whole pass", display.Span(s.Scrub.AgeSeconds)); s.Damage.Found > 0 || s.Damage.Ranges > 0 {
		row("damage", "found in %s since starting; %s still to repair", display.Count(s.Damage.Found, "place"), display.Count(s.Damage.Ranges, "key range"))
	}
	if s.ConflictsLagSeconds < 60 {
		row("conflicts", "%s", n(s.Conflicts))
	} else {
		row("conflicts", "%s; one from the last %s may be missing", n(s.Conflicts), display.Span(s.ConflictsLagSeconds))
	}
	row("tombstones", "%s", n(s.Tombstones))
	if s.DeletedCounters > 0 {
		row("kept for good", "%s deleted documents that had counters", n(s.DeletedCounters))
	}
	if len(s.Awaits) > 0 && !s.AwaitsSince.IsZero() {
		row("awaits", "%s, since %s", display.Some(s.Awaits), s.AwaitsSince.Format(time.RFC3339))
	}
	if len(s.WaitingFor) > 0 {
		row("waiting for", "%s", display.Some(s.WaitingFor))
	}
	if len(s.Expired) > 0 {
		row("expired", "%s", display.Some(s.Expired))
	}
	if up := s.CatchUp; up != nil {
		row("catching up", "%s from %s, about %.0f%% done", strings.ReplaceAll(up.Kind, "_", " "), up.Peer, 100*min(up.Done/max(up.Total, 1), 1))
	}
	return table.Flush()
}

func printFiles(row func(name, format string, args ...any), s client.Status) {
	if s.UnsentFiles > 0 {
		row("unsent", "%s may be on this disk alone: not every keeper is known to hold a copy", display.Count(s.UnsentFiles, "file"))
	}
	if s.FilesShort > 0 {
		row("short of", "%s that it is to hold", display.Count(s.FilesShort, "file"))
	}
}

func printEdge(row func(name, format string, args ...any), s client.Status) {
	e, n := s.Edge, humanize.Comma
	switch row("holds", "%q", e.Prefixes); {
	case e.Comparing:
		row("parent", "comparing with %s; %s changes so far", e.Address, n(e.Staged))
	case e.Linked:
		row("parent", "%s, at %s", e.Parent, e.Address)
	default:
		row("parent", "none in reach; calling %s", e.Address)
	}
	row("lag", "%s", display.Span(e.LagSeconds))
	if row("outbox", "%s pending, of %s kept", n(e.Pending), n(e.Outbox)); e.Pending > 0 {
		row("oldest", "pending for %s", display.Span(e.OldestPendingSeconds))
	}
	printFiles(row, s)
	row("edits", "since starting, %s written here and %s received", n(s.EditsWritten), n(s.EditsDelivered))
	row("disk", "%s of store, %s of log, %s free", display.Size(s.StoreBytes), display.Size(s.LogBytes), display.Size(s.DiskFreeBytes))
	row("traffic", "%s sent, %s received", display.Size(s.PeerBytesSent), display.Size(s.PeerBytesReceived))
	row("conflicts", "%s", n(s.Conflicts))
}
