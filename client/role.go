package client

import (
	"context"
	"fmt"
	"net/http"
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
	Rights []string `json:"rights"` // of "read", "edit", "write" and "admin"
}

// PutRole declares a role at every replica, in place of every version that this one has. It needs admin rights, as do all calls about roles.
func (c *Client) PutRole(ctx context.Context, role Role) (stored Role, _ error) {
	path, err := rolePath(role.Name)
	if err != nil {
		return stored, err
	}
	req, err := jsonCall(http.MethodPut, path, Role{Grants: append([]Grant{}, role.Grants...)})
	if err == nil {
		err = c.do(ctx, req, &stored)
	}
	return stored, err
}

// Roles lists the roles by name.
func (c *Client) Roles(ctx context.Context) ([]Role, error) {
	var answer struct {
		Roles []Role `json:"roles"`
	}
	err := c.get(ctx, "/v1/roles", &answer)
	return answer.Roles, err
}

// GetRole returns one role, or fails with [ErrNotFound].
func (c *Client) GetRole(ctx context.Context, name string) (role Role, _ error) {
	path, err := rolePath(name)
	if err == nil {
		err = c.get(ctx, path, &role)
	}
	return role, err
}

// DeleteRole takes a role's grants from every token that names it.
func (c *Client) DeleteRole(ctx context.Context, name string) error {
	path, err := rolePath(name)
	if err != nil {
		return err
	}
	return c.do(ctx, call{method: http.MethodDelete, path: path}, nil)
}

func rolePath(name string) (string, error) {
	if !indexName.MatchString(name) {
		return "", fmt.Errorf("%w: %q is not a role's name, such as fitter", ErrBadRequest, name)
	}
	return "/v1/roles/" + name, nil
}
