package report

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

// lineage is the sample's edits, and which replaced which.
type lineage struct {
	edits      []load.Edit
	index      map[records.ID]int
	replacedBy [][]int
	ancestors  map[int]map[records.ID]bool // of each delete
}

func (run *Run) lineage() *lineage {
	l := &lineage{index: map[records.ID]int{}, ancestors: map[int]map[records.ID]bool{}}
	for r := range run.present {
		for _, e := range r.Edits {
			if run.Plan.Sample.Holds(e.Key) {
				l.index[e.ID] = len(l.edits)
				l.edits = append(l.edits, e)
			}
		}
	}
	l.replacedBy = make([][]int, len(l.edits))
	for i, e := range l.edits {
		for _, read := range e.Read {
			if parent, ok := l.index[read]; ok {
				l.replacedBy[parent] = append(l.replacedBy[parent], i)
			}
		}
		if e.Delete && !e.Failed {
			l.ancestors[i] = map[records.ID]bool{}
			l.gather(l.ancestors[i], e.Read)
		}
	}
	return l
}

// gather adds ids, and all that they replaced, to set.
func (l *lineage) gather(set map[records.ID]bool, ids []records.ID) {
	for _, id := range ids {
		if !set[id] {
			set[id] = true
			if i, ok := l.index[id]; ok {
				l.gather(set, l.edits[i].Read)
			}
		}
	}
}

// shown returns when one member first showed each edit, or Never. A watch may
// merge changes, so an edit is also shown once something that replaced it is.
func (l *lineage) shown(sightings []load.Sighting) []time.Duration {
	at := slices.Repeat([]time.Duration{Never}, len(l.edits))
	byKey := map[records.Key][]load.Sighting{}
	for _, s := range sightings {
		key, known := s.Key, len(s.Values) == 0
		for _, id := range s.Values {
			if i, ok := l.index[id]; ok {
				at[i], key, known = min(at[i], s.At), l.edits[i].Key, true
			}
		}
		if known {
			byKey[key] = append(byKey[key], s)
		}
	}
	for i, ancestors := range l.ancestors {
		at[i] = deleteShown(byKey[l.edits[i].Key], ancestors, l.edits[i].Due)
	}
	settled := make([]bool, len(at))
	var settle func(i int) time.Duration
	settle = func(i int) time.Duration {
		if !settled[i] {
			settled[i] = true
			for _, child := range l.replacedBy[i] {
				at[i] = min(at[i], settle(child))
			}
		}
		return at[i]
	}
	for i := range at {
		settle(i)
	}
	return at
}

// clocksApart is how far two machines' clocks may differ, so that one seems to
// show an edit before it was due at the other.
const clocksApart = 100 * time.Millisecond

// deleteShown returns when a delete took effect, given its key's sightings.
// Tombstones are not shown, so that is when the last of its ancestors went.
func deleteShown(sightings []load.Sighting, ancestors map[records.ID]bool, due time.Duration) time.Duration {
	at := Never
	for _, s := range slices.Backward(sightings) {
		if slices.ContainsFunc(s.Values, func(id records.ID) bool { return ancestors[id] }) {
			break
		}
		if s.At < due-clocksApart && at != Never {
			break // an earlier change is not this delete's doing
		}
		at = s.At
	}
	return at
}
