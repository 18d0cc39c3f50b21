package delta

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/wire"
)

const (
	// sendingMax bounds the passes over the store that run at once.
	sendingMax = 2
	// leasesMax bounds the snapshots kept, since each pins old tables on the disk.
	leasesMax = 8
	// leaseRounds is how long a snapshot waits for its asker to come back.
	leaseRounds = 5 * stalledRoundsMax
	// graceRounds is how long the asker's new report needs to spread.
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
	// passed says that every part has been sent on that connection, which only waits for the asker's install.
	passed bool
	// wanted is when the asker may last have been receiving it.
	wanted time.Time
}

// A Sender serves state deltas. It keeps the leases, one for each asker at most.
type Sender struct {
	Options
	mu     sync.Mutex
	leases map[causal.MemberID]*lease
}

// An Asker is what is known of a member that has a lease, or wants one.
type Asker struct {
	// Has reports whether its last report shows all of some edits. Their number would not, since it may have many others.
	Has              func(causal.Clock) bool
	Expired, Removed bool
	NoIncoming       bool // a live link shows that it has no incoming delta
	Elsewhere        bool // or that its incoming delta is another sender's
}

// NewSender takes up the leases of the last incarnation.
func NewSender(opts Options) *Sender {
	s := &Sender{Options: opts, leases: map[causal.MemberID]*lease{}}
	for _, name := range s.Replica.Transfers().Snapshots() {
		prefix, _, _ := strings.Cut(name, "-")
		asker, err := strconv.ParseUint(prefix, 10, 32)
		var snapshot *replica.Snapshot
		if err == nil && s.leases[causal.MemberID(asker)] == nil {
			snapshot, _ = s.Replica.Transfers().OpenSnapshot(name)
		}
		if snapshot == nil {
			_ = s.Replica.Transfers().DropSnapshot(name) // or the next start does
			continue
		}
		s.leases[causal.MemberID(asker)] = &lease{snapshot: name, clock: snapshot.Clock, ends: time.Now().Add(s.leaseTime())}
		_ = snapshot.Close()
	}
	return s
}

// leaseTime stays well short of the retention, which it holds trimming for.
func (s *Sender) leaseTime() time.Duration {
	return max(min(leaseRounds*s.Round, s.Retention/2), graceRounds*s.Round)
}

// Limit returns what this member may report of its clock.
func (s *Sender) Limit(clock causal.Clock) causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.leases) > 0 {
		clock = clock.Clone()
	}
	for _, l := range s.leases {
		clock.Meet(l.clock)
	}
	return clock
}

// Askers returns the members for which this one is holding back trimming.
func (s *Sender) Askers() []causal.MemberID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.leases))
}

// Review is due each round. It ends the leases whose time is up, and shortens those whose askers have
// caught up some other way. It hangs up on an asker that has stopped receiving:
// if that one lost power, a write to it could otherwise block for many rounds. It frees a snapshot that its asker will not resume.
// It returns how many state deltas are being sent.
func (s *Sender) Review(describe func(causal.MemberID) Asker) (sending int) {
	var ended []string
	s.mu.Lock()
	for asker, l := range s.leases {
		a := describe(asker)
		caughtUp := a.Removed || a.Has(l.clock)
		if l.stop != nil {
			sending++
		}
		switch {
		case !a.NoIncoming && !a.Elsewhere:
			l.wanted = time.Now()
		case time.Since(l.wanted) <= s.Timeout: // its status takes time to arrive
		case l.stop != nil:
			l.stop()
		case a.Elsewhere:
			l.ends = time.Time{}
		default: // it may have installed this one, so the lease lasts until its report shows that
			ended, l.snapshot = append(ended, l.snapshot), ""
		}
		if soon := time.Now().Add(graceRounds * s.Round); caughtUp && soon.Before(l.ends) {
			l.ends = soon
		}
		if l.stop == nil && time.Now().After(l.ends) {
			ended = append(ended, l.snapshot)
			delete(s.leases, asker)
		}
	}
	s.mu.Unlock()
	for _, name := range ended {
		s.dropSnapshot(name)
	}
	return sending
}

// dropSnapshot does not wait, since removing a large one takes many rounds.
func (s *Sender) dropSnapshot(name string) {
	if name != "" {
		s.Go(func() { _ = s.Replica.Transfers().DropSnapshot(name) }) // or the next start does
	}
}

// begin gives an asker its lease for one connection: the one it names, or a new one.
func (s *Sender) begin(asker causal.MemberID, snapshot string, resync bool, stop context.CancelFunc) (l *lease, replaced string, no wire.Refusal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l = s.leases[asker]; l != nil && l.stop != nil; l = s.leases[asker] {
		l.stop() // the asker has given up on that connection
		stopped := l.stopped
		s.mu.Unlock()
		<-stopped
		s.mu.Lock()
	}
	sending, kept, resyncing := 0, 0, false
	for _, other := range s.leases {
		if other.stop != nil && !other.passed {
			sending, resyncing = sending+1, resyncing || other.resync
		}
		if other.snapshot != "" && other != l {
			kept++
		}
	}
	switch {
	case snapshot != "" && (l == nil || l.snapshot != snapshot):
		return nil, "", wire.RefusedGone
	case snapshot == "" && (sending >= sendingMax || kept >= leasesMax):
		return nil, "", wire.RefusedBusy
	case snapshot == "" && resync && resyncing:
		// Sharing the link would end neither sooner, and one that waits can take any sender that comes free.
		return nil, "", wire.RefusedBusy
	case snapshot == "":
		if l != nil {
			replaced = l.snapshot
		}
		// The snapshot will cover this clock, and no report may pass it meanwhile.
		l = &lease{snapshot: fmt.Sprintf("%d-%s", asker, rand.Text()), resync: resync, clock: s.Replica.Clock()}
		s.leases[asker] = l
	}
	l.stop, l.stopped, l.passed, l.wanted = stop, make(chan struct{}), false, time.Now()
	return l, replaced, ""
}

// endPass makes room for another asker.
func (s *Sender) endPass(l *lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.passed = true
}

// end notes that a connection is over. The snapshot is kept only if the asker
// may come back for more of it.
func (s *Sender) end(l *lease, lasts time.Duration, keep bool) {
	if !keep {
		s.dropSnapshot(l.snapshot)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !keep {
		l.snapshot = ""
	}
	l.stop, l.ends = nil, time.Now().Add(lasts)
	close(l.stopped)
}
