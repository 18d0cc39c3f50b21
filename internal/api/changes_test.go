package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

// changes reads the feed to its end, and returns each edit as a line.
func (d *depot) changes(query, after string) (lines []string, next string) {
	d.t.Helper()
	for {
		var page struct {
			Changes []struct {
				Key, Op, Author string
				Value           json.RawMessage
			}
			Next string
			More bool
		}
		d.must(json.Unmarshal(d.do("GET", "/v1/changes?"+query+"&after="+after, "").is(200).body, &page))
		for _, c := range page.Changes {
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %s %s", c.Author, c.Op, c.Key, c.Value)))
		}
		if after = page.Next; !page.More {
			return lines, after
		}
	}
}

func TestTheFeedGivesEveryEditOnceWhereverItsPagesEnd(t *testing.T) {
	d := running(t)
	d.put("before", "v")
	_, start := d.changes("", "now")
	grant := d.authority.NewGrant(token.Read, token.Write)
	grant.Name, grant.Prefix = "patel", "w/"
	patel := d.as(d.sign(grant))
	first := patel.put("w/1", "one")
	d.do("POST", "/v1/batch", batchOf(putOp("w/2", "two"), putOp("x", "three"), putOp("w/4", "four"))).is(200)
	d.do("POST", "/v1/revocations", `{"id":"`+d.authority.NewGrant().ID+`"}`).is(200)
	patel.do("DELETE", keyPath+"w/1", "", contextHeader, first.Context).is(200)
	doc := patel.do("PATCH", docPath+"w/d", `{"n": {"$inc": 2}}`).is(200)
	d.do("DELETE", docPath+"w/d", "", contextHeader, doc.Context).is(200)
	d.stop()
	d.start()

	want := []string{`patel put w/1 "one"`, `put w/2 "two"`, `put x "three"`, `put w/4 "four"`, `patel delete w/1`, `patel patch w/d {"n":{"$inc":2}}`, `delete_doc w/d`}
	for limit := 1; limit <= len(want); limit++ {
		if got, _ := d.changes(fmt.Sprint("limit=", limit), start); !slices.Equal(got, want) {
			t.Errorf("in pages of %d: %q", limit, got)
		}
	}
	if got, _ := d.changes("", ""); len(got) != len(want)+1 {
		t.Errorf("from the oldest: %q", got)
	}
	if got, _ := d.as(d.sign(grant)).changes("", start); !slices.Equal(got, slices.Delete(want, 2, 3)) {
		t.Errorf("a token with a prefix saw %q", got)
	}
	d.do("GET", "/v1/changes?after=yesterday", "").refused(400, badRequest)
}

func TestTheFeedListsTheDeleteOfADocumentWhoseCounterHasGoneOn(t *testing.T) {
	d := running(t)
	const increment = `{"n":{"$inc":2}}`
	d.do("PATCH", docPath+"d", increment).is(200)
	d.do("PATCH", docPath+"d", increment).is(200)
	read := d.do("GET", docPath+"d", "").is(200)
	d.do("PATCH", docPath+"d", increment).is(200)
	_, start := d.changes("", "now")
	d.do("DELETE", docPath+"d", "", contextHeader, read.Context).is(200)
	d.do("PATCH", docPath+"d", `{"n":null}`, contextHeader, d.do("GET", docPath+"d", "").is(200).Context).is(200)
	if got, _ := d.changes("", start); !slices.Equal(got, []string{"delete_doc d", `patch d {"n":null}`}) {
		t.Errorf("got %q", got)
	}
}
