package index_test

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// A depot is a replica and its indexes, on a disk that can lose power. It needs fake time.
type depot struct {
	*replica.Replica
	indexes *index.Set
	t       *testing.T
	member  causal.MemberID
	files   *disktest.Disk
	stop    func()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDepot(t *testing.T, member causal.MemberID) *depot {
	return start(t, member, disktest.New())
}

func start(t *testing.T, member causal.MemberID, files *disktest.Disk) *depot {
	const memory = 2 << 20
	r, err := replica.Open(replica.Options{
		FS: files, Dir: "/data", Member: member, LogLimit: 64 << 20, Memory: memory, MaxSiblings: 1024, Round: time.Second, OnFailure: func(error) {},
	})
	must(t, err)
	d := &depot{Replica: r, t: t, member: member, files: files}
	d.indexes = index.Open(index.Options{Replica: r, Memory: memory, Round: time.Second, Logger: slog.New(slog.DiscardHandler)})
	d.stop = sync.OnceFunc(func() {
		r.Interrupt()
		d.indexes.Close()
		_ = r.Close() // its disk may have gone
	})
	t.Cleanup(d.stop)
	return d
}

// crash cuts the power, and returns the member's next incarnation.
func (d *depot) crash() *depot {
	files := d.files.Crash(0, 0)
	d.stop()
	return start(d.t, d.member, files)
}

func (d *depot) read(key string) replica.Item {
	d.t.Helper()
	item, _, err := d.Get(d.t.Context(), document.Prefix+key)
	must(d.t, err)
	return item
}

// op patches a document as it is now, or deletes it if the patch is empty.
func (d *depot) op(key, patch string) replica.Op {
	if patch == "" {
		return replica.Op{Key: document.Prefix + key, Delete: true, Context: d.read(key).Context}
	}
	return replica.Op{Key: document.Prefix + key, Value: []byte(patch), Context: d.read(key).Context}
}

func (d *depot) write(ops ...replica.Op) {
	d.t.Helper()
	_, _, err := d.Write(d.t.Context(), replica.Request{Ops: ops})
	must(d.t, err)
}

func (d *depot) patch(key, patch string) { d.t.Helper(); d.write(d.op(key, patch)) }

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
	var scanned []replica.Item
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
	var batches [][]byte
	for c, clock := from.Log().From(1), d.Clock(); ; {
		entries, err := c.Next()
		if must(d.t, err); len(entries) == 0 {
			break
		}
		for _, e := range entries {
			if !e.Hole() && !clock.Covers(e.First) && len(batches) < most {
				batches = append(batches, e.Batch)
			}
		}
	}
	_, err := d.Deliver(d.t.Context(), batches)
	must(d.t, err)
}

// transfer takes a state delta from another.
func (d *depot) transfer(from *depot) {
	d.t.Helper()
	ctx := d.t.Context()
	incoming, err := d.Transfers().BeginIncoming(ctx, from.member, false)
	must(d.t, errors.Join(err, from.Transfers().TakeSnapshot(ctx, "lent")))
	snapshot, err := from.Transfers().OpenSnapshot("lent")
	must(d.t, err)
	must(d.t, incoming.Accept(ctx, snapshot.Offer(incoming.Ask)))
	must(d.t, snapshot.Send(incoming.Ask, incoming.Offer.Full, "", incoming.Add))
	must(d.t, errors.Join(snapshot.Close(), from.Transfers().DropSnapshot("lent"), incoming.Install(ctx)))
}
