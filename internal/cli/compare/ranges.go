package compare

import (
	"cmp"
	"context"
	"iter"

	"depotledger.example/depot/client"
)

// A range that differs is cut into ten, until its records are few enough to read.
const (
	widestRange    = 10_000
	narrowestRange = 100
	fanOut         = 10
)

// walk compares the keys in (after, until], width of them at a time. An empty
// until is the end of the keys.
func (c *comparison) walk(ctx context.Context, after, until string, width int) error {
	for {
		a, b, err := both(c, func(depot *client.Client) (client.Digest, error) {
			return c.space.digest(depot, ctx, after, until, width)
		})
		if err != nil {
			return err
		}
		c.partial = cmp.Or(c.partial, a.Partial, b.Partial)
		end := a.Last
		if end == "" {
			end = until
		}
		if b.Last != a.Last && a.Last != "" { // The two stopped at different keys.
			if b, err = c.space.digest(c.there, ctx, after, end, width); err != nil {
				return at(c.there, err)
			}
		}
		if whole := b.Last == "" || b.Last == end; !whole || a.Digest != b.Digest {
			if err := c.narrow(ctx, after, end, width); err != nil {
				return err
			}
		}
		if width == widestRange {
			c.result.Keys += int64(a.Count)
			c.opts.Progress(a.Count)
		}
		if end == until {
			return nil
		}
		after = end
	}
}

func (c *comparison) narrow(ctx context.Context, after, until string, width int) error {
	if width > narrowestRange {
		return c.walk(ctx, after, until, width/fanOut)
	}
	here, there := c.space.cursor(ctx, c.here, after, until), c.space.cursor(ctx, c.there, after, until)
	defer here.stop()
	defer there.stop()
	for here.err == nil && there.err == nil && (here.ok || there.ok) {
		key := here.item.key
		if !here.ok || there.ok && there.item.key < key {
			key = there.item.key
		}
		if here.take(key).contents != there.take(key).contents {
			if err := c.suspect(ctx, key); err != nil {
				return err
			}
		}
	}
	if here.err != nil {
		return at(c.here, here.err)
	}
	return at(c.there, there.err)
}

// A cursor stands on the next item of a range, while ok.
type cursor struct {
	next  func() (record, error, bool)
	stop  func()
	until string
	item  record
	ok    bool
	err   error
}

func (s space) cursor(ctx context.Context, depot *client.Client, after, until string) *cursor {
	c := &cursor{until: until}
	c.next, c.stop = iter.Pull2(s.scan(ctx, depot, client.Query{After: after, PageSize: narrowestRange + 1}))
	c.advance()
	return c
}

func (c *cursor) advance() {
	c.item, c.err, c.ok = c.next()
	c.ok = c.ok && c.err == nil && (c.until == "" || c.item.key <= c.until)
}

// take returns key's item and moves on, or an item with no value if the range lacks it.
func (c *cursor) take(key string) record {
	if !c.ok || c.item.key != key {
		return record{}
	}
	item := c.item
	c.advance()
	return item
}
