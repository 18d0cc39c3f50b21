package packing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
)

const (
	// An edition's number counts renewals above extensionBits, and the extensions since the last below.
	extensionBits = 16
	editionMax    = 1 << 62
	// renewEvery bounds how long a codebook in use lists what is no longer written, and how old its counters grow.
	renewEvery = 10 * time.Minute
	// A codebook is extended once that would have saved wasteFactor times what sending it costs, and wasteBytesMin.
	wasteFactor, wasteBytesMin = 2, 1 << 10
	// sampleBytes of batches are learnt from between two reviews.
	sampleBytes = 128 << 10
	// revisers is how many members revise in a round, on average, when all see the need.
	revisers = 2
	// recentMax is how many codebooks are remembered, so that links share one copy of each.
	recentMax = 2 * slots
	// Of the batches that this member packs, it keeps up to keptMax and keptBytesMax until the next review.
	keptMax, keptBytesMax = 256, 4 << 20
	// A batch of bulkBytes is part of a bulk load, whose keys no other member is likely to be learning.
	bulkBytes = 16 << 10
)

// An edition is a codebook with its number.
type edition struct {
	*packed.Codebook
	number uint64
}

func (e edition) follows(other edition) bool {
	return cmp.Or(cmp.Compare(e.number, other.number), cmp.Compare(e.ID(), other.ID())) > 0
}

// Codebooks chooses the codebook with which a member packs. Each member learns from a sample of the batches that it
// handles, and any may make the next edition. Each tells its links of its current one, and the highest wins.
// So connected members soon agree, with no leader and nothing stored. It is safe for concurrent use.
type Codebooks struct {
	current atomic.Pointer[edition]

	mu        sync.Mutex
	recent    []*packed.Codebook
	learner   *packed.Packer // has the current codebook
	renewedAt time.Time      // zero until the first review since
	// One in stride of the bytes is learnt from. Since the last review that has been sampled bytes, which stand for seen.
	stride, sampled, seen int
	learnt                []byte // only memory to pack in
	links                 int    // at the last review
	// kept has the latest batches that this member has packed, by the address of their plain bytes.
	kept      map[*byte]ownBatch
	keptBytes int
}

// NewCodebooks returns those of a member that has just started.
func NewCodebooks() *Codebooks {
	c := &Codebooks{learner: packed.NewPacker(empty), stride: 1, kept: map[*byte]ownBatch{}}
	c.current.Store(&edition{Codebook: empty})
	return c
}

// hear takes in a peer's codebook, and returns the copy that all links share.
func (c *Codebooks) hear(e edition) *packed.Codebook {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.Codebook = c.share(e.Codebook)
	if current := c.current.Load(); e.follows(*current) {
		renewed := e.number>>extensionBits > current.number>>extensionBits
		if c.learner.Adopt(e.Codebook, !renewed); renewed {
			c.renewedAt = time.Time{}
		}
		c.current.Store(&e)
	}
	return e.Codebook
}

// share needs mu.
func (c *Codebooks) share(book *packed.Codebook) *packed.Codebook {
	if i := slices.IndexFunc(c.recent, func(b *packed.Codebook) bool { return b.ID() == book.ID() }); i >= 0 {
		return c.recent[i]
	} else if book.Empty() {
		return empty
	}
	c.recent = append(slices.Delete(c.recent, 0, max(0, len(c.recent)+1-recentMax)), book)
	return book
}

// Review is called once a round, with the numbers of members and of this one's links. It may make the next edition.
func (c *Codebooks) Review(now time.Time, members, links int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.renewedAt.IsZero() {
		c.renewedAt = now
	}
	wasteful, used := c.wasteful(), c.seen > 0
	c.stride, c.sampled, c.seen, c.links = max(1, c.seen/sampleBytes), 0, 0, links
	c.forgetKept()
	switch {
	case !used || rand.IntN(max(members, 1)) >= revisers:
	case now.Sub(c.renewedAt) >= renewEvery:
		c.learner.Renew()
		c.renewedAt = now
		c.publish((c.current.Load().number>>extensionBits + 1) << extensionBits)
	case wasteful:
		c.extend()
	}
}

// wasteful reports whether an extension would have repaid its cost. It needs mu, as do the next three.
func (c *Codebooks) wasteful() bool {
	return c.learner.Wasted()*c.stride > wasteFactor*c.links*c.current.Load().Size()+wasteBytesMin
}

func (c *Codebooks) extend() {
	c.learner.Extend()
	c.publish(c.current.Load().number + 1)
}

// publish makes the learner's codebook the current one.
func (c *Codebooks) publish(number uint64) {
	c.current.Store(&edition{c.share(c.learner.Codebook()), min(number, editionMax)})
}

func (c *Codebooks) forgetKept() {
	clear(c.kept)
	c.keptBytes = 0
}

// An ownBatch is one that this member has packed, with the hash that it follows.
type ownBatch struct {
	packed.Batch
	follows causal.Hash
}

// pack packs a batch with the current codebook, and learns from it. All links send a member's own batch at about the
// same time, so they share one packing.
func (c *Codebooks) pack(plain []byte) ownBatch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.kept[&plain[0]]; len(b.Plain) == len(plain) {
		return b
	}
	b := ownBatch{Batch: packed.Batch{Plain: plain, Hash: causal.HashOf(plain)}}
	if b.Bytes, b.follows = mustPack(c.learner, plain); len(plain) >= bulkBytes && c.wasteful() {
		c.extend()
		b.Bytes, _ = mustPack(c.learner, plain)
	}
	c.seen++ // so that a member which only sends renews its codebook too
	if len(c.kept) >= keptMax || c.keptBytes >= keptBytesMax {
		c.forgetKept()
	}
	b.Book = c.current.Load().Codebook
	c.kept[&plain[0]], c.keptBytes = b, c.keptBytes+b.Size()
	return b
}

// learn returns how many bytes of batches to pass over before the next.
func (c *Codebooks) learn(plain []byte) (skip int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if learnt, _, _ := c.learner.Pack(c.learnt[:0], plain); cap(learnt) <= sampleBytes { // a bad batch teaches nothing
		c.learnt = learnt
	}
	c.seen += c.stride * len(plain)
	if c.sampled += len(plain); c.sampled > 2*sampleBytes && c.stride < 1<<10 { // a burst cannot wait for the review
		c.stride, c.sampled = 2*c.stride, sampleBytes
	}
	return (c.stride - 1) * len(plain)
}
