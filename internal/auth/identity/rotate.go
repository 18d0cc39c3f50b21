package identity

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/roster"
)

// A rotation replaces the authority's key, the token key and every member's key, in two
// steps. After each the operator takes the identities to the depots, at any pace.
//
// In the first, members trust both authorities, and show a certificate of the new one
// that the old one has endorsed. So they can talk to those that have taken neither step,
// and to those that have taken both. The second drops the old authority.
//
// Meanwhile the new authority is in admin/next. Either step can be run again if it is cut short.

// ErrNotRotating is returned for an attempt to finish a rotation that has not begun.
var ErrNotRotating = errors.New("no rotation has begun")

// Rotating reports whether a rotation has begun and not finished. A depot may then have another key than its folder here.
func (a *Authority) Rotating() bool { return a.previous != nil }

// BeginRotation takes the first step for the cluster that was founded in dir.
func BeginRotation(dir string) error {
	admin := filepath.Join(dir, AdminDir)
	a, err := LoadAuthority(admin)
	if err == nil && a.previous == nil {
		if err = a.createSuccessor(); err == nil {
			a, err = a.successor()
		}
	}
	if err != nil {
		return err
	}
	if err := replaceFiles(admin, file{authorityCertFile, public, a.Roots()}); err != nil {
		return err
	}
	return a.reissueAll(dir, a)
}

// FinishRotation takes the second step.
func FinishRotation(dir string) error {
	admin := filepath.Join(dir, AdminDir)
	both, err := LoadAuthority(admin)
	if err != nil {
		return err
	} else if both.previous == nil {
		return ErrNotRotating
	}
	next, err := readAuthority(both.dir)
	if err != nil {
		return err
	}
	if err := both.reissueAll(dir, next); err != nil {
		return err
	}
	for _, f := range []file{
		{name: authorityKeyFile, mode: secret}, {name: authorityCertFile, mode: public}, {name: tokenKeyFile, mode: secret},
		{name: clusterFile, mode: secret}, {name: TokenFile, mode: secret}, {name: grantsFile, mode: secret},
	} {
		if f.data, err = os.ReadFile(filepath.Join(next.dir, f.name)); err == nil {
			err = replaceFiles(admin, f)
		}
		if err != nil {
			return err
		}
	}
	// Moved first, so that no crash leaves half of a successor.
	if err := os.Rename(next.dir, both.previous.scratchDir()); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(both.previous.scratchDir()), syncDir(admin))
}

func (a *Authority) scratchDir() string { return filepath.Join(a.dir, successorDir+".tmp") }

func (a *Authority) createSuccessor() error {
	next, err := newAuthority(a.cert.Subject.CommonName, a.cluster)
	if err != nil {
		return err
	}
	endorsement, err := x509.CreateCertificate(rand.Reader, next.cert, a.cert, next.key.Public(), a.key)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(a.scratchDir()); err != nil {
		return err
	}
	if err := next.create(a.scratchDir(), file{endorsementFile, public, encodePEM(certificateBlock, endorsement)}); err != nil {
		return err
	}
	return errors.Join(os.Rename(next.dir, filepath.Join(a.dir, successorDir)), syncDir(a.dir))
}

// successor returns the authority that is taking a's place, or a itself if none is.
func (a *Authority) successor() (*Authority, error) {
	dir := filepath.Join(a.dir, successorDir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	next, err := readAuthority(dir)
	if err != nil {
		return nil, err
	}
	next.previous, next.cluster.TokenKeys = a, append(next.cluster.TokenKeys, a.cluster.TokenKeys...)
	next.cluster.Banned = withBans(next.cluster.Banned, a.cluster.Banned...)
	next.endorsement, err = os.ReadFile(filepath.Join(dir, endorsementFile))
	return next, err
}

// reissueAll has issuer rewrite each identity in dir, which a must recognise.
func (a *Authority) reissueAll(dir string, issuer *Authority) error {
	names, err := Issued(dir)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	for _, name := range names {
		group.Go(func() error {
			folder := filepath.Join(dir, name, MemberDir)
			old, m, err := a.readIssued(folder)
			if err == nil {
				err = issuer.reissue(folder, m, old)
			}
			if err != nil {
				return fmt.Errorf("reissue the identity of %s: %w", name, err)
			}
			return nil
		})
	}
	edges, err := identitiesWith(dir, edgeFile)
	for _, name := range edges {
		group.Go(func() error { return issuer.reissueEdge(filepath.Join(dir, name, MemberDir)) })
	}
	return errors.Join(err, group.Wait())
}

// reissue rewrites an identity. A key that the old authority signed is replaced, since
// whoever took that authority's folder probably took the members' beside it.
func (a *Authority) reissue(dir string, m roster.Member, old *x509.Certificate) error {
	c, err := readCluster(dir)
	if err != nil {
		return err
	}
	c.TokenKeys = a.cluster.TokenKeys
	list, err := c.encode()
	if err != nil {
		return err
	}
	files, publicKey := []file{{authorityCertFile, public, a.Roots()}, {clusterFile, secret, list}}, old.PublicKey
	if !a.signed(old) {
		key, err := newKey()
		if err != nil {
			return err
		}
		keyPEM, err := encodeKey(key)
		if err != nil {
			return err
		}
		files, publicKey = append(files, file{memberKeyFile, secret, keyPEM}), key.Public()
	}
	cert, err := a.signMember(m, publicKey, Lifetime, hostsOf(old))
	if err != nil {
		return err
	}
	// The certificate goes last: until it is there, running the step again makes another key.
	return replaceFiles(dir, append(files, file{memberCertFile, public, cert})...)
}
