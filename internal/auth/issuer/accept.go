package issuer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// NameBytesMax is the longest author that a version can have.
	NameBytesMax = 64
	// keysTriedMax bounds the work of a token that does not name its key.
	keysTriedMax = 4
	// edgeInfix comes between the issuer's audience and an edge's name, in the aud of a token for that edge.
	edgeInfix = "/edge/"
)

// algorithms has neither "none" nor any with a shared key.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// A person is what a genuine token says of its holder.
type person struct {
	name   string
	roles  []string
	claims map[string]string // those at the top level that are strings
	edge   string            // the one site that accepts the token; empty for the members

	adminRoles         []string // its issuer's
	notBefore, expires time.Time
}

// endBy brings the expiry forward to t, unless that is zero.
func (p *person) endBy(t time.Time) {
	if !t.IsZero() && t.Before(p.expires) {
		p.expires = t
	}
}

// accept checks everything about a token but its times.
func (is *Issuer) accept(signed *jose.JSONWebSignature) (person, error) {
	payload, key, err := is.checkSignature(signed)
	if err != nil {
		return person{}, err
	}
	var registered jwt.Claims
	var all map[string]any
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	switch err := cmp.Or(josejson.Unmarshal(payload, &registered), decoder.Decode(&all)); {
	case err != nil:
		return person{}, fmt.Errorf("its claims cannot be read: %w", err)
	case registered.Issuer != is.Issuer:
		return person{}, errors.New("it has another iss")
	case registered.Expiry == nil || *registered.Expiry <= 0: // to a grant, the zero time means never
		return person{}, errors.New("it has no exp")
	}
	p := person{roles: stringsIn(find(all, is.RolesClaim)), claims: textsIn(all), expires: registered.Expiry.Time()}
	p.notBefore = slices.MaxFunc([]time.Time{registered.NotBefore.Time(), registered.IssuedAt.Time()}, time.Time.Compare)
	p.endBy(key.expires)
	p.adminRoles = is.AdminRoles
	p.name, _ = find(all, is.NameClaim).(string)
	if p.edge, err = is.siteIn(registered.Audience); err != nil {
		return person{}, err
	} else if err := CheckName(p.name); err != nil {
		return person{}, fmt.Errorf("its claim %s: %w", is.NameClaim, err)
	} else if strings.TrimPrefix(is.NameClaim, "/") == "email" && fmt.Sprint(all["email_verified"]) == "false" {
		return person{}, errors.New("its provider has not verified the email address")
	}
	return p, nil
}

// siteIn returns the edge that a token is for, or nothing if it is for the members. A token that an edge
// accepts must be good nowhere else, since the edge's thief would see it.
func (is *Issuer) siteIn(audiences jwt.Audience) (edge string, _ error) {
	for _, audience := range audiences {
		switch name, found := strings.CutPrefix(audience, is.Audience+edgeInfix); {
		case found && edge != "":
			return "", errors.New("its aud names more than one edge")
		case found:
			edge = name
		}
	}
	if edge == "" && !audiences.Contains(is.Audience) {
		return "", fmt.Errorf("its aud does not have %q", is.Audience)
	}
	return edge, nil
}

// CheckName passes a name that a person may have.
func CheckName(name string) error {
	if strings.Trim(name, ".") == "" || len(name) > NameBytesMax || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a person's name must be 1 to %d bytes of UTF-8, with no control characters, and not only dots", NameBytesMax)
	}
	return nil
}

// checkSignature returns the payload of a token that one of the issuer's keys has signed.
func (is *Issuer) checkSignature(signed *jose.JSONWebSignature) ([]byte, Key, error) {
	header, tried := signed.Signatures[0].Protected, 0
	for _, key := range is.keys {
		if !key.Signs() || !agree(key.jwk.KeyID, header.KeyID) || !agree(key.jwk.Algorithm, header.Algorithm) {
			continue
		} else if payload, err := signed.Verify(key.jwk.Key); err == nil {
			return payload, key, nil
		} else if tried++; tried == keysTriedMax {
			break
		}
	}
	if tried == 0 {
		return nil, Key{}, fmt.Errorf("no stored key has its kid %.80q and its alg %s; if the provider has a new key, run depot issuer sync",
			header.KeyID, header.Algorithm)
	}
	return nil, Key{}, errors.New("its signature is wrong")
}

// agree reports whether two optional parameters are equal, or either is left out.
func agree(a, b string) bool { return a == b || a == "" || b == "" }

// find returns the claim that has a name or a JSON Pointer, or nil.
func find(claims map[string]any, name string) any {
	if !strings.HasPrefix(name, "/") {
		return claims[name]
	}
	var found any = claims
	for token := range jsontext.Pointer(name).Tokens() {
		object, _ := found.(map[string]any)
		found = object[token]
	}
	return found
}

// stringsIn returns a claim that is a string, or the strings in one that is an array.
func stringsIn(claim any) (texts []string) {
	items, isArray := claim.([]any)
	if !isArray {
		items = []any{claim}
	}
	for _, item := range items {
		if text, ok := item.(string); ok {
			texts = append(texts, text)
		}
	}
	return texts
}

func textsIn(claims map[string]any) map[string]string {
	texts := map[string]string{}
	for name, claim := range claims {
		if text, isString := claim.(string); isString {
			texts[name] = text
		}
	}
	return texts
}
