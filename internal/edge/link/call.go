package link

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/timegap"
)

const (
	// answerWait is how long a member may take to begin its answer. It waits 30 seconds for edits that it lacks.
	answerWait = 45 * time.Second
	// slowSilenceMax takes the place of wire.SilenceMax on a slow line, since TLS gives nothing until a record of 16
	// KiB is whole.
	slowSilenceMax = 75 * time.Second
	// uploadRateMin, in bytes a second, is the line on which a request is at first given time to arrive.
	uploadRateMin = 4 << 10
	// slownessMax is how many times longer a request is given once one has gone unanswered. It allows for 2 kbit/s.
	slownessMax = 16
	// quickBytes is the least that a push must have, for an answer in good time to show that the line is not slow.
	quickBytes = 256 << 10
	// probeWait is how long a member has to say that it is ready.
	probeWait = 5 * time.Second
)

var errSilent = errors.New("the member has fallen silent")

// ErrNoAnswer leaves out the cause, which the status gives with the link.
var ErrNoAnswer = errors.New("no parent is answering")

// A Refusal is a member's error answer.
type Refusal struct {
	Status int    `json:"-"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Code, r.Detail) }

// RefusalOf returns the zero refusal for an error that is none.
func RefusalOf(err error) Refusal {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return *r
	}
	return Refusal{}
}

// A caller makes the edge's requests, and counts their bytes. It follows no redirect, so the token goes only to a
// parent.
type caller struct {
	Calendar       timegap.Calendar
	transport      http.RoundTripper
	Sent, Received atomic.Uint64
	answerers      sync.Map // has the addresses that have answered some request
	// slow says that a large push has run out of time, and that none has been quick since.
	slow atomic.Bool
}

// Post returns the body of a successful answer, which must be closed.
func (c *caller) Post(
	ctx context.Context, address, path, token, contentType string, body []byte,
) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &answer{caller: c, ctx: ctx, cancel: cancel, body: http.NoBody}
	upload, began := time.Duration(len(body)/uploadRateMin)*time.Second, time.Now()
	large, usual := path == wire.PushPath && upload > 0, answerWait+upload
	if large && c.slow.Load() {
		upload *= slownessMax
	}
	a.timer = time.AfterFunc(answerWait+upload, func() { cancel(errSilent) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(address, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
	if path == wire.PullPath {
		request.Header.Set("Accept", wire.AcceptVouchers)
	}
	response, err := c.transport.RoundTrip(request)
	if late := time.Since(began) >= usual; large && (late || err == nil && len(body) >= quickBytes) {
		c.slow.Store(late)
	}
	if err != nil {
		return nil, errors.Join(a.why(err), a.Close())
	}
	c.Sent.Add(uint64(len(body)))
	c.answerers.Store(address, true)
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.Calendar.Hear(date)
	}
	if a.body = response.Body; response.StatusCode/100 == 2 {
		return a, nil
	}
	defer a.Close()
	return nil, readRefusal(response.StatusCode, a)
}

func readRefusal(status int, body io.Reader) *Refusal {
	r := &Refusal{Status: status, Detail: http.StatusText(status)}
	_ = json.NewDecoder(io.LimitReader(body, 16<<10)).Decode(r) // a proxy's error page leaves just the status
	return r
}

// probe passes a member that says that it is ready.
func (c *caller) probe(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(address, "/")+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it is not ready: /readyz says %s", response.Status)
	}
	return nil
}

// frozen reports whether a member lets a probe run out of time. A call to it would then take all of answerWait to fail.
func (c *caller) frozen(ctx context.Context, address string) bool {
	return errors.Is(c.probe(ctx, address), context.DeadlineExceeded)
}

// An answer is a body whose reads fail if it pauses for too long, as when a link has gone without a word.
type answer struct {
	caller *caller
	body   io.ReadCloser
	timer  *time.Timer
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (a *answer) Read(p []byte) (int, error) {
	if a.timer.Reset(wire.SilenceMax); a.caller.slow.Load() {
		a.timer.Reset(slowSilenceMax)
	}
	n, err := a.body.Read(p)
	a.timer.Stop()
	a.caller.Received.Add(uint64(n))
	return n, a.why(err)
}

// why replaces the error of a request that was given up with the reason for that.
func (a *answer) why(err error) error {
	if err != nil && a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return err
}

func (a *answer) Close() error {
	defer a.cancel(nil)
	a.timer.Stop()
	if idle, ok := a.caller.transport.(interface{ CloseIdleConnections() }); ok && context.Cause(a.ctx) == errSilent {
		idle.CloseIdleConnections() // which have probably gone the same way
	}
	return a.body.Close()
}
