package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lifecycle"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/node/scrub"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/view/index"
)

// SiblingLimits are how many siblings, and bytes of them, this member lets its own clients give one key.
type SiblingLimits struct {
	Count int   `json:"count"`
	Bytes int64 `json:"bytes"`
}

// Status is a node's account of itself. Counts are since this start.
type Status struct {
	Cluster       string       `json:"cluster"` // only the API's answer has it
	Name          string       `json:"name"`
	State         string       `json:"state"`
	Version       string       `json:"version"`
	Format        FormatStatus `json:"format"`
	UptimeSeconds float64      `json:"uptime_seconds"`
	Members       int          `json:"members"`
	Neighbours    int          `json:"neighbours"`

	ClockDigest           string  `json:"clock_digest"`
	GossipRounds          uint64  `json:"gossip_rounds"`
	EditsTotal            uint64  `json:"edits_total"`
	EditsWritten          uint64  `json:"edits_written"`
	EditsDelivered        uint64  `json:"edits_delivered"`
	EditsDuplicate        uint64  `json:"edits_duplicate"`
	EditsDropped          uint64  `json:"edits_dropped"`
	UnsentEdits           uint64  `json:"unsent_edits"`
	UnsentSeconds         float64 `json:"unsent_seconds"`
	UnsharedEdits         uint64  `json:"unshared_edits"`
	PropagationLagSeconds float64 `json:"propagation_lag_seconds"`
	InTouchSeconds        float64 `json:"in_touch_seconds"` // since InTouchAt. Only the API's answer has it
	StreamBytesPerSecond  float64 `json:"stream_bytes_per_second"`
	PeerBytesSent         uint64  `json:"peer_bytes_sent"`
	PeerBytesReceived     uint64  `json:"peer_bytes_received"`

	// Awaits names the members that a stale disk must yet hear from or catch up with, and AwaitsSince says when that wait began.
	Awaits      []string  `json:"awaits"`
	AwaitsSince time.Time `json:"awaits_since,omitzero"`

	WaitingFor          []string `json:"waiting_for"`
	Expired             []string `json:"expired"`
	WatermarkAgeSeconds float64  `json:"watermark_age_seconds"`
	Tombstones          int      `json:"tombstones"`
	DeletedCounters     *int     `json:"deleted_counters,omitempty"`
	LogBytes            int64    `json:"log_bytes"`
	StoreBytes          int64    `json:"store_bytes"`
	UnflushedBytes      int64    `json:"unflushed_bytes"`
	DiskFreeBytes       uint64   `json:"disk_free_bytes"`

	Conflicts           int64         `json:"conflicts"`
	ConflictsLagSeconds float64       `json:"conflicts_lag_seconds"`
	SiblingLimits       SiblingLimits `json:"sibling_limits"`

	Indexes    []index.Status `json:"indexes"`
	IndexEdits index.Edits    `json:"-"` // only the metrics have it

	UnsentFiles       int64  `json:"unsent_files"`
	FilesShort        int64  `json:"files_short"`
	FileBytesSent     uint64 `json:"file_bytes_sent"`
	FileBytesReceived uint64 `json:"file_bytes_received"`

	OverdueDeleted uint64 `json:"overdue_deleted"`

	FullResyncs uint64               `json:"full_resyncs"`
	Forks       int                  `json:"forks"` // found here, one for each peer that holds another branch
	Repair      Repair               `json:"repair"`
	Damage      DamageStatus         `json:"damage"`
	Scrub       scrub.Status         `json:"scrub"`
	CatchUp     *replication.CatchUp `json:"catch_up"`
	Conditions  []health.Condition   `json:"conditions"`
}

