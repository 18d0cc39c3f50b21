package archive

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// A base is due after a day if the edits since the last take as much disk as that does, or have a gap. It is due
	// after a keepShare of the time for which edits are kept in any case, since trimming goes from base to base.
	baseEvery, keepShare = 24 * time.Hour, 4
	// baseRetryMax bounds the wait after a base has failed, which doubles each time.
	baseRetryMax = time.Hour
	// partBytes is where a record of many large siblings goes on in another row.
	partBytes = 1 << 20
)

// A baseSchedule keeps a base that fails from being begun again at once, since each attempt leaves its mark.
type baseSchedule struct {
	retryAt time.Time
	wait    time.Duration
	// covered is the last base whose clock the replica's has been seen to cover.
	covered *folder.File
}

func (f *follower) baseIsDue(d Declaration, now time.Time, bases []*folder.File) bool {
	if len(bases) == 0 {
		return true
	}
	last := bases[len(bases)-1]
	if !slices.Equal(last.Prefixes, d.Prefixes) {
		return true
	} else if f.copying.Load() > 0 {
		return false
	} else if !last.Readable() || f.hasLost(last) {
		return f.bases.retry(f.round)
	}
	f.bases.wait = 0
	age := now.Sub(last.Base.Time.UTC())
	return age >= d.Keep/keepShare ||
		age >= baseEvery && (f.gapEdits.Load() > 0 || f.folder.BytesSince(last) >= last.Size)
}

// hasLost reports whether a base has edits that the replica no longer has.
func (f *follower) hasLost(base *folder.File) bool {
	if f.bases.covered != base && len(f.replica.Origins().With(f.replica.Clock()).Lacking(base.Base.Clock)) == 0 {
		f.bases.covered = base
	}
	return f.bases.covered != base
}

func (s *baseSchedule) retry(round time.Duration) bool {
	if time.Now().Before(s.retryAt) {
		return false
	}
	s.wait = min(max(2*s.wait, 10*round), baseRetryMax)
	s.retryAt = time.Now().Add(s.wait)
	return true
}

// beginBase takes a snapshot, and marks its moment once the folder has exactly the edits before that. So no table has
// edits from both sides of a base. The records are copied in the background.
func (f *follower) beginBase(prefixes keyset.Set, first bool) error {
	if !f.hasRoom() {
		return disk.ErrNoRoom
	} else if err := f.replica.AwaitApplied(f.ctx, f.replica.Log().Head()); err != nil {
		return err
	}
	snapshot, err := f.replica.Snapshot(f.ctx, "")
	if err != nil {
		return err
	}
	moment := progress{snapshot.Position, snapshot.Frontier.Clock}
	clock, err := f.replica.Origins().Whole(moment.clock)
	if err == nil && !first {
		err = errors.Join(f.followTo(moment), f.flushNow(f.ctx))
	}
	at := f.now()
	if bases := f.folder.Bases(); len(bases) > 0 { // the clock may have been set back
		at = max(at, table.EndOf(bases[len(bases)-1].Base.Time.UTC().Add(time.Millisecond)))
	}
	if err == nil {
		err = f.folder.Mark(f.ctx, prefixes, at, clock)
	}
	if err == nil {
		err = f.replica.Enter()
	}
	if err != nil {
		return errors.Join(err, snapshot.Close())
	}
	f.copying.Add(1)
	f.toFollow.Send()
	f.workers.Go(func() {
		defer f.replica.Leave()
		err := f.folder.Complete(f.ctx, prefixes, at, clock,
			parts(snapshot, prefixes, f.replica.KV(), f.task(budget.Compaction)))
		f.note(baseTrouble, errors.Join(err, snapshot.Close()))
		f.copying.Add(-1)
		f.progressed.Send()
	})
	return nil
}

// parts yields the records of some prefixes, and ends with an error if any is damaged.
func parts(snapshot *engine.Snapshot, prefixes keyset.Set, db *kv.DB, rest func()) iter.Seq2[folder.Part, error] {
	return func(yield func(folder.Part, error) bool) {
		var part folder.Part
		for _, prefix := range slices.Concat(prefixes.Prepend(document.Prefix), prefixes) {
			snapshot.SkipTo(kv.FirstKey(prefix))
			for ; snapshot.Valid() && strings.HasPrefix(snapshot.Key(), prefix); snapshot.Next() {
				versions := snapshot.Peek().Cursor()
				part.Key, part.Header = snapshot.Key(), versions.Header
				for more := true; more; part.Header = (causal.Header{}) {
					part.Versions = part.Versions[:0]
					for bytes := 0; versions.Valid() && bytes < partBytes; {
						v, _ := versions.Take(true)
						var err error
						if v.Tombstone || versions.Err() != nil {
							continue
						} else if v.Value, err = db.Decode(v.Value); err == nil {
							part.Versions, bytes = append(part.Versions, v), bytes+len(v.Value)
						} else if !dictionary.NeverDecodes(err) { // such a version has never been shown
							yield(part, err)
							return
						}
					}
					more = versions.Valid()
					if (!part.Empty() || versions.Err() != nil) && !yield(part, versions.Err()) {
						return
					}
				}
				rest()
			}
		}
		if err := snapshot.Err(); err != nil {
			yield(part, err)
		}
	}
}
