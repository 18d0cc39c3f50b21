package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// This file is for a replica that has lost every copy of some of its retired origins (R17). It goes on with the least
// that covers its records and its log, which is all that its clients need. But it has forgotten the versions
// that have been removed, and would take them again from a peer that has yet to hear of that.

var (
	// ErrOriginsLost is the failure of such a replica. Its owner closes it, calls RebuildOrigins, and opens it again.
	ErrOriginsLost = store.ErrRetiredLost
	// errSenderBehind refuses a state delta that could bring such versions back.
	errSenderBehind = errors.New("this member has forgotten some retired origins, so the sender must first have the edits that its log lacks")
)

// RebuildOrigins makes the table of retired origins usable in the replica in opts.Dir, which must be closed.
// That is one pass over the records and the logs. The table is then partial.
func RebuildOrigins(opts Options) error {
	if opts.rebuild = true; opts.ReadOnly {
		return syscall.EROFS
	}
	r, err := Open(opts)
	if err != nil {
		return err
	}
	ctx, cancel := r.volume.UnlessFull(r.ctx)
	defer cancel()
	if err = r.store.Flush(ctx); err != nil && ctx.Err() != nil { // a start does not wait for room, but no log could make this again
		err = context.Cause(ctx)
	}
	return errors.Join(err, r.Close())
}

// Rebuilt reports whether the table has been rebuilt, and no peer has completed it yet. That takes a full resync.
func (o *Origins) Rebuilt() bool { return o.r.store.Retired().Partial() != nil }

// mayHaveForgotten reports whether a batch that seems new may be one that was delivered, and removed, long ago. It needs the write lock.
func (o *Origins) mayHaveForgotten(b causal.Batch) bool {
	partial, origin := o.r.store.Retired().Partial(), b.First.Origin
	return partial != nil && partial.Lost.Include(origin) && o.r.history.Clock[origin] == 0
}

// vet passes an offer whose sender has carried out every removal that this replica may have forgotten.
func (o *Origins) vet(offer Offer) error {
	if p := o.r.store.Retired().Partial(); p != nil && len(offer.cover().Lacking(p.Floor)) > 0 {
		return errSenderBehind
	}
	return nil
}

// mend gives the offer of a sender whose table is partial the entries that that has lost, so that the state delta removes all that it should.
// They are those retired here, unless one of the two has been left behind. An entry too many would remove live versions, so they must make up the table's sum.
func (o *Origins) mend(offer *Offer) error {
	if offer.Partial == nil {
		return nil
	}
	own, err := o.Whole(*o.retiring.Load())
	if err != nil {
		return err
	}
	mended := offer.Retired.Clone()
	guessed := func(origin causal.Origin, _ uint64) bool {
		return offer.Clock[origin] == 0 && offer.Partial.Lost.Include(origin)
	}
	maps.DeleteFunc(mended, guessed)
	for origin, n := range own {
		if guessed(origin, n) {
			mended[origin] = n
		}
	}
	var sum causal.Sum
	for origin, n := range mended {
		if offer.Clock[origin] != n { // or it is only retiring
			sum.Raise(causal.Dot{Origin: origin, Counter: n}, 0)
		}
	}
	if sum == offer.Partial.Whole {
		offer.Retired = mended
	}
	return nil
}

// Carriers returns the last edits that a store has had, among those of the logs that were set aside.
func Carriers(logs []*wal.Quarantined, had causal.Cover) causal.Clock {
	carriers := causal.Clock{}
	for _, log := range logs {
		for origin, last := range log.Last {
			carriers.Raise(causal.Dot{Origin: origin, Counter: min(last, had.Last(origin))})
		}
	}
	return carriers
}

// PutBack is Carriers for this replica. Its store may have yet to flush them.
func (o *Origins) PutBack() causal.Clock { return Carriers(o.r.quarantined.Logs, o.committed()) }

