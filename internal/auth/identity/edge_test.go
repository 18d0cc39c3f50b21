package identity

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// A siding is a cluster's folder, with the member york and the edge quarry.
type siding struct {
	*testing.T
	dir string
}

func newSiding(t *testing.T) siding {
	s := siding{t, t.TempDir()}
	s.must(Found(s.dir, []roster.Member{{ID: 1, Name: "york", Address: "york:7401"}}))
	s.must(s.add("quarry", []string{"wagon/12", "stock/", "wagon/123"}, "quarry.example"))
	return s
}

func (s siding) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s siding) folder(name string) string { return filepath.Join(s.dir, name, MemberDir) }

func (s siding) authority() *Authority {
	a, err := LoadAuthority(filepath.Join(s.dir, AdminDir))
	s.must(err)
	return a
}

func (s siding) add(name string, prefixes []string, hosts ...string) error {
	g, err := s.authority().NewEdgeGrant(name, prefixes)
	if err == nil {
		_, err = s.authority().IssueEdge(s.folder(name), g, hosts)
	}
	return err
}

func (s siding) load() (*Identity, *Edge) {
	york, err := Load(s.folder("york"))
	s.must(err)
	quarry, err := LoadEdge(s.folder("quarry"))
	s.must(err)
	return york, quarry
}

func TestAnEdgesFolderOpensNothingOfAMembers(t *testing.T) {
	s := newSiding(t)
	york, quarry := s.load()
	cert, a := quarry.keyPair.current().Leaf, s.authority()
	_, err := cert.Verify(x509.VerifyOptions{Roots: york.roots, DNSName: "quarry.example"})
	s.must(err)
	for _, asMember := range []x509.VerifyOptions{{DNSName: peerHost}, {DNSName: "york"}, {KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}} {
		asMember.Roots = york.roots
		if _, err := cert.Verify(asMember); err == nil {
			t.Errorf("the edge's certificate passes %+v", asMember)
		}
	}
	if _, err := york.Signer().OpenContext("k", string(quarry.Signer().AppendContext(nil, "k", causal.Context{}))); err == nil {
		t.Error("a member opens a context that an edge has signed")
	}
	g := a.NewGrant(token.Read)
	g.Edge = "quarry"
	crew, err := a.Token(g)
	s.must(err)
	_, err = quarry.Tokens().Verify(crew, time.Now())
	s.must(err)
	if _, err := york.Tokens().Verify(crew, time.Now()); !errors.Is(err, token.ErrElsewhere) {
		t.Errorf("a member answers the token of an edge's client with %v", err)
	}
	files, _ := filepath.Glob(filepath.Join(s.folder("quarry"), "*"))
	for _, file := range files {
		if data, _ := os.ReadFile(file); bytes.Contains(data, []byte(base64.StdEncoding.EncodeToString(a.cluster.Secret))) {
			t.Errorf("%s has the cluster's secret", file)
		}
	}
}

func TestAnEdgeKeepsItsSecretAndHostsThroughNewPrefixesAndARotation(t *testing.T) {
	s := newSiding(t)
	_, first := s.load()
	context := string(first.Signer().AppendContext(nil, "k", causal.Context{}))
	if _, prefixes, _ := first.SyncToken(); !slices.Equal(prefixes, []string{"stock/", "wagon/12"}) {
		t.Errorf("the prefixes are %q", prefixes)
	}
	for _, step := range []func(string) error{func(string) error { return s.add("quarry", []string{"yard/"}) }, BeginRotation, FinishRotation} {
		s.must(step(s.dir))
		york, quarry := s.load()
		text, _, err := quarry.SyncToken()
		s.must(err)
		g, tokenErr := york.Tokens().Verify(text, time.Now())
		_, contextErr := quarry.Signer().OpenContext("k", context)
		_, certErr := quarry.keyPair.current().Leaf.Verify(x509.VerifyOptions{Roots: york.roots, DNSName: "quarry.example"})
		if s.must(errors.Join(tokenErr, contextErr, certErr)); !slices.Equal(g.Prefixes, []string{"yard/"}) || g.Allows(token.Read) {
			t.Errorf("the edge's grant is %+v", g)
		}
	}
}

func TestABadEdgeIsRefusedAndLeavesNothing(t *testing.T) {
	s := newSiding(t)
	all := []string{""}
	for i, err := range []error{
		s.add("york", all), s.add("admin", all), s.add("../x", all), s.add("new", nil), s.add("new", []string{"\x01"}),
		s.add("new", all, peerHost), s.add("new", all, "no host"),
	} {
		if err == nil {
			t.Errorf("case %d is accepted", i)
		}
	}
	grants, _, err := s.authority().Grants()
	if _, missing := os.Stat(s.folder("new")); err != nil || len(grants) != 2 || missing == nil {
		t.Errorf("there are %d tokens, and the folder gives %v: %v", len(grants), missing, err)
	}
}
