package stability

import (
	"cmp"
	"maps"
	"time"

	"depotledger.example/depot/internal/causal"
)

// MemberState is what is remembered of another member across restarts.
type MemberState struct {
	// Held is how long it has been silent, or behind without advancing.
	Held     time.Duration `json:"held,omitempty"`
	Expired  bool          `json:"expired,omitempty"`
	Resynced uint64        `json:"resynced,omitempty"`
	// Sighted is the last beat that it is known to have made, once it has fallen silent, and until then an early one.
	Sighted uint64 `json:"sighted,omitempty"`
	// Reported counts the edits that it had at a recent report, which would show it that its disk was rolled back (R16).
	Reported uint64 `json:"reported,omitempty"`
	// Witness is the member by which an empty disk would learn of it (newcomers.go).
	Witness causal.MemberID `json:"witness,omitempty"`
	// KnownToAll says that every member has reported its admission.
	KnownToAll bool `json:"known_to_all,omitempty"`
	// Release and Raised are as of its last report, so that members need not be up together for the level to be raised.
	Release string `json:"release,omitempty"`
	Raised  bool   `json:"raised,omitempty"`
}

// rememberRounds is how often Reported is brought up to date, since under load that costs a write.
const rememberRounds = 5

// Reported returns how many edits a member had at its last report, which may have come before this start.
func (t *Tracker) Reported(id causal.MemberID) uint64 {
	m := t.members[id]
	if m == nil {
		return 0
	} else if m.stamp.Beat == 0 {
		return m.Reported
	}
	return m.claims.delivered
}

// RememberReports puts every member's latest count into the Memory, and the fullest receipt.
func (t *Tracker) RememberReports() {
	t.takeFullestReceipt()
	for id, m := range t.members {
		m.Reported, m.Sighted = t.Reported(id), cmp.Or(m.Sighted, m.stamp.Beat)
	}
}

// Memory is what a Tracker keeps across restarts.
type Memory struct {
	// BeatLimit is above every beat that this member has used.
	BeatLimit uint64                          `json:"beat_limit,omitempty"`
	Resynced  uint64                          `json:"resynced,omitempty"`
	Members   map[causal.MemberID]MemberState `json:"members,omitempty"`
	// Wary is how much longer this member must not believe that it is the whole cluster.
	Wary    time.Duration `json:"wary,omitempty"`
	Receipt Receipt       `json:"receipt,omitzero"`
}

// Memory returns what to keep. Held times are rounded down, so that it changes
// rarely and never hastens an expiry.
func (t *Tracker) Memory() Memory {
	memory := Memory{BeatLimit: t.beats.limit, Resynced: t.resynced, Receipt: t.sending.receipt, Members: map[causal.MemberID]MemberState{}}
	grain := max(t.setting/100, t.patience())
	memory.Wary = (t.wary + grain - 1).Truncate(grain)
	for id, m := range t.members {
		state := m.MemberState
		if state.Held = state.Held.Truncate(grain); state != (MemberState{}) {
			memory.Members[id] = state
		}
	}
	return memory
}

// Equal reports whether nothing has changed between two memories.
func (m Memory) Equal(other Memory) bool {
	return m.BeatLimit == other.BeatLimit && m.Resynced == other.Resynced && m.Wary == other.Wary && maps.Equal(m.Members, other.Members) &&
		m.Receipt.Member == other.Receipt.Member && maps.Equal(m.Receipt.Holds, other.Receipt.Holds)
}
