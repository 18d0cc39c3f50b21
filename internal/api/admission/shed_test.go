package admission

import (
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
