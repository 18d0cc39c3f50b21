// Package exit gives each error of the command line its exit code, and advice on what to try next.
package exit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/datadir"
)

// Exit codes. Scripts depend on them, and docs/cli.md lists them.
const (
	Failed          = 1
	Usage           = 2
	NotFound        = 3
	Siblings        = 4
	Unavailable     = 5
	Denied          = 6
	exitInDoubt     = 7
	Diverged        = 8
	CatchingUp      = 9
	exitInterrupted = 130
)

// A Failure is an error that knows its exit code, and what to try next.
type Failure struct {
	Err  error
	Code int
	Try  string
}

func (f *Failure) Error() string { return f.Err.Error() }
func (f *Failure) Unwrap() error { return f.Err }

// Fail returns a Failure whose error is formatted as by fmt.Errorf.
func Fail(code int, try, format string, args ...any) error {
	return &Failure{Err: fmt.Errorf(format, args...), Code: code, Try: try}
}

// advice is searched in order: doubt about a write outranks whatever caused it.
var advice = []Failure{
	{client.ErrOutcomeUnknown, exitInDoubt, "read the key before writing it again: the write may have been saved"},
	{context.Canceled, exitInterrupted, ""},
	{client.ErrUnauthenticated, Denied, "a new token in DEPOT_TOKEN, from your operator or depot token create"},
	{client.ErrForbidden, Denied, "a token with more rights, or a wider prefix: depot token create --help"},
	{client.ErrMemberRemoved, Denied, "another member's --url"},
	{client.ErrBadContext, Usage, "depot get KEY --json, for this key's context"},
	{client.ErrBadKey, Usage, "a key of 1 to 1,024 bytes of UTF-8, with no control characters"},
	{client.ErrNotHeld, Failed, "a member's --url; or depot edge add, to give this edge more prefixes"},
	{client.ErrMemberOnly, Failed, "a member's --url"},
	{client.ErrNotFound, NotFound, ""},
	{client.ErrTooManySiblings, Siblings, "depot resolve KEY"},
	{client.ErrOverdue, Failed, "depot delete, and then write the whole document again; or depot expiry list"},
	{client.ErrSealed, Failed, "depot seals KEY, to see who signed it; then depot seal --amend, or depot delete --amend"},
	{client.ErrNotACounter, Failed, "setting the field to a whole number first"},
	{client.ErrInvalid, Failed, "a patch that leaves the whole document valid; depot schema get NAME shows the rules"},
	{client.ErrPositionGone, NotFound, "depot changes --after now, then depot export for how things stand; and a longer --keep-changes at the member"},
	{client.ErrNotArchived, NotFound, "depot archive status, to see which keys are kept"},
	{client.ErrHistoryGone, NotFound, "a later time"},
	{client.ErrArchiveUnreachable, Unavailable,
		"again once this member is in reach of an archive; depot archive status says how they stand"},
	{client.ErrFileUnavailable, Unavailable, "again later, or at a keeper; depot status there says whether it is short of files"},
	{client.ErrSyncing, Unavailable, "depot status, which shows how far the copy has got"},
	{client.ErrOverloaded, Unavailable, "again with a longer --retry-for"},
	{client.ErrDamaged, Unavailable, "again in a moment, or another member's --url; depot status says how the repair stands"},
	{client.ErrDiskFull, Unavailable, "freeing space on the member's disk; it then recovers by itself"},
	{client.ErrDiskFailed, Unavailable, "depot status, and another member's --url meanwhile"},
	{datadir.ErrForeignBackup, Failed, "another backup; to move records between clusters, depot export and depot import"},
	{http.ErrSchemeMismatch, Unavailable, "http:// in --url: this address is served without TLS"},
}

// Explain gives an error its exit code and advice.
func Explain(err error) Failure {
	if f, ok := errors.AsType[*Failure](err); ok {
		return *f
	}
	for _, a := range advice {
		if errors.Is(err, a.Err) {
			return a
		}
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return Failure{Code: Unavailable, Try: "--ca DIR/admin/ca.crt, and a host in --url that the member's certificate names"}
	}
	if _, ok := errors.AsType[*url.Error](err); ok || errors.Is(err, client.ErrUnreachable) {
		return Failure{Code: Unavailable, Try: "checking that depot serve is running there, or another --url (or DEPOT_URL)"}
	}
	return Failure{Code: Failed}
}

// Report is the one place where errors are printed. It returns the exit code.
func Report(stderr io.Writer, err error) int {
	if err == nil {
		return 0
	}
	f := Explain(err)
	fmt.Fprintf(stderr, "depot: %s\n", strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted"))
	if f.Try != "" {
		fmt.Fprintf(stderr, "try: %s\n", f.Try)
	}
	return f.Code
}
