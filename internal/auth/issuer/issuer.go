// Package issuer checks the tokens of an OpenID provider against keys that have been stored. It fetches nothing.
package issuer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/system/declared"
)

// KeysMax has room for the old and the new keys of a provider that publishes a dozen.
const KeysMax = 32

// ErrBad says why an issuer cannot be declared.
var ErrBad = errors.New("bad issuer")

// A Declaration says whose tokens to accept, and how to read them.
type Declaration struct {
	Issuer   string `json:"issuer"`   // a token's iss, exactly
	Audience string `json:"audience"` // its aud must have this
	JWKS     KeySet `json:"jwks"`
	// Each of these is a claim's name, or a JSON Pointer to one that is nested.
	RolesClaim string `json:"roles_claim"` // groups if empty
	NameClaim  string `json:"name_claim"`  // sub if empty
	// AdminRoles are the roles with the admin right that its tokens may have. Any other such role gives them nothing.
	AdminRoles []string `json:"admin_roles,omitempty"`
}

// A KeySet is a JWKS (RFC 7517), with each key as TrimKey leaves it.
type KeySet struct {
	Keys []json.RawMessage `json:"keys"`
}

// An Issuer is a declaration that has been checked, with its defaults filled in and its keys parsed.
type Issuer struct {
	Declaration
	keys []Key
}

// New checks a declaration. One with no keys accepts nothing until it has been synced.
func New(d Declaration) (*Issuer, error) {
	d.RolesClaim, d.NameClaim = cmp.Or(d.RolesClaim, "groups"), cmp.Or(d.NameClaim, "sub")
	if d.Issuer == "" || d.Audience == "" {
		return nil, fmt.Errorf("%w: it needs an issuer and an audience, as its tokens have them in iss and aud", ErrBad)
	} else if len(d.JWKS.Keys) > KeysMax {
		return nil, fmt.Errorf("%w: it has %d keys, and the limit is %d", ErrBad, len(d.JWKS.Keys), KeysMax)
	}
	for _, claim := range []string{d.RolesClaim, d.NameClaim} {
		if strings.HasPrefix(claim, "/") && !jsontext.Pointer(claim).IsValid() {
			return nil, fmt.Errorf("%w: the claim %.80q begins with a slash, and is no JSON Pointer", ErrBad, claim)
		}
	}
	for _, role := range d.AdminRoles {
		if err := declared.CheckName(role); err != nil {
			return nil, fmt.Errorf("%w: the admin role %.80q: %w", ErrBad, role, err)
		}
	}
	is := &Issuer{Declaration: d}
	is.JWKS.Keys = []json.RawMessage{} // so that none are spelled [], and not null
	for i, text := range d.JWKS.Keys {
		key, err := ParseKey(text)
		if err != nil {
			return nil, fmt.Errorf("%w: keys[%d]: %w", ErrBad, i, err)
		}
		is.keys, is.JWKS.Keys = append(is.keys, key), append(is.JWKS.Keys, TrimKey(text))
	}
	return is, nil
}
