package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// tangledBatches returns each origin's batches, most of which wait for another origin's edit.
func tangledBatches(random *rand.Rand, origins, edits int) [][]causal.Batch {
	byOrigin, made := make([][]causal.Batch, origins), []causal.Dot(nil)
	for i := range edits {
		n := random.IntN(origins)
		origin := causal.NewOrigin(causal.MemberID(10+n/2), uint64(1+n)) // two for each member
		b := causal.Batch{First: causal.Dot{Origin: origin, Counter: uint64(len(byOrigin[n]) + 1)}}
		b.Edits = []causal.Edit{{Key: fmt.Sprint(i), Value: []byte("x")}}
		if len(made) > 0 && random.IntN(4) > 0 {
			b.Edits[0].Awaits = []causal.Awaited{{Dot: made[max(0, len(made)-1-random.IntN(40))]}}
		}
		byOrigin[n], made = append(byOrigin[n], b), append(made, b.First)
	}
	return byOrigin
}

func TestParkingHoldsJustWhatCannotBeDeliveredYet(t *testing.T) {
	const origins, edits = 24, 600
	for seed := range uint64(5) {
		random, d := rand.New(rand.NewPCG(seed, 0)), NewDepot(t, 1)
		byOrigin, sent, want := tangledBatches(random, origins, edits), make([]int, origins), causal.Clock{}
		for want.Total() < edits {
			n := random.IntN(origins)
			var frame [][]byte
			for end := min(sent[n]+1+random.IntN(8), len(byOrigin[n])); sent[n] < end; sent[n]++ {
				frame = append(frame, byOrigin[n][sent[n]].Append(nil))
			}
			if tally := d.MustDeliver(frame...); tally.Dropped+tally.Duplicates > 0 {
				t.Fatalf("seed %d: %+v", seed, tally)
			}

			parked := causal.Clock{}
			for moved := true; moved; {
				moved, parked = false, causal.Clock{}
				for n, batches := range byOrigin {
					for _, b := range batches[:sent[n]] {
						if readiness := (causal.Cover{Clock: want}).Readiness(b); readiness == causal.Ready {
							want[b.First.Origin], moved = b.First.Counter, true
						} else if readiness != causal.Duplicate {
							parked.Raise(b.First)
						}
					}
				}
			}
			if !maps.Equal(d.Clock(), want) || !maps.Equal(d.Parked(), parked) {
				t.Fatalf("seed %d: it has %v and parks %v, want %v and %v", seed, d.Clock(), d.Parked(), want, parked)
			}
			some := func(m causal.MemberID) bool { return m == 11 || m == 15 }
			has, holds := d.Received([]causal.MemberID{15, 11, 11 + 64})
			if !maps.Equal(has, want.Of(some)) || !maps.Equal(holds, parked.Of(some)) {
				t.Fatalf("seed %d: of two members it has %v and parks %v", seed, has, holds)
			}
		}
		if d.ParkedBytes() != 0 {
			t.Fatalf("seed %d: %d bytes are still parked", seed, d.ParkedBytes())
		}
	}
}
