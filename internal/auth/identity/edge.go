package identity

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// An edge's identity folder has ca.crt, its sync token in TokenFile, and these.
const (
	edgeCertFile = "edge.crt"
	edgeKeyFile  = "edge.key"
	edgeFile     = "edge.json"
)

// edgeKeys is the contents of edge.json. The secret is the edge's own, so
// whoever steals the folder can sign no context or session that a member would open.
type edgeKeys struct {
	Name      string              `json:"name"`
	Secret    []byte              `json:"secret"`
	TokenKeys []ed25519.PublicKey `json:"token_keys"`
}

// An Edge is the identity of a site that holds part of the records. Its certificate is only a
// server's, and names no member, so no member takes it for a peer. It is safe for concurrent use.
type Edge struct {
	dir, name string
	roots     *x509.CertPool
	signer    *signed.Signer
	clients   *token.Verifier
	own       *token.Verifier // checks the sync token as a member would
	keyPair   *keyPair
}

// LoadEdge reads an edge's identity folder.
func LoadEdge(dir string) (*Edge, error) {
	keys, err := readEdgeKeys(dir)
	e := &Edge{
		dir: dir, name: keys.Name, signer: signed.New(keys.Secret),
		clients: token.NewEdgeVerifier(keys.Name, keys.TokenKeys...), own: token.NewVerifier(keys.TokenKeys...),
	}
	if err == nil {
		e.roots, err = readRoots(filepath.Join(dir, authorityCertFile))
	}
	if err == nil {
		e.keyPair, err = loadKeyPair(filepath.Join(dir, edgeCertFile), filepath.Join(dir, edgeKeyFile), func(tls.Certificate) error { return nil })
	}
	if err == nil {
		_, _, err = e.SyncToken()
	}
	if err != nil {
		return nil, fmt.Errorf("load the edge's identity: %w", err)
	}
	return e, nil
}

func readEdgeKeys(dir string) (keys edgeKeys, err error) {
	path := filepath.Join(dir, edgeFile)
	if err := disk.LoadUpTo(vfs.Default, path, clusterFormat, &keys); err != nil {
		return edgeKeys{}, err
	} else if len(keys.Secret) != secretBytes || slices.ContainsFunc(keys.TokenKeys, wrongSize) {
		return edgeKeys{}, fmt.Errorf("%s: the keys are damaged", path)
	}
	return keys, nil
}

// Name returns the edge's.
func (e *Edge) Name() string { return e.name }

// Cluster is as for a member.
func (e *Edge) Cluster() string { return e.keyPair.current().Leaf.Issuer.CommonName }

// Expiry returns when the edge's certificate runs out.
func (e *Edge) Expiry() time.Time { return e.keyPair.current().Leaf.NotAfter }

// Signer returns the edge's own signer of contexts and sessions.
func (e *Edge) Signer() *signed.Signer { return e.signer }

// Tokens returns the verifier of the tokens that were made for this edge.
func (e *Edge) Tokens() *token.Verifier { return e.clients }

// APITLS serves the client API under the edge's certificate.
func (e *Edge) APITLS() *tls.Config { return e.keyPair.serverTLS() }

// Roots returns a copy of the certificates by which parents are recognised.
func (e *Edge) Roots() *x509.CertPool { return e.roots.Clone() }

// SyncToken reads the token that the edge shows to its parents. The file may be replaced while the edge runs.
func (e *Edge) SyncToken() (text string, prefixes []string, _ error) {
	path := filepath.Join(e.dir, TokenFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", nil, err
	}
	text = strings.TrimSpace(string(data))
	grant, err := e.own.Verify(text, time.Time{}) // only a parent judges its expiry
	if err != nil {
		return "", nil, fmt.Errorf("%s: %w", path, err)
	} else if !grant.Allows(token.Sync) || grant.Name != e.name {
		return "", nil, fmt.Errorf("%s is not the token of the edge %s", path, e.name)
	}
	return text, grant.Prefixes, nil
}

