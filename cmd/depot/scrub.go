package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/signal"
)

const scrubPoll = 100 * time.Millisecond

type scrubCmd struct {
	Wait time.Duration `default:"30s" help:"How long to wait afterwards for what it found to be repaired."`
	target.Remote
}

func (*scrubCmd) Help() string {
	return display.Help("Has the member read and check all that it has stored, in its spare time, and waits for that. "+
		"The member repairs what it finds from its peers. It does the same by itself every day.",
		"depot scrub")
}

func (c *scrubCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	before, err := depot.Status(ctx)
	if err == nil {
		err = depot.StartScrub(ctx)
	}
	if err != nil {
		return err
	}
	now, err := awaitStatus(ctx, depot, func(s client.Status) bool { return !s.Scrub.Running })
	if giveUp := time.Now().Add(c.Wait); err == nil {
		now, err = awaitStatus(ctx, depot, func(s client.Status) bool { return s.Damage.Ranges == 0 || time.Now().After(giveUp) })
	}
	read, found := now.Scrub.BytesRead-before.Scrub.BytesRead, now.Damage.Found-before.Damage.Found
	switch {
	case err != nil:
		return err
	case now.Scrub.Passes <= before.Scrub.Passes:
		return exit.Fail(exit.Failed, "depot status, and the member's log", "the scrub stopped before its end")
	case now.Damage.Ranges > 0:
		return exit.Fail(exit.Unavailable, "depot damage list", "the keys in %s are damaged, and have not been repaired yet", display.Count(now.Damage.Ranges, "range"))
	case slices.ContainsFunc(now.Conditions, func(c client.Condition) bool { return c.Code == "log_damaged" }):
		// An earlier pass may have found it, and it stays until those entries are trimmed.
		return exit.Fail(exit.Failed, "check the disk", "some entries of the log are damaged; nothing is lost, since the store holds them")
	case c.JSON:
		return t.JSON(map[string]any{"bytes": read, "found": found})
	case found > 0:
		t.Printf("read %s; the damage found in %s has been repaired\n", display.Size(read), display.Count(found, "place"))
	default:
		t.Printf("read %s, and found no damage\n", display.Size(read))
	}
	return nil
}

func awaitStatus(ctx context.Context, depot *client.Client, done func(client.Status) bool) (client.Status, error) {
	for {
		status, err := depot.Status(ctx)
		if err != nil || done(status) || !signal.Sleep(ctx, scrubPoll) {
			return status, errors.Join(err, ctx.Err())
		}
	}
}
