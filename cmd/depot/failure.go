package main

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
	exitFailed      = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitSiblings    = 4
	exitUnavailable = 5
	exitDenied      = 6
	exitInDoubt     = 7
	exitDiverged    = 8
	exitCatchingUp  = 9
	exitInterrupted = 130
)

// A failure is an error that knows its exit code, and what to try next.
type failure struct {
	err  error
	code int
	try  string
}

func (f *failure) Error() string { return f.err.Error() }
func (f *failure) Unwrap() error { return f.err }

func fail(code int, try, format string, args ...any) error {
	return &failure{err: fmt.Errorf(format, args...), code: code, try: try}
}

// advice is searched in order: doubt about a write outranks whatever caused it.
var advice = []failure{
	{client.ErrOutcomeUnknown, exitInDoubt, "read the key before writing it again: the write may have been saved"},
	{context.Canceled, exitInterrupted, ""},
	{client.ErrUnauthenticated, exitDenied, "a new token in DEPOT_TOKEN, from your operator or depot token create"},
	{client.ErrForbidden, exitDenied, "a token with more rights, or a wider prefix: depot token create --help"},
	{client.ErrMemberRemoved, exitDenied, "another member's --url"},
	{client.ErrBadContext, exitUsage, "depot get KEY --json, for this key's context"},
	{client.ErrBadKey, exitUsage, "a key of 1 to 1,024 bytes of UTF-8, with no control characters"},
	{client.ErrNotHeld, exitFailed, "a member's --url; or depot edge add, to give this edge more prefixes"},
	{client.ErrMemberOnly, exitFailed, "a member's --url"},
	{client.ErrNotFound, exitNotFound, ""},
	{client.ErrTooManySiblings, exitSiblings, "depot resolve KEY"},
	{client.ErrNotACounter, exitFailed, "setting the field to a whole number first"},
	{client.ErrInvalid, exitFailed, "a patch that leaves the whole document valid; depot schema get NAME shows the rules"},
	{client.ErrPositionGone, exitNotFound, "depot changes --after now, then depot export for how things stand; and a longer --keep-changes at the member"},
	{client.ErrSyncing, exitUnavailable, "depot status, which shows how far the copy has got"},
	{client.ErrOverloaded, exitUnavailable, "again with a longer --retry-for"},
	{client.ErrDamaged, exitUnavailable, "again in a moment, or another member's --url; depot status says how the repair stands"},
	{client.ErrDiskFull, exitUnavailable, "freeing space on the member's disk; it then recovers by itself"},
	{client.ErrDiskFailed, exitUnavailable, "depot status, and another member's --url meanwhile"},
	{datadir.ErrForeignBackup, exitFailed, "another backup; to move records between clusters, depot export and depot import"},
	{http.ErrSchemeMismatch, exitUnavailable, "http:// in --url: this address is served without TLS"},
}

// explain gives an error its exit code and advice.
func explain(err error) failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return *f
	}
	for _, a := range advice {
		if errors.Is(err, a.err) {
			return a
		}
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return failure{code: exitUnavailable, try: "--ca DIR/admin/ca.crt, and a host in --url that the member's certificate names"}
	}
	if _, ok := errors.AsType[*url.Error](err); ok {
		return failure{code: exitUnavailable, try: "checking that depot serve is running there, or another --url (or DEPOT_URL)"}
	}
	return failure{code: exitFailed}
}

// report is the one place where errors are printed. It returns the exit code.
func report(stderr io.Writer, err error) int {
	if err == nil {
		return 0
	}
	f := explain(err)
	fmt.Fprintf(stderr, "depot: %s\n", strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted"))
	if f.try != "" {
		fmt.Fprintf(stderr, "try: %s\n", f.try)
	}
	return f.code
}
