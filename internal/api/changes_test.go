package api

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/replica"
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

type feedPage struct {
	Changes []struct {
		Key, Batch     string
		Doc, Conflicts json.RawMessage
		DocOmitted     bool `json:"doc_omitted"`
	}
	Next, Resume string
	More         bool
}

func (r *reply) feed() (page feedPage) {
	r.t.Helper()
	if err := json.Unmarshal(r.body, &page); err != nil {
		r.t.Error(err)
	}
	return page
}

func TestNoPageOfTheFeedSplitsABatch(t *testing.T) {
	d := running(t)
	d.put("a", "")
	d.do("POST", "/v1/batch", batchOf(putOp("b", ""), putOp("c", ""), putOp("d", ""))).is(200)
	d.put("e", "")
	for limit, want := range map[int]string{1: "a | b+c+d | e", 3: "a | b+c+d | e", 4: "a b+c+d | e", 5: "a b+c+d e"} {
		var pages []string
		for page := (feedPage{More: true}); page.More; {
			page = d.do("GET", fmt.Sprint("/v1/changes?limit=", limit, "&after=", page.Next), "").is(200).feed()
			text := ""
			for i, c := range page.Changes {
				if i > 0 && c.Batch == page.Changes[i-1].Batch {
					text += "+" + c.Key
				} else {
					text += " " + c.Key
				}
			}
			if text != "" {
				pages = append(pages, text[1:])
			}
		}
		if got := strings.Join(pages, " | "); got != want {
			t.Errorf("in pages of %d: %s", limit, got)
		}
	}
}

func TestTheFeedGivesEachEditItsDocumentAsItIsNow(t *testing.T) {
	d := running(t)
	d.do("PATCH", docPath+"d", `{"n":{"$inc":1}}`).is(200)
	d.put("value", "v")
	d.do("PATCH", docPath+"d", `{"n":{"$inc":2}}`).is(200)
	d.do("DELETE", docPath+"gone", "", contextHeader, d.do("PATCH", docPath+"gone", `{"a":1}`).Context).is(200)
	for query, want := range map[string]string{"": "", "include=doc": `{"n":3}[]{"n":3}[]null[]null[]`} {
		got := ""
		for _, c := range d.do("GET", "/v1/changes?"+query, "").is(200).feed().Changes {
			got += string(c.Doc) + string(c.Conflicts)
		}
		if got != want {
			t.Errorf("%q gives %s", query, got)
		}
	}
}

func TestABatchOfLargeDocumentsComesWholeWithThoseThatFit(t *testing.T) {
	d := running(t)
	var ops []op
	for _, key := range numbered("d", 20) {
		d.do("PATCH", docPath+key, `{"photo":"`+strings.Repeat("p", 1_000_000)+`"}`).is(200)
		ops = append(ops, op{"op": "patch", "key": key, "patch": op{"seen": true}})
	}
	_, start := d.changes("", "now")
	d.do("POST", "/v1/batch", batchOf(ops...)).is(200)
	changes := d.do("GET", "/v1/changes?include=doc&after="+start, "").is(200).feed().Changes
	if len(changes) != len(ops) || changes[0].DocOmitted || !changes[len(ops)-1].DocOmitted {
		t.Fatalf("the page has %d edits, or all or none of their documents", len(changes))
	}
	for _, c := range changes {
		if c.DocOmitted != (c.Doc == nil) {
			t.Errorf("%s has %d bytes of document, and doc_omitted is %t", c.Key, len(c.Doc), c.DocOmitted)
		}
	}
}

// A lookCounter counts the reads of the feed.
type lookCounter struct {
	Node
	looks *atomic.Int64
}

func (n lookCounter) Changes(ctx context.Context, after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error) {
	defer n.looks.Add(1)
	return n.Node.Changes(ctx, after, q)
}

func TestAReaderOfTheFeedWaitsForAnEditThatItWants(t *testing.T) {
	d, looks := found(t), new(atomic.Int64)
	d.wrap = func(real Node) Node { return lookCounter{real, looks} }
	d.start()
	grant := d.authority.NewGrant(token.Read)
	grant.Prefix = "w/"
	reader := d.as(d.sign(grant))
	waitWhile := func(act func()) *reply {
		answer, before := make(chan *reply), looks.Load()
		go func() { answer <- reader.do("GET", "/v1/changes?after=now&wait=50s", "") }()
		d.await("the reader has looked", func() bool { return looks.Load() > before })
		act()
		return <-answer
	}
	got := waitWhile(func() {
		before := looks.Load()
		d.put("other", "v")
		d.await("the reader has looked again", func() bool { return looks.Load() > before })
		d.put("w/1", "v")
	})
	if page := got.is(200).feed(); len(page.Changes) != 1 || page.Changes[0].Key != "w/1" {
		t.Errorf("it got %s", got.body)
	}
	if quiet := reader.do("GET", "/v1/changes?wait=1ms&after="+got.feed().Next, "").is(200).feed(); len(quiet.Changes) > 0 {
		t.Errorf("a wait in vain gives %+v", quiet)
	}
	waitWhile(func() { d.do("POST", "/v1/revocations", `{"id":"`+grant.ID+`"}`).is(200) }).refused(401, unauthenticated)
	for _, bad := range []string{"wait=30", "wait=-1s", "wait=61s", "wait=soon", "include=docs"} {
		d.do("GET", "/v1/changes?"+bad, "").refused(400, badRequest)
	}
}
