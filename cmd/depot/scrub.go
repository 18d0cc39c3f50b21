package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/signal"
)

const scrubPoll = 100 * time.Millisecond

type scrubCmd struct {
	Wait time.Duration `default:"30s" help:"How long to wait afterwards for what it found to be repaired."`
	remote
}

func (*scrubCmd) Help() string {
	return help("Has the member read and check all that it has stored, in its spare time, and waits for that. "+
		"The member repairs what it finds from its peers. It does the same by itself every day.",
		"depot scrub")
}

func (c *scrubCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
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
		return fail(exitFailed, "depot status, and the member's log", "the scrub stopped before its end")
	case now.Damage.Ranges > 0:
		return fail(exitUnavailable, "depot damage list", "the keys in %s are damaged, and have not been repaired yet", count(now.Damage.Ranges, "range"))
	case slices.ContainsFunc(now.Conditions, func(c client.Condition) bool { return c.Code == "log_damaged" }):
		// An earlier pass may have found it, and it stays until those entries are trimmed.
		return fail(exitFailed, "check the disk", "some entries of the log are damaged; nothing is lost, since the store holds them")
	case c.JSON:
		return t.json(map[string]any{"bytes": read, "found": found})
	case found > 0:
		t.printf("read %s; the damage found in %s has been repaired\n", size(read), count(found, "place"))
	default:
		t.printf("read %s, and found no damage\n", size(read))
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
