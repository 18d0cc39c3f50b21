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
			if all := len(slices.Concat(unacked[:]...)) * cost; all > 2*room+origins*costMax {
				t.Fatalf("%d bytes are unacknowledged", all)
			}
			if i%2 == 0 {
				unacked[i] = unacked[i][rapid.IntRange(0, len(unacked[i])).Draw(t, "delivered"):]
				credit.Acknowledge(causal.Dot{Origin: origin, Counter: sent[i] - uint64(len(unacked[i]))})
			}
		}
		if credit.Forget(func(causal.MemberID) bool { return true }); credit.used != 0 || credit.open != 0 {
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

func TestAMemberThatIsBehindAcknowledgesByItsEditsAndNotByItsFramesTimesItsLinks(t *testing.T) {
	const frames, frameEdits = 1000, 20
	r := newRig(t)
	r.parked = causal.Clock{}
	for peer := causal.MemberID(2); peer <= rigMembers; peer++ {
		origin := causal.NewOrigin(peer, 1)
		r.clock[origin], r.parked[origin], r.owing[peer] = 1, 10_000, true
		r.connect(peer, Status{}, nil)
	}
	r.log = nil
	for range frames {
		for origin := range r.parked {
			r.clock[origin] += frameEdits / uint64(len(r.parked))
		}
		r.step(Applied{Peer: 2, Edits: frameEdits})
	}
	acks := 0
	for _, decided := range r.log {
		if out, ok := decided.(Outbound); ok && out.Send {
			acks++
		}
	}
	if others := acks - frames; others < len(r.parked)-1 || others > frames/10 {
		t.Errorf("the links that brought nothing were sent %d acknowledgements", others)
	}
}

func TestAnOriginThatChangesItsSourceTakesItsParkedEditsAlong(t *testing.T) {
	r := relayed(t)
	r.clock[originsEdits], r.parked = 10, causal.Clock{originsEdits: 5000}
	r.step(LinkDown{near})
	var credit Credit
	credit.Obey(Limits{Room: r.RoomMin})
	told := r.told[far]
	if credit.Inherit(told.Delivered[0], told.From[0].Counter); credit.Allows(originsEdits) {
		t.Error("it has a whole room more")
	}
	if credit.Acknowledge(told.From[0]); !credit.Allows(originsEdits) || credit.used != 0 {
		t.Errorf("once they are delivered, %d bytes are still taken", credit.used)
	}
}

func TestTheOriginThatAllOthersWaitForStillHasItsReserve(t *testing.T) {
	const room, cost = 1 << 20, 200
	var credit Credit
	credit.Obey(Limits{Room: room})
	for member := range causal.MemberID(reserves) {
		credit.Inherit(causal.Dot{Origin: causal.NewOrigin(10+member, 1), Counter: 1}, 1_000_000)
	}
	sent := uint64(0)
	for ; credit.Allows(originsEdits); sent++ {
		credit.Spend(causal.Dot{Origin: originsEdits, Counter: sent + 1}, sent+1, cost)
	}
	if sent < room/cost/(2*reserves) {
		t.Errorf("it may send %d edits in a round trip", sent)
	}
}

// Origins that stopped at different places would each need their own pass over the log.
func TestALinksOriginsStopAndGoOnTogether(t *testing.T) {
	const room, cost = 1 << 20, 1 << 10
	var credit Credit
	credit.Obey(Limits{Room: room})
	busy, quiet := causal.Dot{Origin: originsEdits}, causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}
	credit.Spend(quiet, 1, cost)
	sendUntilStalled := func() {
		for ; !credit.Stalled(); credit.Spend(busy, busy.Counter, cost) {
			busy.Counter++
		}
	}
	if sendUntilStalled(); !credit.Allows(busy.Origin) || !credit.Allows(quiet.Origin) {
		t.Fatal("an origin is held for what is only on its way")
	}
	credit.Hear(&Receipt{Taken: credit.costs})
	sendUntilStalled()
	credit.Hear(&Receipt{Taken: credit.costs, Parked: []causal.Dot{busy, quiet}})
	if credit.Stalled() || credit.Allows(busy.Origin) || credit.Allows(quiet.Origin) {
		t.Fatal("the room is full of parked edits, and one of their origins goes on")
	}
	busy.Counter /= 2
	if credit.Acknowledge(busy); !credit.Allows(busy.Origin) || !credit.Allows(quiet.Origin) {
		t.Error("half of the room is free, and an origin is still held")
	}
}
