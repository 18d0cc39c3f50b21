package replication

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// state is what decides whether this member answers clients, takes pushes and
// relays. Gossip.mu guards it, and every change is followed by review.
type state struct {
	resync       bool // the standing says that it needs a full resync (R11)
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
	blank        bool              // it started with no edits at all
	unvouched    []causal.MemberID // whose reports it waits for
	noRoom       error             // why the last transfer was not started, if it would not fit

	// Derived by review.
	mood    mood
	transit bool // others may take it as upstream for edits not its own
}

// review derives the mood from the state, and tells the links of any change.
func (g *Gossip) review() {
	if g.tracker.Condemned() {
		g.refuse(nil)
	}
	s, disk := &g.state, g.Standing.Get()
	if s.resync = disk.NeedsResync(); s.resync {
		g.toRepair.Send()
	}
	s.joining = s.joining || len(g.links) == 0

	var m mood
	ready := disk.Whole()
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
	g.Greeting.Review(disk)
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

// noteResumed is for proof that this very process has made more than it remembers.
func (g *Gossip) noteResumed(witness string) {
	g.Replica.RenewOrigin()
	g.Logger.Error("this process was resumed from a snapshot of its memory, or has a clone; if it has taken writes since, replicas may differ",
		"witness", witness, "action", "stop any clone, and run depot verify against the other members")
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
