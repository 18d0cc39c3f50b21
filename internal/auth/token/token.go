// Package token issues and checks the bearer tokens of the client API.
//
// A token is a JWT signed with the cluster's Ed25519 token key. Members hold
// only the public half, so any member can check a token with no link and no
// member can mint one. Revocation is replicated state, and the caller's to check.
package token

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

// A Right is one kind of call that a token may make.
type Right string

// Read and Write are independent of each other. Admin includes all. Edit is Write without deletes, and Create is Edit of
// keys that have no value. Seal lets documents be sealed, and Amend lets the bearer's other rights change a sealed one.
// Sync is what an edge shows to its parents. It stands alone, and Admin does not include it.
const (
	Read  Right = "read"
	Edit  Right = "edit"
	Write Right = "write"
	Admin Right = "admin"
	Sync  Right = "sync"

	Create Right = "create"
	Seal   Right = "seal"
	Amend  Right = "amend"
)

// RightNames lists, for an error, those that a client may have.
const RightNames = "read, create, edit, write, seal, amend and admin"

const (
	// maxPrefixBytes is the length of the longest key.
	maxPrefixBytes = 1024
	// maxNameBytes keeps authors small, since every version stores one.
	maxNameBytes = 64
	// maxListingBytes keeps a token, with all its prefixes, roles and claims, within the header that a proxy takes by default.
	maxListingBytes = 8000
)

// A Grant is what a token allows its bearer to do.
type Grant struct {
	ID      string    `json:"id"`             // names the token in a revocation
	Name    string    `json:"name,omitempty"` // of its holder, shown as the author of its writes
	Rights  []Right   `json:"rights,omitempty"`
	Prefix  string    `json:"prefix,omitempty"` // only keys that start with this; empty for all
	Expires time.Time `json:"expires,omitzero"` // zero for never
	// Edge names the one edge that accepts the token. Members accept only tokens that name none.
	Edge string `json:"edge,omitempty"`
	// Prefixes take the place of Prefix if there are several. A sync token always has them, and Name is then its edge's.
	Prefixes []string `json:"prefixes,omitempty"`
	// Roles name the cluster's roles whose grants the bearer has. Claims fill the {placeholders} in their prefixes.
	Roles  []string          `json:"roles,omitempty"`
	Claims map[string]string `json:"claims,omitempty"`
	// LetsFinish says that a call which began before Expires may run to its end, unless that is a watch, which has none.
	LetsFinish bool `json:"-"`
	// FromProvider says that an issuer named the Roles. One that has the admin right then counts only if it is among AdminRoles.
	FromProvider bool     `json:"-"`
	AdminRoles   []string `json:"-"`
}

// NewGrant returns a grant of the given rights, under a fresh id of the cluster that has that token key.
func NewGrant(key ed25519.PublicKey, rights ...Right) Grant {
	return Grant{ID: newID(key), Rights: rights}
}

// Allows reports whether the token's own rights include one, whatever its roles add.
func (g *Grant) Allows(r Right) bool {
	return slices.Contains(g.Rights, r) || r != Sync && slices.Contains(g.Rights, Admin) ||
		r == Edit && g.Allows(Write) || r == Create && g.Allows(Edit)
}

// OwnPrefixes returns those of the keys to which the token's own rights apply.
func (g *Grant) OwnPrefixes() []string {
	if len(g.Prefixes) > 0 {
		return g.Prefixes
	}
	return []string{g.Prefix}
}

func (g *Grant) limited() bool { return g.Prefix != "" || len(g.Prefixes) > 0 }

// Expired reports whether the grant has run out by now.
func (g *Grant) Expired(now time.Time) bool {
	return !g.Expires.IsZero() && !now.Before(g.Expires)
}

