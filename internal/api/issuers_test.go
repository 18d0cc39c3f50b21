package api

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"depotledger.example/depot/internal/system/declared"
)

// signedOn declares an issuer with a new key, and returns a caller that has a fitter's token of the usual length from it.
func (d *depot) signedOn(person string) *depot {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	d.must(err)
	public, err := jose.JSONWebKey{Key: key.Public()}.MarshalJSON()
	d.must(err)
	d.do("PUT", "/v1/issuers/hollin", fmt.Sprintf(`{"issuer": "hollin", "audience": "depot", "jwks": {"keys": [%s]}}`, public)).is(200)
	text, err := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{
		"iss": "hollin", "aud": "depot", "exp": time.Now().Add(time.Hour).Unix(), "sub": person,
		"groups": []string{"fitter"}, "depot": "york", "other": strings.Repeat("x", 300),
	}).SignedString(key)
	d.must(err)
	return d.as(text)
}

func TestAProvidersTokenAndItsWatchEndWithItsStanding(t *testing.T) {
	for name, end := range map[string]func(*depot){
		"a block":     func(d *depot) { d.do("PUT", blockPath+"JO", "").is(200) },
		"a delete":    func(d *depot) { d.do("DELETE", "/v1/issuers/hollin", "").is(204) },
		"another key": func(d *depot) { d.signedOn("sam") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := running(t)
			d.grant("read ")
			jo := d.signedOn("jo")
			watch := jo.open("GET", "/v1/watch", nil)
			defer watch.Body.Close()
			if _, known := d.server.Identify("Bearer " + jo.token); !known || watch.StatusCode != 200 {
				t.Fatalf("the watch got %d, and known is %t", watch.StatusCode, known)
			}
			end(d)
			jo.get("k").refused(401, unauthenticated)
			if _, err := io.ReadAll(watch.Body); os.IsTimeout(err) {
				t.Error("the watch did not end")
			}
			d.do("GET", "/v1/issuers", "").is(200)
			d.do("GET", "/v1/blocks", "").is(200)
		})
	}
}

// A 401 would send the person to sign on again, which cures nothing.
func TestAMemberThatHasLostItsDiskDoesNotJudgeAProvidersToken(t *testing.T) {
	d := running(t)
	text := d.signedOn("jo").token
	d.loseDisk()
	d.start().as(text).get("k").refused(503, syncing)
}

func TestAnIssuerGivesARoleWithAdminOnlyIfItIsToldTo(t *testing.T) {
	d := running(t)
	d.grant("admin ")
	jo := d.signedOn("jo")
	jo.do("GET", "/v1/roles", "").refused(403, forbidden)
	jo.get("k").refused(403, forbidden)
	stored, _ := d.server.backend.LastDeclared().Named(declared.Issuers, "hollin")
	d.do("PUT", "/v1/issuers/hollin", `{"admin_roles":["fitter"],`+string(stored.Latest()[1:])).is(200)
	jo.do("GET", "/v1/roles", "").is(200)
}
