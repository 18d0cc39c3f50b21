package identity_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

var founders = []roster.Member{
	{ID: 1, Name: "a", Address: "10.0.0.1:7500"},
	{ID: 2, Name: "b", Address: "b.hollin.example:7500"},
}

type cluster struct {
	t   *testing.T
	dir string
}

func found(t *testing.T) cluster {
	c := cluster{t, t.TempDir()}
	c.must(identity.Found(c.dir, founders))
	return c
}

func (c cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c cluster) folder(name string) string { return filepath.Join(c.dir, name, identity.MemberDir) }

func (c cluster) member(name string) *identity.Identity {
	c.t.Helper()
	id, err := identity.Load(c.folder(name))
	c.must(err)
	return id
}

func (c cluster) authority() *identity.Authority {
	c.t.Helper()
	a, err := identity.LoadAuthority(filepath.Join(c.dir, identity.AdminDir))
	c.must(err)
	return a
}

func (c cluster) read(path ...string) []byte {
	c.t.Helper()
	data, err := os.ReadFile(filepath.Join(c.dir, filepath.Join(path...)))
	c.must(err)
	return data
}

// call has the server greet the client. It returns whom the server saw, and an
// error unless the greeting arrived.
func call(t *testing.T, client, server *tls.Config) (caller causal.MemberID, err error) {
	t.Helper()
	ln, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	served := make(chan struct{})
	go func() {
		defer close(served)
		if conn, err := ln.Accept(); err == nil {
			conn.Write([]byte("hi"))
			caller, _ = identity.PeerID(conn.(*tls.Conn).ConnectionState())
			conn.Close()
		}
	}()
	raw, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, err = io.ReadFull(tls.Client(raw, client), make([]byte, 2))
	raw.Close()
	<-served
	return caller, err
}

func TestMembersKnowEachOther(t *testing.T) {
	c := found(t)
	a, b := c.member("a"), c.member("b")
	if a.Self() != founders[0] || !slices.Equal(a.Founders(), founders) {
		t.Errorf("a is %v among %v", a.Self(), a.Founders())
	}
	if caller, err := call(t, a.PeerClientTLS(2), b.PeerServerTLS()); err != nil || caller != 1 {
		t.Errorf("b saw member %d (%v), want 1", caller, err)
	}
}

func TestOutsidersGetNothing(t *testing.T) {
	c := found(t)
	a, b, foreign := c.member("a"), c.member("b"), found(t)
	trusting := foreign.member("a").PeerClientTLS(2)
	trusting.InsecureSkipVerify, trusting.VerifyConnection = true, nil
	old := a.PeerClientTLS(2)
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, pair := range map[string][2]*tls.Config{
		"a stranger calls":                 {{InsecureSkipVerify: true}, b.PeerServerTLS()},
		"another cluster's member calls":   {trusting, b.PeerServerTLS()},
		"another cluster's member answers": {a.PeerClientTLS(2), foreign.member("b").APITLS()},
		"the wrong member answers":         {a.PeerClientTLS(3), b.PeerServerTLS()},
		"a member offers only TLS 1.2":     {old, b.PeerServerTLS()},
	} {
		if caller, err := call(t, pair[0], pair[1]); err == nil || caller != 0 {
			t.Errorf("%s: the call went through, as member %d (%v)", name, caller, err)
		}
	}
}

func TestADepotThatWakesIn1970StillConnects(t *testing.T) {
	c := found(t)
	client, server := c.member("a").PeerClientTLS(2), c.member("b").PeerServerTLS()
	client.Time = func() time.Time { return time.Unix(30, 0) }
	server.Time = client.Time
	_, err := call(t, client, server)
	c.must(err)
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	c := found(t)
	c.must(c.authority().Renew(c.folder("a"), -time.Hour))
	a := c.member("a")
	client, server := a.PeerClientTLS(2), c.member("b").PeerServerTLS()
	if _, err := call(t, client, server); err == nil {
		t.Fatal("an expired certificate was accepted")
	}
	c.must(c.authority().Renew(c.folder("a"), 48*time.Hour))
	if caller, err := call(t, client, server); err != nil || caller != 1 {
		t.Errorf("after renewal b saw member %d (%v), want 1", caller, err)
	}
	if left := time.Until(a.Expiry()); left < 47*time.Hour || left > 48*time.Hour {
		t.Errorf("the renewed certificate has %v left, want 48h", left)
	}
}

func TestABadRenewalLeavesTheOldCertificateInUse(t *testing.T) {
	c := found(t)
	a, b := c.member("a"), c.member("b")
	own := c.read("a", "identity", "member.crt")
	for _, bad := range [][]byte{own[:100], c.read("b", "identity", "member.crt"), found(t).read("a", "identity", "member.crt")} {
		c.must(os.WriteFile(filepath.Join(c.folder("a"), "member.crt"), bad, 0o644))
		if caller, err := call(t, a.PeerClientTLS(2), b.PeerServerTLS()); err != nil || caller != 1 {
			t.Errorf("b saw member %d (%v), want 1", caller, err)
		}
		if _, err := identity.Load(c.folder("a")); err == nil {
			t.Error("a member loaded with a certificate that is not its own")
		}
	}
	if err := c.authority().Renew(c.folder("a"), time.Hour); err == nil {
		t.Error("the authority renewed another cluster's certificate")
	}
}

