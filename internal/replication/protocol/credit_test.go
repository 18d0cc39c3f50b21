package protocol

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// Some origins' edits are parked for ever, and the others' are acknowledged at random.
func TestCreditBoundsWhatIsUnacknowledgedAndNeverStopsAnOriginThatHasNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const room, costMax, origins = 64 << 10, 1000, 12
		var credit Credit
		credit.Obey(Limits{Room: room})
		var sent [origins]uint64
		var unacked [origins][]int
		cost := rapid.IntRange(BatchOverhead, costMax).Draw(t, "cost")
		for range 200 {
			i := rapid.IntRange(0, origins-1).Draw(t, "origin")
			origin := causal.NewOrigin(causal.MemberID(i+1), 1)
			if len(unacked[i]) == 0 && !credit.Allows(origin) {
				t.Fatal("an origin with nothing unacknowledged must wait")
			}
			for n := rapid.IntRange(0, 200).Draw(t, "batches"); n > 0 && credit.Allows(origin); n-- {
				sent[i], unacked[i] = sent[i]+1, append(unacked[i], cost)
				credit.Spend(causal.Dot{Origin: origin, Counter: sent[i]}, sent[i], cost)
			}
			if all := len(slices.Concat(unacked[:]...)) * cost; all > room+2*origins*costMax {
				t.Fatalf("%d bytes are unacknowledged", all)
			}
			if i%2 == 0 {
				unacked[i] = unacked[i][rapid.IntRange(0, len(unacked[i])).Draw(t, "delivered"):]
				credit.Acknowledge(causal.Dot{Origin: origin, Counter: sent[i] - uint64(len(unacked[i]))})
			}
		}
		if credit.Forget(func(causal.MemberID) bool { return true }); credit.used != 0 {
			t.Fatalf("%d bytes are never freed", credit.used)
		}
	})
}

func TestALinkThatWaitsForRoomIsToldOfEditsThatAnotherLinkHasFreed(t *testing.T) {
	r := relayed(t)
	r.owing[near], r.parked = true, causal.Clock{originsEdits: 30}
	r.hear(near, Message{})
	r.clock[originsEdits], r.parked = 30, nil
	if r.step(Applied{Peer: far, Edits: 31}); !slices.Equal(r.told[near].Delivered, r.clock.Dots()) {
		t.Errorf("it has acknowledged %v", r.told[near].Delivered)
	}
}
