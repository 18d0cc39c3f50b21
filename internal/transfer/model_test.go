package transfer_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/feed"
)

// historySteps is the length of each history.
const historySteps = 250

func quick(o *replica.Options) { o.Round = 10 * time.Millisecond }

// A feedPlace is a client's place in a depot's feed.
type feedPlace struct {
	at  feed.Position
	had causal.Clock
}

// pull takes a whole state delta.
func pull(d *Depot, sender *Depot) {
	in, err := d.Transfers().BeginIncoming(d.Context(), sender.Opts.Member, false)
	Must(d.T, err)
	Must(d.T, sender.Transfers().TakeSnapshot(d.Context(), "last"))
	snapshot, err := sender.Transfers().OpenSnapshot("last")
	Must(d.T, err)
	Must(d.T, in.Accept(d.Context(), snapshot.Offer(in.Ask)))
	Must(d.T, errors.Join(snapshot.Send(in.Ask, in.Offer.Full, "", in.Add), snapshot.Close(), sender.Transfers().DropSnapshot("last"), in.Install(d.Context())))
}

// A transferWorld is real replicas whose transfers are cut, resumed and restarted at any part, as package delta does it.
type transferWorld struct {
	*rand.Rand
	t        *rapid.T
	depots   []*Depot
	model    causaltest.Batches
	keys     []string
	contexts map[string][]causal.Context
	docs     map[string]*documenttest.History
	docKeys  []string
	rash     int // in how many trims of 100 nobody is waited for
	blind    int // how many writes of 100 carry no context
	// These say what else may happen.
	retires, wipes bool

	// parcels has the last that each depot has asked for or followed.
	parcels map[int]*parcel

	moments map[int][]feedPlace
	still   bool // clients are writing, so the model is behind
	quiet   bool // the power is about to be cut
	trace   []string
	reached map[string]int
}

func (w *transferWorld) keep(d *Depot) {
	b, err := causal.ParseBatch(d.Batches(d.Log().Head())[0])
	Must(w.t, err)
	w.model = append(w.model, b)
	for i, e := range b.Edits {
		w.log("  %s %q tombstone=%v %d bytes, awaits %v, bans %v", b.Dot(i), e.Key, e.Tombstone, len(e.Value), e.Awaits, e.Bans)
	}
}

func (w *transferWorld) write(i int) {
	d := w.depots[i]
	if w.quiet {
		return
	}
	if len(w.docKeys) > 0 && w.IntN(2) == 0 {
		key, reader := w.docKeys[w.IntN(len(w.docKeys))], w.depots[w.any()]
		w.docs[key].Offer(reader.MustGet(key).Context, reader.Place())
		w.docs[key].Write(w.t, d.MustGet(key).Context, d.Place(), func(op causaltest.Op) (causal.Dot, causal.Context, error) {
			dot, answer, err := d.Accept(key, op)
			if err == nil {
				w.log("%d patches %.80s", i, op.Text)
				w.keep(d)
			}
			return dot, answer, err
		})
		return
	}
	var ops []kv.Op
	for range 1 + w.IntN(3) {
		key := w.keys[min(w.IntN(len(w.keys)), w.IntN(len(w.keys)))]
		if slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Key == key }) {
			continue
		}
		op := kv.Op{Key: key, Delete: w.IntN(4) == 0}
		if !op.Delete {
			op.Value = fmt.Append(nil, len(w.model), "-")
			for range []int{0, 0, 20, 100, 400}[w.IntN(5)] {
				op.Value = append(op.Value, byte(33+w.IntN(90)))
			}
		}
		switch old := w.contexts[key]; {
		case w.IntN(100) < w.blind:
		case w.IntN(3) == 0 && len(old) > 0:
			op.Context = old[len(old)-1-min(w.IntN(len(old)), w.IntN(len(old)))]
		case w.IntN(2) == 0:
			op.Context = d.MustGet(key).Context
		default:
			op.Context = w.depots[w.any()].MustGet(key).Context
		}
		w.contexts[key], ops = append(w.contexts[key], op.Context), append(ops, op)
	}
	results := d.WriteUnlessExpired(ops...)
	if results == nil {
		return
	}
	for n, result := range results {
		w.contexts[ops[n].Key] = append(w.contexts[ops[n].Key], result.Context)
	}
	w.log("%d writes", i)
	w.keep(d)
}

