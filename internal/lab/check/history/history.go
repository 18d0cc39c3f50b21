// Package history is the record of a fault check: what clients sent and got back, what was done to the
// members, and what they held once they had settled. It knows the public API's words and nothing of how
// a replica works, and it judges nothing.
package history

import (
	"math"
	"time"
)

// Time is measured from the start of the run, on the one monotonic clock of the recording process.
type Time = time.Duration

// Never is later than any recorded time.
const Never Time = math.MaxInt64

// History is a whole run. Each list is in the order of recording.
type History struct {
	Header  Header
	Ops     []*Op
	Faults  []*Fault
	Losses  []*Loss
	Flips   []*Flip
	Samples []*Sample
	Surveys []*Survey
}

// Header says which run a record is of.
type Header struct {
	Format  int       `json:"format"`
	Began   time.Time `json:"began"`
	Seed    uint64    `json:"seed"`
	Members []string  `json:"members"`
	// LinkBitsPerSecond is each member's bandwidth, if the run limited it.
	LinkBitsPerSecond int64  `json:"link_bits_per_second,omitempty"`
	Rerun             string `json:"rerun"` // the command that repeats the run
}

// Fault is something done to the cluster. It is there for the reader: only a Loss or a Flip excuses anything.
type Fault struct {
	At      Time     `json:"at"`
	Kind    string   `json:"kind"`
	Members []string `json:"members,omitempty"`
}

// Loss says that at some moment between From and Until, a member's disk went back to what it held at Kept.
// Kept is zero for a disk that was wiped or destroyed. It is Never for one that lost no write, but had a bit
// flipped in a file whose damage makes a member treat its disk as an old one.
type Loss struct {
	Member string `json:"member"`
	Kept   Time   `json:"kept"`
	From   Time   `json:"from"`
	Until  Time   `json:"until"`
	// Disguised marks a rollback that left no trace on the disk, so the member may answer before it notices.
	Disguised bool `json:"disguised,omitempty"`
}

// Overlaps reports whether the disk may have been swapped between start and end.
func (l *Loss) Overlaps(start, end Time) bool { return start <= l.Until && l.From <= end }

// Flip is a bit that was flipped in one of a member's files, while another member had a good copy of all that it held.
type Flip struct {
	Member string `json:"member"`
	At     Time   `json:"at"`
	File   string `json:"file"`
	Offset int64  `json:"offset"`
}

// Sample is one answer to GET /v1/status.
type Sample struct {
	Member string `json:"member"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	Status Status `json:"status"`
}

// Status is the part of a member's status that the check uses.
type Status struct {
	Name                string   `json:"name"`
	State               string   `json:"state"`
	ClockDigest         string   `json:"clock_digest"`
	GossipRounds        int64    `json:"gossip_rounds"`
	UptimeSeconds       float64  `json:"uptime_seconds"`
	Expired             []string `json:"expired,omitempty"`
	Tombstones          int64    `json:"tombstones"`
	LogBytes            int64    `json:"log_bytes"`
	FullResyncs         int64    `json:"full_resyncs"`
	PeerBytesReceived   int64    `json:"peer_bytes_received"`
	ConflictsLagSeconds float64  `json:"conflicts_lag_seconds,omitempty"`
	Repair              struct {
		Replays     int64 `json:"replays"`
		StateDeltas int64 `json:"state_deltas"`
		Resumes     int64 `json:"resumes"`
	} `json:"repair"`
	Damage struct {
		Found  int64 `json:"found"`
		Ranges int64 `json:"ranges"`
	} `json:"damage,omitzero"`
	Scrub struct {
		Running bool `json:"running"`
	} `json:"scrub,omitzero"`
}

// Follows reports whether s came from the same process as the earlier sample of that member.
func (s *Sample) Follows(earlier *Sample) bool {
	const rounding = 1 // uptime may be in whole seconds
	least := earlier.Status.UptimeSeconds + max((s.Start-earlier.End).Seconds()-rounding, 0)
	return s.Status.UptimeSeconds >= least && s.Status.GossipRounds >= earlier.Status.GossipRounds
}

// Survey is a scan of every key at every member, made after faults and writes had stopped.
type Survey struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Agreed says that the members that answered were ready with equal clock digests before time ran out.
	Agreed bool `json:"agreed"`
	// Rounds is how many gossip rounds every member went through while they were still seen to disagree.
	Rounds int64 `json:"rounds"`
	// Bytes is the most that one member received from its peers in that time.
	Bytes int64 `json:"bytes"`
	// Interval is the length of a round. It is zero if the moment of healing is unknown, so no bound applies.
	Interval time.Duration `json:"interval"`
	// Views has one entry for each different result.
	Views []*View `json:"views"`
	// Absent gives the reason for each member that could not be scanned.
	Absent map[string]string `json:"absent,omitempty"`
	// Streams are the watches that were connected, and had fallen quiet, by End.
	Streams []Stream `json:"streams,omitempty"`
	// Unheard gives the reason for each member that was scanned, and whose watch is not among Streams.
	Unheard map[string]string `json:"unheard,omitempty"`
}

// View is everything that some members hold.
type View struct {
	Members []string `json:"members"`
	Items   []Item   `json:"items"`
}

// Stream is a watch from its `ready` or `reset` until the next reset, however often it is resumed.
type Stream struct {
	ID     int    `json:"id"`
	Member string `json:"member"`
	Prefix string `json:"prefix"`
	Since  Time   `json:"since"`
}
