package replica

import "time"

// ages follow how old a watch's edits are when they come, by their origins' wall clocks.
// Wrong clocks only move a wait between none and the whole gap.
type ages struct {
	usual   time.Duration // a running mean
	samples time.Duration
	excess  time.Duration // the most by which an edit not yet shown was older than that
}

func (a *ages) note(age time.Duration) {
	const samplesMax, ageMax = 32, 2 * time.Second
	age = min(max(age, -ageMax), ageMax)
	a.samples = min(a.samples+1, samplesMax)
	a.usual += (age - a.usual) / a.samples
	a.excess = max(a.excess, age-a.usual)
}

// shorten takes from a gap what the edits have lost on their way. An edit is everywhere
// when its latest copy is shown, so the early copies can wait for free and the late ones cannot.
func (a *ages) shorten(gap time.Duration) time.Duration {
	gap, a.excess = max(0, gap-a.excess), 0
	return gap
}
