package api

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestEveryCallNeedsAGoodTokenAndItsRight(t *testing.T) {
	d := running(t)
	expired, revoked := d.authority.NewGrant(token.Admin), d.authority.NewGrant(token.Admin)
	expired.Expires = time.Now().Add(-time.Minute)
	d.as(d.sign(revoked)).do("POST", "/v1/revocations", `{"id":"`+revoked.ID+`"}`).is(200)
	bad := []string{"", "nonsense", d.sign(expired), d.sign(revoked), found(t).token}
	reader, writer := d.as(d.sign(d.authority.NewGrant(token.Read))), d.as(d.sign(d.authority.NewGrant(token.Write)))

	for call, lacking := range map[string][]*depot{
		"GET /v1/kv/k": {writer}, "GET /v1/kv": {writer}, "GET /v1/watch": {writer}, "GET /v1/digest": {writer},
		"PUT /v1/kv/k": {reader}, "DELETE /v1/kv/k": {reader}, "POST /v1/batch": {reader},
		"POST /v1/members": {reader, writer}, "DELETE /v1/members/b": {reader, writer},
		"POST /v1/revocations": {reader, writer}, "GET /v1/backup": {reader, writer},
		"GET /v1/status": nil, "GET /v1/members": nil, "GET /v1/nothing": nil,
	} {
		method, path, _ := strings.Cut(call, " ")
		for _, text := range bad {
			d.as(text).do(method, path, "").refused(401, unauthenticated)
		}
		for _, caller := range lacking {
			caller.do(method, path, "").refused(403, forbidden)
		}
	}
	writer.put("k", "v")
	reader.get("k").holds("v")
	writer.do("GET", "/v1/status", "").is(200)
	writer.do("GET", "/v1/members", "").is(200)
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		d.as("").do("GET", path, "").is(200)
	}
}

func TestATokenSeesNothingOutsideItsPrefix(t *testing.T) {
	d := running(t)
	grant := d.authority.NewGrant(token.Read, token.Write)
	grant.Prefix = "w/"
	crew := d.as(d.sign(grant))
	crew.put("w/1", "v")
	digest := crew.do("GET", "/v1/digest", "").is(200).Digest
	e := crew.watch("")
	d.put("a", "secret")
	context := d.put("x", "secret").Context

	for _, path := range []string{"/v1/kv/x", "/v1/kv/w", "/v1/kv?prefix=x", "/v1/watch?prefix=x"} {
		crew.do("GET", path, "").refused(403, forbidden)
	}
	crew.do("PUT", "/v1/kv/x", "v").refused(403, forbidden)
	crew.do("DELETE", "/v1/kv/x", "", contextHeader, context).refused(403, forbidden)
	crew.do("POST", "/v1/batch", batchOf(putOp("w/2", "v"), putOp("x", "v"))).refused(403, forbidden)
	crew.get("w/../x").holds()
	for _, query := range []string{"", "prefix=w", "prefix=w/1", "after=0"} {
		crew.do("GET", "/v1/kv?"+query, "").lists("w/1")
	}
	crew.do("GET", "/v1/kv?after=w0", "").lists()
	if got := crew.do("GET", "/v1/digest", "").Digest; got != digest {
		t.Error("keys outside the prefix changed the digest")
	}
	d.put("w/3", "v")
	e.change("w/3", "v")
}

