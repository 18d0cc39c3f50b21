package engine

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// ErrDamaged says that a request has come to records that are waiting to be repaired.
var ErrDamaged = errors.New("this member's copy of that key is damaged, and is being repaired; ask another member, or try again")

// Damage is a replica's part in finding and repairing damage to its store. The keys
// of a hole among the records are refused, and all other holes are repaired from what this disk still has.
type Damage struct {
	// ending has the holes from before a repair, until that has emptied the remakings which they hid.
	ending atomic.Pointer[store.Holes]
	// emptied has the dots of those remakings from then on. A read that began before the repair may still find them live.
	emptied atomic.Pointer[causal.DotSet]

	eng   *Engine
	found atomic.Uint64
	// foundBy covers all that those may have lost. It is nil for a moment after each.
	foundBy atomic.Pointer[causal.Clock]
	// changed is sent when there may be more to repair.
	changed     signal.Broadcast
	inSnapshots atomic.Uint64
	// repaired has the ranges of each repair in this incarnation, in order. It only grows.
	repaired atomic.Pointer[[]store.Range]
}

// Damage returns the replica's part in repairing its store.
func (eng *Engine) Damage() *Damage { return &eng.damage }

// Ranges returns the keys that cannot be read or written now, in order.
func (d *Damage) Ranges() []store.Range { return d.eng.store.Holes().Ranges() }

// Any reports whether the records may have lost some edit that the clock covers.
func (d *Damage) Any() bool { return len(d.eng.store.Holes().Records()) > 0 }

// Doubted is Any, and also returns the counter of the last edit of an origin that they may have lost.
func (d *Damage) Doubted(origin causal.Origin) (last uint64, damaged bool) {
	if !d.Any() {
		return 0, false
	} else if clock := d.foundBy.Load(); clock != nil {
		return (*clock)[origin], true
	}
	return math.MaxUint64, true
}

// BoundDoubt notes the clock after damage has been found, so that Doubted leaves out later edits.
// The store reports damage from places where the clock cannot be read.
func (d *Damage) BoundDoubt() {
	if d.foundBy.Load() == nil {
		d.foundBy.Store(new(d.eng.Clock()))
	}
}

// Found counts the damaged files, blocks and records that this incarnation has come to.
func (d *Damage) Found() uint64 { return d.found.Load() }

// Changed returns a channel that is closed when there may be a new range.
func (d *Damage) Changed() <-chan struct{} { return d.changed.Next() }

func (d *Damage) note(err error) {
	d.found.Add(1)
	d.foundBy.Store(nil)
	d.changed.Send()
	if tell := d.eng.opts.OnDamage; tell != nil {
		tell(err)
	}
}

// NoteInSnapshot is told of damage that a snapshot has met. Its tables are the store's own.
func (d *Damage) NoteInSnapshot(error) {
	d.inSnapshots.Add(1)
	d.changed.Send()
}

// FoundInSnapshots counts the calls of NoteInSnapshot.
func (d *Damage) FoundInSnapshots() uint64 { return d.inSnapshots.Load() }

// noteRepair comes before the holes end, so that a subscription always finds a range among one or the other. It needs the write lock.
func (d *Damage) noteRepair(ranges []store.Range) {
	d.repaired.Store(new(append(*d.repaired.Load(), ranges...)))
}

// BeginScrub starts a pass that checks the whole store.
func (d *Damage) BeginScrub() (store.Scrub, error) {
	if err := d.eng.Enter(); err != nil {
		return store.Scrub{}, err
	}
	defer d.eng.Leave()
	return d.eng.store.BeginScrub()
}

// Scrub takes the next step of a pass, and returns the bytes that it read.
func (d *Damage) Scrub(pass *store.Scrub) (read int64, err error) {
	const stepBytes = 256 << 10
	if err := d.eng.Enter(); err != nil {
		return 0, err
	}
	defer d.eng.Leave()
	return d.eng.store.Scrub(pass, stepBytes)
}

// Save makes the repairs so far durable. The store lets go of its damaged files once no hole is left.
func (d *Damage) Save(ctx context.Context) error {
	if err := d.eng.Enter(); err != nil {
		return err
	}
	defer d.eng.Leave()
	return d.eng.store.Flush(ctx)
}
