package stability

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Sighting is the last that is known of a member which is out of reach. Its reports no longer travel, so without
// that a member which had missed its return would go on counting from an earlier outage.
type Sighting struct {
	Member         causal.MemberID
	Beat, Resynced uint64
	Held           time.Duration // as in MemberState
}

// Sighting returns the last that is known of a member. Its beat is zero if nothing is.
func (t *Tracker) Sighting(id causal.MemberID) Sighting {
	m := t.members[id]
	if m == nil {
		return Sighting{}
	}
	return Sighting{id, max(m.stamp.Beat, m.Sighted), m.Resynced, m.Held}
}

// HearSighting forgives a member what a peer has forgiven it, if that has heard it since this one did. A member that
// was heard while it was stuck has earned nothing. A sighting is no report, and vouches for nothing.
func (t *Tracker) HearSighting(s Sighting, now time.Time) {
	if s.Member == t.self {
		t.hearOwnBeat(s.Beat)
	}
	m := t.members[s.Member]
	if m == nil {
		return
	}
	if t.hearResynced(m, s.Resynced, now); s.Beat > t.Sighting(s.Member).Beat {
		if m.Sighted = s.Beat; s.Held < m.Held {
			m.Held, m.clearedAt = s.Held, now
		}
	}
}

// Append appends s's encoding to b.
func (s Sighting) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.Member), s.Beat), s.Resynced)
	return codec.AppendUint(b, uint64(s.Held.Milliseconds()))
}

// ReadSighting reads what Sighting.Append wrote.
func ReadSighting(r *codec.Reader) Sighting {
	return Sighting{causal.ReadMember(r), r.Uint(), r.Uint(), max(0, time.Duration(r.Uint())*time.Millisecond)}
}
