package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
)

// Result is a run's figures.
type Result struct {
	// Everywhere runs from when an edit was due until the last current member showed it, and Save until it was on its own disk.
	Everywhere, Save Times
	// ButSix is Everywhere for the last member but six.
	ButSix Times
	// Followed counts the edits in Everywhere, and Missed those that some member had yet to show at the end.
	Followed, Missed int

	// Straggler is the member that was most often the last to show an edit.
	Straggler Straggler

	Neighbours float64
	Linger     time.Duration
	// Hops gives, for each number of hops, the share of edits whose furthest member is that far at the end.
	Hops []float64

	// These are means over the members that were always current. Mbit is what each sends, Twice the share of edits
	// that it already had, and CPU the share of its core that live work takes.
	Frames, Mbit, Twice, CPU float64
	// MbitMax and CPUMax are the busiest one's.
	MbitMax, CPUMax float64
	// IntakeMax is the most edits that one of them received in a second, duplicates included.
	IntakeMax int

	// Level runs from a member's return until it is current, and Offline until every other has the edits that it made meanwhile.
	Level, Offline Times
	// Behind counts the members that had come back, and were not level at the end.
	Behind int
	// Agreed runs from the healing of a split until the members with no fault are identical, or for agreementMax.
	Agreed   time.Duration
	Recovery Recovery
}

// A Straggler describes a member, and the share of edits that it was the last to show.
type Straggler struct{ Share, Slowness, Stolen, CPU, Mbit, OwnEdits float64 }

// Times sums up some durations.
type Times struct{ P50, P90, P99, Max time.Duration }

func timesOf(all []time.Duration) Times {
	if slices.Sort(all); len(all) == 0 {
		return Times{}
	}
	return Times{all[len(all)/2], all[len(all)*9/10], all[len(all)*99/100], all[len(all)-1]}
}

// A followed edit is timed at every member.
type followed struct {
	origin, last *member
	due, latest  time.Duration
	// lastSeven are the latest times at which members showed it, as a ring, and sightings counts all such times.
	lastSeven [7]time.Duration
	sightings int
	shown     int // by members that no fault touches
}

// An absence is the time for which a member is not current. Its times are never until they have come.
type absence struct{ from, back, level, spread time.Duration }

const never = time.Duration(math.MaxInt64)

// touches reports whether any of some period falls in the absence, which may be nil.
func (a *absence) touches(from, until time.Duration) bool {
	return a != nil && a.from <= until && from < a.level
}

// A meter takes a run's figures, by the lab's definitions.
type meter struct {
	f                 *fleet
	timing            bool
	followed          []*followed
	saves             []time.Duration
	edits, duplicates int
	before            []usage
	intakes           map[intake]int
	// costs holds each sound member's figures, in case it proves to be the straggler.
	costs  []Straggler
	result Result
}

// An intake names the edits that one member received in one second.
type intake struct {
	member int
	second time.Duration
}

type usage struct {
	cpu          time.Duration
	sent, frames int64
	own          int32
}

func usageOf(m *member) usage {
	return usage{m.machine.used, m.nic.sent, m.nic.frames, m.replica.synced}
}

func (t *meter) begin() {
	t.timing, t.intakes = true, map[intake]int{}
	for _, m := range t.f.members {
		t.before = append(t.before, usageOf(m))
	}
}

// follow returns nil for an edit that is not in the sample.
func (t *meter) follow(origin *member, due time.Duration) *followed {
	if !t.timing || origin.starved || t.f.rand.Float64()*t.f.Rate >= t.f.Sample {
		return nil
	}
	t.followed = append(t.followed, &followed{origin: origin, due: due})
	return t.followed[len(t.followed)-1]
}

func (t *meter) saved(due time.Duration) {
	if t.timing {
		t.saves = append(t.saves, t.f.now-due)
	}
}

func (t *meter) received(m *member, edits, duplicates int) {
	if r := &t.f.recovery; !m.faulty {
		r.edits, r.duplicates = r.edits+edits, r.duplicates+duplicates
	}
	if t.timing && !m.faulty {
		t.intakes[intake{m.index, t.f.now.Truncate(time.Second)}] += edits
		t.edits, t.duplicates = t.edits+edits, t.duplicates+duplicates
	}
}

// watch notes when a member shows an edit that it has delivered, which is once that is on its disk (R5).
func (t *meter) watch(m *member, e *followed) {
	m.machine.sync(func() {
		if !m.absence.touches(e.due, t.f.now) && m.nic.mbit == t.f.Mbit && !m.starved {
			e.latest, e.last = t.f.now, m
			e.lastSeven[e.sightings%len(e.lastSeven)] = t.f.now
			e.sightings++
		}
		if !m.faulty {
			e.shown++
		}
	})
}

func (t *meter) left(m *member) { m.absence = &absence{t.f.now, never, never, never} }

// returned looks at a member until it is level, and its offline edits are everywhere.
func (t *meter) returned(m *member) {
	const every = 100 * time.Millisecond
	f, a, own := t.f, m.absence, dot{int32(m.index), m.replica.synced}
	a.back = f.now
	var look func()
	look = func() {
		if a.level == never && t.isLevel(m) && (f.Backlog == 0 || a.spread != never) { // after so long a cut it would be behind for longer
			a.level = f.now
		}
		if a.spread == never && !slices.ContainsFunc(f.members, func(m *member) bool { return !m.faulty && !m.replica.covers(own) }) {
			a.spread = f.now
		}
		if max(a.level, a.spread) == never {
			f.at(f.now+every, look)
		}
	}
	look()
}

