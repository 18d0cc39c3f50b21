package archive

import (
	"bytes"
	"errors"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// passesEachRound is how often the log is read while nobody asks.
	passesEachRound = 4
	// flushRounds is the most that an edit stays in memory. Its author's receipt waits for that.
	flushRounds = 30
)

// A follower takes the log's edits into the folder (H1). It keeps no position: a start goes by the dots that the
// folder has.
type follower struct {
	*keeper
	cursor     *wal.Cursor
	prefixes   keyset.Set // of the newest base
	bases      baseSchedule
	comparedAt time.Time // when it last had the clocks compared
}

func (f *follower) run() {
	for ok := true; ok; ok = f.toFollow.Await(f.ctx, f.round/passesEachRound) {
		f.note(followTrouble, f.pass())
	}
}

func (f *follower) pass() error {
	if err := f.replica.Enter(); err != nil {
		return err
	}
	defer f.replica.Leave()
	if !f.clockIsConfirmed() && time.Since(f.comparedAt) >= f.round/passesEachRound {
		f.compareClocks()
		f.comparedAt = time.Now()
	}
	d := f.Declaration()
	if len(d.Members) == 0 { // the keeper is about to be closed
		return nil
	}
	age, bases := f.advanceAge(d.Keep), f.folder.Bases()
	if len(bases) > 0 {
		f.prefixes = bases[len(bases)-1].Prefixes
		log := f.replica.Log()
		clock := f.replica.Clock() // first, so that the log has had all that it covers
		if err := f.followTo(progress{log.Head(), clock}); err != nil {
			return err
		}
		if f.folder.Trim(table.StartOf(age.Add(-d.Keep))); f.clockIsConfirmed() {
			f.folder.DropBasesAfter(table.EndOf(f.now().UTC().Add(time.Hour)))
		}
	}
	if f.host.CanRead() == nil && f.baseIsDue(d, age, f.folder.Bases()) {
		return f.beginBase(d.Prefixes, len(bases) == 0)
	}
	return nil
}

// followTo takes the edits up to some progress, once no crash can take them back.
func (f *follower) followTo(to progress) error {
	log, pace := f.replica.Log(), f.replica.KV().Pace()
	if err := log.Sync(f.ctx, to.position); err != nil {
		return err
	}
	if f.cursor == nil {
		f.cursor = f.seekNeeded()
	}
	for atEnd := false; !atEnd; pace.Yield() {
		if err := f.makeRoom(); err != nil {
			return err
		}
		entries, err := f.cursor.Next()
		if errors.Is(err, wal.ErrDropped) {
			f.cursor = f.seekNeeded()
			continue
		} else if err != nil {
			f.cursor = nil
			return err
		}
		arrived := f.now()
		for i := range entries {
			if e := &entries[i]; e.Position > to.position {
				f.cursor, atEnd = log.From(e.Position), true
				break
			} else if !e.Hole() && f.folder.Wants(e.First) {
				f.take(e, arrived)
			}
		}
		atEnd = atEnd || len(entries) == 0
	}
	if bytes, age, _ := f.folder.Unflushed(); bytes == 0 || age >= flushRounds*f.round {
		f.freeze(to.position)
	}
	f.followed.Store(&to)
	f.progressed.Send()
	return nil
}

// seekNeeded returns a cursor at or before the first edit that the log has, and the folder's files lack.
func (f *follower) seekNeeded() *wal.Cursor {
	f.folder.BeginPass()
	log := f.replica.Log()
	head := log.Head() // first, since what is appended from now on may be missing from what is held
	var firsts []causal.Dot
	for _, r := range f.folder.Needs(f.heldDots(func(causal.MemberID) bool { return true })) {
		if len(firsts) == 0 || firsts[len(firsts)-1].Origin != r.Origin {
			firsts = append(firsts, causal.Dot{Origin: r.Origin, Counter: r.After + 1})
		}
	}
	if cursor, _ := log.Seek(firsts, 0); cursor.Position() <= head+1 {
		return cursor
	}
	return log.From(head + 1) // any own edits that have left the window are then fetched as a gap
}

// take leaves a gap if a value cannot be decoded, as while its dictionary is being repaired.
func (f *follower) take(e *wal.Entry, arrived table.Time) {
	var b causal.Batch
	if b.View(e.Batch, nil) == nil && decode(&b, f.prefixes, f.replica.KV()) == nil {
		f.folder.Append(&b, arrived)
	}
}

// decode gives the edits of some prefixes their values as they were written, and empties the others.
// The batch then shares no large memory with its source.
func decode(b *causal.Batch, prefixes keyset.Set, db *kv.DB) (err error) {
	b.Author, b.Needs = bytes.Clone(b.Author), causal.Dot{}
	for i := range b.Edits {
		e := &b.Edits[i]
		if e.Terms = nil; !folder.Keeps(prefixes, e.Key) {
			*e = causal.Edit{Key: "\x00", Versionless: true}
		} else if len(e.Value) > 0 {
			if e.Value, err = db.Decode(e.Value); err != nil {
				return err
			}
			e.Value = bytes.Clone(e.Value)
		}
	}
	return nil
}

// makeRoom freezes a full memtable. It waits while another is being flushed, and fails if that has failed.
func (f *follower) makeRoom() error {
	for {
		bytes, _, frozen := f.folder.Unflushed()
		if failed := f.troubles[flushTrouble].Load(); f.ctx.Err() != nil || bytes < f.memtableBytes {
			return f.ctx.Err()
		} else if frozen == 0 {
			f.freeze(f.cursor.Position() - 1)
		} else if failed != nil {
			return *failed
		} else {
			signal.Sleep(f.ctx, f.round/100)
		}
	}
}

func (f *follower) freeze(position uint64) {
	f.folder.Freeze()
	if f.frozenThrough.Swap(position) != position {
		f.toFlush.Send()
	} else if _, _, frozen := f.folder.Unflushed(); frozen > 0 {
		f.toFlush.Send()
	}
}
