// Package replicatest runs whole replicas on disks that can lose power, for the tests of the engine and of the packages on it.
package replicatest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/gc"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/transfer"
)

const Wagon = "wagon/7"

// TestingT is what the standard library's tests and rapid's have in common.
type TestingT interface {
	rapid.TB
	Cleanup(func())
}

// A Depot is a replica on a disk that can lose power. Its helpers end the test
// On any error.
type Depot struct {
	*replica.Replica
	T       TestingT
	Files   *disktest.Disk
	Opts    replica.Options
	release func() // undoes HoldWriters
}

func Must(t TestingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func NewDepot(t TestingT, member causal.MemberID, tune ...func(*replica.Options)) *Depot {
	t.Helper()
	opts := replica.Options{MaxSiblings: 1024}
	opts.Options = engine.Options{Dir: "/data", Member: member, LogLimit: 8 << 20, Memory: 2 << 20, Round: time.Second, OnFailure: func(error) {}}
	for _, change := range tune {
		change(&opts)
	}
	return Start(t, opts, disktest.New())
}

func Start(t TestingT, opts replica.Options, files *disktest.Disk) *Depot {
	t.Helper()
	opts.FS = files
	r, err := replica.Open(opts)
	Must(t, err)
	d := &Depot{Replica: r, T: t, Files: files, Opts: opts}
	t.Cleanup(d.Stop)
	return d
}

func (d *Depot) Stop() {
	if d.Enter() == nil {
		d.Leave()
		_ = d.Close()
	}
}

// On starts the same member on another disk.
func (d *Depot) On(files *disktest.Disk) *Depot {
	d.T.Helper()
	opts := d.Opts
	opts.Used = true
	return Start(d.T, opts, files)
}

// Crash cuts the power, and returns the member's next incarnation.
func (d *Depot) Crash() *Depot {
	d.T.Helper()
	files := d.Files.Crash(0, 0)
	d.Stop()
	return d.On(files)
}

func (d *Depot) MustWrite(ops ...kv.Op) []kv.Result {
	d.T.Helper()
	results, _, err := d.Write(d.Context(), kv.Request{Ops: ops})
	Must(d.T, err)
	return results
}

func (d *Depot) Put(key, value string, seen causal.Context) causal.Context {
	d.T.Helper()
	return d.MustWrite(kv.Op{Key: key, Value: []byte(value), Context: seen})[0].Context
}

func (d *Depot) Delete(key string) {
	d.T.Helper()
	d.MustWrite(kv.Op{Key: key, Delete: true, Context: d.MustGet(key).Context})
}

func (d *Depot) MustGet(key string) kv.Item {
	d.T.Helper()
	item, _, err := d.Get(d.Context(), key)
	Must(d.T, err)
	item, err = item.Whole()
	Must(d.T, err)
	return item
}

func (d *Depot) Want(key string, values ...string) {
	d.T.Helper()
	var got []string
	for _, v := range d.MustGet(key).Siblings {
		got = append(got, string(v.Value))
	}
	if slices.Sort(got); !slices.Equal(got, values) {
		d.T.Fatalf("%s at member %d is %.40q, want %.40q", key, d.Opts.Member, got, values)
	}
}

// Batches returns what the log holds from a position on.
func (d *Depot) Batches(from uint64) (batches [][]byte) {
	d.T.Helper()
	for c := d.Log().From(from); ; {
		entries, err := c.Next()
		if Must(d.T, err); len(entries) == 0 {
			return batches
		}
		for _, e := range entries {
			if !e.Hole() {
				batches = append(batches, e.Batch)
			}
		}
	}
}

func (d *Depot) MustDeliver(batches ...[]byte) engine.Tally {
	d.T.Helper()
	tally, err := d.Deliver(d.Context(), batches)
	Must(d.T, err)
	return tally
}

func (d *Depot) Replay(from *Depot) engine.Tally {
	d.T.Helper()
	return d.MustDeliver(from.Batches(1)...)
}

// Ask begins a state delta, and returns the parts that the sender has for it.
func (d *Depot) Ask(sender *Depot) (*transfer.IncomingDelta, []transfer.Part) {
	d.T.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.Context(), sender.Opts.Member, false)
	Must(d.T, err)
	return incoming, d.Borrow(incoming, sender)
}

