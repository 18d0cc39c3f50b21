package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

// A code is the stable name of one kind of error.
type code string

const (
	badRequest          code = "bad_request"
	badKey              code = "bad_key"
	badContext          code = "bad_context"
	noIndex             code = "no_index"
	unauthenticated     code = "unauthenticated"
	forbidden           code = "forbidden"
	memberRemoved       code = "member_removed"
	notFound            code = "not_found"
	notArchived         code = "not_archived"
	historyGone         code = "history_gone"
	historyIncomplete   code = "history_incomplete"
	archiveUnreachable  code = "archive_unreachable"
	methodNotAllowed    code = "method_not_allowed"
	conflict            code = "conflict"
	tooManySiblings     code = "too_many_siblings"
	notACounter         code = "not_a_counter"
	notComparable       code = "not_comparable"
	noKeepers           code = "no_keepers"
	uploadMismatch      code = "upload_mismatch"
	badRange            code = "bad_range"
	fileUnavailable     code = "file_unavailable"
	sealed              code = "sealed"
	overdueDocument     code = "overdue"
	sessionLost         code = "session_lost"
	upgradeRequired     code = "upgrade_required"
	positionGone        code = "position_gone"
	preconditionFailed  code = "precondition_failed"
	tooLarge            code = "too_large"
	unsupportedEncoding code = "unsupported_encoding"
	notHeld             code = "not_held"
	memberOnly          code = "member_only"
	idempotencyMismatch code = "idempotency_mismatch"
	invalid             code = "invalid"
	contextRequired     code = "context_required"
	outcomeUnknown      code = "outcome_unknown"
	internalError       code = "internal"
	undecodable         code = "undecodable"
	syncing             code = "syncing"
	indexBuilding       code = "index_building"
	overloaded          code = "overloaded"
	damaged             code = "damaged"
	diskFull            code = "disk_full"
	diskFailed          code = "disk_failed"
)

