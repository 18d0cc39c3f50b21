package causal

// A Digest is a running hash of an origin's batches. That of none is zero.
type Digest uint32
