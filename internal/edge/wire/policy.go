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
	Clock    causal.Clock `json:"clock,omitempty"` // of its view, if it would like to move to this member
	Empty    bool         `json:"empty,omitempty"` // its view is missing or stale, and it asks for its receipts
}

// A Policy has what an edge lacks of a member's revocations and declarations, as in a Hello.
type Policy struct {
	Revoked  []string        `json:"revoked,omitempty"`
	Declared json.RawMessage `json:"declared,omitempty"`
	// Stalled says that the member takes no edits, or lacks some in the edge's clock.
	Stalled bool `json:"stalled,omitempty"`
	// Receipts has the last number made in each of the edge's streams.
	Receipts causal.Clock `json:"receipts,omitempty"`
	// AwayMS is how long ago the edge last called this member, at least and at most. News of a call to another lowers only the first.
	AwayMS *[2]int64 `json:"away_ms,omitempty"`
}

// NeverMS is how long an edge has been away from a member that it has never called.
const NeverMS = 1 << 42

// Outranks reports whether the edge has surely called a member since another. Only its last parent surely has all that it has shown.
func (p *Policy) Outranks(other *Policy) bool {
	never := &[2]int64{NeverMS, NeverMS}
	return cmp.Or(p.AwayMS, never)[1] < cmp.Or(other.AwayMS, never)[0]
}

// RevokedDigest stands for some tokens' IDs, which are in order.
func RevokedDigest(ids []string) string {
	return strconv.FormatUint(hash([]byte(strings.Join(ids, "\n"))), 16)
}