func (w *transferWorld) retire(i int) {
	d := w.depots[i]
	if d.Transfers().Incoming() != nil {
		return
	}
	head := d.Log().Head()
	if Must(w.t, d.Retirer().Retire(d.Context(), 1)); d.Log().Head() > head {
		Must(w.t, d.Log().Sync(d.Context(), d.Log().Head())) // only then does it leave
		for _, encoded := range d.Batches(head + 1) {
			if b, _ := causal.ParseBatch(encoded); !slices.ContainsFunc(w.model, func(m causal.Batch) bool { return m.First == b.First }) {
				w.model = append(w.model, b)
				w.log("%d retires %s %v", i, b.First, b.Edits[0].Awaits)
			}
		}
	}
}

// busy runs work, which must be at one depot, while clients write there and another depot takes state deltas from it.
func (w *transferWorld) busy(i int, work func()) {
	d, other, stop := w.depots[i], w.depots[(i+1)%len(w.depots)], make(chan struct{})
	from, seed, contexts := d.Log().Head()+1, w.Uint64(), map[string]causal.Context{}
	for _, key := range w.keys {
		contexts[key] = w.depots[w.any()].MustGet(key).Context
	}
	Must(w.t, d.Log().Sync(d.Context(), d.Log().Head()))
	cursor := d.Log().From(from)
	var clients sync.WaitGroup
	stopped := func() bool {
		select {
		case <-stop:
			return true
		default:
			return false
		}
	}
	var made []causal.Batch
	clients.Go(func() {
		r := rand.New(rand.NewPCG(seed, 2))
		for n := 0; n < 12 && !stopped(); n++ {
			key := w.keys[r.IntN(len(w.keys))]
			op := kv.Op{Key: key, Delete: r.IntN(3) == 0, Context: contexts[key]}
			if r.IntN(2) == 0 {
				op.Context = d.MustGet(key).Context
			}
			if !op.Delete {
				op.Value = []byte("busy")
			}
			d.WriteUnlessExpired(op)
			_ = d.Collapse(w.keys[r.IntN(len(w.keys))])
			time.Sleep(time.Duration(r.IntN(300)) * time.Microsecond)
		}
	})
	if in := d.Transfers().Incoming(); other.Transfers().Incoming() == nil && in != nil && in.Sender != other.Opts.Member {
		clients.Go(func() {
			for n := 0; n < 4 && !stopped(); n++ {
				pull(other, d)
			}
		})
	}
	w.quiet, w.still = true, true
	work()
	w.quiet, w.still = false, false
	close(stop)
	clients.Wait()
	for {
		entries, err := cursor.Next()
		if Must(w.t, err); len(entries) == 0 {
			break
		}
		for _, e := range entries {
			if b, err := causal.ParseBatch(e.Batch); err == nil && !slices.ContainsFunc(w.model, func(m causal.Batch) bool { return m.First == b.First }) {
				made = append(made, b)
			}
		}
	}
	w.model = append(w.model, made...)
	w.log("%d made %d batches meanwhile", i, len(made))
	w.reached["busy steps"]++
	w.check(i)
	w.check((i + 1) % len(w.depots))
}

