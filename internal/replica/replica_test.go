package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

const wagon = "wagon/7"

// testingT is what the standard library's tests and rapid's have in common.
type testingT interface {
	rapid.TB
	Cleanup(func())
}

// A depot is a replica on a disk that can lose power. Its helpers end the test
// on any error.
type depot struct {
	*Replica
	t     testingT
	files *disktest.Disk
}

func must(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDepot(t testingT, member causal.MemberID, tune ...func(*Options)) *depot {
	t.Helper()
	opts := Options{Dir: "/data", Member: member, LogLimit: 8 << 20, Memory: 2 << 20, MaxSiblings: 1024, Round: time.Second, OnFailure: func(error) {}}
	for _, change := range tune {
		change(&opts)
	}
	return start(t, opts, disktest.New())
}

func start(t testingT, opts Options, files *disktest.Disk) *depot {
	t.Helper()
	opts.FS = files
	r, err := Open(opts)
	must(t, err)
	d := &depot{r, t, files}
	t.Cleanup(d.stop)
	return d
}

func (d *depot) stop() {
	if d.enter() == nil {
		d.leave()
		_ = d.Close()
	}
}

// on starts the same member on another disk.
func (d *depot) on(files *disktest.Disk) *depot {
	d.t.Helper()
	opts := d.opts
	opts.Used = true
	return start(d.t, opts, files)
}

// crash cuts the power, and returns the member's next incarnation.
func (d *depot) crash() *depot {
	d.t.Helper()
	files := d.files.Crash(0, 0)
	d.stop()
	return d.on(files)
}

func (d *depot) write(ops ...Op) []Result {
	d.t.Helper()
	results, _, err := d.Write(d.ctx, Request{Ops: ops})
	must(d.t, err)
	return results
}

func (d *depot) put(key, value string, seen causal.Context) causal.Context {
	d.t.Helper()
	return d.write(Op{Key: key, Value: []byte(value), Context: seen})[0].Context
}

func (d *depot) delete(key string) {
	d.t.Helper()
	d.write(Op{Key: key, Delete: true, Context: d.get(key).Context})
}

func (d *depot) get(key string) Item {
	d.t.Helper()
	item, _, err := d.Get(d.ctx, key)
	must(d.t, err)
	item, err = item.Whole()
	must(d.t, err)
	return item
}

func (d *depot) want(key string, values ...string) {
	d.t.Helper()
	var got []string
	for _, v := range d.get(key).Siblings {
		got = append(got, string(v.Value))
	}
	if slices.Sort(got); !slices.Equal(got, values) {
		d.t.Fatalf("%s at member %d is %.40q, want %.40q", key, d.opts.Member, got, values)
	}
}

// batches returns what the log holds from a position on.
func (d *depot) batches(from uint64) (batches [][]byte) {
	d.t.Helper()
	for c := d.log.From(from); ; {
		entries, err := c.Next()
		if must(d.t, err); len(entries) == 0 {
			return batches
		}
		for _, e := range entries {
			if !e.Hole() {
				batches = append(batches, e.Batch)
			}
		}
	}
}

func (d *depot) deliver(batches ...[]byte) Tally {
	d.t.Helper()
	tally, err := d.Deliver(d.ctx, batches)
	must(d.t, err)
	return tally
}

func (d *depot) replay(from *depot) Tally {
	d.t.Helper()
	return d.deliver(from.batches(1)...)
}

// ask begins a state delta, and returns the parts that the sender has for it.
func (d *depot) ask(sender *depot) (*IncomingDelta, []Part) {
	d.t.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, false)
	must(d.t, err)
	return incoming, d.borrow(incoming, sender)
}

// borrow takes sender's snapshot for an incoming delta that has begun.
func (d *depot) borrow(incoming *IncomingDelta, sender *depot) (parts []Part) {
	d.t.Helper()
	err := sender.Transfers().TakeSnapshot(d.ctx, "lent")
	must(d.t, err)
	snapshot, err := sender.Transfers().OpenSnapshot("lent")
	must(d.t, err)
	offer := snapshot.Offer(incoming.Ask)
	must(d.t, incoming.Accept(d.ctx, offer))
	send := func() error {
		parts = nil
		return snapshot.Send(incoming.Ask, incoming.Offer.Full, "", func(p Part) error {
			p.Deltas = causal.Columns{Shapes: slices.Clone(p.Deltas.Shapes), Numbers: slices.Clone(p.Deltas.Numbers), Values: slices.Clone(p.Deltas.Values)}
			parts = append(parts, p)
			return nil
		})
	}
	must(d.t, errors.Join(send(), snapshot.Close(), sender.Transfers().DropSnapshot("lent")))
	return parts
}

// finish adds the parts that the incoming delta still lacks, and installs it.
func (d *depot) finish(parts []Part) {
	d.t.Helper()
	incoming := d.Transfers().Incoming()
	for _, p := range parts {
		if !incoming.Complete && (p.Last || p.Through > incoming.Through || p.Through == "") {
			must(d.t, incoming.Add(p))
		}
	}
	must(d.t, incoming.Install(d.ctx))
}

func (d *depot) transfer(sender *depot) {
	d.t.Helper()
	_, parts := d.ask(sender)
	d.finish(parts)
}

func (d *depot) stabilise() {
	d.t.Helper()
	must(d.t, d.RaiseWatermark(d.ctx, d.Clock()))
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("%s: got %v, want %v", what, err, want)
	}
}
