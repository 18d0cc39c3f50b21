package api

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// kept returns how many more bytes are reachable after do than before it.
func kept(do func()) int64 {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	do()
	return live() - before
}

const (
	longLines = 40
	// A member that kept each line would keep over twice this.
	keptBytesMax = longLines * 400 << 10
)

var longLimit = "?limit=" + strings.Repeat("0", 1_000_000) + "1"

func TestAReadKeepsNothingOfItsRequestLine(t *testing.T) {
	d := running(t)
	if bytes := kept(func() {
		for i := range longLines {
			d.do("GET", fmt.Sprint(keyPath, "nothing/", i, longLimit), "").is(404)
		}
	}); bytes > keptBytesMax {
		t.Errorf("%d reads left %d MiB behind", longLines, bytes>>20)
	}
}

func TestAnIdleConnectionKeepsNothingOfALongRequestLine(t *testing.T) {
	d := running(t)
	if bytes := kept(func() {
		for range longLines {
			if status := statusOn(d.as("").dial("GET /v1/kv"+longLimit, 0, "")); status != 401 {
				t.Fatalf("a stranger was answered %d", status)
			}
		}
	}); bytes > keptBytesMax {
		t.Errorf("%d strangers left %d MiB behind", longLines, bytes>>20)
	}
}

// longCounters returns a batch that makes documents of 5 kB, whose contexts have 250 kB.
func longCounters(first, documents int) string {
	counters := op{}
	for i := range 250 {
		counters[fmt.Sprintf("%x", i)] = op{"$inc": 1}
	}
	var ops []op
	for i := range documents {
		ops = append(ops, op{"op": "patch", "key": fmt.Sprintf("s/%03d", first+i), "patch": op{strings.Repeat("p", 1000): counters}})
	}
	return batchOf(ops...)
}

func TestAPageOfDocumentsIsBoundedWithItsContexts(t *testing.T) {
	d := running(t)
	for first := 0; first < 60; first += 10 {
		d.do("POST", "/v1/batch", longCounters(first, 10)).is(200)
	}
	if page := d.do("GET", "/v1/docs?limit=10000", "").is(200); len(page.body) > 8<<20 {
		t.Errorf("one page has %d documents, and %d MiB", len(page.Items), len(page.body)>>20)
	}
}

func TestTheAnswerToAWriteIsChargedToTheBudget(t *testing.T) {
	d := running(t)
	others := d.server.bytes.Size() - 1<<20
	d.server.bytes.Take(others)
	d.do("POST", "/v1/batch", longCounters(0, 10), idempotencyHeader, "once").refused(500, outcomeUnknown)
	d.server.bytes.Give(others)
	d.do("POST", "/v1/batch", longCounters(0, 10), idempotencyHeader, "once").is(200)
	if doc := d.do("GET", docPath+"s/000", "").is(200).body; !strings.Contains(string(doc), `"f9":1`) {
		t.Errorf("the retry made the write again: %.100s", doc[len(doc)-100:])
	}
}

func TestALongListOfMembersIsChargedToTheBudget(t *testing.T) {
	d := running(t)
	for i := range 100 {
		d.do("POST", "/v1/members", fmt.Sprintf(`{"id":%d,"name":"d%[1]d","address":"127.0.0.1:%[1]d"}`, 100+i)).is(200)
	}
	d.server.bytes.Take(d.server.bytes.Size())
	d.do("GET", "/v1/members", "").refused(503, overloaded)
	d.server.bytes.Give(d.server.bytes.Size())
	d.do("GET", "/v1/members", "").is(200)
}
