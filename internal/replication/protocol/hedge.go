package protocol

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A hedge is the second source of one member's edits. There is never a third: with a
// backlog under way most neighbours are ahead at some time, and all would push it.
type hedge struct {
	via          causal.MemberID
	since, until time.Time
	// around is the silent link that it stands in for, if that is its cause.
	around *link
}

// hedges keep one late member or link from making all late. When a member's edits stand
// still, they are also taken from a neighbour that is ahead. That changes no route, so
// it can start on a suspicion. See journal/protocol-core.md.
type hedges struct {
	c       *Core
	active  map[causal.MemberID]hedge
	awaited map[causal.Dot]time.Time // since when each has held others up

	tickedAt, countedAt time.Time
	watching            bool // some link is steady

	// allowance is how many more edits may come twice. It grows with those that come once, so hedges have a fixed
	// share.
	allowance float64
}

// count is told of each frame.
func (h *hedges) count(e Applied) {
	c := h.c
	burst := float64(c.HedgeBurst)
	h.allowance = max(-burst, min(h.allowance+c.HedgeShare*float64(e.Edits-e.Duplicates)-float64(e.Duplicates), burst))
}

func (h *hedges) tick(blocked []Blocked) {
	c := h.c
	h.tickedAt = c.now
	h.countBatches()
	// Links that were cut together fall silent up to a linger apart, so one that is half way there is no way round.
	var silent, suspect []causal.MemberID
	for _, l := range c.links {
		if l.steady && l.silence > c.SilentAfter/2+c.lingerOf(l) {
			suspect = append(suspect, l.peer)
		}
		if l.silence <= c.SilentAfter+c.lingerOf(l) {
			l.hedged = false
		} else if l.steady && !l.hedged {
			silent = append(silent, l.peer)
		}
	}
	h.withdraw()
	silentMax := max(2, len(c.links)/3) // with more, the trouble is here
	if len(silent) > silentMax || c.load.patient() || c.load.full() || c.outlet.thin() || c.behind() ||
		h.allowance < 0 {
		h.awaited = nil
		return
	}
	for _, peer := range silent {
		l := c.link(peer)
		for member, via := range c.routes.Around(peer, suspect...) {
			h.add(member, via, l)
		}
		l.hedged = true
	}
	h.unblock(blocked)
}

// withdraw ends the hedges whose links are no longer silent. Most silences are one
// lost packet, so a false alarm must cost little.
func (h *hedges) withdraw() {
	for member, hedge := range h.active {
		if hedge.around != nil && !hedge.around.hedged {
			delete(h.active, member)
			h.c.routeChanged(member)
		}
	}
}

// countBatches finds out, once a second, which links are steady.
func (h *hedges) countBatches() {
	c := h.c
	if elapsed := c.now.Sub(h.countedAt); elapsed >= time.Second {
		h.countedAt, h.watching = c.now, false
		for _, l := range c.links {
			l.steady, l.batches = float64(l.batches) >= float64(c.SteadyBatches)*elapsed.Seconds(), 0
			h.watching = h.watching || l.steady
		}
	}
}

// unblock hedges the members whose edits have been awaited for too long. An edit waits for
// what it replaces (R3), its origin's later edits wait for it, and through a few busy records
// soon every origin does. But the neighbour that pushed the waiting edit has what it waits for.
func (h *hedges) unblock(blocked []Blocked) {
	c, before := h.c, h.awaited
	h.awaited = make(map[causal.Dot]time.Time, len(blocked))
	// The neighbour that is known to be furthest ahead comes first, and is kept.
	slices.SortFunc(blocked, func(a, b Blocked) int {
		return cmp.Or(cmp.Compare(b.For.Counter, a.For.Counter), cmp.Compare(a.Origin, b.Origin))
	})
	done := map[causal.MemberID]bool{c.Self: true}
	for _, b := range blocked {
		since, late := cmp.Or(before[b.For], c.now), b.For.Origin.Member()
		h.awaited[b.For] = since
		if c.now.Sub(since) >= h.tolerated(late) && c.now.Sub(h.active[late].since) >= c.BlockedAfter && !done[late] {
			done[late] = h.add(late, c.source(b.Origin.Member()), nil)
		}
	}
}

// tolerated is how long others may wait for a member's edit. A narrow tree is deeper than theirs, so some wait for that is usual.
func (h *hedges) tolerated(member causal.MemberID) time.Duration {
	const deeper = 3
	if h.c.heavy.has(member) {
		return deeper * h.c.BlockedAfter
	}
	return h.c.BlockedAfter
}

// add hedges a member at a neighbour, unless that is its source.
func (h *hedges) add(member, via causal.MemberID, around *link) bool {
	c := h.c
	if c.link(via) == nil || c.source(member) == via || c.link(via).status.Spare {
		return false
	} else if c.link(via).backlog != nil {
		return false // a member of a returning group would push all of the backlog at once
	}
	if h.active[member].via != via {
		c.routeChanged(member)
	}
	h.active[member] = hedge{via, c.now, c.now.Add(c.HedgeFor), around}
	h.noteRival(member)
	return true
}

func (h *hedges) noteRival(member causal.MemberID) {
	if source := h.c.link(h.c.source(member)); source != nil && h.active[member].around == nil {
		source.overtaken = true
	}
}

// expire ends the hedges that have run out, or have used up their share.
func (h *hedges) expire() {
	c := h.c
	for _, l := range c.links {
		l.overtaken = false
	}
	for member, hedge := range h.active {
		if c.now.After(hedge.until) || h.allowance < 0 {
			delete(h.active, member)
			c.routeChanged(member)
		} else {
			h.noteRival(member)
		}
	}
}
