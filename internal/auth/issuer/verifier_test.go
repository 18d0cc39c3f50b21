package issuer

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"depotledger.example/depot/internal/system/declared"
)

const iss = "https://login.hollin.example"

var (
	now    = time.Unix(1_800_000_000, 0)
	rsaKey = must(rsa.GenerateKey(rand.Reader, 2048))
	ecKey  = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	edKey  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func public(kid string, key crypto.Signer) json.RawMessage {
	return must(jose.JSONWebKey{Key: key.Public(), KeyID: kid}.MarshalJSON())
}

func hollin(keys ...json.RawMessage) Declaration {
	return Declaration{Issuer: iss, Audience: "depot", NameClaim: "email", JWKS: KeySet{keys}}
}

func entryOf(versions ...Declaration) declared.Entry {
	e := declared.Entry{Name: "hollin"}
	for _, d := range versions {
		e.Values = append(e.Values, must(json.Marshal(d)))
	}
	return e
}

func verifierOf(versions ...Declaration) *Verifier {
	return NewVerifier([]declared.Entry{entryOf(versions...)})
}

type claims = jwt.MapClaims

// sign uses another library than the verifier does. A change to nil removes the claim.
func sign(alg, kid string, key any, changes claims) string {
	c := claims{"iss": iss, "aud": "depot", "exp": now.Unix() + 600, "sub": "17", "email": "jo@hollin.example", "groups": []string{"fitter", "clerk"}}
	maps.Copy(c, changes)
	maps.DeleteFunc(c, func(_ string, v any) bool { return v == nil })
	t := jwt.NewWithClaims(jwt.GetSigningMethod(alg), c)
	t.Header["kid"] = kid
	return must(t.SignedString(key))
}

func TestEveryPartOfATokenIsChecked(t *testing.T) {
	v := verifierOf(hollin(public("r", rsaKey), public("e", ecKey), public("d", edKey),
		must(jose.JSONWebKey{Key: rsaKey.Public(), KeyID: "fixed", Algorithm: "RS256"}.MarshalJSON()),
		must(jose.JSONWebKey{Key: rsaKey.Public(), KeyID: "enc", Use: "enc"}.MarshalJSON())))
	with := func(changes claims) string { return sign("EdDSA", "d", edKey, changes) }
	good, forged := strings.Split(with(nil), "."), strings.Split(with(claims{"groups": "boss"}), ".")
	for name, c := range map[string]struct{ text, edge, refusal string }{
		"RS256":             {text: sign("RS256", "r", rsaKey, nil)},
		"PS512":             {text: sign("PS512", "r", rsaKey, nil)},
		"ES256 with no kid": {text: sign("ES256", "", ecKey, nil)},
		"two audiences":     {text: with(claims{"aud": []string{"mail", "depot"}})},
		"a slow clock":      {text: with(claims{"nbf": now.Unix() + 60, "iat": now.Unix() + 60})},
		"its edge":          {text: with(claims{"aud": "depot/edge/quarry"}), edge: "quarry"},

		"none":                            {sign("none", "r", jwt.UnsafeAllowNoneSignatureType, nil), "", "algorithm"},
		"the public key as a secret":      {sign("HS256", "r", x509.MarshalPKCS1PublicKey(&rsaKey.PublicKey), nil), "", "algorithm"},
		"not the key's alg":               {sign("PS256", "fixed", rsaKey, nil), "", "no stored key"},
		"a key for encryption":            {sign("RS256", "enc", rsaKey, nil), "", "no stored key"},
		"another key's kid":               {sign("ES256", "r", ecKey, nil), "", "signature"},
		"changed claims":                  {good[0] + "." + forged[1] + "." + good[2], "", "signature"},
		"another issuer":                  {with(claims{"iss": iss + "/"}), "", "no issuer"},
		"ISS":                             {with(claims{"iss": nil, "ISS": iss}), "", "another iss"},
		"another audience":                {with(claims{"aud": "depots"}), "", "its aud"},
		"no audience":                     {with(claims{"aud": nil}), "", "its aud"},
		"expired":                         {with(claims{"exp": now.Unix()}), "", "expired"},
		"no expiry":                       {with(claims{"exp": nil}), "", "no exp"},
		"the zero time":                   {with(claims{"exp": time.Time{}.Unix()}), "", "no exp"},
		"not yet":                         {with(claims{"nbf": now.Unix() + 61}), "", "future"},
		"issued later":                    {with(claims{"iat": now.Unix() + 61}), "", "future"},
		"no name":                         {with(claims{"email": nil}), "", "name must"},
		"a long name":                     {with(claims{"email": strings.Repeat("a", 65)}), "", "name must"},
		"a name with a control character": {with(claims{"email": "a\x00b"}), "", "name must"},
		"an unverified address":           {with(claims{"email_verified": false}), "", "not verified"},
		"too long":                        {with(claims{"a": strings.Repeat("a", tokenBytesMax)}), "", "bytes"},
		"a member's at an edge":           {with(nil), "quarry", "another site"},
		"an edge's at another":            {with(claims{"aud": "depot/edge/quarry"}), "pit", "another site"},
		"an edge's at a member":           {with(claims{"aud": []string{"depot", "depot/edge/quarry"}}), "", "another site"},
		"two edges'":                      {with(claims{"aud": []string{"depot/edge/pit", "depot/edge/quarry"}}), "quarry", "more than one edge"},
	} {
		for range 2 { // the second may come from the cache
			g, err := v.Verify(c.text, c.edge, now)
			if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Errorf("%s: got %v, want %q", name, err, c.refusal)
			} else if err == nil && (g.Name != "jo@hollin.example" || !slices.Equal(g.Roles, []string{"fitter", "clerk"})) {
				t.Errorf("%s: got %+v", name, g)
			}
		}
	}
}

