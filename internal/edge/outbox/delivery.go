package outbox

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

const (
	// receiptWait is how long a receipt may stay behind what the home has said, before the edge suspects a loss and
	// pushes again.
	receiptWait = 30 * time.Second
	// pushBytesMax is about four seconds of a 2 Mbit/s line, and pushBytesMin two of the slowest.
	// One operation may have more.
	pushBytesMin, pushBytesMax = 1 << 10, 1 << 20
	// pushTime is how long a push should take. A member ends a slow request after three times that.
	pushTime = 5 * time.Second
	// growthMax is how many times larger a push may be than the last.
	growthMax = 16
)

// A delivery is how far one stream has been pushed.
type delivery struct {
	receipt uint64    // the view's
	sent    uint64    // the last that the home has said it made; the next push begins after it
	stuckAt time.Time // when the first pending operation was seen to be so; zero if there is none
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
func (d delivery) observed(s Stream, installed bool, now time.Time) delivery {
	if s.Made == s.Last {
		d.stuckAt = time.Time{}
	} else if s.Made != d.receipt || d.stuckAt.IsZero() {
		d.stuckAt = now
	}
	if s.Made != d.receipt || s.Made >= d.sent {
		d.receipt, d.movedAt = s.Made, now
	}
	if installed || s.Made > d.sent || now.Sub(d.movedAt) >= receiptWait {
		d.sent, d.singly, d.detour = s.Made, s.Made < d.sent, false
	}
	return d
}

// order returns the next push of a stream that has unsent operations.
func (d delivery) order(id causal.Origin, s Stream) Order {
	count := int(min(s.Last-d.sent, wire.OperationsMax))
	if d.singly {
		count = 1
	}
	return Order{
		Stream: id, Home: s.Home, After: d.sent, Count: count, Bytes: min(max(d.bytes, pushBytesMin), pushBytesMax),
		Detour: d.detour, Held: d.held, Doubted: d.doubted, Unshown: d.unshown,
	}
}

// failed is the step after a push that was refused with some status, or had no answer.
func (d delivery) failed(f flight, why string, status int, now time.Time) delivery {
	if status != 0 || !d.detour { // the parent's reason says more than a home's silence
		d.waiting = why
	}
	d.held, d.unshown, d.detour = false, nil, !d.detour
	d.singly = status/100 == 4 // any one of the operations may be at fault
	d.bytes = f.bytes / 2      // a slow line or a proxy's limit may have caused it
	d.pause = wire.NextRetry(d.pause)
	d.due = now.Add(max(pushGap(f.clockEntries), d.pause))
	return d
}

// answered is the step after the home's answer to a push.
func (d delivery) answered(f flight, pushed wire.Pushed, now time.Time) delivery {
	last, gap := f.first+uint64(f.ops)-1, pushGap(f.clockEntries)
	short, advanced := pushed.Made < last, pushed.Made > d.sent
	setAside := d.doubted > 0 && pushed.Made >= d.doubted
	asksAnew := pushed.InDoubt > d.doubted || pushed.Unshown != nil && (d.unshown == nil || advanced)

	d.held, d.unshown, d.doubted, d.detour = short, pushed.Unshown, pushed.InDoubt, d.detour && !short
	// What is held is not sent over and over: one operation is enough to learn that the wait is over.
	d.sent, d.singly, d.waiting = max(pushed.Made, d.receipt), short, pushed.Waiting
	// But a later one may prove that one in doubt was made, and the home looks only within a push. So pushes grow
	// while they can.
	if pushed.InDoubt > 0 && !setAside && last > d.shown {
		d.shown, d.singly = last, false
	}
	// The size rises towards what the line carries in pushTime.
	took := max(now.Sub(f.sent), pushTime/growthMax)
	d.bytes = max(d.bytes, int(float64(f.bytes)*float64(pushTime)/float64(took)))

	if advanced {
		d.pause = 0
	}
	if setAside || asksAnew { // each operation in doubt, or that needs vouchers, takes a push of its own
		gap = 0
	} else if short {
		d.pause = wire.NextRetry(d.pause)
	}
	d.due = now.Add(max(gap, d.pause))
	return d
}

// pushGap spaces out the pushes of a busy stream, since each carries a clock. Among 600 members that is 7 kB, twice
// a second.
func pushGap(clockEntries int) time.Duration {
	return min(20*time.Millisecond+time.Duration(clockEntries)*time.Millisecond, 500*time.Millisecond)
}
