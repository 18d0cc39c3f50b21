package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"depotledger.example/depot/internal/api/admission"
)

// A swamped scheduler has every call shed.
type swamped struct{}

func (swamped) Begin(string, bool) time.Duration { return 0 }
func (swamped) Refuse()                          {}
func (swamped) Gather()                          {}
func (swamped) Backlog(string) time.Duration     { return time.Minute }

func TestASmallWriteThatIsShedKeepsItsConnectionAndIsNotMade(t *testing.T) {
	d := running(t)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := admission.Server{Handler: d.server, Scheduler: swamped{}, Connections: 4, Logger: slog.Default()}
	go server.Serve(t.Context(), ln)
	c, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	answers := bufio.NewReader(c)
	for _, proxied := range []bool{false, false, true} { // a proxy may have sent the write before
		headers := "Host: a\r\nIdempotency-Key: once\r\nContent-Length: 1\r\nAuthorization: Bearer " + d.token
		if proxied {
			headers += "\r\nVia: a"
		}
		fmt.Fprintf(c, "PUT /v1/kv/k HTTP/1.1\r\n%s\r\n\r\nv", headers)
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		var p problem
		body, _ := io.ReadAll(resp.Body)
		if json.Unmarshal(body, &p); resp.StatusCode != 503 || p.Code != overloaded || p.InDoubt != proxied {
			t.Errorf("proxied=%v: the answer is %d %s", proxied, resp.StatusCode, body)
		}
	}
	d.do("GET", "/v1/kv/k", "").is(404)
}