// Repair counts the work of closing gaps: this node's own, and others' from here.
type Repair struct {
	Replays              uint64 `json:"replays"`
	ReplayEdits          uint64 `json:"replay_edits"`
	ReplayBytes          uint64 `json:"replay_bytes"`
	SpooledEdits         uint64 `json:"spooled_edits"`
	LogEditsRead         uint64 `json:"log_edits_read"`
	StateDeltas          uint64 `json:"state_deltas"`
	DeltaBytes           uint64 `json:"delta_bytes"`
	DeltaRecordsReceived uint64 `json:"delta_records_received"`
	DeltaRecordsRead     uint64 `json:"delta_records_read"`
	DeltaRecordsSent     uint64 `json:"delta_records_sent"`
	Resumes              uint64 `json:"resumes"`
}

// statusWait bounds how long Status waits for the disk before it reports
// the clock as of the last sync.
const statusWait = time.Second

// Status returns the node's state. It answers in every state.
func (n *Node) Status() Status {
	current, c := n.incarnation.Load(), &n.counters
	r, view := current.replica, current.gossip.View()
	ctx, cancel := context.WithTimeout(context.Background(), statusWait)
	defer cancel()
	state := "syncing"
	if n.Ready() { // before the clock, which a ready node's must be at least
		state = "ready"
	} else if n.Withdrawn() {
		state = "removed"
	}
	clock := r.SyncedClock(ctx, true)
	facts := n.facts(current, view)
	flushed, unflushed := r.StoreBytes()
	usage, _ := n.opts.FS.GetDiskUsage(n.opts.Dir)
	files := current.files.Status()
	return Status{
		Name: n.Self().Name, State: state, Version: n.opts.Version, Format: n.formatStatus(view), UptimeSeconds: time.Since(n.started).Seconds(),
		Members: len(n.roster().Members()), Neighbours: view.Links,

		ClockDigest: r.Origins().Digest(clock), GossipRounds: c.Rounds.Load(), EditsTotal: r.Origins().Total(clock),
		EditsWritten: n.written.Load(), EditsDelivered: c.Delivered.Load(), EditsDuplicate: c.Duplicates.Load(),
		EditsDropped: c.Dropped.Load(),
		UnsentEdits:  facts.Unsent, UnsentSeconds: view.Unsent.Waited.Seconds(), PropagationLagSeconds: view.Lag.Seconds(),
		UnsharedEdits: current.unshared(facts), StreamBytesPerSecond: view.Arrears.Needs,
		PeerBytesSent: n.endpoint.Traffic.Sent.Load(), PeerBytesReceived: n.endpoint.Traffic.Received.Load(),

		Awaits: append(append([]string{}, facts.Wait.Unheard...), facts.Wait.Ahead...), AwaitsSince: facts.Wait.Since,

		WaitingFor: waitingFor(facts), Expired: facts.Expired, WatermarkAgeSeconds: view.WatermarkAge.Seconds(),
		Tombstones: r.Tombstones(), DeletedCounters: ifKnown(r.DeletedCounters()),
		LogBytes: r.Log().Size(), StoreBytes: flushed, UnflushedBytes: unflushed, DiskFreeBytes: usage.AvailBytes,

		ConflictsLagSeconds: r.Conflicts().Lag().Seconds(), Conflicts: r.Conflicts().Count(), // in this order, since no lag vouches for the count
		SiblingLimits: SiblingLimits{n.opts.MaxSiblings, replica.SiblingBytesMax(n.opts.Memory)},

		Indexes: current.indexes.Statuses(), IndexEdits: current.indexes.Edits(),

		UnsentFiles: files.Unsent.Count, FilesShort: files.Short.Count, FileBytesSent: files.Sent, FileBytesReceived: files.Received,

		OverdueDeleted: n.overdueDeleted.Load(),

		FullResyncs: c.FullResyncs.Load(), Forks: int(c.Forks.Load()), CatchUp: view.CatchUp, Conditions: health.Judge(facts),
		Damage: n.damageStatus(current), Scrub: current.upkeep.scrubber.Status(),
		Repair: Repair{
			Replays: c.Replays.Load(), ReplayEdits: c.ReplayEdits.Load(), ReplayBytes: c.ReplayBytes.Load(),
			SpooledEdits: c.Spooled.Load(), LogEditsRead: c.LogEditsRead.Load(),
			StateDeltas: c.StateDeltas.Load(), DeltaBytes: c.DeltaBytes.Load(), Resumes: c.Resumes.Load(),
			DeltaRecordsReceived: c.RecordsReceived.Load(), DeltaRecordsRead: c.RecordsRead.Load(), DeltaRecordsSent: c.RecordsSent.Load(),
		},
	}
}

