package edges

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
)

// lineDelay is how long a request takes to arrive.
const lineDelay = 5 * time.Millisecond

const unlimited = math.MaxInt

// A server is one life of a member or an edge. The zero server is down.
type server struct {
	handler http.Handler
	alive   func() bool
}

// A Line is an http.RoundTripper from one caller to servers in the same process.
type Line struct {
	// Sent and Received count the bytes of bodies.
	Sent, Received atomic.Int64

	world *World
	find  func(host string) server

	refused atomic.Value // a path
	rate    atomic.Int64 // in bytes a second; zero for no limit
	limit   atomic.Pointer[bodyLimit]

	mu      sync.Mutex
	cut     map[string]bool // by host
	cuts    map[string]int  // how often each has been cut
	budget  map[string]int  // by path, the bytes after which its next answer is broken off
	missing atomic.Value    // a host and a path
	frozen  atomic.Value    // a host
	date    atomic.Pointer[time.Time]

	uplink   int64 // in bytes a second; zero for no limit
	busyTill time.Time
}

// SetDate has every answer give a date.
func (l *Line) SetDate(date time.Time) { l.date.Store(&date) }

// Freeze is SetCut for a host that still accepts connections, as a stopped process does.
func (l *Line) Freeze(host string) {
	l.frozen.Store(host)
	l.SetCut(host, true)
}

// SetMissing makes a host answer 404 to a path, as a proxy may.
func (l *Line) SetMissing(host, path string) { l.missing.Store(host + path) }

// SetCut makes a black hole of the way to a host, or ends that. The calls in progress are never heard of again.
func (l *Line) SetCut(host string, cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cut == nil {
		l.cut, l.cuts = map[string]bool{}, map[string]int{}
	}
	if l.cut[host] = cut; cut {
		l.cuts[host]++
	}
}

// BreakNext resets the connection of the next call of a path that succeeds, once its answer has had some bytes.
func (l *Line) BreakNext(path string, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.budget == nil {
		l.budget = map[string]int{}
	}
	l.budget[path] = bytes
}

// Refuse keeps every call of one path from arriving, until it is given another.
func (l *Line) Refuse(path string) { l.refused.Store(path) }

// SetRate gives each call so many bytes a second.
func (l *Line) SetRate(bytes int64) { l.rate.Store(bytes) }

// SetUplink has all that the caller sends wait in one queue, which so many bytes leave each second.
func (l *Line) SetUplink(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uplink = bytes
}

// queueForUplink returns how long it will be until some bytes have left.
func (l *Line) queueForUplink(bytes int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.uplink == 0 {
		return 0
	}
	wait := max(time.Until(l.busyTill), 0) + time.Duration(max(bytes, 0))*time.Second/time.Duration(l.uplink)
	l.busyTill = time.Now().Add(wait)
	return wait
}

// crossing returns how long some bytes take.
func (l *Line) crossing(bytes int64) time.Duration {
	if rate := l.rate.Load(); rate > 0 {
		return time.Duration(bytes) * time.Second / time.Duration(rate)
	}
	return 0
}

type bodyLimit struct {
	bytes  int64
	status int
}

// SetBodyLimit answers any longer request with a status, as a proxy would, or breaks its connection if that is zero.
func (l *Line) SetBodyLimit(bytes int64, status int) { l.limit.Store(&bodyLimit{bytes, status}) }

func (l *Line) state(host string) (cut bool, cuts int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cut[host], l.cuts[host]
}

func (l *Line) takeBudget(path string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes, limited := l.budget[path]
	if delete(l.budget, path); !limited {
		return unlimited
	}
	return bytes
}