func TestAKeyIsKeptWithoutItsCertificateOrAnyNestedMember(t *testing.T) {
	for _, member := range []string{`"x5c":["AAAA"]`, `"x5t":"padded=="`, `"note":` + strings.Repeat("[", 9992) + strings.Repeat("]", 9992)} {
		is, err := New(hollin(json.RawMessage("{" + member + "," + string(public("d", edKey)[1:]))))
		if err != nil || len(is.JWKS.Keys[0]) != len(public("d", edKey)) {
			t.Fatalf("%.20s was refused or kept: %v", member, err)
		}
		must(verifierOf(is.Declaration).Verify(sign("EdDSA", "d", edKey, nil), "", now))
	}
}

func TestConcurrentVersionsGiveOnlyTheAdminRolesOfAll(t *testing.T) {
	a, b := hollin(public("d", edKey)), hollin(public("d", edKey))
	a.AdminRoles, b.AdminRoles = []string{"clerk", "fitter"}, []string{"fitter", "boss"}
	g := must(verifierOf(a, b).Verify(sign("EdDSA", "d", edKey, nil), "", now))
	if want := []string{"fitter"}; !slices.Equal(g.AdminRoles, want) || !slices.Equal(Settle(entryOf(a, b)).AdminRoles, want) {
		t.Errorf("got %+v", g)
	}
}

func TestATokenGivesOnlyRolesAndClaims(t *testing.T) {
	d := hollin(public("d", edKey))
	d.RolesClaim = "/realm_access/roles"
	g := must(verifierOf(d).Verify(sign("EdDSA", "d", edKey, claims{"realm_access": claims{"roles": "driver"}, "rights": []string{"admin"}, "depot": "204", "grade": 7}), "", now))
	if !slices.Equal(g.Roles, []string{"driver"}) || g.Claims["depot"] != "204" || g.Claims["grade"] != "" || g.Rights != nil {
		t.Errorf("got %+v", g)
	}
}

func TestConcurrentVersionsAcceptNoMoreThanEachDid(t *testing.T) {
	both := hollin(public("e", ecKey), public("d", edKey))
	changed := func(change func(*Declaration)) Declaration { d := both; change(&d); return d }
	versions := []Declaration{
		both, hollin(public("e", ecKey)), hollin(public("d", edKey)), hollin(),
		hollin(Rotate(both.JWKS.Keys, both.JWKS.Keys[:1], now, time.Minute)...),
		changed(func(d *Declaration) { d.Audience = "other" }), changed(func(d *Declaration) { d.Issuer = "other" }),
		changed(func(d *Declaration) { d.RolesClaim = "other" }), changed(func(d *Declaration) { d.NameClaim = "sub" }),
	}
	var tokens []string
	for _, c := range []claims{nil, {"aud": "other"}, {"aud": []string{"depot", "other"}}, {"iss": "other"}, {"other": []string{"boss", "clerk"}}} {
		tokens = append(tokens, sign("ES256", "e", ecKey, c), sign("EdDSA", "d", edKey, c))
	}
	for i, a := range versions {
		deleted := entryOf(a)
		if deleted.Deleted = true; len(Settle(deleted).JWKS.Keys) > 0 {
			t.Errorf("version %d shows keys beside a delete", i)
		}
		for k, text := range tokens {
			if _, err := NewVerifier([]declared.Entry{deleted}).Verify(text, "", now); err == nil {
				t.Errorf("version %d accepts token %d beside a delete", i, k)
			}
			byA, _ := verifierOf(a).Verify(text, "", now)
			for j, b := range versions {
				byB, _ := verifierOf(b).Verify(text, "", now)
				got, err := verifierOf(a, b).Verify(text, "", now)
				synced := Settle(entryOf(a, b))
				synced.JWKS.Keys = Rotate(synced.JWKS.Keys, nil, now, time.Hour)
				if after, _ := verifierOf(synced).Verify(text, "", now); err == nil && (after == nil || after.Expires.After(got.Expires)) {
					t.Errorf("versions %d and %d, token %d: it ended at %v, and after a sync is %+v", i, j, k, got.Expires, after)
				}
				if agreed := byA != nil && byB != nil && byA.Name == byB.Name; agreed != (err == nil) {
					t.Errorf("versions %d and %d, token %d: %v", i, j, k, err)
				} else if agreed {
					roles := slices.DeleteFunc(slices.Clone(byA.Roles), func(r string) bool { return !slices.Contains(byB.Roles, r) })
					if !slices.Equal(got.Roles, roles) || got.Expires.After(byA.Expires) || got.Expires.After(byB.Expires) {
						t.Errorf("versions %d and %d, token %d: got %+v", i, j, k, got)
					}
				}
			}
		}
	}
}

