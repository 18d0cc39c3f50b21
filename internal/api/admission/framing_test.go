package admission

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// answers has a path for each way in which a handler can treat a request.
func answers(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	switch r.URL.Path {
	case "/echo":
		body, err := io.ReadAll(r.Body)
		if err != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
		w.Write(body)
	case "/long":
		for i := range 1000 {
			fmt.Fprintln(w, "line", i)
		}
	case "/flushed":
		io.WriteString(w, "one")
		http.NewResponseController(w).Flush()
		w.Write(nil)
		io.WriteString(w, "two")
	case "/stated", "/short":
		w.Header().Set("Content-Length", "6")
		io.WriteString(w, r.URL.Path[1:])
	case "/unchanged":
		w.WriteHeader(http.StatusNotModified)
		io.WriteString(w, "never sent")
	case "/last":
		w.Header().Set("Connection", "close")
	case "/aborted":
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	default:
		w.Header().Set("Path", r.URL.Path)
		io.WriteString(w, r.URL.Path)
	}
}

// serve returns the address of a real socket that answers.
func serve(t *testing.T, secure *tls.Config) string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	server := Server{Handler: forStrangers{http.HandlerFunc(answers)}, TLS: secure, Connections: 64, LargeHeaders: 1, Logger: slog.New(slog.DiscardHandler)}
	go func() { stopped <- server.Serve(ctx, ln) }()
	t.Cleanup(func() {
		if stop(); <-stopped != nil {
			t.Error("the server did not stop cleanly")
		}
	})
	return ln.Addr().String()
}

// converse sends text and then one more request, and describes every answer.
func converse(t *testing.T, address, text string) (said []string) {
	c, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	go func() {
		io.WriteString(c, text+"GET /next HTTP/1.1\r\nHost: a\r\n\r\n")
		c.(*net.TCPConn).CloseWrite()
	}()
	method, _, _ := strings.Cut(text, " ")
	for in := bufio.NewReader(c); ; method = "GET" {
		resp, err := http.ReadResponse(in, &http.Request{Method: method})
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the connection was never closed")
		}
		if err != nil {
			return said
		}
		body, err := io.ReadAll(resp.Body)
		if resp.StatusCode >= 400 {
			said = append(said, resp.Status[:3]) // the words are each server's own
			continue
		}
		said = append(said, fmt.Sprintf("%d path=%q chunked=%v close=%v whole=%v dated=%v %q", resp.StatusCode, resp.Header.Get("Path"),
			resp.TransferEncoding, resp.Close, err == nil, resp.Header.Get("Date") != "", body))
	}
}

