package admission

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const usualPut = "PUT /v1/kv/wagon%2F00412345%2Fpart%2F0003 HTTP/1.1\r\nHost: 127.0.0.1:7400\r\nUser-Agent: Go-http-client/1.1\r\n" +
	"Content-Length: 5\r\nAuthorization: Bearer a.b.c\r\nContent-Type: application/octet-stream\r\nDepot-Context: EQEB\r\n" +
	"Depot-Session: IQAA\r\nIdempotency-Key: ONCE\r\nAccept-Encoding: gzip\r\n\r\nvalue"

func arrived(text string) *bufio.Reader {
	in := bufio.NewReader(strings.NewReader(text))
	in.Peek(1)
	return in
}

func TestTheUsualRequestsAreNotLeftToNetHTTP(t *testing.T) {
	p := parser{header: http.Header{}}
	for _, text := range []string{usualPut, "GET /v1/status HTTP/1.1\r\nhost: a\r\naccept: */*\r\nConnection: keep-alive\r\n\r\n"} {
		if r, err := p.read(arrived(text)); r != &p.request {
			t.Errorf("%q was: %v", text, err)
		}
	}
}

func TestAPathOutlivesItsRequest(t *testing.T) {
	p, in := parser{header: http.Header{}}, arrived("GET /one HTTP/1.1\r\nHost: a\r\n\r\nGET /two HTTP/1.1\r\nHost: a\r\n\r\n")
	first, _ := p.read(in)
	path := first.URL.Path
	if p.read(in); path != "/one" {
		t.Errorf("the first path became %q", path)
	}
}

// Every field of every request, its body, and the bytes left after it must be the same.
func FuzzParserAgainstNetHTTP(f *testing.F) {
	const get = "GET /a HTTP/1.1\r\nHost: a\r\n"
	for _, line := range []string{
		"A: 1", "a-b: 1", "A: 1\r\na: 2", "A:1", "A:  1", "A: 1 ", "A: \t1", "A: ", "A : 1", ": 1", "A_b: 1", "A: 1\r\n 2", "A: 1\nB: 2", "A: 1\r", "A: é", "A: \x7f",
		"Ab-cD: 1", "A1b-2c: 1", "A: 12345678\x1f12345678", "A: 12345678\x7f12345678", "A: 12345678\xff12345678", "A: ~~~~~~~~        1",
		"Host: b", "Connection: close", "Connection: keep-alive", "Pragma: no-cache", "Trailer: A", "Expect: 100-continue", "Transfer-Encoding: chunked",
		"Content-Length: 0", "Content-Length: 03", "Content-Length: +3", "Content-Length: 9999", "Content-Length: 9223372036854775808",
		"Content-Length: 3\r\ncontent-length: 3", "Content-Length: 3\r\nContent-Length: 4", strings.Repeat("A: 1\r\n", fieldsMax) + "B: 2",
	} {
		f.Add(usualPut + get + line + "\r\n\r\n" + usualPut)
	}
	for _, line := range []string{
		"GET /%zz HTTP/1.1", "GET //a/b#c HTTP/1.1", "GET /a?b HTTP/1.1", "GET /a+%2f%41{ HTTP/1.1", "GET /a\tb HTTP/1.1", "GET  /a HTTP/1.1", "GET /a HTTP/1.1 ", "GET /a HTTP/1.0",
		"GET http://b/a HTTP/1.1", "OPTIONS * HTTP/1.1", "CONNECT /a HTTP/1.1", "HEAD /a HTTP/1.1", "G(T /a HTTP/1.1", " /a HTTP/1.1",
	} {
		f.Add(line + "\r\nHost: a\r\nContent-Length: 1\r\n\r\nx" + usualPut)
	}
	f.Fuzz(func(t *testing.T, text string) {
		p, ours, theirs := parser{header: http.Header{}}, arrived(text), arrived(text)
		for {
			got, gotErr := p.read(ours)
			want, wantErr := http.ReadRequest(theirs)
			if (gotErr == nil) != (wantErr == nil) {
				t.Fatalf("got error %v, want %v", gotErr, wantErr)
			} else if gotErr != nil {
				return
			}
			if got, want := takeBody(got), takeBody(want); got != want {
				t.Fatalf("got body %s, want %s", got, want)
			}
			// Only the parser keeps a raw path that says nothing new.
			got.URL.RawPath, want.URL.RawPath = got.URL.EscapedPath(), want.URL.EscapedPath()
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("got  %+v\nwant %+v", got, want)
			}
		}
	})
}

func takeBody(r *http.Request) string {
	body, err := io.ReadAll(r.Body)
	described := fmt.Sprintf("%q none=%v error=%v", body, r.Body == http.NoBody, err)
	r.Body = nil
	return described
}

func BenchmarkParser(b *testing.B) {
	p := parser{header: http.Header{}}
	for name, read := range map[string]func(*bufio.Reader) (*http.Request, error){"ours": p.read, "net/http": http.ReadRequest} {
		b.Run(name, func(b *testing.B) {
			text, in := strings.NewReader(usualPut), arrived("")
			b.ReportAllocs()
			for b.Loop() {
				text.Reset(usualPut)
				in.Reset(text)
				in.Peek(1)
				read(in)
			}
		})
	}
}
