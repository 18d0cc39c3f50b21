package report

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/load"
)

// A phase is a point on an edit's way to every member.
type phase int

const (
	atOwn      phase = iota
	atFirstHop       // as many members as one tells itself: the square root of them all
	atHalf
	atMost // 90%
	atAllButSix
	atLast
	phases
)

var phaseNames = [phases]string{"its own member", "the first hop's members", "half of the members", "90%",
	"all but six", "the last"}

// A path is a Spread in more detail, beside what a perfect program would have taken for the same edit.
type path struct {
	Spread
	took, limit [phases]time.Duration
	last        int // the member
}

// A floor is what the hardware typically takes.
type floor struct{ sync, hop time.Duration }

// bare returns a quantile of what all the machines' probes measured, in milliseconds.
func (f *Field) bare(q float64, of func(*load.Probes) *hdrhistogram.Snapshot) float64 {
	var snapshots []*hdrhistogram.Snapshot
	for _, p := range f.probes {
		if s := of(p); s != nil {
			snapshots = append(snapshots, s)
		}
	}
	return Quantile(q, snapshots...)
}

// slowestBareSync returns the longest that one machine's probe waited for its disk, in milliseconds.
func (f *Field) slowestBareSync(machine int) float64 {
	if p := f.probes[machine]; p != nil && p.Syncs != nil {
		return Quantile(1, p.Syncs)
	}
	return math.NaN()
}

func bareSyncs(p *load.Probes) *hdrhistogram.Snapshot { return p.Syncs }
func bareTrips(p *load.Probes) *hdrhistogram.Snapshot { return p.Trips }

func (f *Field) floor() floor {
	typical := func(of func(*load.Probes) *hdrhistogram.Snapshot) time.Duration {
		if millis := f.bare(0.5, of); !math.IsNaN(millis) {
			return time.Duration(millis * float64(time.Millisecond))
		}
		return 0
	}
	return floor{sync: typical(bareSyncs), hop: typical(bareTrips) / 2}
}

// runsAt returns the first moment from t on at which a member's core was not paused.
func runsAt(r *load.Result, t time.Duration) time.Duration {
	pauses := r.Placement.Pauses
	if later := sort.Search(len(pauses), func(i int) bool { return pauses[i].Due > t }); later > 0 {
		return max(t, pauses[later-1].Due+pauses[later-1].Took)
	}
	return t
}

// paths follows each sampled edit that was made within reach to every member that stayed so until it showed the edit.
// It also returns the delays at each member.
//
// The limit is that of a program which takes no processor time and loses no packet. Its writer syncs once its core
// runs, the edit makes two hops, and each reader syncs once its own core runs. The relay's pauses are not allowed for.
func (f *Field) paths() (paths []path, shown [][]time.Duration) {
	l, floor := f.lineage(), f.floor()
	shown = make([][]time.Duration, len(f.Results))
	for r := range f.present {
		shown[r.Member] = l.shown(r.Sightings)
	}
	var took, limit Times
	for i, spread := range f.Spreads() {
		p, latest := path{Spread: spread}, time.Duration(math.MinInt64)
		saved := runsAt(f.Results[p.Writer], p.Due) + floor.sync
		took, limit = took[:0], limit[:0]
		for r := range f.present {
			at, stays := shown[r.Member][i], f.reachableUntil(r.Member, p.Due)
			if counted := min(at, stays); counted > latest && stays > p.Due {
				p.last, latest = r.Member, counted
			}
			if at <= stays {
				took = append(took, since(p.Due, at))
				limit = append(limit, runsAt(r, saved+2*floor.hop)+floor.sync-p.Due)
			}
		}
		if p.Failed || len(took) == 0 {
			took, limit = append(took[:0], Never), append(limit, saved-p.Due)
		}
		p.took, p.limit = rankPhases(took), rankPhases(limit)
		p.took[atOwn], p.took[atAllButSix], p.took[atLast] = since(p.Due, shown[p.Writer][i]), p.AllButSix, p.Everywhere
		p.limit[atOwn], p.limit[atFirstHop] = saved-p.Due, saved+floor.hop+floor.sync-p.Due
		paths = append(paths, p)
	}
	return paths, shown
}

func since(from, to time.Duration) time.Duration {
	if to == Never {
		return Never
	}
	return max(0, to-from)
}

// rankPhases sorts the times of the members that an edit reached, and returns those of the phases after atOwn.
func rankPhases(times Times) (at [phases]time.Duration) {
	slices.Sort(times)
	n := len(times)
	at[atFirstHop], at[atHalf], at[atMost] = times[min(n-1, int(math.Sqrt(float64(n))))], times.At(0.5), times.At(0.9)
	at[atAllButSix], at[atLast] = times[max(0, n-1-stragglers)], times[n-1]
	return at
}

// phaseTimes returns the sorted times of one phase, and their limits, for the edits that were due in p within reach.
func phaseTimes(paths []path, p Period, at phase) (took, limit Times) {
	for _, path := range paths {
		if !path.Apart && p.Holds(path.Due) {
			took, limit = append(took, path.took[at]), append(limit, path.limit[at])
		}
	}
	slices.Sort(took)
	slices.Sort(limit)
	return took, limit
}