// unshared counts the edits that may be on this disk alone, with those of a log that was set aside.
func (in *incarnation) unshared(facts health.Facts) uint64 {
	outside := in.recovery.OthersOutside() // first, so that one which is put back meanwhile is not missed
	if facts.Removed && !facts.Owes && !facts.Forced {
		return outside // it has no member in reach, but one that is staying has lately said that it holds all
	}
	return outside + max(facts.Unsent, replication.Unshared(in.gossip))
}

// waitingFor names the members that trimming waits for. Only its sender knows of a transfer that was cut, so the others name that sender.
func waitingFor(f health.Facts) []string {
	if names := slices.Concat(f.Holding, f.Resyncing); len(names) > 0 {
		return names
	}
	return append([]string{}, f.Withholding...)
}

// holdsBack reports whether trimming is waiting for a peer for longer than
// reports normally take.
func holdsBack(p replication.Peer) bool {
	return !p.Expired && (p.Hops == 0 || p.Stalled || p.Behind > 0 || p.Uncounted)
}

func waitOf(view replication.View, members *roster.Roster, why string) health.Wait {
	noneAhead := len(view.Poll.Ahead) == 0 && !view.Refused
	w := health.Wait{Level: noneAhead && view.Poll.Covered > 0, Founder: noneAhead && why == nodestate.Founding}
	for _, id := range view.Poll.Unheard {
		w.Unheard = append(w.Unheard, members.Name(id))
	}
	for _, id := range view.Poll.Ahead {
		w.Ahead = append(w.Ahead, members.Name(id))
	}
	if why != nodestate.Founding { // which needs no whole member
		w.Alone, w.AllWaiting = len(view.Peers) == 0, noneAhead && view.Poll.Waiting > 0 && view.Poll.Covered+len(w.Unheard) == 0
	}
	return w
}

// forkOf describes the first origin that has lately refused a link.
func forkOf(view replication.View, members *roster.Roster, self causal.MemberID) (f health.Fork) {
	for _, found := range view.Forks {
		if author := found.Origin.Member(); found.Origin == view.Forks[0].Origin {
			f.Author, f.Origin, f.Own = members.Name(author), found.Origin.String(), author == self
			if found.Peer == self {
				f.Peers = append(f.Peers, "a log or an escrow in its data folder")
			} else {
				f.Peers = append(f.Peers, members.Name(found.Peer))
			}
		}
	}
	return f
}

