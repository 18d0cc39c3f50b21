package replication

import (
	"context"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/stream"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
)

// turnLooks is how often in a round a link with a large batch looks whether it has its turn.
const turnLooks = 20

// A writer is the sending half of a link.
type writer struct {
	*link

	clocks         abridge.Abridger
	forks          fork.Watch
	lane           *stream.Lane
	pacesOld       bool
	toldOwes       bool
	pace           *budget.Pace // nil unless it is sending one frame after another
	toldSightings  map[causal.MemberID]stability.Sighting
	toldLateness   protocol.Lateness
	toldFloor      causal.Clock
	toldTime       bool
	toldPolicy     causal.Clock
	toldRevoked    map[string]bool
	untoldRevoked  map[string]bool
	reviewed       *roster.Roster // for its revocations
	revokedAt      time.Time      // when those were last reviewed
	frame          []byte
	linger         time.Duration
	sentAt, pingAt time.Time
}

// write sends messages and edits as they come. An idle link sends at once, and a busy one after each linger.
func (l *link) write(ctx context.Context) error {
	w := &writer{link: l, sentAt: time.Now()}
	w.lane = stream.NewLane(stream.Options{
		Replica: l.g.Replica, Encoder: l.encoder, Turn: l.g.turns.For(l.conn.Peer),
		Bandwidth: l.g.bandwidth, Read: &l.g.Counters.LogEditsRead,
	})
	w.toldRevoked, w.toldSightings = map[string]bool{}, map[causal.MemberID]stability.Sighting{}
	w.untoldRevoked, w.reviewed = map[string]bool{}, l.g.Replica.Roster()
	defer l.conn.Close()
	timer := time.NewTimer(l.g.Round)
	defer timer.Stop()
	for log := l.g.Replica.Log(); ctx.Err() == nil; {
		appended, synced := log.Appended(), log.Progressed()
		busy, progress, err := w.send(ctx)
		if err != nil {
			return err
		} else if progress.More {
			w.giveWay(progress.Replayed)
			continue
		}
		w.pace = nil
		if busy {
			select {
			case <-l.g.beat.forWriter(time.Now(), w.linger):
			case <-ctx.Done():
			}
			select {
			case <-appended: // as on a busy member it nearly always has been
				continue
			default:
			}
		}
		if !progress.AwaitsSync {
			synced = nil
		}
		pause := time.Until(w.pingAt)
		if progress.AwaitsTurn {
			pause = min(pause, l.g.Round/turnLooks)
		}
		if !progress.ResumesAt.IsZero() {
			pause = min(pause, time.Until(progress.ResumesAt))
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
	}
	return nil
}

// giveWay is called between the frames of a link that is behind. Old edits take their turns with long calls, so that
// many links which read files leave most of the core for delivery. Others take theirs with the links that bring them.
func (w *writer) giveWay(old bool) {
	if scheduler := w.g.Budget.Scheduler(); old && (w.pace == nil || !w.pacesOld) {
		w.pace, w.pacesOld = new(scheduler.Copy()), true
	} else if w.pace == nil {
		w.pace, w.pacesOld = new(scheduler.Link()), false
	}
	w.pace.Yield()
}

// send sends what the peer is owed, or a ping if one is due. It reports whether there was any work.
func (w *writer) send(ctx context.Context) (busy bool, p stream.Progress, err error) {
	out, err := w.take()
	if err != nil {
		return false, p, err
	}
	if w.old != nil {
		w.old.Translate(ctx, &out)
	}
	w.linger = w.g.beat.stretch(out.Linger)
	question, answer := w.acks.take() // before the edits, so that a question follows its own
	w.lane.Obey(&out)
	w.frame, p = w.lane.Next(w.frame[:0])
	m := &out.Message
	out.Send = out.Send || p.Owes != w.toldOwes || len(p.Short) > 0
	m.Owes, m.Short, w.toldOwes = p.Owes, p.Short, p.Owes

	sends := out.Send || len(w.frame) > 0 || question.Counter+answer.Counter > 0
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
		if out.Send && w.old != nil {
			w.conn.Queue(wire.KindMessage, w.old.AppendMessage(nil, m, &w.clocks))
		} else if out.Send {
			w.conn.Queue(wire.KindMessage, m.Append(nil, &w.clocks))
		}
		if len(w.frame) > 0 {
			w.conn.Queue(wire.KindEdits, w.encoder.Pieces(w.frame)...)
		} else if !sends {
			w.conn.Queue(wire.KindPing, nil)
		}
		w.queueRevoked(now)
		w.queuePolicy()
		w.queueDictionaries()
		w.queueAck(wire.KindHolds, ack{Dot: question})
		w.queueAck(wire.KindHeld, answer)
		w.sentAt, err = now, w.flush()
		w.turn.Unlock()
		w.lane.Turn.Sent(err)
	}
	w.sent.Store(w.lane.Passed())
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
	g.core.NoteOwes(w.conn.Peer, w.toldOwes)
	return g.core.Take(time.Now(), w.conn.Peer), nil
}

// flush does not count the time that the line takes as work.
func (w *writer) flush() (err error) {
	if w.pace == nil {
		return w.conn.Flush()
	}
	w.pace.Wait(func() { err = w.conn.Flush() })
	return err
}
