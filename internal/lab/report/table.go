package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// A table is the whole account of a Field, while it is being written.
type table struct {
	*Field
	page
	lineMbit float64
	paths    []path
	shown    [][]time.Duration // by member and edit
	backlog  *Backlog
	targets  [][]any // the rows of the summary
}

// PrintTable writes where the run's time went, as Markdown for the journal. lineMbit is each member's line.
func (f *Field) PrintTable(w io.Writer, verdict string, lineMbit float64) {
	t := &table{Field: f, lineMbit: lineMbit, backlog: f.Backlog()}
	t.paths, t.shown = f.paths()
	t.mainJob()
	t.cores()
	t.whyLast()
	t.returns()
	t.rise()
	t.splitAndHeal()
	t.troubles()

	var head page
	head.say("**The setting.** %s", f.setting())
	head.say("**The audit.** %s", verdict)
	head.table("figure | measured | target at full size | verdict", t.targets)
	io.WriteString(w, head.String()+strings.TrimSuffix(t.String(), "\n"))
}

// atMost adds a row to the summary, for a figure that has an upper bound.
func (t *table) atMost(name string, value, bound float64) {
	t.target(name, value, bound, value <= bound)
}

func (t *table) target(name string, value, bound float64, met bool) {
	verdict := "**missed**"
	if met {
		verdict = "met"
	}
	t.targets = append(t.targets, []any{name, value, bound, verdict})
}

func (f *Field) setting() string {
	var edges int
	var first *load.Result
	levels := map[int]bool{}
	for r := range f.present {
		if first, levels[r.Level] = cmp.Or(first, r), true; r.Placement.HasEdge {
			edges++
		}
	}
	return fmt.Sprintf("%s members at level %s, on %s machines (%s), with seed %d. "+
		"Each has %s records (%s), and the number of indexes is %d. %d have an edge.\n"+
		"A bare round trip took %s ms, or %s at p99, and a bare sync %s ms, or %s. "+
		"Clocks were up to %s ms apart, which has been corrected. %s",
		spell(f.Plan.Members), strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(levels))), "[]"), spell(len(f.probes)),
		f.machines(), f.Plan.Seed,
		spell(f.Plan.Records), f.Plan.Values, first.Placement.Indexes, edges,
		spell(f.bare(0.5, bareTrips)), spell(f.bare(0.99, bareTrips)), spell(f.bare(0.5, bareSyncs)),
		spell(f.bare(0.99, bareSyncs)),
		spell(Millis(f.clockOffset)), first.Placement.Setup)
}

// Verdict checks the run, and says what the audit has shown. It returns an error if the run was wrong.
func (f *Field) Verdict() (string, error) {
	unaccounted, err := f.Verify()
	if err != nil {
		return "", err
	}
	var audited, keys int
	var lost, unaudited, unverified []int
	slice := map[string]bool{}
	for member, r := range f.Results {
		if r != nil && r.Placement.Unverified != "" {
			unverified = append(unverified, member)
		}
		switch {
		case r == nil:
			lost = append(lost, member)
		case r.Final == (load.Final{}):
			unaudited = append(unaudited, member)
		case !slice[r.Final.Prefix]:
			slice[r.Final.Prefix], keys = true, keys+r.Final.Keys
			fallthrough
		default:
			audited++
		}
	}
	verdict := fmt.Sprintf("Nothing was lost, and no answer was wrong. "+
		"%s replicas had one clock, and equal digests of %s keys",
		spell(audited), spell(keys))
	if len(slice) > 1 {
		verdict += fmt.Sprintf(", of which each digested one slice in %d", len(slice))
	}
	if verdict += "."; len(unaudited) > 0 {
		verdict = fmt.Sprintf("**INCOMPLETE: %s were not audited, so their writes are unchecked.** As for "+
			"the others: %s", spellMembers(unaudited), verdict)
	}
	if len(unverified) > 0 {
		verdict += fmt.Sprintf(" **The indexes or edges of %s were not checked.** One said: %s.",
			spellMembers(unverified), spell(f.Results[unverified[0]].Placement.Unverified))
	}
	if len(lost) > 0 {
		verdict += fmt.Sprintf(" **Members %v left no result.** %s values are gone that no other member replaced, "+
			"all of keys that those were due to edit.",
			lost, spell(unaccounted))
	}
	return verdict, nil
}

// troubles lists what a reader must know beside the figures.
func (t *table) troubles() {
	t.heading("What else happened")
	var notes []string
	var resets, failed, unprobed int
	var resident, folder int64
	var failure string
	seconds, members := map[load.Trouble]int{}, map[load.Trouble]int{}
	for r := range t.present {
		p := r.Placement
		resets, failed, failure = resets+r.Resets, failed+r.Failed, cmp.Or(failure, r.Failure)
		resident, folder = max(resident, r.PeakResident), max(folder, p.DataBytes)
		if len(p.Crashes) > 0 {
			notes = append(notes, fmt.Sprintf("**%s crashed,** first at second %s, and was started again.", r.Name,
				spell(p.Crashes[0])))
		}
		if p.Unprobed != "" {
			unprobed++
		}
		for trouble, n := range r.Conditions {
			seconds[trouble], members[trouble] = max(seconds[trouble], n), members[trouble]+1
		}
	}
	notes = append(notes, fmt.Sprintf("The largest member had %s MiB resident, and a folder of %s GiB.",
		spell(int(resident>>20)), spell(float64(folder)/(1<<30))))
	if resets > 0 {
		notes = append(notes, fmt.Sprintf("Watches skipped changes %s times, as they do at a state delta. "+
			"A skipped edit counts as never shown.", spell(resets)))
	}
	if failed > 0 {
		notes = append(notes, fmt.Sprintf("%s of the main job's saves failed, those at dead members included. "+
			"One said: %s", spell(failed), spell(failure)))
	}
	if unprobed > 0 {
		notes = append(notes, fmt.Sprintf("The pauses of %d members' cores could not be probed, so the limit leaves "+
			"them out.", unprobed))
	}
	if len(t.unclocked) > 0 {
		notes = append(notes, fmt.Sprintf("The clocks of machines %v could not be corrected.", t.unclocked))
	}
	t.say("- %s", strings.Join(notes, "\n- "))
	var rows [][]any
	for _, trouble := range slices.SortedFunc(maps.Keys(members), func(a, b load.Trouble) int {
		return cmp.Or(cmp.Compare(a.Code, b.Code), cmp.Compare(a.Stage, b.Stage))
	}) {
		rows = append(rows, []any{"`" + trouble.Code + "`", trouble.Stage, members[trouble], seconds[trouble]})
	}
	if len(rows) > 0 {
		t.table("condition | stage | members that reported it | for how long at most, s", rows)
	}
}

// spellMembers lists a few members, and counts many.
func spellMembers(places []int) string {
	const listedMax = 30
	if len(places) > listedMax {
		return fmt.Sprintf("%d members", len(places))
	}
	return fmt.Sprintf("members %v", places)
}