// settle brings all level by transfers alone, and expects every tombstone to go and every conflict to be listed.
func (w *transferWorld) settle() {
	for _, d := range w.depots {
		if in := d.Transfers().Incoming(); in != nil {
			Must(w.t, in.Discard())
		}
	}
	for _, d := range w.depots[1:] {
		pull(w.depots[0], d)
	}
	for _, d := range w.depots[1:] {
		pull(d, w.depots[0])
	}
	for i, d := range w.depots {
		w.check(i)
		d.Stabilise()
		queued, err := d.Store().Queue(nil, d.Watermark(), 1<<20)
		Must(w.t, err)
		d.Garbage().Trim(queued)
		// A collapse that began under the old watermark would put its tombstones back.
		for range 2 { // the first request is dropped if it finds the queue full
			for d.Garbage().CollapseSoon("no such key"); len(d.Garbage().ToCollapse()) > 0; {
				time.Sleep(time.Millisecond)
			}
		}
		w.nudgeBanned(d)
		Must(w.t, d.Store().Compact(d.Context()))
		w.check(i)
		for _, key := range slices.Concat(w.keys, w.docKeys) {
			record, err := d.Store().Get(key)
			if Must(w.t, err); len(record.Siblings()) != len(record.Versions) || len(record.Gone) > 0 || record.Floor != 0 {
				w.fail("depot %d keeps a stable tombstone of %q: %v", i, key, causaltest.Describe(record.Versions))
			}
		}
		if n, _, _, _ := d.Store().CountQueue("", 1<<30, func() {}); n > 0 {
			w.fail("depot %d has %d entries in its queue", i, n)
		}
	}
	for i, d := range w.depots {
		for end := time.Now().Add(5 * time.Minute); d.Conflicts().Lag() > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				w.fail("the index of conflicts at %d never catches up", i)
			}
		}
		for _, key := range slices.Concat(w.keys, w.docKeys) {
			listed, err := d.Store().Conflicts().Has(key)
			if Must(w.t, err); listed != (d.MustGet(key).Conflicted() && !roster.Reserved(key)) {
				w.fail("depot %d lists %q as a conflict: %v", i, key, listed)
			}
		}
	}
}

// nudgeBanned brings on a compaction of each record that has had a ban. A tombstone that one of those left is in no queue.
func (w *transferWorld) nudgeBanned(d *Depot) {
	d.HoldWriters()
	defer d.ReleaseWriters()
	nudges := d.Store().NewBatch()
	for _, b := range w.model {
		for _, e := range b.Edits {
			if len(e.Bans) > 0 {
				nudges.Change(e.Key, causal.Change{})
			}
		}
	}
	nudges.Commit(0)
}

// A parcel is the parts of a state delta as one depot has received them, which others may take too.
type parcel struct {
	offer transfer.Offer
	base  causal.Clock
	parts []transfer.Part
}

// follow accepts another depot's parcel, once it has its base. It returns nil if there is none that will do.
func (w *transferWorld) follow(i int) *transfer.IncomingDelta {
	d, p := w.depots[i], w.parcels[w.any()]
	if p == nil || w.still {
		return nil
	}
	for _, b := range w.model {
		if p.base.Covers(b.First) && !d.Whole().Covers(b.First) {
			d.MustDeliver(b.Append(nil))
		}
	}
	if whole := d.Whole(); !whole.CoversAll(p.base) || whole.CoversAll(p.offer.Clock) {
		return nil
	}
	in, err := d.Transfers().BeginIncoming(d.Context(), d.Opts.Member, false)
	Must(w.t, err)
	in.Holders = []causal.MemberID{d.Opts.Member}
	Must(w.t, in.Accept(d.Context(), p.offer))
	if named, _, err := in.Named(); err != nil || len(named) > 0 || in.Offer.Full {
		Must(w.t, errors.Join(err, in.Discard()))
		return nil
	}
	w.parcels[i] = p
	w.log("%d follows %v from %v", i, p.offer.Clock, p.base)
	return in
}

