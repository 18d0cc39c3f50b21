package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
)

func TestAnUndoIsCheckedConfinedAndAnsweredAsDocumented(t *testing.T) {
	d := running(t)
	d.do("PUT", archivesPath, `{"members":["a"]}`).is(200)
	d.await("the archive to begin", func() bool {
		return strings.Contains(string(d.do("GET", archivesPath, "").body), `"keeping"`)
	})
	as := func(name, prefix string, rights ...token.Right) *depot {
		grant := d.authority.NewGrant(rights...)
		grant.Name, grant.Prefix = name, prefix
		return d.as(d.sign(grant))
	}
	since := time.Now().UTC().Format(time.RFC3339Nano)
	for _, key := range []string{"a/1", "b/1"} {
		as("script", "", token.Write).put(key, "bad", contextHeader, d.put(key, "good").is(200).Context).is(200)
	}
	as("script", "", token.Write).put("a/2", "new").is(200)
	undo := func(by *depot, more string) (r *reply) {
		d.await("the archive to answer", func() bool {
			r = by.do("POST", undoPath, fmt.Sprintf(`{"author":"script","since":%q%s}`, since, more))
			return r.Code != archiveUnreachable
		})
		return r
	}
	for _, bad := range []string{
		``, `,"key":"a/1","prefix":"a/"`, `,"prefix":"","limit":0`, `,"prefix":"","limit":1001`, `,"prefix":"","after":"!"`,
		`,"prefix":"","until":""`, `,"prefix":"","until":"2001-01-01T00:00:00Z"`, `,"prefix":"","dry_run":true`,
	} {
		undo(d, bad).refused(400, badRequest)
	}
	d.do("POST", undoPath, `{"prefix":"","since":"`+since+`"}`).refused(400, badRequest)
	d.do("POST", undoPath, `{"prefix":"","author":"script"}`).refused(400, badRequest)
	undo(d, `,"key":""`).refused(400, badKey)
	undo(d, `,"prefix":"\u0001"`).refused(400, badKey)
	undo(as("clerk", "", token.Read), `,"prefix":"","apply":true`).refused(403, forbidden)
	undo(as("clerk", "", token.Write), `,"prefix":"","apply":true`).refused(403, forbidden)
	undo(as("clerk", "a/", token.Read, token.Write), `,"key":"b/1"`).refused(403, forbidden)

	var page struct {
		Ops, Left []struct{ Key, Reason string }
	}
	d.must(json.Unmarshal(undo(as("clerk", "a/", token.Read, token.Edit), `,"prefix":"","apply":true`).is(200).body, &page))
	if got := fmt.Sprint(page); got != "{[{a/1 }] [{a/2 forbidden}]}" {
		t.Errorf("a token that may edit only a/ gets %s", got)
	}
	if restored := d.get("a/1").holds("good"); restored.Siblings[0].Author != "clerk" {
		t.Errorf("the undo's write is by %q", restored.Siblings[0].Author)
	}
	d.get("a/2").holds("new")
	d.get("b/1").holds("bad")
}
