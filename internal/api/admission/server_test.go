package admission

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on fake time, over pipes that buffer nothing.

type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error   { p.once.Do(func() { close(p.closed) }); return nil }
func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

type site struct {
	t       *testing.T
	pipes   *pipes
	proceed chan struct{} // lets /busy answer
	stop    context.CancelFunc
	stopped chan struct{}

	abandoned atomic.Int32 // calls of /patient
	unparsed  atomic.Int32 // calls that were shed before the handler
	refused   atomic.Int32 // calls that the scheduler was told were shed
	gathered  atomic.Int32 // answers that were offered to the scheduler
	backlog   atomic.Int64
}

const largeAnswer = 16 * Piece

func (s *site) CountShed() { s.unparsed.Add(1) }

func (s *site) Begin(string, bool) time.Duration { return 0 }

func (s *site) Refuse() { s.refused.Add(1) }

func (s *site) Gather() { s.gathered.Add(1) }

func (s *site) Backlog(string) time.Duration { return time.Duration(s.backlog.Load()) }

func (s *site) Identify(authorization string) (string, bool) { return "", authorization != "stranger" }

// forStrangers is a handler that knows no client.
type forStrangers struct{ http.Handler }

func (forStrangers) CountShed() {}

func (forStrangers) Identify(string) (string, bool) { return "", false }

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case Shed(r):
		w.WriteHeader(http.StatusServiceUnavailable)
	case OverLimit(r):
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.URL.Path == "/busy":
		select {
		case <-s.proceed:
		case <-r.Context().Done():
		}
	case r.URL.Path == "/echo":
		echo(w, r)
	case r.URL.Path == "/large":
		w.Write(make([]byte, largeAnswer))
	case r.URL.Path == "/stream":
		ctx, cancel := UntilStop(r)
		defer cancel()
		<-ctx.Done()
	case r.URL.Path == "/steps":
		stream := OpenStream(w, r)
		stream.Run(func() (more bool) {
			select {
			case _, more = <-s.proceed:
				io.WriteString(stream, "step")
			case <-stream.Context().Done():
				s.abandoned.Add(1)
			}
			return more
		})
	case r.URL.Path == "/patient":
		select {
		case <-s.proceed:
		case <-r.Context().Done():
			s.abandoned.Add(1)
		}
	case r.URL.Path == "/push":
		AllowSlowLine(r)
		r.URL.Path = "/upload"
		s.ServeHTTP(w, r)
	case r.URL.Path == "/late":
		time.Sleep(Stall / 2)
		fallthrough
	case r.URL.Path == "/upload":
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
	}
}

func withSite(t *testing.T, story func(*testing.T, *site)) { withLobby(t, 0, story) }

func withLobby(t *testing.T, lobby int, story func(*testing.T, *site)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		s := &site{t: t, proceed: make(chan struct{}), stop: stop, stopped: make(chan struct{})}
		s.pipes = &pipes{conns: make(chan net.Conn, 64), closed: make(chan struct{})}
		go func() {
			defer close(s.stopped)
			server := Server{Handler: s, Scheduler: s, Shed: []byte("{}"), Connections: 4, Lobby: lobby, LargeHeaders: 1, Logger: slog.New(slog.DiscardHandler)}
			if err := server.Serve(ctx, s.pipes); err != nil {
				t.Error(err)
			}
		}()
		story(t, s)
		stop()
		<-s.stopped
		time.Sleep(time.Second) // some closes linger
	})
}

type visitor struct {
	net.Conn
	answers *bufio.Reader
	sent    chan struct{}
}

// send connects, and returns once the server has done all it will with text.
func (s *site) send(text string) *visitor {
	near, far := net.Pipe()
	s.t.Cleanup(func() { near.Close() })
	s.pipes.conns <- far
	v := &visitor{near, bufio.NewReader(near), make(chan struct{})}
	go func() {
		if _, err := io.WriteString(near, text); err == nil {
			close(v.sent)
		}
	}()
	synctest.Wait()
	return v
}

func request(path string, padding int) string {
	_, sender, _ := strings.Cut(path, "?")
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: a\r\nauthorization: %s\r\nPadding: %s\r\n\r\n", path, sender, strings.Repeat("x", padding))
}

// status returns 0 if the connection was closed with no whole answer.
func (v *visitor) status() int {
	resp, err := http.ReadResponse(v.answers, nil)
	if err != nil {
		return 0
	}
	if _, err := io.ReadAll(resp.Body); err != nil {
		return 0
	}
	return resp.StatusCode
}

// keepAsking follows each answer with a stranger's request.
func (v *visitor) keepAsking() {
	for v.status() == 200 {
		time.Sleep(quietEnough / 3)
		io.WriteString(v, request("/?stranger", 0))
	}
}

func (v *visitor) wasRead() bool {
	synctest.Wait()
	select {
	case <-v.sent:
		return true
	default:
		return false
	}
}

