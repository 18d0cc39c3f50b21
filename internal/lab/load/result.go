package load

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/probe"
	"depotledger.example/depot/internal/lab/records"
)

// Result is all that one depot recorded.
type Result struct {
	Plan     Plan
	Member   int
	Name     string
	Machine  string
	Level    int    // of the format that the member was using
	Abridged uint64 // unless it is zero, see Script

	Ledger  Ledger
	Wrong   []string // the first few answers that broke a promise
	Failure string   // why the first failed edit failed
	Made    int      // edits of the main job, after the warm-up, that were acknowledged
	Failed  int      // and those that were not
	Saved   []int64  // edits that were acknowledged in each second of the run

	// Increments of the CounterKey that were acknowledged, and that were never answered.
	Counted, CountedInDoubt int64

	// Microseconds from when an edit was due until its read, and its write, was answered.
	Read, Save *hdrhistogram.Snapshot
	Saves      []Timing // of each of those edits, at a Cast's real member

	Edits      []Edit // this depot's edits of the sample, and of the storm's record
	Sightings  []Sighting
	Resets     int // times that the watch skipped changes
	Readings   []Reading
	Conditions map[Trouble]int // at how many of those readings the member reported each

	PeakResident int64
	Final        Final
	Clocks       []string   // any others at which the replica had those contents
	Stopped      bool       // the run was stopped before the replicas had agreed on a clock
	Placement    *Placement // only in a run across machines
}

// A Trouble is the code of a condition that a member reported in some kind of stage.
type Trouble struct {
	Stage StageKind
	Code  string
}

// Placement is what a member's machine knew about it.
type Placement struct {
	Machine           int
	Joined            time.Duration   // zero unless the machine was late for the start
	Killed, Restarted time.Duration   // both zero if it was not
	Crashes           []time.Duration // when it was found dead, which is no excuse
	DataBytes         int64           // at the end
	Pauses            []Timing        // of its core, in order
	Unprobed          string          // why those are not known, if they are not
	Unverified        string          // why its indexes and its edge could not be checked, if they could not
	// These say what the member carried beside its edits.
	HasEdge bool
	Indexes int
	Setup   string // what else a reader of the figures must know

	Probes *Probes // with only one of a machine's members
}

// Probes are what a machine measured apart from its members.
type Probes struct {
	Syncs, Trips *hdrhistogram.Snapshot // in microseconds, during the main job
	Links        []probe.Link
}

// Retime corrects the times that are compared between machines.
func (r *Result) Retime(correct func(time.Duration) time.Duration) {
	for i := range r.Edits {
		r.Edits[i].Due = correct(r.Edits[i].Due)
	}
	for i := range r.Sightings {
		r.Sightings[i].At = correct(r.Sightings[i].At)
	}
	for i := range r.Readings {
		r.Readings[i].At = correct(r.Readings[i].At)
	}
	for i := range r.Placement.Pauses {
		r.Placement.Pauses[i].Due = correct(r.Placement.Pauses[i].Due)
	}
}

// Timing is when an edit was due, and how long it took from then.
type Timing struct{ Due, Took time.Duration }

// Fate is what is known of one write.
type Fate uint8

// A write with no fate was refused, or was a delete.
const (
	Acknowledged Fate = 1 << iota
	InDoubt           // sent, and never answered
	Present           // its value was there at the end
)

// Ledger accounts for every write of one writer.
type Ledger struct {
	Fates         []Fate       // by serial
	Replaced      []records.ID // the values read by its acknowledged writes
	MaybeReplaced []records.ID // and by those in doubt
}

// Edit is one edit, in enough detail to follow it to every replica.
type Edit struct {
	ID     records.ID
	Key    records.Key
	Delete bool
	Failed bool
	Due    time.Duration
	Read   []records.ID
}

// Sighting is a change that the member's watch reported.
type Sighting struct {
	At     time.Duration
	Values []records.ID
	Key    records.Key // set only when there is no value to tell it by
}

// Condition is what a member said of itself.
type Condition uint8

// The conditions, from best to worst.
const (
	Serving Condition = iota
	CutOff            // it has no neighbour
	Syncing
	Down // nothing listens at its address
)

// Reading is a look at a member, taken about once a second.
type Reading struct {
	At        time.Duration
	Condition Condition
	Edits     int64 // delivered in all its life
	StoreMiB  int64
	Cost
}

// Cost is what a member spent between two readings.
type Cost struct {
	CPUMillis            int64
	DiskKiB              int64 // written
	Sent, Received       int64 // bytes, to and from peers
	Delivered, Duplicate int64 // edits from peers
	DeltaRecords         int64 // received in state deltas

	// These are set where the Site names a core.
	KernelMillis int64 // the part of CPUMillis
	Wakeups      int64
	// The core's time: running anything, idle while the disk was awaited, otherwise idle, and kept by its host.
	CoreBusyMillis, CoreDiskMillis, CoreIdleMillis, CoreStolenMillis int64
}

// Counters lists the fields, for arithmetic on all of them.
func (c *Cost) Counters() []*int64 {
	return []*int64{
		&c.CPUMillis, &c.DiskKiB, &c.Sent, &c.Received, &c.Delivered, &c.Duplicate, &c.DeltaRecords,
		&c.KernelMillis, &c.Wakeups, &c.CoreBusyMillis, &c.CoreDiskMillis, &c.CoreIdleMillis, &c.CoreStolenMillis,
	}
}

// Final is a replica's state once all is quiet.
type Final struct {
	Clock, Contents string // digests
	Keys            int
	Prefix          string // of the keys that Contents and Keys cover
}

// NewHistogram returns an empty histogram of the kind that a Result holds.
func NewHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, (10 * time.Minute).Microseconds(), 2)
}
