package identity

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/roster"
)

// Where things are, under the folder that a cluster was founded in.
const (
	AdminDir  = "admin"    // the authority: DIR/admin
	MemberDir = "identity" // a member's identity: DIR/NAME/identity
	TokenFile = "token"    // a token with every right: DIR/admin/token
)

// foundingWorkers overlaps the syncs, which are most of the time that founding takes.
const foundingWorkers = 64

// An Authority issues a cluster's members and tokens. No node needs it.
type Authority struct {
	cert     *x509.Certificate
	key      *ecdsa.PrivateKey // P-256, because browsers refuse Ed25519 certificates
	tokenKey ed25519.PrivateKey
	cluster  cluster
}

// Found creates a cluster in dir: its authority in admin, and each member's
// identity in NAME/identity. It never overwrites either.
func Found(dir string, members []roster.Member) error {
	if err := checkMembers(members); err != nil {
		return err
	}
	a, err := newAuthority(members)
	if err != nil {
		return fmt.Errorf("create the authority: %w", err)
	}
	if err := a.save(filepath.Join(dir, AdminDir)); err != nil {
		return fmt.Errorf("save the authority: %w", err)
	}
	list, err := a.cluster.encode()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	for _, m := range members {
		group.Go(func() error { return a.issue(filepath.Join(dir, m.Name, MemberDir), m, list) })
	}
	return errors.Join(group.Wait(), syncDir(dir))
}

func newAuthority(members []roster.Member) (*Authority, error) {
	a := &Authority{cluster: cluster{Format: clusterFormat, Secret: make([]byte, secretBytes), Members: members}}
	rand.Read(a.cluster.Secret)
	var err error
	if a.cluster.TokenKey, a.tokenKey, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	if a.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	a.cert, err = signAuthority(a.key)
	return a, err
}

func (a *Authority) save(dir string) error {
	key, keyErr := encodeKey(a.key)
	tokenKey, tokenKeyErr := encodeKey(a.tokenKey)
	list, listErr := a.cluster.encode()
	admin, adminErr := a.Token(a.NewGrant(token.Read, token.Write, token.Admin))
	if err := errors.Join(keyErr, tokenKeyErr, listErr, adminErr); err != nil {
		return err
	}
	return createFolder(dir,
		file{authorityCertFile, public, encodePEM(certificateBlock, a.cert.Raw)},
		file{authorityKeyFile, secret, key},
		file{tokenKeyFile, secret, tokenKey},
		file{clusterFile, secret, list},
		file{TokenFile, secret, []byte(admin + "\n")})
}

// LoadAuthority reads a cluster's admin folder.
func LoadAuthority(dir string) (*Authority, error) {
	var a Authority
	var err error
	if a.key, err = readKey[*ecdsa.PrivateKey](filepath.Join(dir, authorityKeyFile)); err == nil {
		a.tokenKey, err = readKey[ed25519.PrivateKey](filepath.Join(dir, tokenKeyFile))
	}
	if err == nil {
		a.cert, err = readCertificate(filepath.Join(dir, authorityCertFile))
	}
	if err == nil {
		a.cluster, err = readCluster(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("load the cluster's authority: %w", err)
	}
	return &a, nil
}

// NewGrant returns a grant of the given rights, under a fresh id that this cluster can revoke.
func (a *Authority) NewGrant(rights ...token.Right) token.Grant {
	return token.NewGrant(a.tokenKey.Public().(ed25519.PublicKey), rights...)
}

// Token returns a bearer token for the grant, valid at every member.
func (a *Authority) Token(g token.Grant) (string, error) { return token.Sign(a.tokenKey, g) }

// Issue creates the identity folder dir for a member that joins later. Its
// member list is itself and known, among whom it will look for its first peer.
func (a *Authority) Issue(dir string, m roster.Member, known []roster.Member) error {
	c := a.cluster
	c.Members = slices.Clone(known)
	if !slices.Contains(known, m) {
		c.Members = append(c.Members, m)
	}
	if err := checkMembers(c.Members); err != nil {
		return err
	}
	list, err := c.encode()
	if err != nil {
		return err
	}
	return a.issue(dir, m, list)
}

func (a *Authority) issue(dir string, m roster.Member, list []byte) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	keyPEM, keyErr := encodeKey(key)
	cert, certErr := a.signMember(m, key.Public(), Lifetime, defaultHosts(m))
	if err = errors.Join(keyErr, certErr); err == nil {
		err = createFolder(dir,
			file{authorityCertFile, public, encodePEM(certificateBlock, a.cert.Raw)},
			file{memberCertFile, public, cert},
			file{memberKeyFile, secret, keyPEM},
			file{clusterFile, secret, list})
	}
	if err != nil {
		return fmt.Errorf("issue the identity of %s: %w", m.Name, err)
	}
	return nil
}

// Renew replaces member.crt in the identity folder dir with one that lasts for
// lifetime from now, and that also names the hosts. The key stays, so that one
// public file is all that need travel; a running member picks it up by itself.
func (a *Authority) Renew(dir string, lifetime time.Duration, hosts ...string) error {
	path := filepath.Join(dir, memberCertFile)
	old, err := readCertificate(path)
	if err != nil {
		return err
	}
	if err := old.CheckSignatureFrom(a.cert); err != nil {
		return fmt.Errorf("%s is not a certificate of this cluster: %w", path, err)
	}
	id, err := memberID(old)
	if err != nil {
		return err
	}
	m := roster.Member{ID: id, Name: old.Subject.CommonName}
	cert, err := a.signMember(m, old.PublicKey, lifetime, append(hostsOf(old), hosts...))
	if err != nil {
		return fmt.Errorf("renew %s: %w", m.Name, err)
	}
	if err := (file{memberCertFile + ".new", public, cert}).write(dir); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDir(dir)
}
