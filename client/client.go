// Package client talks to one Depot Ledger replica over its HTTP API.
//
// A read returns every value of a key that has not been overwritten (its
// siblings) and a context. A write replaces exactly what its context had seen.
// [Update] and [Client.Modify] do the read, the merge and the write for you.
//
// A [Document] needs no merging: its fields merge by themselves, and [UpdateDoc]
// sends only those that changed. Start there if your records are JSON objects.
//
// A Client is pinned: it carries the replica's session from call to call, so it
// reads its own writes and is told, with [ErrSessionLost], if the replica's
// disk went back in time. Failed calls are retried, and every write carries an
// idempotency key, so a retry never makes a second version. A write that
// returns an error was not made, unless the error is [ErrOutcomeUnknown].
package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	defaultRetryFor       = 30 * time.Second
	defaultAttemptTimeout = 30 * time.Second

	// A replica remembers an idempotency key for ten minutes. Retrying for half
	// of that leaves room for a last attempt that is slow to arrive.
	maxRetryFor = 5 * time.Minute

	// Enough that a busy program reuses its connections instead of dialling.
	idleConnections = 256
)

// Options configures a Client. Only a token is required.
type Options struct {
	// Token is the bearer token sent with every call.
	Token string
	// NewToken, if set, is asked for each attempt's token instead: for tokens that soon expire. It should keep its token, and
	// renew that shortly before it expires, as an oauth2.TokenSource does. A call whose token is refused asks once more.
	// A watch that has begun goes on asking for RetryFor, and resumes where it was.
	NewToken func() (string, error)
	// CA is the cluster authority's certificate in PEM, for an https URL.
	// Without it the system's roots are used. It is ignored with HTTPClient.
	CA []byte
	// SystemRoots trusts the system's roots as well as CA, so that one client can call members with either kind of
	// certificate. It is off so that CA alone says whom to trust. Turn it on where some members show a company's
	// certificate. See journal/switches.md.
	SystemRoots bool
	// HTTPClient replaces the default. Its Timeout would cut watches short. If it speaks HTTP/2 it must find dead connections itself, by pings.
	HTTPClient *http.Client
	// RetryFor is how long a failing call is tried again: 30 seconds if zero,
	// five minutes at most.
	RetryFor time.Duration
	// AttemptTimeout bounds the wait for each answer, and each pause within one: 30 seconds if zero.
	AttemptTimeout time.Duration
	// NoRetry makes each call a single attempt, with an idempotency key only when the caller gives one, and ends a
	// watch at its first failure. It shows each failure at once, and is off since a lost answer then leaves a write in
	// doubt. Turn it on to measure, or to retry in your own way. See journal/switches.md.
	NoRetry bool
	// NoSession stops the client from sending its session.
	// The client then never gets [ErrSessionLost]. It is off since a replica that has gone back in time would go unnoticed. Turn it on for load
	// that needs no such promise. The gain was not measured; journal/who-may-answer.md says what a session shows.
	NoSession bool
}

// A Client is safe for concurrent use. Its session covers every answer, though calls overlap.
type Client struct {
	base    string
	opts    Options
	session atomic.Value // string
	behind  atomic.Value // string: the last answer's header
}

// New returns a client for the replica at baseURL, such as
// "http://127.0.0.1:7400". It makes no call.
func New(baseURL string, opts Options) (*Client, error) {
	u, err := url.Parse(baseURL)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("%q is not a URL like http://127.0.0.1:7400", baseURL)
	}
	if opts.RetryFor == 0 {
		opts.RetryFor = defaultRetryFor
	}
	opts.RetryFor = min(opts.RetryFor, maxRetryFor)
	if opts.AttemptTimeout == 0 {
		opts.AttemptTimeout = defaultAttemptTimeout
	}
	if opts.HTTPClient == nil {
		if opts.HTTPClient, err = newHTTPClient(opts, u.Hostname()); err != nil {
			return nil, err
		}
	}
	return &Client{base: strings.TrimRight(baseURL, "/"), opts: opts}, nil
}

func newHTTPClient(opts Options, host string) (*http.Client, error) {
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: idleConnections,
		IdleConnTimeout:     time.Minute,
		TLSHandshakeTimeout: 10 * time.Second,
		// With no line between, compressing a page only takes time.
		DisableCompression: host == "localhost" || net.ParseIP(host).IsLoopback(),
		// This turns HTTP/2 off, in which a call that is given up leaves its dead connection to the next.
		TLSClientConfig: &tls.Config{},
	}
	if len(opts.CA) > 0 {
		roots := x509.NewCertPool()
		if opts.SystemRoots {
			var err error
			if roots, err = x509.SystemCertPool(); err != nil {
				return nil, fmt.Errorf("read the system's certificates: %w", err)
			}
		}
		if !roots.AppendCertsFromPEM(opts.CA) {
			return nil, errors.New("the authority's certificate is not in PEM form")
		}
		transport.TLSClientConfig.RootCAs = roots
	}
	return &http.Client{
		Transport: transport,
		// Following a redirect could read or write a different key.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}

// URL returns the replica's address.
func (c *Client) URL() string { return c.base }

// Fork returns a client that shares c's connections and has a session of its
// own, starting from c's.
func (c *Client) Fork() *Client {
	fork := &Client{base: c.base, opts: c.opts}
	fork.SetSession(c.Session())
	return fork
}

// Session returns the latest session that the replica gave, to be kept across
// restarts of the program.
func (c *Client) Session() string {
	session, _ := c.session.Load().(string)
	return session
}

// SetSession resumes a saved session. After [ErrSessionLost], "" starts afresh.
func (c *Client) SetSession(session string) { c.session.Store(session) }

// Behind reports whether the replica, in its last answer, said that it was cut off or catching up, and for how long.
func (c *Client) Behind() (time.Duration, bool) {
	header, _ := c.behind.Load().(string)
	seconds, err := strconv.Atoi(header)
	return time.Duration(seconds) * time.Second, err == nil
}

// Close drops idle connections, those of its forks too.
func (c *Client) Close() { c.opts.HTTPClient.CloseIdleConnections() }
