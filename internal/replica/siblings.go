package replica

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/wide"
)

// A member lets its clients pile up this share of its memory budget under one key. The member
// could hold any amount, but whoever resolves the conflict has to read them all.
const (
	siblingMemoryShare = 64
	siblingBytesMin    = 8 << 20
)

// SiblingBytesMax returns that share of a memory budget.
func SiblingBytesMax(memory int64) int64 { return max(memory/siblingMemoryShare, siblingBytesMin) }

// An amount is some siblings, and the bytes in their values.
type amount struct{ siblings, bytes int64 }

func (a amount) plus(b amount) amount  { return amount{a.siblings + b.siblings, a.bytes + b.bytes} }
func (a amount) minus(b amount) amount { return amount{a.siblings - b.siblings, a.bytes - b.bytes} }

// A share is an amount of siblings, and the part of that which this member accepted.
type share struct{ all, own amount }

func (s *share) add(v siblingSize, self causal.MemberID) {
	if s.all = s.all.plus(amount{1, v.bytes}); v.dot.Origin.Member() == self {
		s.own = s.own.plus(amount{1, v.bytes})
	}
}

// split divides the siblings into those that an edit leaves, and those that it replaces.
func (s shape) split(by []causal.Replaced, self causal.MemberID) (kept, replaced share) {
	kept = s.unlisted
	for _, v := range s.siblings {
		if i, found := findReplaced(by, v.dot); found && !by[i].Mark.Differs(v.mark) {
			replaced.add(v, self)
		} else {
			kept.add(v, self)
		}
	}
	return kept, replaced
}

// overfills reports whether the put e must be refused for the limits on siblings. Only local
// writes are asked: another member's edit is never refused.
//
// Past a limit a write may not make the record grow. That is not enough, since each
// member that takes the same write at once adds a sibling. So it may add to this member's
// own share only by merging, and up to twice the limit, which bounds the sum of all (R19).
func (w *writer) overfills(e causal.Edit, kept, replaced share) bool {
	if kept.all.siblings == 0 {
		return false
	}
	limit := amount{int64(w.r.opts.MaxSiblings), SiblingBytesMax(w.r.opts.Memory)}
	written := amount{1, int64(wide.Length(e.Value))}
	all, own := kept.all.plus(written), kept.own.plus(written)
	growth, ownGrowth := written.minus(replaced.all), written.minus(replaced.own)
	passes := func(of func(amount) int64) bool {
		return of(all) > of(limit) && (of(growth) > 0 || of(ownGrowth) > 0 && (replaced.all.siblings < 2 || of(own) > 2*of(limit)))
	}
	return passes(func(a amount) int64 { return a.siblings }) || passes(func(a amount) int64 { return a.bytes })
}
