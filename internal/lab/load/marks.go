package load

import (
	"context"
	"fmt"

	"depotledger.example/depot/client"
)

// Marks are the records under a prefix, by which the parts of a run tell each other something through the cluster
// itself. So no machine is special, and any may be lost.
type Marks string

// Put makes one part's mark, unless it is there.
func (m Marks) Put(ctx context.Context, c *client.Client, part int) error {
	key := fmt.Sprintf("%s%d", m, part)
	item, err := c.Get(ctx, key)
	if err == nil && len(item.Siblings) == 0 {
		_, err = c.Put(ctx, key, []byte("yes"), item.Context)
	}
	if err != nil {
		return fmt.Errorf("mark %s: %w", key, err)
	}
	return nil
}

// Count returns how many of the marks a replica shows.
func (m Marks) Count(ctx context.Context, c *client.Client) (n int, _ error) {
	for _, err := range c.Scan(ctx, client.Query{Prefix: string(m), PageSize: 1000, NoContexts: true}) {
		if err != nil {
			return 0, err
		}
		n++
	}
	return n, nil
}
