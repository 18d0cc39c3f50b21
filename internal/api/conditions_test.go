package api

import (
	"strconv"
	"sync"
	"testing"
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