// facts gathers what the conditions are judged from.
func (n *Node) facts(current *incarnation, view replication.View) health.Facts {
	members, self, disk := current.replica.Roster(), n.Self().ID, n.folder.State().Get()
	f := health.Facts{
		Now: time.Now(), Retention: view.Retention, RetentionSetting: n.opts.Retention, CertificateExpiry: n.opts.Identity.Expiry(),
		Failure: current.replica.Failure(), NoRoom: view.NoRoom, DiskFull: current.replica.Volume().Full(),
		Stale: disk.Stale, Refused: view.Refused, Incomplete: len(disk.Floor) > 0, Unsent: current.recovery.Unsent(view.Unsent), Stranded: view.Unsent.Stranded,
		Isolated: view.Links == 0 && len(view.Peers) > 0,
		Leaving:  members.Leaving(self), NoneStays: members.NoneStays(), Removed: members.Removed(self) || disk.Removed,
		Forced: disk.Forced || members.Forced(self),
		Owing:  members.Owing(current.replica.Origins().With(view.Clock)), Reopened: members.Reopened(),
		Holding: []string{}, Expired: []string{}, OtherProtocol: n.stragglers(view), TooOld: tooOld(view.Peers),
	}
	f.Owes = !f.Forced && !current.gossip.HandedOver()
	f.Wary, f.Files = view.Wary, fileFacts(current.files.Status())
	_, f.ClockWrong = current.gossip.Now()
	f.DamagedRanges, f.SetAside = len(n.Damaged()), n.folder.QuarantinedStores()
	f.NoGoodCopy, f.RetirementsLost = current.upkeep.repairer.Stuck(), current.replica.Origins().Lost()
	f.Wait, f.Superseded = waitOf(view, members, disk.Stale), disk.Stale == nodestate.Superseded
	if disk.WaitingSince != 0 {
		f.Wait.Since = time.Unix(disk.WaitingSince, 0).UTC()
	}
	f.ScrubAge = time.Duration(current.upkeep.scrubber.Status().AgeSeconds * float64(time.Second))
	f.RecoveringEdits, f.RetriesInDoubt = current.recovery.Urgent(), current.gossip.RetriesInDoubt()
	for _, ix := range current.indexes.Statuses() {
		if f.IndexLag = time.Duration(ix.LagSeconds) * time.Second; ix.Failing {
			f.FailingIndexes = append(f.FailingIndexes, ix.Name)
		}
	}
	f.Archive, f.Expiries = archiveFacts(current), current.expiries.Facts()
	f.LogDamaged, f.ChangesCutShort = current.replica.Log().Damaged(), current.replica.Feed().CutShort()
	f.StrandedLogs, f.StrandedEdits = current.recovery.Stranded()
	if f.DiskFull = f.DiskFull || current.replica.AwaitsRoom(); classify(f.Failure) == lifecycle.TimeGap { // the disk has not failed
		f.Failure = nil
	}
	f.Fork = forkOf(view, members, self)
	f.Unjudged, f.Suspect = slices.Concat(current.recovery.Unjudged(), view.Escrows.Unjudged), view.Escrows.Suspect
	f.Cloned = view.Cloned
	for _, id := range view.Tainted {
		f.Tainted = append(f.Tainted, members.Name(id))
	}
	for _, d := range view.Doubts {
		f.Doubts = append(f.Doubts, d.String())
	}
	if tcp, ok := n.opts.Network.(*transport.TCP); ok {
		f.WithoutBBR, f.Network.Narrow = tcp.WithoutBBR(), tcp.Narrow()
		f.Network.Listening, f.Network.ListenError = tcp.Listening()
	}
	f.Network.CallFailure = n.endpoint.LastFailure()
	f.Line = health.Line{
		Outlet: view.Outlet, Falling: view.Arrears.Falling, Needs: view.Arrears.Needs, Gets: view.Arrears.Gets, Lag: view.Arrears.Lag,
	}
	f.Absent = n.absences.observe(f.Now, view.Peers)
	var holding []replication.Peer
	for _, p := range view.Peers {
		if p.Expired {
			if f.Expired = append(f.Expired, p.Name); (p.Leased || p.Hops > 0 && p.Waiting) && view.WatermarkStalled {
				f.Resyncing = append(f.Resyncing, p.Name)
			}
		} else if holdsBack(p) {
			holding = append(holding, p)
		} else if p.Withholds && view.WatermarkStalled {
			f.Withholding = append(f.Withholding, p.Name)
		}
	}
	slices.SortStableFunc(holding, func(a, b replication.Peer) int { return cmp.Compare(b.Held, a.Held) })
	for _, p := range holding {
		f.Holding, f.HeldFor = append(f.Holding, p.Name), max(f.HeldFor, p.Held)
	}
	return f
}

func ifKnown(n int, known bool) *int {
	if !known {
		return nil
	}
	return &n
}
