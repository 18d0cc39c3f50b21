package parent

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A guess takes an edge to hold each record whose dots its clock covers, so that the edge need send no hashes.
// That misses edits which have left no dot, such as a trimmed delete. So the edge checks it against a sketch of those records.
type guess struct {
	since   causal.Clock // with the retired origins
	held    int
	wanted  []uint64 // in order
	skipped []uint64 // the hashes of the records that were not sent; no more than held
}

func (p *Parent) newGuess(g *wire.Guess) *guess {
	slices.Sort(g.Wanted)
	return &guess{since: p.r.Store().Retirements().Expand(g.Since), held: g.Held, wanted: g.Wanted, skipped: make([]uint64, 0, g.Held)}
}

// holds implements holdings.
func (g *guess) holds(key string, r causal.Record) bool {
	if len(g.skipped) == g.held {
		return false
	}
	live := len(r.Sums)+len(r.Offsets)+len(r.Bans) > 0
	for i := range r.Versions {
		if live = live || !r.Versions[i].Tombstone; !g.since.Covers(r.Versions[i].Dot) {
			return false
		}
	}
	// No clock covers the label of an edge's increment, so a record that has one is always sent.
	if !live || slices.ContainsFunc(r.Sums, func(sum causal.Count) bool { return !g.since.Covers(sum.Dot) }) {
		return false
	}
	hash := wire.Hash(key, r)
	if _, wanted := slices.BinarySearch(g.wanted, hash); wanted || hash == 0 {
		return false
	}
	g.skipped = append(g.skipped, hash)
	return true
}

// conclude implements holdings.
func (g *guess) conclude(frames *wire.Writer, began causal.Clock, yield func()) {
	// Each held record that was not skipped may have been deleted. One that has changed with no new dot makes two differences,
	// and cannot be counted here. Those have the room of the records that were sent instead, and one place in unseenEvery.
	const unseenEvery = 1024
	sketch := wire.NewSketch(g.held - len(g.skipped) + g.held/unseenEvery)
	for some := range slices.Chunk(g.skipped, 1024) {
		yield()
		for _, hash := range some {
			sketch.Toggle(hash)
		}
	}
	frames.Skipped(wire.Skipped{Clock: began, Sketch: sketch}, yield)
}
