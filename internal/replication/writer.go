package replication

import (
	"context"
	"runtime"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/stream"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// turnLooks is how often in a round a link with a large batch looks whether it has its turn.
const turnLooks = 20

// A writer is the sending half of a link.
type writer struct {
	*link
	// turn is held to use the connection.
	turn signal.Mutex

	clocks         abridge.Abridger
	forks          fork.Watch
	live           *stream.Live
	toldSightings  map[causal.MemberID]stability.Sighting
	toldLateness   protocol.Lateness
	toldFloor      causal.Clock
	toldTime       bool
	toldPolicy     causal.Clock
	toldRevoked    map[string]bool
	untoldRevoked  map[string]bool
	reviewed       *roster.Roster // for its revocations
	revokedAt      time.Time      // when those were last reviewed
	liveTurn       *stream.Turn
	frame          []byte
	linger         time.Duration
	sentAt, pingAt time.Time

	catchUp *stream.CatchUp
	cancel  context.CancelFunc
	served  chan struct{} // closed when the catch-up lane is free
}

// write sends messages and edits as they come. An idle link sends at once, and a busy one after each linger.
func (l *link) write(ctx context.Context) error {
	w := &writer{link: l, turn: signal.NewMutex(), liveTurn: l.g.turns.For(l.conn.Peer), sentAt: time.Now(), cancel: func() {}, served: make(chan struct{})}
	w.live = stream.NewLive(l.g.Replica, w.liveTurn)
	w.toldRevoked, w.toldSightings = map[string]bool{}, map[causal.MemberID]stability.Sighting{}
	w.untoldRevoked, w.reviewed = map[string]bool{}, l.g.Replica.Roster()
	close(w.served)
	defer func() {
		l.conn.Close()
		w.cancel()
		<-w.served
	}()
	timer := time.NewTimer(l.g.Round)
	defer timer.Stop()
	for log := l.g.Replica.Log(); ctx.Err() == nil; {
		appended, synced := log.Appended(), log.Progressed()
		busy, progress, err := w.send(ctx)
		if err != nil {
			return err
		} else if progress.More {
			continue
		}
		var lingersUntil time.Time
		if now := time.Now(); busy { // all links' lingers end together, so that the process wakes once for all
			lingersUntil = now.Add(w.linger - now.Sub(l.g.began)%w.linger)
		}
		if !progress.AwaitsSync {
			synced = nil
		}
		pause := time.Until(w.pingAt)
		if progress.AwaitsTurn {
			pause = min(pause, l.g.Round/turnLooks)
		}
		if pause > 0 { // see package signal
			timer.Reset(pause)
			select {
			case <-appended:
			case <-synced:
			case <-l.toSend:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
		if busy { // only now, so that a linger in which nothing comes costs no wake-up
			signal.Sleep(ctx, time.Until(lingersUntil))
			runtime.Gosched() // for the readers that the same beat has woken
		}
	}
	return nil
}

// send sends what the peer is owed, or a ping if one is due. It reports whether there was any work.
func (w *writer) send(ctx context.Context) (busy bool, p stream.Progress, err error) {
	out, err := w.take()
	if err != nil {
		return false, p, err
	}
	w.serve(ctx, out)
	w.linger, w.live.Thin = w.g.beat.stretch(out.Linger), out.Message.Thin
	question, answer := w.acks.take() // before the edits, so that a question follows its own
	m := &out.Message
	m.Gap = w.live.Subscribe(out.Live, out.Paused) || m.Gap
	w.frame, p = w.live.Next(w.frame[:0])
	m.Gap = m.Gap || p.Gap

	sends := out.Send || m.Gap || len(w.frame) > 0 || question.Counter+answer.Counter > 0
	if now := time.Now(); sends || now.Sub(w.sentAt) >= out.Heartbeat {
		w.turn.Lock()
		w.queueTime()
		w.queueFloor()
		w.queueLateness()
		if m.Summary != nil { // first, so that no summary from another branch is heard
			if heads := w.forks.Tell(w.g.Replica, m.Summary.Clock); heads != nil {
				w.conn.Queue(wire.KindHeads, heads)
			}
			w.queueSightings()
		}
		if out.Send || m.Gap {
			w.conn.Queue(wire.KindMessage, m.Append(nil, &w.clocks))
		}
		if len(w.frame) > 0 {
			w.conn.Queue(wire.KindEdits, w.live.Pieces(w.frame)...)
		} else if !sends {
			w.conn.Queue(wire.KindPing, nil)
		}
		w.queueRevoked(now)
		w.queuePolicy()
		w.queueDictionaries()
		w.queueAck(wire.KindHolds, ack{Dot: question})
		w.queueAck(wire.KindHeld, answer)
		w.sentAt, err = now, w.conn.Flush()
		w.turn.Unlock()
		w.liveTurn.Sent(err)
	}
	if !p.AwaitsTurn {
		w.sent.Store(w.live.Passed())
	}
	if w.pingAt = w.sentAt.Add(out.Heartbeat); cap(w.frame) > 2*stream.FrameBytes {
		w.frame = nil
	}
	return sends || p.Moved && !p.AwaitsSync, p, err
}

func (w *writer) queueAck(kind byte, a ack) {
	if a.Counter > 0 {
		w.conn.Queue(kind, a.append(nil))
	}
}

func (w *writer) take() (protocol.Outbound, error) {
	g := w.g
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.links[w.conn.Peer] != w.link {
		return protocol.Outbound{}, errReplaced
	}
	return g.core.Take(time.Now(), w.conn.Peer), nil
}

// serve starts, credits or cancels the peer's subscription in the catch-up lane.
func (w *writer) serve(ctx context.Context, out protocol.Outbound) {
	if s := out.Serve; s != nil {
		w.cancel()
		ctx, w.cancel = context.WithCancel(ctx)
		catchUp, free, served := w.newCatchUp(s, out.Urgent), w.served, make(chan struct{})
		w.catchUp, w.served = catchUp, served
		go func() {
			defer close(served)
			<-free
			refused := out.Refused || catchUp.Serve(ctx) != nil && ctx.Err() == nil
			_ = w.step(protocol.Served{Peer: w.conn.Peer, ID: s.ID})
			_ = w.sendOf(s.ID, wire.KindEnd, codec.AppendBool(nil, refused)) // the link's other users see an error too
		}()
	}
	if out.Grant.Cancel {
		w.cancel()
	} else if w.catchUp != nil {
		w.catchUp.Grant(out.Grant.Edits)
	}
}

func (w *writer) newCatchUp(s *protocol.Subscription, urgent bool) *stream.CatchUp {
	g, kind := w.g, wire.KindCatchUp
	if s.Endless() {
		kind = wire.KindSpool
	}
	opts := stream.Options{
		Replica: g.Replica, Round: g.Round, Bandwidth: g.bandwidth, Turn: g.turns.For(w.conn.Peer), Read: &g.Counters.LogEditsRead,
		Send: func(frame []byte) error { return w.sendOf(s.ID, kind, frame) },
		Pace: g.Budget.Scheduler().Copy(),
	}
	if urgent {
		opts.Pace = g.Budget.Scheduler().Link()
	}
	return stream.NewCatchUp(s, opts)
}

// sendOf sends a frame of one subscription in the catch-up lane.
func (w *writer) sendOf(id uint64, kind byte, payload []byte) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	w.conn.Queue(kind, codec.AppendUint(nil, id), payload)
	return w.conn.Flush()
}