// Borrow takes sender's snapshot for an incoming delta that has begun.
func (d *Depot) Borrow(incoming *transfer.IncomingDelta, sender *Depot) (parts []transfer.Part) {
	d.T.Helper()
	err := sender.Transfers().TakeSnapshot(d.Context(), "lent")
	Must(d.T, err)
	snapshot, err := sender.Transfers().OpenSnapshot("lent")
	Must(d.T, err)
	offer := snapshot.Offer(incoming.Ask)
	Must(d.T, incoming.Accept(d.Context(), offer))
	send := func() error {
		parts = nil
		return snapshot.Send(incoming.Ask, incoming.Offer.Full, "", func(p transfer.Part) error {
			p.Deltas = causal.Columns{Shapes: slices.Clone(p.Deltas.Shapes), Numbers: slices.Clone(p.Deltas.Numbers), Values: slices.Clone(p.Deltas.Values)}
			parts = append(parts, p)
			return nil
		})
	}
	Must(d.T, errors.Join(send(), snapshot.Close(), sender.Transfers().DropSnapshot("lent")))
	return parts
}

// Finish adds the parts that the incoming delta still lacks, and installs it.
func (d *Depot) Finish(parts []transfer.Part) {
	d.T.Helper()
	incoming := d.Transfers().Incoming()
	for _, p := range parts {
		if !incoming.Complete && (p.Last || p.Through > incoming.Through || p.Through == "") {
			Must(d.T, incoming.Add(p))
		}
	}
	Must(d.T, incoming.Install(d.Context()))
}

func (d *Depot) Transfer(sender *Depot) {
	d.T.Helper()
	_, parts := d.Ask(sender)
	d.Finish(parts)
}

func (d *Depot) Stabilise() {
	d.T.Helper()
	Must(d.T, d.RaiseWatermark(d.Context(), d.Clock()))
}

func WantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func (d *Depot) Patch(patch string, ctx causal.Context) causal.Context {
	d.T.Helper()
	return d.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(patch), Context: ctx, Blind: ctx.Seen == nil})[0].Context
}

func (d *Depot) LastBatch() []byte { return d.Batches(d.Log().Head())[0] }

func (d *Depot) Send(req kv.Request) []kv.Result {
	results, _, err := d.Write(d.Context(), req)
	if err != nil {
		d.T.Error(err)
	}
	return results
}

func (d *Depot) MustSession() engine.Session {
	d.T.Helper()
	_, s, err := d.Get(d.Context(), Wagon)
	Must(d.T, err)
	return s
}

func (d *Depot) ScanAll(q kv.Query) (keys []string, pages int) {
	d.T.Helper()
	for {
		page, _, err := d.Scan(d.Context(), q)
		Must(d.T, err)
		for _, item := range page.Items {
			keys = append(keys, item.Key)
		}
		if pages, q.After = pages+1, page.Next; page.Next == "" {
			return keys, pages
		}
	}
}

// MustWatch returns what a watch from a moment says until it falls silent, and
// where it would resume after each change.
func (d *Depot) MustWatch(prefix string, from engine.Session) (said []string, at []engine.Session) {
	d.T.Helper()
	w, _, err := d.Watch(d.Context(), prefix, from)
	Must(d.T, err)
	ctx, cancel := context.WithTimeout(d.Context(), time.Second)
	defer cancel()
	for {
		changes, err := w.Next(ctx)
		if ctx.Err() != nil {
			return said, at
		}
		Must(d.T, err)
		for _, c := range changes {
			line := fmt.Sprint(c.Item.Key, "=", len(c.Item.Siblings))
			if c.Reset {
				line = "reset"
			}
			said, at = append(said, line), append(at, c.At)
		}
	}
}

