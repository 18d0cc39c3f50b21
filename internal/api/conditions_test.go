package api

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func (r *reply) etag() string { return r.resp.Header.Get("ETag") }

func TestAConditionalWriteIsMadeOnlyOverWhatItExpects(t *testing.T) {
	d := running(t)
	put := func(value string, headers ...string) *reply { return d.do("PUT", keyPath+"k", value, headers...) }
	put("no", ifMatchHeader, "*").refused(412, preconditionFailed)
	put("first", ifNoneMatchHeader, "*").is(200)
	put("no", ifNoneMatchHeader, "*").refused(412, preconditionFailed)
	read := d.get("k").holds("first")
	put("second", ifMatchHeader, `"other", `+read.etag()).is(200)
	put("no", ifMatchHeader, read.etag(), contextHeader, read.Context).refused(412, preconditionFailed)
	d.do("DELETE", keyPath+"k", "", ifMatchHeader, read.etag()).refused(412, preconditionFailed)
	d.do("DELETE", keyPath+"k", "", ifMatchHeader, "*").refused(428, contextRequired)
	d.do("DELETE", keyPath+"k", "", ifMatchHeader, d.get("k").holds("second").etag()).is(200)
	put("again", ifNoneMatchHeader, "*").is(200)

	for _, bad := range [][]string{{ifMatchHeader, "unquoted"}, {ifNoneMatchHeader, read.etag()}, {ifMatchHeader, "*", ifNoneMatchHeader, "*"}, {copiesHeader, "0"}, {copiesHeader, "two"}} {
		put("no", bad...).refused(400, badRequest)
	}
	d.get("k").holds("again")
}

func TestARetryOfAConditionalWriteGetsTheFirstAnswer(t *testing.T) {
	d := running(t)
	d.put("k", "beside")
	first := d.put("k", "v", ifMatchHeader, "*", idempotencyHeader, "once")
	d.stop()
	d.start().put("k", "a third")
	again := d.put("k", "v", ifMatchHeader, "*", idempotencyHeader, "once")
	if again.Dot != first.Dot || len(first.Siblings) != 2 || len(again.Siblings) != 2 {
		t.Errorf("first %s, then %s", first.body, again.body)
	}
	d.do("PUT", keyPath+"k", "v", idempotencyHeader, "once").refused(422, idempotencyMismatch)
	d.put("new", "v", ifNoneMatchHeader, "*", idempotencyHeader, "create")
	d.put("new", "v", ifNoneMatchHeader, "*", idempotencyHeader, "create")
}

func TestADocumentsTagChangesWithEachPatch(t *testing.T) {
	d := running(t)
	d.do("PATCH", docPath+"k", `{"a":1,"b":2}`, ifNoneMatchHeader, "*").is(200)
	for _, patch := range []string{`{"a":null}`, `{"b":{"$inc":1}}`, `{"b":3}`} {
		read := d.do("GET", docPath+"k", "").is(200)
		d.do("PATCH", docPath+"k", patch, ifMatchHeader, read.etag()).is(200)
		d.do("PATCH", docPath+"k", `{"c":1}`, ifMatchHeader, read.etag()).refused(412, preconditionFailed)
	}
}

func TestWritersThatRetryOnAFailedPreconditionLoseNoDecrement(t *testing.T) {
	d := running(t)
	d.put("stock", "1000")
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for made := 0; made < 25; {
				read := d.get("stock")
				n, _ := strconv.Atoi(read.values()[0])
				if d.do("PUT", keyPath+"stock", strconv.Itoa(n-1), ifMatchHeader, read.etag()).resp.StatusCode == 200 {
					made++
				}
			}
		})
	}
	writers.Wait()
	d.get("stock").holds("800")
}

func TestALoneMemberSavesAWriteThatWantsCopiesAndSaysThatItIsBehind(t *testing.T) {
	d := running(t)
	for wanted, status := range map[string]int{"1": 200, "2": 202} {
		h := d.do("PUT", keyPath+wanted, "v", copiesHeader, wanted).is(status).resp.Header
		if h.Get(copiesHeader) != "1" || h.Get(behindHeader) == "" {
			t.Errorf("asked for %s copies: %v", wanted, h)
		}
		d.get(wanted).holds("v")
	}
}

func TestAReadOfSomeSiblingsHasNoTagThatWouldReplaceTheRest(t *testing.T) {
	d := running(t)
	d.put("k", "shown")
	d.put("k", "unseen")
	if tag := d.do("GET", keyPath+"k?limit=1", "").holds("shown").etag(); tag != "" {
		d.do("PUT", keyPath+"k", "merged", ifMatchHeader, tag)
		t.Errorf("a write with its tag leaves %q", d.get("k").values())
	}
	d.put("k", "merged", ifMatchHeader, d.do("GET", keyPath+"k?limit=2", "").etag())
	d.get("k").holds("merged")
}

