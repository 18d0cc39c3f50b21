package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
)

// The rare paths. A local run that misses one has not shown much, and fails.
const (
	stateDeltas  = "partial state deltas"
	trims        = "trims of tombstones"
	expiries     = "expiries"
	fullResyncs  = "full resyncs"
	lostSessions = "lost sessions"
	quietWatches = "watches compared"
	damageFound  = "damaged places found" // needed only if bits were flipped
)

var requiredCalls = []string{
	"get", "scan", "change", "put", "delete", "batch",
	"document get", "document scan", "document change", "document patch", "document delete", "document batch",
	"conditional put", "conditional document patch", "copied put", "copied document patch", "feed",
}

var requiredPaths = []string{stateDeltas, trims, expiries, fullResyncs, lostSessions, quietWatches}

// tally counts things by name.
type tally map[string]int64

func (t tally) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, t[name]))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func tallyOps(ops []*history.Op) (answered, failed tally) {
	answered, failed = tally{}, tally{}
	for _, op := range ops {
		switch {
		case op.Answered():
			answered[op.Call()]++
		case op.Status != 0:
			failed[fmt.Sprint(op.Status, " ", op.Code)]++
		case op.Unsent:
			failed["no connection"]++
		case len(op.Writes) > 0:
			failed["writes with no answer"]++
		default:
			failed["reads with no answer"]++
		}
	}
	return answered, failed
}

func tallyFaults(faults []*history.Fault) tally {
	t := tally{}
	for _, fault := range faults {
		t[fault.Kind]++
	}
	return t
}

// tallyPaths counts the rare paths that the run reached. Members' counters die with their processes and are
// only sampled, so these are lower bounds.
func tallyPaths(h *history.History) tally {
	t := tally{}
	last := map[string]*history.Sample{}
	for _, sample := range h.Samples {
		var before history.Status
		if earlier := last[sample.Member]; earlier != nil && sample.Follows(earlier) {
			before = earlier.Status
		}
		t.addProgress(before, sample.Status)
		last[sample.Member] = sample
	}
	for _, op := range h.Ops {
		if op.SessionLost() {
			t[lostSessions]++
		}
	}
	for _, survey := range h.Surveys {
		t[quietWatches] += int64(len(survey.Streams))
	}
	return t
}

func (t tally) addProgress(before, now history.Status) {
	t["replays"] += now.Repair.Replays - before.Repair.Replays
	t[damageFound] += now.Damage.Found - before.Damage.Found
	t["resumed transfers"] += now.Repair.Resumes - before.Repair.Resumes
	resyncs := now.FullResyncs - before.FullResyncs
	t[fullResyncs] += resyncs
	t[stateDeltas] += now.Repair.StateDeltas - before.Repair.StateDeltas - resyncs // a full resync counts as one
	if now.Tombstones < before.Tombstones {
		t[trims]++
	}
	for _, member := range now.Expired {
		if !slices.Contains(before.Expired, member) {
			t[expiries]++
		}
	}
}
