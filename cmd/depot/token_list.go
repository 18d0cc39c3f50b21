package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type tokenListCmd struct{ target.Remote }

func (*tokenListCmd) Help() string {
	return display.Help("Lists the tokens that were made with the authority in --cluster, and asks the member at --url which are revoked.",
		"depot token list --cluster ./hollin")
}

// A listedToken is a grant, and whether it still works.
type listedToken struct {
	token.Grant
	// State is "active", "expired" or "revoked". It is "retiring" for a token of a key that
	// is being rotated out, and "unchecked" if no member said whether it is revoked.
	State string `json:"state"`
}

func (c *tokenListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	authority, err := c.Load()
	if err != nil {
		return err
	}
	current, old, err := authority.Grants()
	if err != nil {
		return err
	}
	revoked, unanswered := depot.Revocations(ctx)
	if unanswered != nil {
		t.Notef("cannot tell which are revoked: %v", unanswered)
	}
	var tokens []listedToken
	for i, g := range slices.Concat(old, current) {
		state := "active"
		switch {
		case slices.Contains(revoked, g.ID):
			state = "revoked"
		case g.Expired(time.Now()):
			state = "expired"
		case unanswered != nil:
			state = "unchecked"
		case i < len(old):
			state = "retiring"
		}
		tokens = append(tokens, listedToken{g, state})
	}
	if c.JSON {
		return t.JSON(map[string]any{"tokens": tokens})
	}
	return printTokens(t, tokens)
}

func printTokens(t *terminal.Terminal, tokens []listedToken) error {
	table := t.Table()
	fmt.Fprintln(table, "ID\tNAME\tRIGHTS\tPREFIX\tEXPIRES\tSTATE")
	for _, listed := range tokens {
		var rights []string
		for _, right := range listed.Rights {
			rights = append(rights, string(right))
		}
		for _, role := range listed.Roles {
			rights = append(rights, "role:"+role)
		}
		allowed := strings.Join(rights, ",")
		for _, name := range slices.Sorted(maps.Keys(listed.Claims)) {
			allowed += " " + name + "=" + listed.Claims[name]
		}
		if listed.Edge != "" {
			allowed += " at " + listed.Edge
		}
		expires := "never"
		if !listed.Expires.IsZero() {
			expires = display.Timestamp(listed.Expires)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", listed.ID, cmp.Or(listed.Name, "-"), allowed,
			cmp.Or(listed.Prefix, strings.Join(listed.Prefixes, " "), "-"), expires, listed.State)
	}
	return table.Flush()
}
