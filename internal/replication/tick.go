package replication

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// lateNormal is how late a timer may be on a machine with time to spare.
	lateNormal = 2 * time.Millisecond
	// stretchFactor turns lateness beyond that into linger.
	stretchFactor = 50
	// sharedStretch is the least linger of a member that has starvedMin starved neighbours.
	sharedStretch, starvedMin = 100 * time.Millisecond, 2
	// readsTake is how long a tick's writes wait for its reads, to relay them at once.
	readsTake = 4 * time.Millisecond
	// sendsPerTick bounds a link's frames while the linger is stretched.
	sendsPerTick = 4
)

// ticks line up all the links' lingers, so that the process wakes once for all.
//
// How late they come shows whether the process is starved of CPU. Most of its
// cost is then in waking, so the linger stretches past lingerMax, and it is the
// reads that wait for the tick. See journal/wide-on-one-machine.md.
type ticks struct {
	began time.Time
	// These are durations. Racing updates of late lose only a sample.
	linger, late atomic.Int64
	// Gossip.mu guards these.
	usual, longest, stretch time.Duration
}

// choose sets the linger for a process that is not starved, and the most that
// it may stretch to.
func (t *ticks) choose(usual, longest time.Duration) {
	t.usual, t.longest = usual, longest
	t.adapt()
}

// adapt stretches the linger at once and eases it slowly, since it is the
// stretch that keeps the ticks on time.
func (t *ticks) adapt() {
	const easeSteps = 128
	t.stretch = min(max(stretchFactor*(t.lateness()-lateNormal), t.stretch-t.stretch/easeSteps), t.longest)
	linger := t.usual
	if t.stretch > max(linger, lingerMax) {
		linger = t.stretch
	}
	t.linger.Store(int64(linger))
}

// share stretches the linger for the sake of starved neighbours. Several at once probably
// share this machine, where one member's ticks can be on time at the others' cost.
func (t *ticks) share(starved int) {
	if starved >= starvedMin {
		t.stretch = max(t.stretch, sharedStretch)
	}
}

func (t *ticks) lateness() time.Duration { return time.Duration(t.late.Load()) }

func (t *ticks) stretched() bool { return t.held() > 0 }

// hurried reports whether the process has more need of CPU than of bandwidth.
func (t *ticks) hurried() bool { return t.stretched() || t.lateness() > lateNormal }

// starved reports whether ticks come late although the linger has stretched.
func (t *ticks) starved() bool { return t.stretched() && t.lateness() > lateNormal }

// held returns how long a frame that has arrived may be left unread.
func (t *ticks) held() time.Duration {
	if linger := time.Duration(t.linger.Load()); linger > lingerMax {
		return linger
	}
	return 0
}

// next returns the next tick, and whether reads wait for it.
func (t *ticks) next() (at time.Time, stretched bool) {
	now, linger := time.Now(), time.Duration(t.linger.Load())
	return now.Add(linger - now.Sub(t.began)%linger), linger > lingerMax
}

// await waits for the next tick.
func (t *ticks) await(ctx context.Context, timer *time.Timer) { t.awaitOr(ctx, timer, nil, nil) }

// awaitWork is a writer's wait while the linger is stretched. The reads are then
// what lingers, so it need only let them all finish. An edit of this member's
// own does not wait for the tick, unless the link has only just sent. It
// reports false if ctx has ended.
func (t *ticks) awaitWork(ctx context.Context, timer *time.Timer, sentAt time.Time, appended, synced <-chan struct{}) bool {
	t.awaitOr(ctx, timer, appended, synced)
	reads := readsTake
	if runtime.GOMAXPROCS(0) == 1 {
		// The readers are ready to run, so going behind them saves a waking. Now and then
		// the scheduler lets one that has yielded go first, but not twice in a row.
		runtime.Gosched()
		runtime.Gosched()
		reads = 0
	}
	return signal.Sleep(ctx, max(reads, t.held()/sendsPerTick-time.Since(sentAt)))
}

// nearest moves a time to a tick while the linger is stretched, so that it needs no waking of its own.
func (t *ticks) nearest(at time.Time) time.Time {
	if held := t.held(); held > 0 && held <= stretchMax {
		return t.began.Add(at.Sub(t.began).Round(held))
	}
	return at
}

func (t *ticks) awaitOr(ctx context.Context, timer *time.Timer, one, other <-chan struct{}) {
	at, _ := t.next()
	timer.Reset(time.Until(at))
	select {
	case <-timer.C:
	case <-one:
	case <-other:
	case <-ctx.Done():
	}
	if late := time.Since(at); late >= 0 {
		t.noteLate(late)
	}
}

// noteLate keeps a running mean, in which one long pause counts for little.
func (t *ticks) noteLate(late time.Duration) {
	const samples, sampleMax = 128, 50 * time.Millisecond
	t.late.Add(int64(min(late, sampleMax)-t.lateness()) / samples)
}