// transfer is one connection.
func (w *transferWorld) transfer(i int) {
	d, name := w.depots[i], fmt.Sprint(i)
	in := d.Transfers().Incoming()
	if in == nil && w.IntN(2) == 0 {
		in = w.follow(i)
	}
	fresh := in == nil
	if fresh {
		delete(w.parcels, i)
		from := (i + 1 + w.IntN(len(w.depots)-1)) % len(w.depots)
		var err error
		in, err = d.Transfers().BeginIncoming(d.Context(), causal.MemberID(from+1), w.IntN(5) == 0)
		Must(w.t, err)
		w.log("%d asks %d with %v", i, from, in.Ask.Clock)
		for w.IntN(3) == 0 {
			if w.local(i); !w.still {
				w.deliver(from)
			}
		}
		Must(w.t, w.depots[from].Transfers().DropSnapshot(name))
		Must(w.t, w.depots[from].Transfers().TakeSnapshot(d.Context(), name))
	}
	if in.Holders != nil {
		left := w.parcels[i].parts[in.Parts:]
		if len(left) == 0 && !in.Complete {
			Must(w.t, in.Discard())
			return
		}
		for _, part := range left[:min(len(left), 1+w.IntN(40))] {
			if Must(w.t, in.Add(part)); w.IntN(5) == 0 {
				w.local(i)
			}
		}
	} else if !in.Complete {
		snapshot, err := w.depots[in.Sender-1].Transfers().OpenSnapshot(name)
		Must(w.t, err)
		ask := in.Ask
		if fresh {
			offer := snapshot.Offer(ask)
			if Must(w.t, in.Accept(d.Context(), offer)); !in.Offer.Full {
				w.parcels[i] = &parcel{offer: offer, base: in.Base()}
			}
			if !in.Offer.Clock.CoversAll(in.Offer.Watermark) {
				w.fail("the offer would not parse: %v, %v", in.Offer.Clock, in.Offer.Watermark)
			}
			w.log("%d accepts %v full=%v", i, in.Offer.Clock, in.Offer.Full)
		} else if in.Split.Key != "" {
			if w.reached["resumes within a record"]++; !w.quiet && !document.IsKey(in.Split.Key) && w.IntN(2) == 0 {
				w.writeBefore(i, in.Split.Key)
			}
		}
		ask.Full, ask.Split = in.Offer.Full, in.Split
		left := 1 + w.IntN([]int{2, 6, 40}[w.IntN(3)])
		err = snapshot.Send(ask, ask.Full, in.Passed, func(p transfer.Part) error {
			w.log("  %d adds through %q", i, p.Through)
			if kept := w.parcels[i]; kept != nil && len(kept.parts) == in.Parts {
				c := p.Deltas
				p.Deltas.Shapes, p.Deltas.Numbers = slices.Clone(c.Shapes), slices.Clone(c.Numbers)
				p.Deltas.Values = slices.Clone(c.Values)
				kept.parts = append(kept.parts, p)
			} else { // a restart has lost some
				delete(w.parcels, i)
			}
			if err := in.Add(p); err != nil {
				return err
			}
			if w.IntN(5) == 0 {
				w.local(i)
			}
			if left--; left == 0 || in.Split.Key != "" && w.IntN(2) == 0 {
				return errCut
			}
			return nil
		})
		if Must(w.t, snapshot.Close()); err != nil && !errors.Is(err, errCut) {
			w.fail("transfer to %d: %v", i, err)
		}
	}
	switch n := w.IntN(40); {
	case n == 0:
		Must(w.t, in.Discard())
		w.log("%d discards", i)
	case n < 8:
		w.restart(i)
	case !in.Complete:
		Must(w.t, in.Pause())
		w.log("%d pauses at %q %v", i, in.Through, in.Split)
	default:
		if err := in.Install(d.Context()); err != nil {
			w.fail("install at %d: %v", i, err)
		}
		w.reached[fmt.Sprint("installs, full=", in.Offer.Full)]++
		if in.Holders != nil {
			w.reached["installs of another's parcel"]++
		}
		w.log("%d installs, to %v", i, d.Whole())
		if w.check(i); w.IntN(4) == 0 {
			w.restart(i)
		}
	}
}

