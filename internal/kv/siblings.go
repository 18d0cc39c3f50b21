package kv

import (
	"depotledger.example/depot/internal/causal"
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

func (s *share) add(dot causal.Dot, bytes int, self causal.MemberID) {
	one := amount{1, int64(bytes)}
	if s.all = s.all.plus(one); dot.Origin.Member() == self {
		s.own = s.own.plus(one)
	}
}

// overfills reports whether a put of so many bytes must be refused for the limits on siblings. Only local
// writes are asked: another member's edit is never refused.
//
// Past a limit a write may not make the record grow. That is not enough, since each
// member that takes the same write at once adds a sibling. So it may add to this member's
// own share only by merging, and up to twice the limit, which bounds the sum of all (R19).
func (db *DB) overfills(bytes int, kept, replaced share) bool {
	if kept.all.siblings == 0 {
		return false
	}
	limit := amount{int64(db.siblingsMax), db.siblingBytesMax}
	written := amount{1, int64(bytes)}
	all, own := kept.all.plus(written), kept.own.plus(written)
	growth, ownGrowth := written.minus(replaced.all), written.minus(replaced.own)
	passes := func(of func(amount) int64) bool {
		return of(all) > of(limit) && (of(growth) > 0 || of(ownGrowth) > 0 && (replaced.all.siblings < 2 || of(own) > 2*of(limit)))
	}
	return passes(func(a amount) int64 { return a.siblings }) || passes(func(a amount) int64 { return a.bytes })
}
