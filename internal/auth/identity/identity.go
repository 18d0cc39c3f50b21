// Package identity owns a cluster's keys: the authority that issues members
// and tokens, and each member's identity folder.
//
// A TLS connection made with its peer configurations has a member of the same
// cluster at each end, and PeerID says which. Whether that member has since
// been removed is replicated state, and the caller's to check.
//
// An identity folder holds:
//
//	ca.crt        the authority's certificate
//	member.crt    this member's id and name, signed by the authority
//	member.key    its private key
//	cluster.json  the sealing secret, the key that checks tokens, and the member list
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/seal"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/roster"
)

// An Identity is what one member knows that a stranger does not. It is safe
// for concurrent use.
type Identity struct {
	dir      string
	self     roster.Member
	founders []roster.Member
	roots    *x509.CertPool
	sealer   *seal.Sealer
	tokens   *token.Verifier

	mu       sync.Mutex
	cert     *tls.Certificate
	certFile os.FileInfo // of member.crt when it was last read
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
	id := &Identity{dir: dir, founders: c.Members, sealer: seal.New(c.Secret), tokens: token.NewVerifier(c.TokenKey)}
	if id.roots, err = readRoots(filepath.Join(dir, authorityCertFile)); err != nil {
		return nil, err
	}
	if id.cert, id.self, err = id.readCertificate(); err != nil {
		return nil, err
	}
	return id, nil
}

// readCertificate reads the member's key pair and checks that it is of this
// cluster. An expired one passes: its depot must still serve its own crews.
func (id *Identity) readCertificate() (*tls.Certificate, roster.Member, error) {
	path := filepath.Join(id.dir, memberCertFile)
	cert, err := tls.LoadX509KeyPair(path, filepath.Join(id.dir, memberKeyFile))
	if err != nil {
		return nil, roster.Member{}, fmt.Errorf("%s: %w", path, err)
	}
	self, err := issuedTo(cert.Leaf, id.roots, id.founders)
	if err != nil {
		return nil, roster.Member{}, fmt.Errorf("%s: %w", path, err)
	}
	return &cert, self, nil
}

// certificate returns the current certificate, reading the file again if it
// has changed. A half-copied or foreign file leaves the old one in use.
func (id *Identity) certificate() *tls.Certificate {
	id.mu.Lock()
	defer id.mu.Unlock()
	info, err := os.Stat(filepath.Join(id.dir, memberCertFile))
	if err != nil || unchanged(id.certFile, info) {
		return id.cert
	}
	if cert, self, err := id.readCertificate(); err == nil && self == id.self {
		id.cert, id.certFile = cert, info
	}
	return id.cert
}

func unchanged(old, now os.FileInfo) bool {
	return old != nil && os.SameFile(old, now) && old.ModTime().Equal(now.ModTime()) && old.Size() == now.Size()
}

// Self returns the member that this identity was issued to.
func (id *Identity) Self() roster.Member { return id.self }

// Cluster returns the name of the cluster's authority, which has a random part.
func (id *Identity) Cluster() string { return id.certificate().Leaf.Issuer.CommonName }

// Founders returns the member list that the identity was issued with, itself
// included. Later changes to the membership are replicated records.
func (id *Identity) Founders() []roster.Member { return slices.Clone(id.founders) }

// Expiry returns when the member's certificate runs out, unless it is renewed.
func (id *Identity) Expiry() time.Time { return id.certificate().Leaf.NotAfter }

// Sealer returns the cluster's sealer of contexts and sessions.
func (id *Identity) Sealer() *seal.Sealer { return id.sealer }

// Tokens returns the verifier of the cluster's bearer tokens.
func (id *Identity) Tokens() *token.Verifier { return id.tokens }
