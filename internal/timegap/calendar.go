package timegap

import (
	"sync/atomic"
	"time"
)

// earliest is before this program was written. A clock that has lost its battery shows 1970, 2000 or the date of its firmware.
var earliest = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Plausible reports whether a time could be the present.
func Plausible(t time.Time) bool { return t.After(earliest) }

// A Calendar gives the time by which tokens expire. It is safe for concurrent use, and its zero value has heard nothing.
type Calendar struct{ heard atomic.Pointer[hearing] }

type hearing struct{ said, at time.Time }

// Hear notes the time that the disk has saved, or that another site has just given.
func (c *Calendar) Hear(said time.Time) {
	if Plausible(said) {
		c.heard.Store(&hearing{said, time.Now()})
	}
}

// Correct returns the wall clock's time, unless that is plainly wrong. It then counts on from the last that it heard.
func (c *Calendar) Correct(wall time.Time) (now time.Time, corrected bool) {
	if h := c.heard.Load(); h != nil && !Plausible(wall) {
		return h.said.Add(time.Since(h.at)), true
	}
	return wall, false
}
