package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// awayStep is how finely returns are grouped by the length of the absence.
const awayStep = 10 * time.Second

// Return is a member's way back to being current. Edit-to-everywhere leaves the
// member out meanwhile, so these times say what that figure does not.
type Return struct {
	Member int
	Away   Period // until its link or its process came back
	// Level is how long it then took to keep pace with the others, to within a reading.
	Level time.Duration
	// Offline is how many sampled edits it had accepted while away, and Everywhere
	// how long after its return the last of them was at every reachable replica.
	Offline    int
	Everywhere time.Duration
}

// Returns lists every return from an absence.
func (run *Run) Returns(spreads Spreads) (returns []Return) {
	for r := range run.present {
		for _, a := range run.absences[r.Member] {
			back := Return{Member: r.Member, Away: Period{a.From, a.back}, Level: Never}
			if a.level != Never {
				back.Level = a.level - a.back
			}
			back.addOffline(spreads, r.Readings)
			returns = append(returns, back)
		}
	}
	return returns
}

func (r *Return) addOffline(spreads Spreads, readings []load.Reading) {
	accepting := Period{r.Away.From - escapeTime, r.Away.To}
	// What falls due at a dead member waits in the load, and is made only after the return.
	if i := slices.IndexFunc(readings, func(at load.Reading) bool { return at.Condition == load.Down && r.Away.Holds(at.At) }); i >= 0 {
		accepting.To = readings[i].At - load.ReadingInterval
	}
	for _, s := range spreads {
		if s.Writer != r.Member || s.Failed || !s.Apart || !accepting.Holds(s.Due) {
			continue
		}
		if r.Offline++; s.Everywhere == Never {
			r.Everywhere = Never
		} else {
			r.Everywhere = max(r.Everywhere, s.Due+s.Everywhere-r.Away.To)
		}
	}
}

// BackToCurrent names the figure of the worst return from an absence of about that length.
func BackToCurrent(away time.Duration) string {
	return fmt.Sprintf("back_to_current_after_%.0fs", away.Seconds())
}

// addReturns gives the worst return for each length of absence, and the worst wait of offline edits.
func (run *Run) addReturns(s *Sheet, returns []Return) {
	groups := map[time.Duration][]Return{}
	var offline, unloaded int
	var everywhere, level time.Duration
	for _, r := range returns {
		away := (r.Away.To - max(r.Away.From, 0)).Round(awayStep)
		groups[away] = append(groups[away], r)
		offline, everywhere, level = offline+r.Offline, max(everywhere, r.Everywhere), max(level, r.Level)
		if r.Level > run.Plan.End()+load.ReadingInterval-r.Away.To {
			unloaded++
		}
	}
	for _, away := range slices.Sorted(maps.Keys(groups)) {
		group := groups[away]
		slices.SortFunc(group, func(a, b Return) int { return cmp.Compare(a.Level, b.Level) })
		worst := group[len(group)-1]
		s.Add(BackToCurrent(away), seconds(worst.Level), fmt.Sprintf("s at %s, the worst of %d; best %s, median %s",
			run.Results[worst.Member].Name, len(group), number(seconds(group[0].Level)), number(seconds(group[len(group)/2].Level))))
	}
	s.Add("back_to_current_max", seconds(level), "s")
	if unloaded > 0 {
		s.Add("level_only_after_the_load", float64(unloaded), "returns, which under load would have taken longer")
	}
	if offline > 0 {
		s.Add("offline_edits_everywhere", seconds(everywhere), fmt.Sprintf("s after the return, the worst of %d edits", offline))
	}
}

func seconds(d time.Duration) float64 { return Millis(d) / 1000 }
