package engine

import (
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

// A standing is whom the watermark has stopped waiting for.
type standing struct {
	members []causal.LeftBehind
	counted atomic.Pointer[countedAt]
}

// countedAt is a standing as contexts have it, at one watermark.
type countedAt struct {
	watermark *causal.Clock
	all       []causal.LeftBehind
}

// SetLeftBehind names the members that have expired or been removed by force. It must be told before the watermark passes them.
func (eng *Engine) SetLeftBehind(members []causal.LeftBehind) {
	eng.anyExpired.Store(len(members) > 0)
	eng.standing.Store(&standing{members: members})
}

// leftBehind returns the members that a context must name. Its witnesses are exact by themselves, if they are the whole watermark.
func (eng *Engine) leftBehind() []causal.LeftBehind {
	s, watermark := eng.standing.Load(), eng.watermark.Load()
	if s == nil || len(s.members) == 0 || len(eng.Witnesses()) >= len(*watermark) {
		return nil
	} else if known := s.counted.Load(); known != nil && known.watermark == watermark {
		return known.all
	}
	all := slices.Clone(s.members)
	count := editCounter(eng.origins.Expand(*watermark), all)
	for i, l := range s.members {
		all[i] = count(l.Member)
	}
	all = slices.DeleteFunc(all, func(l causal.LeftBehind) bool { return l.Others == 0 })
	s.counted.Store(&countedAt{watermark, all})
	return all
}

// editCounter returns a function that counts a clock's edits for any of some members. Their own
// writes are left out, since those go on rising while they are cut off, and would hide what they lack.
func editCounter(clock causal.Clock, named []causal.LeftBehind) func(causal.MemberID) causal.LeftBehind {
	byMember, total := map[causal.MemberID]uint64{}, clock.Total()
	for origin, edits := range clock {
		byMember[origin.Member()] += edits
	}
	staying := total
	for _, l := range named {
		staying -= byMember[l.Member]
	}
	return func(id causal.MemberID) causal.LeftBehind {
		return causal.LeftBehind{Member: id, Others: total - byMember[id], Staying: staying}
	}
}

// isLeftBehind reports whether a context's issuer held edits as stable that this member lacks.
func (eng *Engine) isLeftBehind(c causal.Context) bool {
	return slices.ContainsFunc(c.LeftBehind, func(stable causal.LeftBehind) bool {
		if stable.Member != eng.opts.Member {
			return false
		}
		has := editCounter(eng.origins.Expand(eng.Clock()), c.LeftBehind)(stable.Member)
		return has.Others < stable.Others || has.Staying < stable.Staying
	})
}

// Provenance returns that of a context whose mark is set, and which has only the branches that its bans rest on. carried are the branches of the
// context that it was made from, which stand for the origins of which that had seen more than the replica has.
func (eng *Engine) Provenance(c *causal.Context, carried []causal.Head) (p causal.Provenance) {
	for _, head := range c.Branches {
		if len(p.Branches) < causal.BranchesMax && !slices.Contains(p.Branches, head) {
			p.Branches = append(p.Branches, head)
		}
	}
	if p.LeftBehind = eng.leftBehind(); c.Mark.Counter > 0 {
		p.Began = eng.opts.Began
	}
	for _, stable := range []bool{false, true} { // a fork is likeliest among the edits that are still spreading
		for i, seen := range c.Seen {
			if len(p.Branches) == causal.BranchesMax {
				return p
			} else if i+1 < len(c.Seen) && c.Seen[i+1].Origin == seen.Origin || slices.Contains(c.Needs, seen.Last()) != stable {
				continue
			} else if stable && seen.Origin == c.Mark.Origin { // only the issuer can have lost that edit, and it checks the mark
				continue
			}
			if head := eng.branchOf(seen.Last(), carried); head.Digest != 0 && !vouchesNoMore(head, c.Mark) && !slices.Contains(p.Branches, head) {
				p.Branches = append(p.Branches, causal.Head{Dot: head.Dot, Digest: causal.Hash(head.Digest.Short())})
			}
		}
	}
	return p
}

// vouchesNoMore reports whether a head adds nothing to a mark. One that is past the mark may not even be durable.
func vouchesNoMore(head, mark causal.Head) bool {
	return head.Origin == mark.Origin && head.Counter >= mark.Counter
}

// branchOf returns a head whose hash covers a dot, or zero.
func (eng *Engine) branchOf(d causal.Dot, carried []causal.Head) causal.Head {
	if head := eng.store.HashHistory.HeadFrom(d); head.Counter > 0 {
		return head
	} else if end := eng.heads.Retired(d.Origin); end.Counter >= d.Counter {
		return end
	}
	for _, head := range carried {
		if head.Origin == d.Origin {
			return head
		}
	}
	return causal.Head{}
}

// checkBranches returns ErrOtherLife if a key's context has seen another branch of some origin than the replica holds.
//
// The origin's own member can tell even if its branch is the shorter, since it would otherwise have every edit of it.
// It refuses only a context that would remove a version which the other life may not have had.
func (eng *Engine) checkBranches(key string, c causal.Context) error {
	for _, head := range c.Branches {
		if !eng.marks.ofOtherLife(head) {
			continue
		} else if eng.heads.judge(head) == causal.Forked {
			return ErrOtherLife
		}
		var began uint64
		if c.Mark.Origin.Member() == eng.opts.Member {
			began = c.Began
		}
		if eng.marks.mayHaveReused(head.Origin, began, eng.origins.With(eng.Clock())) {
			covered := c.Seen
			if c.Bans.Concern(head.Origin) {
				covered = covered.Union(causal.DotSet{causal.UpTo(head.Dot)})
			}
			if err := eng.checkUnstable(key, head.Origin, covered); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkUnstable returns ErrOtherLife if a key has a value of an origin that is among some dots, and is not stable.
func (eng *Engine) checkUnstable(key string, origin causal.Origin, dots causal.DotSet) error {
	record, err := eng.store.Read(key)
	if err != nil {
		return eng.Explain(err)
	}
	defer record.Close()
	versions, at := record.Cursor(), eng.StableFrontier()
	for v := range versions.All() {
		if v.Dot.Origin == origin && !v.Tombstone && dots.Has(v.Dot) && !at.Stable(v.Dot) {
			return ErrOtherLife
		}
	}
	if err := versions.Err(); err != nil {
		return eng.Explain(err)
	}
	return nil
}
