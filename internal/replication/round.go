package replication

import (
	"maps"
	"runtime"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// lastRound is what the last round found. Gossip.mu guards it.
type lastRound struct {
	clock          causal.Clock // durable
	rostered       causal.Clock // as much of that as the roster reflected; only the rounds' goroutine uses it
	raised         causal.Clock // the entries by which the watermark can rise
	stable         uint64       // edits under the watermark
	watermarkMoved time.Time
	levelAt        time.Time // when this member was last seen to be neither cut off nor catching up
	lag            time.Duration
	generation     uint64 // of every call that is open
}

// keepTicking gives the core its ticks, until Close.
func (g *Gossip) keepTicking() {
	silence := func(peer causal.MemberID) time.Duration { return g.links[peer].conn.Silence() }
	unread := func(peer causal.MemberID) time.Duration { return g.links[peer].conn.Unread() }
	traffic := func(peer causal.MemberID) protocol.Traffic {
		conn := g.links[peer].conn
		bytes := conn.Traffic()
		return protocol.Traffic{Sent: bytes.Sent.Load(), Received: bytes.Received.Load(), Waited: conn.Waited()}
	}
	for next := time.Now(); signal.Sleep(g.ctx, time.Until(next)); {
		tick := protocol.Tick{Silence: silence, Unread: unread, Traffic: traffic}
		for _, w := range g.Replica.Waits() {
			tick.Blocked = append(tick.Blocked, protocol.Blocked(w))
		}
		g.change(func() {
			for peer, l := range g.links {
				if l.conn.Crawling() {
					tick.Crawling = append(tick.Crawling, peer)
				}
			}
			g.core.Step(time.Now(), tick)
			next = g.core.NextTick()
			g.beat.asked.Store(int64(g.core.AskedLinger()))
			g.noteBacklog()
		})
		if beat := g.beat.next(next); !beat.IsZero() {
			next = beat
		}
	}
}

// keepRounds runs a round in each interval, and sooner when there is news to tell, until Close.
func (g *Gossip) keepRounds() {
	spare, reviewed := 1.0, time.Now()
	for due := time.Now().Add(g.Round); ; {
		const reviewMin = time.Second / 2 // the kernel counts in hundredths of a second
		if since := time.Since(reviewed); since >= reviewMin {
			spare, reviewed = g.reviewBudget(since), time.Now()
		}
		if err := g.round(spare); err != nil {
			g.step(protocol.Halt{})
		}
		noteRevoked(g, nil)
		g.noteTime()
		g.saveNodeState()
		if !g.toTell.Await(g.ctx, time.Until(due)) {
			return
		}
		if late := time.Since(due); late >= 0 {
			g.Counters.Rounds.Add(1)
			due = due.Add(late.Truncate(g.Round) + g.Round) // missed rounds are not made up
		}
	}
}

// reviewBudget fits background tasks into what live work leaves of the cores.
func (g *Gossip) reviewBudget(since time.Duration) (spare float64) {
	idle := 1.0
	if g.Idle != nil {
		idle = g.Idle()
	}
	return g.Budget.Review(idle, since)
}

// round gives the core the durable clock, and raises the watermark.
func (g *Gossip) round(spare float64) error {
	g.mu.Lock()
	echoes := g.tracker.Echoes() // first, since they say that the clock is later than those polls
	g.mu.Unlock()
	undelivered, putBack := g.SetAside()
	coming := g.receiver.Staged()
	coming.Join(putBack)
	clock := g.Replica.SyncedClock(g.ctx, true)
	if coming = g.Replica.Origins().With(clock).Lacking(coming); len(coming) > 0 { // which a slow disk may have delivered, and not synced
		coming.Join(undelivered.Edits)
		undelivered = stability.Undelivered{Edits: coming}
	}
	lost := g.Replica.Membership().RosterLost() // before it is read, since only a start makes it so
	roster, rostered := g.rosterAt(clock)
	claim := rostered.Clone()
	if lost {
		clear(claim)
	}
	g.receiver.Review(g.ctx, deltaHost{g}.ahead())
	sending := g.sender.Review(deltaHost{g}.asker)
	proven := clock.Clone()
	g.Replica.Log().LeaveOutUnproven(proven) // which are offered, since they may have been acknowledged, but not vouched for
	claim.Meet(proven)
	round := stability.Round{
		Wall: g.WallClock(), Clock: clock, Rostered: rostered, Claim: g.sender.Limit(claim), Watermark: g.Replica.Watermark(),
		Release: g.Release, Raised: g.Replica.Format().Level() == format.Current, NewNonce: newNonce, Unproven: !proven.CoversAll(clock),
		RetiredEdits: g.Replica.Origins().Total(clock) - clock.Total(), Undelivered: undelivered,
		Waiting: !g.Ready(), Stopped: g.Replica.FullForEdits() || g.Replica.AwaitsRoom() || g.Replica.Failure() != nil,
		Damaged:   g.Replica.Damage().Any(), // after the clock, whose edits it may have lost
		Departing: g.departing(), Transferred: g.receiver.Transferred(),
	}
	round.Echoes = g.NodeState.Durable().Debuts.Testify(echoes, round.Stopped)
	if g.Replica.Log().HoldsBack() {
		round.Held = g.Replica.Clock()
	}
	var members, links int
	g.change(func() {
		g.setRoster(roster)
		members, links = g.core.Members(), len(g.links)
		g.reviewGeneration()
		round.Founding = g.NodeState.Get().Stale == nodestate.Founding
		round.Debut = g.NodeState.Get().Stale != "" && slices.Contains(roster.Joined(), g.self)
		g.core.Step(time.Now(), protocol.Round{Round: round, Spare: spare, Sending: sending, Received: g.Endpoint.Traffic.Received.Load()})
		if memory := g.tracker.Memory(); !memory.Equal(g.NodeState.Get().Stability) {
			g.logExpiries(g.NodeState.Get().Stability)
			g.NodeState.Change(func(s *nodestate.State) { s.Stability = memory })
			g.tellLeftBehind()
		}
		g.beat.review(time.Now(), g.core.Linger(), runtime.GOMAXPROCS(0))
		g.tracker.Copies().NoteReach(reach(g.core))
		g.Replica.Unsent().Sent(g.unsent().Left)
		r := &g.rounds
		if round.Watermark.CoversAll(clock) || r.clock != nil && round.Watermark.Total()+round.RetiredEdits > r.stable {
			r.watermarkMoved = time.Now()
		}
		r.clock, r.stable, r.lag = clock, round.Watermark.Total()+round.RetiredEdits, time.Duration(g.lag.Swap(0))*time.Millisecond
		g.countDoubt()
		if g.NodeState.Get().Stale != "" {
			g.ages.noteGains(clock)
		}
		g.judgeDisk(rostered)
		g.judgeLevel()
		g.lateness.Store(new(g.core.Lateness()))
	})
	g.codebooks.Review(time.Now(), members, links)
	return g.Replica.RaiseWatermark(g.ctx, g.rounds.raised) // which only this goroutine's Step sets
}

// rosterAt returns the roster, and how much of a clock it is known to reflect. It is read after the clock, so that no
// report is counted before whom it admitted. If the disk cannot give it in time, that is only as much as it reflected before.
func (g *Gossip) rosterAt(clock causal.Clock) (*roster.Roster, causal.Clock) {
	ctx, cancel := g.Replica.Volume().Patience(g.ctx, g.Round)
	defer cancel()
	rostered := clock
	if _, err := g.Replica.Membership().CurrentRoster(ctx); err != nil {
		rostered = g.Replica.Membership().ReadAfter().Clone()
		rostered.Join(g.rounds.rostered)
		rostered.Meet(clock)
		hangUpOnBanned(g)
	}
	g.rounds.rostered = rostered
	return g.Replica.Roster(), rostered
}

// hangUpOnBanned does not wait for the roster to show a forced removal, which on a disk that hangs or has failed it never may.
func hangUpOnBanned(g *Gossip) {
	g.mu.Lock()
	conns := slices.Collect(maps.Keys(g.conns))
	g.mu.Unlock()
	for _, conn := range conns {
		hangUpIfBanned(g, conn)
	}
}

func hangUpIfBanned(g *Gossip, conn *transport.Conn) {
	if g.Replica.Membership().Awaits(roster.Fact{Removed: conn.Peer}) {
		conn.Close()
	}
}

// logExpiries names the members that have expired since some memory, before the watermark passes them. It needs mu.
func (g *Gossip) logExpiries(before stability.Memory) {
	for _, id := range g.tracker.Expired() {
		if !before.Members[id].Expired {
			g.Logger.Debug("no longer waiting for a member", "expired", g.roster.Name(id))
		}
	}
}

// tellLeftBehind has the replica's contexts show whom the watermark no longer waits for. It needs mu.
func (g *Gossip) tellLeftBehind() {
	var left []causal.LeftBehind
	memory := g.NodeState.Get().Stability
	for _, m := range g.roster.All() {
		if g.roster.Forced(m.ID) || memory.Members[m.ID].Expired { // one that has drained takes no write
			left = append(left, causal.LeftBehind{Member: m.ID})
		}
	}
	g.Replica.SetLeftBehind(left)
}

// setRoster tells the core of a new roster, and hangs up on those who have been removed. It needs mu.
func (g *Gossip) setRoster(r *roster.Roster) {
	if r == g.roster {
		return
	}
	var ids protocol.Members
	for _, m := range r.Members() {
		ids = append(ids, m.ID)
	}
	if g.roster != nil && r.RemovesStranger(g.roster) { // the tracker never knew of it, and it may have handed edits to any other
		g.tracker.OpenPoll()
	}
	g.roster = r
	g.Endpoint.SetUnwelcome(r.Removed)
	g.tellLeftBehind()
	g.core.Step(time.Now(), ids)
	g.keepHashes(ids)
	g.tracker.Copies().SetAdmissions(g.Replica.Membership().Admissions())
	for conn := range g.conns {
		if r.Removed(conn.Peer) {
			conn.Close()
		}
	}
}
