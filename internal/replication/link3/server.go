package link3

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/frame"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// frameBytes is where a frame is cut. The link's messages may wait for one, and so do the subscriber's crews.
	frameBytes = 16 << 10
	// partialEditsMax is how much is sent of a subscription that the log does not wholly hold.
	// The subscriber will need a state delta, and is waiting.
	partialEditsMax = 100_000
)

// A server serves the peer's subscriptions in the catch-up lane, one at a time. Only the link's writer calls it.
type server struct {
	Options
	current *replay
	running sync.WaitGroup
}

// A replay is one subscription that is being served.
type replay struct {
	Options
	*subscription
	cancel  context.CancelFunc
	ended   chan struct{}
	credit  atomic.Uint64
	granted signal.Nudge
	sentAt  time.Time
}

// obey starts, credits or cancels a subscription.
func (s *server) obey(ctx context.Context, m message, out *protocol.Outbound) {
	if m.subscribe != nil {
		s.start(ctx, m.subscribe, out)
	}
	if r := s.current; r != nil && m.grant.cancel {
		r.cancel()
	} else if r != nil && m.grant.edits > r.credit.Load() {
		r.credit.Store(m.grant.edits)
		r.granted.Send()
	}
}

func (s *server) start(ctx context.Context, sub *subscription, out *protocol.Outbound) {
	if out.Message.Phase == protocol.Refused && !sub.endless() {
		s.assumeRetired(sub)
	}
	// An endless one feeds a spool, and a state delta is always allowed (R11).
	trimmedPast := len(s.Replica.Origins().With(sub.from).Lacking(s.Replica.Watermark())) > 0
	refused := !sub.endless() && (out.Paused || trimmedPast)
	before, r := s.current, &replay{Options: s.Options, subscription: sub, ended: make(chan struct{}),
		granted: signal.NewNudge()}
	ctx, r.cancel = context.WithCancel(ctx)
	s.current = r
	s.running.Go(func() {
		defer close(r.ended)
		defer r.cancel()
		if before != nil {
			before.cancel()
			<-before.ended
		}
		refused = refused || r.serve(ctx) != nil && ctx.Err() == nil
		// The writer sees an error too.
		_ = s.Send(wire.KindEnd, codec.AppendUint(nil, sub.id), codec.AppendBool(nil, refused))
	})
}

// assumeRetired takes it that a subscriber has the origins that it does not mention. A refused member may have
// missed their retirement (R17). If that is wrong, the subscriber only parks what depends on them.
func (s *server) assumeRetired(sub *subscription) {
	for origin, counter := range s.Replica.Clock() {
		if sub.from[origin] == 0 && sub.until[origin] == 0 {
			sub.from[origin] = counter
		}
	}
}

func (s *server) stop() {
	if s.current != nil {
		s.current.cancel()
	}
	s.running.Wait()
}

// serve sends what the log holds of the subscription. The subscriber sees what it still lacks.
func (r *replay) serve(ctx context.Context) error {
	log, pace := r.Replica.Log(), r.Scheduler.Copy()
	selection := log.Select(r.Replica.Origins().With(r.from).Last)
	short := !r.want(selection)
	var encoder frame.Encoder
	var sent uint64
	for r.sentAt = time.Now(); ctx.Err() == nil; pace.Yield() {
		if short = short || len(selection.Gaps()) > 0; short && (r.whole || sent > partialEditsMax) {
			return nil
		}
		var payload []byte
		entries, more, unreadable := []wal.Entry(nil), true, error(nil)
		if sent < r.credit.Load() {
			entries, more, unreadable = selection.Next(min(frameBytes, r.Bandwidth.Burst()))
		}
		for _, e := range entries {
			payload, sent = encoder.Append(payload, e.Batch), sent+uint64(e.Edits)
		}
		var err error
		if pace.Wait(func() { err = r.send(ctx, payload) }); err != nil {
			return err
		}
		switch {
		case unreadable != nil || !more && !r.endless() && selection.AwaitsSync() == 0:
			return nil
		case !more:
			pace.Wait(func() { signal.Sleep(ctx, r.Round/10) })
			short = short || r.endless() && !r.want(selection)
		case sent >= r.credit.Load():
			pace.Wait(func() { r.granted.Await(ctx, r.Round/2) })
		}
	}
	return ctx.Err()
}

// want places the cursors that have yet to send anything, and reports whether the log holds each one's next edit.
func (r *replay) want(selection *wal.Selection) (held bool) {
	has, clock := r.Replica.Origins().With(r.from), r.Replica.Clock()
	if held = true; !r.endless() {
		clock.Meet(r.until)
	}
	for origin, last := range clock {
		after := selection.Given(origin)
		if after == 0 {
			after = has.Last(origin)
			if r.endless() {
				selection.Want(origin, after, wal.Endless)
			} else {
				selection.Want(origin, after, last)
			}
		}
		held = held && (after >= last || r.Replica.Log().Holds(causal.Dot{Origin: origin, Counter: after + 1}))
	}
	return held
}

// send sends a frame, and waits out its share of the line. An empty one is sent each round, to show that it goes on.
func (r *replay) send(ctx context.Context, payload []byte) error {
	if len(payload) == 0 && time.Since(r.sentAt) < r.Round {
		return nil
	}
	kind := wire.KindCatchUp
	if r.endless() {
		kind = wire.KindSpool
	}
	err := r.Send(kind, codec.AppendUint(nil, r.id), payload)
	if r.sentAt = time.Now(); err != nil || r.endless() { // which must keep up with live edits
		return err
	}
	return r.Bandwidth.Spend(ctx, len(payload), func() error { return r.send(ctx, nil) })
}
