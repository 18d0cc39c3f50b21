package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/transfer"
)

// errOtherEdits says that a copy and this replica mean different edits by some dot, as after a fork.
var errOtherEdits = errors.New("a copy has other edits under the same dots")

// A gapError names edits that the clock covers, and that are neither in the copies nor in the log.
type gapError struct{ missing causal.Clock }

func (e *gapError) Error() string {
	return fmt.Sprintf("the copies and the log lack edits of %d origins", len(e.missing))
}

// A replay brings a draft from the clock of its copies up to the replica's.
//
// It need not ask what each edit waits for. The log is in delivery order, so that came either earlier in the log or
// by a state delta; and in the second case the replay fails unless the copies, which lie under it, have that edit.
type replay struct {
	log   *wal.Log
	draft *store.Draft
	have  causal.Clock
	heads map[causal.Origin]causal.Head
	// spares are those that the draft lacks. Each is applied once the draft has all that it follows, and so before any edit that has seen it.
	spares []pendingSpare
}

type pendingSpare struct {
	transfer.Spare
	follows causal.Clock
}

// start returns the clock from which the log must be replayed over some ranges of a job's copies, and the edits that it lacks for that.
func (r *Repairer) start(job *rebuild, ranges []store.Range, clock causal.Clock) (have causal.Clock, missing []causal.Dot) {
	p := replay{have: job.clock()}
	p.have.Extend(r.Replica.Elsewhere(ranges, p.have)) // neither a copy nor the log need have those
	_, missing = r.Replica.Log().Seek(p.next(clock).Entries(), 0)
	for _, s := range r.Replica.Spares() {
		missing = slices.DeleteFunc(missing, func(d causal.Dot) bool { return d.Origin == s.Last.Origin })
	}
	return p.have, missing
}

// narrow is start for all of a job's ranges. If only some of them lack edits, it takes those out of the job.
func (r *Repairer) narrow(job *rebuild, clock causal.Clock) (causal.Clock, error) {
	have, missing := r.start(job, job.ranges, clock)
	if len(missing) == 0 {
		return have, nil
	}
	if len(job.ranges) > 1 && len(job.copies) > 0 {
		current := slices.DeleteFunc(slices.Clone(job.ranges[:min(len(job.ranges), askRangesMax)]), func(keys store.Range) bool {
			_, lacked := r.start(job, []store.Range{keys}, clock)
			return len(lacked) > 0
		})
		if have, lacked := r.start(job, current, clock); len(current) > 0 && len(lacked) == 0 {
			job.ranges = current
			return have, nil
		}
	}
	return nil, &gapError{clockOf(missing)}
}

// rebuild joins some copies, replays the log over them and installs the result. It may leave the job with fewer ranges.
func (r *Repairer) rebuild(ctx context.Context, job *rebuild, clock causal.Clock) (err error) {
	p := replay{log: r.Replica.Log(), heads: map[causal.Origin]causal.Head{}}
	if p.have, err = r.narrow(job, clock); err != nil {
		return err
	}
	for _, c := range job.copies {
		for _, id := range c.dictionaries {
			if err := r.Replica.AdmitDictionary(id); err != nil {
				return err
			}
		}
	}
	dir := r.FS.PathJoin(r.Dir, "draft")
	if err := errors.Join(disk.RemoveAll(r.FS, dir), r.makeDir(dir)); err != nil {
		return err
	}
	p.draft = r.Replica.NewDraft(dir, job.ranges)
	defer func() {
		p.draft.Close()
		_ = disk.RemoveAll(r.FS, dir) // or the next rebuild does
	}()
	joined, watermark := causal.Clock{}, causal.Clock{}
	var heads []causal.Head
	for _, c := range job.copies {
		if err := p.draft.Join(joined, c.path, c.Clock); err != nil {
			return err
		}
		joined.Join(c.Clock)
		watermark.Join(c.Watermark)
		heads = append(heads, c.Heads...)
		for _, head := range c.Heads {
			if head.Counter == p.have[head.Origin] {
				p.heads[head.Origin] = head
			}
		}
	}
	for _, s := range r.Replica.Spares() {
		if !p.have.Covers(s.Last) {
			follows, err := s.Follows()
			if err != nil {
				return unreadSpare(s, err)
			}
			p.spares = append(p.spares, pendingSpare{s, follows})
		}
	}
	if err := p.applySpares(); err != nil {
		return err
	}
	// Most of the replay is done while edits go on, so that they wait only for the last few.
	if clock, err = r.Replica.Clock(); err == nil {
		err = p.upTo(ctx, clock)
	}
	if err != nil {
		return err
	}
	return r.Replica.Install(ctx, p.draft, watermark, func(clock causal.Clock) ([]causal.Head, error) {
		err := p.upTo(ctx, clock)
		return slices.AppendSeq(heads, maps.Values(p.heads)), err
	})
}

