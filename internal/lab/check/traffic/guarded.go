package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/lab/check/history"
)

// writeConditionally reads a record, and has one writer, or two at the same instant, change it on a condition.
func (c *client) writeConditionally(ctx context.Context) {
	read := c.call(ctx, c.member, c.space.getCall(c.space.keys.key(c.random)))
	if len(read.bases) == 0 {
		return
	}
	var group sync.WaitGroup
	for range 1 + c.random.IntN(2) {
		rival := &client{
			traffic: c.traffic, space: c.space, member: c.member,
			random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), pace: rate.NewLimiter(rate.Inf, 0),
		}
		request := rival.conditionalCall(read)
		group.Go(func() { rival.write(ctx, request) })
	}
	group.Wait()
}

// conditionalCall expects what was read or, now and then and in spite of that, nothing.
func (c *client) conditionalCall(read reply) call {
	absent := read.Status == http.StatusNotFound
	if !absent && c.random.IntN(8) > 0 {
		request := c.space.writeCall(c, read.bases[0])
		request.ifMatch, request.op.Condition = read.etag, &history.Condition{Held: read.Items, ReadAt: read.Start}
		if c.random.IntN(2) == 0 {
			request.context = "" // the tag stands for it
		}
		return request
	}
	nothing := new(history.Condition)
	for _, item := range read.Items {
		nothing.Held = append(nothing.Held, history.Item{Key: item.Key})
	}
	if absent {
		nothing.ReadAt = read.Start
	}
	request := c.space.writeCall(c, basis{key: read.bases[0].key})
	request.ifNoneMatch, request.op.Condition = "*", nothing
	return request
}

// writeCopies asks for two or three copies, or for one at every member, and then looks for the write at some member.
func (c *client) writeCopies(ctx context.Context) {
	key := c.space.keys.key(c.random)
	for _, b := range c.call(ctx, c.member, c.space.getCall(key)).bases {
		request := c.space.writeCall(c, b)
		request.op.CopiesWanted = pick(c.random, []int{2, 2, 2, 2, 2, 2, 3, len(c.traffic.members)})
		c.write(ctx, request)
		c.call(ctx, pick(c.random, c.traffic.members), c.space.getCall(key))
	}
}
