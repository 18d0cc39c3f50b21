package protocol

import "time"

// A Load is how full a member is, in percent. Routes, hedges and the choice of a source all go by it.
type Load uint8

// Saturated is the load of a member that edits reach faster than it can deliver them.
const Saturated Load = 100

// load works out this member's score. See journal/protocol-core.md.
type load struct {
	c     *Core
	score Load

	cores   float64 // percent that no repair could have: a running mean, since flushes come and go
	latest  float64 // the same, in the last round
	clients float64 // percent, by its own edits in the last round
	// These are the soonest end of an overload, and the end of edits queueing here or around.
	overloadedUntil, patientUntil time.Time
}

func (d *load) measure(spare float64, ownEdits uint64) {
	const rounds = 4 // that the mean is over
	c := d.c
	d.latest = 100 * (1 - spare)
	d.cores += (d.latest - d.cores) / rounds
	d.clients = float64(c.Overloaded) * float64(ownEdits) / (float64(c.HeavyEdits) * c.Round.Seconds())
	d.judge()
}

// judge sets the score.
func (d *load) judge() {
	c, overloaded, saturated := d.c, 0, 0
	for _, l := range c.links {
		if l.status.Load >= c.Overloaded {
			overloaded++
		}
		if l.status.Load == Saturated {
			saturated++
		}
	}
	c.intake.measure()
	// A full core whose work can wait is as good a relay as any, and each member that sheds adds a hop for many.
	cores := min(d.cores, float64(c.Overloaded-1))
	waits := c.intake.peak >= c.ShedAfter || d.score >= c.Overloaded && c.intake.peak > c.WaitMin
	switch {
	case waits && d.latest >= float64(c.Relieved):
		cores = max(d.cores, float64(c.Overloaded))
	case d.score >= c.Overloaded:
		cores = min(cores, float64(c.Relieved-1))
	}
	score := Load(min(max(cores, d.clients), float64(Saturated-1)))
	if c.intake.wait > c.LateAfter {
		score = Saturated
	}
	if score == Saturated || saturated > len(c.links)/4 {
		d.patientUntil = c.now.Add(c.Patience)
	}
	switch held := c.now.Before(d.overloadedUntil) || d.score >= c.Overloaded && score >= c.Relieved; {
	case !held && overloaded > len(c.links)/3:
		score = min(score, c.Overloaded-1) // what it shed would fall on those who are no better off
	case score >= c.Overloaded:
		d.overloadedUntil = c.now.Add(c.Calm)
		fallthrough
	case held:
		score = max(score, c.Overloaded)
	}
	d.score = score
}

// patient reports whether edits have lately queued here or around, so that a second
// copy of anything would only add to that.
func (d *load) patient() bool { return d.c.now.Before(d.patientUntil) }

// full reports whether the cores have no time for a second copy of anything. The score may
// not show it, since that is held down while many neighbours are overloaded too.
func (d *load) full() bool { return d.cores >= float64(d.c.Overloaded) }
