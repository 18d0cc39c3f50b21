package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/view/index"
)

// A snapshot collects from one reading of the node's status, so that a scrape's
// figures agree with each other and with /v1/status.
type snapshot Sources

// Describe sends nothing, which lets Collect declare each metric beside its value.
func (snapshot) Describe(chan<- *prometheus.Desc) {}

func (s snapshot) Collect(out chan<- prometheus.Metric) {
	if s.EdgeStatus != nil {
		status, sync := s.EdgeStatus()
		s.anywhere(out, status)
		atEdge(out, sync)
		files(out, status)
		return
	}
	status := s.Status()
	s.anywhere(out, status)
	spreading(out, status)
	storage(out, status)
	repair(out, status)
	damage(out, status)
	indexes(out, status)
	files(out, status)
	members(out, s.Members())
	edges(out, s.Edges())
}

// anywhere is what both a member and an edge show.
func (s snapshot) anywhere(out sink, status node.Status) {
	gauge(out, "ready", "1 when the member answers about keys, 0 while it is syncing.", one(status.State == "ready"))
	gauge(out, "build_info", "Always 1; the label gives the version.", 1, "version", status.Version)
	gauge(out, "format_in_use", "The level, which says what edits this member may make.", status.Format.InUse)
	gauge(out, "format_newest", "The highest level that this release knows.", status.Format.Newest)
	gauge(out, "members_not_upgraded", "Members whose release a raise of the level waits for.", len(status.Format.Awaits))
	gauge(out, "certificate_expiry_timestamp_seconds", "When the member's certificate runs out.", s.CertificateExpiry().Unix())
	gauge(out, "api_held_bytes", "Bytes held for large requests and answers.", s.Bytes.Used())
	gauge(out, "api_held_limit_bytes", "The most that may be so held.", s.Bytes.Size())
	gauge(out, "watches", "Open watches.", s.Watchers.Used())
	volume(out, status)
	conditions(out, status)
}

func volume(out sink, s node.Status) {
	counter(out, "edits_written_total", "Edits accepted from this member's clients.", s.EditsWritten)
	counter(out, "edits_delivered_total", "Edits delivered from peers.", s.EditsDelivered)
	counter(out, "peer_sent_bytes_total", "Bytes sent to peers.", s.PeerBytesSent)
	counter(out, "peer_received_bytes_total", "Bytes received from peers.", s.PeerBytesReceived)
	gauge(out, "conflicts", "Records that have a conflict.", s.Conflicts)
	gauge(out, "conflicts_lag_seconds", "Time since the count and the list of conflicts were last exact.", s.ConflictsLagSeconds)
	gauge(out, "log_bytes", "Disk used by the log of recent edits.", s.LogBytes)
	gauge(out, "store_bytes", "Disk used by the records that have been flushed.", s.StoreBytes)
	gauge(out, "unflushed_bytes", "Changes that are safe in the log, and not yet flushed to the store's files.", s.UnflushedBytes)
	gauge(out, "disk_free_bytes", "Room left on the data folder's disk.", s.DiskFreeBytes)
	counter(out, "damage_found_total", "Damaged files, blocks and records found in the store.", s.Damage.Found)
	gauge(out, "damaged_ranges", "Key ranges that are waiting for a good copy.", s.Damage.Ranges)
}

func spreading(out sink, s node.Status) {
	gauge(out, "propagation_lag_seconds", "How late edits are here: the recent worst delivery, or the age of the oldest that is known to be lacking.", s.PropagationLagSeconds)
	falling := slices.ContainsFunc(s.Conditions, func(c health.Condition) bool { return c.Code == "falling_behind" })
	gauge(out, "falling_behind", "1 while the member receives no more than other members' edits come to.", one(falling))
	gauge(out, "stream_bytes_per_second", "What other members' edits lately come to, and so the least that this member's line must carry.", s.StreamBytesPerSecond)
	gauge(out, "neighbours", "Links to peers that are up.", s.Neighbours)
	counter(out, "gossip_rounds_total", "Gossip rounds.", s.GossipRounds)
	counter(out, "edits_duplicate_total", "Edits received again, and dropped.", s.EditsDuplicate)
	counter(out, "edits_dropped_total", "Edits that came with no room to wait for what they depend on, and must come again.", s.EditsDropped)
	gauge(out, "clock_edits", "All the edits that this replica's clock covers.", s.EditsTotal)
}

func storage(out sink, s node.Status) {
	gauge(out, "watermark_age_seconds", "How long trimming has been waiting.", s.WatermarkAgeSeconds)
	gauge(out, "members_holding_back", "Members that trimming is waiting for.", len(s.WaitingFor))
	gauge(out, "tombstones", "Tombstones still kept here.", s.Tombstones)
	counter(out, "overdue_deleted_total", "Documents that this member has deleted for an expiry.", s.OverdueDeleted)
	gauge(out, "unsent_edits", "Edits made here that no other member is known to hold.", s.UnsentEdits)
	gauge(out, "unsent_seconds", "How long those have waited with none of them leaving.", s.UnsentSeconds)
}

