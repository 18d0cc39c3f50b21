package admission

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/budget"
)

// A mirror answers with a request's sender and, at most paths, its body.
type mirror struct{}

func (mirror) CountShed() {}

func (mirror) Identify(authorization string) (string, bool) { return authorization, true }

func (mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body []byte
	if r.URL.Path != "/unread" {
		body, _ = io.ReadAll(r.Body)
	}
	if r.URL.Path == "/slow" {
		time.Sleep(100 * time.Millisecond) // so that the next request, or the close, comes meanwhile
	}
	text := fmt.Sprint(r.Header.Get("Authorization"), " ", r.RemoteAddr, " ", r.Context().Err(), " ", string(body))
	if r.URL.Path != "/stream" {
		io.WriteString(w, text)
		return
	}
	stream := OpenStream(w, r)
	stream.Run(func() bool { io.WriteString(stream, text); return false })
}

// drawRequest returns one of any size and framing, and the body that its answer must repeat.
func drawRequest(dice *rand.Rand, sender, path string) (text, echo string) {
	size := func() int {
		return []int{0, 0, 0, 1, 1, dice.IntN(200), dice.IntN(200), dice.IntN(2 * shortHeadBytes)}[dice.IntN(8)]
	}
	body := strings.Repeat(sender[:1], size()*(1+dice.IntN(3)))
	version, framed := "1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
	switch kind := dice.IntN(16); {
	case kind == 0 && body != "":
		framed = fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	case kind == 1 && path != "/unread":
		framed = "Expect: 100-continue\r\n" + framed
	case kind == 2 && len(body) < 1000: // a longer answer would have no length, and so end the connection
		version, framed = "1.0", "Connection: keep-alive\r\n"+framed
	}
	if path != "/unread" {
		echo = body
	}
	return fmt.Sprintf("POST %s HTTP/%s\r\nHost: a\r\nAuthorization: %s\r\nPadding: %s\r\n%s", path, version, sender, strings.Repeat("x", size()), framed), echo
}

// pipeline sends some requests in pieces of any size. It checks their answers, but may leave before any.
func pipeline(dice *rand.Rand, c net.Conn, sender string) error {
	defer c.Close()
	var text string
	var wanted []string
	for left := 1 + dice.IntN(8); left > 0; left-- {
		path := map[int]string{0: "/slow", 1: "/unread", 2: "/unread", 3: "/unread"}[dice.IntN(30)]
		if left == 1 && dice.IntN(4) == 0 {
			path = "/stream"
		} else if path == "" {
			path = "/"
		}
		request, echo := drawRequest(dice, sender, path)
		text, wanted = text+request, append(wanted, fmt.Sprint(sender, " ", c.LocalAddr(), " <nil> ", echo))
	}
	piece := 1 + dice.IntN(len(text))
	go func() {
		for ; text != ""; text = text[min(piece, len(text)):] {
			io.WriteString(c, text[:min(piece, len(text))])
		}
	}()
	for answers := bufio.NewReader(c); len(wanted) > 0 && dice.IntN(20) > 0; {
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			return err
		} else if resp.StatusCode == http.StatusContinue {
			continue
		} else if got, err := io.ReadAll(resp.Body); string(got) != wanted[0] {
			return fmt.Errorf("got %s %.80q (%v), want %.80q", resp.Status, got, err, wanted[0])
		}
		wanted = wanted[1:]
	}
	return nil
}

func TestEachOfACrowdOnRealSocketsGetsItsOwnAnswers(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var logged strings.Builder
	server := Server{
		Handler: mirror{}, Scheduler: budget.NewScheduler(), TLS: certified.TLS, PlainOnLoopback: true,
		Connections: 1024, Lobby: 16, LargeHeaders: 1024, Logger: slog.New(slog.NewTextHandler(&logged, nil)),
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(ctx, ln) }()
	var clients sync.WaitGroup
	for client := range uint64(26) {
		clients.Go(func() {
			dice := rand.New(rand.NewPCG(client, 0))
			for visit := range 40 {
				c, err := net.Dial("tcp", ln.Addr().String())
				if err == nil {
					if client%3 == 0 {
						c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
					}
					err = pipeline(dice, c, fmt.Sprintf("%c%d", 'a'+client, visit))
				}
				if err != nil {
					t.Errorf("visit %d of client %d: %v", visit, client, err)
				}
			}
		})
	}
	clients.Wait()
	if stop(); <-stopped != nil || logged.Len() > 0 {
		t.Errorf("the server did not end cleanly: %s", &logged)
	}
}