// loadPartial is part of a start. A backup may have brought a partial table.
func (o *Origins) loadPartial() {
	o.storedPartial = o.Rebuilt()
	o.completeIfAlone()
}

// tendPartial is part of each round of housekeeping. It saves a table that has been completed, so that a restart costs no second resync.
func (o *Origins) tendPartial() {
	if o.completeIfAlone(); o.storedPartial && !o.Rebuilt() {
		ctx, cancel := context.WithTimeout(o.r.ctx, o.r.opts.Round) // housekeeping must go on while the disk is full
		defer cancel()
		o.storedPartial = o.r.store.Flush(ctx) != nil
	}
}

// completeIfAlone goes by this: with no other member, nobody has what has been forgotten.
func (o *Origins) completeIfAlone() {
	if r := o.r; o.Rebuilt() && !r.membership.RosterLost() && len(r.Roster().Members()) == 1 {
		r.store.Retired().Completed()
	}
}

// A rebuilding gathers the dots that a replica must have delivered.
type rebuilding struct {
	r       *Replica
	had     causal.Cover // its clock follows the log, and its retired origins are the entries
	entries causal.Clock
	lost    store.LostPages
	logged  loggedEdits
}

// rebuildOrigins comes before anything looks in the table.
func (rc *recovery) rebuildOrigins() error {
	r := rc.r
	entries, lost, err := r.store.Retired().Left()
	if err != nil || len(lost) == 0 {
		return blameStore(err)
	}
	b := rebuilding{r, causal.Cover{Clock: r.history.Clock.Clone(), Retired: entries}, entries, lost, newLoggedEdits()}
	for _, d := range r.opts.Quarantine.PutBack.Entries() { // or they would be put back again
		b.delivered(d)
	}
	if err := errors.Join(b.readLog(), b.readRecords()); err != nil {
		return fmt.Errorf("rebuild the retired origins: %w", err)
	}
	r.store.Retired().Rebuild(entries, lost, b.logged.lacking(b.had.Clock, r.Watermark())) // the edits whose removals have not been kept
	return nil
}

// forgotten reports whether an origin may have been in a lost page.
func (b *rebuilding) forgotten(o causal.Origin) bool { return b.had.Clock[o] == 0 && b.lost.Include(o) }

// delivered notes a dot that has come.
func (b *rebuilding) delivered(d causal.Dot) {
	if d.Counter > 0 && b.forgotten(d.Origin) {
		b.entries.Raise(d)
	}
}

// readLog visits the entries that the store has, and then those that it lacks.
func (b *rebuilding) readLog() error {
	r := b.r
	for cursor := r.log.Oldest(); ; {
		entries, err := cursor.Next()
		if errors.Is(err, wal.ErrDropped) {
			cursor = r.log.Oldest()
			continue
		} else if err != nil || len(entries) == 0 && cursor.Position() > r.log.Head() {
			return err
		} else if !r.lock.awaitRoom(r.ctx) {
			return context.Cause(r.ctx)
		}
		for _, entry := range entries {
			batch, malformed := causal.ParseBatch(entry.Batch)
			if malformed != nil { // it is a hole
				continue
			} else if entry.Position > r.applied.Load() {
				b.waitedFor(batch)
			}
			b.logged.add(batch)
		}
	}
}

// waitedFor notes all that had come before a batch which the store lacks (R2, R3).
func (b *rebuilding) waitedFor(batch causal.Batch) {
	b.delivered(causal.Dot{Origin: batch.First.Origin, Counter: batch.First.Counter - 1})
	b.delivered(batch.Needs)
	for _, e := range batch.Edits {
		for _, a := range e.Awaits {
			b.delivered(a.Dot)
		}
	}
	b.had.Clock.Raise(batch.Last())
}

func (b *rebuilding) readRecords() error {
	records := b.r.store.SoundRecords("")
	for ; records.Valid(); records.Next() {
		for c := records.Peek().Cursor(); c.Valid(); c.Next() {
			b.delivered(c.Head().Dot)
		}
	}
	return records.Close()
}
