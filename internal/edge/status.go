package edge

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/node/health"
)

const (
	// behindAfter is the lag from which answers say that the edge is behind, though it is linked.
	behindAfter = 10 * time.Second
	// usualCutNotice is how long a parent may fail to notice a cut, until it has said. It is that of the default round.
	usualCutNotice = 13 * time.Second
)

// Status is an edge's account of itself. Counts are since this start. The API gives it the form of a member's.
type Status struct {
	Name, Version string
	Ready         bool
	Uptime        time.Duration
	Members       int
	Edge          SyncStatus
	// ParentID and ParentAddress are those of the member that the view is from. Following says that it is answering.
	ParentID      causal.MemberID
	ParentAddress string
	Following     bool
	// InTouch is how long ago the edge is known to have had all that the members had.
	InTouch time.Duration

	ClockDigest                              string
	EditsTotal, EditsWritten, EditsDelivered uint64
	BytesSent, BytesReceived                 uint64

	LogBytes, StoreBytes, UnflushedBytes int64
	DiskFreeBytes                        uint64
	Damage                               struct {
		Found  uint64
		Ranges int // that cannot be read now
	}

	Files files.Status

	Conflicts       int64
	ConflictsLag    time.Duration
	SiblingsMax     int
	SiblingBytesMax int64
	Conditions      []health.Condition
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
func (e *Edge) lag(st *local.State, pull link.State) time.Duration {
	switch {
	case st.Cursor.Current.IsZero():
		return time.Since(e.started)
	case pull.Following && time.Since(st.Cursor.Current) < pull.Lag+behindAfter:
		return pull.Lag
	}
	return max(time.Since(st.Cursor.Current), 0)
}

// Behind reports whether this edge is cut off or catching up, and for how long it has been.
func (e *Edge) Behind() (time.Duration, bool) {
	pull := e.link.State()
	lag := e.lag(e.store.State(), pull)
	return lag, !pull.Following || lag >= behindAfter
}

// Ready reports whether the edge has a view to answer from.
func (e *Edge) Ready() bool { return e.store.State().Unready() == nil }

func (e *Edge) syncStatus() SyncStatus {
	st, pull := e.store.State(), e.link.State()
	s := SyncStatus{
		Address: pull.Address, Linked: pull.Parent != 0, Comparing: pull.Comparing, Staged: pull.Staged,
		Failure:  pull.Failure,
		Prefixes: e.store.Grant().Prefixes, LagSeconds: e.lag(st, pull).Seconds(), Waiting: []Wait{},
	}
	if st.Parent != 0 {
		s.Parent = st.MemberName(st.Parent)
	}
	oldest, unsettled := e.oldestPending(), st.Outbox.Unsettled()
	for _, id := range unsettled.IDs() {
		stream := unsettled[id]
		pending := stream.Last - stream.Made
		if s.Outbox, s.Pending = s.Outbox+stream.Last-stream.Released, s.Pending+pending; pending == 0 {
			continue
		}
		why, since := e.pusher.waiting(id)
		if !since.IsZero() { // the wall clock may have been set back
			oldest = max(oldest, time.Since(since))
		}
		if why != "" {
			s.Waiting = append(s.Waiting, Wait{st.MemberName(stream.Home), pending, why})
		}
	}
	s.OldestPendingSeconds = oldest.Seconds()
	return s
}

// oldestPending returns the age of the oldest pending operation by the wall clock, or zero.
func (e *Edge) oldestPending() (age time.Duration) {
	e.store.Peek(func() {
		for id, s := range e.store.State().Outbox.Streams.OnlyPending() {
			if op, err := e.store.Tables.Head(causal.Dot{Origin: id, Counter: s.Made + 1}); err == nil {
				age = max(age, e.opts.WallClock().Sub(time.UnixMilli(op.Time)))
			}
		}
	})
	return age
}

// Status returns the edge's state. It answers in every state.
func (e *Edge) Status() Status {
	st, tree := e.store.State(), e.store.DB.Tree
	usage, _ := e.opts.FS.GetDiskUsage(e.opts.Dir)
	s := Status{
		Name: e.opts.Name, Version: e.opts.Version, Ready: st.Unready() == nil, Uptime: time.Since(e.started),
		Members: len(st.Members), Edge: e.syncStatus(),
		ParentID: st.Parent, ParentAddress: st.Address, Following: e.link.State().Parent == st.Parent,

		EditsWritten: e.written.Load(), EditsDelivered: e.puller.Delivered(),
		BytesSent: e.link.Sent.Load(), BytesReceived: e.link.Received.Load(),

		LogBytes: e.store.DB.LogBytes(), StoreBytes: tree.Size(), UnflushedBytes: tree.Unflushed(),
		DiskFreeBytes: usage.AvailBytes,
		SiblingsMax:   e.opts.MaxSiblings, SiblingBytesMax: kv.SiblingBytesMax(e.opts.Memory),
	}
	if s.InTouch = s.Uptime; !st.Cursor.Current.IsZero() {
		s.InTouch = max(time.Since(st.Cursor.Current), 0)
	}
	s.InTouch += cmp.Or(time.Duration(e.link.CutNoticeMS.Load())*time.Millisecond, usualCutNotice)
	s.Conflicts, s.ConflictsLag = e.Conflicts()
	s.Damage.Found, s.Damage.Ranges = e.store.DamageFound.Load(), len(tree.Holes())
	e.store.Peek(func() {
		clock := e.store.Clock()
		s.ClockDigest, s.EditsTotal = clock.Digest(), clock.Total()
	})
	s.Conditions = judge(facts{
		sync: s.Edge, failure: e.store.DB.Failure(), diskFull: e.store.Full(), retriesInDoubt: st.RetriesInDoubt(),
		stale: st.Stale, orphans: st.OrphanedAt > 0, outboxDamaged: st.DamagedAt > 0,
		viewHoles: len(e.store.ViewHoles()),
		filling:   !s.Ready || !slices.Equal(local.Meet(s.Edge.Prefixes, st.Installed), s.Edge.Prefixes),
	})
	s.Files = e.files.Status()
	s.Conditions = append(s.Conditions, health.EdgeFiles(health.Files{
		Unsent: health.FileBacklog(s.Files.Unsent), Short: health.FileBacklog(s.Files.Short), NoRoom: s.Files.NoRoom,
	}, e.store.Full())...)
	if _, wrong := e.link.Calendar.Correct(e.opts.WallClock()); wrong {
		s.Conditions = append(s.Conditions, health.ClockWrong)
	}
	if e.opts.Expiry != nil {
		if c := health.EdgeCertificate(e.opts.Expiry(), e.opts.WallClock()); c != nil {
			s.Conditions = append(s.Conditions, *c)
		}
	}
	if e.opts.Narrow != nil {
		if c := health.NarrowLine(e.opts.Narrow()); c != nil {
			s.Conditions = append(s.Conditions, *c)
		}
	}
	return s
}

// report returns what the parent is told of the edge, for its operators.
func (e *Edge) report() wire.Report {
	s := e.syncStatus()
	report := wire.Report{
		Pending: int(s.Pending), OldestPendingMS: int64(1000 * s.OldestPendingSeconds), LagMS: int64(1000 * s.LagSeconds),
	}
	if len(s.Waiting) > 0 {
		report.Waiting = s.Waiting[0].Reason
	}
	return report
}
