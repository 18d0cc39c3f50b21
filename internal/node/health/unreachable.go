package health

import (
	"fmt"
	"time"
)

// An Absence is a member that there is no route to.
type Absence struct {
	Name  string
	Since time.Time
}

func unreachable(f Facts) *Condition {
	if len(f.Absent) == 0 || f.Removed {
		return nil
	}
	longest := f.Absent[0]
	since := fmt.Sprintf("since %s UTC, %s ago",
		longest.Since.UTC().Format(time.DateTime), rough(f.Now.Sub(longest.Since)))
	problem := fmt.Sprintf("member %s has been unreachable %s", longest.Name, since)
	if len(f.Absent) > 1 {
		names := make([]string, len(f.Absent))
		for i, absence := range f.Absent {
			names[i] = absence.Name
		}
		problem = fmt.Sprintf("%d members are unreachable: %s; %s has been %s",
			len(names), List(names), longest.Name, since)
	}
	// Some depot of a large network is always away, so this is no warning.
	return &Condition{"members_unreachable", Info, problem,
		"edits made there do not arrive here, nor these there, until a link is back; both sides keep them meanwhile",
		"check that " + longest.Name + " is running, and its link"}
}