func TestAConditionThatIsNotMetRefusesTheWholeBatch(t *testing.T) {
	d := running(t)
	d.put("old", "v")
	d.do("PATCH", docPath+"part", `{"wagon":1}`).is(200)
	part, old := d.do("GET", docPath+"part", ""), d.get("old")
	move := func(to int) op {
		return op{"op": "patch", "key": "part", "patch": op{"wagon": to}, "if_match": part.ETag}
	}
	claim := func(key string) op { return op{"op": "put", "key": key, "value": "part", "if_none_match": "*"} }
	remove := op{"op": "delete", "key": "old", "if_match": old.ETag}

	refused := d.do("POST", "/v1/batch", batchOf(move(2), remove, claim("old/2"), op{"op": "put", "key": "k", "value": "", "if_match": "*"}))
	if !strings.HasPrefix(refused.refused(412, preconditionFailed).Detail, "ops[3]") {
		t.Errorf("the refusal says %q", refused.Detail)
	}
	for range 2 { // the second is a retry, whose conditions no longer hold
		d.do("POST", "/v1/batch", batchOf(claim("wagon/2"), move(2), remove), idempotencyHeader, "once").is(200)
	}
	d.do("POST", "/v1/batch", batchOf(putOp("wagon/2", "part"), move(2), remove), idempotencyHeader, "once").refused(422, idempotencyMismatch)
	d.do("POST", "/v1/batch", batchOf(claim("wagon/3"), move(3))).refused(412, preconditionFailed)
	d.do("POST", "/v1/batch", batchOf(putOp("k", "v"), claim("wagon/2"))).refused(412, preconditionFailed)
	d.do("GET", "/v1/kv", "").lists("wagon/2")
	if body := string(d.do("GET", docPath+"part", "").body); !strings.Contains(body, `"doc":{"wagon":2},"conflicts":[]`) {
		t.Errorf("the part is %s", body)
	}
}

func TestABadConditionInABatchIsRefused(t *testing.T) {
	d := running(t)
	for _, bad := range []op{
		{"if_match": nil}, {"if_match": ""}, {"if_match": 7}, {"if_match": "unquoted"},
		{"if_none_match": true}, {"if_none_match": `"tag"`}, {"if_match": "*", "if_none_match": "*"},
	} {
		maps.Copy(bad, putOp("k", "v"))
		d.do("POST", "/v1/batch", batchOf(bad)).refused(400, badRequest)
	}
	d.do("POST", "/v1/batch", batchOf(op{"op": "delete", "key": "k", "if_match": "*"})).refused(428, contextRequired)
	writer := d.as(d.sign(d.authority.NewGrant(token.Write)))
	writer.do("POST", "/v1/batch", batchOf(op{"op": "delete", "key": "k", "if_match": `"guess"`})).refused(403, forbidden)
	d.get("k").holds()
}

func TestAScanGivesTheTagsThatReadsGive(t *testing.T) {
	d := running(t)
	for _, value := range []string{"small", strings.Repeat("large", 100_000), "a third"} {
		d.put("k", value)
		d.do("PATCH", docPath+"k", `{"n":{"$inc":1}}`).is(200)
		for _, space := range []string{"/v1/kv", "/v1/docs"} {
			read := d.do("GET", space+"/k", "")
			for _, query := range []string{"", "?contexts=false"} {
				if scanned := d.do("GET", space+query, "").Items[0].ETag; scanned == "" || scanned != read.etag() || scanned != read.ETag {
					t.Errorf("%s%s gives %s, and a read %s with the header %s", space, query, scanned, read.ETag, read.etag())
				}
			}
		}
	}
}

func TestBatchesThatRetryOnAFailedConditionLoseNoTransfer(t *testing.T) {
	d := running(t)
	d.put("from", "100")
	d.put("to", "0")
	adding := func(key string, n int) op {
		read := d.get(key)
		held, _ := strconv.Atoi(read.values()[0])
		return op{"op": "put", "key": key, "value": strconv.Itoa(held + n), "if_match": read.ETag}
	}
	var writers sync.WaitGroup
	for i := range 4 {
		writers.Go(func() {
			for made := 0; made < 25; {
				batch := batchOf(putOp(fmt.Sprint("note/", i, "/", made), ""), adding("from", -1), adding("to", 1))
				if d.do("POST", "/v1/batch", batch).resp.StatusCode == 200 {
					made++
				}
			}
		})
	}
	writers.Wait()
	d.get("from").holds("0")
	d.get("to").holds("100")
}
