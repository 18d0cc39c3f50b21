package api

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
)

func TestAScanEndsAtItsBound(t *testing.T) {
	d := running(t)
	for _, key := range []string{"a", "b", "b/1", "b/2", "c"} {
		d.put(key, "one")
		d.put(key, "two")
		d.do("PATCH", docPath+key, `{"n":1}`).is(200)
	}
	for _, scan := range []string{"/v1/kv?", "/v1/docs?", "/v1/kv?conflicts=true&", "/v1/docs?keys_only=true&"} {
		d.do("GET", scan+"until=b", "").lists("a", "b")
		d.do("GET", scan+"until=b/&after=a", "").lists("b")
		d.do("GET", scan+"until=z&prefix=b/", "").lists("b/1", "b/2")
		d.do("GET", scan+"until=a&prefix=b/", "").lists()
		d.do("GET", scan+"until=b&after=b", "").lists()
		d.do("GET", scan+"until=&after=b/2", "").lists("c")
		if next := d.do("GET", scan+"until=b&limit=2", "").lists("a", "b").Next; next != "" {
			t.Errorf("%s goes on after %q", scan, next)
		}
		d.do("GET", scan+"reverse=true", "").lists("c", "b/2", "b/1", "b", "a")
		d.do("GET", scan+"reverse=true&prefix=b/", "").lists("b/2", "b/1")
		next := d.do("GET", scan+"reverse=true&limit=2", "").lists("c", "b/2").Next
		d.do("GET", scan+"reverse=true&until=b&after="+next, "").lists("b/1", "b")
		d.do("GET", scan+"until=%00", "").refused(400, badKey)
	}
}

func TestAScanOfKeysAloneListsThoseThatExist(t *testing.T) {
	d := running(t)
	for range 3 {
		d.put("wide", strings.Repeat("w", 300_000))
	}
	d.put("one", "")
	d.do("DELETE", keyPath+"gone", "", contextHeader, d.put("gone", "v").Context).is(200)
	d.do("PATCH", docPath+"doc", `{"n":{"$inc":1}}`).is(200)
	d.do("DELETE", docPath+"gone", "", contextHeader, d.do("PATCH", docPath+"gone", `{"a":1}`).Context).is(200)
	for path, want := range map[string]string{
		"/v1/kv?keys_only=true":                `{"items":[{"key":"one"},{"key":"wide"}]}`,
		"/v1/kv?keys_only=true&reverse=true":   `{"items":[{"key":"wide"},{"key":"one"}]}`,
		"/v1/kv?keys_only=true&limit=1":        `{"items":[{"key":"one"}],"next":"one"}`,
		"/v1/kv?keys_only=true&conflicts=true": `{"items":[{"key":"wide"}]}`,
		"/v1/docs?keys_only=true&prefix=d":     `{"items":[{"key":"doc"}]}`,
		"/v1/docs?keys_only=true&prefix=g":     `{"items":[]}`,
	} {
		if got := d.do("GET", path, "").is(200).body; string(got) != want+"\n" {
			t.Errorf("%s gives %s", path, got)
		}
	}
	d.do("GET", "/v1/kv?keys_only=please", "").refused(400, badRequest)
}

func TestAPageIsCompressedForAClientThatAcceptsThat(t *testing.T) {
	d := running(t)
	d.put("k", strings.Repeat("brake block ", 10_000))
	for _, call := range [][3]string{{"GET", "/v1/kv"}, {"GET", "/v1/changes"}, {"POST", readPath, `{"values":["k"]}`}} {
		for accepted, want := range map[string]string{"gzip": "gzip", "zstd, gzip;q=0.5": "gzip", "gzip;q=0": "", "identity": ""} {
			resp := d.open(call[0], call[1], strings.NewReader(call[2]), "Accept-Encoding", accepted)
			body, err := io.ReadAll(resp.Body)
			d.must(err)
			d.must(resp.Body.Close())
			if got := resp.Header.Get("Content-Encoding"); got != want || (len(body) < 10_000) != (want == "gzip") {
				t.Fatalf("%s for %q is %d bytes in the encoding %q", call[1], accepted, len(body), got)
			} else if want == "gzip" {
				plain, err := gzip.NewReader(bytes.NewReader(body))
				d.must(err)
				body, err = io.ReadAll(plain)
				d.must(err)
			}
			conform(t, resp, body)
		}
	}
	d.do("GET", "/v1/kv?limit=0", "", "Accept-Encoding", "gzip").refused(400, badRequest)
}
