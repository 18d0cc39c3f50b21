package wire

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A pull's hello can wait behind megabytes of records, and a parent that takes no edits may have little to tell.
// So an edge can also ask any parent for the policy alone.

// A Known is what an edge has when it asks for a Policy.
type Known struct {
	Revoked  string       `json:"revoked,omitempty"` // a RevokedDigest
	Declared *Declared    `json:"declared,omitempty"`
	Clock    causal.Clock `json:"clock,omitempty"` // of its view, if it would like to move to this member, or is Empty or Started
	Empty    bool         `json:"empty,omitempty"` // its view is missing or stale, and it asks for its receipts
	Trail    *Span        `json:"trail,omitempty"` // it asks which life of the edge wrote these
	// Started asks for its receipts that Clock does not cover.
	Started bool `json:"started,omitzero"`
	// EmptyMS is how long it has surely shown nothing. It is sent only if some parent has not answered.
	EmptyMS int64 `json:"empty_ms,omitzero"`
	// Spread asks whether every member has had some edits. It is sent only at level 4.
	Spread causal.Clock `json:"spread,omitempty"`
}

// A Span is some operations of one stream.
type Span struct {
	Stream causal.Origin `json:"stream,string"`
	First  uint64        `json:"first"`
	Count  uint64        `json:"count"`
}

const (
	// TrailLength is how many of a stream's latest operations the members keep a short hash of.
	TrailLength = 1 << 16
	// TrailAtOnce makes an answer of 11 kB.
	TrailAtOnce = 1024
)

// A Policy has what an edge lacks of a member's revocations and declarations, as in a Hello.
type Policy struct {
	Member   causal.MemberID `json:"member,omitzero"` // that answers
	Revoked  []string        `json:"revoked,omitempty"`
	Declared json.RawMessage `json:"declared,omitempty"`
	// Stalled says that the member takes no edits, or lacks some in the edge's clock.
	Stalled bool `json:"stalled,omitempty"`
	// Receipts has the last number made in each of the edge's streams.
	Receipts causal.Clock `json:"receipts,omitempty"`
	// AwayMS is how long ago the edge is last known to have pulled from this member, at least and at most. News of a pull from another lowers only the first.
	AwayMS *[2]int64 `json:"away_ms,omitempty"`
	// Last says where the edge last pulled, as far as this member knows. It is empty if that is nowhere.
	Last string `json:"last,omitempty"`
	// Level says that this member has caught up with every other within the edge's EmptyMS.
	Level bool `json:"level,omitzero"`
	// Spread says that every member has had the edits that were asked about.
	Spread bool `json:"spread,omitzero"`
	// Trail has the low half of the stream's hash after each operation of a Span, or 0 where that is unknown.
	Trail []uint32 `json:"trail,omitempty"`
}

// The values of Policy.Last.
const LastHere, LastElsewhere = "here", "elsewhere"

// NeverMS is how long an edge has been away from a member that it has never called.
const NeverMS = 1 << 42

// Outranks reports whether the edge has surely called a member since another. Only its last parent surely has all that it has shown.
// Where the times do not say, a member that takes itself for the last outranks one that knows it was not.
func (p *Policy) Outranks(other *Policy) bool {
	never := &[2]int64{NeverMS, NeverMS}
	own, others := cmp.Or(p.AwayMS, never), cmp.Or(other.AwayMS, never)
	return own[1] < others[0] || own[0] <= others[1] && p.Last == LastHere && other.Last == LastElsewhere && !p.Stalled
}

// RevokedDigest stands for some tokens' IDs, which are in order.
func RevokedDigest(ids []string) string {
	return strconv.FormatUint(hash([]byte(strings.Join(ids, "\n"))), 16)
}
