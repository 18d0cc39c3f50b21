package stream

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// catchUpBytesMax is where a frame is cut. The link's messages may wait for one, and so do the subscriber's crews.
	catchUpBytesMax = 16 << 10
	// stepEntries are read between two chances to give way.
	stepEntries = 512
	// A subscription is given up, once it has read searchEdits, if its log has turned out to hold
	// under one part in shortShare of it. The subscriber will need a state delta, and is waiting.
	searchEdits, shortShare = 100_000, 16
)

// errNoTurn ends a subscription, since its subscriber may by now get that batch sooner from another.
var errNoTurn = errors.New("a large batch must wait for its turn")

// Options is what a subscription in the catch-up lane is served with.
type Options struct {
	Replica *replica.Replica
	Round   time.Duration
	// Pace gives the subscription its turns on the cores.
	Pace      budget.Pace
	Bandwidth *budget.Bandwidth
	Turn      *Turn
	// Read counts the edits that are read from the log.
	Read *atomic.Uint64
	// Send sends a frame. An empty one shows that the subscription is still being served.
	Send func(frame []byte) error
}

// CatchUp is one subscription in a link's catch-up lane.
type CatchUp struct {
	stream
	opts    Options
	endless bool
	until   causal.Clock // the origins with edits still to send
	whole   bool
	batch   causal.Batch // memory to parse in
	sentAt  time.Time
	// These count the edits that were asked for, those that holes keep back, and those that have been read.
	asked, forgone, searched uint64

	keys codec.Texts

	credit  atomic.Uint64
	granted signal.Nudge
}

// NewCatchUp returns a subscription that has no credit yet.
func NewCatchUp(s *protocol.Subscription, opts Options) *CatchUp {
	c := &CatchUp{opts: opts, endless: s.Endless(), until: s.Until, whole: s.Whole, granted: signal.NewNudge()}
	c.stream = stream{replica: opts.Replica, self: opts.Replica.Origin().Member(), wants: c.deliverable, ordered: true, turn: opts.Turn}
	c.raise(s.From)
	return c
}

// Grant raises the number of edits that may have been sent. It may be called during Serve.
func (c *CatchUp) Grant(edits uint64) {
	if edits > c.credit.Load() {
		c.credit.Store(edits)
		c.granted.Send()
	}
}

// Serve sends what the log holds of the subscription. The subscriber sees what it still lacks.
func (c *CatchUp) Serve(ctx context.Context) error {
	if !c.seek() {
		return nil
	}
	defer c.turn.end() // it may be cancelled with a frame unsent
	var frame []byte
	for c.sentAt = time.Now(); ctx.Err() == nil; c.opts.Pace.Yield() {
		var more bool
		var unreadable error
		l := limits{stepEntries, min(c.opts.Bandwidth.Burst(), catchUpBytesMax), c.credit.Load()}
		frame, more, unreadable = c.next(frame, l)
		c.opts.Read.Add(c.read)
		c.searched, c.read = c.searched+c.read, 0
		ended := unreadable != nil || !c.endless && len(c.unsynced) == 0 && (len(c.until) == 0 || !more || c.futile())
		if more && !ended && len(c.waiting) == 0 && !c.full(frame, l) && !c.overdue() {
			continue
		}
		var err error
		if c.opts.Pace.Wait(func() { err = c.send(ctx, frame) }); err != nil {
			return err
		} else if len(c.waiting) > 0 {
			return errNoTurn
		} else if ended {
			return nil
		}
		frame = frame[:0]
		if c.opts.Pace.Wait(func() { err = c.await(ctx, more) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// seek places the cursor, and reports whether there is anything to send.
func (c *CatchUp) seek() bool {
	log := c.replica.Log()
	head, clock := log.Head(), c.replica.Clock()
	if !c.endless {
		clock.Meet(c.until)
	}
	var missing []causal.Dot
	next := c.nextDots(clock)
	c.until = make(causal.Clock, len(next))
	for _, d := range next {
		c.until[d.Origin], c.asked = clock[d.Origin], c.asked+clock[d.Origin]-c.has.Get(d.Origin)
	}
	if c.cursor, missing = log.Seek(next, 0); c.endless && c.cursor.Position() > head {
		c.cursor = log.From(head + 1) // edits may have come since the clock was read
	}
	for _, d := range missing {
		c.forgo(d.Origin)
	}
	return len(missing) == 0 || !c.whole
}

// deliverable reports whether the subscriber wants an entry, and will not have to park it.
func (c *CatchUp) deliverable(e *wal.Entry) bool {
	origin := e.First.Origin
	if !c.endless && c.until[origin] == 0 || e.First.Counter <= c.had(origin) {
		return false
	}
	// An origin that comes to a hole, or depends on one, can go no further.
	defer c.batch.Reset()
	err := c.batch.View(e.Batch, &c.keys)
	readiness, _ := c.batch.Readiness(c.had)
	ready := err == nil && readiness == causal.Ready
	if !ready {
		c.forgo(origin)
	} else if c.until[origin] <= e.Last().Counter {
		delete(c.until, origin)
	}
	return ready
}

// forgo gives up the rest of an origin's edits.
func (c *CatchUp) forgo(origin causal.Origin) {
	c.forgone += c.until[origin] - min(c.until[origin], c.has.Get(origin))
	delete(c.until, origin)
}

// futile reports whether to search no further. One origin that is left can lie at the far end of the log.
func (c *CatchUp) futile() bool {
	return c.searched > searchEdits && c.forgone > c.asked-c.asked/shortShare
}

func (c *CatchUp) overdue() bool { return time.Since(c.sentAt) >= c.opts.Round }

// send sends a frame, unless it is empty and none is due, and waits out its share of the link.
func (c *CatchUp) send(ctx context.Context, frame []byte) error {
	if len(frame) == 0 && !c.overdue() {
		return nil
	}
	err := c.opts.Send(frame)
	c.turn.Sent(err)
	if c.sentAt = time.Now(); err != nil || c.endless { // which must keep up with live edits
		return err
	}
	return c.opts.Bandwidth.Spend(ctx, len(frame), func() error { return c.send(ctx, nil) })
}

// await waits a while, or until more can be sent.
func (c *CatchUp) await(ctx context.Context, more bool) error {
	switch {
	case len(c.unsynced) > 0:
		return c.replica.Log().Sync(ctx, c.unsynced[0].Position)
	case c.sent >= c.credit.Load():
		c.granted.Await(ctx, c.opts.Round/2)
	case !more:
		signal.Sleep(ctx, c.opts.Round/10)
	}
	return nil
}
