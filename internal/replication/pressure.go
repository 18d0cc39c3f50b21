package replication

import (
	"time"

	"depotledger.example/depot/internal/replication/transport"
)

const (
	// troubleMin keeps a short round from making every hiccup look like trouble.
	troubleMin = 400 * time.Millisecond
	// pressedDelay on most links is the first sign that this member is behind.
	pressedDelay = 60 * time.Millisecond
	// calmRounds is how long trouble is remembered, so that routes do not flap.
	calmRounds = 10
	// ownEditsHeavy in a second take about a third of a core.
	ownEditsHeavy = 3000
	// With less than idleMin of its cores idle a member is saturated. It takes up
	// relaying again only when idleToRelay is.
	idleMin, idleToRelay = 0.05, 0.15
	// patientRounds is how long after overload a lag is still put down to it.
	patientRounds = 3

	// frameEdits is how many edits make a frame worth its fixed cost.
	frameEdits           = 56
	lingerMin, lingerMax = 5 * time.Millisecond, 50 * time.Millisecond
	// These cap the linger in a small cluster, whose members have
	// little to relay for each other.
	lingerBase, lingerPerMember = 12 * time.Millisecond, time.Millisecond / 10
)

func (s *state) saturated() bool { return s.idle < idleMin }

// A queueDelay measures how long a link's frames wait in buffers. The two ends'
// clocks need not agree: it compares each frame's trip with the quickest.
type queueDelay struct {
	known        bool
	quickest, at time.Duration
	latest       time.Duration
	slowUntil    time.Time
}

func (q *queueDelay) note(now, sentAt time.Duration) {
	const drift = 500 // clocks may run apart by one part in this many
	trip := now - sentAt
	if q.quickest += (now - q.at) / drift; !q.known || trip < q.quickest {
		q.quickest = trip
	}
	q.known, q.at, q.latest = true, now, trip-q.quickest
}

// judgeLinks steers edits around trouble. One late link is slow, or dead, and is
// shunned. If most are late, it is this member that cannot keep up: it then
// repairs nothing, and sheds its relaying unless its neighbours are no better off.
func (g *Gossip) judgeLinks() {
	now, late, lagging, swampedPeers := time.Now(), 0, 0, 0
	s := &g.state
	for _, l := range g.links {
		if l.queue.latest > max(g.Round/4, troubleMin/2) {
			late++
		}
		if l.queue.latest > pressedDelay {
			lagging++
		}
		if l.mood&moodSwamped != 0 {
			swampedPeers++
		}
	}
	s.swamped = late > 1 && late > len(g.links)/2
	s.pressed = lagging > len(g.links)/2
	crowded := swampedPeers > len(g.links)/4
	for _, l := range g.links {
		l.quiet = l.conn.Silence() > max(5*g.promise(l.mood)/2, troubleMin)
		if l.queue.latest > max(g.Round, troubleMin) && !s.swamped && !crowded {
			l.queue.slowUntil = now.Add(calmRounds * g.Round)
		}
		g.lengthen(l)
	}
	if s.swamped || crowded {
		s.patientUntil = now.Add(patientRounds * g.Round)
	}
	g.judgeShedding(crowded)
	g.review()
}

// lengthen makes a link's routes look longer while it is in trouble or on trial.
func (g *Gossip) lengthen(l *link) {
	var hops, least int
	if l.quiet || time.Now().Before(l.queue.slowUntil) {
		hops = transport.Detour
	}
	if g.bridge(l) && !l.olderThan(trialRounds*g.Round) {
		least = bridgeHops
	}
	g.routes.Lengthen(l.peer, hops, least)
}

// judgeShedding decides whether this member asks its neighbours to relay by
// others. See journal/slow-machines.md.
func (g *Gossip) judgeShedding(crowded bool) {
	s, now, shedders := &g.state, time.Now(), 0
	for _, l := range g.links {
		if l.mood&moodShedding != 0 {
			shedders++
		}
	}
	// A member with that many clients has better things to do than relay, however it copes.
	heavy := float64(g.rounds.ownEdits) > ownEditsHeavy*g.Round.Seconds()
	// What a full core sheds goes to the neighbours, so most of them must still be taking it.
	full := s.saturated() && shedders <= len(g.links)/3 || s.shedding && s.idle < idleToRelay && shedders <= len(g.links)/2
	if heavy || (s.swamped || full) && !crowded {
		s.shedUntil = now.Add(calmRounds * g.Round)
	}
	if shedding := now.Before(s.shedUntil); shedding != s.shedding {
		s.shedding = shedding
		for _, l := range g.links {
			l.reconsider(g.routes.Reachable, false)
		}
	}
}

// chooseLinger trades latency for CPU, given the edits of the last round: see
// journal/linger-and-neighbours.md.
func (g *Gossip) chooseLinger(edits uint64) {
	if g.Linger > 0 {
		g.ticks.linger.Store(int64(g.Linger))
		return
	}
	toFill := g.Round * frameEdits * time.Duration(len(g.links)) / time.Duration(edits+1)
	longest := min(lingerBase+lingerPerMember*time.Duration(len(g.roster.Members())), lingerMax)
	g.ticks.linger.Store(int64(min(max(min(toFill, longest), lingerMin), g.Round/4)))
}
