package edge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/node/health"
)

const (
	// statusWait bounds how long the status waits for the storage.
	statusWait = time.Second
	// behindAfter is the lag from which answers say that the edge is behind, though it is linked.
	behindAfter = 10 * time.Second
	// usualCutNotice is taken for a parent that does not say how long it may fail to notice a cut. It is that of the default round.
	usualCutNotice = 13 * time.Second
)

// Status is an edge's account of itself. It has a member's fields, so that the same tools read both. Those that do not apply are zero.
type Status struct {
	node.Status
	Edge SyncStatus `json:"edge"`
}

// SyncStatus is how an edge stands with its parent.
type SyncStatus struct {
	Parent    string   `json:"parent"`  // the member that the view is from
	Address   string   `json:"address"` // that is being pulled from, or tried
	Linked    bool     `json:"linked"`
	Comparing bool     `json:"comparing"`
	Staged    uint64   `json:"staged"` // changes that the comparison has brought
	Failure   string   `json:"failure,omitempty"`
	Prefixes  []string `json:"prefixes"`
	// LagSeconds is how far the view may be behind the members.
	LagSeconds float64 `json:"lag_seconds"`
	// Outbox counts the operations that are kept, and Pending those of them that the view does not have yet.
	Outbox               uint64  `json:"outbox"`
	Pending              uint64  `json:"pending"`
	OldestPendingSeconds float64 `json:"oldest_pending_seconds"`
	Waiting              []Wait  `json:"waiting"`
}

// A Wait is why a stream's pending operations have not been made.
type Wait struct {
	Home    string `json:"home"`
	Pending uint64 `json:"pending"`
	Reason  string `json:"reason"`
}

// lag returns how far the view may be behind. While commits are coming, that is what the last one said.
func (e *Edge) lag(st *state, link linkState) time.Duration {
	switch {
	case st.cursor.current.IsZero():
		return time.Since(e.started)
	case link.following && time.Since(st.cursor.current) < link.lag+behindAfter:
		return link.lag
	}
	return max(time.Since(st.cursor.current), 0)
}

// Behind reports whether this edge is cut off or catching up, and for how long it has been.
func (e *Edge) Behind() (time.Duration, bool) {
	link := e.link.state()
	lag := e.lag(e.state.Load(), link)
	return lag, !link.following || lag >= behindAfter
}

func (e *Edge) syncStatus() SyncStatus {
	st, link := e.state.Load(), e.link.state()
	s := SyncStatus{
		Address: link.address, Linked: link.parent != 0, Comparing: link.comparing, Staged: link.staged, Failure: link.failure,
		Prefixes: e.grant.Load().prefixes, LagSeconds: e.lag(st, link).Seconds(), OldestPendingSeconds: e.oldestPending().Seconds(), Waiting: []Wait{},
	}
	if st.Parent != 0 {
		s.Parent = st.memberName(st.Parent)
	}
	e.pusher.mu.Lock()
	defer e.pusher.mu.Unlock()
	spare := st.sparesWith(nil)
	for _, id := range slices.Sorted(maps.Keys(st.outbox)) {
		stream := st.outbox[id]
		s.Outbox, s.Pending = s.Outbox+stream.last-max(stream.released, spare[id]), s.Pending+stream.last-stream.made
		if at := e.pusher.deliveries[id].stuckAt; !at.IsZero() && stream.made < stream.last { // the wall clock may have been set back
			s.OldestPendingSeconds = max(s.OldestPendingSeconds, time.Since(at).Seconds())
		}
		if reason := e.pusher.deliveries[id].waiting; reason != "" && stream.made < stream.last {
			s.Waiting = append(s.Waiting, Wait{st.memberName(stream.home), stream.last - stream.made, reason})
		}
	}
	return s
}

// peek calls read between two commits, unless the storage is stuck. The status must answer in every state.
func (e *Edge) peek(read func()) {
	ctx, cancel := context.WithTimeout(e.ctx, statusWait)
	defer cancel()
	_ = e.db.View(ctx, func() error {
		read()
		return nil
	})
}

