package index

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/prefetch"
)

// carried is the follower's state for the edits that carry their rows, and so need no read.
type carried struct {
	window window
	seen   causal.Table[uint64] // no more than the replica's clock at the follower's position
	// The window settles on clock once the follower has passed the position settleAt.
	clock    causal.Clock
	settleAt uint64
	ahead    readAhead
	changes  []change // of the edit in hand
}

// forget comes whenever rows may have changed in some other way than by following an edit.
func (f *follower) forget() {
	c := &f.carried
	c.window.reset(f.catalog)
	c.seen.Clear()
	c.clock, c.settleAt, c.ahead.keys = nil, math.MaxUint64, map[uint32]uint64{}
}

// settle lets the window settle as soon as it can. It comes before each run of edits.
func (f *follower) settle() {
	c := &f.carried
	if c.window.settled() {
		return
	} else if c.clock == nil {
		c.clock = f.set.eng.Clock()
		c.settleAt = f.set.eng.Log().Head() // which no row is ahead of
	}
	if f.reached >= c.settleAt {
		c.window.settle(c.clock)
		for origin, counter := range c.clock {
			*c.seen.At(origin) = max(*c.seen.At(origin), counter)
		}
		c.clock = nil
	}
}

// prefetch fetches the window's buckets for the first edits of some batches, so that their cache misses overlap.
func (c *carried) prefetch(batches []kv.RunBatch) {
	for i := 0; i < len(batches) && len(c.window.buckets) > 0; i++ {
		prefetch.Of(c.window.bucket(hashKey(batches[i].Edits[0].Key)))
	}
}

// noteBatch comes before a batch's edits are followed.
func (c *carried) noteBatch(b *causal.Batch) {
	*c.seen.At(b.First.Origin) = b.First.Counter + uint64(len(b.Edits)) - 1
	c.window.noteBatch(b)
}

func (c *carried) covers(d causal.Dot) bool { return d.Counter <= c.seen.Get(d.Origin) }

// take notes an edit that may change an index. If it carries rows that hold here, take applies them, and reports that.
func (f *follower) take(e *causal.Edit, dot causal.Dot, position uint64, indexes []*index) (taken bool) {
	c, hash := &f.carried, hashKey(e.Key)
	if named, touched, rows := splitTerms(e.Terms); touched != 0 {
		r := c.window.reference(named)
		if r != nil && r.within(c.covers) && !c.ahead.has(hash, position) && !f.queue.has(e.Key) {
			stated, usable := f.parseChanges(touched, rows, dot, indexes)
			taken = usable && c.window.agrees(hash, r, stated)
		}
		if taken {
			f.applyChanges(e.Key, touched, position, indexes)
			f.set.carriedEdits.Add(1)
		}
	} else {
		c.window.hear(e)
	}
	c.window.note(hash, dot)
	return taken
}

// parseChanges returns the digest that follows an edit's rows. They are usable if they are well formed, and the indexes
// that they are for can take them.
func (f *follower) parseChanges(touched uint64, rows []byte, dot causal.Dot, indexes []*index) (_ digest, usable bool) {
	c, r, text := &f.carried, codec.NewReader(rows), string(rows)
	c.changes = slices.Grow(c.changes[:0], len(indexes))[:len(indexes)]
	for i := range eachBit(touched) {
		if i >= len(indexes) || !indexes[i].rowsAreRight() {
			return 0, false
		}
		c.changes[i].read(r, text, len(indexes[i].Fields), dot)
	}
	stated := readDigest(r)
	return stated, r.Done() == nil
}

func (f *follower) applyChanges(key string, touched, position uint64, indexes []*index) {
	for i := range eachBit(touched) {
		if ix, c := indexes[i], &f.carried.changes[i]; position > ix.Position && ix.follows(key) && !ix.failed() {
			ix.replace(key, &c.old, &c.next, position)
		}
	}
}

// rowsAreRight reports whether the row of every key that the index follows is the one that any member would give it.
func (c *checkpoint) rowsAreRight() bool {
	c.Decoded = c.Decoded || c.AnyDigest == 0
	return len(c.Stale) == 0 && c.Decoded
}

func eachBit(set uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := set; rest != 0 && yield(bits.TrailingZeros64(rest)); rest &= rest - 1 {
		}
	}
}
