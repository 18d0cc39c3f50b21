package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
)

// A heldAnswer is a client that reads nothing until it is released.
type heldAnswer struct {
	*httptest.ResponseRecorder
	release <-chan struct{}
}

func (h heldAnswer) Write(p []byte) (int, error) {
	if len(p) > 0 {
		<-h.release
	}
	return h.ResponseRecorder.Write(p)
}

func TestAnOperatorsOwnTokenLetsItsCallsFinish(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a token to expire")
	}
	d := running(t)
	for i := range 4 {
		d.put(fmt.Sprint("k", i), strings.Repeat("v", 200<<10)).is(200)
	}
	text, err := d.authority.BriefToken("operator")
	d.must(err)
	own, err := token.Inspect(text)
	d.must(err)
	own.Expires = time.Now().Add(3 * time.Second)
	ordinary := d.authority.NewGrant(token.Admin)
	ordinary.Expires = own.Expires

	release, done := make(chan struct{}), make(chan struct{})
	begin := func(grant token.Grant, path string, wantWhole bool) {
		handler := New(d.node, d.id, d.opts) // each sends one backup at a time
		r := httptest.NewRequest("GET", path, nil)
		r.Header.Set("Authorization", "Bearer "+d.sign(grant))
		w := heldAnswer{httptest.NewRecorder(), release}
		go func() {
			defer func() {
				if cut := recover(); (w.Code == http.StatusOK && cut == nil) != wantWhole {
					t.Errorf("%s with %+v: status %d, cut by %v", path, grant, w.Code, cut)
				}
				done <- struct{}{}
			}()
			handler.ServeHTTP(w, r)
		}()
	}
	begin(*own, "/v1/backup", true)
	begin(*own, "/v1/kv", true)
	begin(ordinary, "/v1/backup", false)
	begin(ordinary, "/v1/kv", false)
	operator := d.as(d.sign(*own))
	watch := operator.open("GET", "/v1/watch", nil)
	defer watch.Body.Close()

	d.await("it begins no more calls", func() bool { return operator.do("GET", "/v1/status", "").resp.StatusCode == 401 })
	close(release)
	for range 4 {
		<-done
	}
	d.put("later", "v").is(200)
	if events, _ := io.ReadAll(watch.Body); strings.Contains(string(events), "later") {
		t.Error("a watch outlasted the token")
	}
}
