// Package role works out what a token may do, from its own rights and the cluster's roles. It does no I/O.
//
// Two invariants hold:
//   - A role that was changed concurrently grants only what every one of those versions grants. A delete grants nothing.
//   - Different values of a claim fill a prefix with disjoint sets of keys, so no value reaches another's.
package role

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

// GrantsMax bounds the grants of one role.
const GrantsMax = 256

// A Role is what its holders may do.
type Role struct {
	Grants []Grant `json:"grants"`
}

// A Grant gives rights to the keys that have a prefix, in which {name} stands for the token's claim of that name.
type Grant struct {
	Prefix string        `json:"prefix"`
	Rights []token.Right `json:"rights"`
}

// powers are what rights come to, as bits, so that rights can be joined and intersected.
type powers uint8

const (
	mayRead powers = 1 << iota
	mayEdit
	mayDelete
	mayAdminister
	mayCreate
	maySeal
	mayAmend
)

var powersOfRight = map[token.Right]powers{
	token.Read:   mayRead,
	token.Create: mayCreate,
	token.Edit:   mayCreate | mayEdit,
	token.Write:  mayCreate | mayEdit | mayDelete,
	token.Seal:   maySeal,
	token.Amend:  mayAmend,
	token.Admin:  mayRead | mayCreate | mayEdit | mayDelete | maySeal | mayAmend | mayAdminister,
}

func powersOf(rights ...token.Right) (p powers) {
	for _, r := range rights {
		p |= powersOfRight[r]
	}
	return p
}

// rights returns the fewest that come to p.
func (p powers) rights() (rights []token.Right) {
	for _, r := range []token.Right{token.Admin, token.Read, token.Write, token.Edit, token.Create, token.Seal, token.Amend} {
		if needed := powersOf(r); p&needed == needed && needed&^powersOf(rights...) != 0 {
			rights = append(rights, r)
		}
	}
	return rights
}

// Check passes a role that may be declared.
func (r Role) Check() error {
	if len(r.Grants) > GrantsMax {
		return fmt.Errorf("a role may have at most %d grants", GrantsMax)
	}
	for i, g := range r.Grants {
		if err := g.check(); err != nil {
			return fmt.Errorf("grants[%d]: %w", i, err)
		}
	}
	return nil
}

// NeedsLevel4 reports whether the role has a right that release 3.0 does not know. It would grant nothing there.
func (r Role) NeedsLevel4() bool {
	isNew := func(r token.Right) bool { return r == token.Create || r == token.Seal || r == token.Amend }
	return slices.ContainsFunc(r.Grants, func(g Grant) bool { return slices.ContainsFunc(g.Rights, isNew) })
}

func (g Grant) check() error {
	for _, r := range g.Rights {
		if powersOf(r) == 0 {
			return fmt.Errorf("unknown right %.40q: the rights are %s", r, token.RightNames)
		}
	}
	if len(g.Rights) == 0 {
		return errors.New("it needs at least one of the rights " + token.RightNames)
	} else if g.Prefix != "" && slices.Contains(g.Rights, token.Admin) {
		return errors.New("admin cannot be limited to a prefix: a backup would show it every key")
	}
	return checkTemplate(g.Prefix)
}

// Settle returns the role that is in force, given every concurrent version of it. A version that cannot be read grants nothing.
func Settle(e declared.Entry) Role {
	settled := Role{Grants: []Grant{}}
	for i, value := range e.Values {
		var version Role
		switch {
		case e.Deleted || json.Unmarshal(value, &version) != nil || version.Check() != nil:
			return Role{Grants: []Grant{}}
		case i == 0:
			settled = version
		default:
			settled = settled.meet(version)
		}
	}
	return settled
}

// meet returns what both roles grant whatever the claims are. A placeholder is always followed by its separator,
// so a template that starts with another is filled only if that one is, and then lies within it.
func (r Role) meet(other Role) Role {
	shared := map[string]powers{}
	for _, a := range r.Grants {
		for _, b := range other.Grants {
			if !strings.HasPrefix(a.Prefix, b.Prefix) && !strings.HasPrefix(b.Prefix, a.Prefix) {
				continue
			} else if both := powersOf(a.Rights...) & powersOf(b.Rights...); both != 0 {
				shared[max(a.Prefix, b.Prefix)] |= both
			}
		}
	}
	met := Role{Grants: []Grant{}}
	for _, prefix := range slices.Sorted(maps.Keys(shared)) {
		met.Grants = append(met.Grants, Grant{prefix, shared[prefix].rights()})
	}
	return met
}
