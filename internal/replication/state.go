package replication

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/standing"
)

// state is what decides whether this member answers clients, takes pushes and
// relays. Gossip.mu guards it, and every change is followed by review.
type state struct {
	resync       bool // refused until a full resync lands (R11)
	joining      bool // has not caught up since it last had no links
	transferring bool
	farBehind    bool // a long replay is running, and pushes would only be dropped
	repairing    bool
	stopped      bool // the disk is full or has failed
	busy         bool
	pressed      bool      // edits are starting to queue for it
	idle         float64   // share of the cores, as of the last review of the pace
	spare        float64   // share of a core that one more repair could lately have had
	swamped      bool      // edits are arriving faster than it can deliver them
	shedding     bool      // and so it asks its neighbours to relay by others
	patientUntil time.Time // it or its neighbours are swamped, so a replay would only add load
	shedUntil    time.Time
	landed       causal.Clock // by a transfer, and not yet told to the neighbours
	landedAt     time.Time
	caughtUp     bool // has been stale in this run, and no longer is
	catchUp      *CatchUp
	noRoom       error // why the last transfer was not started, if it would not fit

	// Derived by review.
	mood    mood
	transit bool // others may take it as upstream for edits not its own
}

// review derives the mood from the state, and tells the links of any change.
func (g *Gossip) review() {
	s, disk := &g.state, g.Standing.Get()
	if s.resync = s.resync || disk.Refill || g.tracker.Condemned(); s.resync {
		g.toRepair.Send()
	}
	s.joining = s.joining || len(g.links) == 0

	var m mood
	// With no peer to resync from, a refused member's own copy is the best there is.
	ready := disk.Stale == "" && (!s.resync || len(g.links) == 0)
	if ready && !g.removed() { // or an empty disk would take this copy for a current one
		m |= moodReady
	}
	if s.resync || s.transferring || s.farBehind || s.stopped {
		m |= moodPaused
	}
	if s.busy {
		m |= moodBusy
	}
	if s.swamped {
		m |= moodSwamped
	}
	if s.shedding {
		m |= moodShedding
	}
	transit := m&moodPaused == 0 && !s.joining
	resumed := s.mood&moodPaused != 0 && m&moodPaused == 0
	for _, l := range g.links {
		if transit != s.transit || resumed {
			l.reconsider(g.routes.Reachable, resumed)
		}
		if m != s.mood {
			l.toSend.Send()
		}
	}
	s.mood, s.transit = m, transit
	g.ready.Store(ready)
}

// change alters the state.
func (g *Gossip) change(alter func(*state)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	alter(&g.state)
	g.review()
}

// Ready reports whether this member may answer clients about keys.
func (g *Gossip) Ready() bool { return g.ready.Load() }

// Distrust notes that a client has seen more of a run than this disk holds.
// Unless the node has just caught up, it stops answering until it does.
func (g *Gossip) Distrust(run causal.Origin) {
	g.change(func(s *state) {
		if run == g.Replica.Run() {
			g.noteResumed("a client")
		}
		g.Standing.Change(func(disk *standing.Standing) { disk.Lose(run) })
		if !s.caughtUp {
			g.markStale(standing.ClientSeen)
		}
	})
	g.saveStanding()
}

// noteResumed is for proof that this very process has made more than it remembers.
func (g *Gossip) noteResumed(witness string) {
	g.Replica.RenewOrigin()
	g.Logger.Error("this process was resumed from a snapshot of its memory, or has a clone; if it has taken writes since, replicas may differ",
		"witness", witness, "action", "stop any clone, and run depot verify against the other members")
}

// markStale makes this member wait for a peer's clock as it is from now on.
func (g *Gossip) markStale(why string) {
	if g.Standing.Get().Stale != "" {
		return
	}
	g.Standing.Change(func(disk *standing.Standing) { disk.Stale = why })
	for _, l := range g.links {
		l.readyClock = nil
	}
	g.Logger.Warn("this disk is older than it should be, so the node is syncing", "because", why)
}

// judgeDisk ends a wait for peers once the durable clock has caught up.
func (g *Gossip) judgeDisk(clock causal.Clock) {
	if g.Standing.Get().Stale == "" {
		return
	}
	alone := len(g.roster.Members()) == 1
	level := false
	for _, l := range g.links {
		if !clock.CoversAll(l.ahead.OfMember(g.self)) {
			return
		}
		level = level || l.readyClock != nil && clock.CoversAll(l.readyClock)
	}
	// A member that is the whole cluster has nobody to wait for, unless it has nothing.
	if (level || alone) && !g.state.resync {
		g.Standing.Change(func(disk *standing.Standing) {
			disk.Stale = ""
			// Whatever was lost of earlier runs has now been made good, so their
			// sessions must not stop this member again after a restart.
			for run := range clock.OfMember(g.self) {
				if run != g.Replica.Run() {
					disk.Lose(run)
				}
			}
		})
		g.state.caughtUp = true
		g.Logger.Info("caught up, and ready")
	}
}

// judgeJoining lets this member relay once it is level with some neighbour.
func (g *Gossip) judgeJoining(clock causal.Clock) {
	for _, l := range g.links {
		if l.firstClock != nil && !g.state.repairing && clock.CoversAll(l.firstClock) {
			g.state.joining = false
		}
	}
}

func (g *Gossip) saveStanding() {
	if err := g.Standing.Save(); err != nil {
		g.Logger.Debug("cannot save the node's standing yet", "error", err) // each round tries again
	}
}
