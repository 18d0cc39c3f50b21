package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Salvage revokes the contexts that the set-aside folders may have issued, begins a generation, or names the edits that were held back.
// Its epoch is later than any that those folders knew of.
type Salvage struct {
	causal.Epoch
	// Void has the dots that may mean other edits to such a context than they do to the cluster.
	Void causal.DotSet `json:"void,omitempty"`
	// Forked is those among them that may have been used twice.
	Forked causal.DotSet `json:"forked,omitempty"`
	// Withheld has the lost edits that were listed for the sake of their batches. No later salvage enters them.
	Withheld causal.DotSet `json:"withheld,omitempty"`
	// Members are those whose folders were salvaged.
	Members []causal.MemberID `json:"members,omitempty"`
	// Emptied has the encoded ranges of keys that were given up, if this begins a generation.
	Emptied string `json:"emptied,omitempty"`
	// Forgot says that some retirements were given up too.
	Forgot bool `json:"forgot,omitempty"`
}

// name is the same only for equal salvages, since concurrent ones may have one epoch.
func (s *Salvage) name() string {
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(s) // it always has a JSON form
	return fmt.Sprintf("%d/%016x", s.Salvage, hash.Sum64())
}

// revokes reports whether a context that is older than s may cover a void dot. A horizon
// does not say which dots it covers, so one is revoked unless its mark shows that another member issued it.
func (s *Salvage) revokes(c causal.Context) bool {
	issuer := c.Mark.Origin.Member()
	return c.Names(s.Void) || c.Horizon.Floor != 0 && (issuer == 0 || slices.Contains(s.Members, issuer))
}

// numberSalvages allows for salvages that took one number, since neither knew of the other. Each still raises the epoch,
// so a member that knows of both has a later one than a member that knows of either.
func (r *Roster) numberSalvages() {
	numbered := slices.DeleteFunc(slices.Clone(r.salvages), func(s *Salvage) bool { return s.Salvage == 0 || len(s.Withheld) > 0 })
	slices.SortFunc(numbered, func(a, b *Salvage) int { return cmp.Compare(a.Salvage, b.Salvage) })
	for r.knownFrom = map[*Salvage]uint64{}; len(numbered) > 0; {
		number, concurrent := numbered[0].Salvage, 1
		for concurrent < len(numbered) && numbered[concurrent].Salvage <= number {
			number, concurrent = number+1, concurrent+1
		}
		for _, s := range numbered[:concurrent] {
			r.knownFrom[s] = number
		}
		r.epoch.Salvage, numbered = max(r.epoch.Salvage, number), numbered[concurrent:]
	}
}

// Epoch returns the one that this replica's contexts have.
func (r *Roster) Epoch() causal.Epoch { return r.epoch }

// Salvages returns all that the cluster has had. The caller must not change them.
func (r *Roster) Salvages() []*Salvage { return r.salvages }

// Revokes reports whether a write with a context could replace what its client has never seen, or miss what it has.
func (r *Roster) Revokes(c causal.Context) bool {
	if c.Epoch == r.epoch || c.Empty() {
		return false
	}
	return c.Epoch.Generation != r.epoch.Generation ||
		slices.ContainsFunc(r.salvages, func(s *Salvage) bool { return r.knownFrom[s] > c.Epoch.Salvage && s.revokes(c) })
}

// Lacking returns the facts of another roster that r lacks, and that hold whatever else was lost with them: admissions,
// later addresses, forced removals and revoked tokens. A drain relies on the disk that took its edits, so it must be run again.
// A member that has come and drained unknown to r is left out, or it would be waited for.
func (r *Roster) Lacking(other *Roster) (facts []Fact) {
	passedBy := func(id causal.MemberID) bool {
		_, known := r.all[id]
		return !known && other.Removed(id) && !other.Forced(id)
	}
	for _, m := range other.All() {
		if _, known := r.all[m.ID]; !known && !passedBy(m.ID) {
			facts = append(facts, Fact{Admitted: &m})
		}
	}
	for id, move := range other.moves {
		if own, moved := r.moves[id]; (!moved || own.Number < move.Number) && !passedBy(id) {
			facts = append(facts, Fact{Moved: &move})
		}
	}
	for id := range other.departures {
		if other.Forced(id) && !r.Forced(id) {
			facts = append(facts, Fact{Removed: id})
		}
	}
	for id := range other.revoked {
		if !r.revoked[id] {
			facts = append(facts, Fact{Revoked: id})
		}
	}
	return facts
}
