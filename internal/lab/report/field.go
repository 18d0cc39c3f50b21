package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/probe"
)

// A Field is a run across machines. A member is excused only for a fault that the lab made or its probes saw.
type Field struct {
	*Run
	probes map[int]*load.Probes // by machine
	apart  map[int][]Period     // when each machine was cut off from the largest part
	// clockOffset is the most that was corrected, and unclocked lists the machines that could not be.
	clockOffset time.Duration
	unclocked   []int
}

// NewField puts the machines' results together, and changes them to do so. cuts are any that the probes may have
// missed, by machine.
func NewField(results []*load.Result, cuts map[int][]Period) (*Field, error) {
	f := &Field{probes: map[int]*load.Probes{}}
	var members []int
	for _, r := range results {
		if r.Placement == nil {
			return nil, fmt.Errorf("the result of member %d is not one that a machine has finished", r.Member)
		} else if r.Plan.Members != results[0].Plan.Members {
			return nil, errors.New("the results are of different runs")
		} else if members = append(members, r.Member); r.Placement.Probes != nil {
			f.probes[r.Placement.Machine] = r.Placement.Probes
		}
	}
	if slices.ContainsFunc(results, func(r *load.Result) bool { return r.Abridged != 0 }) {
		script := load.NewScript(results[0].Plan, members)
		for _, r := range results {
			if !script.Restore(r) {
				return nil, fmt.Errorf("%s followed another schedule\ntry: the depot-lab of the run's own kit", r.Name)
			}
		}
	}
	f.retime(results)
	f.apart = apartFromMost(f.probes)
	for machine, periods := range cuts {
		if f.probes[machine] == nil {
			return nil, fmt.Errorf("no result is from machine %d", machine)
		}
		f.apart[machine] = append(f.apart[machine], periods...)
	}
	excuses := Excuses{Named: map[string][]Period{}}
	for _, r := range results {
		excuses.Named[r.Name] = slices.Clone(f.apart[r.Placement.Machine])
		if joined := r.Placement.Joined; joined > 0 {
			excuses.Named[r.Name] = append(excuses.Named[r.Name], Period{0, joined})
		}
	}
	var err error
	f.Run, err = NewRun(results, excuses)
	return f, err
}

// retime puts every result on the clock of the machine that answered most questions.
func (f *Field) retime(results []*load.Result) {
	// Two machines that set the start at once may leave a late one with the other time.
	const startsApartMax = 10 * time.Second
	answers := map[int]int{}
	for _, p := range f.probes {
		for _, link := range p.Links {
			answers[link.To] += link.Answers
		}
	}
	references := slices.Sorted(maps.Keys(answers))
	slices.SortStableFunc(references, func(a, b int) int { return cmp.Compare(answers[b], answers[a]) })
	start := results[0].Plan.Start
	for _, r := range results {
		var offsets probe.Offsets
		if p := f.probes[r.Placement.Machine]; p != nil {
			if i := slices.IndexFunc(p.Links, func(l probe.Link) bool { return l.To == references[0] }); i >= 0 {
				offsets = p.Links[i].Offsets
			}
		}
		if len(offsets) == 0 && !slices.Contains(f.unclocked, r.Placement.Machine) {
			f.unclocked = append(f.unclocked, r.Placement.Machine)
		}
		for _, o := range offsets {
			f.clockOffset = max(f.clockOffset, o.By.Abs())
		}
		if later := r.Plan.Start.Sub(start); later.Abs() <= startsApartMax {
			r.Retime(func(t time.Duration) time.Duration { return t + later + offsets.At(t) })
			r.Plan.Start = start
		}
	}
}
