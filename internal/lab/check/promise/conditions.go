package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// addConditionMet treats a conditional write that was made as a read of what it expected.
func (m *model) addConditionMet(r *request) {
	if r.ack.Condition != nil {
		s := &sight{start: r.attempts[0].Start, end: r.ack.End, op: r.ack, members: []string{r.member}, items: r.ack.Condition.Held, vouched: r}
		m.addSight(m.lotOf(r.versions[0].Key), s)
	}
}

func (s *sight) conditionMet() bool { return s.vouched != nil && s.acked == nil }

// checkConditions wants a conditional write to be made only if its member could have held what it expected,
// two of them that raced to fit in some order, and a refusal to have a cause.
func checkConditions(m *model, v *Verdict) {
	v.blame(m.lapses, func(l lapse) bool { return l.sight.conditionMet() })
	for _, l := range m.lots {
		met := slices.DeleteFunc(slices.Clone(l.sights), func(s *sight) bool { return !s.conditionMet() })
		for i, a := range met {
			for _, b := range met[:i] {
				oneDisk := a.op.Member == b.op.Member && !m.lostBetween(a.op.Member, min(a.start, b.start), max(a.end, b.end))
				if oneDisk && !mayFollow(a, b) && !mayFollow(b, a) {
					v.broken("key %q: %v\nand %v were both made, but either breaks the other's condition", a.items[0].Key, a.vouched.versions[0], b.vouched.versions[0])
				}
			}
		}
	}
	for _, op := range m.Ops {
		if op.Code == "precondition_failed" && op.Condition != nil && !m.mayHaveChanged(op) {
			v.broken("key %q: %v\nbut nothing had been written that could change %v", op.Writes[0].Key, op, op.Condition.Held)
		}
	}
}

// mayFollow reports whether the later condition could hold once the earlier write was made.
func mayFollow(earlier, later *sight) bool {
	o := newObserver()
	o.learn(&sight{op: earlier.op, acked: earlier.vouched})
	lapses, _ := o.judge(later, oneDisk)
	return len(lapses) == 0
}

// mayHaveChanged reports whether some other write to the record may have reached the member since it held what op expects.
func (m *model) mayHaveChanged(op *history.Op) bool {
	key, condition := op.Writes[0].Key, op.Condition
	if m.lostBetween(op.Member, condition.ReadAt, op.End) {
		return true
	}
	for _, r := range m.lotOf(key).requests {
		alreadyHere := r.member == op.Member && r.ack != nil && r.ack.End < condition.ReadAt
		if r == m.requestOf(op) || !r.mayPrecede(op.End) || alreadyHere && !r.twinned {
			continue
		}
		for _, w := range r.versions {
			if history.RecordOf(w.Key) == history.RecordOf(key) && (r.twinned || !slices.Contains(writesOf(condition.Held, w.Key), w.ID)) {
				return true
			}
		}
	}
	return false
}
