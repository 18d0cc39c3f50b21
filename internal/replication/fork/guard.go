// Package fork finds a dot that has been used twice, before edits or a watermark cross a link.
//
// A member that is resumed from a snapshot of its memory, or cloned, may go on with an origin that has gone on without it.
// The origin then has two branches, which no clock can tell apart. So links and transfers begin by comparing heads, and
// the end that is ahead judges the other's. Members with different branches stay apart until an operator salvages one side.
package fork

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
)

// Why a link or a transfer is refused.
var (
	ErrForked  = errors.New("some dots stand for different edits at different members")
	ErrInDoubt = errors.New("this member has gone back in time, and no peer has confirmed its last edits")
)

// Options is what a Guard works with.
type Options struct {
	Replica   *replica.Replica
	NodeState *nodestate.File
	// Memory is how long a fork is remembered after it last showed. Neighbours meet again in every round.
	Memory time.Duration
	// NotResumed are own heads that the operator has vouched for.
	NotResumed []causal.Dot
	// Keepers returns the other members that keep a member's hashes.
	Keepers func(causal.MemberID) []causal.MemberID
	// AskKeepers has those of them that hold the branch of one head judge earlier heads of its origin.
	AskKeepers func(ctx context.Context, branch causal.Head, heads []causal.Head) Poll
	// AskAuthor is AskKeepers with only one of them, and so takes a third of the calls.
	AskAuthor func(ctx context.Context, branch causal.Head, heads []causal.Head) Poll
	// Patience is how long a state delta waits for that, since a keeper may be away.
	Patience time.Duration
	// OnFork is told of a fork that was not remembered.
	OnFork func(Fork)
	// OnWentBack is told each time that a link is refused for this member's own edits. It must end the other links.
	OnWentBack func()
	// OnOvertaken is told that a peer has more of the present origin than this process has made. It must end that origin.
	OnOvertaken func(peer causal.MemberID)
}

// A Fork says that this member and a peer hold different branches of an origin.
type Fork struct {
	Origin causal.Origin
	// Peer is this member itself if the other branch is in an escrow, or a log that it has set aside. That fork is never forgotten.
	Peer causal.MemberID
}

// A Guard decides whom one member may exchange edits with. It is safe for concurrent use.
type Guard struct {
	Options
	self causal.MemberID

	mu    sync.Mutex
	forks map[Fork]time.Time // when each last showed
	// settled has when the gaps that begin at some heads were closed. A returning member shows those to each neighbour.
	settled map[causal.Head]time.Time
	escrows Escrows
	// doubts are own heads that a peer has gone past, and could not judge. Such a head
	// is either that of a disk image, which is harmless, or the end of a second branch.
	doubts causal.Clock
	// confirmed are own origins, all ended, that a peer has gone on with from the head here.
	confirmed map[causal.Origin]bool
	// stable is the watermark as it was when a peer first showed own edits that this member lacks, or nil.
	stable causal.Clock
}

// NewGuard returns a guard that knows of no fork.
func NewGuard(opts Options) *Guard {
	opts.Replica.Heads().SetUnchecked(opts.NodeState.Get().Unchecked)
	return &Guard{
		Options: opts, self: opts.Replica.Origin().Member(),
		forks: map[Fork]time.Time{}, doubts: causal.Clock{}, confirmed: map[causal.Origin]bool{},
		settled: map[causal.Head]time.Time{},
	}
}

// Forks returns those that have lately shown, in order.
func (g *Guard) Forks() []Fork {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.forks, func(f Fork, at time.Time) bool { return f.Peer != g.self && time.Since(at) > g.Memory })
	return slices.SortedFunc(maps.Keys(g.forks), func(a, b Fork) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Peer, b.Peer))
	})
}

// Doubts returns the own heads that wait for a peer's or the operator's word.
func (g *Guard) Doubts() []causal.Dot {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.doubts.Dots()
}

// Isolation returns why this member may link with nobody, or nil. Any link could spread a second branch of its own.
func (g *Guard) Isolation() error {
	if slices.ContainsFunc(g.Forks(), func(f Fork) bool { return f.Origin.Member() == g.self }) {
		return ErrForked
	} else if len(g.Doubts()) > 0 {
		return ErrInDoubt
	}
	return nil
}

// Found notes a fork, and returns the error that ends the connection.
func (g *Guard) Found(f Fork) error {
	known := slices.Contains(g.Forks(), f)
	g.mu.Lock()
	g.forks[f] = time.Now()
	g.mu.Unlock()
	g.Replica.Heads().NoteFork(f.Origin)
	if g.record(f.Origin, true); !known {
		g.OnFork(f)
	}
	if f.Origin == g.Replica.Origin() {
		g.OnOvertaken(f.Peer)
	}
	if f.Origin.Member() == g.self {
		g.OnWentBack()
	}
	return fmt.Errorf("origin %s: %w", f.Origin, ErrForked)
}

