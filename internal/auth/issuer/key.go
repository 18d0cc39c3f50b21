package issuer

import (
	"crypto"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// A shorter RSA key can be broken, and a longer one lets a stranger's token take much of a core.
const rsaBitsMin, rsaBitsMax = 2048, 4096

// A Key is a provider's public key.
type Key struct {
	jwk jose.JSONWebKey
	// expires is the JWK's exp, or zero. No token of the key is accepted after it.
	expires    time.Time
	operations []string // its key_ops, if it has any
}

// TrimKey leaves out of a JWK what nothing here uses, and some reader might refuse: its certificate, and any unknown member that is nested.
func TrimKey(text []byte) json.RawMessage {
	var members map[string]json.RawMessage
	if json.Unmarshal(text, &members) != nil {
		return text
	}
	before := len(members)
	maps.DeleteFunc(members, func(name string, value json.RawMessage) bool {
		nested := value[0] == '{' || value[0] == '[' && json.Unmarshal(value, new([]string)) != nil
		return nested || strings.HasPrefix(name, "x5")
	})
	if len(members) < before {
		text, _ = json.Marshal(members) // they have just been JSON
	}
	return text
}

// ParseKey reads a JWK.
func ParseKey(text []byte) (Key, error) {
	text = TrimKey(text)
	var jwk jose.JSONWebKey
	var extra struct {
		Expires *jwt.NumericDate `json:"exp"`
	}
	var use struct {
		Operations []string `json:"key_ops"`
	}
	_ = json.Unmarshal(text, &use) // a stored key may have anything there
	if err := errors.Join(jwk.UnmarshalJSON(text), json.Unmarshal(text, &extra)); err != nil {
		return Key{}, err
	} else if !jwk.IsPublic() || !jwk.Valid() {
		return Key{}, errors.New("it must be a public key: every member and edge gets a copy, and could sign with a private or shared one")
	}
	if k, ok := jwk.Key.(*rsa.PublicKey); ok && (k.N.BitLen() < rsaBitsMin || k.N.BitLen() > rsaBitsMax) {
		return Key{}, fmt.Errorf("an RSA key must have %d to %d bits, and this has %d", rsaBitsMin, rsaBitsMax, k.N.BitLen())
	}
	return Key{jwk, extra.Expires.Time(), use.Operations}, nil
}

// Signs reports whether a key is for signatures. Providers publish their encryption keys in the same set.
func (k Key) Signs() bool {
	return agree(k.jwk.Use, "sig") && (len(k.operations) == 0 || slices.Contains(k.operations, "verify") || slices.Contains(k.operations, "sign"))
}

// Same reports whether two JWKs have the same kid and the same key.
func (k Key) Same(other Key) bool {
	public, ok := k.jwk.Key.(interface{ Equal(crypto.PublicKey) bool })
	return ok && k.jwk.KeyID == other.jwk.KeyID && public.Equal(other.jwk.Key)
}

// Rotate returns the keys to store: those that the provider publishes, and then the stored ones that it has withdrawn,
// whose tokens people may still hold. Each of the latter is given an exp of no later than keep from now, and goes once that has passed.
func Rotate(stored, published []json.RawMessage, now time.Time, keep time.Duration) []json.RawMessage {
	var current []Key
	for _, text := range published {
		key, _ := ParseKey(text) // a bad one equals none
		current = append(current, key)
	}
	keys := slices.Clone(published)
	for _, text := range stored {
		key, err := ParseKey(text)
		if err != nil || !key.Signs() || slices.ContainsFunc(current, key.Same) {
			continue
		}
		if text = key.endBy(now.Add(keep), text); key.expires.After(now) && len(keys) < KeysMax {
			keys = append(keys, text)
		}
	}
	return keys
}

// endBy brings the key's expiry forward to t, unless that is zero. It returns the key's JWK, changed to match.
func (k *Key) endBy(t time.Time, text json.RawMessage) json.RawMessage {
	if t.IsZero() || !k.expires.IsZero() && !t.Before(k.expires) {
		return text
	}
	var members map[string]any
	_ = json.Unmarshal(text, &members) // it has been parsed
	members["exp"], k.expires = t.Unix(), t
	text, _ = json.Marshal(members)
	return text
}
