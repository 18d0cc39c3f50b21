package client

import (
	"context"
)

// A Role is what the tokens that name it may do.
type Role struct {
	Name   string  `json:"name,omitempty"`
	Grants []Grant `json:"grants"`
	// Concurrent has the versions that were written concurrently, with nil for a delete. Grants then has only what all of them grant.
	Concurrent []*Role `json:"concurrent,omitempty"`
}

// A Grant gives rights to the keys that have a prefix.
type Grant struct {
	Prefix string   `json:"prefix"` // {name} stands for the token's claim of that name
	Rights []string `json:"rights"` // of "read", "create", "edit", "write", "seal", "amend" and "admin"
}

// PutRole declares a role at every replica, in place of every version that this one has. It needs admin rights, as do all calls about roles.
func (c *Client) PutRole(ctx context.Context, role Role) (Role, error) {
	return putDeclared(ctx, c, "roles", role.Name, Role{Grants: append([]Grant{}, role.Grants...)})
}

// Roles lists the roles by name.
func (c *Client) Roles(ctx context.Context) ([]Role, error) {
	return listDeclared[Role](ctx, c, "roles")
}

// GetRole returns one role, or fails with [ErrNotFound].
func (c *Client) GetRole(ctx context.Context, name string) (Role, error) {
	return getDeclared[Role](ctx, c, "roles", name)
}

// DeleteRole takes a role's grants from every token that names it.
func (c *Client) DeleteRole(ctx context.Context, name string) error {
	return c.deleteDeclared(ctx, "roles", name)
}
