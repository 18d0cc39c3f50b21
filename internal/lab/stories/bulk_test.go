package stories

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
)

var bulkFaults = flag.Int("bulk-faults", 4, "how many faults the story of bulk writers plays")

// A bulkWriter is the only writer of its prefix, so it knows just what every replica must hold there.
type bulkWriter struct {
	*client.Client
	dice     *rand.Rand
	prefix   string
	pause    time.Duration // between batches
	batches  int
	values   map[string]string
	docs     map[string]map[string]string
	contexts map[recordName]client.Context
}

type recordName struct {
	doc bool
	key string
}

const sharedCounters, keysMax = 4, 40_000

// key returns one of some that are alike for over 32 bytes, differ in two places, or begin with each other.
func (w *bulkWriter) key() string {
	n := w.dice.IntN(1 + w.dice.IntN(keysMax))
	return w.prefix + []string{
		fmt.Sprintf("%03d/part/%d", n/40, n%40),
		fmt.Sprint(strings.Repeat("é", 20), n),
		fmt.Sprint(n/200, strings.Repeat("x", n%200)),
		fmt.Sprint(n),
	}[n%4]
}

// op returns a write of a record, and applies it to the model.
func (w *bulkWriter) op(name recordName) client.Op {
	op := client.Op{Doc: name.doc, Key: name.key, Context: w.contexts[name]}
	text := fmt.Sprint(w.batches, strings.Repeat(" pads worn", w.dice.IntN(1+w.dice.IntN(30))))
	switch op.Delete = op.Context != "" && w.dice.IntN(8) == 0; {
	case op.Delete && op.Doc:
		delete(w.docs, op.Key)
	case op.Delete:
		delete(w.values, op.Key)
	case op.Doc:
		patch := map[string]string{fmt.Sprint("f", w.dice.IntN(4)): text, fmt.Sprint("f", w.dice.IntN(4)): text}
		if op.Value, _ = json.Marshal(patch); w.docs[op.Key] == nil {
			w.docs[op.Key] = map[string]string{}
		}
		maps.Copy(w.docs[op.Key], patch)
	default:
		op.Value, w.values[op.Key] = []byte(text), text
	}
	return op
}

// writeBatch also increments counters that every writer shares, which outdates the drafts of the others.
func (s *stage) writeBatch(w *bulkWriter) error {
	var ops []client.Op
	named := map[recordName]bool{}
	for range 1 + w.dice.IntN(400) {
		if name := (recordName{w.dice.IntN(3) == 0, w.key()}); !named[name] {
			ops, named[name] = append(ops, w.op(name)), true
		}
	}
	for i := range sharedCounters {
		ops = append(ops, client.Op{Doc: true, Key: fmt.Sprint("shared/", i), Value: []byte(`{"n":{"$inc":1}}`)})
	}
	results, err := w.Batch(s.ctx, ops)
	for i, result := range results {
		w.contexts[recordName{ops[i].Doc, ops[i].Key}] = result.Context
	}
	w.batches++
	return err
}

// compare scans a writer's prefix through a client, and says how that differs from the model.
func (s *stage) compare(w *bulkWriter, at *client.Client) error {
	q, found := client.Query{Prefix: w.prefix, Reverse: w.dice.IntN(2) == 0, PageSize: 100 + w.dice.IntN(3000)}, 0
	for item, err := range at.Scan(s.ctx, q) {
		if found++; err != nil || len(item.Siblings) != 1 || string(item.Siblings[0].Value) != w.values[item.Key] {
			return fmt.Errorf("%s has %q under %q, want %q: %v", at.URL(), item.Values(), item.Key, w.values[item.Key], err)
		} else if at == w.Client {
			w.contexts[recordName{false, item.Key}] = item.Context
		}
	}
	for doc, err := range at.ScanDocs(s.ctx, q) {
		var fields map[string]string
		if found++; err != nil || json.Unmarshal(doc.Doc, &fields) != nil || len(doc.Conflicts) > 0 || !maps.Equal(fields, w.docs[doc.Key]) {
			return fmt.Errorf("%s has %s and %v under %q, want %q: %v", at.URL(), doc.Doc, doc.Conflicts, doc.Key, w.docs[doc.Key], err)
		} else if at == w.Client {
			w.contexts[recordName{true, doc.Key}] = doc.Context
		}
	}
	if want := len(w.values) + len(w.docs); found != want {
		return fmt.Errorf("%s has %d records under %s, want %d", at.URL(), found, w.prefix, want)
	}
	return nil
}

