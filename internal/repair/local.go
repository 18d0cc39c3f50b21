package repair

import (
	"cmp"
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/system/membership"
	"depotledger.example/depot/internal/transfer"
)

// Dir is the folder, inside a replica's own, in which a repair keeps its copies.
const Dir = "repair"

// Damage is the engine's, with the repairs that need no peer: those of the tables that are kept
// twice, and of the trimming queue. It is a [Replica].
type Damage struct {
	*engine.Damage
	eng          *engine.Engine
	members      *membership.Membership
	transfers    *transfer.Transfers
	dictionaries *dictionary.Dictionaries
	rechecked    uint64 // FoundInSnapshots, as of the last recheck
}

// NewDamage returns an engine's.
func NewDamage(
	eng *engine.Engine, members *membership.Membership, transfers *transfer.Transfers, dictionaries *dictionary.Dictionaries,
) *Damage {
	return &Damage{Damage: eng.Damage(), eng: eng, members: members, transfers: transfers, dictionaries: dictionaries}
}

// AdmitDictionary is dictionary.Dictionaries.AdmitID.
func (d *Damage) AdmitDictionary(id envelope.ID) error {
	if err := d.eng.Enter(); err != nil {
		return err
	}
	defer d.eng.Leave()
	return d.dictionaries.AdmitID(id)
}

// CatchingUp reports whether a state delta is on its way in. One that has only been asked for may be refused.
func (d *Damage) CatchingUp() bool {
	incoming := d.transfers.Incoming()
	return incoming != nil && !incoming.Asking()
}

// Spares is transfer.Transfers.Spares.
func (d *Damage) Spares() []transfer.Spare { return d.transfers.Spares() }

// Install is the engine's, and then queues the tombstones of the repaired records.
func (d *Damage) Install(ctx context.Context, draft *store.Draft, watermark causal.Clock, finish Finish) error {
	if err := d.eng.Enter(); err != nil {
		return err
	}
	defer d.eng.Leave()
	if err := d.Damage.Install(ctx, draft, watermark, finish); err != nil {
		return err
	}
	_ = errors.Join(d.requeue(draft.Ranges()), d.Requeued(nil)) // a failure leaves only the count of tombstones low
	return nil
}

// Run does the repairs that need no peer, until the replica stops.
func (d *Damage) Run() {
	for eng := d.eng; eng.Context().Err() == nil; {
		changed := d.Changed()
		d.BoundDoubt()
		err := errors.Join(d.recheck(), d.mendTables())
		var again <-chan time.Time
		if err != nil {
			again = time.After(eng.Options().Round)
		}
		select {
		case <-changed:
		case <-again:
		case <-eng.Context().Done():
		}
	}
}

// recheck finds in the store what a snapshot has met.
func (d *Damage) recheck() error {
	found := d.FoundInSnapshots()
	if found == d.rechecked {
		return nil
	}
	task := budget.Task{Budget: d.eng.Options().Budget, Priority: budget.Repair}
	pass, err := d.BeginScrub()
	for ; err == nil && !pass.Done(); task.Yield(d.eng.Context()) {
		_, err = d.Scrub(&pass)
	}
	if !errors.Is(err, disk.ErrReadsFail) {
		d.rechecked = found
	}
	return err
}

// mendTables repairs the tables that are kept twice, and the trimming queue.
func (d *Damage) mendTables() error {
	s := d.eng.Store()
	mended, err := d.MendTables()
	for known := s.Holes(); err == nil && known.InQueue(); known, mended = s.Holes(), true {
		if err = d.requeue([]store.Range{{}}); err == nil {
			err = d.Requeued(known)
		}
		if errors.Is(err, lsm.ErrMoreDamage) {
			err = nil
		}
	}
	if err != nil || !mended {
		return err
	}
	if _, err := d.members.CurrentRoster(d.eng.Context()); err != nil {
		return err
	}
	return s.Flush(d.eng.Context())
}

// requeue puts every tombstone of some ranges in the trimming queue.
// It takes a pass over the records, of which nothing else knows.
func (d *Damage) requeue(ranges []store.Range) error {
	eng := d.eng
	task := budget.Task{Budget: eng.Options().Budget, Priority: budget.Scrubbing}
	records := eng.Store().SoundRecords(ranges[0].From)
	var err error
	for records.Valid() && len(ranges) > 0 && err == nil {
		var found []store.Queued
		for read := 0; records.Valid() && len(ranges) > 0 && read < engine.TrimBatch; read++ {
			if !ranges[0].Holds(records.Key()) {
				if ranges = ranges[1:]; len(ranges) > 0 {
					records.SkipTo(ranges[0].From)
				}
				continue
			}
			for c := records.Peek().Cursor(); c.Valid(); c.Next() {
				if v := c.Head(); v.Tombstone {
					found = append(found, store.Queued{Dot: v.Dot, Key: records.Key()})
				}
			}
			records.Next()
		}
		err = cmp.Or(eng.Garbage().Enqueue(eng.Context(), found), context.Cause(eng.Context()))
		task.Yield(eng.Context())
	}
	return errors.Join(err, records.Close())
}
