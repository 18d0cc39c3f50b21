package index_test

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// A depot is a replica and its indexes, on a disk that can lose power. It needs fake time.
type depot struct {
	*replicatest.Depot
	indexes *index.Set
	t       *testing.T
	member  causal.MemberID
	stop    func()
	// window, unless it is zero, has been given to Hasten, and is again after a restart.
	window int
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDepot(t *testing.T, member causal.MemberID, tune ...func(*replica.Options)) *depot {
	return withIndexes(t, replicatest.NewDepot(t, member, tune...))
}

func withIndexes(t *testing.T, r *replicatest.Depot) *depot {
	d := &depot{Depot: r, t: t, member: r.Options().Member, indexes: index.Open(r.Engine, r.KV(), slog.New(slog.DiscardHandler))}
	d.stop = sync.OnceFunc(func() {
		r.Interrupt()
		d.indexes.Close()
		r.Stop()
	})
	t.Cleanup(d.stop)
	return d
}

// crash cuts the power, and returns the member's next incarnation.
func (d *depot) crash() *depot { return d.restartOn(d.Files.Crash(0, 0)) }

func (d *depot) restartOn(files *disktest.Disk) *depot {
	d.stop()
	return withIndexes(d.t, d.On(files)).hasten(d.window)
}

func (d *depot) hasten(window int) *depot {
	if d.window = window; window > 0 {
		d.indexes.Hasten(window)
	}
	return d
}

func (d *depot) read(key string) kv.Item { return d.MustGet(document.Prefix + key) }

// op patches a document as it is now, or deletes it if the patch is empty.
func (d *depot) op(key, patch string) kv.Op {
	if patch == "" {
		return kv.Op{Key: document.Prefix + key, Delete: true, Context: d.read(key).Context}
	}
	return kv.Op{Key: document.Prefix + key, Value: []byte(patch), Context: d.read(key).Context}
}

func (d *depot) patch(key, patch string) { d.t.Helper(); d.MustWrite(d.op(key, patch)) }

// declare returns once every index is ready.
func (d *depot) declare(name string, fields ...string) {
	d.t.Helper()
	must(d.t, d.indexes.Declare(d.t.Context(), index.Declaration{Name: name, Fields: fields}))
	d.built()
}

// built waits until every index is ready.
func (d *depot) built() []index.Status {
	d.t.Helper()
	for range 10_000 {
		statuses, err := d.indexes.List(d.t.Context())
		if must(d.t, err); !slices.ContainsFunc(statuses, func(s index.Status) bool { return s.State != index.Ready }) {
			return statuses
		}
		time.Sleep(10 * time.Millisecond)
	}
	d.t.Fatalf("the indexes are not ready: %+v", d.indexes.Statuses())
	return nil
}

func (d *depot) flushIndexes() {
	d.t.Helper()
	_, err := d.indexes.Digests(d.t.Context(), true)
	must(d.t, err)
}

func (d *depot) ask(q index.Query) (index.Answer, error) {
	answer, _, err := d.indexes.Query(d.t.Context(), q)
	return answer, err
}

// check compares a query with a scan, and returns its pages.
func (d *depot) check(c indextest.Case) []index.Answer {
	d.t.Helper()
	pages, err := c.Pages(d.ask)
	must(d.t, err)
	var scanned []kv.Item
	for q := (replica.Query{Prefix: document.Prefix + c.Query.Prefix, Limit: 1000, NoContexts: true}); ; {
		page, _, err := d.Scan(d.t.Context(), q)
		must(d.t, err)
		if scanned, q.After = append(scanned, page.Items...), page.Next; q.After == "" {
			break
		}
	}
	must(d.t, c.Check(pages, scanned))
	return pages
}

// replay delivers up to so many of the batches in another's log that d lacks.
func (d *depot) replay(from *depot, most int) {
	d.t.Helper()
	clock := d.Clock()
	lacked := slices.DeleteFunc(from.Batches(1), func(batch []byte) bool {
		first, _, _ := causal.BatchSpan(batch)
		return clock.Covers(first)
	})
	d.MustDeliver(lacked[:min(most, len(lacked))]...)
}
