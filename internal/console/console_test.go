package console_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/console"
)

func fetch(method, path, etag string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", etag)
	console.Handler().ServeHTTP(answer, request)
	return answer
}

// strict reports whether a policy allows no inline script, other origin, framing or innerHTML.
func strict(policy string) bool {
	directives := strings.Split(policy, "; ")
	for _, d := range directives {
		if _, allowed, _ := strings.Cut(d, " "); allowed != "'none'" && allowed != "'self'" && allowed != "'script'" {
			return false
		}
	}
	lacks := func(d string) bool { return !slices.Contains(directives, d) }
	return !slices.ContainsFunc([]string{"default-src 'none'", "frame-ancestors 'none'", "require-trusted-types-for 'script'", "trusted-types 'none'"}, lacks)
}

func TestServesOnlyItsFilesAndAlwaysUnderThePolicy(t *testing.T) {
	for _, c := range []struct {
		method, path string
		status       int
		kind         string
	}{
		{"GET", "/", 200, "text/html"},
		{"GET", "/console", 200, "text/html"},
		{"GET", "/console/", 302, ""},
		{"HEAD", "/console/app.js", 200, "text/javascript"},
		{"GET", "/console/lib/preact.mjs", 200, "text/javascript"},
		{"GET", "/console/lib/LICENSE.preact", 200, "text/plain"},
		{"GET", "/console/lib", 404, "text/plain"},
		{"GET", "/console/../console.go", 404, "text/plain"},
		{"POST", "/", 405, "text/plain"},
	} {
		answer := fetch(c.method, c.path, "")
		if kind := answer.Header().Get("Content-Type"); answer.Code != c.status || !strings.HasPrefix(kind, c.kind) {
			t.Errorf("%s %s gave %d %s, want %d %s", c.method, c.path, answer.Code, kind, c.status, c.kind)
		}
		if policy := answer.Header().Get("Content-Security-Policy"); !strict(policy) {
			t.Errorf("%s %s has the policy %q", c.method, c.path, policy)
		}
		if h := answer.Header(); h.Get("X-Content-Type-Options") != "nosniff" || h.Get("Referrer-Policy") != "no-referrer" {
			t.Errorf("%s %s has the headers %v", c.method, c.path, h)
		}
	}
}

func TestAFileIsSentAgainOnlyIfItDiffers(t *testing.T) {
	etag := fetch("GET", "/console/app.js", "").Header().Get("ETag")
	if got := fetch("GET", "/console/app.js", etag).Code; got != http.StatusNotModified {
		t.Errorf("the same file gave %d, want 304", got)
	}
	if got := fetch("GET", "/console/ui.js", etag).Code; got != http.StatusOK {
		t.Errorf("another file gave %d, want 200", got)
	}
}

func TestAFileIsNeverSentInRanges(t *testing.T) {
	request, answer := httptest.NewRequest("GET", "/console/app.js", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes=-1"+strings.Repeat(",-1", 1000))
	if console.Handler().ServeHTTP(answer, request); answer.Code != http.StatusOK {
		t.Errorf("it answered %d, with %d bytes", answer.Code, answer.Body.Len())
	}
}
