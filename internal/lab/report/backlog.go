package report

import (
	"slices"
	"sort"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// A Backlog says how many edits each member lacked, all through a run. It compares the sum of the member's clock with
// the edits that had been saved anywhere, so it believes nothing that a member says of its own lag or phase, and it
// sees a fleet that is all behind together.
type Backlog struct {
	run   *Run
	saved []float64 // by all the loads, before each second
	// others are the edits that no load here has counted: the first records, the members' own, and a lost machine's.
	// At each of these times there were at least so many, since some member's clock had them.
	others []mark
}

type mark struct {
	at    time.Duration
	edits float64
}

// Backlog works that out from the loads' counts and the readings.
func (run *Run) Backlog() *Backlog {
	b := &Backlog{run: run, saved: []float64{0}}
	for r := range run.present {
		b.saved = append(b.saved, make([]float64, max(0, len(r.Saved)+1-len(b.saved)))...)
		for second, n := range r.Saved {
			b.saved[second+1] += float64(n)
		}
	}
	for i := 1; i < len(b.saved); i++ {
		b.saved[i] += b.saved[i-1]
	}
	most := 0.0
	for _, reading := range paceOf(slices.Collect(run.present)) {
		// Saves are known only by the second. Rounding up keeps a burst from being taken for others' edits for good.
		second := (reading.At + time.Second - 1).Truncate(time.Second)
		if others := float64(reading.Edits) - b.Saved(second); others > most {
			b.others, most = append(b.others, mark{reading.At, others}), others
		}
	}
	return b
}

// Saved returns how many edits the loads had saved by t.
func (b *Backlog) Saved(t time.Duration) float64 {
	second := int(max(t, 0) / time.Second)
	if second >= len(b.saved)-1 {
		return b.saved[len(b.saved)-1]
	}
	return b.saved[second] + (b.saved[second+1]-b.saved[second])*(max(t, 0)%time.Second).Seconds()
}

// made returns the sum of the clock of a replica that had everything at t.
func (b *Backlog) made(t time.Duration) float64 {
	if later := sort.Search(len(b.others), func(i int) bool { return b.others[i].at > t }); later > 0 {
		return b.Saved(t) + b.others[later-1].edits
	}
	return b.Saved(t)
}

// Lacking returns how many edits a member lacked at its last reading up to t. One that has not answered
// for two readings is taken to have had nothing since.
func (b *Backlog) Lacking(r *load.Result, t time.Duration) float64 {
	last := lastReading(r, t)
	if t-last.At <= 2*load.ReadingInterval {
		t = last.At
	}
	return max(0, b.made(t)-float64(last.Edits))
}

// lastReading returns the last up to t that a member answered, or else a zero one.
func lastReading(r *load.Result, t time.Duration) load.Reading {
	later := sort.Search(len(r.Readings), func(i int) bool { return r.Readings[i].At > t })
	for _, reading := range slices.Backward(r.Readings[:later]) {
		if reading.Condition != load.Down {
			return reading
		}
	}
	return load.Reading{At: -time.Hour}
}

// Behind returns how far behind each member was at t, in seconds of some rate.
func (b *Backlog) Behind(t time.Duration, rate float64) (behind Times) {
	for r := range b.run.present {
		behind = append(behind, time.Duration(b.Lacking(r, t)/rate*float64(time.Second)))
	}
	slices.Sort(behind)
	return behind
}

// Live returns how far into p each member was first under a second of the usual load behind, and from when it stayed
// so until the end of p. Either may be Never. They are rounded up to a second.
func (b *Backlog) Live(p Period) (first, stays Times) {
	for r := range b.run.present {
		from, since := Never, Never
		for t := p.From + load.ReadingInterval; t <= p.To; t += load.ReadingInterval {
			if b.Lacking(r, t) >= b.run.Plan.Rate*caughtUpWithin.Seconds() {
				since = Never
			} else if since == Never {
				from, since = min(from, t-p.From), t-p.From
			}
		}
		first, stays = append(first, from), append(stays, since)
	}
	slices.Sort(first)
	slices.Sort(stays)
	return first, stays
}

// Applied returns the edits a second that the mean member added to its clock in p.
func (b *Backlog) Applied(p Period) float64 {
	var sum, members float64
	for r := range b.run.present {
		// Both readings are within p, so that a step is not credited with the rate of the one before.
		from, to := lastReading(r, p.From+load.ReadingInterval), lastReading(r, p.To)
		if from.Edits == 0 { // its machine had not joined
			continue
		}
		if members++; to.At > from.At {
			sum += float64(to.Edits-from.Edits) / (to.At - from.At).Seconds()
		}
	}
	return sum / members
}