func (s *stage) newBulkWriter(number int, url, token string) *bulkWriter {
	c, err := client.New(url, client.Options{Token: token, RetryFor: patience})
	s.must(err)
	s.t.Cleanup(c.Close)
	return &bulkWriter{
		Client: c, dice: rand.New(rand.NewPCG(uint64(number), 0)), prefix: fmt.Sprintf("w%d/", number),
		values: map[string]string{}, docs: map[string]map[string]string{}, contexts: map[recordName]client.Context{},
	}
}

// keepWriting also checks now and then that the writer reads its own writes.
func (s *stage) keepWriting(w *bulkWriter, ended *atomic.Bool) {
	for ; !ended.Load(); time.Sleep(w.pause) {
		err := s.writeBatch(w)
		if err == nil && w.dice.IntN(150) == 0 {
			err = s.compare(w, w.Client)
		}
		if err != nil {
			s.t.Error(w.prefix, err)
			return
		}
	}
}

// awaitBatches waits until each shared counter has counted just so many.
func (s *stage) awaitBatches(at *client.Client, batches int) {
	for i := range sharedCounters {
		for want, got := fmt.Sprintf(`{"n":%d}`, batches), ""; got != want; time.Sleep(20 * time.Millisecond) {
			doc, err := at.GetDoc(s.ctx, fmt.Sprint("shared/", i))
			if err != nil {
				s.t.Fatalf("%s last had %s, want %s: %v", at.URL(), got, want, err)
			}
			got = string(doc.Doc)
		}
	}
}

// Drafts before the lock, compressed logs, radix sorts and reading on a beat all begin above the rates of the other stories.
func TestBulkWritersLoseNothingAmongKillsAndAnEdgesMoves(t *testing.T) {
	s, all := newStage(t, 3)
	edge, err := s.AddEdge(s.ctx, "quarry", []string{"w0/", "w1/", "shared/"}, s.Members(), nil)
	s.must(err)
	s.must(cluster.StartAll(s.ctx, []*cluster.Member{edge.Member}))
	atEdge := s.newBulkWriter(0, edge.URL, edge.Token)
	atEdge.pause = 100 * time.Millisecond // or its outbox would grow for as long as its home is down
	writers := []*bulkWriter{atEdge}
	for _, d := range append(all, all...) {
		writers = append(writers, s.newBulkWriter(len(writers), d.Member.URL, s.Token))
	}

	var ended atomic.Bool
	var working sync.WaitGroup
	for _, w := range writers {
		working.Go(func() { s.keepWriting(w, &ended) })
	}
	stop := func() { ended.Store(true); working.Wait() }
	defer stop()
	for i := 0; i < *bulkFaults && !t.Failed(); i++ {
		time.Sleep(rand.N(3 * time.Second))
		victim := all[i/2%len(all)].Member
		if parent := (i/2 + 1) % len(all); i%2 == 0 {
			victim = edge.Member
			edge.Prefer(parent, parent+1)
		}
		victim.Kill()
		time.Sleep(rand.N(time.Second))
		victim.Env = []string{"GOMAXPROCS=1"} // only such a member reads its links on a beat
		s.must(victim.Start(s.ctx))
	}
	if stop(); t.Failed() {
		return
	}

	batches := 0
	for _, w := range writers {
		batches += w.batches
	}
	for _, d := range all {
		s.awaitBatches(d.Client, batches)
		for _, w := range writers {
			s.must(s.compare(w, d.Client))
		}
	}
	s.awaitBatches(atEdge.Client, batches)
	for _, w := range writers[:2] {
		s.must(s.compare(w, atEdge.Client))
	}
}
