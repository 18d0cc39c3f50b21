package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// Never is the time of what did not happen.
const Never = time.Duration(math.MaxInt64)

const (
	// caughtUpWithin is how far behind the pace a returning member may be, at two
	// readings in a row, and count as reachable again.
	caughtUpWithin = time.Second
	// cutNoticedWithin bounds how long a member takes to give up its silent links.
	cutNoticedWithin = 20 * time.Second
)

// Excuses says when members do not count as reachable. Being slow or behind is
// never an excuse, except while catching up from one.
type Excuses struct {
	Named map[string][]Period // by the member's name
	// OwnWord also excuses a member that is down, syncing or has no neighbour. It
	// is for runs whose faults the lab does not make itself.
	OwnWord bool
}

// Period is a stretch of a run, from From until just before To.
type Period struct{ From, To time.Duration }

// Holds reports whether t is in the period.
func (p Period) Holds(t time.Duration) bool { return p.From <= t && t < p.To }

// Length returns how long the period is.
func (p Period) Length() time.Duration { return p.To - p.From }

// pace is every member's readings in order of time, each with the most edits that
// any member had delivered by then.
type pace []load.Reading

func paceOf(results []*load.Result) (p pace) {
	for _, r := range results {
		p = append(p, r.Readings...)
	}
	slices.SortFunc(p, func(a, b load.Reading) int { return cmp.Compare(a.At, b.At) })
	for i := 1; i < len(p); i++ {
		p[i].Edits = max(p[i].Edits, p[i-1].Edits)
	}
	return p
}

func (p pace) keptBy(r load.Reading) bool {
	later := sort.Search(len(p), func(i int) bool { return p[i].At > r.At-caughtUpWithin })
	return r.Condition == load.Serving && (later == 0 || r.Edits >= p[later-1].Edits)
}

// caughtUp returns the first two readings in a row, from back on, at which a member kept pace.
func (p pace) caughtUp(readings []load.Reading, back time.Duration) (first, second time.Duration) {
	for i, r := range readings {
		if r.At >= back && p.keptBy(r) {
			if next := readings[min(i+1, len(readings)-1)]; p.keptBy(next) {
				return r.At, next.At
			}
		}
	}
	return Never, Never
}

// An excuse is a period in which a member was out of reach.
type excuse struct {
	Period
	source source
}

// A source is how an excuse is known. A higher one dates the member's return better.
type source int

const (
	saidSyncing source = iota // which it also does once it is back
	seemedGone                // down, or with no neighbour
	named                     // by whoever made the fault
)

// An absence is the whole time that a member was out of reach, or catching up from that.
type absence struct {
	Period
	back, level time.Duration // when its link or process returned, and when it first kept pace
	source      source        // of back
}

// absencesOf returns a member's absences, in order.
func (e Excuses) absencesOf(r *load.Result, pace pace) (absences []absence) {
	var excuses []excuse
	for _, p := range e.Named[r.Name] {
		excuses = append(excuses, excuse{p, named})
	}
	if p := r.Placement; p != nil && p.Restarted > 0 {
		excuses = append(excuses, excuse{Period{p.Killed, p.Restarted}, named})
	}
	if e.OwnWord {
		excuses = append(excuses, confessed(r.Readings)...)
	}
	slices.SortFunc(excuses, func(a, b excuse) int { return cmp.Compare(a.From, b.From) })
	for _, x := range excuses {
		if len(absences) == 0 || x.From > absences[len(absences)-1].To {
			absences = append(absences, absence{Period: Period{x.From, x.From}, back: x.From})
		}
		a := &absences[len(absences)-1]
		if x.To > a.level || a.To == a.From {
			a.level, a.To = pace.caughtUp(r.Readings, x.To)
		}
		if x.source > a.source || x.source == a.source && x.source != saidSyncing && x.To > a.back {
			a.back, a.source = x.To, x.source
		}
	}
	return absences
}

// confessed returns an excuse for each reading at which a member was out of reach,
// from when that may have begun.
func confessed(readings []load.Reading) (excuses []excuse) {
	var lastHeard time.Duration
	for _, r := range readings {
		switch lately := (Period{r.At - load.ReadingInterval, r.At + 1}); {
		case r.At < 0:
		case r.Condition == load.CutOff:
			excuses = append(excuses, excuse{Period{max(lastHeard, r.At-cutNoticedWithin), r.At + 1}, seemedGone})
		case r.Condition == load.Down:
			excuses = append(excuses, excuse{lately, seemedGone})
		case r.Condition == load.Syncing:
			excuses = append(excuses, excuse{lately, saidSyncing})
		case r.Delivered > 0:
			lastHeard = r.At - load.ReadingInterval
		}
	}
	return excuses
}

// reachableUntil returns when a member was next out of reach, from t on.
func (run *Run) reachableUntil(member int, t time.Duration) time.Duration {
	for _, p := range run.absences[member] {
		if t < p.To {
			return max(p.From, t)
		}
	}
	return Never
}

// Steady returns the results of the members that were reachable all through p.
func (run *Run) Steady(p Period) (results []*load.Result) {
	for r := range run.present {
		if run.reachableUntil(r.Member, p.From) >= p.To {
			results = append(results, r)
		}
	}
	return results
}
