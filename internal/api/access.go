package api

import (
	"context"

	"depotledger.example/depot/internal/auth/role"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/keyset"
)

var errNoRole = forbidden.with("the token may do nothing: none of its roles is declared here with a grant that its claims can fill")

// authorize notes what the call's token may do now, and passes it if that includes the right which its route needs.
// It calls ctx only for a token that has roles.
func (c *call) authorize(ctx func() context.Context) error {
	roles := c.noRoles // so a token without roles works even while the declarations cannot be read
	if len(c.grant.Roles) > 0 {
		now, err := c.backend.Declared(ctx())
		if err != nil {
			return err
		}
		roles = c.roles.Of(now)
	}
	c.access = roles.Access(c.grant)
	return c.checkRight()
}

func (c *call) checkRight() error {
	if c.access.None() {
		return errNoRole
	} else if c.right != "" && !c.access.Allows(c.right) {
		return outside(c.access, c.right)
	}
	return nil
}

// outside refuses a key to which a token lacks a right.
func outside(access *role.Access, right token.Right) error {
	const shownMax = 8
	keys := access.Keys(right)
	verb := map[token.Right]string{
		token.Read: "read", token.Create: "write", token.Edit: "write", token.Write: "delete", token.Seal: "seal", token.Amend: "amend",
	}[right]
	switch {
	case len(keys) > shownMax:
		return forbidden.with("to %s, the token is limited to keys that start with one of %q, or of %d more", verb, keys[:shownMax], len(keys)-shownMax)
	case len(keys) > 1:
		return forbidden.with("to %s, the token is limited to keys that start with one of %q", verb, keys)
	case len(keys) == 1:
		return forbidden.with("to %s, the token is limited to keys that start with %q", verb, keys[0])
	case right == token.Write && access.Allows(token.Edit):
		return forbidden.with("the token lacks the write right, and edit does not allow deletes")
	case right == token.Edit && access.Allows(token.Create):
		return forbidden.with("the token lacks the edit right, and create does not allow changes")
	case right == token.Edit || right == token.Create:
		return forbidden.with("the token lacks the write right, and the edit right")
	}
	return forbidden.with("the token lacks the %s right", right)
}

// checkKey passes a well-formed key to which the token has a right.
func (c *call) checkKey(key string, right token.Right) error {
	if key == "" {
		return badKey.with("the key is empty")
	} else if err := checkSpelling("the key", key); err != nil {
		return err
	} else if !c.access.Keys(right).Has(key) {
		return outside(c.access, right)
	}
	return nil
}

// rightToChange returns the right that a put, a patch or a delete needs, unless it only creates its key.
func rightToChange(deletes bool) token.Right {
	if deletes {
		return token.Write
	}
	return token.Edit
}

// narrow returns the part of a prefix's keys that the token may read: those that have stem and, unless that is nil, are within.
func (c *call) narrow(prefix string) (stem string, within keyset.Set, _ error) {
	readable := c.access.Keys(token.Read)
	if readable.Has(prefix) {
		return prefix, nil, nil
	}
	switch within = readable.Under(prefix); len(within) {
	case 0:
		return prefix, nil, outside(c.access, token.Read)
	case 1:
		return within[0], nil, nil
	}
	return within.Stem(), within, nil
}