func TestABrowserMayNeitherSniffNorKeepNorShareAnAnswer(t *testing.T) {
	d := running(t)
	d.put("k", "<script>")
	for _, call := range []string{
		"GET /v1/kv/k", "GET /v1/kv/none", "GET /v1/kv", "GET /v1/watch", "GET /v1/backup", "GET /v1/status", "PUT /v1/kv/k", "OPTIONS /v1/kv/k",
	} {
		method, path, _ := strings.Cut(call, " ")
		resp := d.open(method, path, nil, "Origin", "https://elsewhere.example", "Accept", "text/html")
		resp.Body.Close()
		h := resp.Header
		if h.Get("X-Content-Type-Options") != "nosniff" || h.Get("Cache-Control") != "no-store" || h.Get("Access-Control-Allow-Origin")+h.Get("Set-Cookie") != "" {
			t.Errorf("%s has the headers %v", call, h)
		}
	}
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	d := running(t)
	d.do("POST", "/v1/members", `{"name":"c","id":77,"address":"127.0.0.1:3"}`).is(200)
	if list := d.do("GET", "/v1/members", "").is(200).body; !bytes.Contains(list, []byte(`"127.0.0.1:3"`)) {
		t.Errorf("c is not in %s", list)
	} else if bytes.Contains(list, []byte(`_format":0`)) {
		t.Errorf("c has not reported, and has formats in %s", list)
	}
	d.do("POST", "/v1/members", `{"name":"c","id":78,"address":"127.0.0.1:4"}`).refused(409, conflict)
	d.do("POST", "/v1/members", `{"name":"d","id":77,"address":"127.0.0.1:4"}`).refused(409, conflict)
	d.do("POST", "/v1/members", `{"name":"d","id":79,"address":"nowhere"}`).refused(400, badRequest)
	d.do("POST", "/v1/revocations", `{"id":"`+d.token+`"}`).refused(400, badRequest)

	d.do("DELETE", "/v1/members/nobody", "").refused(404, notFound)
	d.do("DELETE", "/v1/members/c", "").is(202)
	d.do("DELETE", "/v1/members/c?force=true", "").is(200)
	d.do("DELETE", "/v1/members/a", "").refused(400, badRequest)
}

// A body may take half an hour, so a thief could have writes under way in advance.
func TestAWriteIsRefusedIfItsTokenWasRevokedWhileItsBodyCame(t *testing.T) {
	d := running(t)
	stolen := d.authority.NewGrant(token.Write)
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, "PUT /v1/kv/k HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", d.sign(stolen))
	if status := statusOn(conn); status != http.StatusContinue {
		t.Fatalf("the headers were answered %d", status)
	}
	d.do("POST", "/v1/revocations", `{"id":"`+stolen.ID+`"}`).is(200)
	fmt.Fprint(conn, "v")
	if status := statusOn(conn); status != http.StatusUnauthorized {
		t.Errorf("the write was answered %d", status)
	}
	d.get("k").is(404)
}

func TestABackupRestores(t *testing.T) {
	d := running(t)
	d.put("k", "v")
	backup := d.do("GET", "/v1/backup", "").is(200).body
	d.loseDisk()
	d.must(datadir.Restore(vfs.Default, d.data(), d.id, bytes.NewReader(backup), nil))
	d.acceptStale = true
	d.start().get("k").holds("v")
}

func TestTheAPIAndTheConsoleAreServedOverTLS(t *testing.T) {
	d := found(t)
	authority, err := os.ReadFile(filepath.Join(d.dir, "admin", "ca.crt"))
	d.must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	d.scheme, d.client.Transport = "https", &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	d.opts.TLS = d.id.APITLS()
	d.opts.Console = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.Path) })
	d.start().put("k", strings.Repeat("v", valueBytesMax))
	for _, path := range []string{"/", "/console/app.js"} {
		if got := d.as("").do("GET", path, "").is(200).body; string(got) != path {
			t.Errorf("%s gave %q", path, got)
		}
	}
}

type forgetful struct{ Node }

func (forgetful) RosterLost() bool { return true }

func TestAMemberThatHasLostItsRosterTrustsNoToken(t *testing.T) {
	d := found(t)
	d.wrap = func(n Node) Node { return forgetful{n} }
	d.start()
	for _, path := range []string{"/v1/kv/k", "/v1/revocations", "/v1/members", "/v1/backup"} {
		d.do("GET", path, "").refused(503, damaged)
	}
	d.do("GET", "/v1/status", "").is(200)
	d.do("GET", "/v1/damage", "").is(200)
	d.do("DELETE", "/v1/members/nobody?force=true", "").refused(404, notFound)
}
