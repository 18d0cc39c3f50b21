package packing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/wal"
)

// A grid is members that send their edits along their row, and relay those down their column.
type grid struct {
	t       *testing.T
	side    int
	members []*Codebooks
	links   map[[2]int]*testLink
	// bytes and edits count what has crossed the links.
	bytes, edits int
}

func (g *grid) send(from, to int, entries []wal.Entry) (got []wal.Entry) {
	l := g.links[[2]int{from, to}]
	if l == nil {
		l = newLink(g.members[from], g.members[to])
		g.links[[2]int{from, to}] = l
	}
	var frame []byte
	for i := range entries {
		frame = l.Append(frame, &entries[i])
	}
	batches, err := l.Batches(frame)
	if err != nil {
		g.t.Fatal(err)
	}
	for i, b := range batches {
		e := entries[i]
		if e.Packed, e.Book = b.Bytes, b.Book; b.Hash != e.Hash {
			g.t.Fatalf("%s came changed", e.First)
		}
		got = append(got, e)
	}
	g.bytes, g.edits = g.bytes+len(frame), g.edits+len(entries)
	return got
}

// spread takes some edits to every member.
func (g *grid) spread(entries []wal.Entry) {
	own, relayed := make([][]wal.Entry, len(g.members)), make([][]wal.Entry, len(g.members))
	for _, e := range entries {
		m := int(e.First.Origin.Member()) % len(g.members)
		own[m] = append(own[m], e)
	}
	for m := range g.members {
		relayed[m] = append(relayed[m], own[m]...)
		for to := m - m%g.side; to < m-m%g.side+g.side; to++ {
			if to != m {
				relayed[to] = append(relayed[to], g.send(m, to, own[m])...)
			}
		}
	}
	for m := range g.members {
		for to := m % g.side; to < len(g.members); to += g.side {
			if to != m {
				g.send(m, to, relayed[m])
			}
		}
	}
}

// Among 600 real members, old codebooks once went on spreading with the batches that used them, and crowded the
// current one out of the links.
func TestARelayingFleetOfManyOriginsSettlesOnShortEdits(t *testing.T) {
	const side, origins, rounds, steps, stepEdits = 6, 600, 28, 4, 500
	g, w := &grid{t: t, side: side, links: map[[2]int]*testLink{}}, newWriter(origins)
	for i := range w.last {
		w.last[i].Author = fmt.Append(nil, "crew of depot ", i)
	}
	for range side * side {
		g.members = append(g.members, NewCodebooks())
	}
	best, bestBytes, now := packed.NewPacker(new(packed.Codebook)), 0, time.Unix(1e9, 0)
	for round := range rounds {
		if round == rounds-4 {
			g.bytes, g.edits, bestBytes = 0, 0, 0
			best.Renew()
		}
		for range steps {
			var entries []wal.Entry
			for _, b := range w.some(stepEdits) {
				e := entryOf(b)
				parsed, _ := causal.ParseBatch(b.Plain)
				e.Hash, e.Follows = causal.HashOf(b.Plain), parsed.Follows
				entries = append(entries, *e)
				short, _, _ := best.Pack(nil, b.Plain)
				bestBytes += 1 + len(short)
			}
			g.spread(entries)
		}
		now = now.Add(time.Second)
		for _, m := range g.members {
			odds := math.MaxInt // so that the test draws who may revise
			if w.random.IntN(len(g.members)) < revisers {
				odds = 1
			}
			m.Review(now, odds, 2*(side-1))
		}
	}
	got, want := float64(g.bytes)/float64(g.edits), float64(bestBytes)/(4*steps*stepEdits)
	if t.Logf("an edit takes %.1f bytes, and %.1f with one good codebook", got, want); got > 1.2*want {
		t.Error("want at most a fifth more")
	}
}