func repair(out sink, s node.Status) {
	r := s.Repair
	counter(out, "repair_replays_total", "Gaps filled from a log.", r.Replays)
	counter(out, "repair_replay_edits_total", "Edits moved by replays.", r.ReplayEdits)
	counter(out, "repair_replay_bytes_total", "Bytes moved by replays.", r.ReplayBytes)
	counter(out, "repair_spooled_edits_total", "Edits set aside while a transfer was arriving.", r.SpooledEdits)
	counter(out, "repair_log_edits_read_total", "Edits read from the log to answer replays.", r.LogEditsRead)
	counter(out, "repair_state_deltas_total", "Gaps filled by a state delta.", r.StateDeltas)
	counter(out, "repair_delta_bytes_total", "Bytes moved by state deltas.", r.DeltaBytes)
	counter(out, "repair_delta_records_received_total", "Records received in state deltas.", r.DeltaRecordsReceived)
	counter(out, "repair_delta_records_read_total", "Records read to make state deltas for peers.", r.DeltaRecordsRead)
	counter(out, "repair_delta_records_sent_total", "Records sent in state deltas.", r.DeltaRecordsSent)
	counter(out, "repair_resumes_total", "Transfers continued after a cut link or a restart.", r.Resumes)
	counter(out, "forks_total", "Times that this member has found that some member used its dots twice.", uint64(s.Forks))
	counter(out, "full_resyncs_total", "Full resyncs completed here.", s.FullResyncs)

	progress := 1.0
	if s.CatchUp != nil {
		progress = min(float64(s.CatchUp.Done)/max(float64(s.CatchUp.Total), 1), 1)
	}
	gauge(out, "catching_up", "1 while a replay, a state delta or a full resync is arriving.", one(s.CatchUp != nil))
	gauge(out, "catch_up_ratio", "Roughly how much of that has arrived; 1 when there is none.", progress)
}

func damage(out sink, s node.Status) {
	counter(out, "damage_repaired_parts_total", "Parts of damaged ranges that have been repaired.", s.Damage.RepairedParts)
	counter(out, "damage_repair_bytes_total", "Bytes received to repair damaged ranges.", s.Damage.RepairBytes)
	gauge(out, "scrub_age_seconds", "The time since all that is stored was last read through.", s.Scrub.AgeSeconds)
	counter(out, "scrub_read_bytes_total", "Bytes read by the scrubber.", s.Scrub.BytesRead)
}

func files(out sink, s node.Status) {
	gauge(out, "unsent_files", "Files here whose keepers have yet to say that they have them.", s.UnsentFiles)
	gauge(out, "files_short", "Files that this site is to hold, and lacks some of.", s.FilesShort)
	counter(out, "file_bytes_sent_total", "Bytes of files sent to other sites.", s.FileBytesSent)
	counter(out, "file_bytes_received_total", "Bytes of files received from other sites.", s.FileBytesReceived)
}

func indexes(out sink, s node.Status) {
	byState := map[string]int{index.Building: 0, index.Ready: 0}
	var bytes, failing, lag int64
	progress := 1.0
	for _, ix := range s.Indexes {
		byState[ix.State]++
		bytes, progress = bytes+ix.Bytes, min(progress, ix.Progress)
		if lag = max(lag, ix.LagSeconds); ix.Failing {
			failing++
		}
	}
	for state, n := range byState {
		gauge(out, "indexes", "Indexes in each state, at this member.", n, "state", state)
	}
	gauge(out, "indexes_failing", "Indexes that could not be read or saved, and have saved nothing since.", failing)
	gauge(out, "index_lag_seconds", "The time since the indexes had followed the whole log.", lag)
	counter(out, "index_edits_carried_total", "Edits that have changed an index with no read.", s.IndexEdits.Carried)
	counter(out, "index_edits_read_total", "Edits for which an index has had to read.", s.IndexEdits.LookedUp)
	gauge(out, "index_bytes", "Disk used by the indexes.", bytes)
	gauge(out, "index_build_ratio", "Roughly how much is built of the index that is furthest from ready; 1 when all are ready.", progress)
}

func conditions(out sink, s node.Status) {
	bySeverity := map[string]int{"info": 0, "warning": 0, "critical": 0}
	for _, c := range s.Conditions {
		bySeverity[string(c.Severity)]++
		gauge(out, "condition", "1 for each health condition that holds now.", 1, "code", c.Code, "severity", string(c.Severity))
	}
	for severity, n := range bySeverity {
		gauge(out, "conditions", "Health conditions that hold now, by severity.", n, "severity", severity)
	}
}

func members(out sink, all []node.MemberStatus) {
	byState := map[string]int{"current": 0, "behind": 0, "away": 0, "expired": 0, "leaving": 0, "removed": 0}
	for _, m := range all {
		byState[m.State]++
	}
	for state, n := range byState {
		gauge(out, "members", "Members in each state, as this one sees them.", n, "state", state)
	}
}

func edges(out sink, own []parent.Edge) {
	for _, e := range own {
		gauge(out, "edge_connected", "1 while an edge whose parent this member is has lately been heard from.", one(e.Connected), "edge", e.Name)
		gauge(out, "edge_lag_seconds", "How old that edge's records may be.", e.LagSeconds, "edge", e.Name)
		gauge(out, "edge_unsent_writes", "Writes that only that edge holds, as it last said.", e.UnsentWrites, "edge", e.Name)
		gauge(out, "edge_oldest_unsent_seconds", "The age of the oldest of those.", e.OldestUnsentSeconds, "edge", e.Name)
	}
}

type (
	sink   = chan<- prometheus.Metric
	number interface {
		~int | ~int64 | ~uint64 | ~float64
	}
)

// gauge takes labels as pairs of a name and a value.
func gauge[N number](out sink, name, help string, value N, labels ...string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("depot_"+name, help, nil, fixed), prometheus.GaugeValue, float64(value))
}

func counter[N number](out sink, name, help string, value N) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("depot_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func one(when bool) int {
	if when {
		return 1
	}
	return 0
}
