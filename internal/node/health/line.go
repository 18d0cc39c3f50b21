package health

import (
	"fmt"
	"time"
)

// Line is what is known of whether a member's line carries what it must.
type Line struct {
	// Outlet names the one neighbour that edits pass by, since the line is too thin for all.
	Outlet string
	// Falling says that the member gets no more bytes a second than the other members' edits need.
	Falling     bool
	Needs, Gets float64
	Lag         time.Duration
}

// catchUpShare is how much more than the stream a line must carry, for messages and to catch up after a cut.
const catchUpShare = 1.5

func fallingBehind(f Facts) *Condition {
	l := f.Line
	if !l.Falling {
		return nil
	}
	return &Condition{"falling_behind", Warning,
		fmt.Sprintf("other members' edits come to %s, and this member receives %s; it is %s behind",
			bitRate(l.Needs), bitRate(l.Gets), rough(l.Lag)),
		"it shows ever older records, and trimming waits for it; its own edits still leave",
		fmt.Sprintf("give it a line of %s or more; if its line is not full, check its processor and disk",
			bitRate(catchUpShare*l.Needs))}
}

func thinLine(f Facts) *Condition {
	if f.Line.Outlet == "" {
		return nil
	}
	return &Condition{"thin_line", Info, "this member's line has lately been too slow to serve all its neighbours",
		"it exchanges edits by way of " + f.Line.Outlet + " alone, which adds one hop",
		"nothing, unless it also says falling_behind or edits_not_leaving"}
}

func bitRate(bytesPerSecond float64) string {
	if bits := 8 * bytesPerSecond; bits >= 1e6 {
		return fmt.Sprintf("%.1f Mbit/s", bits/1e6)
	}
	return fmt.Sprintf("%.0f kbit/s", 8*bytesPerSecond/1e3)
}
