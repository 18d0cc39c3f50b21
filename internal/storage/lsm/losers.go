package lsm

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// rankedBytes of a key are compared as numbers, with no call and no branch that the processor could guess wrong.
const rankedBytes = 32

// A head is a source in a loser tree. Until it is placed, its key is only a lower bound.
type head struct {
	rank   [rankedBytes / 8]uint64 // the start of the key, padded with zeros
	tie    uint64                  // orders equal ranks: the key's length, up to rankedBytes+1, and then the source's age
	key    []byte
	placed bool
	source source
}

// ended is the tie of a head whose source has no more keys.
const ended = math.MaxUint64

func (h *head) setKey(key []byte, age int) {
	var padded [rankedBytes]byte
	copy(padded[:], key)
	for i := range h.rank {
		h.rank[i] = binary.BigEndian.Uint64(padded[8*i:])
	}
	h.key, h.tie = key, uint64(min(len(key), rankedBytes+1))<<32|uint64(age)
}

func (h *head) end() {
	h.key, h.rank, h.tie = nil, [...]uint64{ended, ended, ended, ended}, ended
}

// before returns 1 if h comes before other, and otherwise 0.
func (h *head) before(other *head) uint64 {
	if len(h.key) > rankedBytes && len(other.key) > rankedBytes && h.rank == other.rank {
		if order := bytes.Compare(h.key, other.key); order != 0 {
			return uint64(order) >> 63
		}
	}
	_, borrow := bits.Sub64(h.tie, other.tie, 0)
	_, borrow = bits.Sub64(h.rank[3], other.rank[3], borrow)
	_, borrow = bits.Sub64(h.rank[2], other.rank[2], borrow)
	_, borrow = bits.Sub64(h.rank[1], other.rank[1], borrow)
	_, borrow = bits.Sub64(h.rank[0], other.rank[0], borrow)
	return borrow
}

// A loserTree finds the least key among some sources, and of equal keys the one whose source was added first.
// Moving that source costs one comparison for each level, where a heap takes two.
type loserTree struct {
	heads []head
	// Head i is the leaf len(heads)+i. Each inner node has the head that lost there, and node 0 the winner.
	losers []int
}

// add needs a key that is no higher than the source's first. The last add must be followed by build.
func (t *loserTree) add(s source, key []byte) {
	t.heads = append(t.heads, head{source: s})
	t.heads[len(t.heads)-1].setKey(key, len(t.heads)-1)
}

func (t *loserTree) build() {
	if t.losers = slices.Grow(t.losers[:0], len(t.heads))[:len(t.heads)]; len(t.heads) > 0 {
		t.losers[0] = t.play(1)
	}
}

// play fills in the losers at and below a node, and returns the winner there.
func (t *loserTree) play(node int) int {
	if node >= len(t.heads) {
		return node - len(t.heads)
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.heads[loser].before(&t.heads[winner]) == 1 {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// top returns the winner, or nil if every source has ended.
func (t *loserTree) top() *head {
	if len(t.losers) == 0 || t.heads[t.losers[0]].tie == ended {
		return nil
	}
	return &t.heads[t.losers[0]]
}

// winner returns the number of the top's source, in the order of adding.
func (t *loserTree) winner() int { return t.losers[0] }

// advance is told that the winner now stands at a key, or at its end if that is nil.
func (t *loserTree) advance(key []byte) {
	heads, losers, winner := t.heads, t.losers, t.losers[0]
	if heads[winner].placed = true; key == nil {
		heads[winner].end()
	} else {
		heads[winner].setKey(key, winner)
	}
	for node := (len(heads) + winner) / 2; node > 0; node /= 2 {
		loser := losers[node]
		swap := -int(heads[loser].before(&heads[winner])) & (winner ^ loser)
		losers[node], winner = loser^swap, winner^swap
	}
	losers[0] = winner
}
