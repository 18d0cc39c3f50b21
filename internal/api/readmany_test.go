package api

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func (d *depot) getMany(docs, values []string, headers ...string) *reply {
	d.t.Helper()
	text, _ := json.Marshal(op{"docs": docs, "values": values})
	return d.do("POST", readPath, string(text), headers...)
}

func numbered(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, i))
	}
	return keys
}

func TestManyReadsGiveWhatSingleOnesDoInTheOrderAsked(t *testing.T) {
	d := running(t)
	d.put("a", "one")
	for range 3 { // more than an item holds at once
		d.put("wide", strings.Repeat("w", 300_000))
	}
	d.do("PATCH", docPath+"a", `{"n":{"$inc":2}}`).is(200)
	docs, values := []string{"missing", "a", "a"}, []string{"wide", "missing", "a", "wide"}
	singly := func(path string, keys []string) (items []string) {
		for _, key := range keys {
			items = append(items, strings.TrimSpace(string(d.do("GET", path+key, "").body)))
		}
		return items
	}
	got := d.getMany(docs, values).is(200)
	want := `{"docs":[` + strings.Join(singly(docPath, docs), ",") + `],"values":[` + strings.Join(singly(keyPath, values), ",") + "]}\n"
	if string(got.body) != want {
		t.Errorf("got  %.700s\nwant %.700s", got.body, want)
	}
	if got.session() == "" || got.resp.Header.Get(behindHeader) == "" {
		t.Errorf("the headers are %v", got.resp.Header)
	}
	d.put("a", "two", contextHeader, got.Values[2].Context)
	d.get("a").holds("two")
	if none := d.do("POST", readPath, "{}").is(200); string(none.body) != `{"docs":[],"values":[]}`+"\n" {
		t.Errorf("a read of nothing gives %s", none.body)
	}
}

func TestABadReadOfManyIsRefused(t *testing.T) {
	d := running(t)
	for _, bad := range []string{``, `[]`, `{"docs":"a"}`, `{"docs":[1]}`, `{"keys":["a"]}`, `{"docs":["a"],"docs":["b"]}`, `{"docs":["a"`} {
		d.do("POST", readPath, bad).refused(400, badRequest)
	}
	for _, bad := range []string{"", "\x00roster", strings.Repeat("k", keyBytesMax+1)} {
		if r := d.getMany(nil, []string{"good", bad}).refused(400, badKey); !strings.HasPrefix(r.Detail, "values[1]") {
			t.Errorf("the refusal says %q", r.Detail)
		}
	}
	d.getMany(numbered("k", 500), numbered("k", 500)).is(200)
	d.getMany(numbered("k", 500), numbered("k", 501)).refused(413, tooLarge)
	d.getMany(numbered("k", 1001), nil).refused(413, tooLarge)
	d.put("large", strings.Repeat("v", valueBytesMax))
	d.getMany(nil, slices.Repeat([]string{"large"}, 18)).refused(413, tooLarge)
	d.getMany(nil, nil, sessionHeader, "garbled").refused(400, badRequest)

	grant := d.authority.NewGrant(token.Read)
	grant.Prefix = "w/"
	d.as(d.sign(grant)).getMany([]string{"w/1"}, []string{"w/2"}).is(200)
	d.as(d.sign(grant)).getMany([]string{"w/1", "x"}, nil).refused(403, forbidden)
	d.as(d.sign(d.authority.NewGrant(token.Write))).getMany([]string{"w/1"}, nil).refused(403, forbidden)
}

func TestManyReadsShowEachBatchWholeOrNotAtAll(t *testing.T) {
	d := running(t)
	keys := numbered("k", readKeysMax-1)
	first, last := keys[0], keys[len(keys)-1]
	increment := func(key string) op { return op{"op": "patch", "key": key, "patch": op{"n": op{"$inc": 1}}} }
	d.do("POST", "/v1/batch", batchOf(increment(first), increment(last))).is(200)
	var done atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer done.Store(true)
	for range 4 {
		writers.Go(func() {
			for !done.Load() {
				d.do("POST", "/v1/batch", batchOf(increment(first), increment(last)))
			}
		})
	}
	for moments := map[string]bool{}; len(moments) < 40; {
		docs := d.getMany(append(keys, first), nil).is(200).Docs
		if tag := string(docs[0].Doc); tag != string(docs[len(docs)-2].Doc) || tag != string(docs[len(docs)-1].Doc) {
			t.Fatalf("one read shows %s, %s and %s", tag, docs[len(docs)-2].Doc, docs[len(docs)-1].Doc)
		}
		moments[string(docs[0].Doc)] = true
	}
}

// BenchmarkThousandReads reads 1,000 of 20,000 documents over loopback, and takes as many from a scan and the feed.
func BenchmarkThousandReads(b *testing.B) {
	d := found(b)
	d.nodeMemory = 256 << 20
	d.start()
	var keys []string
	for some := range slices.Chunk(numbered("part/", 20_000), batchOpsMax) {
		var ops []op
		for i, key := range some {
			ops = append(ops, op{"op": "patch", "key": key, "patch": op{"kind": "brake block", "batch": "B" + strconv.Itoa(i), "km": 37 * i, "status": "fitted"}})
			if i%20 == 0 {
				keys = append(keys, key)
			}
		}
		d.do("POST", "/v1/batch", batchOf(ops...)).is(200)
	}
	fetch := func(method, path, body, encoding string) int64 {
		resp := d.open(method, path, strings.NewReader(body), "Accept-Encoding", encoding)
		defer resp.Body.Close()
		bytes, _ := io.Copy(io.Discard, resp.Body)
		return bytes
	}
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for _, key := range keys {
				fetch("GET", docPath+key, "", "identity")
			}
		}
	})
	body, _ := json.Marshal(op{"docs": keys})
	for _, call := range [][4]string{
		{"at once", "POST", readPath, string(body)},
		{"scan", "GET", "/v1/docs?limit=1000"},
		{"reverse", "GET", "/v1/docs?limit=1000&reverse=true"},
		{"feed", "GET", "/v1/changes?limit=1000"},
		{"feed with documents", "GET", "/v1/changes?limit=1000&include=doc"},
		{"keys", "GET", "/v1/docs?limit=1000&keys_only=true"},
	} {
		for _, encoding := range []string{"identity", "gzip"} {
			b.Run(call[0]+"/"+encoding, func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(fetch(call[1], call[2], call[3], encoding)), "bytes")
				}
			})
		}
	}
}
