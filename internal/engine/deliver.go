package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/envelope"
)

// errRefused says that a batch was dropped, and would be again.
var errRefused = errors.New("a batch is refused")

// groupBytesMax bounds the edits applied between two checks of the log's room.
const groupBytesMax = 64 << 10

// An arrival is a batch from a peer.
type arrival struct {
	causal.Batch
	form packed.Batch // with its hash
}

// parse fills in an arrival that is zero, or has been reset.
func (a *arrival) parse(form packed.Batch, keys *codec.Texts) error {
	if form.Hash == 0 {
		form.Hash = causal.HashOf(form.Plain)
	}
	err := a.View(form.Plain, keys)
	a.form, a.Hash = form, form.Hash
	return err
}

func (a *arrival) reset() {
	a.Reset()
	a.form = packed.Batch{}
}

// sharedBytesMax is the largest frame that a few of its batches may keep alive. The
// log and the parking count only the batches, and a returning member can use few of each frame's.
const sharedBytesMax = 32 << 10

// A parsedFrame is one call's arrivals, in memory that is used again.
type parsedFrame struct {
	arrivals []arrival
	keys     codec.Texts
}

var parsedFrames = sync.Pool{New: func() any { return new(parsedFrame) }}

// parse returns the size of the plain batches.
func (f *parsedFrame) parse(batches []packed.Batch) (size int, err error) {
	f.arrivals = slices.Grow(f.arrivals[:0], len(batches))[:len(batches)]
	for i := range batches {
		if err := f.arrivals[i].parse(batches[i], &f.keys); err != nil {
			return 0, err
		}
		size += len(batches[i].Plain)
	}
	return size, nil
}

func (f *parsedFrame) recycle() {
	for i := range f.arrivals {
		f.arrivals[i].reset()
	}
	parsedFrames.Put(f)
}

// A Tally says what became of some batches, in edits.
type Tally struct {
	Delivered  int // including those parked earlier
	Duplicates int
	// Dropped were neither delivered nor parked: they followed a gap, were not admitted, or had no room.
	Dropped int
	// Oldest is the earliest of their origins' times among those delivered.
	Oldest int64
	// Last is the origin's time of the last batch that was given, whatever became of it.
	Last int64
}

// Deliver applies encoded batches, in order, and keeps their bytes.
// It never waits for a dependency, since two links could then deadlock: such a
// batch is parked, or dropped and subscribed to again (R3).
func (eng *Engine) Deliver(ctx context.Context, batches [][]byte) (Tally, error) {
	return eng.DeliverPacked(ctx, packed.Wrap(batches))
}

// DeliverPacked is Deliver for batches that may have come packed. The log keeps that form too, and copies it if it can.
func (eng *Engine) DeliverPacked(ctx context.Context, batches []packed.Batch) (Tally, error) {
	if err := eng.origins.Check(); err != nil {
		return Tally{}, err
	}
	return eng.deliver(ctx, batches, false)
}

// DeliverLocal is Deliver for batches that this member has just made, or has read from a log that it set aside.
func (eng *Engine) DeliverLocal(ctx context.Context, batches [][]byte) (Tally, error) {
	return eng.deliver(ctx, packed.Wrap(batches), true)
}

// deliver applies batches, and then all the parked ones that they free. Those can be megabytes, so it gives way between pieces of them.
func (eng *Engine) deliver(ctx context.Context, batches []packed.Batch, local bool) (Tally, error) {
	d, pace := delivery{eng: eng, ctx: ctx, local: local}, eng.opts.Budget.Scheduler().Link()
	eng.parked.releasers.Add(1)
	defer eng.parked.releasers.Add(-1)
	err := d.piece(batches)
	for err == nil && d.unfinished {
		pace.Yield()
		err = d.piece(nil)
	}
	if !local && len(batches) > 0 {
		eng.opts.Budget.Delivered(d.Delivered, time.UnixMilli(d.Oldest))
	}
	return d.Tally, cmp.Or(err, d.refused)
}