func (g *Grant) validate() error {
	switch {
	case g.ID == "":
		return errors.New("a token needs an id")
	case len(g.Name) > maxNameBytes || !utf8.ValidString(g.Name) || strings.ContainsFunc(g.Name, unicode.IsControl):
		return fmt.Errorf("a token's name must be at most %d bytes of UTF-8, with no control characters", maxNameBytes)
	case len(g.Rights)+len(g.Roles) == 0:
		return errors.New("a token needs a role, or at least one of the rights " + RightNames)
	case len(g.Rights) == 0 && g.limited():
		return errors.New("a prefix limits only a token's own rights, and not its roles; give it rights, or put the prefix in a role")
	case len(g.Roles) == 0 && len(g.Claims) > 0:
		return errors.New("claims only fill the prefixes of roles, and the token has no role")
	case g.Prefix != "" && len(g.Prefixes) > 0:
		return errors.New("a token has a prefix or a list of them, not both")
	case g.limited() && g.Allows(Admin):
		return errors.New("an admin token cannot be limited to a prefix: a backup would show it every key")
	case g.Edge != "" && g.Allows(Admin):
		return errors.New("an edge offers no administration, so its tokens have only the rights read, create, edit and write")
	case g.Edge != "" && (g.Allows(Seal) || g.Allows(Amend)):
		return errors.New("only members seal and amend, so an edge's tokens have only the rights read, create, edit and write")
	case g.Allows(Sync) && (len(g.Rights) > 1 || g.Name == "" || len(g.Prefixes) == 0 || g.Edge != "" || len(g.Roles) > 0):
		return errors.New("an edge's own token has its name, at least one prefix, and only the right sync")
	}
	for _, r := range g.Rights {
		if !slices.Contains([]Right{Read, Edit, Write, Admin, Sync, Create, Seal, Amend}, r) {
			return fmt.Errorf("unknown right %q: the rights are %s", r, RightNames)
		}
	}
	for _, prefix := range g.OwnPrefixes() {
		if err := CheckPrefix(prefix); err != nil {
			return err
		}
	}
	return nil
}

// CheckPrefix passes text that a key could start with.
func CheckPrefix(prefix string) error {
	if len(prefix) > maxPrefixBytes || !utf8.ValidString(prefix) || strings.ContainsFunc(prefix, unicode.IsControl) {
		return fmt.Errorf("the prefix %.80q must be at most %d bytes of UTF-8, with no control characters", prefix, maxPrefixBytes)
	}
	return nil
}

// claims is a grant as the JWT spells it. It has no "nbf" or "iat": a depot
// whose clock is slow must still accept a token made a moment ago.
type claims struct {
	jwt.RegisteredClaims
	Rights     []Right           `json:"rights,omitempty"`
	Prefix     string            `json:"prefix,omitempty"`
	LetsFinish bool              `json:"lets_finish,omitempty"`
	Edge       string            `json:"edge,omitempty"`
	Prefixes   []string          `json:"prefixes,omitempty"`
	Roles      []string          `json:"roles,omitempty"`
	Claims     map[string]string `json:"claims,omitempty"`
}

func (c *claims) grant() *Grant {
	g := &Grant{ID: c.ID, Name: c.Subject, Rights: c.Rights, Prefix: c.Prefix, LetsFinish: c.LetsFinish, Edge: c.Edge, Prefixes: c.Prefixes}
	if g.Roles, g.Claims = c.Roles, c.Claims; len(c.Prefixes) > 0 {
		g.Prefix = ""
	}
	if c.ExpiresAt != nil {
		g.Expires = c.ExpiresAt.Time
	}
	return g
}

// Sign returns the token for a grant.
func Sign(key ed25519.PrivateKey, g Grant) (string, error) {
	if err := g.validate(); err != nil {
		return "", err
	}
	c := claims{RegisteredClaims: jwt.RegisteredClaims{ID: g.ID, Subject: g.Name}, Rights: g.Rights, Prefix: g.Prefix}
	c.LetsFinish, c.Edge, c.Prefixes = g.LetsFinish, g.Edge, g.Prefixes
	c.Roles, c.Claims = g.Roles, g.Claims
	if !g.Expires.IsZero() {
		c.ExpiresAt = jwt.NewNumericDate(g.Expires)
	}
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
	if len(g.Prefixes)+len(g.Roles) > 0 && len(text) > maxListingBytes {
		return "", fmt.Errorf("these prefixes, roles and claims make a token of %d bytes, and the limit is %d; use fewer, or shorter ones", len(text), maxListingBytes)
	}
	return text, err
}

// Inspect returns what a token claims, without checking that it is genuine.
// It is for showing a token to its holder, never for granting access.
func Inspect(text string) (*Grant, error) {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &c); err != nil {
		return nil, fmt.Errorf("not a token: %w", err)
	}
	return c.grant(), nil
}
