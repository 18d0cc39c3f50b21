package main

import (
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/exit"
)

// This file finds whom a removal means, since several members may have had one name.

func exactName(m client.Member) string { return fmt.Sprint(m.Name, "@", m.ID) }

func (c *memberRemoveCmd) names(m client.Member) bool {
	return c.Name == m.Name || c.Name == exactName(m)
}

// issued returns the member of that name whose identity is on this machine.
func (c *memberRemoveCmd) issued() (_ client.Member, found bool) {
	name, _, _ := strings.Cut(c.Name, "@")
	id, err := identity.Load(c.Member(name).Identity())
	if err != nil {
		return client.Member{}, false
	}
	m := client.Member{ID: uint32(id.Self().ID), Name: id.Self().Name, Address: id.Self().Address, State: unlisted}
	return m, c.names(m) // a path such as "hull/" leads to an identity too
}

// unlisted is the state of a member that only the folder knows. Its admission may have been lost with a disk, or be beyond a cut.
const unlisted = "not listed by the member that was asked"

// meant returns the one member that the name can mean, among those listed and in the folder. A removal cannot be undone, so it never guesses.
func (c *memberRemoveCmd) meant(listed []client.Member) (client.Member, error) {
	issued, inFolder := c.issued()
	isIssued := func(m client.Member) bool { return inFolder && m.ID == issued.ID }
	named := slices.DeleteFunc(slices.Clone(listed), func(m client.Member) bool { return !c.names(m) })
	possible := slices.DeleteFunc(slices.Clone(named), func(m client.Member) bool { return m.State == "removed" && !isIssued(m) })
	if len(possible) == 0 {
		possible = named
	}
	if inFolder && !slices.ContainsFunc(named, isIssued) {
		possible = append(possible, issued)
	}
	switch len(possible) {
	case 0:
		return client.Member{}, noMember(c.Name)
	case 1:
		return possible[0], nil
	}
	var choices []string
	for _, m := range possible {
		choices = append(choices, fmt.Sprintf("%s (at %s, %s)", exactName(m), m.Address, m.State))
	}
	return client.Member{}, exit.Fail(exit.Usage, "again with the NAME@ID of the one that you mean", "nobody was removed, since %s could mean %s", c.Name, strings.Join(choices, " or "))
}
