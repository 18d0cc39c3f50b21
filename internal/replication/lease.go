package replication

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

const (
	// sendingMax bounds the passes over the store that run at once.
	sendingMax = 2
	// leasesMax bounds the snapshots kept, since each pins old tables on the disk.
	leasesMax = 8
	// leaseRounds is how long a snapshot waits for its asker to come back.
	leaseRounds = 5 * stalledRoundsMax
	// graceRounds is how long the asker's new report needs to land and spread.
	graceRounds = 15
)

// A lease is a snapshot kept for one asker. Until it ends this member reports
// no more than the snapshot's clock, so that the asker is not trimmed past.
type lease struct {
	snapshot string
	resync   bool
	clock    causal.Clock
	ends     time.Time
	// While the snapshot is being sent, stop ends that and stopped says it has.
	stop    context.CancelFunc
	stopped chan struct{}
	// wanted is when the asker may last have been receiving it.
	wanted time.Time
}

// A lender keeps the leases, one for each asker at most.
type lender struct {
	mu     sync.Mutex
	leases map[causal.MemberID]*lease
}

// recover takes up the leases of the last run.
func (ld *lender) recover(g *Gossip) {
	ld.leases = map[causal.MemberID]*lease{}
	for _, name := range g.Replica.Snapshots() {
		prefix, _, _ := strings.Cut(name, "-")
		asker, err := strconv.ParseUint(prefix, 10, 32)
		var snapshot *replica.Snapshot
		if err == nil && ld.leases[causal.MemberID(asker)] == nil {
			snapshot, _ = g.Replica.OpenSnapshot(name)
		}
		if snapshot == nil {
			_ = g.Replica.DropSnapshot(name) // or the next start does
			continue
		}
		ld.leases[causal.MemberID(asker)] = &lease{snapshot: name, clock: snapshot.Clock, ends: time.Now().Add(g.leaseTime())}
		_ = snapshot.Close()
	}
}

// leaseTime stays well short of the retention, which it holds trimming for.
func (g *Gossip) leaseTime() time.Duration {
	return max(min(leaseRounds*g.Round, g.Retention/2), graceRounds*g.Round)
}

// limit returns what this member may report of its clock.
func (ld *lender) limit(clock causal.Clock) causal.Clock {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	if len(ld.leases) > 0 {
		clock = clock.Clone()
	}
	for _, l := range ld.leases {
		clock.Meet(l.clock)
	}
	return clock
}

// expire ends the leases whose time is up, and shortens those whose askers have
// caught up some other way. It hangs up on an asker that has stopped receiving:
// if that one lost power, a write to it could otherwise block for many rounds.
func (ld *lender) expire(g *Gossip) {
	var ended []string
	ld.mu.Lock()
	for asker, l := range ld.leases {
		g.mu.Lock()
		caughtUp := g.tracker.View(asker).Delivered >= l.clock.Total() || g.roster.Removed(asker)
		done := g.saysNoTransfer(asker)
		g.mu.Unlock()
		if !done {
			l.wanted = time.Now()
		} else if l.stop != nil && time.Since(l.wanted) > g.Endpoint.Timeout { // since a mood takes time to arrive
			l.stop()
		}
		if soon := time.Now().Add(graceRounds * g.Round); caughtUp && soon.Before(l.ends) {
			l.ends = soon
		}
		if l.stop == nil && time.Now().After(l.ends) {
			ended = append(ended, l.snapshot)
			delete(ld.leases, asker)
		}
	}
	ld.mu.Unlock()
	for _, name := range ended {
		g.dropSnapshot(name)
	}
}

// saysNoTransfer reports whether a live link shows that peer has no stage.
func (g *Gossip) saysNoTransfer(peer causal.MemberID) bool {
	l := g.links[peer]
	return l != nil && l.firstClock != nil && !l.quiet && l.mood&moodPaused == 0
}

// dropSnapshot does not wait, since removing a large one takes many rounds.
func (g *Gossip) dropSnapshot(name string) {
	if name != "" {
		g.workers.Go(func() { _ = g.Replica.DropSnapshot(name) }) // or the next start does
	}
}

// begin gives an asker its lease for one connection: the one it names, or a new one.
func (ld *lender) begin(g *Gossip, asker causal.MemberID, snapshot string, resync bool, stop context.CancelFunc) (l *lease, replaced string, no refusal) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	for l = ld.leases[asker]; l != nil && l.stop != nil; l = ld.leases[asker] {
		l.stop() // the asker has given up on that connection
		stopped := l.stopped
		ld.mu.Unlock()
		<-stopped
		ld.mu.Lock()
	}
	sending, kept, resyncing := 0, 0, false
	for _, other := range ld.leases {
		if other.stop != nil {
			sending, resyncing = sending+1, resyncing || other.resync
		}
		if other.snapshot != "" && other != l {
			kept++
		}
	}
	switch {
	case snapshot != "" && (l == nil || l.snapshot != snapshot):
		return nil, "", refusedGone
	case snapshot == "" && (sending >= sendingMax || kept >= leasesMax):
		return nil, "", refusedBusy
	case snapshot == "" && resync && resyncing:
		// Sharing the link would end neither sooner, and one that waits can take any sender that comes free.
		return nil, "", refusedBusy
	case snapshot == "":
		if l != nil {
			replaced = l.snapshot
		}
		// The snapshot will cover this clock, and no report may pass it meanwhile.
		l = &lease{snapshot: fmt.Sprintf("%d-%s", asker, rand.Text()), resync: resync, clock: g.Replica.Clock()}
		ld.leases[asker] = l
	}
	l.stop, l.stopped, l.wanted = stop, make(chan struct{}), time.Now()
	return l, replaced, ""
}

// end notes that a connection is over. The snapshot is kept only if the asker
// may come back for more of it.
func (ld *lender) end(g *Gossip, l *lease, lasts time.Duration, keep bool) {
	if !keep {
		g.dropSnapshot(l.snapshot)
	}
	ld.mu.Lock()
	defer ld.mu.Unlock()
	if !keep {
		l.snapshot = ""
	}
	l.stop, l.ends = nil, time.Now().Add(lasts)
	close(l.stopped)
}
