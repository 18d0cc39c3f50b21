// Package promise judges a history against what Depot Ledger promises its clients, with one checker for
// each promise. It is written from the public documents alone and treats dots, contexts and sessions as
// opaque: what a context had seen is known only from the answer that it came with. docs/check.md says what
// each checker can and cannot see.
package promise

import (
	"fmt"

	"depotledger.example/depot/internal/lab/check/history"
)

// examplesMax bounds the evidence kept for one promise. One bug tends to break a promise thousands of times.
const examplesMax = 5

// Verdict is the outcome for one promise.
type Verdict struct {
	Name       string
	Promise    string
	Violations int
	Examples   []string
}

var checkers = []struct {
	name, promise string
	check         func(*model, *Verdict)
}{
	{"durability", "1. an acknowledged write is on the disk, and reaches every replica", checkDurability},
	{"updates", "2. a read returns exactly the values not overwritten", checkUpdates},
	{"sessions", "3. a pinned client reads its writes and never goes backwards", checkSessions},
	{"convergence", "4. healed replicas are identical within the bound", checkConvergence},
	{"trimming", "5. deleted data stays deleted, and an expired member resyncs", checkTrimming},
	{"counters", "an increment counts exactly once, until a write that saw it replaces it", checkCounters},
	{"batches", "a batch or a patch is seen all at once, everywhere", checkBatches},
	{"retries", "a retry gets the first answer and makes no second version", checkRetries},
	{"values", "each sibling is a write that was not refused, under a dot of its own", checkValues},
	{"watches", "a watch reports every change, in order, or says reset", checkWatches},
	{"conditions", "a conditional write is made if, and only if, the member holds what it expects", checkConditions},
	{"copies", "a write is on as many disks as its answer says", checkCopies},
	{"feed", "the feed lists every edit once, in order, or says that the position is gone", checkFeed},
	{"authors", "a value names the token that wrote it", checkAuthors},
	{"syncing", "a member is syncing only while an old disk or an expiry is made good", checkSyncing},
	{"damage", "a flipped bit costs some keys until it is repaired, and no write", checkDamage},
	{"answers", "answers have the documented form, and a context works anywhere, unless it is too far ahead", checkAnswers},
}

// Check returns a verdict for every promise.
func Check(h *history.History) []Verdict {
	m := newModel(h)
	verdicts := make([]Verdict, len(checkers))
	for i, checker := range checkers {
		verdicts[i] = Verdict{Name: checker.name, Promise: checker.promise}
		checker.check(m, &verdicts[i])
	}
	return verdicts
}

func (v *Verdict) broken(format string, args ...any) {
	v.Violations++
	if len(v.Examples) < examplesMax {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// blame counts against the promise each lapse that is its concern.
func (v *Verdict) blame(lapses []lapse, concerns func(lapse) bool) {
	for _, l := range lapses {
		if concerns(l) {
			v.broken("%v", l)
		}
	}
}
