package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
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
	remove := c.remove
	if c.Force {
		remove = c.force
	}
	err := remove(ctx, t, depot)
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

// force also notes the removal in the identities on this machine. A disk that is rebuilt from one could otherwise copy the removed member before it had heard.
func (c *memberRemoveCmd) force(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	before, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	err = c.remove(ctx, t, depot)
	if m, found := c.unlisted(before); found && (err == nil || errors.Is(err, client.ErrNotFound)) {
		err = c.removeUnlisted(ctx, t, depot, m)
	}
	if err != nil {
		return err
	}
	if err := c.tellFolders(ctx, t, depot, before); err != nil {
		return fmt.Errorf("%s has been removed, but that is not noted in the other members' folders: %w", c.Name, err)
	}
	return nil
}

// tellFolders is given the members from before the removal, since several may have had the name.
func (c *memberRemoveCmd) tellFolders(ctx context.Context, t *terminal.Terminal, depot *client.Client, before []client.Member) error {
	after, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	named := slices.DeleteFunc(after, func(m client.Member) bool { return m.State != "removed" || c.Name != m.Name && c.Name != exactName(m) })
	if len(named) == 0 {
		return errors.New("it is not listed as removed")
	}
	banned := slices.DeleteFunc(slices.Clone(named), func(m client.Member) bool {
		return slices.ContainsFunc(before, func(was client.Member) bool { return was.ID == m.ID && was.State == "removed" })
	})
	if len(banned) == 0 {
		banned = named[len(named)-1:] // as the roster chooses among removed namesakes
		t.Notef("%s had been removed before. If you mean a later member of that name, ask a member that lists it.", exactName(banned[0]))
	}
	authority, lock, noFolder := c.LoadToChange()
	if noFolder == nil {
		defer lock.Close()
	}
	// The folder may be another cluster's, in which the same ID is a sound member's. With no token given, its authority signed these calls.
	given := strings.TrimSpace(c.Token)
	ours := noFolder == nil && (given == "" || authority.HasSigned(given))
	for _, m := range banned {
		if !ours {
			t.Notef("A member with a new disk could still copy %s. To stop that, run this where the cluster's folder is, with no token: depot member remove %s --force --cluster DIR", m.Name, exactName(m))
		} else if err := authority.Ban(c.Cluster, roster.Member{ID: causal.MemberID(m.ID), Name: m.Name, Address: m.Address}); err != nil {
			return err
		}
	}
	return nil
}

func exactName(m client.Member) string { return fmt.Sprint(m.Name, "@", m.ID) }

// unlisted returns the member whose identity has the name here, if the member that is asked does not know it. Its admission may have
// been lost with a disk, or be beyond a cut. The name would then mean nobody there, or an earlier member.
func (c *memberRemoveCmd) unlisted(listed []client.Member) (_ roster.Member, found bool) {
	issued, err := identity.Load(c.Member(c.Name).Identity())
	if err != nil || issued.Self().Name != c.Name { // a path such as "hull/" leads to an identity too
		return roster.Member{}, false
	}
	m := issued.Self()
	return m, !slices.ContainsFunc(listed, func(other client.Member) bool { return other.ID == uint32(m.ID) })
}

// removeUnlisted declares a member, and removes it.
func (c *memberRemoveCmd) removeUnlisted(ctx context.Context, t *terminal.Terminal, depot *client.Client, m roster.Member) error {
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