// RoundTrip implements http.RoundTripper.
func (l *Line) RoundTrip(r *http.Request) (*http.Response, error) {
	if !signal.Sleep(r.Context(), lineDelay+l.crossing(r.ContentLength)+l.queueForUplink(r.ContentLength)) {
		return nil, r.Context().Err()
	} else if limit := l.limit.Load(); limit != nil && r.ContentLength > limit.bytes {
		if limit.status == 0 {
			return nil, syscall.ECONNRESET
		}
		return &http.Response{StatusCode: limit.status, Body: http.NoBody}, nil
	}
	if l.frozen.Load() == r.URL.Host {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	cut, cuts := l.state(r.URL.Host)
	to := l.find(r.URL.Host)
	if cut || l.refused.Load() == r.URL.Path || to.handler == nil {
		return nil, syscall.ECONNREFUSED
	} else if l.missing.Load() == r.URL.Host+r.URL.Path {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	sent, err := io.ReadAll(cmp.Or[io.Reader](r.Body, http.NoBody))
	if err != nil { // as from net/http, the caller gets its own body's error, and no answer
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	body, pipe := io.Pipe()
	a := &answer{header: http.Header{}, pipe: pipe, began: make(chan *http.Response, 1), budget: unlimited, takeBudget: func() int { return l.takeBudget(r.URL.Path) }, alive: to.alive, end: cancel}
	a.silenced = func() bool {
		_, now := l.state(r.URL.Host)
		return now != cuts
	}
	if r.Header.Get("Upgrade") != "" {
		a.duplex = newDuplex(l, a.silenced, to.alive)
	}
	hangUp := func() {
		body.CloseWithError(context.Canceled)
		cancel()
	}
	stop := context.AfterFunc(r.Context(), hangUp)
	l.world.calls.Go(func() { a.serve(to.handler, incoming(ctx, r, sent)) })
	l.Sent.Add(max(r.ContentLength, 0))
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case response := <-a.began:
		if response == nil {
			return nil, syscall.ECONNRESET
		} else if date := l.date.Load(); date != nil {
			response.Header.Set("Date", date.UTC().Format(http.TimeFormat))
		}
		response.Request, response.Body = r, &countedBody{body, l, func() { stop(); hangUp() }}
		if response.StatusCode == http.StatusSwitchingProtocols && stop() { // as in net/http, it outlasts the request's context
			response.Body = &a.duplex.caller
		}
		return response, nil
	}
}

// incoming returns a request as a server gets it.
func incoming(ctx context.Context, r *http.Request, body []byte) *http.Request {
	r = r.Clone(ctx)
	if r.Body = http.NoBody; len(body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	return r
}

type countedBody struct {
	io.Reader
	line   *Line
	hangUp func()
}

func (b *countedBody) Read(p []byte) (int, error) {
	const recordBytes = 16 << 10 // what TLS gives at once
	if b.line.rate.Load() > 0 {
		p = p[:min(len(p), recordBytes)]
	}
	n, err := b.Reader.Read(p)
	time.Sleep(b.line.crossing(int64(n)))
	b.line.Received.Add(int64(n))
	return n, err
}

func (b *countedBody) Close() error {
	b.hangUp()
	return nil
}

// An answer is the http.ResponseWriter of one call.
type answer struct {
	header          http.Header
	pipe            *io.PipeWriter
	duplex          *duplex             // nil unless the request asks for an upgrade
	began           chan *http.Response // is given nil if the connection is reset first
	begun           bool
	budget          int // the bytes after which it is broken off
	takeBudget      func() int
	alive, silenced func() bool
	end             context.CancelFunc
}

func (a *answer) serve(handler http.Handler, r *http.Request) {
	defer func() {
		aborted := recover()
		if aborted != nil && aborted != http.ErrAbortHandler {
			panic(aborted)
		}
		switch a.WriteHeader(http.StatusOK); {
		case a.silenced():
		case aborted != nil || !a.alive() || a.budget <= 0:
			a.pipe.CloseWithError(syscall.ECONNRESET)
		default:
			a.pipe.Close()
		}
		a.end()
	}()
	handler.ServeHTTP(a, r)
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) {
	if !a.begun && status == http.StatusOK {
		a.budget = a.takeBudget()
	}
	switch {
	case a.begun || a.silenced():
	case !a.alive() || a.budget <= 0:
		a.began <- nil
	default:
		a.began <- &http.Response{StatusCode: status, Status: http.StatusText(status), Header: a.header.Clone(), ContentLength: -1}
	}
	a.begun = true
}

func (a *answer) Write(p []byte) (n int, err error) {
	if a.WriteHeader(http.StatusOK); a.alive() && !a.silenced() && a.budget > 0 && len(p) > 0 {
		n, err = a.pipe.Write(p[:min(len(p), a.budget)])
	}
	if a.budget -= n; n < len(p) {
		a.end()
		return n, syscall.EPIPE
	}
	return n, err
}

func (a *answer) Flush() { a.WriteHeader(http.StatusOK) }