// isLevel reports whether a member is live, and lacks nothing that a member with no fault made over a second ago.
func (t *meter) isLevel(m *member) bool {
	for origin, edits := range t.f.crews.edits {
		if has := int(m.replica.has[origin]); !t.f.members[origin].faulty && has < len(edits) && edits[has].made < t.f.now-time.Second {
			return false
		}
	}
	return m.core.Phase() == protocol.Live && !m.core.CatchingUp()
}

// agreementMax is how long a run waits for agreement after a split: three times the bound.
const agreementMax = time.Minute

func (t *meter) awaitsAgreement() bool {
	return t.f.Split > 0 && t.f.LoadOn == 0 && t.result.Agreed == 0
}

func (t *meter) lookForAgreement() {
	const every = 100 * time.Millisecond
	f, sound := t.f, t.sound()
	f.at(f.now+every, func() {
		differs := func(m *member) bool { return !slices.Equal(m.replica.has, sound[0].replica.has) }
		if waited := f.now - f.healedAt(); waited >= agreementMax || !slices.ContainsFunc(sound, differs) {
			t.result.Agreed = waited
		} else {
			t.lookForAgreement()
		}
	})
}

// sound returns the members that no fault touches.
func (t *meter) sound() []*member {
	return slices.DeleteFunc(slices.Clone(t.f.members), func(m *member) bool { return m.faulty })
}

// end takes the figures of the timed load.
func (t *meter) end() {
	r, seconds, sound := &t.result, t.f.Duration.Seconds(), t.sound()
	n := float64(len(sound))
	t.costs = make([]Straggler, t.f.Members)
	for _, m := range sound {
		now, before := usageOf(m), t.before[m.index]
		mbit, cpu := float64(now.sent-before.sent)*8/1e6/seconds, (now.cpu-before.cpu).Seconds()/seconds
		r.Mbit, r.MbitMax, r.CPU, r.CPUMax = r.Mbit+mbit/n, max(r.MbitMax, mbit), r.CPU+cpu/n, max(r.CPUMax, cpu)
		r.Frames += float64(now.frames-before.frames) / seconds / n
		t.costs[m.index] = Straggler{Slowness: m.machine.slowness, Stolen: m.machine.stolen, CPU: cpu, Mbit: mbit, OwnEdits: float64(now.own-before.own) / seconds}
		r.Neighbours += float64(len(m.links)) / n
	}
	t.timing, r.Twice, r.Linger, r.Hops = false, float64(t.duplicates)/float64(max(1, t.edits)), sound[0].core.Linger(), t.hops(sound)
}

func (t *meter) hops(sound []*member) (shares []float64) {
	var edits float64
	for _, origin := range sound {
		edits += float64(origin.replica.synced)
	}
	for _, origin := range sound {
		furthest := 0
		for _, m := range sound {
			furthest = max(furthest, t.distance(m, origin))
		}
		shares = append(shares, make([]float64, max(0, furthest+1-len(shares)))...)
		shares[furthest] += float64(origin.replica.synced) / max(1, edits)
	}
	return shares
}

// distance follows the routes from a member to an origin, as far as they go. A route's own count includes its detours.
func (t *meter) distance(m, origin *member) (hops int) {
	for ; m != origin && m.core != nil && hops < protocol.Unreachable; hops++ {
		route, reachable := m.core.Route(idOf(origin.index))
		if !reachable {
			break
		}
		m = t.f.members[indexOf(route.Via)]
	}
	return hops
}

func (t *meter) finish() Result {
	r, sound := t.result, len(t.sound())
	var everywhere, butSix, level, offline []time.Duration
	for _, e := range t.followed {
		const leaving = time.Second // an edit made just before a fault may not have left
		if e.origin.absence.touches(e.due, e.due+leaving) {
			continue
		}
		if e.shown < sound-1 || e.shown < sound && e.origin.faulty {
			r.Missed, e.latest = r.Missed+1, t.f.now
		}
		everywhere, butSix = append(everywhere, e.latest-e.due), append(butSix, max(0, slices.Min(e.lastSeven[:])-e.due))
		if e.last != nil {
			t.costs[e.last.index].Share++
		}
	}
	r.Straggler = slices.MaxFunc(t.costs, func(a, b Straggler) int { return cmp.Compare(a.Share, b.Share) })
	r.Straggler.Share /= float64(max(1, len(everywhere)))
	for _, m := range t.f.members {
		if a := m.absence; a != nil && a.back != never {
			level, offline = append(level, min(a.level, t.f.now)-a.back), append(offline, min(a.spread, t.f.now)-a.back)
			if a.level == never {
				r.Behind++
			}
		}
	}
	for _, edits := range t.intakes {
		r.IntakeMax = max(r.IntakeMax, int(float64(edits)*t.f.Scale))
	}
	r.ButSix, r.Recovery = timesOf(butSix), t.f.recovery.Recovery
	r.Followed, r.Everywhere, r.Save, r.Level, r.Offline = len(everywhere), timesOf(everywhere), timesOf(t.saves), timesOf(level), timesOf(offline)
	return r
}
