package api

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestWhatACallDoesNotUnderstandIsRefusedAndChangesNothing(t *testing.T) {
	d := running(t)
	d.put("k", "first")
	for _, rt := range routes {
		d, path := d, rt.path
		if rt.right == token.Sync {
			d = d.asEdge("quarry", "k")
		}
		if strings.HasSuffix(path, "/") {
			path += "k"
		}
		refuses := func(what, path string, headers ...string) {
			t.Helper()
			if r := d.do(rt.method, path, "", headers...).refused(400, badRequest); !strings.Contains(r.Detail, what) {
				t.Errorf("%s %s was told %q, which does not name %s", rt.method, path, r.Detail, what)
			}
		}
		refuses("ttl", path+"?ttl=60")
		for _, name := range rt.query {
			refuses(name, path+"?"+name+"=1&"+name+"=1")
		}
		for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "If", "Content-Range", "Depot-Contxet", contextHeader} {
			if !slices.Contains(rt.headers, name) {
				refuses(name, path, name, "*")
			}
		}
	}
	d.get("k").holds("first")
}

func TestARouteTakesTheTermsThatAreDocumented(t *testing.T) {
	for _, rt := range routes {
		item, documented := specification().Paths.Value(documentedPath(rt.path)), map[string]bool{}
		for _, p := range slices.Concat(item.Parameters, item.GetOperation(rt.method).Parameters) {
			if p.Value.In == "query" || p.Value.In == "header" && isTerm(p.Value.Name) {
				documented[p.Value.Name] = true
			}
		}
		if got, want := slices.Sorted(slices.Values(slices.Concat(rt.query, rt.headers))), slices.Sorted(maps.Keys(documented)); !slices.Equal(got, want) {
			t.Errorf("%s %s takes %q, and openapi.json says %q", rt.method, rt.path, got, want)
		}
	}
}

func TestChunksSentAsHTTP10NeverStoreAnEmptyValue(t *testing.T) {
	d := running(t)
	put := func(rest string) int {
		conn, err := net.Dial("tcp", d.address)
		d.must(err)
		defer conn.Close()
		fmt.Fprintf(conn, "PUT /v1/kv/k HTTP/1.0\r\nAuthorization: Bearer %s\r\n%s", d.token, rest)
		return statusOn(conn)
	}
	for _, length := range []string{"", "Content-Length: 0\r\n"} {
		if got := put(length + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"); got != 400 {
			t.Errorf("chunks with %q were answered %d", length, got)
		}
	}
	put("Content-Length: 5\r\n\r\nsized")
	d.get("k").holds("sized")
}
