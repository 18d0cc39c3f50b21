package admission

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestABacklogShedsReadsFirstAndKeepsTheirConnections(t *testing.T) {
	const write = "PUT /upload HTTP/1.1\r\nHost: a\r\nAuthorization: b\r\nContent-Length: 2\r\n\r\nok"
	withLobby(t, 4, func(t *testing.T, s *site) {
		v := s.crowd(1)[0]
		s.gathered.Store(0) // it has made one call already
		for _, c := range []struct {
			backlog     time.Duration
			read, write int
		}{{readBacklogMax, 200, 200}, {writeBacklogMax, 503, 200}, {time.Minute, 503, 503}, {0, 200, 200}} {
			s.backlog.Store(int64(c.backlog))
			read, write := v.ask(request("/", 0)).status(), v.ask(write).status()
			if stranger := v.ask(request("/?stranger", 0)).status(); read != c.read || write != c.write || stranger != 200 {
				t.Errorf("behind %v a read got %d, a write %d, and a probe %d", c.backlog, read, write, stranger)
			}
		}
		if n := s.unparsed.Load(); n != 2 {
			t.Errorf("%d calls were shed before the handler, and want the 2 reads", n)
		}
		if n := s.gathered.Load(); n != 9 {
			t.Errorf("%d answers could wait for others, and want the 9 that were no refusals", n)
		}
	})
}

// The body is itself a request, which must never be answered.
func TestOnlyARequestThatIsSurelyItsHeadIsShedUnparsed(t *testing.T) {
	const body = "GET /large HTTP/1.1\r\nHost: a\r\n\r\n"
	for _, rest := range []string{
		"content-length: 32\r\n\r\n" + body,
		"Transfer-Encoding: chunked\r\n\r\n20\r\n" + body + "\r\n0\r\n\r\n",
		"Content-Length : 32\r\n\r\n" + body,
		"Origin: https://tablet.example\r\n\r\n",
		"Connection: close\r\n\r\n",
	} {
		withLobby(t, 4, func(t *testing.T, s *site) {
			s.backlog.Store(int64(time.Minute))
			v := s.send(strings.TrimSuffix(request("/", 0), "\r\n") + rest)
			if got := v.status(); got == 200 || s.unparsed.Load() != 0 {
				t.Errorf("%q got %d, and %d calls were shed before the handler", rest, got, s.unparsed.Load())
			}
		})
	}
}

func TestOnlyAClientThatCallsAgainAtOnceWaitsForItsRefusal(t *testing.T) {
	withLobby(t, 4, func(t *testing.T, s *site) {
		v := s.crowd(1)[0]
		for i, c := range []struct {
			pause, backlog time.Duration
			status         int
			wait           time.Duration
		}{
			{0, time.Minute, 503, 0},
			{0, time.Minute, 503, refusalGap},
			{refusalGap / 5, time.Minute, 503, refusalGap * 4 / 5},
			{0, 0, 200, 0},
			{refusalGap, time.Minute, 503, 0},
		} {
			time.Sleep(c.pause)
			s.backlog.Store(int64(c.backlog))
			began := time.Now()
			if status := v.ask(request("/", 0)).status(); status != c.status || time.Since(began) != c.wait {
				t.Errorf("call %d got %d after %v, and want %d after %v", i, status, time.Since(began), c.status, c.wait)
			}
		}
		if n := s.refused.Load(); n != 4 {
			t.Errorf("the scheduler was told of %d refusals, and want 4", n)
		}
	})
}

// A longQueue gives a call its turn when the test says, and tells it that it has waited long.
type longQueue struct {
	*site
	turns chan struct{}
}

func (q longQueue) Begin(string, bool) time.Duration {
	<-q.turns
	return leavingTime
}

func TestACallWhoseClientLeftWhileItWaitedIsNotMade(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says that a client has left before its bytes have been read")
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t}
	q, accepted := longQueue{s, make(chan struct{})}, make(chan net.Conn, 1)
	go Server{Handler: s, Scheduler: q, Connections: 4, Logger: slog.New(slog.DiscardHandler)}.Serve(t.Context(), showing{ln, accepted})
	for leaves, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		client, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		io.WriteString(client, "PUT /upload HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nok")
		if served := <-accepted; leaves {
			client.(*net.TCPConn).CloseWrite() // so that it can still show the answer
			for giveUp := time.Now().Add(time.Minute); !hasLeft(served) && time.Now().Before(giveUp); {
				time.Sleep(time.Millisecond)
			}
		}
		q.turns <- struct{}{}
		if answer, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || answer.StatusCode != want {
			t.Errorf("a client that leaves (%t) got %v and %v, and want %d", leaves, answer, err, want)
		}
	}
}

// A showing listener shows a test each connection that it accepts.
type showing struct {
	net.Listener
	accepted chan<- net.Conn
}

func (l showing) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- c
	}
	return c, err
}
