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
	maps.DeleteFunc(t.admissions, func(id causal.MemberID, d causal.Dot) bool { return t.members[id] == nil || t.origins.isStable(d) })
	// If there is no older member, nobody but a newcomer can vouch for an empty disk.
	anyOlder := len(t.admissions) < len(t.members)
	for id, m := range t.members {
		_, recent := t.admissions[id]
		m.newcomer = recent && anyOlder
	}
	for found := true; found; {
		found = false
		for id, admission := range t.admissions {
			if m := t.members[id]; m.newcomer && t.witnessed(admission) {
				m.newcomer, found = false, true
			}
		}
	}
}

// witnessed reports whether a member that is no newcomer has reported an edit that is not stable. A damaged
// one will do, since it keeps the roster apart from its records too.
func (t Copies) witnessed(edit causal.Dot) bool {
	for _, m := range t.members {
		if m.newcomer || !m.holds.reported {
			continue
		}
		for d := range t.origins.onDisk(m.statement) {
			if d.Origin == edit.Origin && d.Counter >= edit.Counter {
				return true
			}
		}
	}
	return false
}