// problems gives each code its status, and the errors of other packages that
// it stands for. The first match wins, so doubt outranks any refusal it wraps.
var problems = []struct {
	code   code
	status int
	causes []error
}{
	{outcomeUnknown, 500, []error{replica.ErrOutcomeUnknown}},
	{badRequest, 400, []error{signed.ErrBadSession, document.ErrBadPatch, schema.ErrBad, issuer.ErrBad, node.ErrRemoveSelf, node.ErrExcusesMajority, selector.ErrBad, index.ErrBadDeclaration,
		archive.ErrBadDeclaration, declared.ErrBadName, overdue.ErrBad,
		keepers.ErrBad, fileref.ErrBadID, fileref.ErrBadType}},
	{badKey, 400, nil},
	{badContext, 400, []error{signed.ErrBadContext}},
	{noIndex, 400, []error{index.ErrNoIndex}},
	{unauthenticated, 401, []error{token.ErrInvalid, token.ErrExpired, token.ErrElsewhere, issuer.ErrRefused}},
	{forbidden, 403, []error{document.ErrEmptied}},
	{memberRemoved, 403, []error{node.ErrRemoved}},
	{notFound, 404, []error{erase.ErrNoErasure, node.ErrNoSuchMember, index.ErrNoSuchIndex, declared.ErrNotDeclared,
		files.ErrNoSuchFile, shelf.ErrNoUpload, shelf.ErrAbsent}},
	{notArchived, 404, []error{history.ErrNotArchived}},
	{methodNotAllowed, 405, nil},
	{conflict, 409, []error{node.ErrMemberExists, node.ErrNotUpgraded, node.ErrClusterFull, roster.ErrAddressTaken, salvage.ErrRefused, index.ErrNameTaken, index.ErrTooMany, declared.ErrTooMany,
		files.ErrLive, seal.ErrUnsealable, erase.ErrTooMany, erase.ErrStillWritten, overdue.ErrClashes}},
	{sealed, 409, []error{document.ErrSealed}},
	{overdueDocument, 409, []error{kv.ErrOverdue}},
	{historyIncomplete, 409, nil},
	{noKeepers, 409, []error{files.ErrNoKeepers}},
	{uploadMismatch, 409, []error{shelf.ErrMisfit, shelf.ErrOtherBytes}},
	{tooManySiblings, 409, []error{replica.ErrTooManySiblings}},
	{notACounter, 409, []error{document.ErrNotACounter}},
	{notComparable, 409, []error{document.ErrNotComparable}},
	{sessionLost, 409, []error{replica.ErrSessionLost}},
	{upgradeRequired, 409, []error{format.ErrUpgradeRequired}},
	{positionGone, 410, []error{replica.ErrPositionGone, index.ErrCursorGone}},
	{historyGone, 410, []error{history.ErrTooEarly}},
	{preconditionFailed, 412, []error{replica.ErrPreconditionFailed}},
	{tooLarge, 413, []error{document.ErrTooLarge, replica.ErrTooManyBytes, selector.ErrTooLarge,
		history.ErrTooLarge, schema.ErrTooCostly, fileref.ErrTooLarge}},
	{unsupportedEncoding, 415, nil},
	{badRange, 416, nil},
	{notHeld, 421, []error{edge.ErrNotHeld}},
	{memberOnly, 421, nil},
	{idempotencyMismatch, 422, []error{replica.ErrIdempotencyMismatch}},
	{invalid, 422, []error{schema.ErrInvalid}},
	{contextRequired, 428, []error{document.ErrContextRequired, document.ErrReadAgain, replica.ErrOtherLife, replica.ErrRevoked, causal.ErrLacksStable, causal.ErrLacksReplacements, causal.ErrLacksUnshown}},
	{parent.CompareRequired, 409, nil},
	{parent.Behind, 503, nil},
	{parent.HomeUnreachable, 503, nil},
	{syncing, 503, []error{node.ErrSyncing, node.ErrPolicyBehind, edge.ErrFilling}},
	{archiveUnreachable, 503, nil},
	{indexBuilding, 503, []error{index.ErrBuilding}},
	{overloaded, 503, []error{replica.ErrOverloaded, replica.ErrClosed, shelf.ErrUploadBusy}},
	{fileUnavailable, 503, []error{files.ErrUnavailable}},
	{damaged, 503, []error{replica.ErrDamaged}},
	{diskFull, 503, []error{replica.ErrDiskFull, shelf.ErrNoRoom}},
	{diskFailed, 503, []error{replica.ErrDiskFailed, shelf.ErrDisk}},
	{undecodable, 500, []error{envelope.ErrUndecodable}},
	{internalError, 500, nil},
}

func problemCodes() (codes []string) {
	for _, p := range problems {
		codes = append(codes, string(p.code))
	}
	return codes
}

func (c code) Error() string { return string(c) }

// A refusal is an error that this package found, with words for the client.
type refusal struct {
	code   code
	detail string
}

func (r refusal) Error() string { return r.detail }
func (r refusal) Unwrap() error { return r.code }

func (c code) with(format string, args ...any) error {
	return refusal{c, fmt.Sprintf(format, args...)}
}

