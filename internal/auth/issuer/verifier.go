package issuer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// tokenBytesMax has room for two hundred groups that are named by UUIDs.
	tokenBytesMax = 16 << 10
	// These bound the cache. Only genuine tokens enter it, so a stranger cannot push them out.
	cachedMax, cachedBytesMax = 4096, 4 << 20
	// clockLeeway lets a depot whose clock is slow accept a token that was made a moment ago. An expiry has none.
	clockLeeway = time.Minute
)

// ErrRefused is wrapped by every reason for which a provider's token is not genuine, or not for this cluster.
var ErrRefused = errors.New("the provider's token is refused")

// A Verifier checks tokens against one state of the cluster's issuers. It remembers the genuine ones, since a
// signature costs more than the call that it guards. It is safe for concurrent use.
type Verifier struct {
	byISS map[string][]*versions

	mu      sync.Mutex
	genuine *simplelru.LRU[string, genuine]
	bytes   int // of the tokens in genuine
	// A call asks about its token several times, and comparing a string with itself is free where hashing it is not.
	lastText string
	last     genuine
}

type genuine struct {
	grant     *token.Grant
	notBefore time.Time
}

// NewVerifier returns one for the entries of [declared.Issuers].
func NewVerifier(entries []declared.Entry) *Verifier {
	v := &Verifier{byISS: map[string][]*versions{}}
	v.genuine, _ = simplelru.NewLRU(cachedMax, func(text string, _ genuine) { v.bytes -= len(text) }) // fails only for a size below one
	for _, e := range entries {
		vs := readVersions(e)
		v.byISS[vs.latest.Issuer] = append(v.byISS[vs.latest.Issuer], vs)
	}
	return v
}

// Knows reports whether a token has lately been found to be a provider's. It takes no lock if there is no issuer.
func (v *Verifier) Knows(text string) bool {
	_, known := v.recall(text)
	return known
}

func (v *Verifier) recall(text string) (genuine, bool) {
	if len(v.byISS) == 0 {
		return genuine{}, false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if text == v.lastText && text != "" {
		return v.last, true
	}
	g, known := v.genuine.Get(text)
	if known {
		v.lastText, v.last = text, g
	}
	return g, known
}

func (v *Verifier) remember(text string, g genuine) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.genuine.Contains(text) {
		return
	}
	v.lastText, v.last = strings.Clone(text), g
	v.genuine.Add(v.lastText, g)
	for v.bytes += len(text); v.bytes > cachedBytesMax; {
		v.genuine.RemoveOldest()
	}
}

// Verify returns a token's grant, which the caller must not change. edge is the name of the site that asks, or empty for a member.
func (v *Verifier) Verify(text, edge string, now time.Time) (*token.Grant, error) {
	g, known := v.recall(text)
	if !known {
		p, err := v.accept(text)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		g.grant = &token.Grant{ID: "person:" + p.name, Name: p.name, Roles: p.roles, Claims: p.claims, Expires: p.expires, Edge: p.edge}
		g.grant.FromProvider, g.grant.AdminRoles, g.notBefore = true, p.adminRoles, p.notBefore
		v.remember(text, g)
	}
	switch {
	case g.grant.Expired(now):
		return nil, token.ErrExpired
	case now.Add(clockLeeway).Before(g.notBefore):
		return nil, fmt.Errorf("%w: its nbf or iat is in the future, by this site's clock", ErrRefused)
	case g.grant.Edge != edge && g.grant.Edge != "":
		return nil, fmt.Errorf("%w: only the edge %s accepts it", token.ErrElsewhere, g.grant.Edge)
	case g.grant.Edge != edge:
		return nil, fmt.Errorf("%w: this is an edge, which needs the issuer's audience followed by %s%s", token.ErrElsewhere, edgeInfix, edge)
	}
	return g.grant, nil
}

// accept tries each issuer that has the token's iss, in the order of their names. They may differ in their audiences.
func (v *Verifier) accept(text string) (person, error) {
	signed, iss, err := parse(text)
	if err != nil {
		return person{}, err
	}
	for _, vs := range v.byISS[iss] {
		p, refusal := vs.accept(signed)
		if refusal == nil {
			return p, nil
		}
		err = cmp.Or(err, refusal)
	}
	return person{}, cmp.Or(err, fmt.Errorf("no issuer %.200q is declared", iss))
}

// IsToken reports whether some provider claims to have signed a token. The cluster's own have no iss.
func IsToken(text string) bool {
	_, iss, _ := parse(text)
	return iss != ""
}

// parse checks a token's form and its algorithm, and nothing else.
func parse(text string) (_ *jose.JSONWebSignature, iss string, _ error) {
	if len(text) > tokenBytesMax {
		return nil, "", fmt.Errorf("it has over %d bytes", tokenBytesMax)
	}
	signed, err := jose.ParseSignedCompact(text, algorithms)
	if err != nil {
		return nil, "", err
	}
	var claims struct {
		Issuer string `json:"iss"`
	}
	err = json.Unmarshal(signed.UnsafePayloadWithoutVerification(), &claims)
	return signed, claims.Issuer, err
}