// record notes in the node state whether an origin may have forked. The next round saves that.
func (g *Guard) record(origin causal.Origin, forked bool) {
	if slices.Contains(g.NodeState.Get().Forked, origin) == forked {
		return
	}
	g.NodeState.Change(func(s *nodestate.State) {
		if s.Forked = slices.DeleteFunc(slices.Clone(s.Forked), func(o causal.Origin) bool { return o == origin }); forked {
			s.Forked = append(s.Forked, origin)
		}
	})
}

// forget drops the forks with a peer that a meeting has not found again, as after that peer was salvaged.
func (g *Guard) forget(peer causal.MemberID, but []causal.Origin) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.forks, func(f Fork, _ time.Time) bool { return f.Peer == peer && !slices.Contains(but, f.Origin) })
}

// NoteBehind is told that a peer has own edits which this member lacks. The peer may have gained them since the two
// compared heads, and its watermark may then be of another branch. So no later watermark excuses a head.
func (g *Guard) NoteBehind() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stable == nil {
		g.stable = causal.Clock{}
		g.stable.Join(g.Replica.Watermark())
	}
}

// weighOwn takes in what a peer that has an own origin up to some counter has found of the head here.
func (g *Guard) weighOwn(head causal.Head, finding causal.Finding, peer causal.MemberID, peerHas uint64) {
	r := g.Replica
	var has uint64 // now, since the head may have moved, and its successors have reached the peer by another way
	r.Inspect(func(clock causal.Clock) { has = r.Origins().With(clock).Last(head.Origin) })
	if peerHas <= has {
		return
	} else if head.Origin == r.Origin() {
		g.OnOvertaken(peer)
	}
	g.NoteBehind()

	g.mu.Lock()
	defer g.mu.Unlock()
	state := g.NodeState.Get()
	// The wait may have ended without this peer.
	lostWithDisk := state.Replaced() || slices.Contains(state.Explained, head.Origin) || slices.Contains(state.Adopted, head.Origin)
	excused := head.Digest == 0 || g.stable.Covers(head.Dot) || lostWithDisk || slices.Contains(g.NotResumed, head.Dot)
	switch {
	case finding == causal.Same && has == head.Counter || finding == causal.Unknown && excused:
		if g.confirmed[head.Origin] = true; g.doubts[head.Origin] > 0 {
			delete(g.doubts, head.Origin)
			g.record(head.Origin, false)
		}
	case finding == causal.Unknown && !g.confirmed[head.Origin]:
		g.doubts[head.Origin] = has
		g.record(head.Origin, true)
	}
}

// adopt notes the own origins among a peer's heads of which an Overridden disk has no edit. The next round saves that.
func (g *Guard) adopt(heads []causal.Head) {
	if !g.NodeState.Get().Overridden {
		return
	}
	present := g.Replica.Origin() // before the clock, so that an origin which ends meanwhile has all its edits in that
	clock := g.Replica.Origins().With(g.Replica.Clock())
	for _, h := range heads {
		if h.Origin.Member() != g.self || h.Origin == present || clock.Last(h.Origin) > 0 {
			continue
		}
		g.NodeState.Change(func(s *nodestate.State) { s.Adopt(h.Origin) })
	}
}

// noteUnchecked durably keeps the first head of each origin that a state delta is about to pass unjudged.
func (g *Guard) noteUnchecked(heads []causal.Head) {
	if len(heads) == 0 {
		return
	}
	g.changeUnchecked(func(s *nodestate.State) { s.NoteUnchecked(heads) })
	_ = g.NodeState.Save() // each round tries again, and a disk that refuses this takes no state delta
}

func (g *Guard) dropUnchecked(head causal.Head) {
	if slices.Contains(g.NodeState.Get().Unchecked, head) {
		g.changeUnchecked(func(s *nodestate.State) {
			s.Unchecked = slices.DeleteFunc(slices.Clone(s.Unchecked), func(h causal.Head) bool { return h == head })
		})
	}
}

func (g *Guard) changeUnchecked(change func(*nodestate.State)) {
	g.NodeState.Change(func(s *nodestate.State) {
		change(s)
		g.Replica.Heads().SetUnchecked(s.Unchecked)
	})
}

// questions returns the heads that a peer should search its whole log for: the unchecked ones
// that it or this member made or whose hashes it keeps, and those of the origins in which the two have lately differed.
func (g *Guard) questions(peer causal.MemberID) (heads []causal.Head) {
	kept := g.Keepers(peer) // whose hashes it keeps in turn
	for _, h := range g.NodeState.Get().Unchecked {
		if author := h.Origin.Member(); author == peer || author == g.self || slices.Contains(kept, author) {
			heads = append(heads, h)
		}
	}
	differed := causal.Clock{}
	for _, f := range g.Forks() {
		if f.Peer == peer {
			differed[f.Origin] = 1
		}
	}
	heads = append(g.Replica.Heads().Of(differed), heads...)
	return heads[:min(len(heads), questionsMax)]
}