// A problem is an RFC 9457 problem document. Its type is the default one, so
// its title is the status's own phrase, and the code says what happened.
type problem struct {
	Status int    `json:"status"`
	Code   code   `json:"code"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// These let a client replace a value that cannot be decoded, or scan on after it.
	Key     string `json:"key,omitempty"`
	Context string `json:"context,omitempty"`
	// Path is what the named Schema does not allow in the document at Key. It is empty for the whole document.
	Path   *string `json:"path,omitzero"`
	Schema string  `json:"schema,omitempty"`
	// Resume is the first position in the feed after a gap.
	Resume string `json:"resume,omitempty"`
	// Declare is an index that would serve a query. Index names the one that is being built for it, and Progress is from 0 to 1.
	Declare  *index.Declaration `json:"declare,omitempty"`
	Index    string             `json:"index,omitempty"`
	Progress *float64           `json:"progress,omitempty"`
	// InDoubt says that this may be a repeat, which the client has not seen, of a write that was made.
	InDoubt bool `json:"in_doubt,omitzero"`
}

// problemOf gives a 5xx only the sentence of its cause. What is wrapped with
// that is the member's own trouble, and may name its files.
func problemOf(err error) (problem, bool) {
	for _, p := range problems {
		i := slices.IndexFunc(p.causes, func(cause error) bool { return errors.Is(err, cause) })
		if i < 0 && !errors.Is(err, p.code) {
			continue
		}
		if i >= 0 && p.status >= http.StatusInternalServerError {
			err = p.causes[i]
		}
		return problem{Status: p.status, Code: p.code, Title: http.StatusText(p.status), Detail: err.Error()}, true
	}
	return problem{}, false
}

// diskErrorsEvery spaces them out in the log, since a failed disk fails every request.
const diskErrorsEvery = 10 * time.Minute

// explain turns any error into a problem. One that the table does not know
// gives no assurance that a write was not made, so it is never a 4xx or a 503.
func (c *call) explain(err error) problem {
	if errors.Is(err, replica.ErrDiskFailed) || errors.Is(err, shelf.ErrDisk) { // a read that fails raises no condition
		c.diskErrors.Do(func() { c.logFailure(err) })
	}
	p, known := problemOf(err)
	if u, ok := errors.AsType[replica.Undecodable](err); ok {
		u.Context.Epoch = c.node.Replica().Roster().Epoch()
		p.Key, p.Context = clientKey(u.Key), string(c.signer.AppendContext(nil, u.Key, u.Context))
	}
	if v, ok := errors.AsType[*schema.Violation](err); ok {
		p.Key, p.Path, p.Schema = v.Key, &v.Path, v.Schema
	}
	if gap, ok := errors.AsType[replica.FeedGap](err); ok {
		p.Resume = c.position(gap.Resume)
	}
	if none, ok := errors.AsType[index.NoIndexError](err); ok {
		p.Declare = none.Declare
	}
	if building, ok := errors.AsType[index.BuildingError](err); ok {
		p.Detail, p.Index, p.Progress = building.Error(), building.Index, &building.Progress
	}
	if known {
		return p
	}
	if !errors.Is(err, context.Canceled) {
		c.logFailure(err)
	}
	if c.onlyReads() {
		p, _ = problemOf(internalError.with("the read failed; the member's log says why"))
	} else {
		p, _ = problemOf(outcomeUnknown.with("the write may have been made; retry with the same Idempotency-Key"))
	}
	return p
}

func (c *call) onlyReads() bool {
	return c.r.Method == http.MethodGet || c.r.Method == http.MethodHead || slices.Contains([]string{readPath, queryPath, validatePath, overduePath}, c.r.URL.Path)
}

func (c *call) logFailure(err error) {
	c.log.Error("a request failed", "method", c.r.Method, "path", c.r.URL.Path, "error", err)
}

// passing reports whether a refusal may have been made without a look for the idempotency key, and for a reason that an earlier attempt need not have met.
func (p problem) passing(err error) bool {
	return p.Status == http.StatusServiceUnavailable || p.Code == unauthenticated || p.Code == memberRemoved || p.Code == sessionLost || errors.Is(err, errCutShort)
}

// proxied reports whether the request shows that it has come through a proxy.
func (c *call) proxied() bool {
	return cmp.Or(c.r.Header.Get("Via"), c.r.Header.Get("Forwarded"), c.r.Header.Get("X-Forwarded-For")) != ""
}

// mayBeRepeat reports whether a proxy or a browser may have sent this write before, unknown to its client.
func (c *call) mayBeRepeat() bool {
	return !c.onlyReads() && c.r.Header.Get(idempotencyHeader) != "" && (c.proxied() || c.r.Header.Get("Origin") != "")
}

func (c *call) refuse(err error) {
	p := c.explain(err)
	rolesMayHaveChanged := p.Code == forbidden && c.grant != nil && len(c.grant.Roles) > 0
	p.InDoubt = (p.passing(err) || rolesMayHaveChanged) && c.mayBeRepeat() || errors.Is(err, replica.ErrOtherSender)
	c.metrics.CountError(string(p.Code))
	switch p.Status {
	case http.StatusServiceUnavailable:
		c.w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		c.w.Header().Set("WWW-Authenticate", "Bearer")
	}
	unread := c.r.ContentLength != 0 && !c.bodyRead
	if unread {
		c.w.Header().Set("Connection", "close")
	}
	c.sendJSON(p.Status, problemType, p)
	if unread && c.grant != nil {
		c.discardBody()
	}
}
