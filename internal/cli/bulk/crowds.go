package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"depotledger.example/depot/client"
)

// crowds finds the conflicts that several depots have together made larger than
// the exporting member lets its own clients make, and so than an import there could.
type crowds struct {
	limits func() (client.SiblingLimits, error) // asked for at the first conflict
	found  omissions

	key          string // the last, and what it has had so far
	count, bytes int64
	named        bool
}

func newCrowds(ctx context.Context, depot *client.Client) *crowds {
	return &crowds{limits: sync.OnceValues(func() (client.SiblingLimits, error) {
		status, err := depot.Status(ctx)
		return status.SiblingLimits, err
	})}
}

// addValue is given each sibling, in key order.
func (c *crowds) addValue(key string, value []byte) error {
	if key != c.key {
		c.key, c.count, c.bytes, c.named = key, 0, 0, false
	}
	if c.count, c.bytes = c.count+1, c.bytes+int64(len(value)); c.count == 1 || c.named {
		return nil
	}
	limits, err := c.limits()
	if c.named = c.count > limits.Count || c.bytes > limits.Bytes; c.named {
		c.found.add(fmt.Errorf("the key %s has more than %d siblings, or %d MiB of them", key, limits.Count, limits.Bytes>>20))
	}
	return err
}

func (c *crowds) addDocument(doc client.Document) error {
	for _, conflict := range doc.Conflicts {
		limits, err := c.limits()
		if err != nil {
			return err
		}
		var count int64
		for _, v := range conflict.Values {
			if !bytes.HasPrefix(v.Value, []byte("{")) { // an object is never refused
				count++
			}
		}
		if count > limits.Count {
			c.found.add(fmt.Errorf("the field %s of the document %s has more than %d values", conflict.Path, doc.Key, limits.Count))
		}
	}
	return nil
}

func (c *crowds) err() error {
	if c.found.count == 0 {
		return nil
	}
	return fmt.Errorf("%d of the conflicts could not be imported with this member's limits: resolve them, or export to standard output, "+
		"which has them whole, and import that with a larger --max-siblings or --memory: %w", c.found.count, errors.Join(c.found.named...))
}
