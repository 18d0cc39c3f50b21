package roster

import "depotledger.example/depot/internal/causal"

// An empty disk knows only the members that its identity lists, and it waits for each of those until it hears from it,
// or of its removal. Over the years they may all be removed. So a member that drains names a few successors, and the
// record of its removal lists them too. Whichever way the empty disk's wait for that member ends, it has then learnt
// of the successors, and waits for them in turn.

// successorsMax leaves a successor for the member that is itself one, with one to spare.
const successorsMax = 3

// learnSuccessors prefers those of a removal to those of a drain.
func (r *Roster) learnSuccessors(leaver causal.MemberID, f Fact) {
	if f.Removed != 0 && f.Edits != nil || f.Drained != 0 && !r.Removed(leaver) {
		r.successors[leaver] = f.Successors
	}
}

// anchor makes some members Anchored, and with them the successors of those that have drained and been removed.
func (r *Roster) anchor(members []Member) {
	for _, m := range members {
		if r.anchored[m.ID] {
			continue
		}
		r.anchored[m.ID] = true
		if _, known := r.all[m.ID]; !known {
			r.all[m.ID] = m
		}
		if r.Removed(m.ID) && !r.Forced(m.ID) {
			r.anchor(r.successors[m.ID])
		}
	}
}

// Anchored reports whether an empty disk with this replica's identity would be sure to learn of a member, whoever filled it.
func (r *Roster) Anchored(id causal.MemberID) bool { return r.anchored[id] }

// Successors returns those that a member has named in its drain. The caller must not change the slice.
func (r *Roster) Successors(leaver causal.MemberID) []Member { return r.successors[leaver] }

// ChooseSuccessors returns those that a member is to name in its drain: the same as in any earlier drain, since others
// may have relied on them, or else the first few candidates that were added after the founding and are staying.
func (r *Roster) ChooseSuccessors(leaver causal.MemberID, candidates []Member) []Member {
	if earlier := r.successors[leaver]; len(earlier) > 0 {
		return earlier
	}
	var chosen []Member
	for _, m := range candidates {
		if r.recorded[m.ID] && !r.Leaving(m.ID) && len(chosen) < successorsMax {
			chosen = append(chosen, m)
		}
	}
	return chosen
}
