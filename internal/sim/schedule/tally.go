package schedule

import (
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/node"
)

// A Path is something rare that schedules must reach to be worth trusting.
type Path string

// The paths that are counted.
const (
	Replay                Path = "replays"
	StateDelta            Path = "state deltas, not full"
	FullResync            Path = "full resyncs"
	Resume                Path = "transfers resumed"
	IncomingAcrossRestart Path = "incoming deltas that outlived a restart"
	Spool                 Path = "edits spooled during a transfer"
	Expiry                Path = "schedules with an expiry"
	Ban                   Path = "reads beside a ban"
	LongRead              Path = "reads that left siblings on the disk"
	SessionLost           Path = "sessions lost with a disk"
	OutcomeUnknown        Path = "writes of unknown outcome"
	Retry                 Path = "retries given the first answer"
	DiskFull              Path = "refusals by a full disk"
	DiskFailure           Path = "restarts after a disk error"
	Join                  Path = "members admitted"
	DrainedRemoval        Path = "members drained and removed"
	ForcedRemoval         Path = "members removed by force"

	// Any schedule may reach this, and those of documents and of wide records often do.
	LackedStable Path = "writes refused by a member that lacked stable edits"

	// The schedules of Sides often reach this.
	SharedDelta Path = "schedules in which a state delta was shared"

	// Only the schedules of SplitRecords reach this.
	SplitAmbush Path = "transfers struck with a record split across chunks"

	// Only the schedules of Dictionaries reach this.
	NewDictionary Path = "runs that came to use a second dictionary"
	// Only the schedules of Purging reach this.
	DroppedDictionary Path = "runs that had dropped a retired dictionary"

	// Only the schedules of Documents reach these.
	ExactDocument Path = "reads of patched documents that had one right answer"

	// Only the schedules of Queries reach these.
	QueryCompared Path = "queries compared with a scan"
	IndexBuilding Path = "queries refused while an index was built"

	// Only Rotting schedules reach these.
	Damaged     Path = "requests refused as damaged"
	RangeRepair Path = "parts of damaged ranges repaired"
	NoGoodCopy  Path = "schedules that ended with no good copy of some keys"

	// Aging schedules reach these, and the last if they are Reopening.
	Swept        Path = "reads where origins have left the clock"
	SweptContext Path = "writes whose context named such an origin"
	Reopened     Path = "schedules in which a retired origin went on"

	// Schedules that are WithFloors reach these.
	Floor         Path = "reads of a record with a floor"
	Baseline      Path = "those whose context named a baseline"
	Exception     Path = "those whose context had an exception"
	StampBan      Path = "reads beside a ban by stamp"
	OtherBaseline Path = "writes whose context named another baseline than the member's"

	// Any schedule that puts a disk back may reach this.
	Vouched Path = "disk images that needed the operator's word"

	// Only Reverting schedules reach this.
	Fork Path = "schedules in which a fork was salvaged"
	// Escrow is reached only by those too.
	Escrow Path = "escrows that were salvaged"
	// LifeRecovered is reached only by TroubledReverts.
	LifeRecovered Path = "second lives whose log was set aside"

	slowestConvergence Path = "rounds to converge, at most"
)

// Paths are taken by Random schedules.
var Paths = []Path{
	Replay, StateDelta, FullResync, Resume, IncomingAcrossRestart, Spool, Expiry, Ban, SessionLost,
	OutcomeUnknown, Retry, DiskFull, DiskFailure, Join, DrainedRemoval, ForcedRemoval,
}

// A Tally counts how often each path was taken.
type Tally map[Path]int

// Add adds another tally to t.
func (t Tally) Add(other Tally) {
	for path, n := range other {
		if path == slowestConvergence {
			t[path] = max(t[path], n)
		} else {
			t[path] += n
		}
	}
}

func (t Tally) String() string {
	var b strings.Builder
	for _, path := range append(slices.Clip(Paths), NewDictionary, DroppedDictionary, Damaged, RangeRepair, NoGoodCopy, LongRead, SharedDelta, SplitAmbush, Swept, SweptContext, Reopened, Vouched, Floor, Baseline, Exception, StampBan, OtherBaseline, Fork, Escrow, LifeRecovered, ExactDocument, QueryCompared, IndexBuilding, LackedStable, slowestConvergence) {
		fmt.Fprintf(&b, "%9d %s\n", t[path], path)
	}
	return b.String()
}

func (p *play) noteExpiries() {
	for _, m := range p.Up() {
		// Only a roster that has just changed would make this wait.
		if n := m.Node(); !n.Replica().Membership().RosterChanged() && slices.ContainsFunc(n.Members(), func(m node.MemberStatus) bool { return m.State == "expired" }) {
			p.mu.Lock()
			p.reached[Expiry] = 1
			p.mu.Unlock()
		}
	}
}

func (p *play) countRepairs() {
	if p.Said("sharing a state delta") {
		p.reached[SharedDelta] = 1
	}
	for _, n := range p.nodes {
		s := n.Status()
		p.reached[Replay] += int(s.Repair.Replays)
		p.reached[StateDelta] += int(s.Repair.StateDeltas - s.FullResyncs)
		p.reached[FullResync] += int(s.FullResyncs)
		p.reached[Resume] += int(s.Repair.Resumes)
		if d := n.Replica().Dictionaries().InUse(); d != nil && d.Generation > 1 {
			p.reached[NewDictionary]++
		}
		if held, _, _ := n.Replica().Dictionaries().Held(); len(held) < len(n.Replica().Dictionaries().Retired()) {
			p.reached[DroppedDictionary]++
		}
		p.reached[RangeRepair] += int(s.Damage.RepairedParts)
		p.reached[Spool] += int(s.Repair.SpooledEdits)
	}
}

// repairBytes returns what the running members have received to close gaps.
func (p *play) repairBytes() (bytes uint64) {
	for _, m := range p.Up() {
		repair := m.Status().Repair
		bytes += repair.ReplayBytes + repair.DeltaBytes
	}
	return bytes
}
