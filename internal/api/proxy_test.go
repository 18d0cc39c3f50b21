package api

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func TestAKeyInTheQueryIsTheKeyInThePath(t *testing.T) {
	d := running(t)
	for _, key := range []string{"a//b", "..", "a/./b/", "a+b c&d=%2F"} {
		query := "?key=" + url.QueryEscape(key)
		d.do("PUT", keyPath+query, key).is(200)
		d.get(url.PathEscape(key)).holds(key)
		d.do("GET", "/v1/kv"+query+"&limit=1", "").holds(key) // a proxy may strip the last slash
		d.do("PATCH", docPath+query, `{"a":1}`).is(200)
		d.do("GET", docPath+url.PathEscape(key), "").is(200)
	}
	d.do("PUT", keyPath+"a?key=b", "v").refused(400, badRequest)
	d.do("PUT", keyPath+"?key=a&key=b", "v").refused(400, badRequest)
	d.do("PUT", keyPath+"?key=", "v").refused(400, badKey)
	d.do("PUT", keyPath, "v").refused(400, badKey) // a proxy may drop the query
}

func TestAnEncodedBodyIsRefused(t *testing.T) {
	d := running(t)
	for _, header := range [][]string{
		{"Content-Encoding", "gzip"}, {"Content-Encoding", "br"}, {"Content-Encoding", "identity, deflate"},
		{"Content-Encoding", "identity", "Content-Encoding", "gzip"}, {"Content-Transfer-Encoding", "base64"},
	} {
		d.do("PUT", keyPath+"k", "v", header...).refused(415, unsupportedEncoding)
		d.do("PATCH", docPath+"k", "{}", header...).refused(415, unsupportedEncoding)
		d.do("POST", "/v1/batch", "{}", header...).refused(415, unsupportedEncoding)
	}
	d.put("k", "plain", "Content-Encoding", "Identity")
	d.get("k").holds("plain")
}

func TestEveryPathThatTakesGETTakesHEAD(t *testing.T) {
	d := keeping(t)
	d.do("PUT", "/v1/keepers/k", `{"members": ["a"]}`).is(200)
	d.do("PUT", uploadPath+"k", "v").is(200)
	d.putFile("k", "v")
	queries := map[string]string{"/v1/held-files": "?state=kept", heldPath: "?id=" + d.describeFile("k")[0].ID}
	d.do("POST", erasuresPath, `{"key": "e", "apply": true}`).is(200)
	queries[erasuresPath] = "?key=e"
	d.declare("k", `{"fields": ["/a"]}`)
	d.do("PUT", "/v1/roles/k", `{"grants": []}`).is(200)
	d.do("PUT", "/v1/issuers/k", `{"issuer": "i", "audience": "a"}`).is(200)
	d.do("PUT", "/v1/schemas/k", `{"prefix": "", "schema": {}}`).is(200)
	d.do("PUT", expiriesPath+"/k", `{"prefix": "e/", "field": "/at"}`).is(200)
	d.put("k", "v")
	d.do("PATCH", docPath+"k", `{"a":1}`).is(200)
	for _, rt := range routes {
		if path := rt.path; path == historyPath {
			d.do("HEAD", path, "").is(404) // as GET is, with no archive
		} else if rt.method == http.MethodGet {
			if strings.HasSuffix(path, "/") {
				path += "k"
			}
			d.do("HEAD", path+queries[rt.path], "").is(200) // on one connection, which a stream that went on would block
		}
	}
	d.do("HEAD", keyPath+"absent", "").is(404)
	d.as("").do("HEAD", keyPath+"k", "").is(401)
}

func TestATagThatAProxyHasMarkedStillMatches(t *testing.T) {
	d := running(t)
	d.put("k", "v")
	for _, mark := range []func(string) string{
		func(tag string) string { return "W/" + tag },
		func(tag string) string { return strings.TrimSuffix(tag, `"`) + `-gzip"` },
	} {
		tag := mark(d.get("k").etag())
		d.put("k", tag, ifMatchHeader, tag)
		d.do("PUT", keyPath+"k", "stale", ifMatchHeader, tag).refused(412, preconditionFailed)
		d.get("k").holds(tag)
	}
}

func TestClientsMayUseTLS12AndPeersMayNot(t *testing.T) {
	d := found(t)
	d.opts.TLS = d.id.APITLS()
	d.start()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(d.authority.Roots())
	for version, served := range map[uint16]bool{tls.VersionTLS11: false, tls.VersionTLS12: true, tls.VersionTLS13: true} {
		conn, err := tls.Dial("tcp", d.address, &tls.Config{RootCAs: roots, MinVersion: version, MaxVersion: version})
		if (err == nil) != served {
			t.Errorf("%s: the handshake returned %v", tls.VersionName(version), err)
		}
		if err == nil {
			conn.Close()
		}
	}
	if least := d.id.PeerServerTLS().MinVersion; least != tls.VersionTLS13 {
		t.Errorf("peers may use %s", tls.VersionName(least))
	}
}

func TestEverySessionInAListMustBeHeld(t *testing.T) {
	d := running(t)
	lost := d.put("k", "v").session()
	d.loseDisk()
	d.acceptStale = true
	d.start()
	d.await("it is ready", d.node.Ready)
	first, second := d.put("a", "v").session(), d.put("b", "v").session()
	d.do("GET", keyPath+"a", "", sessionHeader, first+", "+second).holds("v")
	d.do("GET", keyPath+"a", "", sessionHeader, "garbled,"+second).refused(400, badRequest)
	for _, list := range []string{lost + "," + second, second + "," + lost} {
		d.do("GET", keyPath+"a", "", sessionHeader, list).refused(409, sessionLost)
		d.do("PUT", keyPath+"a", "w", sessionHeader, list).refused(409, sessionLost)
	}
}
