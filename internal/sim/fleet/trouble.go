package fleet

import (
	"slices"
	"time"
)

// planTrouble plans what befalls the whole fleet after the timed load. All of it ends together.
func (f *fleet) planTrouble(sound []int) {
	during := func(lasts time.Duration, members []int, begin, end func(*member)) {
		for _, i := range members {
			f.at(f.healedAt()-lasts, func() { begin(f.members[i]) })
			f.at(f.healedAt(), func() { end(f.members[i]) })
		}
	}
	if f.Split > 0 {
		during(f.Split, sound[:len(sound)/2], func(m *member) { m.side = f.Members }, func(m *member) { m.side = 0 })
	}
	sound = slices.Clone(sound)
	f.rand.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
	during(f.TroubleFor, sound[:int(f.Down*float64(len(sound)))], (*member).stop, (*member).start)
	during(f.TroubleFor, sound[len(sound)-f.SlowRelays:],
		func(m *member) { m.machine.slowness *= starvedSlowness },
		func(m *member) { m.machine.slowness /= starvedSlowness })
	if f.Restart {
		for _, i := range sound {
			m := f.members[i]
			f.at(f.healedAt()+time.Millisecond, m.stop)
			f.at(f.healedAt()+time.Second+time.Duration(f.rand.Int64N(int64(time.Second))), m.start)
		}
	}
	switch {
	case f.LoadOn > 0:
		f.at(f.healedAt()-f.TroubleFor/2, f.recovery.beginCounting)
		f.at(f.healedAt(), f.recovery.begin)
	case f.Split > 0:
		f.at(f.healedAt(), f.meter.lookForAgreement)
	}
}

// troubled reports whether the surge and the delays are in force.
func (f *fleet) troubled() bool { return f.now >= f.healedAt()-f.TroubleFor && f.now < f.healedAt() }

// delayed returns how long a trip or a sync takes now.
func (f *fleet) delayed(d time.Duration) time.Duration {
	if f.troubled() {
		return scale(d, f.Delay)
	}
	return d
}

// A Recovery is how the fleet came out of its trouble, with the load still on.
type Recovery struct {
	// Goodput is the new edits a second that the mean member took in the second half of the trouble, and Twice the
	// share of all that it already had.
	Goodput, Twice float64
	// Owed is the edits that the median member and the last one lacked when the trouble ended.
	Owed, OwedMax float64
	// Live says that every member was under a second behind for calmSeconds on end, the first of them After the
	// trouble.
	Live  bool
	After time.Duration
	// Seconds describes each second since.
	Seconds []Second
}

// A Second is how the members stood at one time.
type Second struct {
	// Half of the members were no further behind than Half, and all than Last.
	Half, Last time.Duration
	// These count members: those that said they were catching up, and that took their lines for thin.
	CatchingUp, Thin int
	// Deltas counts the state deltas so far. Twice is the share of the last second's edits that came twice.
	Deltas int
	Twice  float64
}

const calmSeconds = 5

// recovery takes the figures of a Recovery.
type recovery struct {
	f *fleet
	Recovery
	edits, duplicates, deltas int
	calm                      int
	done                      bool
}

func (r *recovery) beginCounting() { r.edits, r.duplicates = 0, 0 }

func (r *recovery) twice() float64 { return float64(r.duplicates) / float64(max(1, r.edits)) }

func (r *recovery) begin() {
	f, sound := r.f, r.f.meter.sound()
	if f.TroubleFor > 0 {
		r.Goodput = float64(r.edits-r.duplicates) * f.Scale / float64(len(sound)) / (f.TroubleFor / 2).Seconds()
		r.Twice = r.twice()
	}
	owed := make([]float64, len(sound))
	for i, m := range sound {
		for origin, edits := range f.crews.edits {
			owed[i] += float64(len(edits)-int(m.replica.has[origin])) * f.Scale
		}
	}
	slices.Sort(owed)
	r.Owed, r.OwedMax = owed[len(owed)/2], owed[len(owed)-1]
	r.look()
}

// look notes how far the members are behind, each second until they are live or the load ends.
func (r *recovery) look() {
	f, sound := r.f, r.f.meter.sound()
	now, behind := Second{Deltas: r.deltas, Twice: r.twice()}, make([]time.Duration, len(sound))
	for i, m := range sound {
		for origin, edits := range f.crews.edits {
			if has := int(m.replica.has[origin]); !f.members[origin].faulty && has < len(edits) {
				behind[i] = max(behind[i], f.now-edits[has].made)
			}
		}
		if m.core == nil {
			behind[i] = max(behind[i], time.Second)
			continue
		}
		if m.core.CatchingUp() {
			now.CatchingUp++
		}
		if m.core.Outlet() != 0 {
			now.Thin++
		}
	}
	slices.Sort(behind)
	now.Half, now.Last = behind[len(behind)/2], behind[len(behind)-1]
	r.beginCounting()
	if r.Seconds, r.calm = append(r.Seconds, now), r.calm+1; now.Last >= time.Second {
		r.calm = 0
	}
	since := f.now - f.healedAt()
	if r.Live, r.After = r.calm >= calmSeconds, since; r.Live {
		r.After -= (calmSeconds - 1) * time.Second
	}
	if r.done = r.Live || since >= f.LoadOn; !r.done {
		f.at(f.now+time.Second, r.look)
	}
}