func (v *visitor) isClosed() bool {
	synctest.Wait()
	return v.SetDeadline(time.Time{}) != nil
}

func TestAClientThatStallsIsClosed(t *testing.T) {
	for name, text := range map[string]string{
		"in its headers": "GET / HTTP/1.1\r\nHost",
		"in its body":    "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nhalf",
		"in the answer":  request("/large", 0),
	} {
		withSite(t, func(t *testing.T, s *site) {
			v := s.send(text)
			time.Sleep(Stall - time.Second)
			if v.isClosed() {
				t.Errorf("a client that stalled %s was closed early", name)
			}
			time.Sleep(2 * Stall)
			if !v.isClosed() {
				t.Errorf("a client that stalled %s is still connected", name)
			}
		})
	}
}

func TestASlowClientThatKeepsMovingIsServed(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		v := s.send(request("/large", 0))
		for got := 0; got < largeAnswer; got += Piece {
			time.Sleep(Stall / 2)
			if _, err := io.CopyN(io.Discard, v, Piece); err != nil {
				t.Fatalf("cut off after %d bytes: %v", got, err)
			}
		}
	})
}

func TestAnUploadMustKeepMoving(t *testing.T) { wantUploadsPaced(t, "/upload", Stall) }

func TestAnUploadThatMayBeSlowMustStillKeepMoving(t *testing.T) {
	wantUploadsPaced(t, "/push", SlowStall)
}

func wantUploadsPaced(t *testing.T, path string, stall time.Duration) {
	for pieceTakes, want := range map[time.Duration]int{stall * 2 / 3: 200, stall * 4 / 3: 400} {
		withSite(t, func(t *testing.T, s *site) {
			v := s.send(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", path, 4*Piece))
			go func() {
				for err := error(nil); err == nil; _, err = v.Write(make([]byte, Piece/8)) {
					time.Sleep(pieceTakes / 8)
				}
			}()
			if got := v.status(); got != want {
				t.Errorf("at %s a piece, the upload got %d, want %d", pieceTakes, got, want)
			}
			v.Close()
			time.Sleep(stall)
		})
	}
}

func TestABodyThatIsReadAfterALongCallMustStillCome(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		v := s.send("PUT /late HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
		v.SetReadDeadline(time.Now().Add(2 * Stall))
		if said, err := io.ReadAll(v); err != nil {
			t.Errorf("after %q, the connection is still held: %v", said, err)
		}
	})
}

func TestAnIdleConnectionIsKeptForAWhile(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		v := s.send(request("/", 0))
		v.status()
		if time.Sleep(idleLimit - time.Second); v.isClosed() {
			t.Error("it was closed early")
		}
		if time.Sleep(2 * time.Second); !v.isClosed() {
			t.Error("it is still open")
		}
	})
}

func TestALongCallEndsOnlyIfItsClientLeaves(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		stays, leaves := s.send(request("/patient", 0)), s.send(request("/patient", 0))
		time.Sleep(2 * idleLimit)
		leaves.Close()
		if synctest.Wait(); s.abandoned.Load() != 1 {
			t.Errorf("%d calls ended, want 1", s.abandoned.Load())
		}
		close(s.proceed)
		first := stays.status()
		go io.WriteString(stays, request("/", 0))
		if second := stays.status(); first != 200 || second != 200 {
			t.Errorf("the client that stayed got %d and then %d", first, second)
		}
	})
}

func TestAStopCutsOffWhatOutlastsItsGrace(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		idle, stuck := s.send(""), s.send(request("/busy", 0))
		if s.stop(); !idle.isClosed() || stuck.isClosed() {
			t.Errorf("closed at once: idle %v, stuck %v; want only the idle", idle.isClosed(), stuck.isClosed())
		}
		if time.Sleep(grace); !stuck.isClosed() {
			t.Error("the stuck call is still connected")
		}
	})
}

func TestSilentConnectionsGiveWayToANewcomer(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		busy, oldest := s.send(request("/busy", 0)), s.send("")
		younger := s.send("GET / HT")
		s.send("")
		time.Sleep(quietEnough)
		if got := s.send(request("/", 0)).status(); got != 200 {
			t.Errorf("the newcomer got %d", got)
		}
		if !oldest.isClosed() || younger.isClosed() || busy.isClosed() {
			t.Errorf("closed: oldest %v, younger %v, busy %v; want only the oldest", oldest.isClosed(), younger.isClosed(), busy.isClosed())
		}
	})
}

func TestStrangersGiveWayToANewcomerWhateverTheyDo(t *testing.T) {
	for name, occupy := range map[string]func(*site){
		"withhold a body": func(s *site) {
			s.send("GET / HTTP/1.1\r\nHost: a\r\nAuthorization: stranger\r\nContent-Length: 9\r\n\r\n")
		},
		"take no answer":                         func(s *site) { s.send(request("/large?stranger", 0)) },
		"keep asking":                            func(s *site) { go s.send(request("/?stranger", 0)).keepAsking() },
		"keep asking, having once shown a token": func(s *site) { go s.send(request("/", 0)).keepAsking() },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s *site) {
				client := s.send(request("/busy", 0))
				for range 3 {
					occupy(s)
				}
				time.Sleep(quietEnough)
				if got := s.send(request("/", 0)).status(); got != 200 || client.isClosed() {
					t.Errorf("a newcomer got %d; a busy client was closed: %v", got, client.isClosed())
				}
			})
		})
	}
}

