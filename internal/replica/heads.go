package replica

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// Heads tells whether a peer means the same edits by its dots as this replica does. It may not,
// if a member was resumed from a snapshot of its memory, or has a clone.
type Heads struct {
	r      *Replica
	hashes store.Hashes // at the history's clock; needs the write lock
}

// Heads returns what the replica knows of which edits its dots stand for.
func (r *Replica) Heads() *Heads { return &r.heads }

// Of returns the replica's heads in the origins of a clock.
func (h *Heads) Of(origins causal.Clock) []causal.Head { return h.r.store.Heads(origins) }

// extend takes in a batch that is being delivered, and returns its head. It needs the write lock.
func (h *Heads) extend(b causal.Batch) causal.Head {
	h.hashes[b.First.Origin] = causal.Digest(b.Hash)
	return causal.Head{Dot: b.Last(), Digest: causal.Digest(b.Hash)}
}

// link returns what the batch that begins at a dot must follow. It needs the write lock.
func (h *Heads) link(first causal.Dot) causal.Link {
	if first.Counter == 1 {
		return causal.FirstLink(first.Origin)
	}
	return causal.Link(h.hashes[first.Origin])
}

// follows reports whether a Ready batch goes on from its origin's head. It needs the write lock.
func (h *Heads) follows(b causal.Batch) bool { return h.hashes[b.First.Origin].Admits(b) }

// Compare returns an error if a peer has another batch than this replica at one of its heads.
func (h *Heads) Compare(theirs []causal.Head) error {
	for _, head := range theirs {
		for _, own := range h.Of(causal.Clock{head.Origin: 1}) {
			if own.Dot == head.Dot && own.Digest.Differs(head.Digest) {
				return fmt.Errorf("the peer has another edit under the dot %s", head.Dot)
			}
		}
	}
	return nil
}

// Renew ends the present origin. It is for any sign that the process was resumed from a snapshot of its memory,
// and so may have used its next dots already. A false alarm costs an entry in the clock.
func (r *Replica) Renew() { r.origin.Store(uint64(DrawOrigin(r.opts.Member))) }

// heed ends the present origin if a write's contexts have a dot of it that it has yet to make. It needs the write lock.
func (h *Heads) heed(ops []Op) {
	for _, op := range ops {
		if origin := h.r.Origin(); op.Context.Seen.Last(origin) > h.r.history.Last(origin) {
			h.r.Renew()
		}
	}
}
