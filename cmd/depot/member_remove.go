package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

const drainPoll = 250 * time.Millisecond

type memberRemoveCmd struct {
	Name string `arg:"" help:"The member."`
	// Force ends a removal without the member; the time gained was not measured. It is off since edits that only that member holds are given up.
	// Turn it on if it is gone for good, or its key is stolen. See journal/edits-of-the-removed.md.
	Force bool          `help:"Do not wait for it. Edits that only it holds will never reach the others."`
	Wait  time.Duration `default:"2m" help:"How long to wait for it to hand over its edits."`
	target.Remote
}

func (*memberRemoveCmd) Help() string {
	return display.Help("The member stops taking writes and hands over its edits; then its certificate is refused, and "+
		"trimming no longer waits for it. This cannot be undone. Give the --url of a member that is staying.",
		"depot member remove d204",
		"depot member remove d204 --force    # its disk is gone for good")
}

func (c *memberRemoveCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	err := c.remove(ctx, t, depot)
	if c.Force && errors.Is(err, client.ErrNotFound) {
		err = c.removeUnlisted(ctx, t, depot)
	}
	if errors.Is(err, client.ErrNotFound) {
		return noMember(c.Name)
	} else if err != nil {
		return err
	}
	if c.Force {
		t.Notef("Any edit that %s accepted and had not passed on is stranded on its disk. "+
			"If it is started with --accept-stale-data, depot export can read its copy.", c.Name)
	} else {
		t.Notef("Keep %s running until its own status says member_removed, and names no edits still to hand over.", c.Name)
	}
	if c.JSON {
		return t.JSON(map[string]any{"name": c.Name, "state": "removed"})
	}
	t.Printf("removed %s\n", c.Name)
	return nil
}

// removeUnlisted declares a member from its identity, and removes it. Its admission may have been lost with a disk, while later identities list it.
func (c *memberRemoveCmd) removeUnlisted(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	issued, err := identity.Load(c.Member(c.Name).Identity())
	if err != nil || issued.Self().Name != c.Name { // a path such as "hull/" leads to an identity too
		return client.ErrNotFound
	}
	m := issued.Self()
	if err := depot.AddMember(ctx, m.Name, uint32(m.ID), m.Address); err != nil {
		return fmt.Errorf("declare %s: %w", m.Name, err)
	}
	return c.remove(ctx, t, depot)
}

func (c *memberRemoveCmd) remove(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	giveUp := time.After(c.Wait)
	for first := true; ; first = false {
		if removed, err := depot.RemoveMember(ctx, c.Name, c.Force); removed || err != nil {
			return err
		}
		if first {
			t.Notef("waiting for %s to hand over its edits", c.Name)
		}
		select {
		case <-time.After(drainPoll):
		case <-ctx.Done():
			return ctx.Err()
		case <-giveUp:
			return exit.Fail(exit.Unavailable, "again once it is in reach of half of the others and the member that you ask has no damage, or with --force if it is gone for good",
				"%s is leaving, and has not yet handed over its edits", c.Name)
		}
	}
}
