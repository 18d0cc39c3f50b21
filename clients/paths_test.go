//go:build linux

package clients_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// tidy does to a path all that proxies are known to.
func tidy(p string) string {
	p, _, _ = strings.Cut(p, ";")
	return path.Clean(strings.NewReplacer(`\`, "/", "%2f", "/", "+", " ").Replace(strings.ToLower(p)))
}

func tidiedPaths(u *user) {
	rewrite := func(f func(string) string) { u.proxy.locked(func() { u.proxy.rewrite = f }) }
	defer rewrite(nil)
	rewrite(tidy)
	keys := []string{
		"tidy/7", "tidy//7", "/tidy/7", "tidy/7/", "tidy/./7", "tidy/x/../7", `tidy\7`, "tidy%2F7", "tidy/7;v=1", "Tidy/7",
		"tidy/7?a#b", "tidy 7", "tidy+7", "tidy/7&key=x", ".", "..", "../status", "tidy/é",
	}
	for i, key := range keys {
		u.do(request{Call: "put", Key: key, Value: []byte(key)})
		u.do(request{Call: "patch", Key: key, Patch: raw(`{"n":` + strconv.Itoa(i) + `}`)})
	}
	for i, key := range keys {
		read := u.do(request{Call: "get", Key: key})
		u.wantValues(read, key)
		u.want(key, u.do(request{Call: "get_doc", Key: key}).Doc, map[string]int{"n": i})
		u.do(request{Call: "delete", Key: key, Context: read.Context})
		u.wantValues(u.do(request{Call: "get", Key: key}))
	}
	rewrite(func(p string) string { return p + "/index" })
	u.refused("bad_key", request{Call: "get", Key: "tidy/7"})
	u.refused("bad_key", request{Call: "get_doc", Key: "tidy/7"})
}

func TestNoNameIsSentThatAProxyCouldTidyIntoAnotherMembers(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it sent %s", r.URL) }))
	defer proxy.Close()
	depot, err := client.New(proxy.URL, client.Options{NoRetry: true})
	must(t, err)
	_, err = depot.RemoveMember(t.Context(), "york/../leeds", true)
	for _, err := range []error{err, depot.SetAddress(t.Context(), "/leeds", "leeds.example:7401")} {
		if !errors.Is(err, client.ErrNotFound) {
			t.Errorf("it returned %v", err)
		}
	}
}