func TestWhenAllAreBusyANewcomerIsRefusedAndTheNextWaits(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		for range 4 {
			go s.send(request("/busy", 0)).status()
		}
		refused, waiting := s.send(request("/", 0)), s.send(request("/", 0))
		if waiting.wasRead() {
			t.Error("the server read from more connections than its limit")
		}
		if a, b := refused.status(), waiting.status(); a != 503 || b != 503 {
			t.Errorf("the newcomers got %d and %d, want 503", a, b)
		}
		close(s.proceed)
		time.Sleep(2 * quietEnough)
		if got := s.send(request("/", 0)).status(); got != 200 {
			t.Errorf("after the rush a newcomer got %d", got)
		}
	})
}

func TestLargeHeadersTakeTurns(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		first, second := s.send(request("/busy", 500<<10)), s.send(request("/", 500<<10))
		if !first.wasRead() || second.wasRead() {
			t.Errorf("read: first %v, second %v; want only the first", first.wasRead(), second.wasRead())
		}
		if got := s.send(request("/", 8<<10)).status(); got != 200 {
			t.Errorf("a usual request got %d meanwhile", got)
		}
		close(s.proceed)
		if a, b := first.status(), second.status(); a != 200 || b != 200 {
			t.Errorf("got %d and %d, want 200", a, b)
		}
		if got := s.send(request("/", 2*HeaderBytesMax)).status(); got != 431 {
			t.Errorf("headers over the limit got %d, want 431", got)
		}
	})
}

// A line of four bytes costs a header map a hundred, so a bound on bytes alone bounds too little.
func TestHeadersAreBoundedInLinesToo(t *testing.T) {
	lines := func(n int) string { return "GET / HTTP/1.1\r\nHost: a\r\n" + strings.Repeat("a:\n", n-1) + "\r\n" }
	withSite(t, func(t *testing.T, s *site) {
		withBody := "PUT /upload HTTP/1.1\r\nHost: a\r\nContent-Length: 999\r\n\r\n" + strings.Repeat("\n", 999)
		// All in one piece, so that the later requests are read ahead with the first.
		v := s.send(lines(headerLinesMax) + withBody + lines(headerLinesMax) + lines(2*headerLinesMax))
		for i, want := range []int{200, 200, 200, 400} {
			if got := v.status(); got != want {
				t.Errorf("request %d got %d, want %d", i, got, want)
			}
		}
	})
}

// Announced names cost nothing, since the server keeps no trailer.
func TestATrailerIsBoundedAsAShortHeadIs(t *testing.T) {
	head := "PUT /upload HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\nTrailer: " + strings.Repeat("a,", 3700)
	for trailer, want := range map[string]int{
		"": 200,
		strings.Repeat("a: 1\r\n", headerLinesMax):           200,
		strings.Repeat("a: 1\r\n", 2*headerLinesMax):         400,
		"a: " + strings.Repeat("1", shortHeadBytes) + "\r\n": 400,
		"a: 1\n":             400,
		"GET / HTTP/1.1\r\n": 400,
	} {
		withSite(t, func(t *testing.T, s *site) {
			if got := s.send(head + "\r\n\r\n0\r\n" + trailer + "\r\n").status(); got != want {
				t.Errorf("%.30q got %d, want %d", trailer, got, want)
			}
		})
	}
}

func TestAStopEndsStreamsAndLetsAnswersFinish(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		stream, busy := s.send(request("/stream", 0)), s.send(request("/busy", 0))
		time.Sleep(10 * Stall)
		s.stop()
		if got := stream.status(); got != 200 || busy.isClosed() {
			t.Errorf("the stream got %d; the other was closed: %v", got, busy.isClosed())
		}
		close(s.proceed)
		if got := busy.status(); got != 200 {
			t.Errorf("the answer in progress got %d", got)
		}
	})
}

func TestAGateQueuesAFewForAShortWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, queued := NewGate(2, 1), make(chan bool)
		enter := func() { queued <- gate.Enter(t.Context(), 1) }
		gate.Enter(t.Context(), 2)
		go enter()
		synctest.Wait()
		if start := time.Now(); gate.Enter(t.Context(), 1) || time.Since(start) > 0 {
			t.Error("a caller beyond the queue was not refused at once")
		}
		if <-queued {
			t.Error("a caller got into a full gate")
		}
		go enter()
		synctest.Wait()
		gate.Leave(2)
		if !<-queued {
			t.Error("a queued caller was refused when there was room")
		}
	})
}