func (w *transferWorld) check(i int) {
	d := w.depots[i]
	if w.still {
		return
	}
	w.checkFeed(i)
	whole := d.Whole()
	for _, key := range w.keys {
		var want []string
		for _, s := range w.model.Siblings(whole.Covers, key) {
			want = append(want, s[:strings.Index(s, "=")])
		}
		var got []string
		for _, v := range d.MustGet(key).Siblings {
			got = append(got, v.Dot.String())
		}
		if !slices.Equal(got, want) {
			w.fail("depot %d shows %s as %v, want %v", i, key, got, want)
		}
	}
	for _, key := range w.docKeys {
		if err := w.docs[key].Judge(d.MustGet(key).Document, d.Place()); err != nil {
			w.fail("depot %d, %q: %v", i, key, err)
		}
	}
	if err := d.Failure(); err != nil || len(d.Damage().Ranges()) > 0 {
		w.fail("depot %d has failed: %v, holes %v", i, err, d.Damage().Ranges())
	}
}

func (w *transferWorld) log(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprintf(format, args...))
}

func (w *transferWorld) any() int { return w.IntN(len(w.depots)) }

// writeBefore makes a new key just before another, which the first piece of that one's record would pass over.
func (w *transferWorld) writeBefore(i int, next string) (key string, seen causal.Context) {
	last := len(next) - 1
	key = fmt.Sprintf("%s%c~%d", next[:last], next[last]-1, len(w.model))
	w.keys, seen = append(w.keys, key), w.depots[i].Put(key, "x", causal.Context{})
	w.log("%d writes", i)
	w.keep(w.depots[i])
	return key, seen
}

// strand leaves a value at one depot, and nothing of its key at another but its ban.
func (w *transferWorld) strand(i int) {
	key, seen := w.writeBefore(i, w.keys[0])
	other := (i + 1 + w.IntN(len(w.depots)-1)) % len(w.depots)
	w.depots[other].MustWrite(kv.Op{Key: key, Delete: true, Context: seen})
	w.log("%d deletes that", other)
	w.keep(w.depots[other])
	rash := w.rash
	w.rash = 100
	w.trim(other)
	w.rash = rash
}

func (w *transferWorld) deliver(i int) {
	d, from := w.depots[i], w.depots[w.any()].Whole()
	if d.Transfers().Incoming() != nil {
		w.reached["deliveries during a transfer"]++
	}
	left, only, has := 1+w.IntN(20), causal.MemberID(w.IntN(2)*(1+w.any())), d.Whole()
	for _, b := range w.model {
		if from.Covers(b.First) && !has.Covers(b.First) && (only == 0 || b.First.Origin.Member() == only) && left > 0 {
			d.MustDeliver(b.Append(nil))
			left--
		}
	}
	w.log("%d delivers, to %v", i, d.Whole())
}

func (w *transferWorld) trim(i int) {
	d := w.depots[i]
	if w.still {
		return
	}
	stable := d.Clock()
	if w.IntN(100) >= w.rash {
		for _, other := range w.depots {
			stable.Meet(other.Whole())
		}
	}
	Must(w.t, d.RaiseWatermark(d.Context(), stable))
	queued, err := d.Store().Queue(nil, d.Watermark(), 100)
	Must(w.t, err)
	d.Garbage().Trim(queued)
	w.log("%d trims to %v", i, d.Watermark())
}

func (w *transferWorld) sweep(i int) {
	d := w.depots[i]
	entries := d.Store().Retiring()
	queued, err := d.Store().Queue(nil, entries, 1)
	if Must(w.t, err); d.Transfers().Incoming() == nil && len(entries) > 0 && len(queued) == 0 {
		d.SweepRetiring()
		w.reached["sweeps"]++
		w.log("%d sweeps %v", i, entries)
	}
}

