package issuer

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"depotledger.example/depot/internal/system/declared"
)

var errUnsettled = errors.New("concurrent changes to its issuer disagree; declare the issuer again")

// versions are the concurrent declarations of one issuer. Together they accept only what each of them does.
type versions struct {
	latest Declaration
	all    []*Issuer // nil if one is a delete or cannot be read, since that accepts nothing
}

func readVersions(e declared.Entry) *versions {
	vs, void := &versions{}, e.Deleted
	for _, value := range e.Values {
		var d Declaration
		unreadable := json.Unmarshal(value, &d)
		is, err := New(d)
		vs.latest, vs.all, void = d, append(vs.all, is), void || unreadable != nil || err != nil
	}
	if void {
		vs.all = nil
	}
	return vs
}

// accept returns the person whom every version sees in a token, with only the roles that every version gives.
func (vs *versions) accept(signed *jose.JSONWebSignature) (agreed person, _ error) {
	if vs.all == nil {
		return person{}, errUnsettled
	}
	for i, is := range vs.all {
		p, err := is.accept(signed)
		switch {
		case err != nil:
			return person{}, err
		case i == 0:
			agreed = p
		case p.name != agreed.name || p.edge != agreed.edge: // either name may be the one that is blocked
			return person{}, errUnsettled
		default:
			agreed.roles, agreed.adminRoles = inBoth(agreed.roles, p.roles), inBoth(agreed.adminRoles, p.adminRoles)
			agreed.endBy(p.expires)
		}
	}
	return agreed, nil
}

func inBoth(a, b []string) []string {
	return slices.DeleteFunc(slices.Clone(a), func(role string) bool { return !slices.Contains(b, role) })
}

// Settle returns an entry as clients see it: its latest version, with only the keys whose tokens every version may accept,
// each until the earliest exp that any gives it, and the admin roles that all have.
func Settle(e declared.Entry) Declaration {
	vs := readVersions(e)
	settled := vs.latest
	for _, is := range vs.all {
		settled.AdminRoles = inBoth(settled.AdminRoles, is.AdminRoles)
	}
	settled.JWKS.Keys = slices.DeleteFunc(append([]json.RawMessage{}, settled.JWKS.Keys...), func(text json.RawMessage) bool {
		key, _ := ParseKey(text) // or vs.all is nil
		return vs.all == nil || slices.ContainsFunc(vs.all, func(is *Issuer) bool {
			return is.Issuer != settled.Issuer || !slices.ContainsFunc(is.keys, key.Same)
		})
	})
	for i, text := range settled.JWKS.Keys {
		key, _ := ParseKey(text)
		for _, is := range vs.all {
			settled.JWKS.Keys[i] = key.endBy(is.keys[slices.IndexFunc(is.keys, key.Same)].expires, settled.JWKS.Keys[i])
		}
	}
	return settled
}
