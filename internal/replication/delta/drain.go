package delta

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/signal"
)

// This file is the life of a spool: it begins with a state delta, and one goroutine delivers it and ends it.

const (
	// drainBytes are delivered at once, or less if the log is smaller. They are about a live frame.
	drainBytes = 32 << 10
	// drainPatienceRounds is how long a spool waits for an edit that the rest of it depends on, while no state delta
	// is being asked for. That is enough to find that no log has the edit.
	drainPatienceRounds = 10
	// looksPerRound is how often origins join and leave the spool.
	looksPerRound = 4
)

// Spool takes the batches that must wait for a state delta, counts their edits, and returns the others.
// With all set, every batch waits until the incoming delta is installed.
func (r *Receiver) Spool(batches []packed.Batch, all bool) (others []packed.Batch, edits int) {
	s := r.spool.Load()
	if s == nil {
		return batches, 0
	}
	others, edits, filled := s.take(batches, all)
	if filled {
		r.spooling.Lock()
		defer r.spooling.Unlock()
		if r.spool.Load() == s {
			r.host.Step(s.event(nil))
		}
	}
	return others, edits
}

// Spooled returns the origins whose edits go to the spool, each with the last that need not be sent again.
func (r *Receiver) Spooled() causal.Clock {
	if s := r.spool.Load(); s != nil {
		return s.clock()
	}
	return causal.Clock{}
}

// spoolBehind has the edits that follow a sender's snapshot go to the spool, unless they already do.
func (r *Receiver) spoolBehind(ctx context.Context, sender causal.MemberID, offered causal.Clock) *spool {
	r.spooling.Lock()
	defer r.spooling.Unlock()
	s := r.spool.Load()
	if s != nil && s.standing().awaiting {
		return s
	} else if s != nil && (s.ctx.Err() != nil || s.standing().full) {
		r.closeSpoolLocked(s)
		s = nil
	}
	if s == nil {
		s = openSpool(ctx, &r.Options)
		r.spool.Store(s)
		defer r.Go(func() { r.drain(s) })
	}
	r.host.Step(s.event(s.await(sender, offered)))
	r.host.Step(protocol.DeltaBegan{Sender: sender})
	return s
}

// closeSpool ends a spool, unless that has been done. What it has not delivered is subscribed to again.
func (r *Receiver) closeSpool(s *spool) {
	r.spooling.Lock()
	defer r.spooling.Unlock()
	r.closeSpoolLocked(s)
}

func (r *Receiver) closeSpoolLocked(s *spool) {
	if r.spool.Load() != s {
		return
	}
	r.noteDelivered()
	r.spool.Store(nil)
	r.host.Step(protocol.Spooling{Moved: s.clock()})
	s.close()
}

// closeUnlessAwaiting ends a spool, unless a state delta is on its way that needs it.
func (r *Receiver) closeUnlessAwaiting(s *spool) {
	r.spooling.Lock()
	defer r.spooling.Unlock()
	if !s.standing().awaiting {
		r.closeSpoolLocked(s)
	}
}

// A drain delivers a spool.
type drain struct {
	*Receiver
	spool    *spool
	reader   *spoolReader // nil until the next look
	lookedAt time.Time
	// parked is where the replica's clock stood at parkedAt, in each origin that was parked.
	parked   causal.Clock
	parkedAt time.Time
	// hopefulAt is when an edit was last delivered, or a state delta was being asked for.
	hopefulAt time.Time
	effort    effort
}

// An effort is the work of delivering a spool, since a state delta was installed.
type effort struct {
	after   *awaitedDelta
	began   time.Time
	edits   int64 // that the spool had taken by then
	done    uint64
	working time.Duration
}

// drain returns once the spool has been closed.
func (r *Receiver) drain(s *spool) {
	defer r.closeSpool(s)
	d, every := &drain{Receiver: r, spool: s, hopefulAt: time.Now()}, r.Round/looksPerRound
	for pace := r.Budget.Scheduler().Link(); s.ctx.Err() == nil; {
		began := time.Now()
		more, err := d.deliverSome()
		if err != nil {
			return
		} else if more {
			pace.Yield()
			d.effort.working += time.Since(began)
		}
		if !more || time.Since(d.lookedAt) >= every {
			if more = d.look() || more; !more {
				pace.Wait(func() { s.changed.Await(s.ctx, every/2) })
			}
		}
	}
}