// local does what a member may do at any time, even between two parts.
func (w *transferWorld) local(i int) {
	switch d := w.depots[i]; w.IntN(12) {
	case 0, 1:
		w.trim(i)
	case 2:
		all := slices.Concat(w.keys, w.docKeys)
		for range 4 {
			Must(w.t, d.Collapse(all[w.IntN(len(all))]))
		}
		w.log("%d collapses", i)
	case 3, 4:
		Must(w.t, d.Store().Flush(d.Context()))
		w.log("%d flushes", i)
	case 5:
		Must(w.t, d.Store().Compact(d.Context()))
		w.log("%d compacts", i)
	case 6:
		w.sweep(i)
	case 7, 8:
		if !w.still {
			w.deliver(i)
		}
	default:
		w.write(i)
	}
}

func (w *transferWorld) restart(i int) {
	d := w.depots[i]
	if w.quiet {
		if in := d.Transfers().Incoming(); in != nil {
			Must(w.t, in.Pause())
		}
		return
	}
	own := causal.Clock{d.Origin(): d.Clock()[d.Origin()]}
	switch how := w.IntN(3); how {
	case 0:
		if in := d.Transfers().Incoming(); in != nil {
			Must(w.t, in.Pause())
		}
		d.Stop()
		w.depots[i] = d.On(d.Files)
		w.log("%d restarts", i)
	default:
		if _, err := d.DurableClock(d.Context()); w.IntN(2) == 0 {
			Must(w.t, err)
		}
		files := d.Files.Crash([]int{0, 0, 100}[how], w.Uint64())
		d.Stop()
		w.depots[i] = d.On(files)
		w.log("%d crashes (%d)", i, how)
	}
	if !w.depots[i].Whole().CoversAll(own) {
		w.fail("depot %d lost an acknowledged write", i)
	}
	w.check(i)
}

// cutDuring runs work, which acknowledges nothing, and cuts the power before one of its writes to the disk, if it makes so many.
func (w *transferWorld) cutDuring(i int, work func()) {
	d, left, percent, seed := w.depots[i], 1+w.IntN([]int{8, 30, 120}[w.IntN(3)]), []int{0, 50, 100}[w.IntN(3)], w.Uint64()
	own := causal.Clock{d.Origin(): d.Clock()[d.Origin()]}
	var mu sync.Mutex
	var cut *disktest.Disk
	d.Files.Before(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			if left--; left == 0 {
				cut = d.Files.Crash(percent, seed)
			}
		}
		return nil
	})
	w.quiet = true
	work()
	w.quiet = false
	d.Files.Before(nil)
	mu.Lock()
	left = -1
	mu.Unlock()
	if cut != nil {
		d.Stop()
		w.log("%d lost power during that, keeping %d%%", i, percent)
		w.depots[i] = d.On(cut)
		if w.reached["power cuts within a step"]++; !w.depots[i].Whole().CoversAll(own) {
			w.fail("depot %d lost an acknowledged write", i)
		}
		w.check(i)
	}
}

// checkFeed expects a depot to hold its sessions, and its feed to give every edit since one or else refuse.
func (w *transferWorld) checkFeed(i int) {
	d := w.depots[i]
	for _, m := range w.moments[i] {
		if held, err := d.Holds(m.at.Session); err != nil || !held {
			w.fail("depot %d does not hold the session %+v: %v", i, m.at.Session, err)
		}
		page, _, err := d.Feed().Read(d.Context(), feed.Query{After: m.at, Limit: 1 << 20})
		if errors.Is(err, feed.ErrPositionGone) || err == nil && page.More {
			continue
		}
		Must(w.t, err)
		now := d.Whole()
		for _, b := range w.model {
			for n, e := range b.Edits {
				fed := slices.ContainsFunc(page.Edits, func(f feed.Edit) bool { return f.Dot == b.Dot(n) })
				if !fed && !roster.Reserved(e.Key) && now.Covers(b.Dot(n)) && !m.had.Covers(b.Dot(n)) {
					w.fail("the feed of depot %d leaves out %s of %q", i, b.Dot(n), e.Key)
				}
			}
		}
	}
	if !w.quiet {
		page, _, err := d.Feed().Read(d.Context(), feed.Query{Now: true, Limit: 1})
		Must(w.t, err)
		w.moments[i] = append(w.moments[i][max(0, len(w.moments[i])-2):], feedPlace{page.Next, d.Whole()})
	}
}

