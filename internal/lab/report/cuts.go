package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/probe"
)

// cutSpreadsWithin bounds how long a cut takes to reach all of a machine's links.
const cutSpreadsWithin = 10 * time.Second

// apartFromMost returns when each machine was outside the largest group of machines that could reach each other.
// Each has questioned a few references, and two are in one group if a chain of answers joins them. So a reference that
// is lost or cut off excuses nobody else. A machine that never had an answer is not excused, since its probe may have
// failed.
func apartFromMost(probes map[int]*load.Probes) map[int][]Period {
	var moments []time.Duration
	var machines []int
	for _, machine := range slices.Sorted(maps.Keys(probes)) {
		links := probes[machine].Links
		if slices.ContainsFunc(links, func(l probe.Link) bool { return l.Answers > 0 && l.To != machine }) {
			machines = append(machines, machine)
		}
		for _, link := range links {
			for _, outage := range link.Outages {
				moments = append(moments, outage.From, outage.To)
			}
		}
	}
	slices.Sort(moments)
	moments = slices.Compact(moments)
	apart := map[int][]Period{}
	for i := 1; i < len(moments); i++ {
		for _, machine := range outsiders(probes, machines, moments[i-1]) {
			if periods := apart[machine]; len(periods) > 0 && periods[len(periods)-1].To == moments[i-1] {
				periods[len(periods)-1].To = moments[i]
			} else {
				apart[machine] = append(periods, Period{onset(probes[machine], moments[i-1]), moments[i]})
			}
		}
	}
	return apart
}

// outsiders returns those of some machines that are not in the largest group at t.
func outsiders(probes map[int]*load.Probes, machines []int, t time.Duration) []int {
	parent := map[int]int{}
	group := func(machine int) int {
		for next, ok := parent[machine]; ok; next, ok = parent[machine] {
			machine = next
		}
		return machine
	}
	for _, machine := range machines {
		for _, link := range probes[machine].Links {
			isCut := slices.ContainsFunc(link.Outages, func(o probe.Outage) bool { return Period(o).Holds(t) })
			if a, b := group(machine), group(link.To); link.Answers > 0 && !isCut && a != b {
				parent[max(a, b)] = min(a, b)
			}
		}
	}
	sizes := map[int]int{}
	for _, machine := range machines {
		sizes[group(machine)]++
	}
	largest := -1
	for _, machine := range machines {
		if sizes[group(machine)] > sizes[largest] {
			largest = group(machine)
		}
	}
	return slices.DeleteFunc(slices.Clone(machines), func(machine int) bool { return group(machine) == largest })
}

// onset returns when a machine that was cut off by t lost the first of its links.
func onset(p *load.Probes, t time.Duration) time.Duration {
	first := t
	for _, link := range p.Links {
		for _, outage := range link.Outages {
			if Period(outage).Holds(t) && outage.From > t-cutSpreadsWithin {
				first = min(first, outage.From)
			}
		}
	}
	return first
}

// split returns the longest time for which machines were apart in a stage, and how many were. It ends at the first
// heal among them, so that no recovery is flattered.
func (f *Field) split(stage Period) (split Period, machines int) {
	var periods []Period
	for _, apart := range f.apart {
		for _, p := range apart {
			if p.From < stage.To && p.To > stage.From {
				periods = append(periods, p)
			}
		}
	}
	if len(periods) == 0 {
		return Period{}, 0
	}
	split = slices.MaxFunc(periods, func(a, b Period) int { return cmp.Compare(a.Length(), b.Length()) })
	longest := split
	for _, p := range periods {
		if p.Length() > longest.Length()/2 {
			split, machines = Period{min(split.From, p.From), min(split.To, p.To)}, machines+1
		}
	}
	return split, machines
}