// deliverSome reports whether it should be called again at once.
func (d *drain) deliverSome() (more bool, err error) {
	if d.reader == nil {
		return false, nil
	}
	batches, more, err := d.reader.next(int(min(drainBytes, d.Replica.Options().LogLimit)))
	if err != nil || len(batches) == 0 {
		return more, err
	}
	tally, err := d.host.Deliver(batches)
	d.Counters.Spooled.Add(uint64(tally.Delivered))
	if d.effort.done += uint64(tally.Delivered); tally.Delivered > 0 {
		d.hopefulAt = time.Now()
	}
	if tally.Dropped > 0 { // so the cursors are ahead of the replica
		d.reader = nil
		signal.Sleep(d.spool.ctx, d.Round/looksPerRound)
	}
	return true, err
}

// look lets origins join and leave the spool, and closes that if it has done its work or never will.
// It reports whether there may be new edits to deliver.
func (d *drain) look() (more bool) {
	s := d.spool
	d.lookedAt = time.Now()
	s.release(d.noteDelivered())
	d.divertBlocked()
	now, patience := s.standing(), drainPatienceRounds*d.Round
	if now.full { // nothing more can come
		patience = d.Round
	}
	if d.receiving.Load() {
		d.hopefulAt = time.Now()
	}
	if now.installed != d.effort.after {
		d.effort = effort{after: now.installed, began: time.Now(), edits: now.edits}
	}
	left := d.Replica.Clock().Lacks(s.clock())
	if now.installed != nil {
		s.shown.Store(&Progress{"replay", now.installed.sender, d.effort.done, d.effort.done + left})
	}
	if left == 0 || time.Since(d.hopefulAt) > patience || d.outlastsDelta(now, left) {
		d.closeUnlessAwaiting(s)
	}
	if s.ctx.Err() != nil || s.log == nil {
		return false
	} else if d.reader == nil {
		d.reader = newSpoolReader(s.log, d.Replica)
	}
	return d.reader.want(s.deliverable())
}

// divertBlocked gives the spool the origins that have stayed parked since the last time. Their links would otherwise
// stop for want of credit, and the neighbours' logs might drop their edits before the state delta is in.
func (d *drain) divertBlocked() {
	if time.Since(d.parkedAt) < d.Round/looksPerRound {
		return
	}
	ends, clock := d.Replica.Parked(), d.Replica.Clock()
	parked, blocked := causal.Clock{}, causal.Clock{}
	for origin, end := range ends {
		parked[origin] = clock[origin]
		if before, was := d.parked[origin]; was && before == clock[origin] {
			blocked[origin] = end
		}
	}
	d.parked, d.parkedAt = parked, time.Now()
	d.spool.divert(blocked)
}

// outlastsDelta reports whether so many edits of the spool exceed the replica's log, and would take longer to deliver
// than one more state delta would, together with the spool that it would leave. Under a steady load they never do.
func (d *drain) outlastsDelta(now standing, left uint64) bool {
	e, logLimit := &d.effort, d.Replica.Options().LogLimit
	if e.after == nil || e.working < d.Round || float64(now.bytes)/float64(now.edits)*float64(left) <= float64(logLimit) {
		return false
	}
	delivering := float64(e.done) / e.working.Seconds()
	arriving := float64(now.edits-e.edits) / time.Since(e.began).Seconds()
	return e.after.isOutdone(left, min(left, now.keys), delivering, arriving, d.Round)
}

// isOutdone reports whether another state delta like this one would be quicker than delivering so many edits, of so many
// keys. It is given the edits that are delivered in a second, and those that arrive.
func (last *awaitedDelta) isOutdone(edits, keys uint64, delivering, arriving float64, round time.Duration) bool {
	// The last may only have been held up, and once writes have stopped the spool must keep to the bound.
	// So it is believed only up to these. A record of a large store takes a crowded core 70 µs.
	const roundsMax, recordTimeMax = 10, 100 * time.Microsecond
	recordTime := min(last.took/time.Duration(max(last.edits, 1)), recordTimeMax)
	next := min(last.took, roundsMax*round) + time.Duration(keys)*recordTime
	return float64(edits) > next.Seconds()*delivering+last.took.Seconds()*arriving
}
