package client

import (
	"context"
	"encoding/json"
	"time"
)

// Status is what a replica says about itself. Counts of rounds, bytes, edits
// and repairs are since its last start, except EditsTotal.
type Status struct {
	Cluster       string  `json:"cluster"` // drawn at random when it was founded. It is empty from release 3.0
	Name          string  `json:"name"`
	State         string  `json:"state"` // "ready", "syncing" or "removed"
	Version       string  `json:"version"`
	Format        Format  `json:"format"`
	UptimeSeconds float64 `json:"uptime_seconds"`
	Members       int     `json:"members"`
	Neighbours    int     `json:"neighbours"`

	// ClockDigest is equal at two replicas exactly when they have delivered the same edits.
	ClockDigest  string `json:"clock_digest"`
	GossipRounds int64  `json:"gossip_rounds"`

	// InTouchSeconds is how long ago the site surely had all that most members had. A later cut may not yet
	// show in [Client.Behind]. It is nil from release 2.0.
	InTouchSeconds *float64 `json:"in_touch_seconds"`

	// Awaits names the members that a member with a new or old disk must yet hear from, and AwaitsSince says when that wait began.
	Awaits      []string  `json:"awaits"`
	AwaitsSince time.Time `json:"awaits_since,omitzero"`

	WaitingFor          []string `json:"waiting_for"` // members that hold back trimming
	Expired             []string `json:"expired"`
	Tombstones          int64    `json:"tombstones"`
	DeletedCounters     int64    `json:"deleted_counters"` // deleted documents that are kept for their running sums
	UnsentEdits         int64    `json:"unsent_edits"`
	UnsharedEdits       int64    `json:"unshared_edits"`
	WatermarkAgeSeconds float64  `json:"watermark_age_seconds"`

	// Conflicts counts the records that have one. It is exact if ConflictsLagSeconds is zero, and was so that long ago.
	Conflicts           int64   `json:"conflicts"`
	ConflictsLagSeconds float64 `json:"conflicts_lag_seconds"`

	// UnsentFiles have yet to reach their keepers. FilesShort counts those that this member is to hold, and lacks some of.
	UnsentFiles       int64 `json:"unsent_files"`
	FilesShort        int64 `json:"files_short"`
	FileBytesSent     int64 `json:"file_bytes_sent"`
	FileBytesReceived int64 `json:"file_bytes_received"`

	// OverdueDeleted counts the documents that this member has deleted for an [Expiry].
	OverdueDeleted int64 `json:"overdue_deleted"`

	SiblingLimits SiblingLimits `json:"sibling_limits"` // zero from release 1.0

	LogBytes       int64 `json:"log_bytes"`
	StoreBytes     int64 `json:"store_bytes"`
	UnflushedBytes int64 `json:"unflushed_bytes"` // of changes that are in the log, and not yet in the store's files
	DiskFreeBytes  int64 `json:"disk_free_bytes"`

	EditsWritten          int64   `json:"edits_written"`
	EditsDelivered        int64   `json:"edits_delivered"`
	EditsDuplicate        int64   `json:"edits_duplicate"`
	EditsDropped          int64   `json:"edits_dropped"`
	EditsTotal            int64   `json:"edits_total"`
	PropagationLagSeconds float64 `json:"propagation_lag_seconds"`
	StreamBytesPerSecond  float64 `json:"stream_bytes_per_second"`
	PeerBytesSent         int64   `json:"peer_bytes_sent"`
	PeerBytesReceived     int64   `json:"peer_bytes_received"`

	FullResyncs int64       `json:"full_resyncs"`
	Forks       int64       `json:"forks"`
	Repair      Repair      `json:"repair"`
	Damage      Damage      `json:"damage"`
	Scrub       Scrub       `json:"scrub"`
	CatchUp     *CatchUp    `json:"catch_up"`
	Conditions  []Condition `json:"conditions"`

	Edge *EdgeSync `json:"edge,omitempty"` // nil at a member

	// Document is the whole answer, with any fields that this package does not know.
	Document json.RawMessage `json:"-"`
}

// EdgeSync is how an edge stands with its parent.
type EdgeSync struct {
	Parent     string   `json:"parent"`  // the member that its records are from
	Address    string   `json:"address"` // of the parent that it is calling
	Linked     bool     `json:"linked"`
	Comparing  bool     `json:"comparing"`
	Staged     int64    `json:"staged"` // changes that the comparison has brought
	Prefixes   []string `json:"prefixes"`
	LagSeconds float64  `json:"lag_seconds"`

	// Outbox counts the writes that some member may lack, and Pending those of them that the edge has not seen made.
	Outbox               int64   `json:"outbox"`
	Pending              int64   `json:"pending"`
	OldestPendingSeconds float64 `json:"oldest_pending_seconds"`
}

// Format says how far an upgrade has come.
type Format struct {
	InUse  int `json:"in_use"` // the level, which says what edits the replica may make
	Newest int `json:"newest"` // the highest level that its release knows; zero from release 3.0
	// Awaits names the members that [Client.Upgrade] would wait for.
	Awaits []string `json:"awaits,omitempty"`
}

// Repair counts the work done to fill gaps, for this replica and for its peers.
type Repair struct {
	Replays              int64 `json:"replays"`
	ReplayEdits          int64 `json:"replay_edits"`
	ReplayBytes          int64 `json:"replay_bytes"`
	SpooledEdits         int64 `json:"spooled_edits"`
	LogEditsRead         int64 `json:"log_edits_read"`
	StateDeltas          int64 `json:"state_deltas"`
	DeltaBytes           int64 `json:"delta_bytes"`
	DeltaRecordsReceived int64 `json:"delta_records_received"`
	DeltaRecordsRead     int64 `json:"delta_records_read"`
	DeltaRecordsSent     int64 `json:"delta_records_sent"`
	Resumes              int64 `json:"resumes"`
}

// CatchUp is a repair in progress. Done over Total is a rough fraction.
type CatchUp struct {
	Kind  string  `json:"kind"` // "replay", "state_delta" or "full_resync"
	Peer  string  `json:"peer"`
	Done  float64 `json:"done"`
	Total float64 `json:"total"`
}

// A Condition is a trouble: what is wrong, what follows and what to do.
type Condition struct {
	Code        string `json:"code"`
	Severity    string `json:"severity"` // "info", "warning" or "critical"
	Problem     string `json:"problem"`
	Consequence string `json:"consequence"`
	Action      string `json:"action"`
}

// Status asks the replica about itself. It answers while syncing too.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	if err := c.get(ctx, "/v1/status", &status.Document); err != nil {
		return Status{}, err
	}
	err := json.Unmarshal(status.Document, &status)
	return status, err
}

// SiblingLimits are how many siblings, and bytes of them, a member lets its own clients give one key.
type SiblingLimits struct {
	Count int64 `json:"count"`
	Bytes int64 `json:"bytes"`
}
