package token

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var (
	key    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	public = key.Public().(ed25519.PublicKey)
	now    = time.Unix(1_800_000_000, 0)
)

func sign(t testing.TB, key ed25519.PrivateKey, g Grant) string {
	t.Helper()
	text, err := Sign(key, g)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestATokenCarriesItsGrantUntilItExpires(t *testing.T) {
	want := &Grant{ID: "tablet-7", Rights: []Right{Read}, Prefix: strings.Repeat("<", maxPrefixBytes), Expires: now.Add(time.Hour)}
	text, v := sign(t, key, *want), NewVerifier(public)
	if got, err := v.Verify(text, now); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("Verify = %+v, %v", got, err)
	}
	if got, err := Inspect(text); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("Inspect = %+v, %v", got, err)
	}
	if _, err := v.Verify(text, want.Expires); !errors.Is(err, ErrExpired) {
		t.Errorf("a remembered token at its expiry: %v, want ErrExpired", err)
	}
}

func TestOnlyAdminIncludesOtherRights(t *testing.T) {
	all := []Right{Read, Write, Admin}
	for _, has := range all {
		for _, asked := range all {
			if g := NewGrant(public, has); g.Allows(asked) != (has == asked || has == Admin) {
				t.Errorf("%s allows %s: %v", has, asked, g.Allows(asked))
			}
		}
	}
}

func TestForgeriesAreRefusedAndNotRemembered(t *testing.T) {
	admin := claims{RegisteredClaims: jwt.RegisteredClaims{ID: "x"}, Rights: []Right{Admin}}
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, admin).SignedString(jwt.UnsafeAllowNoneSignatureType)
	confused, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, admin).SignedString([]byte(public))
	reader := strings.Split(sign(t, key, NewGrant(public, Read)), ".")
	reader[1] = strings.Split(unsigned, ".")[1]
	_, foreign, _ := ed25519.GenerateKey(nil)

	v := NewVerifier(public)
	for name, text := range map[string]string{
		"empty":                      "",
		"unsigned":                   unsigned,
		"the public key as a secret": confused,
		"claims swapped":             strings.Join(reader, "."),
		"another cluster's":          sign(t, foreign, NewGrant(public, Admin)),
	} {
		if _, err := v.Verify(text, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v, want ErrInvalid", name, err)
		}
	}
	if n := v.genuine.Len(); n != 0 {
		t.Errorf("%d forgeries were remembered", n)
	}
}

func TestSenselessGrantsAreNotSigned(t *testing.T) {
	for _, g := range []Grant{
		{Rights: []Right{Read}},
		{ID: "x"},
		{ID: "x", Rights: []Right{"root"}},
		{ID: "x", Rights: []Right{Admin}, Prefix: "wagon/"},
		{ID: "x", Rights: []Right{Admin}, Prefixes: []string{"a/", "b/"}},
		{ID: "x", Roles: []string{"fitter"}, Prefix: "wagon/"},
		{ID: "x", Rights: []Right{Read}, Claims: map[string]string{"depot": "york"}},
		{ID: "x", Name: "quarry", Rights: []Right{Sync}, Prefixes: []string{"a/"}, Roles: []string{"fitter"}},
	} {
		if _, err := Sign(key, g); err == nil {
			t.Errorf("signed %+v", g)
		}
	}
}

// Releases 2.0 and 3.0 signed the first of the list as the claim prefix too.
func TestAListOfPrefixesOutranksTheSingleOne(t *testing.T) {
	c := claims{RegisteredClaims: jwt.RegisteredClaims{ID: "x"}, Rights: []Right{Read}, Prefix: "a/", Prefixes: []string{"a/", "b/"}}
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
	if err != nil {
		t.Fatal(err)
	}
	if g, err := NewVerifier(public).Verify(text, now); err != nil || len(g.OwnPrefixes()) != 2 {
		t.Errorf("it is verified as %+v (%v)", g, err)
	}
}

func TestAnIDWithAWrongLetterOrOfAnotherClusterIsNone(t *testing.T) {
	v, id := NewVerifier(public), NewGrant(public, Read).ID
	foreign, _, _ := ed25519.GenerateKey(nil)
	if !v.IsID(id) || v.IsID(id[1:]) || v.IsID(id+"a") || v.IsID(NewGrant(foreign, Read).ID) {
		t.Errorf("%s is not told apart from a shorter id, a longer one, or another cluster's", id)
	}
	for i := range id {
		for letter := 'a'; letter <= 'z'; letter++ {
			if wrong := id[:i] + string(letter) + id[i+1:]; wrong != id && v.IsID(wrong) {
				t.Errorf("%s passes for %s", wrong, id)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	genuine := sign(f, key, Grant{ID: "x", Rights: []Right{Read}, Prefix: "wagon/"})
	for _, seed := range []string{genuine, genuine + "\n", genuine + "=", genuine[:len(genuine)-1], ".."} {
		f.Add(seed)
	}
	v := NewVerifier(public)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := v.Verify(text, now); (err == nil) != (text == genuine) {
			t.Errorf("Verify(%q) = %v", text, err)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	text, v := sign(b, key, NewGrant(public, Read)), NewVerifier(public)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			v.parse(text)
		}
	})
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			v.Verify(text, now)
		}
	})
}

func TestATokenWhoseOnePrefixCouldStartNoKeyIsRefused(t *testing.T) {
	c := claims{RegisteredClaims: jwt.RegisteredClaims{ID: "old"}, Rights: []Right{Read}, Prefix: "\x01"}
	if _, err := Sign(key, *c.grant()); err == nil {
		t.Error("it was signed")
	}
	text, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
	if _, err := NewVerifier(public).Verify(text, now); !errors.Is(err, ErrInvalid) {
		t.Errorf("one that release 2.0 signed: %v", err)
	}
}
