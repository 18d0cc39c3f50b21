// Package roster says who belongs to the cluster.
//
// Admissions, removals and revoked tokens are permanent records under a
// reserved prefix, replicated like any others.
// Records are only ever added, so every replica that has the same ones has the
// same roster, with no consensus.
package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Prefix starts every roster key. A client's key cannot hold this byte.
const Prefix = "\x00"

// EdgePrefix starts the keys of what members record about edges. They are reserved, but are no part of the roster.
const EdgePrefix = Prefix + "~edges/"

// PolicyPrefix starts the keys of the roles, issuers and schemas.
const PolicyPrefix = Prefix + "~policy/"

// MembersMax is the most members that a cluster may have at once.
const MembersMax = 1024

// A Member is one replica's place in the cluster.
type Member struct {
	ID      causal.MemberID `json:"id"`
	Name    string          `json:"name"`
	Address string          `json:"address"`
}

// A Fact is the content of one roster record. Exactly one of its subjects is set.
type Fact struct {
	Admitted *Member         `json:"admitted,omitempty"`
	Moved    *Move           `json:"moved,omitempty"`
	Leaving  causal.MemberID `json:"leaving,omitempty"`
	Drained  causal.MemberID `json:"drained,omitempty"`
	Removed  causal.MemberID `json:"removed,omitempty"`
	Revoked  string          `json:"revoked,omitempty"`
	Salvaged *Salvage        `json:"salvaged,omitempty"`
	// Stopped is a leaving member's own word that it takes no more writes. It says no more than Leaving, but reports tell the member who holds it.
	Stopped causal.MemberID `json:"stopped,omitempty"`
	// Owing is a member that was drained and removed, and has since said that it holds more Edits.
	Owing causal.MemberID `json:"owing,omitempty"`
	// Joins says that the member which is Admitted has only now been given its identity.
	Joins bool `json:"joins,omitempty"`
	// Rank counts the members that there had been before one that Joins. Admissions by release 2.0 and earlier lack it.
	Rank int `json:"rank,omitempty"`
	// Who is the member that is Removed, for those whose identities were listed without it. Removals by release 1.x lack it.
	Who *Member `json:"who,omitempty"`
	// Attempt counts how often an operator had reopened the subject's removal. A Leaving with a
	// higher one reopens it again: earlier drains, debts and unforced removals are then void.
	Attempt uint64 `json:"attempt,omitempty"`
	// Edits is the encoded clock of what a Drained member hands over: all that it
	// holds, whoever made it. A removal
	// repeats the member's own part, which is what tells it from a forced one.
	Edits []byte `json:"edits,omitempty"`
	// Successors are a few members that a Drained one knows of. Its removal repeats them.
	Successors []Member `json:"successors,omitempty"`
}

// Record returns the key and value that state f.
func (f Fact) Record() (key string, value []byte) {
	value, _ = json.Marshal(f) // a Fact always has a JSON form
	switch {
	case f.Admitted != nil:
		key = fmt.Sprint("admitted/", f.Admitted.ID)
	case f.Moved != nil:
		key = fmt.Sprint("moved/", f.Moved.ID, "/", f.Moved.Number)
	case f.Salvaged != nil:
		key = "salvaged/" + f.Salvaged.name()
	case f.Leaving != 0:
		key = fmt.Sprint("leaving/", f.Leaving)
	case f.Stopped != 0:
		key = fmt.Sprint("stopped/", f.Stopped)
	case f.Drained != 0:
		key = fmt.Sprint("drained/", f.Drained)
	case f.Removed != 0 && f.Edits != nil: // it must never overwrite a forced one
		key = fmt.Sprint("left/", f.Removed)
	case f.Removed != 0:
		key = fmt.Sprint("removed/", f.Removed)
	case f.Owing != 0:
		key = fmt.Sprint("owing/", f.Owing)
	default:
		key = "revoked/" + f.Revoked
	}
	return Prefix + key, value
}

// Bans reports whether f revokes a token or removes a member by force.
func (f Fact) Bans() bool { return f.Revoked != "" || f.Removed != 0 && f.Edits == nil }

// KeyOf returns the key of the record that has a value, if that is a Fact.
func KeyOf(value []byte) (key string, isFact bool) {
	var f Fact
	isFact = json.Unmarshal(value, &f) == nil
	key, _ = f.Record()
	return key, isFact
}

// BansBeyond returns those of some values that revoke a token or remove a member by force, and whose keys no other value has.
// Unlike a removal after a drain, which relies on the disk that took the leaver's edits, those hold whatever else is lost.
func BansBeyond(values, others [][]byte) (bans [][]byte) {
	held := map[string]bool{}
	for _, value := range others {
		key, _ := KeyOf(value)
		held[key] = true
	}
	for _, value := range values {
		var f Fact
		if json.Unmarshal(value, &f) != nil || !f.Bans() {
			continue
		}
		if key, _ := f.Record(); !held[key] {
			bans, held[key] = append(bans, value), true
		}
	}
	return bans
}

