package edge

import (
	"net/http"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// This file has the decisions of the two loops that call members. It does no I/O, and reads no clock.

const (
	// A call that fails is tried again after retryMin, and then after twice as long each time, up to retryMax.
	retryMin, retryMax = 100 * time.Millisecond, 4 * time.Second
	// movePatience is how long a parent must have failed before the edge leaves it. A move costs a comparison, and a restart is over sooner.
	movePatience = 10 * time.Second
	// receiptWait is how long a receipt may stay behind what the home has said, before the edge suspects a loss and pushes again.
	receiptWait = 30 * time.Second
	// pushBytesMax is about four seconds of a 2 Mbit/s line, and pushBytesMin two of the slowest. One operation may have more.
	pushBytesMin, pushBytesMax = 1 << 10, 1 << 20
	// pushTime is how long a push should take. A member ends a slow request after three times that.
	pushTime = 5 * time.Second
)

func nextRetry(last time.Duration) time.Duration { return min(max(2*last, retryMin), retryMax) }

// A route is the edge's choice among its parents.
type route struct {
	at    int           // the parent to pull from
	pause time.Duration // before the next pull

	failingSince time.Time // zero until a pull from that parent has ended
	wasReady     bool      // at the last probe, and it has failed since
}

// pullEnded is the step after a pull. worked says that the parent had sent records or commits.
// probe asks for the parents to be probed after the pause.
func (r route) pullEnded(worked bool, now time.Time) (_ route, probe bool) {
	if worked || r.failingSince.IsZero() {
		return route{at: r.at, pause: retryMin, failingSince: now}, false
	}
	r.pause = nextRetry(r.pause)
	return r, now.Sub(r.failingSince) >= movePatience
}

// probed is the step after a probe of all the parents.
//
// When the edge's own link comes back, they are all ready at once, and only the present one can resume.
// So that one gets another pull if it has just become ready. It is left if it is out of reach, or has failed though it was ready.
func (r route) probed(ready []bool) route {
	if ready[r.at] && !r.wasReady {
		r.wasReady = true
		return r
	}
	for step := 1; step < len(ready); step++ {
		if other := (r.at + step) % len(ready); ready[other] {
			return route{at: other}
		}
	}
	r.wasReady = ready[r.at]
	return r
}

// A delivery is how far one stream has been pushed. It is not stored: to push an operation again is always safe.
type delivery struct {
	receipt uint64 // the view's
	sent    uint64 // the last that the home has said it made; the next push begins after it
	// stuckAt is when the first pending operation was seen to be so, by a clock that is never set. It is zero if there is none.
	stuckAt time.Time
	movedAt time.Time // when receipt last rose, or was last level with sent

	due     time.Time // no push begins before this
	pause   time.Duration
	bytes   int    // about how many a push may have
	singly  bool   // the next push has one operation: to find the one at fault, or just to hear how far the home is
	detour  bool   // the last push failed, so the next goes the other way: by the parent, or straight to the home
	held    bool   // the home is waiting for some other operation
	doubted uint64 // the operation that the home's last answer said is in doubt
	shown   uint64 // the last that has been pushed behind one in doubt
	waiting string // why the last push did not get through
	// follows is an operation in another of the edge's streams, which the one numbered follower was found to wait for.
	follows  causal.Dot
	follower uint64
	unshown  *causal.Clock // the labels for whose vouchers the last answer asked
}

// observed is the step before each look at a stream. installed says that a comparison has ended since the last.
func (d delivery) observed(receipt uint64, installed bool, now time.Time) delivery {
	if receipt != d.receipt || receipt >= d.sent {
		d.receipt, d.movedAt = receipt, now
	}
	if installed || receipt > d.sent || now.Sub(d.movedAt) >= receiptWait {
		d.sent, d.singly, d.detour = receipt, receipt < d.sent, false
	}
	return d
}

// aged is the step before observed.
func (d delivery) aged(s stream, now time.Time) delivery {
	if s.made == s.last {
		d.stuckAt = time.Time{}
	} else if s.made != d.receipt || d.stuckAt.IsZero() {
		d.stuckAt = now
	}
	return d
}

// size returns how many operations to push now, of a stream whose last is given.
func (d delivery) size(last uint64, now time.Time) int {
	switch {
	case d.sent >= last || now.Before(d.due):
		return 0
	case d.singly:
		return 1
	}
	return int(min(last-d.sent, wire.OperationsMax))
}

// answered is the step after a push of the operations up to last. gap is the least time between two pushes.
func (d delivery) answered(last uint64, pushed wire.Pushed, err error, gap time.Duration, now time.Time) delivery {
	short := err == nil && pushed.Made < last
	setAside := err == nil && d.doubted > 0 && pushed.Made >= d.doubted
	asksAnew := err == nil && (pushed.InDoubt > d.doubted || pushed.Unshown != nil && (d.unshown == nil || pushed.Made > d.sent))
	if d.held, d.unshown = short, pushed.Unshown; err != nil {
		status := refusalOf(err).Status
		if status != 0 || !d.detour { // the parent's reason says more than a home's silence
			d.waiting = err.Error()
		}
		d.detour = !d.detour
		d.singly = status >= http.StatusBadRequest && status < http.StatusInternalServerError
	} else {
		if pushed.Made > d.sent {
			d.pause = 0
		}
		d.doubted, d.detour = pushed.InDoubt, d.detour && !short
		// What is held is not sent over and over: one operation is enough to learn that the wait is over.
		d.sent, d.singly, d.waiting = max(pushed.Made, d.receipt), short, pushed.Waiting
		// But a later one may prove that one in doubt was made, and the home looks only within a push. So pushes grow while they can.
		if pushed.InDoubt > 0 && !setAside && last > d.shown {
			d.shown, d.singly = last, false
		}
	}
	if setAside || asksAnew { // each operation that is in doubt, or needs vouchers, takes a push of its own, so the next goes at once
		gap = 0
	} else if err != nil || short {
		d.pause = nextRetry(d.pause)
	}
	d.due = now.Add(max(gap, d.pause))
	return d
}

// sized is the step after a push of some bytes. The limit falls after a failure, which a slow line or a proxy's limit
// may have caused, and otherwise rises towards what the line carries in pushTime.
func (d delivery) sized(sent int, took time.Duration, failed bool) delivery {
	const growthMax = 16
	if failed {
		d.bytes = sent / 2
	} else {
		d.bytes = max(d.bytes, int(float64(sent)*float64(pushTime)/float64(max(took, pushTime/growthMax))))
	}
	return d
}

// bytesMax returns where the next push ends.
func (d delivery) bytesMax() int { return min(max(d.bytes, pushBytesMin), pushBytesMax) }

// pushGap spaces out the pushes of a busy stream, since each carries a clock. Among 600 members that is 7 kB, twice a second.
func pushGap(clockEntries int) time.Duration {
	return min(20*time.Millisecond+time.Duration(clockEntries)*time.Millisecond, 500*time.Millisecond)
}
