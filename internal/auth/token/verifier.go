package token

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"
)

var (
	// ErrInvalid is returned for a token that this cluster did not issue.
	ErrInvalid = errors.New("the token is damaged, or was not issued by this cluster")
	// ErrExpired is returned for a genuine token whose time has passed.
	ErrExpired = errors.New("the token has expired")
	// ErrElsewhere is returned for a genuine token that is shown at a site which it was not made for.
	ErrElsewhere = errors.New("the token was made for another site")
)

const (
	// cachedTokens is far more than one depot has tablets. Only genuine
	// tokens enter the cache, so a stranger cannot push them out.
	cachedTokens = 4096
	// maxTokenBytes fits the longest prefix, escaped and then encoded.
	maxTokenBytes = 16 << 10
)

// A Verifier checks tokens. It remembers the genuine ones, because a signature
// check costs more than the read that it guards. It is safe for concurrent use.
type Verifier struct {
	keys    []ed25519.PublicKey
	edge    string // whose tokens it accepts; empty at a member
	parser  *jwt.Parser
	genuine *lru.Cache[string, *Grant]
}

// NewVerifier returns a verifier of the tokens signed by the private half of any of the keys.
// There are two while the key is being rotated.
func NewVerifier(keys ...ed25519.PublicKey) *Verifier {
	genuine, _ := lru.New[string, *Grant](cachedTokens) // fails only for a size below one
	return &Verifier{
		keys:    keys,
		genuine: genuine,
		parser: jwt.NewParser(
			jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
			jwt.WithStrictDecoding(),
			jwt.WithoutClaimsValidation(), // Verify checks the expiry, on cache hits too
		),
	}
}

// NewEdgeVerifier is NewVerifier for an edge. It accepts only the tokens that were made for that edge,
// so that its clients never show it one that a thief could use at a member.
func NewEdgeVerifier(edge string, keys ...ed25519.PublicKey) *Verifier {
	v := NewVerifier(keys...)
	v.edge = edge
	return v
}

// Edge returns the name of the edge whose tokens it accepts, or nothing at a member.
func (v *Verifier) Edge() string { return v.edge }

// Verify returns the token's grant, which the caller must not change.
func (v *Verifier) Verify(text string, now time.Time) (*Grant, error) {
	g, ok := v.genuine.Get(text)
	if !ok {
		if g = v.parse(text); g == nil {
			return nil, ErrInvalid
		}
		v.genuine.Add(strings.Clone(text), g)
	}
	switch {
	case g.Expired(now):
		return nil, ErrExpired
	case g.Edge != v.edge && g.Edge != "":
		return nil, fmt.Errorf("%w: only the edge %s accepts it", ErrElsewhere, g.Edge)
	case g.Edge != v.edge:
		return nil, fmt.Errorf("%w: this is an edge, which accepts only those of depot token create --edge %s", ErrElsewhere, v.edge)
	}
	return g, nil
}

func (v *Verifier) parse(text string) *Grant {
	// Base64 decoding skips line ends, which would give one token many spellings.
	if len(text) > maxTokenBytes || strings.ContainsAny(text, "\r\n") {
		return nil
	}
	for _, key := range v.keys {
		var c claims
		_, err := v.parser.ParseWithClaims(text, &c, func(*jwt.Token) (any, error) { return key, nil })
		if g := c.grant(); err == nil && g.validate() == nil {
			return g
		}
	}
	return nil
}
