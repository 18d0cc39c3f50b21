package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	firstBackoff = 25 * time.Millisecond
	maxBackoff   = 2 * time.Second

	// readBytesMax bounds one timed read, since net/http returns from a read of a chunk only when the buffer is full.
	readBytesMax = 64 << 10
)

// A call is one request, kept in a form that can be sent again.
type call struct {
	method, path   string
	body           []byte
	contentType    string
	context        Context
	idempotencyKey string
	unsent         bool // the key was drawn for this call, and no attempt can have landed yet
	lastEventID    string
	// absentOK takes a replica's own 404 as an answer: it has a session, unlike a gateway's, and is no problem document.
	absentOK bool
	header   http.Header
	wait     time.Duration // that the replica is asked to, which counts against no limit
	// copies, unless nil, receives the answer's Depot-Copies.
	copies *int
	// harmless says that the call changes no record, and that a repeat does no harm. stream, unless nil, is its body.
	harmless bool
	stream   io.Reader
	// sendBy, unless nil, is when it becomes too late to repeat a write that may have been made.
	sendBy *deadline
}

func (req call) writes() bool {
	return !req.harmless && req.method != http.MethodGet && req.path != readPath && req.path != queryPath && req.path != validatePath
}

// A deadline passes as soon as either clock says so. The monotonic one stands still
// while a laptop sleeps, as the replica's ten minutes do not, and the wall clock can be set back.
type deadline time.Time

func (d deadline) left() time.Duration {
	return min(time.Until(time.Time(d)), time.Until(time.Time(d).Round(0)))
}

// A timelyBody is not sent after its deadline, since a pause may also come while a connection is being made.
type timelyBody struct {
	io.Reader
	sendBy *deadline
}

func (b timelyBody) Read(p []byte) (int, error) {
	if b.sendBy.left() <= 0 {
		return 0, errors.New("it is too late to send the write again")
	}
	return b.Reader.Read(p)
}

func jsonCall(method, path string, body any) (call, error) {
	encoded, err := marshal(body)
	return call{method: method, path: path, body: encoded, contentType: "application/json"}, err
}

// marshal leaves the strings in a [json.RawMessage] spelled as they are.
func marshal(v any) ([]byte, error) {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		return nil, err
	}
	return bytes.TrimSpace(b.Bytes()), checkText(v, b.Bytes())
}

func (c *Client) get(ctx context.Context, path string, answer any) error {
	return c.do(ctx, call{method: http.MethodGet, path: path}, answer)
}