// Reserved reports whether key belongs to the roster and not to clients.
func Reserved(key string) bool { return strings.HasPrefix(key, Prefix) }

// A Roster is the membership as one replica knows it. It never changes.
type Roster struct {
	all        map[causal.MemberID]Member
	recorded   map[causal.MemberID]bool // its admission is a record, and not only in the identity
	departures map[causal.MemberID]departure
	revoked    map[string]bool
	moves      map[causal.MemberID]Move     // the latest of each member
	successors map[causal.MemberID][]Member // of each member that has drained
	anchored   map[causal.MemberID]bool
	members    []Member
	joined     []causal.MemberID
	ranks      map[causal.MemberID]int // of those that have joined
	salvages   []*Salvage
	knownFrom  map[*Salvage]uint64 // the lowest number of a context whose member surely knew of it
	epoch      causal.Epoch
}

// A departure is how far a member's removal has come, in its latest attempt.
type departure struct {
	attempt                  uint64
	leaving, removed, forced bool
	drained, owing           causal.Clock // nil until the member has named those edits
}

// New returns the roster made by the founders and the values of the roster's
// records. It skips values that it cannot read, which a later version may write.
func New(founders []Member, values [][]byte) *Roster {
	r := &Roster{
		all: map[causal.MemberID]Member{}, recorded: map[causal.MemberID]bool{}, departures: map[causal.MemberID]departure{},
		revoked: map[string]bool{}, moves: map[causal.MemberID]Move{}, successors: map[causal.MemberID][]Member{}, anchored: map[causal.MemberID]bool{},
		ranks: map[causal.MemberID]int{},
	}
	for _, m := range founders {
		r.all[m.ID] = m
	}
	var facts []Fact
	for _, value := range values {
		if f := (Fact{}); json.Unmarshal(value, &f) == nil {
			facts = append(facts, f)
		}
	}
	slices.SortStableFunc(facts, func(a, b Fact) int { return cmp.Compare(a.Attempt, b.Attempt) })
	for _, f := range facts {
		r.learn(f)
	}
	r.anchor(founders)
	r.applyMoves()
	r.numberSalvages()
	r.joined = slices.DeleteFunc(r.joined, r.Removed)
	r.members = slices.DeleteFunc(r.All(), func(m Member) bool { return r.Removed(m.ID) })
	return r
}

// learn must be given the facts in the order of their attempts.
func (r *Roster) learn(f Fact) {
	switch id := cmp.Or(f.Leaving, f.Stopped, f.Drained, f.Removed, f.Owing); {
	case f.Admitted != nil:
		if f.Joins {
			r.joined = append(r.joined, f.Admitted.ID)
			r.ranks[f.Admitted.ID] = f.Rank
		}
		if r.recorded[f.Admitted.ID] = true; f.Admitted.Address != "" || r.all[f.Admitted.ID].Address == "" { // a caller may be listed with none
			r.all[f.Admitted.ID] = *f.Admitted
		}
	case f.Moved != nil:
		r.learnMove(*f.Moved)
	case f.Salvaged != nil:
		r.salvages, r.epoch = append(r.salvages, f.Salvaged), r.epoch.Join(f.Salvaged.Epoch)
	case id != 0:
		r.departures[id] = r.departures[id].after(f)
		r.learnSuccessors(id, f)
		if _, known := r.all[id]; !known && f.Who != nil {
			r.all[id] = *f.Who
		}
	case f.Revoked != "":
		r.revoked[f.Revoked] = true
	}
}

func (d departure) after(f Fact) departure {
	if f.Attempt > d.attempt {
		d = departure{attempt: f.Attempt, leaving: true, removed: d.forced, forced: d.forced}
	}
	switch {
	case f.Leaving != 0 || f.Stopped != 0:
		d.leaving = true
	case f.Drained != 0:
		d.drained = f.editsAnd(d.drained)
	case f.Removed != 0 && f.Edits != nil:
		d.leaving, d.removed = true, true
	case f.Removed != 0:
		d.removed, d.forced = true, true
	case f.Owing != 0:
		d.owing = f.editsAnd(d.owing)
	}
	return d
}

func (f Fact) editsAnd(others causal.Clock) causal.Clock {
	edits := causal.ReadClock(codec.NewReader(f.Edits))
	edits.Join(others)
	return edits
}

// Members returns the members that have not been removed, in ID order. The
// caller must not change the slice.
func (r *Roster) Members() []Member { return r.members }

// Joined returns those of the Members that an operator has added to the running cluster. The caller must not change the slice.
func (r *Roster) Joined() []causal.MemberID { return r.joined }

