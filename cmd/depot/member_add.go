package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/roster"
)

type memberAddCmd struct {
	Name    string `arg:"" help:"The new member's name."`
	Address string `arg:"" help:"The host:port at which peers will reach it."`
	target.Remote
}

func (*memberAddCmd) Help() string {
	return display.Help("Issues an identity in DIR/NAME, and declares the member to the cluster. Copy that folder to its machine "+
		"and start it: it fills from a peer. From now on trimming waits for it. If this fails halfway, run it again. "+
		"It also brings up to date the list of members in every identity in DIR, so that a machine which is rebuilt from there waits for them all.",
		"depot member add d004 d004.example:7401 --cluster ./hollin")
}

func (c *memberAddCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	members, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	authority, lock, err := c.LoadToChange(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	m, err := c.issue(authority, members)
	if err != nil {
		return err
	}
	if err := depot.AddMember(ctx, m.Name, uint32(m.ID), m.Address); err != nil {
		return fmt.Errorf("declare %s: %w", m.Name, err)
	}
	if err := c.tellFolders(authority, m, members); err != nil {
		return fmt.Errorf("%s has been added, but not noted in the other members' folders: %w", m.Name, err)
	}
	dir := c.Member(m.Name)
	if c.JSON {
		return t.JSON(map[string]any{"name": m.Name, "id": m.ID, "address": m.Address, "dir": dir.String()})
	}
	t.Printf("added %s. Copy %s to its machine, and start it:\n\n  depot serve --dir %s\n", m.Name, dir, display.ShellWord(dir.String()))
	return nil
}

// tellFolders notes an added member in each member's folder on this machine. The member that took the addition
// may lose its disk before any other has heard, and only these folders can then tell its next disk whom to wait for.
func (c *memberAddCmd) tellFolders(authority *identity.Authority, added roster.Member, members []client.Member) error {
	var known []roster.Member
	var removed []causal.MemberID
	for _, m := range members {
		if id := causal.MemberID(m.ID); m.State == "removed" {
			removed = append(removed, id)
		} else if id != added.ID && m.Address != "" { // a caller that nobody added is listed with none
			known = append(known, roster.Member{ID: id, Name: m.Name, Address: m.Address})
		}
	}
	known = append(known, added)
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	for _, m := range members {
		group.Go(func() error { return datadir.NoteGrowth(c.Member(m.Name).Data()) })
	}
	for _, m := range known {
		group.Go(func() error {
			dir := c.Member(m.Name).Identity()
			if id, err := identity.Load(dir); err != nil || id.Self().ID != m.ID {
				return nil // no machine can be rebuilt as this member from here
			}
			return authority.Relist(dir, m, known, removed)
		})
	}
	return group.Wait()
}

// issue makes the new member's identity, unless it has one.
func (c *memberAddCmd) issue(authority *identity.Authority, members []client.Member) (roster.Member, error) {
	m := roster.Member{ID: unusedID(members), Name: c.Name, Address: c.Address}
	if err := identity.CheckMember(m); err != nil {
		return m, &exit.Failure{Err: err, Code: exit.Usage, Try: "depot member add --help"}
	}
	dir := c.Member(c.Name).Identity()
	earlier, err := identity.Load(dir)
	if err == nil {
		m = earlier.Self()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return m, err
	}
	if slices.ContainsFunc(members, func(o client.Member) bool { return o.ID == uint32(m.ID) && o.Address == c.Address }) {
		m.Address = c.Address // it may have moved since it was issued
	}
	var known []roster.Member
	stale := m.Address != c.Address
	for _, other := range members {
		o := roster.Member{ID: causal.MemberID(other.ID), Name: other.Name, Address: other.Address}
		switch {
		case other.State == "removed":
			stale = stale || o.ID == m.ID
		case o.Name == m.Name && (o != m || o.Address != c.Address):
			return m, exit.Fail(exit.Failed, "another name", "the name %s is taken, by the member at %s", o.Name, o.Address)
		default:
			known = append(known, o)
		}
	}
	if err := roster.CheckAddress(m, known); err != nil {
		return m, &exit.Failure{Err: err, Code: exit.Failed, Try: "another address, or depot member set-address for the member that has this one"}
	}
	switch {
	case stale:
		return m, exit.Fail(exit.Failed, "another name, or moving that folder aside", "%s belongs to an earlier %s", c.Member(c.Name), m.Name)
	case earlier != nil:
		return m, authority.CheckIssued(dir)
	}
	return m, authority.Issue(dir, m, known)
}

// unusedID is random, so that operators on two sides of a partition need not agree on one.
func unusedID(members []client.Member) causal.MemberID {
	for {
		id := 1 + rand.N(uint32(causal.MaxNewMemberID))
		if !slices.ContainsFunc(members, func(m client.Member) bool { return m.ID == id }) {
			return causal.MemberID(id)
		}
	}
}