// piece takes the write lock, and applies batches and up to releaseBytesMax of parked ones.
func (d *delivery) piece(batches []packed.Batch) error {
	eng, ctx := d.eng, d.ctx
	parsed := parsedFrames.Get().(*parsedFrame)
	defer parsed.recycle()
	size, err := parsed.parse(batches)
	for i := 0; i < len(batches) && err == nil; i++ {
		err = checkLengths(&parsed.arrivals[i].Batch)
	}
	if err != nil {
		return err
	}
	if err := eng.AwaitIncarnation(ctx); err != nil || eng.frozen() {
		return cmp.Or(err, ErrDiskFull)
	}
	if eng.volume.Waiting() { // an install may be holding the lock until there is room
		return ErrDiskFull
	}
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	if d.local && eng.staging.Load() {
		return ErrStaging
	}
	if eng.writer.uncheckedBytes += size; eng.writer.uncheckedBytes >= groupBytesMax || eng.volume.WasFull() {
		if bytes := 2 * int64(size); !eng.volume.Claim(bytes) && !eng.lendsToRepair(bytes) { // for the log, and then for the store
			return ErrDiskFull
		}
		eng.writer.uncheckedBytes = 0
	}

	for i := range parsed.arrivals {
		a := &parsed.arrivals[i]
		if d.Last = a.Time; i%prefetchBatches == 0 {
			eng.prefetch(parsed.arrivals[i:min(i+prefetchBatches, len(parsed.arrivals))])
		}
		switch readiness, awaited := a.Readiness(eng.history.Last); {
		case readiness == causal.Duplicate || a.First.Origin == eng.Origin():
			d.Duplicates += len(a.Edits)
			d.refused = cmp.Or(eng.heads.check(&a.Batch), d.refused)
		case eng.holdsBack(a.First):
			d.Dropped += len(a.Edits)
		case readiness == causal.Ready:
			d.deliver(a)
		case eng.parked.holds(a.First):
			d.Duplicates += len(a.Edits)
		default:
			if size > sharedBytesMax {
				a.form.Detach()
			}
			if !eng.parked.park(a, readiness, awaited) {
				d.Dropped += len(a.Edits)
			}
		}
	}
	d.unfinished = eng.parked.release(&eng.history, d.deliver)
	if size > sharedBytesMax && d.group != nil && d.group.bytes < size/2 {
		d.group.detach()
	}
	d.commit()
	return d.err
}

// Waits returns what the parked edits are waiting for, apart from each other.
func (eng *Engine) Waits() []Wait {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return eng.parked.waits(eng.lastPublished)
}

// Parked returns the last edit of each origin that has some waiting for a dependency. They need not be sent again.
func (eng *Engine) Parked() causal.Clock {
	if !eng.parked.any() {
		return nil
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return eng.parked.ends(eng.lastPublished, func(causal.MemberID) bool { return true })
}

// ParkingRoom returns how many bytes of edits may be parked.
func (eng *Engine) ParkingRoom() int64 { return eng.parked.room }

// A delivery cuts one call's batches into groups. After an error it does nothing.
type delivery struct {
	Tally
	eng     *Engine
	ctx     context.Context
	group   *group
	local   bool // the batches are this member's own, or from its logs
	room    int
	err     error
	refused error // a batch that was dropped, which stops no other
	// unfinished says that the last piece may have left parked batches which are ready.
	unfinished bool
}

func (d *delivery) deliver(a *arrival) bool {
	if err := d.eng.heads.check(&a.Batch); err != nil {
		d.refused = err
		return true // so that it leaves the parking
	} else if d.eng.admit(&a.Batch) != nil {
		d.Dropped += len(a.Edits)
		return true
	}
	d.heedCitations(&a.Batch)
	d.heedCrossings(&a.Batch)
	if d.group != nil && d.group.bytes+len(a.form.Plain) > d.room {
		d.commit()
	}
	if d.group == nil && d.err == nil {
		d.room = max(len(a.form.Plain), int(min(groupBytesMax, d.eng.opts.LogLimit/16)))
		live := d.eng.opts.EditTime()-a.Time < liveAge.Milliseconds()
		if d.err = d.eng.lock.reserve(d.ctx, d.room, live); d.err == nil {
			d.group = d.eng.newGroup()
		}
	}
	if d.err != nil {
		return false
	}
	d.eng.marks.heedBans(&a.Batch)
	d.group.add(&a.Batch, &a.form, nil)
	if d.Delivered == 0 || a.Time < d.Oldest {
		d.Oldest = a.Time
	}
	d.Delivered += len(a.Edits)
	return true
}

func (d *delivery) commit() {
	if d.group != nil {
		d.group.commit()
		d.group = nil
	}
}

// admit needs the write lock.
func (eng *Engine) admit(b *causal.Batch) (err error) {
	for i := 0; i < len(b.Edits) && err == nil && eng.hooks.Admit != nil; i++ {
		err = eng.hooks.Admit(b.Edits[i].Key, b.Edits[i].Value)
	}
	return err
}

// checkLengths keeps out of the log a batch whose values could exhaust the memory of whoever reads them.
func checkLengths(b *causal.Batch) error {
	for i := range b.Edits {
		if _, err := envelope.Length(b.Edits[i].Value); err != nil {
			return fmt.Errorf("the value of %q: %w", b.Edits[i].Key, err)
		}
	}
	return nil
}

// lendsToRepair lets a full member with a hole take some more edits, since it can use a peer's copy only once its clock covers that (R13).
func (eng *Engine) lendsToRepair(bytes int64) bool {
	return eng.damage.Any() && eng.volume.CanLend(bytes)
}

// FullForEdits reports whether the disk has no room for peers' edits.
func (eng *Engine) FullForEdits() bool { return eng.volume.Full() && !eng.lendsToRepair(0) }
