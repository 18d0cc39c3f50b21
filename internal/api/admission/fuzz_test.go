package admission

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"
)

// A recital is a client that sends its text, and listens to nothing.
type recital struct {
	net.Conn
	text   io.Reader
	closed context.CancelFunc
}

func (r recital) Read(p []byte) (int, error)  { return r.text.Read(p) }
func (r recital) Write(p []byte) (int, error) { return len(p), nil }
func (r recital) Close() error                { r.closed(); return nil }

// forBearers is a handler that knows one token.
type forBearers struct{ http.Handler }

func (forBearers) CountShed() {}

func (forBearers) Identify(authorization string) (string, bool) {
	return "", authorization == "Bearer a"
}

// heard returns the requests that a server finds in text.
func heard(text string, serve func(net.Listener, http.Handler)) (requests []string) {
	open, closed := context.WithCancel(context.Background())
	unused, _ := net.Pipe()
	defer unused.Close()
	ln := &pipes{conns: make(chan net.Conn, 1), closed: make(chan struct{})}
	defer ln.Close()
	ln.conns <- recital{unused, strings.NewReader(text), closed}
	go serve(ln, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header["Pragma"] != nil { // for which net/http makes up a header
			delete(r.Header, "Cache-Control")
		}
		request := fmt.Sprintf("%s %q %q %d %q", r.Method, r.URL.Path, r.URL.RawQuery, r.ContentLength, r.Header)
		if r.URL.Path == "/echo" {
			body, err := io.ReadAll(r.Body)
			request += fmt.Sprintf(" %q whole=%v", body, err == nil)
		}
		requests = append(requests, request)
	}))
	<-open.Done()
	return requests
}

// Either server may give up first, but they must never part the bytes differently.
func FuzzWhereRequestsEnd(f *testing.F) {
	const head, chunked = " HTTP/1.1\r\nHost: a\r\n", "Transfer-Encoding: chunked\r\n"
	const bearer = "Authorization: Bearer a\r\n"
	for _, text := range []string{
		"PUT /" + head + "Content-Length: 3\r\n\r\nabc",
		"PUT /" + head + chunked + "Content-Length: 2\r\n\r\n1\r\nx\r\n0\r\n\r\n",
		"PUT /echo" + head + chunked + "Trailer: A\r\n\r\n1;x=y\r\nx\r\n0\r\nA: 1\r\n\r\n",
		"PUT /echo" + head + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nx",
		"POST /echo HTTP/1.0\r\nConnection: keep-alive\r\n" + chunked + "\r\n",
		"HEAD /" + head + "A: b\r\n c\r\n\r\n",
		"PUT /echo" + head + bearer + "Content-Length: 3\r\n\r\nabc",
		"PUT /echo" + head + bearer + chunked + "\r\n1\r\nx\r\n0\r\n\r\n",
		"GET /" + head + bearer + "authorization: Bearer b\r\n\r\n",
		"GET /" + head + "Authorization:\n" + bearer + "\r\n",
		"GET /" + head + "A: b\r\n" + bearer + " c\r\n\r\n",
		"GET / HTTP/1.0\n" + bearer + "\n",
		"GET /a%2Fb?c=d" + head + "A: \tb \r\na:\r\nPragma: no-cache\r\n\r\n",
		"PUT /echo" + head + "Content-Length: 1\r\nContent-Length: 1\r\n\r\nx",
		"GET /" + head + "A: " + strings.Repeat("x", shortHeadBytes) + "\r\n\r\n",
		bearer + "GET /" + head + "\r\n",
	} {
		f.Add(text + "GET /next" + head + "\r\n")
	}
	f.Fuzz(func(t *testing.T, text string) {
		var logged strings.Builder
		got := heard(text, func(ln net.Listener, h http.Handler) {
			Server{Handler: forBearers{h}, Connections: 1, LargeHeaders: 1, Logger: slog.New(slog.NewTextHandler(&logged, nil))}.Serve(t.Context(), ln)
		})
		want := heard(text, func(ln net.Listener, h http.Handler) {
			(&http.Server{Handler: h, DisableGeneralOptionsHandler: true}).Serve(ln)
		})
		if both := min(len(got), len(want)); !slices.Equal(got[:both], want[:both]) || logged.Len() > 0 {
			t.Errorf("got  %q\nwant %q\n%s", got, want, &logged)
		}
	})
}

func FuzzHasControl(f *testing.F) {
	for b := range 256 {
		f.Add("0123456789" + string([]byte{byte(b)}) + "0123456789")
	}
	f.Fuzz(func(t *testing.T, value string) {
		if hasControl(value) == httpguts.ValidHeaderFieldValue(value) {
			t.Errorf("hasControl(%q) = %v", value, hasControl(value))
		}
	})
}

// The other fuzz test lets either server give up first. This one lets only ours.
func FuzzNoHeadIsTakenThatNetHTTPRefuses(f *testing.F) {
	f.Add("PUT /a?b HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nConnection: close\r\n\r\n")
	f.Add("PUT http://b/ HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n")
	f.Add("GET / HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		var ours parsedRequest
		ours.reset()
		length, _ := new(headScanner).scan([]byte(text))
		if length == 0 || ours.parse(head(text[:length])) != nil {
			return
		}
		theirs, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text[:length])))
		if err != nil && !strings.Contains(err.Error(), "trailer") { // we ignore the names that are announced
			t.Fatal(err)
		} else if err == nil && (ours.ContentLength != theirs.ContentLength || theirs.Close && !ours.Close) {
			t.Errorf("got %+v\nwant %+v", ours.Request, theirs)
		}
	})
}