func clockOf(dots []causal.Dot) causal.Clock {
	clock := causal.Clock{}
	for _, d := range dots {
		clock.Raise(d)
	}
	return clock
}

// next returns the first edit of each origin that a clock covers and the draft lacks.
func (p *replay) next(clock causal.Clock) causal.Clock {
	next := clock.Beyond(p.have)
	for o := range next {
		next[o] = p.have[o] + 1
	}
	return next
}

// upTo replays the log to its present end, and fails unless the draft then covers a clock.
func (p *replay) upTo(ctx context.Context, clock causal.Clock) error {
	begin := func() *wal.Cursor {
		cursor, _ := p.log.Seek(p.next(clock).Entries(), 0)
		return cursor
	}
	for entries, err := range p.log.Pass(begin) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = p.apply(&entries[i])
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	if missing := p.next(clock); len(missing) > 0 {
		return &gapError{missing}
	}
	return nil
}

// apply applies an entry if it is the next of its origin.
func (p *replay) apply(e *wal.Entry) error {
	origin := e.First.Origin
	if e.Hole() || e.First.Counter != p.have[origin]+1 {
		return nil
	}
	b, err := causal.ParseBatch(e.Batch)
	if err != nil {
		return err
	} else if p.heads[origin].Digest.Differs(b.Follows) {
		return fmt.Errorf("%w, before %s", errOtherEdits, b.First)
	}
	ranges := p.draft.Ranges()
	for i := range b.Edits {
		key := b.Edits[i].Key
		at := sort.Search(len(ranges), func(i int) bool { return ranges[i].From > key })
		if at > 0 && ranges[at-1].Holds(key) && !b.Edits[i].LeavesNoRecord() {
			b.Edits[i].Carried = b.Edits[i].Carried.NewTo(p.have.Covers, p.draft.HasEnded)
			if err := p.draft.Change(key, b.Change(i)); err != nil {
				return err
			}
		}
	}
	p.have.Raise(b.Last())
	p.heads[origin] = causal.Head{Dot: b.Last(), Digest: b.Hash}
	return p.applySpares()
}

// applySpares applies those whose turn has come.
func (p *replay) applySpares() error {
	for {
		i := slices.IndexFunc(p.spares, func(s pendingSpare) bool { return p.have.CoversAll(s.follows) })
		if i < 0 {
			return nil
		}
		s := p.spares[i]
		if err := s.Replay(p.draft.Ranges(), p.draft.Change); err != nil {
			return unreadSpare(s.Spare, err)
		}
		p.have.Raise(s.Last)
		p.spares = slices.Delete(p.spares, i, i+1)
	}
}

// unreadSpare has the planner look to its peers for the edits of a spare that is damaged too.
func unreadSpare(s transfer.Spare, err error) error {
	if errors.Is(err, disk.ErrDamaged) {
		return &gapError{clockOf([]causal.Dot{s.Last})}
	}
	return err
}