// oldestPending returns the age of the oldest pending operation, or zero.
func (e *Edge) oldestPending() (age time.Duration) {
	e.peek(func() {
		for id, s := range e.state.Load().outbox {
			if op, err := readOperation(e.db.Tree, causal.Dot{Origin: id, Counter: s.made + 1}); err == nil {
				age = max(age, e.opts.WallClock().Sub(time.UnixMilli(op.time)))
			}
		}
	})
	return age
}

// Status returns the edge's state.
func (e *Edge) Status() Status {
	st, sync, census := e.state.Load(), e.syncStatus(), e.census.Load()
	usage, _ := e.opts.FS.GetDiskUsage(e.opts.Dir)
	s := node.Status{
		Name: e.opts.Name, State: "syncing", Version: e.opts.Version, Format: node.FormatStatus{InUse: format.Current, Newest: format.Current},
		UptimeSeconds: time.Since(e.started).Seconds(), Members: len(st.Members),

		EditsWritten: e.written.Load(), EditsDelivered: e.delivered.Load(), PropagationLagSeconds: sync.LagSeconds,
		UnsentEdits: sync.Pending, UnsharedEdits: sync.Pending, UnsentSeconds: sync.OldestPendingSeconds,
		PeerBytesSent: e.link.sent.Load(), PeerBytesReceived: e.link.received.Load(),

		LogBytes: e.db.LogBytes(), StoreBytes: e.db.Tree.Size(), UnflushedBytes: e.db.Tree.Unflushed(), DiskFreeBytes: usage.AvailBytes,
		Conflicts: census.conflicts, SiblingLimits: node.SiblingLimits{Count: e.opts.MaxSiblings, Bytes: kv.SiblingBytesMax(e.opts.Memory)},

		Conditions: judge(facts{
			sync: sync, failure: e.db.Failure(), diskFull: e.full(), retriesInDoubt: st.retriesInDoubt(),
			stale: st.Stale, orphans: st.OrphanedAt > 0,
			filling:       st.unready() != nil || !slices.Equal(meet(sync.Prefixes, st.Installed), sync.Prefixes),
			outboxDamaged: st.DamagedAt > 0, viewHoles: len(viewTable.holes(e.db.Tree)),
		}),
	}
	if _, wrong := e.link.calendar.Correct(e.opts.WallClock()); wrong {
		s.Conditions = append(s.Conditions, health.ClockWrong)
	}
	if e.opts.Expiry != nil {
		if c := health.EdgeCertificate(e.opts.Expiry(), e.opts.WallClock()); c != nil {
			s.Conditions = append(s.Conditions, *c)
		}
	}
	s.Damage.Found, s.Damage.Ranges = e.damageFound.Load(), len(e.db.Tree.Holes())
	e.peek(func() { s.ClockDigest, s.EditsTotal = e.clock.Digest(), e.clock.Total() })
	if st.unready() == nil {
		s.State = "ready"
	}
	if sync.Linked {
		s.Neighbours = 1
	}
	if census.position == 0 || st.changedAt > census.position {
		s.ConflictsLagSeconds = time.Since(census.began).Seconds()
	}
	return Status{s, sync}
}

// StatusDocument returns the answer to /v1/status.
func (e *Edge) StatusDocument() any {
	status, age := e.Status(), time.Since(e.started)
	if current := e.state.Load().cursor.current; !current.IsZero() {
		age = max(time.Since(current), 0)
	}
	status.InTouchSeconds = (age + cmp.Or(time.Duration(e.link.cutNotice.Load())*time.Millisecond, usualCutNotice)).Seconds()
	return status
}

// Members returns the edge and its parent, which are the only sites whose state it knows.
func (e *Edge) Members() []node.MemberStatus {
	st, link := e.state.Load(), e.link.state()
	self := node.MemberStatus{Name: e.opts.Name, State: "current", Self: true, Version: e.opts.Version}
	lag, behind := e.Behind()
	if behind {
		self.State = "behind"
	}
	if st.Parent == 0 {
		return []node.MemberStatus{self}
	}
	parent := node.MemberStatus{Name: st.memberName(st.Parent), ID: st.Parent, Address: st.Address, State: "away", UnreachableSeconds: lag.Seconds()}
	if link.parent == st.Parent {
		parent.State, parent.Neighbour, parent.Hops, parent.UnreachableSeconds = "current", true, 1, 0
	}
	return []node.MemberStatus{self, parent}
}