func TestClientsCheckTheAPIByHost(t *testing.T) {
	c := found(t)
	c.must(c.authority().Renew(c.folder("b"), time.Hour, "api.hollin.example", "192.0.2.7"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.read("admin", "ca.crt"))
	for host, want := range map[string]bool{
		"b.hollin.example": true, "api.hollin.example": true, "192.0.2.7": true, "localhost": true, "10.0.0.1": false,
	} {
		if _, err := call(t, &tls.Config{RootCAs: roots, ServerName: host}, c.member("b").APITLS()); (err == nil) != want {
			t.Errorf("calling b as %s: error %v, want accepted=%v", host, err, want)
		}
	}
}

func TestALaterMemberSharesTheClustersSecrets(t *testing.T) {
	c := found(t)
	m := roster.Member{ID: causal.MaxMemberID, Name: "late", Address: "10.0.0.9:7500"}
	c.must(c.authority().Issue(c.folder("late"), m, founders))
	a, late := c.member("a"), c.member("late")
	if caller, err := call(t, late.PeerClientTLS(1), a.PeerServerTLS()); err != nil || caller != m.ID {
		t.Errorf("a saw member %d (%v), want %d", caller, err, m.ID)
	}
	_, err := late.Signer().OpenSession(a.Signer().Session(signed.Session{Origin: 1, Position: 2}))
	c.must(err)

	admin := strings.TrimSpace(string(c.read("admin", identity.TokenFile)))
	if g, err := late.Tokens().Verify(admin, time.Now()); err != nil || !g.Allows(token.Admin) {
		t.Errorf("the founding token gives %+v (%v), want every right", g, err)
	}
	if _, err := found(t).member("a").Tokens().Verify(admin, time.Now()); err == nil {
		t.Error("another cluster accepted the founding token")
	}
}

func TestOnlyCertificatesAreReadableByOthers(t *testing.T) {
	c := found(t)
	paths, _ := filepath.Glob(filepath.Join(c.folder("a"), "*"))
	admin, _ := filepath.Glob(filepath.Join(c.dir, "admin", "*"))
	if len(paths) == 0 || len(admin) == 0 {
		t.Fatal("founding wrote no files")
	}
	for _, path := range append(paths, admin...) {
		info, err := os.Stat(path)
		c.must(err)
		if filepath.Ext(path) != ".crt" && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v, want 0600", path, info.Mode())
		}
	}
}

func TestFoundingNeverOverwrites(t *testing.T) {
	c := found(t)
	key := c.read("admin", "ca.key")
	if err := identity.Found(c.dir, founders); !errors.Is(err, fs.ErrExist) || !slices.Equal(key, c.read("admin", "ca.key")) {
		t.Errorf("founding twice: %v, want a refusal that leaves the authority alone", err)
	}
}

func TestFoundingRefusesBadLists(t *testing.T) {
	with := func(id causal.MemberID, name string) []roster.Member {
		return []roster.Member{founders[0], {ID: id, Name: name, Address: "10.0.0.2:7500"}}
	}
	for _, members := range [][]roster.Member{nil, with(1, "b"), with(2, "A"), with(2, "admin"), with(2, "../b"), with(0, "b")} {
		if err := identity.Found(t.TempDir(), members); err == nil {
			t.Errorf("founded %v", members)
		}
	}
}

func TestFoundingRefusesMoreMembersThanAClusterCanHave(t *testing.T) {
	if err := identity.Found(t.TempDir(), many(roster.MembersMax+1)); err == nil {
		t.Error("it was founded")
	}
}

func many(n int) []roster.Member {
	members := make([]roster.Member, n)
	for i := range members {
		members[i] = roster.Member{ID: causal.MemberID(i + 1), Name: fmt.Sprintf("d%03d", i), Address: fmt.Sprintf("10.0.0.1:%d", 7000+i)}
	}
	return members
}

func BenchmarkFoundAThousand(b *testing.B) {
	members := many(1000)
	for b.Loop() {
		if err := identity.Found(b.TempDir(), members); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAChangedClusterFileIsNeverLoaded(t *testing.T) {
	dir := t.TempDir()
	if err := identity.Found(dir, []roster.Member{{ID: 1, Name: "york", Address: "york:7401"}}); err != nil {
		t.Fatal(err)
	}
	dir = filepath.Join(dir, "york", identity.MemberDir)
	path := filepath.Join(dir, "cluster.json")
	whole, _ := os.ReadFile(path)
	for offset := range len(whole) - 1 { // all but the newline
		whole[offset] ^= 1
		err := os.WriteFile(path, whole, 0o600)
		if _, loadErr := identity.Load(dir); err != nil || loadErr == nil {
			t.Fatalf("it loaded with byte %d changed: %v", offset, err)
		}
		whole[offset] ^= 1
	}
}