func (w *transferWorld) wipe(i int) {
	d := w.depots[i]
	for _, other := range w.depots {
		if in := other.Transfers().Incoming(); in != nil && in.Sender == d.Opts.Member {
			Must(w.t, in.Discard())
		}
	}
	d.Stop()
	// A member's folder lists the origins of its earlier disks, so that it takes their contexts (D3). It explains no later one.
	earlier := map[causal.Origin]bool{}
	for _, b := range w.model {
		earlier[b.First.Origin] = b.First.Origin.Member() == d.Opts.Member
	}
	w.depots[i] = NewDepot(w.t, d.Opts.Member, quick, func(o *replica.Options) {
		o.Explained = func(origin causal.Origin, _ uint64) bool { return earlier[origin] }
	})
	w.moments[i] = nil
	w.log("%d is wiped", i)
	w.reached["wipes"]++
}

func (w *transferWorld) fail(format string, args ...any) {
	// Origins are drawn afresh each time, so a history cannot be played again. Its trace is printed at once.
	fmt.Printf("%s\nFAILED: %s\n", strings.Join(w.trace, "\n"), fmt.Sprintf(format, args...))
	w.t.Fatalf(format, args...)
}

func newTransferWorld(t *rapid.T, reached map[string]int) *transferWorld {
	w := &transferWorld{
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rapid.Uint64().Draw(t, "seed"))), t: t, reached: reached,
		parcels: map[int]*parcel{},
		moments: map[int][]feedPlace{}, contexts: map[string][]causal.Context{}, docs: map[string]*documenttest.History{},
	}
	w.rash, w.blind = []int{0, 0, 10, 50}[w.IntN(4)], []int{5, 30, 70}[w.IntN(3)]
	w.retires, w.wipes = w.IntN(2) == 0, w.IntN(3) == 0
	for n := range []int{3, 8, 30}[w.IntN(3)] {
		w.keys = append(w.keys, fmt.Sprint("k", n*7%31))
	}
	for n := range w.IntN(2) * 3 {
		key := fmt.Sprint(document.Prefix, n)
		w.docKeys, w.docs[key] = append(w.docKeys, key), &documenttest.History{Increments: w.IntN(2) == 0}
	}
	for member := range causal.MemberID(3 + w.IntN(2)) {
		w.depots = append(w.depots, NewDepot(t, member+1, quick, func(o *replica.Options) { o.GoneMax = w.IntN(2) }))
	}
	return w
}

func (w *transferWorld) step() {
	switch i, n := w.any(), w.IntN(100); {
	case n < 4 && w.rash > 0:
		w.strand(i)
	case n < 50:
		w.local(i)
	case n < 60:
		w.deliver(i)
	case n < 64:
		w.restart(i)
	case n < 67 && w.retires:
		w.retire(i)
	case n == 68 && w.wipes:
		w.wipe(i)
	case n < 73:
		w.busy(i, func() { w.transfer(i) })
	case n < 81:
		w.cutDuring(i, func() { w.transfer(i) })
	default:
		w.transfer(i)
	}
}

// With the real sizes nearly every transfer here would be one part, so the test runs itself again with small ones.
func TestTransfersThatAreCutAnywhereShowWhatTheSlowModelDoes(t *testing.T) {
	if transfer.PartBytesMax > 1<<10 {
		t.Parallel()
		rerunWithSmallSizes(t, fmt.Sprint("-rapid.checks=", *histories), "-rapid.shrinktime=0s", "-rapid.nofailfile")
		return
	}
	reached := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		w := newTransferWorld(t, reached)
		for range historySteps {
			w.step()
		}
		w.settle()
	})
	if t.Log(reached); reached["resumes within a record"] == 0 {
		t.Error("no transfer was resumed within a record")
	}
}

var histories = flag.Int("histories", 60, "how many histories of interrupted transfers to play")
