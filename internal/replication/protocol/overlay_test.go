package protocol

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

var rings = DefaultTuning(0, 0).Rings

type overlay map[causal.MemberID][]causal.MemberID

func founders(members causal.MemberID) (ids []causal.MemberID) {
	for id := range members {
		ids = append(ids, id+1)
	}
	return ids
}

// newOverlay returns the rings of so many founders.
func newOverlay(members causal.MemberID) overlay {
	return overlayOf(founders(members), Tuning{Rings: rings, RingsOnly: true})
}

func overlayOf(ids []causal.MemberID, tuning Tuning) overlay {
	o := overlay{}
	for _, id := range ids {
		o[id] = tuning.Neighbours(id, ids)
	}
	return o
}

// hopsFrom returns the distance to each member that can be reached.
func (o overlay) hopsFrom(start causal.MemberID) map[causal.MemberID]int {
	hops := map[causal.MemberID]int{start: 0}
	for queue := []causal.MemberID{start}; len(queue) > 0; queue = queue[1:] {
		for _, next := range o[queue[0]] {
			if _, seen := hops[next]; !seen && o[next] != nil {
				hops[next], queue = hops[queue[0]]+1, append(queue, next)
			}
		}
	}
	return hops
}

func TestTheOverlayIsSparseMutualAndShallow(t *testing.T) {
	for members, diameterMax := range map[causal.MemberID]int{2: 1, 9: 1, 10: 2, 60: 4, 600: 5, 1000: 5} {
		o, diameter := newOverlay(members), 0
		for id, neighbours := range o {
			if len(neighbours) > 2*rings || slices.Contains(neighbours, id) || slices.ContainsFunc(neighbours, func(n causal.MemberID) bool { return !slices.Contains(o[n], id) }) {
				t.Fatalf("member %d of %d has neighbours %v", id, members, neighbours)
			}
			hops := o.hopsFrom(id)
			if len(hops) != int(members) {
				t.Fatalf("member %d reaches %d of %d", id, len(hops), members)
			}
			for _, h := range hops {
				diameter = max(diameter, h)
			}
		}
		if diameter > diameterMax {
			t.Errorf("%d members are up to %d hops apart", members, diameter)
		}
	}
}

func TestOneMoreMemberChangesOnlyItsNeighboursLinks(t *testing.T) {
	before, after := newOverlay(600), newOverlay(601)
	for id := range before {
		if !slices.Equal(before[id], after[id]) && !slices.Contains(after[601], id) {
			t.Errorf("member %d went from %v to %v", id, before[id], after[id])
		}
	}
}

func TestTheOverlayHoldsTogetherWithAFifthOfItsMembersAway(t *testing.T) {
	o := newOverlay(1000)
	for id := causal.MemberID(5); id <= 1000; id += 5 {
		delete(o, id)
	}
	if reached := len(o.hopsFrom(1)); reached != 800 {
		t.Errorf("%d of 800 are connected", reached)
	}
}