// do sends req until it is answered, refused for good, or out of time.
func (c *Client) do(ctx context.Context, req call, answer any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	write := req.writes()
	if write && req.idempotencyKey == "" && !c.opts.NoRetry {
		var key [16]byte
		if _, err := rand.Read(key[:]); err != nil {
			return fmt.Errorf("draw an idempotency key: %w", err)
		}
		req.idempotencyKey, req.unsent = base64.RawURLEncoding.EncodeToString(key[:]), true
	}
	giveUp := deadline(time.Now().Add(c.opts.RetryFor + req.wait))
	inDoubt, renewed := false, false
	for failures := 0; ; failures++ {
		err := c.attempt(ctx, req, answer)
		if err == nil {
			return nil
		} else if page, streamed := answer.(*valuePage); streamed && page.yielded {
			return err
		}
		// A refusal speaks only for its own attempt, so doubt is never cleared.
		// A call that is cut short fails with its context's cause, which in an errgroup is another call's refusal.
		inDoubt = inDoubt || write && (mayHaveLanded(err) || errors.Is(err, context.Cause(ctx)))
		if inDoubt {
			req.sendBy, req.unsent = &giveUp, false
		}
		renew := !renewed && c.mayRenew(ctx, err)
		renewed = renewed || renew
		if wait := backoff(failures, err); (renew || c.shouldRetry(ctx, err)) && giveUp.left() > wait {
			if !sleep(ctx, wait) {
				err = fmt.Errorf("%w, after: %w", ctx.Err(), err)
			} else if giveUp.left() > 0 { // the program may have been paused meanwhile
				continue
			}
		}
		if inDoubt && !errors.Is(err, ErrOutcomeUnknown) {
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return err
	}
}

func (c *Client) attempt(ctx context.Context, req call, answer any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.opts.AttemptTimeout+req.wait, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	resp, err := c.send(ctx, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var body []byte
	arriving := timedReader{resp.Body, timer, c.opts.AttemptTimeout}
	if page, streamed := answer.(*valuePage); streamed {
		err = page.read(arriving)
		_, _ = io.CopyN(io.Discard, arriving, 2) // the line's end, so that the connection is used again
	} else if file, raw := answer.(*rawAnswer); raw {
		*file, err = io.ReadAll(arriving)
	} else if body, err = io.ReadAll(arriving); err == nil && answer != nil {
		err = json.Unmarshal(body, answer)
	}
	if err != nil {
		return noAnswer{fmt.Errorf("read the answer of %s: %w", c.base, err)}
	}
	return nil
}

// A timedReader runs a timer only while it waits for bytes, so that neither a slow consumer nor a long answer is taken for silence.
type timedReader struct {
	io.Reader
	silence *time.Timer
	limit   time.Duration
}

func (r timedReader) Read(p []byte) (int, error) {
	r.silence.Reset(r.limit)
	defer r.silence.Stop()
	return r.Reader.Read(p[:min(len(p), readBytesMax)])
}

// send makes one request. The caller closes the body of a successful answer.
func (c *Client) send(ctx context.Context, req call) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, req.method, c.base+req.path, bytes.NewReader(req.body))
	if err != nil {
		return nil, err
	}
	set := func(name, value string) {
		if value != "" {
			r.Header.Set(name, value)
		}
	}
	token := c.opts.Token
	if c.opts.NewToken != nil {
		if token, err = c.opts.NewToken(); err != nil {
			return nil, &Error{Code: ErrUnauthenticated, Detail: "get a token: " + err.Error()}
		}
	}
	set("Authorization", "Bearer "+token)
	maps.Copy(r.Header, req.header)
	set("Content-Type", req.contentType)
	set("Depot-Context", string(req.context))
	set("Idempotency-Key", req.idempotencyKey)
	if req.unsent {
		set("Idempotency-First-Attempt", "true")
	}
	set("Last-Event-ID", req.lastEventID)
	began := c.Session()
	if !c.opts.NoSession {
		set("Depot-Session", began)
	}
	for name := range r.Header { // net/http's own error would not say that nothing was sent
		if strings.ContainsFunc(r.Header.Get(name), func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }) {
			return nil, &Error{Code: ErrBadRequest, Detail: "the header " + name + " would hold a control character"}
		}
	}
	if req.writes() {
		// With a body that it can rewind, or none, net/http resends a write that
		// has an idempotency key, and hides the attempt that is in doubt.
		r.Body, r.GetBody = io.NopCloser(bytes.NewReader(req.body)), nil
		if req.sendBy != nil { // only then, since net/http sends the head by itself unless it knows the body's type
			r.Body = io.NopCloser(timelyBody{r.Body, req.sendBy})
		}
	} else if req.stream != nil {
		r.Body, r.GetBody, r.ContentLength = io.NopCloser(req.stream), nil, -1
	}
	resp, err := c.opts.HTTPClient.Do(r)
	if err != nil {
		return nil, noAnswer{err}
	}
	if err := c.checkAnswer(req, resp); err != nil {
		resp.Body.Close()
		return nil, err
	}
	if session := resp.Header.Get("Depot-Session"); session != "" {
		keepSession(&c.session, began, session)
	}
	c.behind.Store(resp.Header.Get("Depot-Behind"))
	if req.copies != nil {
		*req.copies, _ = strconv.Atoi(resp.Header.Get("Depot-Copies"))
	}
	return resp, nil
}

func (c *Client) shouldRetry(ctx context.Context, err error) bool {
	if c.opts.NoRetry || ctx.Err() != nil || badHandshake(err) {
		return false
	}
	problem, answered := asType[*Error](err)
	if answered && problem.Code == ErrUnreachable { // a redirect, or a proxy's refusal of this very request, would only come again
		return problem.Status < 300 || problem.Status >= 500 || slices.Contains([]int{404, 408, 429}, problem.Status)
	}
	return !answered || problem.Status >= 500 && problem.Code != ErrUndecodable // which only a write can cure
}

// mayRenew reports whether asking for a token again could cure err.
func (c *Client) mayRenew(ctx context.Context, err error) bool {
	return c.opts.NewToken != nil && !c.opts.NoRetry && ctx.Err() == nil && errors.Is(err, ErrUnauthenticated)
}

// mayHaveLanded reports whether a write that failed with err could have been made.
func mayHaveLanded(err error) bool {
	if problem, ok := asType[*Error](err); ok {
		return problem.InDoubt || problem.Code == ErrUnreachable || problem.Status >= 500 && problem.Status != http.StatusServiceUnavailable
	}
	if op, ok := asType[*net.OpError](err); ok && (op.Op == "dial" || op.Op == "proxyconnect") {
		return false
	}
	return !badHandshake(err)
}

func badHandshake(err error) bool {
	_, untrusted := asType[*tls.CertificateVerificationError](err)
	return untrusted || errors.Is(err, http.ErrSchemeMismatch)
}

// backoff is jittered, so that clients refused together do not return together.
func backoff(failures int, err error) time.Duration {
	wait := min(firstBackoff<<min(failures, 16), maxBackoff)
	wait = wait/2 + mathrand.N(wait/2)
	if problem, ok := asType[*Error](err); ok {
		wait += problem.RetryAfter
	}
	return wait
}

// sleep reports whether it waited for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