// JoinedSince returns the members, removed or not, that may be unknown to one which has heard of a member's admission.
func (r *Roster) JoinedSince(id causal.MemberID) (later []causal.MemberID) {
	for other, rank := range r.ranks {
		if other != id && rank > 0 && rank >= r.ranks[id] {
			later = append(later, other)
		}
	}
	return later
}

// All returns every member there has ever been, in ID order.
func (r *Roster) All() []Member {
	return slices.SortedFunc(maps.Values(r.all), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
}

// Unrecorded returns the removed founders that have no record of admission. A joiner's identity leaves them out too,
// and release 1.x neither writes nor reads a removal's Who.
func (r *Roster) Unrecorded() []Member {
	return slices.DeleteFunc(r.All(), func(m Member) bool { return r.recorded[m.ID] || !r.Removed(m.ID) })
}

// NoneStays reports whether every member is leaving, as after removals that crossed.
func (r *Roster) NoneStays() bool {
	return !slices.ContainsFunc(r.members, func(m Member) bool { return !r.Leaving(m.ID) })
}

// Member returns the member with the given ID, removed or not.
func (r *Roster) Member(id causal.MemberID) (Member, bool) {
	m, ok := r.all[id]
	return m, ok
}

// Named returns the member of that name, preferring one that has never been removed, and
// then one whose removal was reopened. NAME@ID finds any other that has had the name.
func (r *Roster) Named(name string) (found Member, ok bool) {
	for _, m := range r.All() {
		better := !ok || r.Removed(found.ID) || r.Attempt(found.ID) > 0 && !r.Removed(m.ID)
		if m.Name == name && better || m.exactName() == name {
			found, ok = m, true
		}
	}
	return found, ok
}

func (m Member) exactName() string { return fmt.Sprint(m.Name, "@", m.ID) }

// Name returns a member's name, or its number if its admission has not arrived.
func (r *Roster) Name(id causal.MemberID) string {
	if m, ok := r.all[id]; ok {
		return m.Name
	}
	return fmt.Sprint("member-", id)
}

// Leaving reports whether the member has been told to take no more writes.
func (r *Roster) Leaving(id causal.MemberID) bool { return r.departures[id].leaving }

// Drained returns the edits that a leaving member hands over, once it has named them.
func (r *Roster) Drained(id causal.MemberID) (causal.Clock, bool) {
	edits := r.departures[id].drained
	return edits, edits != nil
}

// Removed reports whether the member is out of the cluster.
func (r *Roster) Removed(id causal.MemberID) bool { return r.departures[id].removed }

// RemovesStranger reports whether r has removed a member that an earlier roster neither listed nor had removed.
func (r *Roster) RemovesStranger(earlier *Roster) bool {
	for id, d := range r.departures {
		if _, listed := earlier.all[id]; d.removed && !listed && !earlier.Removed(id) {
			return true
		}
	}
	return false
}

// Forced reports whether the member is out for good, whatever edits it may hold.
func (r *Roster) Forced(id causal.MemberID) bool { return r.departures[id].forced }

// Attempt counts how often an operator has reopened the member's removal.
func (r *Roster) Attempt(id causal.MemberID) uint64 { return r.departures[id].attempt }

// Owes reports whether a member that was drained and removed says that it holds edits beyond had.
func (r *Roster) Owes(id causal.MemberID, had causal.Cover) bool {
	d := r.departures[id]
	return d.removed && !d.forced && len(had.Lacking(d.owing)) > 0
}

// Owing names the members that Owes is true of.
func (r *Roster) Owing(had causal.Cover) []string {
	return r.namesForRemoval(func(id causal.MemberID) bool { return r.Owes(id, had) })
}

// Reopened names the members that are leaving once more, since their removal missed some edits.
func (r *Roster) Reopened() []string {
	return r.namesForRemoval(func(id causal.MemberID) bool { return r.Attempt(id) > 0 && !r.Removed(id) })
}

// namesForRemoval returns names by which Named finds the chosen members, and no namesake.
func (r *Roster) namesForRemoval(chosen func(causal.MemberID) bool) (names []string) {
	for _, id := range slices.Sorted(maps.Keys(r.departures)) {
		if !chosen(id) {
			continue
		}
		name := r.Name(id)
		if m, _ := r.Named(name); m.ID != id {
			name = Member{ID: id, Name: name}.exactName()
		}
		names = append(names, name)
	}
	return names
}

// Revoked reports whether the token with that ID has been revoked.
func (r *Roster) Revoked(tokenID string) bool { return r.revoked[tokenID] }

// Revocations returns the IDs of the revoked tokens, in order.
func (r *Roster) Revocations() []string { return slices.Sorted(maps.Keys(r.revoked)) }
