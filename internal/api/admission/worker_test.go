package admission

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A calledFrom connection was made from an address of its own.
type calledFrom struct {
	net.Conn
	port int
}

func (c calledFrom) RemoteAddr() net.Addr { return &net.TCPAddr{Port: c.port} }

func describe(w http.ResponseWriter, r *http.Request) {
	var body []byte
	if r.URL.Path == "/echo" {
		body, _ = io.ReadAll(r.Body)
	} else if r.URL.Path == "/slow" {
		time.Sleep(time.Millisecond)
	}
	fmt.Fprint(w, r.RemoteAddr, " ", r.Method, " ", r.URL.Path, r.Header, string(body), r.Context().Err())
}

// The next client gets the same worker, if that is used again at all.
func FuzzNothingOfOneClientReachesTheNext(f *testing.F) {
	const head, half = " HTTP/1.1\r\nHost: a\r\n", "PUT /stolen HTTP/1.1\r\nA: "
	for _, text := range []string{
		"GET /" + head + "\r\n",
		"GET /slow" + head + "\n",
		"GET /" + head + " \r\nA: b\r\n\r\n",
		"GET /" + head + "\r\r\n\r\n",
		"GET /" + head + "A: " + strings.Repeat("x", shortHeadBytes) + "\r\n\r\n",
		"POST /" + head + "Content-Length: 3\r\n\r\nabc\r\n",
		"PUT /echo" + head + "Content-Length: 99\r\n\r\nabc",
		"PUT /" + head + "Expect: 100-continue\r\nContent-Length: 3\r\n\r\n",
		"PUT /echo" + head + "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n1\r\nx\r\n0\r\n\r\n",
		"PUT /echo HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n",
		"PUT /" + head + "Expect: rain\r\nContent-Length: 1\r\n\r\n",
		"a\n\n",
	} {
		for _, more := range []string{"", half[:1], half} {
			f.Add(text+more, false)
			f.Add(text+more, true)
		}
	}
	f.Fuzz(func(t *testing.T, text string, leaves bool) {
		synctest.Test(t, func(t *testing.T) {
			var logged strings.Builder
			ln := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
			go Server{Handler: forStrangers{http.HandlerFunc(describe)}, Connections: 9, LargeHeaders: 1, Logger: slog.New(slog.NewTextHandler(&logged, nil))}.Serve(t.Context(), ln)
			visit := func() {
				near, far := net.Pipe()
				ln.conns <- calledFrom{far, 7}
				go io.WriteString(near, "PUT /echo"+head+"Content-Length: 4\r\n\r\nmine")
				resp, err := http.ReadResponse(bufio.NewReader(near), nil)
				if err != nil {
					t.Fatal(err)
				} else if got, _ := io.ReadAll(resp.Body); string(got) != ":7 PUT /echomap[Content-Length:[4]]mine<nil>" {
					t.Errorf("the request was taken for %s", got)
				}
				synctest.Wait()
			}
			visit()
			near, far := net.Pipe()
			if leaves {
				far = recital{far, strings.NewReader(text), func() {}}
			} else {
				go io.WriteString(near, text)
				go io.Copy(io.Discard, near)
			}
			ln.conns <- far
			time.Sleep(time.Second)
			visit()
			time.Sleep(2 * idleLimit)
			if visit(); logged.Len() > 0 {
				t.Error(&logged)
			}
		})
	})
}
