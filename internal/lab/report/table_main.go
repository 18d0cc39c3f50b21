package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// tableRows is about how many rows a table over time has.
const tableRows = 12

// parts cuts a period into about tableRows parts, of whole seconds.
func parts(p Period) (parts []Period) {
	step := max(2*time.Second, (p.Length()/tableRows + time.Second - 1).Truncate(time.Second))
	from := p.From
	for ; from+step*3/2 < p.To; from += step {
		parts = append(parts, Period{from, from + step})
	}
	return append(parts, Period{from, p.To})
}

func (t *table) mainJob() {
	p := t.Measured()
	last, lastLimit := phaseTimes(t.paths, p, atLast)
	t.heading("The main job")
	t.say("%s edits a second for %s s, of which %s were saved. "+
		"The table follows %s edits to every member that was in reach.",
		spell(t.Plan.Rate), spell(p.Length()), spell(t.savedRate(p)), spell(len(last)))
	var rows [][]any
	var typical [phases]float64
	for at := range phases {
		took, limit := phaseTimes(t.paths, p, at)
		if typical[at] = took.Millis(0.5); at != atAllButSix || t.Plan.Members > 10*stragglers {
			rows = append(rows, []any{phaseNames[at], typical[at], took.Millis(0.99), limit.Millis(0.5),
				limit.Millis(0.99)})
		}
	}
	t.table("an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1%", rows)

	var spreads Spreads
	for _, path := range t.paths {
		spreads = append(spreads, path.Spread)
	}
	floor, times := t.floor(), last.Millis(0.99)/lastLimit.Millis(0.99)
	worst, worstP99 := spreads.WorstSpell(p)
	flight := 2 * Millis(floor.hop)
	t.say("**The limit** is two hops of %s ms and two syncs of %s, delayed by the pauses that a real-time probe saw "+
		"on the writer's core and on each reader's.\n"+
		"It allows nothing for processor time, lost packets or relays' pauses. "+
		"**The p99 is %s times the limit.** That of the worst ten seconds, from second %s, is %s ms.",
		spell(Millis(floor.hop)), spell(Millis(floor.sync)), spell(times), spell(worst.From), spell(worstP99))
	t.say("Of the %s ms until half have an edit, %s are the save and %s the flight of two hops. "+
		"That leaves %s for lingers, beats and queues. The long tail, from 90%% to the last, typically adds %s.",
		spell(typical[atHalf]), spell(typical[atOwn]), spell(flight), spell(typical[atHalf]-typical[atOwn]-flight),
		spell(typical[atLast]-typical[atMost]))
	t.atMost("p99 at the last member in reach, ms", last.Millis(0.99), 300)
	t.atMost("the same, over the limit", times, 2)
	t.atMost("p99 of the worst ten seconds, ms", worstP99, 1000)
	t.atMost("typical at the last member, ms", typical[atLast], 170)

	rows = nil
	for _, part := range parts(p) {
		half, _ := phaseTimes(t.paths, part, atHalf)
		last, limit := phaseTimes(t.paths, part, atLast)
		mean, _ := t.costs(part)
		away := len(slices.Collect(t.present)) - len(t.Steady(part))
		rows = append(rows, []any{part.From, away, half.Millis(0.5), last.Millis(0.5), last.Millis(0.99),
			limit.Millis(0.99), 100 * mean.Cores})
	}
	t.table("from second | members away | half, typical ms | the last, typical | the last, p99 | its limit | "+
		"the mean member's % of a core", rows)
}

func (t *table) savedRate(p Period) float64 {
	return (t.backlog.Saved(p.To) - t.backlog.Saved(p.From)) / p.Length().Seconds()
}

// cores says where the time of the members that had no fault went.
func (t *table) cores() {
	p := t.Measured()
	var rates []Rates
	for _, r := range t.Steady(p) {
		rates = append(rates, RatesOf(r, p))
	}
	var rows [][]any
	row := func(name string, of func(Rates) float64) {
		var values []float64
		for _, r := range rates {
			values = append(values, of(r))
		}
		rows = append(rows, []any{name, quantile(values, 0.5), quantile(values, 0.9), quantile(values, 1)})
	}
	t.heading("Where the cores' time went")
	t.say("These are the %s members that had no fault in the main job. Each row is ranked by itself.",
		spell(len(rates)))
	row("computing: the member's own code", func(r Rates) float64 { return 100 * (r.Cores - r.Kernel) })
	row("sending, receiving and writing: the member's time in the kernel", func(r Rates) float64 {
		return 100 * r.Kernel
	})
	row("interrupts and other programs, such as a network's tunnels", func(r Rates) float64 {
		return 100 * max(0, r.CoreBusy-r.Cores)
	})
	row("waiting for the disk", func(r Rates) float64 { return 100 * r.CoreDisk })
	row("waiting for its host", func(r Rates) float64 { return 100 * r.CoreStolen })
	row("idle, waiting for edits", func(r Rates) float64 { return 100 * r.CoreIdle })
	t.table("% of a member's core | the median member | the 90th percentile | the most", rows)

	rows = nil
	edits := t.savedRate(p)
	row("µs an edit", func(r Rates) float64 { return 1e6 * r.Cores / edits })
	row("bytes written to the disk, an edit", func(r Rates) float64 { return r.DiskBytes / edits })
	row("bytes received, an edit", func(r Rates) float64 { return r.Received / edits })
	row("% of edits received twice", Rates.twice)
	row("Mbit/s sent", func(r Rates) float64 { return r.Sent * 8 / 1e6 })
	row("wakeups a second", func(r Rates) float64 { return r.Wakeups })
	t.table("a member's costs | the median member | the 90th percentile | the most", rows)
	mean, _ := t.costs(p)
	t.atMost("Mbit/s that the mean member sends", mean.Sent*8/1e6, 26)
}

