package health

import (
	"fmt"
	"time"
)

// scrubWeek is how long damage may lie unnoticed before that is itself a fault.
const scrubWeek = 7 * 24 * time.Hour

func damaged(f Facts) *Condition {
	problem := fmt.Sprintf("damage has reached %d of the store's key ranges", f.DamagedRanges)
	switch {
	case f.DamagedRanges == 0:
		return nil
	case f.NoGoodCopy:
		return &Condition{"no_good_copy", Critical, problem + ", and no member in reach has a good copy of all of them",
			"those keys answer 503 damaged, and some of their writes may be lost; all other keys are served",
			"depot damage list names them; bring back the members that are away, and only then use depot salvage: see the runbook"}
	}
	return &Condition{"records_damaged", Warning, problem,
		"those keys answer 503 damaged until they have been copied from a peer; all other keys are served",
		"make sure that it can reach a peer; replace the disk if this keeps happening"}
}

func retirementsLost(f Facts) *Condition {
	if !f.RetirementsLost {
		return nil
	}
	return &Condition{"retirements_lost", Critical, "damage has taken some of this member's records of ended runs, and no member in reach has them all",
		"it answers clients as if it were cut off, and exchanges no edits until it has fetched them",
		"bring back a member that is up to date; if there is none, use depot salvage: see the runbook"}
}

func setAside(f Facts) *Condition {
	if len(f.SetAside) == 0 {
		return nil
	}
	return &Condition{"store_set_aside", Warning, "a store that could not be opened has been kept as " + List(f.SetAside) + " in the data folder",
		"it takes space, and may hold this member's edits that had left its log before they reached a peer",
		"once this member is ready, run depot salvage here and check its list, and then delete that folder"}
}

func scrubbing(f Facts) *Condition {
	if f.ScrubAge < scrubWeek {
		return nil
	}
	return &Condition{"scrub_overdue", Warning, "the stored data has not been read through for " + rough(f.ScrubAge),
		"damage may lie unnoticed until the other copies have some too",
		"run depot scrub; if that never ends, the member has no spare time or its disk is failing"}
}
