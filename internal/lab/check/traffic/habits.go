package traffic

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// A habit is one thing that a client does, in one call or a few.
type habit func(*client, context.Context)

// valueHabits are what a client of values does, each as often as it is listed.
var valueHabits = []habit{
	(*client).read, (*client).read, (*client).read,
	(*client).update, (*client).update, (*client).update, (*client).update,
	(*client).carryContext, (*client).carryContext,
	(*client).writeStale,
	(*client).writeBlind,
	(*client).writeBatch,
	(*client).scan, (*client).scan,
	(*client).repeatWrite,
}

func (c *client) read(ctx context.Context) {
	c.call(ctx, c.member, c.space.getCall(c.space.keys.key(c.random)))
}

func (c *client) update(ctx context.Context) { c.updateFrom(ctx, c.member) }

func (c *client) carryContext(ctx context.Context) {
	c.updateFrom(ctx, pick(c.random, c.traffic.members))
}

func (c *client) updateFrom(ctx context.Context, source Member) {
	for _, b := range c.call(ctx, source, c.space.getCall(c.space.keys.key(c.random))).bases {
		c.writeOn(ctx, b)
	}
}

func (c *client) writeStale(ctx context.Context) {
	if b, ok := c.space.contexts.stale(c.random); ok {
		c.writeOn(ctx, b)
	}
}

func (c *client) writeBlind(ctx context.Context) {
	c.writeOn(ctx, basis{key: c.space.keys.key(c.random)})
}

// writeOn writes, and may then read the key back, or write again on the context that the write returned.
// A roaming client takes that context to another member.
func (c *client) writeOn(ctx context.Context, b basis) {
	for _, next := range c.write(ctx, c.space.writeCall(c, b)).bases {
		switch c.random.IntN(4) {
		case 0:
			c.call(ctx, c.member, c.space.getCall(b.key))
		case 1:
			if c.session == nil {
				c.member = pick(c.random, c.traffic.members)
			}
			c.writeOn(ctx, next)
		}
	}
}

// writeBatch writes two keys on each shelf of a lot, on the contexts that a scan gave for them, if any.
func (c *client) writeBatch(ctx context.Context) {
	lot := c.space.keys.lot(c.random)
	var bases []basis
	for _, shelf := range shelves {
		prefix := history.ShelfPrefix(c.space.keys.run, shelf, lot)
		found := c.call(ctx, c.member, c.space.scanCall(history.Page{Prefix: prefix, Limit: len(slots)})).bases
		for _, slot := range c.random.Perm(len(slots))[:2] {
			b := basis{key: prefix + slots[slot]}
			if i := slices.IndexFunc(found, func(f basis) bool { return f.key == b.key }); i >= 0 {
				b = found[i]
			}
			bases = append(bases, b)
		}
	}
	c.write(ctx, c.batchCall(bases))
}

func (c *client) scan(ctx context.Context) {
	page := history.Page{
		Prefix:    c.space.keys.prefix(c.random),
		Limit:     1 + c.random.IntN(2*len(c.space.keys.slots)),
		Conflicts: c.random.IntN(5) == 0,
	}
	for {
		r := c.call(ctx, c.member, c.space.scanCall(page))
		if !r.Answered() || r.Page.Next == "" {
			return
		}
		page.After = r.Page.Next
	}
}

// repeatWrite sends an acknowledged write again, or now and then another write under its Idempotency-Key.
func (c *client) repeatWrite(ctx context.Context) {
	if len(c.repeats) == 0 {
		return
	}
	old := pick(c.random, c.repeats)
	request := old.call
	if c.random.IntN(5) == 0 {
		request = c.space.writeCall(c, basis{key: old.call.next[0].key})
		request.op.IdempotencyKey = old.call.op.IdempotencyKey
		// After a lost disk this one may be accepted, and then the first would rightly be refused.
		c.repeats = slices.DeleteFunc(c.repeats, func(r repeat) bool { return r.call.op.IdempotencyKey == request.op.IdempotencyKey })
	}
	c.call(ctx, old.member, request)
}