// Crowd delivers what some depots wrote to one key before any had heard of another.
func (d *Depot) Crowd(depots, each, size int) {
	d.T.Helper()
	for n := range uint64(each) {
		var batches [][]byte
		for _, i := range rand.Perm(depots) {
			dot := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(100+i), 1), Counter: n + 1}
			batches = append(batches, causal.Batch{First: dot, Edits: []causal.Edit{{Key: Wagon, Value: ValueOf(dot, size)}}}.Append(nil))
			if len(batches)*size >= 64<<10 {
				d.MustDeliver(batches...)
				batches = nil
			}
		}
		d.MustDeliver(batches...)
	}
}

func (d *Depot) Open(key string) kv.Item {
	d.T.Helper()
	item, _, err := d.Get(d.Context(), key)
	Must(d.T, err)
	return item
}

// Records counts the records, once background work has rested. A compaction must then leave just those that a read still finds.
func (d *Depot) Records() int {
	d.T.Helper()
	count := func() (stored, found int) {
		records := d.Store().Records("")
		for ; records.Valid(); records.Next() {
			whole, narrow := records.Peek().Narrow()
			if stored++; !narrow || !whole.Empty() {
				found++
			}
		}
		Must(d.T, records.Close())
		return stored, found
	}
	time.Sleep(time.Second)
	_, found := count()
	Must(d.T, d.Store().Compact(d.Context()))
	stored, _ := count()
	if stored != found {
		d.T.Fatalf("reads found %d records, and a compaction left %d", found, stored)
	}
	return stored
}

// PutRange writes some numbered keys with no context.
func (d *Depot) PutRange(from, to int) {
	d.T.Helper()
	for ; from < to; from += 1000 {
		var ops []kv.Op
		for i := from; i < min(from+1000, to); i++ {
			ops = append(ops, kv.Op{Key: Numbered(i), Value: []byte("v")})
		}
		d.MustWrite(ops...)
	}
}

func (d *Depot) Compact() {
	d.T.Helper()
	Must(d.T, d.Store().Compact(d.Context()))
}

// SweepRetiring takes the retiring origins out of the clock, whatever the log and the trimming queue hold.
func (d *Depot) SweepRetiring() {
	d.T.Helper()
	Must(d.T, d.Origins().Sweep(d.Context(), func() (causal.Clock, error) { return d.Store().Retiring(), nil }))
}

// Whole returns the clock, with the origins that have left it.
func (d *Depot) Whole() causal.Clock {
	d.T.Helper()
	whole, err := d.Origins().Whole(d.Clock())
	Must(d.T, err)
	return whole
}

// Store returns the whole store, which the engine gives nobody else.
func (d *Depot) Store() *store.Store { return d.Replica.Store().(*store.Store) }

// HoldWriters takes the engine's write lock until ReleaseWriters.
func (d *Depot) HoldWriters() {
	d.T.Helper()
	step := make(chan error)
	go func() {
		step <- d.UpdateTables(d.Context(), func(engine.Tables) {
			step <- nil
			<-step
		})
	}()
	Must(d.T, <-step)
	d.release = func() {
		step <- nil
		<-step
	}
}

// ReleaseWriters undoes HoldWriters.
func (d *Depot) ReleaseWriters() { d.release() }

// Collapse rewrites a record whole, as the background may at any time.
func (d *Depot) Collapse(key string) error { return gc.Collapse(d.Engine, d.KV(), key) }

// WriteUnsynced applies a write, and returns before the log has been asked to sync it.
func (d *Depot) WriteUnsynced(op kv.Op) {
	d.T.Helper()
	record, err := d.Store().Get(op.Key)
	Must(d.T, err)
	draft, err := causal.NewDraft(op.Context, &record.Header, d.Frontier(), 0)
	Must(d.T, err)
	for v := range record.All() {
		draft.Replace(v)
	}
	e := causal.Edit{Key: op.Key, Value: op.Value, Tombstone: op.Delete}
	draft.FinishValue(&e)
	Must(d.T, d.KV().Amend(d.Context(), []causal.Edit{e}, func() error { return nil }))
}