// NewEdgeGrant returns the grant of an edge's sync token. Its prefixes are in order, and none lies within another.
func (a *Authority) NewEdgeGrant(name string, prefixes []string) (token.Grant, error) {
	g := a.NewGrant(token.Sync)
	if g.Name = name; !memberName.MatchString(name) || strings.EqualFold(name, AdminDir) {
		return g, fmt.Errorf("bad edge name %q: use up to 63 letters, digits, dots, dashes and underscores, "+
			"starting with a letter or digit, and not %q", name, AdminDir)
	}
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if last := len(g.Prefixes) - 1; last < 0 || !strings.HasPrefix(prefix, g.Prefixes[last]) {
			g.Prefixes = append(g.Prefixes, prefix)
		}
	}
	return g, nil
}

// EdgeGrants returns the sync tokens that have been made for an edge, oldest first.
func (a *Authority) EdgeGrants(name string) ([]token.Grant, error) {
	current, old, err := a.Grants()
	return slices.DeleteFunc(slices.Concat(old, current), func(g token.Grant) bool { return !g.Allows(token.Sync) || g.Name != name }), err
}

// IssueEdge creates the identity folder of the edge that g names, or rewrites it, and returns the sync token.
// A folder that exists keeps its secret, its key and its hosts, so its clients' contexts go on working.
func (a *Authority) IssueEdge(dir string, g token.Grant, hosts []string) (string, error) {
	if slices.ContainsFunc(hosts, func(host string) bool { return strings.EqualFold(host, peerHost) }) {
		return "", fmt.Errorf("only members are known as %s", peerHost)
	}
	keys, err := readEdgeKeys(dir)
	if errors.Is(err, fs.ErrNotExist) {
		keys = edgeKeys{Name: g.Name, Secret: make([]byte, secretBytes)}
		rand.Read(keys.Secret)
		if hosts = append(hosts, "localhost", "127.0.0.1", "::1"); disk.Exists(vfs.Default, dir) {
			return "", fmt.Errorf("%s exists, and is no edge's identity", dir)
		}
		return a.writeEdge(dir, createFolder, keys, nil, g, hosts)
	} else if err != nil {
		return "", err
	}
	old, err := readCertificate(filepath.Join(dir, edgeCertFile))
	if err != nil {
		return "", err
	} else if keys.Name != g.Name || old.Issuer.CommonName != a.cert.Subject.CommonName {
		return "", fmt.Errorf("%s is the identity of the edge %s of %s", dir, keys.Name, old.Issuer.CommonName)
	}
	var key *ecdsa.PrivateKey
	if a.signed(old) { // a rotation replaces it, as it does a member's
		if key, err = readKey[*ecdsa.PrivateKey](filepath.Join(dir, edgeKeyFile)); err != nil {
			return "", err
		}
	}
	return a.writeEdge(dir, replaceFiles, keys, key, g, append(hostsOf(old), hosts...))
}

// writeEdge draws a new key if it is given none.
func (a *Authority) writeEdge(dir string, write func(string, ...file) error, keys edgeKeys, key *ecdsa.PrivateKey, g token.Grant, hosts []string) (text string, err error) {
	if key == nil {
		if key, err = newKey(); err != nil {
			return "", err
		}
	}
	keys.TokenKeys = a.cluster.TokenKeys
	encoded, keysErr := disk.Encode(clusterFormat, keys)
	keyPEM, keyErr := encodeKey(key)
	cert, certErr := a.sign(pkix.Name{CommonName: g.Name}, key.Public(), Lifetime, hosts, x509.ExtKeyUsageServerAuth)
	if err = errors.Join(keysErr, keyErr, certErr); err == nil {
		text, err = a.Token(g)
	}
	if err != nil {
		return "", err
	}
	return text, write(dir,
		file{authorityCertFile, public, a.Roots()},
		file{edgeFile, secret, append(encoded, '\n')},
		file{edgeKeyFile, secret, keyPEM},
		file{TokenFile, secret, []byte(text + "\n")},
		file{edgeCertFile, public, cert})
}

// reissueEdge is a step of a rotation. The edge keeps its prefixes.
func (a *Authority) reissueEdge(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, TokenFile))
	if err != nil {
		return err
	}
	old, err := token.Inspect(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	g, err := a.NewEdgeGrant(old.Name, old.Prefixes)
	if err == nil {
		_, err = a.IssueEdge(dir, g, nil)
	}
	return err
}