func TestEveryExchangeIsFramedAsNetHTTPWould(t *testing.T) {
	const (
		head     = " HTTP/1.1\r\nHost: a\r\n"
		chunked  = "Transfer-Encoding: chunked\r\n"
		smuggled = "GET /smuggled HTTP/1.1\r\nHost: a\r\n\r\n"
	)
	sized := func(body string) string { return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body) }
	reference := httptest.NewServer(http.HandlerFunc(answers))
	t.Cleanup(reference.Close)
	ours := serve(t, nil)
	for name, text := range map[string]string{
		"an untidy path":                 "GET /a//../b%2Fc" + head + "\r\n",
		"a line end in a header":         "GET /a%0D%0AConnection:%20close" + head + "\r\n",
		"a whole URL":                    "GET http://b/c" + head + "\r\n",
		"a long answer":                  "GET /long" + head + "\r\n",
		"a flushed answer":               "GET /flushed" + head + "\r\n",
		"a stated length":                "GET /stated" + head + "\r\n",
		"less than was stated":           "GET /short" + head + "\r\n",
		"not modified":                   "GET /unchanged" + head + "\r\n",
		"an aborted answer":              "GET /aborted" + head + "\r\n",
		"the handler closes":             "GET /last" + head + "\r\n",
		"the client closes":              "GET /" + head + "Connection: close\r\n\r\n",
		"HEAD":                           "HEAD /stated" + head + "\r\n",
		"HEAD of a long answer":          "HEAD /long" + head + "\r\n",
		"HTTP/1.0":                       "GET / HTTP/1.0\r\n\r\n",
		"HTTP/1.0 kept alive":            "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"HTTP/1.0 and a long answer":     "GET /long HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"a body":                         "PUT /echo" + head + sized(smuggled),
		"a body of many pieces":          "PUT /echo" + head + sized(strings.Repeat("x", 3*Piece+1)),
		"a body cut short":               "PUT /echo" + head + "Content-Length: 999\r\n\r\n",
		"a spare line end":               "POST /echo" + head + sized("x") + "\r\n",
		"an unread body":                 "PUT /" + head + sized(smuggled),
		"a large unread body":            "PUT /" + head + sized(strings.Repeat("x", 256<<10+1)+smuggled),
		"chunks and a trailer":           "PUT /echo" + head + chunked + "\r\n1\r\nx\r\n2\r\nyz\r\n0\r\nSum: 1\r\n\r\n",
		"unread chunks":                  "PUT /" + head + chunked + "\r\n1\r\nx\r\n0\r\n\r\n",
		"a bad chunk":                    "PUT /echo" + head + chunked + "\r\nzz\r\n" + smuggled,
		"chunks and a length":            "PUT /echo" + head + chunked + "Content-Length: 1\r\n\r\n2\r\nxy\r\n0\r\n\r\n",
		"two lengths":                    "PUT /echo" + head + "Content-Length: 0\r\n" + sized(smuggled),
		"a space before a colon":         "PUT /echo" + head + "Content-Length : 35\r\n\r\n" + smuggled,
		"a control character":            "GET /" + head + "A: \x00\r\n\r\n",
		"waiting to continue":            "PUT /echo" + head + "Expect: 100-continue\r\n" + sized("x"),
		"refused before it can continue": "PUT /" + head + "Expect: 100-continue\r\n" + sized(smuggled),
		"another expectation":            "PUT /echo" + head + "Expect: rain\r\n" + sized("x"),
		"no host":                        "GET / HTTP/1.1\r\n\r\n",
		"two hosts":                      "GET /" + head + "Host: b\r\n\r\n",
		"a bad escape":                   "GET /%zz" + head + "\r\n",
		"another version":                "GET / HTTP/3.0\r\nHost: a\r\n\r\n",
		"not HTTP":                       "hello\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			got, want := converse(t, ours, text), converse(t, reference.Listener.Addr().String(), text)
			if len(want) == 0 || !slices.Equal(got, want) {
				t.Errorf("got  %.200s\nwant %.200s", got, want)
			}
		})
	}
}

// A reachedAt connection was made to another of the machine's addresses.
type reachedAt struct {
	net.Conn
	ip string
}

func (c reachedAt) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }

func TestOnlyAClientOnLoopbackMayChoosePlainHTTP(t *testing.T) {
	ln := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
	server := Server{Handler: forStrangers{http.NotFoundHandler()}, TLS: new(tls.Config), PlainOnLoopback: true, Connections: 4, LargeHeaders: 1, Logger: slog.New(slog.DiscardHandler)}
	go server.Serve(t.Context(), ln)
	for ip, want := range map[string]int{"127.0.0.9": http.StatusNotFound, "192.0.2.1": http.StatusBadRequest} {
		near, far := net.Pipe()
		ln.conns <- reachedAt{far, ip}
		go io.WriteString(near, request("/", 0))
		if resp, err := http.ReadResponse(bufio.NewReader(near), nil); err != nil || resp.StatusCode != want {
			t.Errorf("a plain client of %s heard %v, %v", ip, resp, err)
		}
		near.Close()
	}
}

func TestATLSPortSaysSoToAPlainClient(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	address := serve(t, lender.TLS)
	if said := converse(t, address, ""); len(said) != 1 || !strings.HasPrefix(said[0], "400") {
		t.Errorf("a plain client heard %q", said)
	}
	resp, err := lender.Client().Get("https://" + address + "/long")
	if err == nil {
		_, err = io.ReadAll(resp.Body)
		err = errors.Join(err, resp.Body.Close())
	}
	if err != nil {
		t.Error(err)
	}
}
