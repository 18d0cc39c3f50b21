package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// apiCodes are all the codes that a replica refuses with. A gateway's problem document has another, or none.
var apiCodes = strings.Fields(`
	bad_request bad_key bad_context no_index unauthenticated forbidden member_removed not_found method_not_allowed
	conflict too_many_siblings not_a_counter not_comparable session_lost position_gone precondition_failed
	not_archived history_gone history_incomplete archive_unreachable overdue
	too_large unsupported_encoding not_held member_only idempotency_mismatch invalid context_required
	outcome_unknown internal compare_required behind home_unreachable syncing index_building overloaded damaged
	disk_full disk_failed undecodable upgrade_required no_keepers upload_mismatch bad_range file_unavailable sealed`)

// sessionless lists the resources under /v1 whose answers need have no session. Each answer has one of these fields.
var sessionless = map[string][]string{
	"blocks":      {"blocks", "person"},
	"damage":      {"ranges"},
	"edges":       {"edges"},
	"excuse":      {"members"},
	"indexes":     {"indexes", "fields"},
	"issuers":     {"issuers", "issuer", "concurrent"},
	"keepers":     {"keepers", "members"},
	"members":     {"members", "address", "state"},
	"revocations": {"ids", "id"},
	"roles":       {"roles", "grants", "concurrent"},
	"schemas":     {"schemas", "schema", "concurrent"},
	"scrub":       {"passes"},
	"status":      {"clock_digest"},
	"upgrade":     {"level"},
	"validate":    {"invalid"},
}

// streamTypes are the media types of the streams that have no session. The reader of each checks that it is whole.
var streamTypes = map[string]string{"backup": "application/x-tar", "salvage": "application/jsonl"}

// maxProblemBytes keeps a proxy's error page from filling memory.
const maxProblemBytes = 8 << 20

// checkAnswer is the one test of whether a replica sent an answer. It returns nil for a replica's success, and
// a replica's refusal as it is. Anything else, such as a proxy's own page, is [ErrUnreachable] whatever its status.
func (c *Client) checkAnswer(req call, resp *http.Response) error {
	mediaType, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	if succeeded(req, resp, mediaType) {
		return nil
	}
	problem := &Error{}
	if mediaType != "application/problem+json" || json.NewDecoder(io.LimitReader(resp.Body, maxProblemBytes)).Decode(problem) != nil ||
		problem.Status != resp.StatusCode || !slices.Contains(apiCodes, string(problem.Code)) {
		problem = &Error{Status: resp.StatusCode, Code: ErrUnreachable, Title: http.StatusText(resp.StatusCode)}
		problem.Detail = fmt.Sprintf("%s gave HTTP %s, which is not a member's answer", c.base, resp.Status)
	}
	_, _ = io.CopyN(io.Discard, resp.Body, 2) // the line's end, so that the connection is used again
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	return problem
}

// succeeded reports whether resp is a replica's success. Its body can still be read afterwards.
func succeeded(req call, resp *http.Response, mediaType string) bool {
	path, _, _ := strings.Cut(req.path, "?")
	resource, _, named := strings.Cut(strings.TrimPrefix(path, "/v1/"), "/")
	hasSession := resp.Header.Get("Depot-Session") != ""
	switch {
	case resp.StatusCode/100 != 2:
		return req.absentOK && resp.StatusCode == http.StatusNotFound && mediaType == "application/json" && hasSession
	case hasSession:
		return true
	case sessionless[resource] == nil:
		return mediaType != "" && mediaType == streamTypes[resource]
	case resp.StatusCode == http.StatusNoContent: // which DeleteIndex then checks
		return req.method == http.MethodDelete && named && resource == "indexes"
	}
	body, err := io.ReadAll(resp.Body)
	resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	fields := allMembers(body)
	if id := fields["id"]; resource == "revocations" && id != nil { // a gateway's page may have an id of its own
		return bytes.Equal(id, members(req.body)["id"])
	}
	return err == nil && slices.ContainsFunc(sessionless[resource], func(name string) bool { return fields[name] != nil })
}

// A noAnswer is the failure of a connection, or an answer that was cut short.
type noAnswer struct{ error }

func (e noAnswer) Unwrap() []error { return []error{e.error, ErrUnreachable} }
