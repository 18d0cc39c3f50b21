package client

import (
	"context"
	"fmt"
	"net/http"
)

// Roles, issuers and schemas are each a kind of declaration, under /v1/KIND/NAME.

func declaredPath(kind, name string) (string, error) {
	if !indexName.MatchString(name) {
		return "", fmt.Errorf("%w: %q is not a name of letters, digits, dots, dashes and underscores", ErrBadRequest, name)
	}
	return "/v1/" + kind + "/" + name, nil
}

func putDeclared[T any](ctx context.Context, c *Client, kind, name string, declaration T) (stored T, _ error) {
	path, err := declaredPath(kind, name)
	if err != nil {
		return stored, err
	}
	req, err := jsonCall(http.MethodPut, path, declaration)
	if err == nil {
		err = c.do(ctx, req, &stored)
	}
	return stored, err
}

func getDeclared[T any](ctx context.Context, c *Client, kind, name string) (declaration T, _ error) {
	path, err := declaredPath(kind, name)
	if err == nil {
		err = c.get(ctx, path, &declaration)
	}
	return declaration, err
}

func listDeclared[T any](ctx context.Context, c *Client, kind string) ([]T, error) {
	var answer map[string][]T
	err := c.get(ctx, "/v1/"+kind, &answer)
	return answer[kind], err
}

func (c *Client) deleteDeclared(ctx context.Context, kind, name string) error {
	path, err := declaredPath(kind, name)
	if err != nil {
		return err
	}
	return c.do(ctx, call{method: http.MethodDelete, path: path}, nil)
}
