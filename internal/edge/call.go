package edge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/timegap"
)

const (
	// answerWait is how long a member may take to begin its answer. It waits 30 seconds for edits that it lacks.
	answerWait = 45 * time.Second
	// silenceMax is how long an answer may pause. A pull's has a frame every 5 seconds.
	silenceMax = 15 * time.Second
	// uploadRateMin, in bytes a second, is the slowest line on which a request is given time to arrive.
	uploadRateMin = 4 << 10
	// probeWait is how long a member has to say that it is ready.
	probeWait = 5 * time.Second
)

var errSilent = errors.New("the member has fallen silent")

// A refusal is a member's error answer.
type refusal struct {
	Status int    `json:"-"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (r *refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Code, r.Detail) }

// refusalOf returns the zero refusal for an error that is none.
func refusalOf(err error) refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return *r
	}
	return refusal{}
}

// A caller makes the edge's requests, and counts their bytes. It follows no redirect, so the token goes only to a parent.
type caller struct {
	calendar       timegap.Calendar
	transport      http.RoundTripper
	sent, received atomic.Uint64
}

// post returns the body of a successful answer, which must be closed.
func (c *caller) post(ctx context.Context, address, path, token, contentType string, body []byte) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &answer{caller: c, ctx: ctx, cancel: cancel, body: http.NoBody}
	a.timer = time.AfterFunc(answerWait+time.Duration(len(body)/uploadRateMin)*time.Second, func() { cancel(errSilent) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(address, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, errors.Join(a.why(err), a.Close())
	}
	c.sent.Add(uint64(len(body)))
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.calendar.Hear(date)
	}
	if a.body = response.Body; response.StatusCode/100 == 2 {
		return a, nil
	}
	defer a.Close()
	r := &refusal{Status: response.StatusCode, Detail: http.StatusText(response.StatusCode)}
	_ = json.NewDecoder(io.LimitReader(a, 16<<10)).Decode(r) // a proxy's error page leaves just the status
	return nil, r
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

// An answer is a body whose reads fail if it pauses for too long, as when a link has gone without a word.
type answer struct {
	caller *caller
	body   io.ReadCloser
	timer  *time.Timer
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (a *answer) Read(p []byte) (int, error) {
	a.timer.Reset(silenceMax)
	n, err := a.body.Read(p)
	a.timer.Stop()
	a.caller.received.Add(uint64(n))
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
	return a.body.Close()
}
