package client

import (
	"cmp"
	"net/http"
	"strconv"
)

// A WriteOption changes one write.
type WriteOption func(*call)

func (req call) with(opts []WriteOption) call {
	req.header = http.Header{}
	for _, opt := range opts {
		opt(&req)
	}
	return req
}

// IdempotencyKey names a write, so that the caller can send it again after
// [ErrOutcomeUnknown] or its own restart: to the same replica, within ten minutes.
func IdempotencyKey(key string) WriteOption {
	return func(req *call) { req.idempotencyKey = key }
}

// FirstAttempt says that no earlier write with this [IdempotencyKey] can have been forgotten, or that a repeat would do
// no harm. A replica that says retries_in_doubt then takes the write. One that remembers the key still repeats its answer.
func FirstAttempt() WriteOption {
	return func(req *call) { req.unsent = true }
}

// noTag matches nothing. It stands for the tag of a record that had none.
const noTag = `""`

// IfMatch makes a write fail with [ErrPreconditionFailed], unless the replica still holds the
// item or document that had this ETag. It orders the writers at one replica, and no others.
func IfMatch(etag string) WriteOption {
	return func(req *call) { req.header.Set("If-Match", cmp.Or(etag, noTag)) }
}

// IfAbsent makes a write fail with [ErrPreconditionFailed], unless the replica holds nothing for its key.
func IfAbsent() WriteOption {
	return func(req *call) { req.header.Set("If-None-Match", "*") }
}

// Copies makes a write wait up to five seconds until so many disks hold it, and sets *held to
// how many are known to. Fewer is not an error: the write is saved either way.
func Copies(wanted int, held *int) WriteOption {
	return func(req *call) {
		req.header.Set("Depot-Copies", strconv.Itoa(wanted))
		req.copies = held
	}
}