func (t *table) whyLast() {
	const named = 6
	p := t.Measured()
	tenth, hundredth := slowest(t.paths, p, 0.9), slowest(t.paths, p, 0.99)
	shares := func(paths []path) (shares [causes]float64) {
		for _, c := range t.blame(paths, t.paths) {
			shares[c] += 100 / float64(len(paths))
		}
		return shares
	}
	t.heading("Why the last were last")
	t.say("Each edit has the first cause that fits the readings of its last member, taken while that was late.")
	var rows [][]any
	ofTenth, ofHundredth := shares(tenth), shares(hundredth)
	for c := range causes {
		rows = append(rows, []any{causeNames[c], ofTenth[c], ofHundredth[c]})
	}
	t.table("cause | % of the slowest tenth of edits | % of the slowest 1%", rows)

	lasts := map[int]int{}
	for _, path := range tenth {
		lasts[path.last]++
	}
	members := slices.Sorted(maps.Keys(lasts))
	slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(lasts[b], lasts[a]) })
	rows = nil
	for _, member := range members[:min(named, len(members))] {
		r := t.Results[member]
		rates, delays := RatesOf(r, p), t.delaysAt(member, p)
		var longest time.Duration
		for _, pause := range r.Placement.Pauses {
			if p.Holds(pause.Due) {
				longest = max(longest, pause.Took)
			}
		}
		rows = append(rows, []any{
			r.Name, 100 * float64(lasts[member]) / float64(len(tenth)), delays.Millis(0.5), delays.Millis(0.99),
			float64(r.Made) / p.Length().Seconds(), 100 * rates.Cores, 100 * max(0, rates.CoreBusy-rates.Cores),
			100 * rates.CoreStolen, 100 * rates.CoreIdle, Millis(longest), t.slowestBareSync(r.Placement.Machine),
		})
	}
	t.table("member | last for, % of that tenth | its typical ms | its p99 | its saves a second | "+
		"% of its core: its own | others' | its host's | idle | longest pause, ms | slowest bare sync, ms", rows)
}

// delaysAt returns how long one member took to show the edits that were due in p, while it was in reach.
func (t *table) delaysAt(member int, p Period) (delays Times) {
	for i, path := range t.paths {
		if at := t.shown[member][i]; !path.Apart && !path.Failed && p.Holds(path.Due) &&
			at <= t.reachableUntil(member, path.Due) {
			delays = append(delays, since(path.Due, at))
		}
	}
	slices.Sort(delays)
	return delays
}

// lineNeeds returns the seconds in which a line carries the edits of an absence, beside the live stream.
func (t *table) lineNeeds(edits float64) float64 {
	mean, _ := t.costs(t.Measured())
	spare := t.lineMbit*1e6/8 - mean.Received
	return edits * mean.Received / t.savedRate(t.Measured()) / max(spare, 0)
}

func (t *table) returns() {
	type kind struct {
		length time.Duration
		name   string
	}
	var spreads Spreads
	for _, path := range t.paths {
		spreads = append(spreads, path.Spread)
	}
	groups := map[kind][]Return{}
	for _, r := range t.Returns(spreads) {
		if r.Away.From >= t.Measured().To {
			continue
		}
		k, p := kind{r.Away.Length().Round(awayStep), "cut off"}, t.Results[r.Member].Placement
		if p.Restarted > 0 && r.Away.Holds(p.Killed) {
			k.name = "down"
		} else if r.Away.From == 0 && p.Joined > 0 {
			k.name = "late for the start"
		}
		groups[k] = append(groups[k], r)
	}
	t.heading("Returns")
	if len(groups) == 0 {
		t.say("Nobody was away in the main job.")
		return
	}
	var rows [][]any
	for _, k := range slices.SortedFunc(maps.Keys(groups), func(a, b kind) int {
		return cmp.Or(cmp.Compare(a.length, b.length), cmp.Compare(a.name, b.name))
	}) {
		var level Times
		var offline []float64
		for _, r := range groups[k] {
			if level = append(level, r.Level); r.Offline > 0 {
				offline = append(offline, seconds(r.Everywhere))
			}
		}
		slices.Sort(level)
		away := groups[k][0].Away
		name := fmt.Sprintf("%s for %.0f s, from second %.0f", k.name, away.Length().Seconds(), away.From.Seconds())
		needs := t.lineNeeds(t.backlog.Saved(away.To) - t.backlog.Saved(away.From))
		rows = append(rows, slices.Concat([]any{name, len(level)}, halfMostLast(level),
			[]any{needs, quantile(offline, 1)}))
	}
	t.table("current again after, s | members | half | 90% | the last | what the line needs | "+
		"its offline edits are everywhere after", rows)
	t.say("The cuts were dated by the probes. What the line needs is the missed edits at the live stream's size, "+
		"over what that stream leaves of %s Mbit/s.",
		spell(t.lineMbit))
}

// stagesOf returns the periods and rates of one kind.
func (t *table) stagesOf(kind load.StageKind) []load.Stage {
	return slices.DeleteFunc(t.Plan.Stages(), func(s load.Stage) bool { return s.Kind != kind })
}
