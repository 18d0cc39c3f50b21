package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/roster"
)

type memberAddCmd struct {
	Name    string `arg:"" help:"The new member's name."`
	Address string `arg:"" help:"The host:port at which peers will reach it."`
	remote
}

func (*memberAddCmd) Help() string {
	return help("Issues an identity in DIR/NAME, and declares the member to the cluster. Copy that folder to its machine "+
		"and start it: it fills from a peer. From now on trimming waits for it. If this fails halfway, run it again. "+
		"For a member that exists, it brings up to date the addresses in DIR/NAME/identity.",
		"depot member add d004 d004.example:7401 --cluster ./hollin")
}

func (c *memberAddCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	members, err := depot.Members(ctx)
	if err != nil {
		return err
	}
	m, err := c.issue(members)
	if err != nil {
		return err
	}
	if err := depot.AddMember(ctx, m.Name, uint32(m.ID), m.Address); err != nil {
		return fmt.Errorf("declare %s: %w", m.Name, err)
	}
	for _, other := range members {
		if err := node.NoteGrowth(c.member(other.Name).data()); err != nil {
			return err
		}
	}
	dir := c.member(m.Name)
	if c.JSON {
		return t.json(map[string]any{"name": m.Name, "id": m.ID, "address": m.Address, "dir": dir.String()})
	}
	t.printf("added %s. Copy %s to its machine, and start it:\n\n  depot serve --dir %s\n", m.Name, dir, shellWord(dir.String()))
	return nil
}

// issue makes the new member's identity, or brings up to date the member list in the one that it has.
func (c *memberAddCmd) issue(members []client.Member) (roster.Member, error) {
	authority, err := c.load()
	if err != nil {
		return roster.Member{}, err
	}
	m := roster.Member{ID: unusedID(members), Name: c.Name, Address: c.Address}
	if err := identity.CheckMember(m); err != nil {
		return m, &failure{err: err, code: exitUsage, try: "depot member add --help"}
	}
	dir := c.member(c.Name).identity()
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
			return m, fail(exitFailed, "another name", "the name %s is taken, by the member at %s", o.Name, o.Address)
		default:
			known = append(known, o)
		}
	}
	if err := roster.CheckAddress(m, known); err != nil {
		return m, &failure{err: err, code: exitFailed, try: "another address, or depot member set-address for the member that has this one"}
	}
	switch {
	case stale:
		return m, fail(exitFailed, "another name, or moving that folder aside", "%s belongs to an earlier %s", c.member(c.Name), m.Name)
	case earlier != nil:
		return m, authority.Relist(dir, m, known)
	}
	return m, authority.Issue(dir, m, known)
}

// unusedID is random, so that operators on two sides of a partition need not agree on one.
func unusedID(members []client.Member) causal.MemberID {
	for {
		id := 1 + rand.N(uint32(causal.MaxMemberID))
		if !slices.ContainsFunc(members, func(m client.Member) bool { return m.ID == id }) {
			return causal.MemberID(id)
		}
	}
}
