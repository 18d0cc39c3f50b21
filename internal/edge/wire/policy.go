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
}

// RevokedDigest stands for some tokens' IDs, which are in order.
func RevokedDigest(ids []string) string {
	return strconv.FormatUint(hash([]byte(strings.Join(ids, "\n"))), 16)
}
