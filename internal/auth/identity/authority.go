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
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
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
	dir      string

	// During a rotation the fields above are the new authority's. These are then the old
	// one, and its signature on the new one's certificate, in PEM.
	previous    *Authority
	endorsement []byte
}

// Found creates a cluster in dir: its authority in admin, and each member's
// identity in NAME/identity. It never overwrites either.
func Found(dir string, members []roster.Member) error {
	if err := checkMembers(members); err != nil {
		return err
	}
	if err := roster.CheckAddresses(members); err != nil {
		return err
	}
	c := cluster{Secret: make([]byte, secretBytes), Members: members}
	rand.Read(c.Secret)
	// The random name lets a trust store hold several clusters' authorities.
	a, err := newAuthority("Depot Ledger cluster "+rand.Text()[:8], c)
	if err != nil {
		return fmt.Errorf("create the authority: %w", err)
	}
	if err := a.create(filepath.Join(dir, AdminDir)); err != nil {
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

// newAuthority makes fresh keys for the named cluster.
func newAuthority(name string, c cluster) (*Authority, error) {
	public, tokenKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	c.TokenKeys = []ed25519.PublicKey{public}
	a := &Authority{cluster: c, tokenKey: tokenKey}
	if a.key, err = newKey(); err != nil {
		return nil, err
	}
	a.cert, err = signAuthority(name, a.key)
	return a, err
}

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// create saves a new authority in dir, with a token that has every right.
func (a *Authority) create(dir string, more ...file) error {
	key, keyErr := encodeKey(a.key)
	tokenKey, tokenKeyErr := encodeKey(a.tokenKey)
	list, listErr := a.cluster.encode()
	err := errors.Join(keyErr, tokenKeyErr, listErr)
	if err == nil {
		err = createFolder(dir, append(more,
			file{authorityCertFile, public, a.Roots()},
			file{authorityKeyFile, secret, key},
			file{tokenKeyFile, secret, tokenKey},
			file{clusterFile, secret, list})...)
	}
	if err != nil {
		return err
	}
	grant := a.NewGrant(token.Read, token.Write, token.Admin)
	a.dir, grant.Name = dir, AdminDir
	admin, err := a.Token(grant)
	if err != nil {
		return err
	}
	return replaceFiles(dir, file{TokenFile, secret, []byte(admin + "\n")})
}

// LoadAuthority reads a cluster's admin folder.
func LoadAuthority(dir string) (*Authority, error) {
	a, err := readAuthority(dir)
	if err == nil {
		a, err = a.successor()
	}
	if err != nil {
		return nil, fmt.Errorf("load the cluster's authority: %w", err)
	}
	return a, nil
}

func readAuthority(dir string) (a *Authority, err error) {
	a = &Authority{dir: dir}
	if a.key, err = readKey[*ecdsa.PrivateKey](filepath.Join(dir, authorityKeyFile)); err == nil {
		a.tokenKey, err = readKey[ed25519.PrivateKey](filepath.Join(dir, tokenKeyFile))
	}
	if err == nil {
		a.cert, err = readCertificate(filepath.Join(dir, authorityCertFile))
	}
	if err == nil {
		a.cluster, err = readCluster(dir)
	}
	return a, err
}

// Roots returns, in PEM, the certificates by which members are recognised.
func (a *Authority) Roots() (roots []byte) {
	if a.previous != nil {
		roots = a.previous.Roots()
	}
	return append(roots, encodePEM(certificateBlock, a.cert.Raw)...)
}

// Issue creates the identity folder dir for a member that joins later. Its
// member list is itself and known, among whom it will look for its first peer.
func (a *Authority) Issue(dir string, m roster.Member, known []roster.Member) error {
	list, err := a.cluster.listing(m, known)
	if err != nil {
		return err
	}
	return a.issue(dir, m, list)
}

// CheckIssued fails unless an identity folder is of this cluster.
func (a *Authority) CheckIssued(dir string) error {
	_, _, err := a.readIssued(dir)
	return err
}

// Relist brings up to date the member list in m's identity folder, which tells an empty disk whom to call and to wait for.
// A listed member that is neither known nor removed stays, since it may have been added beyond a partition.
func (a *Authority) Relist(dir string, m roster.Member, known []roster.Member, removed []causal.MemberID) error {
	if err := a.CheckIssued(dir); err != nil {
		return err
	}
	c, err := readCluster(dir)
	if err != nil {
		return err
	}
	known = slices.Clone(known)
	for _, listed := range c.Members {
		replaces := func(k roster.Member) bool { return k.ID == listed.ID || strings.EqualFold(k.Name, listed.Name) }
		if listed.ID != m.ID && !slices.Contains(removed, listed.ID) && !slices.ContainsFunc(known, replaces) {
			known = append(known, listed)
		}
	}
	list, err := c.listing(m, known)
	if err != nil {
		return err
	}
	return replaceFiles(dir, file{clusterFile, secret, list})
}

func (a *Authority) issue(dir string, m roster.Member, list []byte) error {
	key, err := newKey()
	if err != nil {
		return err
	}
	keyPEM, keyErr := encodeKey(key)
	cert, certErr := a.signMember(m, key.Public(), Lifetime, defaultHosts(m))
	bans, bansErr := bansFile(a.cluster.Banned)
	if err = errors.Join(keyErr, certErr, bansErr); err == nil {
		err = createFolder(dir, append(bans,
			file{authorityCertFile, public, a.Roots()},
			file{memberCertFile, public, cert},
			file{memberKeyFile, secret, keyPEM},
			file{clusterFile, secret, list})...)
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
	old, m, err := a.readIssued(dir)
	if err != nil {
		return err
	}
	cert, err := a.signMember(m, old.PublicKey, lifetime, append(hostsOf(old), hosts...))
	if err != nil {
		return err
	}
	return replaceFiles(dir, file{memberCertFile, public, cert})
}

// readIssued returns the certificate in an identity folder of this cluster, and whom it names.
func (a *Authority) readIssued(dir string) (*x509.Certificate, roster.Member, error) {
	path := filepath.Join(dir, memberCertFile)
	cert, err := readCertificate(path)
	if err != nil {
		return nil, roster.Member{}, err
	}
	if !a.signed(cert) && (a.previous == nil || !a.previous.signed(cert)) {
		return nil, roster.Member{}, fmt.Errorf("%s is not a certificate of this cluster", path)
	}
	id, err := memberID(cert)
	return cert, roster.Member{ID: id, Name: cert.Subject.CommonName}, err
}

func (a *Authority) signed(cert *x509.Certificate) bool {
	return cert.CheckSignatureFrom(a.cert) == nil
}

// Issued returns the names of the members whose identities are beside the authority's folder.
func Issued(dir string) (names []string, err error) { return identitiesWith(dir, memberCertFile) }

// identitiesWith returns the names of the folders in dir whose identities have a file.
func identitiesWith(dir, file string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if _, err := os.Stat(filepath.Join(dir, entry.Name(), MemberDir, file)); err == nil {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
