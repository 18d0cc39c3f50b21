package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/roster"
)

const drainPoll = 250 * time.Millisecond

type memberRemoveCmd struct {
	Name string `arg:"" help:"The member."`
	// Force ends a removal without the member; the time gained was not measured. It is off since edits that only that member holds are given up.
	// Turn it on if it is gone for good, or its key is stolen. See journal/edits-of-the-removed.md.
	Force bool `help:"Do not wait for it. Edits that only it holds will never reach the others."`
	// Reopen saves the edits that a removed member still holds. It is off since it trusts that member's key again, and
	// its disk may be in other hands. Turn it on after removal_incomplete, if the caller is your own depot. See
	// journal/announce-refills.md.
	Reopen bool          `help:"Let a removed member in again, to hand over the edits that it says it still holds."`
	Wait   time.Duration `default:"2m" help:"How long to wait for it to hand over its edits."`
	target.Remote
}

func (*memberRemoveCmd) Help() string {
	return display.Help("The member stops taking writes and hands over its edits; then its certificate is refused, and "+
		"trimming no longer waits for it. This cannot be undone. Give the --url of a member that is staying.",
		"depot member remove d204",
		"depot member remove d204 --force    # its disk is gone for good")
}

func (c *memberRemoveCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	listed, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	m, err := c.meant(listed)
	if err != nil {
		return err
	}
	if c.Force && m.State == unlisted {
		if err := depot.AddMember(ctx, m.Name, m.ID, m.Address); err != nil {
			return fmt.Errorf("%s cannot be declared here, so ask a member that lists it: %w", exactName(m), err)
		}
	}
	if err := c.remove(ctx, t, depot, m); errors.Is(err, client.ErrNotFound) {
		return noMember(c.Name)
	} else if err != nil {
		return err
	}
	if m.State == "removed" {
		t.Notef("%s had been removed before. If you mean a later member of that name, ask a member that lists it.", exactName(m))
	}
	if c.Force {
		if told, err := c.tellFolders(ctx, t, m); err != nil {
			return fmt.Errorf("%s has been removed, but that is not noted in the other members' folders: %w", c.Name, err)
		} else if !told && m.State == "removed" && c.Name != exactName(m) { // only the folder knows of a later member of that name
			return exit.Fail(exit.Usage, "NAME@ID, or run this where the cluster's folder is",
				"%s is shut out, but nothing here shows that no later member has its name", exactName(m))
		}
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

// tellFolders notes a forced removal in the identities on this machine. A disk that is rebuilt from one could otherwise copy the removed member before it had heard.
func (c *memberRemoveCmd) tellFolders(ctx context.Context, t *terminal.Terminal, m client.Member) (told bool, _ error) {
	authority, lock, noFolder := c.LoadToChange(ctx)
	if noFolder == nil {
		defer lock.Close()
	} else if ctx.Err() != nil {
		return false, ctx.Err()
	}
	// The folder may be another cluster's, in which the same ID is a sound member's. With no token given, its authority signed these calls.
	given := strings.TrimSpace(c.Token)
	if noFolder == nil && (given == "" || authority.HasSigned(given)) {
		return true, authority.Ban(c.Cluster, roster.Member{ID: causal.MemberID(m.ID), Name: m.Name, Address: m.Address})
	}
	t.Notef("A member with a new disk could still copy %s. To stop that, run this where the cluster's folder is, with no token: depot member remove %s --force --cluster DIR", m.Name, exactName(m))
	return false, nil
}

func (c *memberRemoveCmd) remove(ctx context.Context, t *terminal.Terminal, depot *client.Client, m client.Member) error {
	if c.Reopen && !c.Force {
		if removed, err := depot.ReopenRemoval(ctx, exactName(m)); removed || err != nil {
			return err
		}
	}
	giveUp := time.After(c.Wait)
	for first := true; ; first = false {
		if removed, err := depot.RemoveMember(ctx, exactName(m), c.Force); removed || err != nil {
			return err
		}
		if first {
			t.Notef("waiting for %s to hand over its edits, and any files", c.Name)
		}
		select {
		case <-time.After(drainPoll):
		case <-ctx.Done():
			return ctx.Err()
		case <-giveUp:
			return exit.Fail(exit.Unavailable, "again once it is in reach of half of the others, its files have reached their keepers, "+
				"and the member that you ask has no damage, or with --force if it is gone for good",
				"%s is leaving, and has not yet handed over its edits and files; its own depot status says what it waits for", c.Name)
		}
	}
}
