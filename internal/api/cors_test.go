package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// An empty API has no paths.
type empty struct{ Handler }

func (empty) ServeHTTP(w http.ResponseWriter, r *http.Request) { http.NotFound(w, r) }

func TestOnlyANamedOriginMayCallFromABrowser(t *testing.T) {
	h := allowOrigins(empty{}, []string{"https://tablet.example"})
	for origin, want := range map[string]string{"https://tablet.example": "https://tablet.example", "https://elsewhere.example": ""} {
		r, w := httptest.NewRequest("OPTIONS", "/v1/kv/a", nil), httptest.NewRecorder()
		r.Header.Set("Origin", origin)
		r.Header.Set("Access-Control-Request-Method", "PUT")
		r.Header.Set("Access-Control-Request-Headers", "authorization,depot-context,depot-session,idempotency-key")
		if h.ServeHTTP(w, r); w.Header().Get("Access-Control-Allow-Origin") != want {
			t.Errorf("%s was answered with %v", origin, w.Header())
		}
	}
}

func TestBadJSONIsExplainedWithoutGoTypes(t *testing.T) {
	d := running(t)
	for body, want := range map[string]string{
		`{"ops": [{"key": 7}]}`: "/ops/0/key has the wrong type", `[]`: "the body has the wrong type",
		`{"ops": [{"contxt": ""}]}`: "/ops/0/contxt is not a field", `{"ops": [`: "unexpected EOF",
	} {
		got := string(d.do("POST", "/v1/batch", body).is(400).body)
		if !strings.Contains(got, want) || strings.Contains(got, "Go ") || strings.Contains(got, "api.") {
			t.Errorf("%s: %s", body, got)
		}
	}
}
