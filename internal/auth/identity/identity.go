// Package identity owns a cluster's keys: the authority that issues members
// and tokens, and each member's identity folder.
//
// A TLS connection made with its peer configurations has a member of the same
// cluster at each end, and PeerID says which. Whether that member has since
// been removed is replicated state, and the caller's to check.
//
// An identity folder holds:
//
//	ca.crt        the authority's certificate, and during a rotation its successor's
//	member.crt    this member's id and name, signed by the authority
//	member.key    its private key
//	cluster.json  the signing secret, the key that checks tokens, and the member list
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/roster"
)

// An Identity is what one member knows that a stranger does not. It is safe
// for concurrent use.
type Identity struct {
	self     roster.Member
	founders []roster.Member
	banned   []roster.Member
	roots    *x509.CertPool
	signer   *signed.Signer
	tokens   *token.Verifier
	keyPair  *keyPair
}

// Load reads a member's identity folder.
func Load(dir string) (*Identity, error) {
	id, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("load identity: %w", err)
	}
	return id, nil
}

func load(dir string) (*Identity, error) {
	c, err := readCluster(dir)
	if err != nil {
		return nil, err
	}
	id := &Identity{founders: c.Members, banned: c.Banned, signer: signed.New(c.Secret), tokens: token.NewVerifier(c.TokenKeys...)}
	if id.roots, err = readRoots(filepath.Join(dir, authorityCertFile)); err != nil {
		return nil, err
	}
	if id.keyPair, err = loadKeyPair(filepath.Join(dir, memberCertFile), filepath.Join(dir, memberKeyFile), id.checkOwn); err != nil {
		return nil, err
	}
	return id, nil
}

// checkOwn passes a certificate of this cluster, and after the first only those of
// the same member. An expired one passes: its depot must still serve its own crews.
func (id *Identity) checkOwn(cert tls.Certificate) error {
	self, err := issuedTo(cert, id.roots, id.founders)
	switch {
	case err != nil:
		return err
	case id.self == roster.Member{}:
		id.self = self
	case id.self != self:
		return fmt.Errorf("it is the certificate of %s", self.Name)
	}
	return nil
}

// Self returns the member that this identity was issued to.
func (id *Identity) Self() roster.Member { return id.self }

// Cluster returns the name of the cluster's authority, which has a random part.
func (id *Identity) Cluster() string { return id.keyPair.current().Leaf.Issuer.CommonName }

// Founders returns the member list that the identity was issued with, itself
// included. Later changes to the membership are replicated records.
func (id *Identity) Founders() []roster.Member { return slices.Clone(id.founders) }

// Banned returns the members that were known to be removed by force when the identity was copied from the operator's folder.
func (id *Identity) Banned() []roster.Member { return slices.Clone(id.banned) }

// Expiry returns when the member's certificate runs out, unless it is renewed.
func (id *Identity) Expiry() time.Time { return id.keyPair.current().Leaf.NotAfter }

// Signer returns the cluster's signer of contexts and sessions.
func (id *Identity) Signer() *signed.Signer { return id.signer }

// Tokens returns the verifier of the cluster's bearer tokens.
func (id *Identity) Tokens() *token.Verifier { return id.tokens }
