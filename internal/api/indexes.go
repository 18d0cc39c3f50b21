package api

import (
	"cmp"
	"net/http"
	"slices"

	"depotledger.example/depot/internal/view/index"
)

// declarationBytesMax has room for the longest prefix and paths.
const declarationBytesMax = 16 << 10

func (c *call) indexes() ([]index.Status, error) {
	after, err := c.session()
	if err != nil {
		return nil, err
	}
	return c.node.Indexes(c.deadlines.next(), after)
}

func (c *call) listIndexes() error {
	indexes, err := c.indexes()
	if err == nil {
		c.sendJSON(http.StatusOK, jsonType, map[string]any{"indexes": indexes})
	}
	return err
}

// namedIndex returns the one that the path names.
func (c *call) namedIndex() (index.Status, error) {
	indexes, err := c.indexes()
	i := slices.IndexFunc(indexes, func(s index.Status) bool { return s.Name == c.subject })
	if i < 0 {
		return index.Status{}, cmp.Or(err, index.ErrNoSuchIndex)
	}
	return indexes[i], nil
}

func (c *call) getIndex() error {
	status, err := c.namedIndex()
	if err == nil {
		c.sendJSON(http.StatusOK, jsonType, status)
	}
	return err
}

func (c adminCall) declareIndex() error {
	d := index.Declaration{Name: c.subject}
	if err := c.readJSON(declarationBytesMax, &d); err != nil {
		return err
	} else if d.Name != c.subject {
		return badRequest.with("the body names another index than the path does")
	}
	after, err := c.session()
	if err = cmp.Or(checkSpelling("prefix", d.Prefix), err); err != nil {
		return err
	} else if err := c.node.DeclareIndex(c.deadlines.next(), after, d); err != nil {
		return err
	}
	c.audit("declared an index", "name", d.Name, "prefix", d.Prefix, "fields", d.Fields)
	status, err := c.namedIndex()
	if err != nil { // a refusal would say that nothing was written
		status = index.Status{Declaration: d, State: index.Building}
	}
	c.sendJSON(http.StatusOK, jsonType, status)
	return nil
}

func (c adminCall) dropIndex() error {
	after, err := c.session()
	if err != nil {
		return err
	} else if err := c.node.DropIndex(c.deadlines.next(), after, c.subject); err != nil {
		return err
	}
	c.audit("deleted an index", "name", c.subject)
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}
