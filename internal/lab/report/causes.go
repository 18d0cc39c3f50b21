package report

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// A cause is why one member was the last to show an edit. An edit has the first of these that fits.
type cause int

const (
	neverShown cause = iota
	lateEverywhere
	afterFault
	hostTookCore
	moreWork
	slowerCore
	awaitedDisk
	awaitedOthers
	causes
)

var causeNames = [causes]string{
	neverShown:     "a fault: the save failed, or a member never showed it",
	lateEverywhere: "waiting for its writer or relays: most of its extra delay was at half of the members too",
	afterFault:     "a fault: the member had come back within 30 s",
	hostTookCore:   "a slower machine: its host paused it for half of the delay, or took a fifth of its core",
	moreWork:       "more work: its core was 90% full, with twice the median's saves or bytes sent",
	slowerCore:     "a slower machine: its core was 90% full, with the usual work",
	awaitedDisk:    "its disk: the core waited for that a fifth of the time",
	awaitedOthers:  "waiting for others: it had core to spare, so a lost packet, a linger or a relay",
}

// evidence is what is known of a member while it was late with an edit.
type evidence struct {
	last, half time.Duration // how much longer than usual the edit took to the last member, and to half of them
	cameBack   bool
	paused     time.Duration
	rates      Rates
	work       float64 // the larger of its saves and its bytes sent, over the median member's
}

func (e evidence) cause() cause {
	const full, aFifth, twice = 0.9, 0.2, 2
	switch {
	case e.last == Never:
		return neverShown
	case e.half > e.last/2:
		return lateEverywhere
	case e.cameBack:
		return afterFault
	case e.paused > (e.last-e.half)/2 || e.rates.CoreStolen >= aFifth:
		return hostTookCore
	case e.rates.CoreBusy+e.rates.CoreStolen >= full && e.work >= twice:
		return moreWork
	case e.rates.CoreBusy+e.rates.CoreStolen >= full:
		return slowerCore
	case e.rates.CoreDisk >= aFifth:
		return awaitedDisk
	}
	return awaitedOthers
}

// blame returns the cause of each of some slow edits' delays, given all the paths of the main job.
func (f *Field) blame(slow, all []path) (blamed []cause) {
	const lately = 30 * time.Second
	var saves, sent []float64
	for r := range f.present {
		saves, sent = append(saves, float64(r.Made)), append(sent, RatesOf(r, f.Measured()).Sent)
	}
	medianSaves, medianSent := quantile(saves, 0.5), quantile(sent, 0.5)
	usualLast, _ := phaseTimes(all, f.Measured(), atLast)
	usualHalf, _ := phaseTimes(all, f.Measured(), atHalf)
	for _, p := range slow {
		e, r := evidence{last: since(usualLast.At(0.5), p.took[atLast])}, f.Results[p.last]
		if e.last != Never {
			late := Period{p.Due, p.Due + p.took[atLast]}
			e.half = since(usualHalf.At(0.5), p.took[atHalf])
			// The period is widened to hold the middle of a reading.
			e.rates = RatesOf(r, Period{late.From - load.ReadingInterval/2, late.To + load.ReadingInterval/2})
			e.paused, e.work = pausedIn(r, late), max(float64(r.Made)/medianSaves, e.rates.Sent/medianSent)
			e.cameBack = slices.ContainsFunc(f.absences[r.Member], func(a absence) bool {
				return a.To <= p.Due && p.Due-a.To < lately
			})
		}
		blamed = append(blamed, e.cause())
	}
	return blamed
}

func pausedIn(r *load.Result, p Period) (paused time.Duration) {
	for _, pause := range r.Placement.Pauses {
		paused += max(0, min(pause.Due+pause.Took, p.To)-max(pause.Due, p.From))
	}
	return paused
}

// slowest returns those of the edits due in p whose time to the last member is at least the quantile q.
func slowest(paths []path, p Period, q float64) []path {
	times, _ := phaseTimes(paths, p, atLast)
	return slices.DeleteFunc(slices.Clone(paths), func(path path) bool {
		return path.Apart || !p.Holds(path.Due) || path.took[atLast] < times.At(q)
	})
}
