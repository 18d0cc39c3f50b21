package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// An Issuer is an OpenID provider whose tokens the cluster accepts. Every call about issuers and blocks needs admin rights.
type Issuer struct {
	Name     string `json:"name,omitempty"`
	Issuer   string `json:"issuer"`   // a token's iss, exactly
	Audience string `json:"audience"` // its aud must have this
	JWKS     KeySet `json:"jwks"`
	// Each of these is a claim's name, or a JSON Pointer. They are groups and sub if empty.
	RolesClaim string `json:"roles_claim"`
	NameClaim  string `json:"name_claim"`
	// AdminRoles are the roles with the admin right that its tokens may have.
	AdminRoles []string `json:"admin_roles,omitempty"`
	// Concurrent has every version after concurrent changes, with nil for a delete. A token must pass them all.
	Concurrent []*Issuer `json:"concurrent,omitempty"`
}

// A KeySet is a JWKS of public keys.
type KeySet struct {
	Keys []json.RawMessage `json:"keys"`
}

// PutIssuer declares an issuer, in place of any of that name.
func (c *Client) PutIssuer(ctx context.Context, issuer Issuer) (Issuer, error) {
	issuer.Concurrent = nil
	return putDeclared(ctx, c, "issuers", issuer.Name, issuer)
}

// GetIssuer returns one issuer, or fails with [ErrNotFound].
func (c *Client) GetIssuer(ctx context.Context, name string) (Issuer, error) {
	return getDeclared[Issuer](ctx, c, "issuers", name)
}

// Issuers lists the issuers by name.
func (c *Client) Issuers(ctx context.Context) ([]Issuer, error) {
	return listDeclared[Issuer](ctx, c, "issuers")
}

// DeleteIssuer removes an issuer, and so refuses all its tokens.
func (c *Client) DeleteIssuer(ctx context.Context, name string) error {
	return c.deleteDeclared(ctx, "issuers", name)
}

// Block refuses every provider's token that names a person, in upper or lower case.
func (c *Client) Block(ctx context.Context, person string) error {
	return c.changeBlock(ctx, http.MethodPut, person)
}

// Unblock lets a person back in, or fails with [ErrNotFound].
func (c *Client) Unblock(ctx context.Context, person string) error {
	return c.changeBlock(ctx, http.MethodDelete, person)
}

func (c *Client) changeBlock(ctx context.Context, method, person string) error {
	if strings.Trim(person, ".") == "" { // which a proxy would turn into another path
		return fmt.Errorf("%w: %q is not a person's name", ErrBadRequest, person)
	}
	return c.do(ctx, call{method: method, path: "/v1/blocks/" + url.PathEscape(person)}, nil)
}

// Blocks lists the people who are shut out.
func (c *Client) Blocks(ctx context.Context) ([]string, error) {
	blocks, err := listDeclared[struct{ Person string }](ctx, c, "blocks")
	people := make([]string, len(blocks))
	for i, b := range blocks {
		people[i] = b.Person
	}
	return people, err
}
