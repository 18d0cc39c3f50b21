package client

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
)

// An IndexSpec declares an index of the documents under a prefix.
type IndexSpec struct {
	Name   string   `json:"name"`
	Prefix string   `json:"prefix"`
	Fields []string `json:"fields"` // 1 to 4 JSON Pointers. Put those that are matched by equality first
}

// An Index is a declared index, as the replica that was asked has it.
type Index struct {
	IndexSpec
	State      string  `json:"state"`     // "building" or "ready"
	Progress   float64 `json:"progress"`  // from 0 to 1
	Documents  int64   `json:"documents"` // that the present or last build has read
	Bytes      int64   `json:"bytes"`
	Failing    bool    `json:"failing"`     // it could not be read or saved, and has saved nothing since
	LagSeconds int64   `json:"lag_seconds"` // since it had followed every edit
}

// Ready reports whether the index can serve queries at that replica.
func (i Index) Ready() bool { return i.State == "ready" }

// CreateIndex declares an index, which every replica then builds. It needs admin rights. Repeating
// a declaration changes nothing, and another under the same name fails with [ErrConflict].
func (c *Client) CreateIndex(ctx context.Context, spec IndexSpec) (index Index, _ error) {
	path, err := indexPath(spec.Name)
	if err != nil {
		return index, err
	}
	req, err := jsonCall(http.MethodPut, path, spec)
	if err == nil {
		err = c.do(ctx, req, &index)
	}
	return index, err
}

// Indexes lists the declared indexes by name.
func (c *Client) Indexes(ctx context.Context) ([]Index, error) {
	var answer struct {
		Indexes []Index `json:"indexes"`
	}
	err := c.get(ctx, "/v1/indexes", &answer)
	return answer.Indexes, err
}

// GetIndex returns one index, or fails with [ErrNotFound].
func (c *Client) GetIndex(ctx context.Context, name string) (index Index, _ error) {
	path, err := indexPath(name)
	if err == nil {
		err = c.get(ctx, path, &index)
	}
	return index, err
}

// DeleteIndex removes an index from every replica. It needs admin rights.
func (c *Client) DeleteIndex(ctx context.Context, name string) error {
	path, err := indexPath(name)
	if err != nil {
		return err
	}
	if err := c.do(ctx, call{method: http.MethodDelete, path: path}, nil); err != nil {
		return err
	}
	indexes, err := c.Indexes(ctx) // that answer is a bare 204, which a proxy could have sent
	if slices.ContainsFunc(indexes, func(i Index) bool { return i.Name == name }) {
		err = fmt.Errorf("%w: the delete was answered, but the index %s is still listed", ErrUnreachable, name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}

// indexName admits nothing that a proxy could turn into another path.
var indexName = regexp.MustCompile(`^[a-zA-Z0-9][\w.-]*$`)

func indexPath(name string) (string, error) {
	if !indexName.MatchString(name) {
		return "", fmt.Errorf("%w: %q is not an index's name, such as by-batch", ErrBadRequest, name)
	}
	return "/v1/indexes/" + name, nil
}
