package wire

import (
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
	// Rank is twice the number of the edge's latest visit that the member knows of, and one more if that was to this member.
	Rank uint64 `json:"rank,omitempty"`
	// AwayMS is then how long ago the edge left.
	AwayMS int64 `json:"away_ms,omitempty"`
}

// Outranks reports whether a member has later news of the edge than another. Only its last parent surely has all that it has shown.
func (p *Policy) Outranks(other *Policy) bool {
	return p.Rank > other.Rank || p.Rank == other.Rank && p.AwayMS < other.AwayMS
}

// RevokedDigest stands for some tokens' IDs, which are in order.
func RevokedDigest(ids []string) string {
	return strconv.FormatUint(hash([]byte(strings.Join(ids, "\n"))), 16)
}
