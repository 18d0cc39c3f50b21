package cutover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
)

const (
	counterKey     = "stock"
	ownPrefix      = "own/"
	lastWordPrefix = "last/"
	sharedKeys     = 1000
)

// A crew is a member and its one client.
type crew struct {
	*cluster.Member
	api *client.Client

	seen                   client.Context // of its own key
	saved, counted, reread int64
}

// work saves its own key, increments the one counter and changes a shared key, by turns.
func (c *crew) work(ctx context.Context, pace time.Duration, done *atomic.Bool) (err error) {
	for turn := 0; err == nil && !done.Load(); turn++ {
		switch turn % 3 {
		case 0:
			err = c.save(ctx)
		case 1:
			_, err = c.api.Patch(ctx, counterKey, map[string]any{"count": map[string]int{"$inc": 1}}, "")
			c.counted++
		case 2:
			_, err = c.api.Modify(ctx, fmt.Sprint("shared/", rand.IntN(sharedKeys)), func(client.Item) ([]byte, error) { return []byte(c.Name), nil })
			if errors.Is(err, client.ErrBadContext) { // the member was upgraded between the read and the write
				c.reread, err = c.reread+1, nil
			}
		}
		if err == nil {
			err = load.Sleep(ctx, pace)
		}
	}
	if err != nil {
		return fmt.Errorf("write at %s: %w", c.Name, err)
	}
	return nil
}

// save uses the context of its last answer, for as long as the member takes that.
func (c *crew) save(ctx context.Context) error {
	key, value := ownPrefix+c.Name, fmt.Append(nil, c.saved+1)
	result, err := c.api.Put(ctx, key, value, c.seen)
	if errors.Is(err, client.ErrBadContext) {
		var item client.Item
		if item, err = c.api.Get(ctx, key); err != nil {
			return err
		} else if len(item.Siblings) != 1 || string(item.Siblings[0].Value) != fmt.Sprint(c.saved) {
			return fmt.Errorf("save %d was refused, and its key has %+v", c.saved+1, item.Siblings)
		}
		c.reread++
		result, err = c.api.Put(ctx, key, value, item.Context)
	}
	c.seen, c.saved = result.Context, c.saved+1
	return err
}

// upgrade restarts the member with a program, after a delay. Every other member is killed, and the rest are stopped.
func (c *crew) upgrade(ctx context.Context, delay time.Duration, program string) error {
	if err := load.Sleep(ctx, delay); err != nil {
		return err
	} else if _, err := c.api.Fork().Put(ctx, lastWordPrefix+c.Name, nil, ""); err != nil {
		return err
	}
	if c.Index%2 == 0 {
		c.Kill()
	} else if err := c.Stop(); err != nil {
		return err
	}
	c.Install(program)
	return cluster.StartAll(ctx, []*cluster.Member{c.Member})
}

// awaitLastWords waits until the member shows so many of the last writes that members made with the old program.
func (c *crew) awaitLastWords(ctx context.Context, want int) error {
	for {
		page, err := c.api.Fork().ScanPage(ctx, client.Query{Prefix: lastWordPrefix, PageSize: want})
		if err != nil || len(page.Items) >= want {
			return err
		} else if err := load.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}