func TestAWithdrawnKeyLastsOnlyAsLongAsItIsKept(t *testing.T) {
	old, fresh := []json.RawMessage{public("k", edKey)}, []json.RawMessage{public("k", ecKey)}
	keys := Rotate(old, fresh, now, time.Minute)
	keys = Rotate(keys, fresh, now.Add(30*time.Second), time.Minute) // a second sync does not prolong it
	v, text := verifierOf(hollin(keys...)), sign("EdDSA", "k", edKey, nil)
	must(v.Verify(text, "", now.Add(59*time.Second)))
	must(v.Verify(sign("ES256", "k", ecKey, nil), "", now.Add(time.Minute)))
	if _, err := v.Verify(text, "", now.Add(time.Minute)); err == nil {
		t.Error("a member that has heard of no later sync still accepts the old key")
	}
	if n, m := len(Rotate(keys, fresh, now.Add(time.Minute), time.Hour)), len(Rotate(keys, fresh, now, 0)); n != 1 || m != 1 {
		t.Errorf("%d keys are left after the time, and %d when none is kept", n, m)
	}
}

func TestOnlySoundPublicKeysMayBeDeclared(t *testing.T) {
	for name, d := range map[string]Declaration{
		"private":     hollin(must(jose.JSONWebKey{Key: ecKey}.MarshalJSON())),
		"shared":      hollin([]byte(`{"kty":"oct","k":"c2VjcmV0"}`)),
		"short":       hollin(public("r", must(rsa.GenerateKey(rand.Reader, 1024)))),
		"null":        hollin([]byte(`null`)),
		"too many":    hollin(slices.Repeat([]json.RawMessage{public("d", edKey)}, KeysMax+1)...),
		"no audience": {Issuer: iss},
	} {
		if _, err := New(d); !errors.Is(err, ErrBad) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheCacheIsBoundedInBytes(t *testing.T) {
	v, first := verifierOf(hollin(public("d", edKey))), sign("EdDSA", "d", edKey, nil)
	if g := must(v.Verify(first, "", now)); g != must(v.Verify(first, "", now)) {
		t.Error("a token was verified twice")
	}
	for i := range cachedBytesMax / 10_000 {
		must(v.Verify(sign("EdDSA", "d", edKey, claims{"n": i, "a": strings.Repeat("a", 10_000)}), "", now))
	}
	if held := len(strings.Join(v.genuine.Keys(), "")); held != v.bytes || held > cachedBytesMax || v.Knows(first) {
		t.Errorf("it holds %d bytes, and counts %d", held, v.bytes)
	}
}

func TestAKeyThatIsOnlyForEncryptionChecksNoToken(t *testing.T) {
	for operation, good := range map[string]bool{"verify": true, "sign": true, "encrypt": false} {
		key := append([]byte(`{"key_ops":["`+operation+`"],`), public("r", rsaKey)[1:]...)
		_, err := verifierOf(hollin(key, public("d", edKey))).Verify(sign("RS256", "r", rsaKey, nil), "", now)
		if (err == nil) != good {
			t.Errorf("a key that is to %s gives %v", operation, err)
		}
	}
}

func TestNobodySignsOnUnderANameThatCannotBeBlocked(t *testing.T) {
	for _, name := range []string{".", ".."} {
		if _, err := verifierOf(hollin(public("d", edKey))).Verify(sign("EdDSA", "d", edKey, claims{"email": name}), "", now); err == nil {
			t.Errorf("%q has signed on", name)
		}
	}
}

func TestABlockIgnoresCaseInAnyAlphabet(t *testing.T) {
	for _, person := range []string{"José", "Yılmaz", "Νίκος"} {
		entry := declared.Entry{}
		entry.Values = append(entry.Values, must(json.Marshal(Block{strings.ToUpper(person)})))
		if _, blocked := ReadBlocks([]declared.Entry{entry}).Find(person); !blocked {
			t.Errorf("%s is not blocked", person)
		}
	}
}
