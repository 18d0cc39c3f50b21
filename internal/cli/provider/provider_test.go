package provider

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestKeysComeOnlyFromTheNamedIssuerOverTLS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("keys were asked for without TLS") }))
	defer plain.Close()
	mux := http.NewServeMux()
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"keys":[{}]}`) })
	mux.Handle("/moved", http.RedirectHandler(plain.URL, http.StatusFound))
	for path, c := range map[string]struct{ issuer, jwks, want string }{
		"/good":       {"/good", server.URL + "/keys", "1 <nil>"},
		"/another":    {"/good", server.URL + "/keys", "calls itself"},
		"/plain":      {"/plain", plain.URL, "only over https"},
		"/redirected": {"/redirected", server.URL + "/moved", "only over https"},
		"/gone":       {"/gone", server.URL + "/none", "404"},
	} {
		mux.HandleFunc(path+"/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"issuer":%q,"jwks_uri":%q}`, server.URL+c.issuer, c.jwks)
		})
		if set, err := Keys(t.Context(), server.URL+path, roots); !strings.Contains(fmt.Sprintln(len(set.Keys), err), c.want) {
			t.Errorf("%s: got %d keys and %v, want %q", path, len(set.Keys), err, c.want)
		}
	}
}
