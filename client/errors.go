package client

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// A Code is one of the API's stable error codes. Test for one with errors.Is.
type Code string

func (c Code) Error() string { return strings.ReplaceAll(string(c), "_", " ") }

// The codes that a replica answers with.
const (
	ErrBadRequest          Code = "bad_request"
	ErrBadKey              Code = "bad_key"
	ErrBadContext          Code = "bad_context"
	ErrUnauthenticated     Code = "unauthenticated"
	ErrForbidden           Code = "forbidden"
	ErrMemberRemoved       Code = "member_removed"
	ErrNotFound            Code = "not_found"
	ErrConflict            Code = "conflict"
	ErrTooManySiblings     Code = "too_many_siblings"
	ErrNotACounter         Code = "not_a_counter"
	ErrNotComparable       Code = "not_comparable"
	ErrSessionLost         Code = "session_lost"
	ErrUpgradeRequired     Code = "upgrade_required" // the cluster has not been raised to the level that the call needs
	ErrPositionGone        Code = "position_gone"
	ErrPreconditionFailed  Code = "precondition_failed"
	ErrTooLarge            Code = "too_large"
	ErrNotHeld             Code = "not_held"    // the key is outside an edge's prefixes
	ErrMemberOnly          Code = "member_only" // an edge does not offer the call
	ErrIdempotencyMismatch Code = "idempotency_mismatch"
	ErrInvalid             Code = "invalid" // the document would not meet its schema
	ErrContextRequired     Code = "context_required"
	ErrSyncing             Code = "syncing"
	ErrOverloaded          Code = "overloaded"
	ErrDamaged             Code = "damaged"
	ErrDiskFull            Code = "disk_full"
	ErrDiskFailed          Code = "disk_failed"
	ErrUndecodable         Code = "undecodable"
	ErrNoIndex             Code = "no_index"
	ErrIndexBuilding       Code = "index_building"
	ErrNoKeepers           Code = "no_keepers" // none are declared for the file's key
	ErrUploadMismatch      Code = "upload_mismatch"
	ErrBadRange            Code = "bad_range"
	ErrFileUnavailable     Code = "file_unavailable" // no member in reach has the bytes

	// ErrOutcomeUnknown means that a write may or may not have been made. The
	// client adds it too, when an attempt was sent and no answer came back.
	ErrOutcomeUnknown Code = "outcome_unknown"

	// ErrUnreachable is the client's own. No whole answer came from a replica: there was none, or it was
	// cut short, or a proxy sent a page of its own, whose status is then in the [Error].
	ErrUnreachable Code = "unreachable"
)

// An Error is a replica's refusal: an RFC 9457 problem document.
type Error struct {
	Status     int           `json:"status"`
	Code       Code          `json:"code"`
	Title      string        `json:"title"`
	Detail     string        `json:"detail"`
	RetryAfter time.Duration `json:"-"`
	// Resume comes with [ErrPositionGone]. It is the first position in the feed after the gap.
	Resume string `json:"resume,omitempty"`
	// Declare comes with [ErrNoIndex], if any index could serve the query.
	Declare *IndexSpec `json:"declare,omitempty"`
	// Key and Path come with [ErrInvalid]. They are the document, and a JSON Pointer to what is wrong in it.
	Key  string `json:"key,omitempty"`
	Path string `json:"path,omitempty"`
	// InDoubt says that a proxy may have sent the write before, so that it may have been made all the same.
	InDoubt bool `json:"in_doubt,omitempty"`
}

func (e *Error) Error() string {
	text := e.Detail
	if text == "" {
		text = e.Title
	}
	if e.Code == "" {
		return "HTTP " + strconv.Itoa(e.Status) + " " + text
	}
	return text + " (" + string(e.Code) + ")"
}

// Is reports whether target is e's code.
func (e *Error) Is(target error) bool { return target == error(e.Code) }

// asType is errors.AsType, which Go has only from 1.26.
func asType[E error](err error) (target E, ok bool) {
	ok = errors.As(err, &target)
	return target, ok
}
