package report

import (
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// keptUp is the share of what is offered that a fleet applies below its knee.
const keptUp = 0.95

// A step is what the fleet did at one rate.
type step struct {
	Period
	offered, applied, twice float64
}

// overload sums up a rising load. The knee is the last rate before the first that the fleet did not keep up with, and
// most is the most that it applied at any step. A step is overloaded if it offered more than that. Among those,
// least is the lowest that was applied, over the most, and twice the highest share that came twice.
type overload struct{ knee, most, least, twice float64 }

func overloadOf(steps []step) overload {
	o, keeping := overload{least: math.Inf(1)}, true
	for _, s := range steps {
		o.most = max(o.most, s.applied)
		if keeping = keeping && s.applied >= keptUp*s.offered; keeping {
			o.knee = s.offered
		}
	}
	for _, s := range steps {
		if keptUp*s.offered > o.most {
			o.least, o.twice = min(o.least, s.applied/o.most), max(o.twice, s.twice)
		}
	}
	return o
}

func (t *table) stepOf(p Period, offered float64) step {
	return step{p, offered, t.backlog.Applied(p), t.meanRates(p).twice()}
}

// meanRates averages over every member, in reach or not.
func (t *table) meanRates(p Period) (mean Rates) {
	all := slices.Collect(t.present)
	for _, r := range all {
		mean.add(RatesOf(r, p), 1/float64(len(all)))
	}
	return mean
}

func (t *table) rise() {
	rise, recovery := t.stagesOf(load.Rise), t.stagesOf(load.Recovery)
	if len(rise) == 0 || len(recovery) == 0 {
		return
	}
	steps := []step{t.stepOf(t.Measured(), t.Plan.Rate)}
	for _, s := range rise {
		steps = append(steps, t.stepOf(Period{s.From, s.To}, s.Rate))
	}
	o := overloadOf(steps)
	var rows [][]any
	held, holding := 0.0, true
	for _, s := range steps {
		half, _ := phaseTimes(t.paths, s.Period, atHalf)
		last, _ := phaseTimes(t.paths, s.Period, atLast)
		if holding = holding && last.Millis(0.99) <= 1000; holding {
			held = s.offered
		}
		behind := t.backlog.Behind(s.To, s.offered)
		rows = append(rows, []any{
			s.offered, t.savedRate(s.Period), s.applied, s.applied / o.most, s.twice, 100 * t.meanRates(s.Period).Cores,
			half.Millis(0.5), last.Millis(0.99), behind.At(0.5), behind.At(1),
		})
	}
	t.heading("The rising load")
	t.say("The first row is the main job, and each later step lasted %s s. "+
		"A save that a crew could not begin within 10 s was given up, and counts as never shown.",
		spell(steps[1].Length()))
	t.table("offered, edits a second | saved | applied by the mean member | over the most | % received twice | "+
		"its % of a core | "+
		"half have an edit after, typical ms | the last, p99 | behind at the end, s: half | the last", rows)
	t.target("the highest step that it held at a p99 of 1 s, edits a second", held, 75_000, held >= 75_000)
	if math.IsInf(o.least, 1) {
		t.say("**No step overloaded the fleet.** It applied up to %s edits a second.", spell(o.most))
	} else {
		t.say("**The knee** is at or above %s edits a second: the last step at which the mean member applied %.0f%% "+
			"of what was offered.\n"+
			"A step counts as an overload if it offered more than the %s that were ever applied.", spell(o.knee),
			100*keptUp, spell(o.most))
		t.target("the least applied under overload, over the most at any step", o.least, 0.9, o.least >= 0.9)
		t.atMost("% of edits received twice, under overload", o.twice, 3)
	}

	after := Period{recovery[0].From, recovery[0].To}
	var backlog float64
	for r := range t.present {
		backlog += t.backlog.Lacking(r, after.From) / float64(len(slices.Collect(t.present)))
	}
	// Crews that are late go on saving after the surge, and that is backlog too.
	backlog += max(0, t.savedRate(after)-t.Plan.Rate) * after.Length().Seconds()
	needs := backlog / max(o.most-t.Plan.Rate, 0)
	t.say("The load then fell to %s, for %s s. The mean member had %s edits to make up. "+
		"At the most that it had applied, its spare capacity needed %s s for those.",
		spell(t.Plan.Rate), spell(after.Length()), spell(backlog), spell(needs))
	live := t.recovery(after, "the surge")
	t.atMost("every member is live again after the surge, and stays so, s", live,
		max(2*needs, 2*load.ReadingInterval.Seconds()))
}

func (t *table) splitAndHeal() {
	stages := t.stagesOf(load.Split)
	if len(stages) == 0 {
		return
	}
	stage := Period{stages[0].From, stages[0].To}
	split, machines := t.split(stage)
	t.heading("The split")
	if machines == 0 || split.To > stage.To-2*load.ReadingInterval {
		t.say("**The probes saw no split that healed** between seconds %s and %s.", spell(stage.From), spell(stage.To))
		return
	}
	after, byDelta := Period{split.To, stage.To}, 0
	for r := range t.present {
		if RatesOf(r, after).DeltaRecords > 0 {
			byDelta++
		}
	}
	lacked := t.backlog.Behind(split.To, t.Plan.Rate).At(0.5).Seconds() * t.Plan.Rate
	t.say("The probes saw %s machines apart from the others for %s s, from second %s. "+
		"When it began, the last member was %s s behind. The load went on for %s s after the heal.\n"+
		"The median member then lacked %s edits, which its line carries in %s s. "+
		"%s members took a state delta, which shows that the split outlasted their peers' logs.",
		spell(machines), spell(split.Length()), spell(split.From),
		spell(t.backlog.Behind(split.From, t.Plan.Rate).At(1)), spell(after.Length()),
		spell(lacked), spell(t.lineNeeds(lacked)), spell(byDelta))
	t.atMost("every member is under a second behind after the heal, and stays so, s", t.recovery(after, "the heal"), 60)
}

// recovery writes how the fleet came back in a period, and returns the seconds after which all of it stayed live.
func (t *table) recovery(p Period, after string) float64 {
	first, stays := t.backlog.Live(p)
	t.table("under a second behind, s after "+after+" | half | 90% | the last", [][]any{
		append([]any{"for the first time"}, halfMostLast(first)...),
		append([]any{"from then until the end"}, halfMostLast(stays)...),
	})
	var rows [][]any
	for _, part := range parts(p) {
		mean := t.meanRates(part)
		last, _ := phaseTimes(t.paths, part, atLast)
		rows = append(rows, slices.Concat([]any{(part.To - p.From).Round(time.Second)},
			halfMostLast(t.backlog.Behind(part.To, t.Plan.Rate)),
			[]any{t.backlog.Applied(part), mean.twice(), 100 * mean.Cores, mean.Received * 8 / 1e6, last.Millis(0.99)}))
	}
	t.table("s after "+after+" | behind, in s of the load: half | 90% | the last | applied by the mean member | "+
		"% received twice | "+
		"its % of a core | Mbit/s received | p99 at the last member in reach, ms", rows)
	return stays.Millis(1) / 1000
}
