package engine

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A history is the edits that have been delivered: the clock, with the hash at each origin's head. It needs the write lock.
// It answers as a causal.Cover does, so retired origins count though they have left the clock.
type history struct {
	tips    causal.Table[tip]
	retired causal.Retired
}

// A tip is the counter and the hash of an origin's last batch.
type tip struct {
	counter uint64
	hash    causal.Hash
}

func (h *history) reset(clock causal.Clock, hashes store.Hashes) {
	h.tips = causal.Table[tip]{}
	for origin, counter := range clock {
		*h.tips.At(origin) = tip{counter, hashes[origin]}
	}
}

// listed returns an origin's entry in the clock.
func (h *history) listed(o causal.Origin) uint64 { return h.tips.Get(o).counter }

// Last is causal.Cover.Last.
func (h *history) Last(o causal.Origin) uint64 {
	if counter := h.listed(o); counter > 0 {
		return counter
	}
	return h.retired.Last(o)
}

// Covers is causal.Cover.Covers.
func (h *history) Covers(d causal.Dot) bool { return d.Counter <= h.Last(d.Origin) }

// Clock returns a copy of the clock.
func (h *history) Clock() causal.Clock {
	clock := causal.Clock{}
	for origin, tip := range h.tips.All {
		clock[origin] = tip.counter
	}
	return clock
}
