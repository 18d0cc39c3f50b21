package stability

import (
	"maps"

	"depotledger.example/depot/internal/causal"
)

// A newcomer is a member that this one would not know of if it lost its disk, and so would not wait for (R16).
// It counts as no copy until a member that would be waited for holds its admission.

// SetAdmissions gives the edit that admitted each member which an empty disk would not know of. It follows SetMembers, and keeps the map.
func (t Copies) SetAdmissions(admissions map[causal.MemberID]causal.Dot) {
	t.admissions = admissions
	t.reviewNewcomers()
}

// Established reports whether a member is declared, and is no newcomer.
func (t Copies) Established(id causal.MemberID) bool {
	m := t.members[id]
	return m != nil && !m.newcomer
}

func (t Copies) reviewNewcomers() {
	maps.DeleteFunc(t.admissions, func(id causal.MemberID, _ causal.Dot) bool { return t.members[id] == nil })
	for id, m := range t.members {
		_, m.newcomer = t.admissions[id]
	}
	t.rememberKnown()
	// A witness that still stands comes first, so that the Memory changes rarely.
	for t.establish(t.standingWitness) || t.establish(t.newWitness) {
	}
}

// rememberKnown notes the stable admissions once every member has reported them. The last report
// of one that later expires no longer shows that, and it matters only when the witnesses have gone.
func (t Copies) rememberKnown() {
	var stable []*member
	for id, admission := range t.admissions {
		if m := t.members[id]; !m.KnownToAll && t.origins.isStable(admission) {
			stable = append(stable, m)
		}
	}
	if len(stable) > 0 && t.allHoldWatermark() {
		for _, m := range stable {
			m.KnownToAll = true
		}
	}
}

func (t Copies) allHoldWatermark() bool {
	for _, m := range t.members { // first, since this is cheap
		if m.Expired || !m.holds.reported {
			return false
		}
	}
	for _, m := range t.members {
		if !t.holdingOf(m.statement).reported {
			return false
		}
	}
	return true
}

// establish ends the status of each newcomer for which a witness is found, and reports whether there was any.
func (t Copies) establish(witness func(causal.MemberID) causal.MemberID) (found bool) {
	for id := range t.admissions {
		if m := t.members[id]; m.newcomer {
			if w := witness(id); w != 0 {
				m.Witness, m.newcomer, found = w, false, true
			}
		}
	}
	return found
}

// standingWitness returns the witness that is remembered, unless it has been removed or may have lost its disk.
func (t Copies) standingWitness(id causal.MemberID) causal.MemberID {
	w := t.members[id].Witness
	if w == id || t.Established(w) && !t.members[w].claims.waiting {
		return w
	}
	return 0
}

// newWitness returns a member that is no newcomer, and has reported the admission of one. If the identity
// lists no other member, whichever calls an empty disk vouches for it. So one that they all know of is its own witness.
func (t Copies) newWitness(id causal.MemberID) causal.MemberID {
	for w, m := range t.members {
		if !m.newcomer && t.shows(m, t.admissions[id]) {
			return w
		}
	}
	if len(t.admissions) == len(t.members) && (t.members[id].KnownToAll || t.Reported(id) > 0 && t.knownToAll(id)) {
		return id
	}
	return 0
}

// knownToAll passes over members that have yet to report, if their own admission brings this one with it.
// Any other may have been filled, though no report of it is remembered.
func (t Copies) knownToAll(id causal.MemberID) bool {
	admission := t.admissions[id]
	for other, m := range t.members {
		later := t.admissions[other].Origin == admission.Origin && t.admissions[other].Counter > admission.Counter
		if other == id || later && t.Reported(other) == 0 {
			continue
		}
		if (m.Expired || !t.origins.isStable(admission)) && !t.shows(m, admission) {
			return false
		}
	}
	return true
}

// shows reports whether a member's report has an edit. For an admission a damaged member will do, since it keeps the roster apart from its records too.
func (t Copies) shows(m *member, edit causal.Dot) bool {
	if !m.holds.reported {
		return false
	} else if t.origins.isStable(edit) {
		return t.holdingOf(m.statement).reported // afresh, since the watermark may have passed a member that is expired
	}
	for d := range t.origins.onDisk(m.statement) {
		if d.Origin == edit.Origin && d.Counter >= edit.Counter {
			return true
		}
	}
	return false
}
