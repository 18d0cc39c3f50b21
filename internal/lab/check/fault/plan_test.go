package fault

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func draw(seed uint64, members int) Plan {
	return NewPlanner(seed, members, 5*time.Second).Next(time.Minute)
}

func TestNoBitIsFlippedAtAMemberThatKeepsTheGoodCopy(t *testing.T) {
	flips := func(s step) bool { return s.action.flips() }
	for seed := range uint64(50) {
		planner := NewPlanner(seed, 8, 5*time.Second)
		planner.AddFlips()
		plan := planner.Next(time.Minute)
		for _, member := range plan.spared {
			if slices.ContainsFunc(plan.members[member], flips) {
				t.Fatalf("seed %d: member %d is spared, and has a bit flipped", seed, member)
			}
		}
		if len(plan.spared) == 0 || !slices.ContainsFunc(slices.Concat(plan.members...), flips) {
			t.Fatalf("seed %d: nobody is spared, or no bit is flipped", seed)
		}
	}
}

func TestTheSeedDecidesThePlan(t *testing.T) {
	if !reflect.DeepEqual(draw(1, 9), draw(1, 9)) {
		t.Error("one seed gave two plans")
	}
	if reflect.DeepEqual(draw(1, 9), draw(2, 9)) {
		t.Error("two seeds gave one plan")
	}
}

func TestAPlanEndsHealedAndSparesHalfTheDisks(t *testing.T) {
	ends := map[action]action{kill: start, stop: start, wipe: start, restore: start, rollBack: start, pause: resume, cut: mend}
	for seed := range uint64(200) {
		members := 3 + int(seed%20)
		plan, lost := draw(seed, members), 0
		for _, steps := range append(plan.members, plan.network) {
			for i, s := range steps {
				end, begins := ends[s.action]
				if begins && !slices.ContainsFunc(steps[i:], func(later step) bool { return later.action == end && later.breach == s.breach }) {
					t.Fatalf("seed %d: no %s follows the %s at %v", seed, end, s.action, s.at)
				}
			}
			if slices.ContainsFunc(steps, func(s step) bool { return beat{action: s.action}.losesDisk() }) {
				lost++
			}
		}
		if lost > members/2 {
			t.Fatalf("seed %d: %d of %d members lose their disks", seed, lost, members)
		}
	}
}
