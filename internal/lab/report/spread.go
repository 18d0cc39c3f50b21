package report

import (
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// escapeTime is how long after its origin went away an edit may first show
// elsewhere, and be taken to have left in time.
const escapeTime = 2 * load.ReadingInterval

const (
	// stragglers is how many of the last replicas AllButSix leaves out: a hundredth of Hollin's.
	stragglers = 6
	// spellLength is the length of the periods that WorstSpell compares.
	spellLength = 10 * time.Second
)

// Spread is how one sampled edit reached the replicas.
type Spread struct {
	Writer int
	Due    time.Duration
	Failed bool
	// Everywhere is how long it took until the last reachable replica showed it.
	// It is Never if the edit failed, or if one of them never showed it.
	Everywhere time.Duration
	// AllButSix is the same for the last replica but six, which one bad machine does not decide.
	AllButSix time.Duration
	// Apart is set when its own depot was out of reach before it could leave.
	Apart bool
}

// Spreads is the spreads of many edits.
type Spreads []Spread

// Spreads follows each sampled edit to every replica.
func (run *Run) Spreads() Spreads {
	l := run.lineage()
	spreads := make(Spreads, len(l.edits))
	escaped := slices.Repeat([]time.Duration{Never}, len(l.edits))
	latest := make([][stragglers + 1]time.Duration, len(l.edits)) // each in rising order
	for r := range run.present {
		for i, at := range l.shown(r.Sightings) {
			e := l.edits[i]
			// To reach only members that went away with its writer is not to escape.
			left, stays := run.reachableUntil(e.ID.Writer(), e.Due), run.reachableUntil(r.Member, e.Due)
			if r.Member != e.ID.Writer() && (stays == Never || stays-left > escapeTime) {
				escaped[i] = min(escaped[i], at)
			}
			// A member that goes away meanwhile still counts for as long as it was there.
			if at = min(at, stays); at != Never {
				at -= e.Due
			}
			if at > latest[i][0] {
				latest[i][0] = at
				slices.Sort(latest[i][:])
			}
		}
	}
	for i, e := range l.edits {
		left := run.reachableUntil(e.ID.Writer(), e.Due)
		spreads[i].Writer, spreads[i].Due, spreads[i].Failed = e.ID.Writer(), e.Due, e.Failed
		spreads[i].Apart = left == e.Due || left-e.Due < escapeTime && (e.Failed || escaped[i]-left > escapeTime)
		spreads[i].Everywhere, spreads[i].AllButSix = latest[i][stragglers], latest[i][0]
		if e.Failed {
			spreads[i].Everywhere, spreads[i].AllButSix = Never, Never
		}
	}
	return spreads
}

// Everywhere returns the sorted times of the edits due in p at reachable depots.
func (spreads Spreads) Everywhere(p Period) Times {
	return spreads.times(p, func(s Spread) time.Duration { return s.Everywhere })
}

// AllButSix is Everywhere for the last replica but six.
func (spreads Spreads) AllButSix(p Period) Times {
	return spreads.times(p, func(s Spread) time.Duration { return s.AllButSix })
}

// WorstSpell returns the ten seconds of p whose edits have the highest p99, and that p99 in milliseconds.
// It tries a start at every second, so that no bad moment is halved by a boundary.
func (spreads Spreads) WorstSpell(p Period) (worst Period, p99 float64) {
	for from := p.From; from == p.From || from+spellLength <= p.To; from += time.Second {
		window := Period{from, min(from+spellLength, p.To)}
		if millis := spreads.Everywhere(window).Millis(0.99); millis > p99 {
			worst, p99 = window, millis
		}
	}
	return worst, p99
}

func (spreads Spreads) times(p Period, of func(Spread) time.Duration) Times {
	var times Times
	for _, s := range spreads {
		if !s.Apart && p.Holds(s.Due) {
			times = append(times, of(s))
		}
	}
	slices.Sort(times)
	return times
}

// SaveTimes returns the sorted times of a real member's saves that were due in p.
func SaveTimes(r *load.Result, p Period) (times Times) {
	for _, save := range r.Saves {
		if p.Holds(save.Due) {
			times = append(times, save.Took)
		}
	}
	slices.Sort(times)
	return times
}

// Times is durations in rising order.
type Times []time.Duration

// Millis returns the quantile q in milliseconds: infinite for Never, and NaN if there are no times.
func (t Times) Millis(q float64) float64 {
	if len(t) == 0 {
		return math.NaN()
	}
	return Millis(t.At(q))
}

// At returns the quantile q. There must be some times.
func (t Times) At(q float64) time.Duration { return t[max(0, int(math.Ceil(q*float64(len(t))))-1)] }

// Misses returns how many of the times are Never.
func (t Times) Misses() int {
	first, _ := slices.BinarySearch(t, Never)
	return len(t) - first
}

// Millis returns d in milliseconds, and infinity for Never.
func Millis(d time.Duration) float64 {
	if d == Never {
		return math.Inf(1)
	}
	return d.Seconds() * 1000
}
