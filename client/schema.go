package client

import (
	"context"
	"encoding/json"
	"net/http"
)

const validatePath = "/v1/validate"

// A Schema is a JSON Schema that the documents under a prefix must meet. A patch that would leave one invalid fails with [ErrInvalid].
type Schema struct {
	Name   string          `json:"name,omitempty"`
	Prefix string          `json:"prefix"`
	Schema json.RawMessage `json:"schema"`
	// Concurrent has every version after concurrent changes, with nil for a delete. A document must meet them all.
	Concurrent []*Schema `json:"concurrent,omitempty"`
}

// PutSchema declares a schema, in place of any of that name. It needs admin rights, as do GetSchema, Schemas and DeleteSchema.
func (c *Client) PutSchema(ctx context.Context, schema Schema) (Schema, error) {
	schema.Concurrent = nil
	return putDeclared(ctx, c, "schemas", schema.Name, schema)
}

// GetSchema returns one schema, or fails with [ErrNotFound].
func (c *Client) GetSchema(ctx context.Context, name string) (Schema, error) {
	return getDeclared[Schema](ctx, c, "schemas", name)
}

// Schemas lists the schemas by name.
func (c *Client) Schemas(ctx context.Context) ([]Schema, error) {
	return listDeclared[Schema](ctx, c, "schemas")
}

// DeleteSchema removes a schema. No document changes.
func (c *Client) DeleteSchema(ctx context.Context, name string) error {
	return c.deleteDeclared(ctx, "schemas", name)
}

// A Candidate is a whole document that might be written under a key.
type Candidate struct {
	Key string `json:"key"`
	Doc any    `json:"doc"`
}

// A Finding says why a candidate is invalid.
type Finding struct {
	Index  int    `json:"index"` // of the candidate
	Key    string `json:"key"`
	Schema string `json:"schema"`
	Path   string `json:"path"` // a JSON Pointer
	Detail string `json:"detail"`
}

// Validate checks up to 1,000 documents against their keys' schemas, and returns a finding for each that is invalid.
// It needs the right to read or to write the keys, and touches no record.
func (c *Client) Validate(ctx context.Context, docs ...Candidate) ([]Finding, error) {
	var answer struct {
		Invalid []Finding `json:"invalid"`
	}
	req, err := jsonCall(http.MethodPost, validatePath, map[string]any{"docs": append([]Candidate{}, docs...)})
	if err == nil {
		err = c.do(ctx, req, &answer)
	}
	return answer.Invalid, err
}
