package replication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

// Blocks, roles, issuers and schemas are records, which do not reach a member that is taking no edits, nor pass through it.
// So each member also offers its links the declarations that it goes by, and one that lacks some of those asks one neighbour for them.

// These are in rounds.
const (
	// askPatience is how long a neighbour has to answer before the next is asked too.
	askPatience = 10
	// behindAfter is how long a member goes by declarations that it knows to be old. A link that is cut ends well before then.
	behindAfter = 60
	// doubtAfter is how long a member waits for the records of what it has heard, before each search for them, and how long it searches.
	doubtAfter = 60
)

// policyTalk is a link's part in that.
type policyTalk struct {
	sync.Mutex
	offered     causal.Clock // by the peer
	lackedSince time.Time    // when this member was first seen to lack some of that, since the peer's last answer; or zero
	toAsk       bool
	askedAt     time.Time     // zero unless an answer is awaited
	question    *causal.Clock // the peer's, until it is answered
}

// PolicyBehind reports whether a neighbour has long had declarations that this member cannot get.
func (g *Gossip) PolicyBehind() bool { return g.policyBehind.Load() }

// queuePolicy sends any new offer, question or answer. It needs the writer's turn.
func (w *writer) queuePolicy() {
	store, talk := w.g.Replica.Declarations(), &w.policy
	if offered := store.Offered(); !maps.Equal(offered, w.toldPolicy) {
		wire.QueueNotice(w.conn, wire.NoticePolicyOffer, offered.Append(nil))
		w.toldPolicy = offered
	}
	talk.Lock()
	ask, question := talk.toAsk, talk.question
	talk.toAsk, talk.question = false, nil
	if talk.Unlock(); ask {
		wire.QueueNotice(w.conn, wire.NoticePolicyQuestion, store.Seen().Append(nil))
	}
	if question == nil {
		return
	} else if news := store.NewsFor(*question); len(news) < wire.FrameBytesMax { // or the peer finds that it is behind
		wire.QueueNotice(w.conn, wire.NoticePolicyNews, news)
	}
}

func (l *link) hearPolicy(notice byte, body []byte) error {
	l.policy.Lock()
	defer l.policy.Unlock()
	if notice == wire.NoticePolicyNews {
		l.policy.askedAt, l.policy.lackedSince = time.Time{}, time.Time{}
		return l.g.Replica.Declarations().Hear(body)
	}
	r := codec.NewReader(body)
	if clock := causal.ReadClock(r); notice == wire.NoticePolicyOffer {
		l.policy.offered = clock
	} else {
		l.policy.question = &clock
	}
	return r.Done()
}

// keepPolicy asks for the declarations that the edits have not brought within a round, until Close.
func (g *Gossip) keepPolicy() {
	for signal.Sleep(g.ctx, g.Round) {
		g.mu.Lock()
		links := slices.Collect(maps.Values(g.links))
		g.mu.Unlock()
		brief, cancel := context.WithTimeout(g.ctx, g.Round)
		_, err := g.Replica.Declarations().Current(brief)
		cancel()
		g.policyBehind.Store(err == nil && g.reviewOffers(links, time.Now())) // the error refuses calls by itself
	}
}

// reviewOffers asks one of the links that offer more than this member has, unless another's answer may be on its way.
func (g *Gossip) reviewOffers(links []*link, now time.Time) (behind bool) {
	var next *link
	var awaited bool
	for _, l := range links {
		talk := &l.policy
		talk.Lock()
		switch {
		case len(g.Replica.Declarations().Lacking(talk.offered)) == 0:
			talk.lackedSince = time.Time{}
		case talk.lackedSince.IsZero():
			talk.lackedSince = now
		case talk.askedAt.IsZero():
			next = l
		default:
			awaited = awaited || now.Sub(talk.askedAt) < askPatience*g.Round
			behind = behind || now.Sub(talk.lackedSince) >= behindAfter*g.Round
		}
		talk.Unlock()
	}
	if next != nil && !awaited {
		next.policy.Lock()
		next.policy.toAsk, next.policy.askedAt = true, now
		next.policy.Unlock()
	}
	return behind
}

// forgetLostPolicy gives up what this member has heard of, once neither its author nor any other member in reach has the edit. It runs until Close.
func (g *Gossip) forgetLostPolicy() {
	store := g.Replica.Declarations()
	for overdue := (causal.Clock{}); signal.Sleep(g.ctx, doubtAfter*g.Round); overdue = store.Unrecorded() {
		if overdue = g.Replica.Origins().With(g.Replica.Clock()).Lacking(overdue); len(overdue) > 0 && g.searchedFor(overdue) {
			_ = store.Forget(overdue) // if that fails they are still overdue
		}
	}
}

// searchedFor reports whether this member has all that the members in reach do, with the authors of some edits among those.
func (g *Gossip) searchedFor(edits causal.Clock) bool {
	authorsInReach := func() bool {
		return len(edits.Of(func(m causal.MemberID) bool { return m != g.self && !g.Reaches(m) && !g.Replica.Roster().Removed(m) })) == 0
	}
	g.mu.Lock()
	paused := !g.core.Delivers() || g.core.CatchingUp()
	if g.mu.Unlock(); paused || !authorsInReach() {
		return false
	}
	ctx, cancel := context.WithTimeout(g.ctx, doubtAfter*g.Round)
	defer cancel()
	return g.AwaitOthers(ctx, true, func([]causal.MemberID) error { return nil }) == nil && authorsInReach()
}
