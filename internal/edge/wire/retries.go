package wire

import (
	"encoding/hex"
	"encoding/json"
	"errors"

	"depotledger.example/depot/internal/causal"
)

// RetryDigestBytes is the size of an operation's retry digest: a hash of its idempotency key, and one of its request.
const RetryDigestBytes = 16

// A RetriesRequest asks for the next page of an edge's retry digests.
type RetriesRequest struct {
	After string `json:"after"` // from the last page; empty for the first
	// Keep has the digests of saves that the caller made as another edge. They join its list, and the answer is empty.
	Keep []Retry `json:"keep,omitempty"`
}

// Retries is a page of the digests that the members keep for an edge, the oldest first. The last page is empty.
type Retries struct {
	Retries []Retry `json:"retries"`
	After   string  `json:"after"`
}

// A Retry says that an operation with an idempotency key has been made.
type Retry struct {
	Digest string `json:"digest"` // in hexadecimal
	Label  string `json:"dot"`
}

// UnmarshalJSON refuses a digest or a label that is misspelt.
func (r *Retry) UnmarshalJSON(text []byte) error {
	type plain Retry
	if err := json.Unmarshal(text, (*plain)(r)); err != nil {
		return err
	}
	digest, digestErr := hex.DecodeString(r.Digest)
	if _, err := causal.ParseDot(r.Label); err != nil || digestErr != nil || len(digest) != RetryDigestBytes {
		return errors.New("a retry needs a digest of 32 hexadecimal digits, and a dot")
	}
	return nil
}
