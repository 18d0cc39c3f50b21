package wire

// RetryDigestBytes is the size of an operation's retry digest: a hash of its idempotency key, and one of its request.
const RetryDigestBytes = 16

// A RetriesRequest asks for the next page of an edge's retry digests.
type RetriesRequest struct {
	After string `json:"after"` // from the last page; empty for the first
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
