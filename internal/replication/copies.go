package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/wire"
)

// A write may wait until other disks hold it. Reports would show that in the end, but they
// are seconds or minutes apart. So the waiting member asks each neighbour, over the link, and
// the neighbour syncs its log and answers with how far it has that origin.

// askEvery is how often a neighbour is asked again. It may have had the question before the edit.
const askEvery = 100 * time.Millisecond

// acks is one link's questions and answers about which edits are on a disk.
type acks struct {
	answering atomic.Bool // a sync for the peer is under way

	mu       sync.Mutex
	question causal.Dot // to be sent, unless zero
	answer   ack        // likewise
	held     ack        // the peer's last answer
	heldAt   time.Time  // when that came
}

// An ack names the last edit of an origin that is on a disk.
type ack struct {
	causal.Dot
	// A damaged disk may have lost the edits up to the counter doubted (R14).
	damaged bool
	doubted uint64
}

func (a ack) append(b []byte) []byte {
	if b = a.Append(b); a.damaged {
		b = codec.AppendUint(b, a.doubted)
	}
	return b
}

func readAck(r *codec.Reader) ack {
	a := ack{Dot: causal.ReadDot(r)}
	if a.damaged = r.More(); a.damaged {
		a.doubted = r.Uint()
	}
	return a
}

func (a ack) includes(d causal.Dot) bool {
	return a.Origin == d.Origin && a.doubted < d.Counter && d.Counter <= a.Counter
}

// AwaitCopies returns how many disks are known to hold an edit of this member's, as soon as that is
// wanted, or when ctx ends. This one counts, and must hold it already.
func (g *Gossip) AwaitCopies(ctx context.Context, edit causal.Dot, wanted int) int {
	again := time.NewTicker(min(askEvery, g.Round))
	defer again.Stop()
	for ask, began := true, time.Now(); ; {
		acked := g.acked.Next()
		copies := g.countCopies(edit, began, ask)
		if copies >= wanted {
			return copies
		}
		select {
		case <-acked:
			ask = false
		case <-again.C:
			ask = true
		case <-ctx.Done():
			return copies
		case <-g.ctx.Done():
			return copies
		}
	}
}

// Copies is AwaitCopies with no wait. A call in the next round has the answers to what this one asks.
func (g *Gossip) Copies(edit causal.Dot) int {
	return g.countCopies(edit, time.Now().Add(-2*g.Round), true)
}

// countCopies can also ask the neighbours that have yet to say.
func (g *Gossip) countCopies(edit causal.Dot, since time.Time, ask bool) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	holders := map[causal.MemberID]bool{}
	for id := range g.tracker.Copies().Holders(causal.Clock{edit.Origin: edit.Counter}) {
		holders[id] = true
	}
	for peer, l := range g.links {
		if !holders[peer] && g.tracker.Copies().Established(peer) && l.holds(edit, g.tracker.Copies().Damaged(peer), since, ask) {
			holders[peer] = true
		}
	}
	return 1 + len(holders)
}

// Holder returns another member that is staying, and has reported all of some edits as on its disk, whoever made them.
func (g *Gossip) Holder(edits causal.Clock) (_ causal.MemberID, found bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id := range g.tracker.Copies().Holders(edits) {
		return id, true
	}
	return 0, false
}

// unsent describes the own edits that no other member is known to hold at this moment, whether or not rounds are running. It needs mu.
func (g *Gossip) unsent() stability.Unsent {
	return g.tracker.Unsent(g.Replica.ClockOf(func(m causal.MemberID) bool { return m == g.self }), time.Now())
}

// Unshared counts the edits here, whoever made them, that no member in reach is known to hold.
func Unshared(g *Gossip) uint64 {
	clock := g.Replica.Clock()
	total := g.Replica.Origins().Total(clock)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tracker.Copies().Unshared(clock, total, reach(g.core))
}

// reach returns the test of whether there is a route to a member.
func reach(core *protocol.Core) func(causal.MemberID) bool {
	return func(id causal.MemberID) bool {
		_, reachable := core.Route(id)
		return reachable
	}
}

// holds passes over an answer from before the peer was damaged. Reports do not tell of further damage, so a damaged peer must have answered since a given time.
func (l *link) holds(edit causal.Dot, damaged bool, since time.Time, ask bool) bool {
	l.acks.mu.Lock()
	defer l.acks.mu.Unlock()
	current := !damaged
	if l.acks.held.damaged {
		current = !l.acks.heldAt.Before(since)
	}
	held := current && l.acks.held.includes(edit)
	if !held && ask {
		l.acks.question = edit
		l.toSend.Send()
	}
	return held
}

// take returns what is to be sent.
func (a *acks) take() (question causal.Dot, answer ack) {
	a.mu.Lock()
	defer a.mu.Unlock()
	question, answer, a.question, a.answer = a.question, a.answer, causal.Dot{}, ack{}
	return question, answer
}

func (l *link) hearAck(kind byte, payload []byte) error {
	r := codec.NewReader(payload)
	d := readAck(r)
	switch {
	case r.Done() != nil:
		return r.Done()
	case kind == wire.KindHeld:
		l.acks.mu.Lock()
		l.acks.held, l.acks.heldAt = d, time.Now()
		l.acks.mu.Unlock()
		l.g.acked.Send()
	case l.acks.answering.CompareAndSwap(false, true): // otherwise it will ask again
		l.g.workers.Go(func() {
			defer l.acks.answering.Store(false)
			l.answerHeld(d.Origin)
		})
	}
	return nil
}

func (l *link) answerHeld(origin causal.Origin) {
	clock, log := causal.Clock{}, l.g.Replica.Log()
	l.g.Replica.Inspect(func(all causal.Clock) { clock[origin] = all[origin] })
	log.LeaveOutUnproven(clock)
	held := ack{Dot: causal.Dot{Origin: origin, Counter: clock[origin]}}
	if held.Counter == 0 || log.Sync(l.g.ctx, log.Head()) != nil || l.g.departing() {
		return
	}
	held.doubted, held.damaged = l.g.Replica.Damage().Doubted(origin)
	l.acks.mu.Lock()
	defer l.acks.mu.Unlock()
	l.acks.answer = held
	l.toSend.Send()
}
