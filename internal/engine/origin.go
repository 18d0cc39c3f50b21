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
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/timegap"
)

// DrawOrigin returns a random origin of a member, which no other life of a resumed machine draws.
func DrawOrigin(m causal.MemberID) causal.Origin { return causal.NewOrigin(m, timegap.Draw()) }

// Announce makes edits under an origin of their own, and returns the first one's dot.
// They replace nothing, so unlike writes they can be made inside a hole.
func (eng *Engine) Announce(ctx context.Context, edits ...causal.Edit) (causal.Dot, error) {
	first := causal.Dot{Origin: DrawOrigin(eng.opts.Member), Counter: 1}
	b, batches := causal.Batch{First: first, Time: eng.opts.EditTime(), Follows: causal.FirstLink(first.Origin)}, [][]byte{}
	for i := range edits {
		b.Edits = edits[i : i+1]
		batches = append(batches, b.Append(nil))
		b.Seal()
		b.First.Counter, b.Follows = b.First.Counter+1, b.Hash
	}
	_, err := eng.DeliverLocal(ctx, batches)
	return first, err
}

// drawIncarnation takes a fresh origin, so that no crash, wipe or restore can make
// this incarnation reuse a dot (R1).
func (eng *Engine) drawIncarnation() error {
	for {
		eng.incarnation = DrawOrigin(eng.opts.Member)
		_, ran, err := eng.store.IncarnationEnd(eng.incarnation)
		if err != nil || !ran && eng.history.Last(eng.incarnation) == 0 {
			eng.origin.Store(uint64(cmp.Or(eng.opts.Resumed, eng.incarnation)))
			return err
		}
	}
}

// Incarnation returns the origin that this incarnation began with, which its sessions name.
func (eng *Engine) Incarnation() causal.Origin { return eng.incarnation }

// Origin returns the origin of this incarnation's next edit.
func (eng *Engine) Origin() causal.Origin { return causal.Origin(eng.origin.Load()) }

// ErrTimeGap says that the machine may have been resumed from a snapshot, and may have another life. As a replica's
// failure it says that an own edit which is applied, and not written, may have one of that life's dots.
var ErrTimeGap = errors.New("time has jumped, as it does when a machine is paused or resumed")

// Gaps returns the gaps in time so far.
func (eng *Engine) Gaps() timegap.Gaps { return eng.opts.Gaps.Glance() }

// originGaps are those that there had been when the present origin was drawn.
type originGaps struct {
	sync.Mutex
	timegap.Gaps
}

// NextOrigin returns the origin of a write that is made now. After a gap in time, that is a new one.
func (eng *Engine) NextOrigin() causal.Origin {
	eng.endOriginAfterGap()
	return eng.Origin()
}

// endOriginAfterGap returns the gaps so far, and sees to it that the origin was drawn after them.
func (eng *Engine) endOriginAfterGap() timegap.Gaps {
	eng.drawnAfter.Lock()
	defer eng.drawnAfter.Unlock()
	if gaps := eng.opts.Gaps.Glance(); gaps != eng.drawnAfter.Gaps {
		eng.Renew()
		eng.drawnAfter.Gaps = gaps
	}
	return eng.drawnAfter.Gaps
}

// checkGaps comes before a request is given its dots. It needs the write lock.
func (w *writer) checkGaps(arrived timegap.Gaps) error {
	if w.gaps = w.eng.endOriginAfterGap(); w.gaps != arrived {
		return errGapInFlight
	}
	return nil
}

// checkSealed comes between the sealing of a batch and its commit. A batch that passes is the same in every life of a
// snapshot that is taken later, so only a gap that a glance cannot see keeps it from being written. It needs the write lock.
func (w *writer) checkSealed() error {
	if w.eng.opts.Gaps.Glance() != w.gaps {
		return errGapInFlight
	}
	return nil
}

// errGapInFlight answers a request that began before a gap. It is not made, since the machine's other life may have made it too.
var errGapInFlight = fmt.Errorf("%w: %v", ErrOutcomeUnknown, ErrTimeGap)

// sealed returns the wal.Entry.Sealed of the batch that is being committed, which is never zero.
func (w *writer) sealed() uint64 { return w.gaps.Hidden + 1 }

// checkUnwritten is wal.Options.BeforeWrite. Only this look reads the hardware clock, which may be all that shows a resume.
func (w *writer) checkUnwritten(entries []wal.Entry) error {
	oldest := slices.IndexFunc(entries, func(e wal.Entry) bool { return e.Sealed != 0 })
	if oldest >= 0 && entries[oldest].Sealed != w.eng.opts.Gaps.Look().Hidden+1 {
		return ErrTimeGap
	}
	return nil
}

// writeAs returns the origin that a write is made under. Only the benchmarks' stand-ins change it (standin.go).
var writeAs = func(own causal.Origin) causal.Origin { return own }

// StandInOrigin returns the nth of the origins that a stand-in writes as, given its first. They are as unlike as drawn ones.
func StandInOrigin(first causal.Origin, nth int) causal.Origin {
	return causal.NewOrigin(first.Member(), uint64(first)+uint64(nth)*0x9e3779b97f4a7c15)
}

// standsIn says that writeAs has been replaced, so that this member's other origins have not ended.
var standsIn bool

// StandsIn reports whether this program writes under many origins at once, for a benchmark.
func StandsIn() bool { return standsIn }

// nextDot returns the dot for an edit that is made now. It needs the write lock.
func (w *writer) nextDot() causal.Dot {
	eng := w.eng
	origin := writeAs(eng.Origin())
	return causal.Dot{Origin: origin, Counter: eng.history.Last(origin) + 1}
}

// Month returns 30 days, or what a simulation has in their place.
func (o *Options) Month() time.Duration {
	return cmp.Or(time.Duration(o.MonthRounds)*o.Round, 30*24*time.Hour)
}

// EditTime returns the time for an edit that is made now.
func (o *Options) EditTime() int64 {
	now := time.Now
	if o.WallClock != nil {
		now = o.WallClock
	}
	return max(0, now().UnixMilli())
}
