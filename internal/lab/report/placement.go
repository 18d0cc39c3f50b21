package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// coreStep is the period of each row in the table of cores.
const coreStep = time.Minute

// addPlacements adds what the machines of a run across many knew, if they said.
func (run *Run) addPlacements(s *Sheet) {
	var folder int64
	var edges, indexes int
	var offset, drift time.Duration
	idle, stolen, placed := 1.0, 0.0, false
	for r := range run.present {
		if p := r.Placement; p != nil {
			rates := RatesOf(r, run.Measured())
			folder, offset, drift = max(folder, p.DataBytes), max(offset, p.ClockOffset), max(drift, p.ClockDrift)
			idle, stolen, placed = min(idle, rates.CoreIdle), max(stolen, rates.CoreStolen), true
			if p.HasEdge {
				edges++
			}
			if p.HasIndex {
				indexes++
			}
		}
	}
	if !placed {
		return
	}
	s.Note("extras", "%d edges, and an index at %d members", edges, indexes)
	s.Add("data_folder_max", float64(folder)/(1<<30), "GiB")
	s.Add("core_idle_min", 100*idle, "% of a member's core")
	s.Add("core_stolen_max", 100*stolen, "% of a member's core, by its host")
	s.Add("clock_offset_max", Millis(offset), "ms, which has been corrected")
	s.Add("clock_step_max", Millis(drift), "ms between two corrections")
}

// PrintCores writes a table of where the time of the members' cores went, minute by minute.
func (run *Run) PrintCores(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "% of a core\tmember p50\tp99\tmax\tin kernel p50\tidle p50\tp1\tmin\tstolen p50\tp99\tmax\t")
	for from := time.Duration(0); from < run.Plan.End(); from += coreStep {
		var member, kernel, idle, stolen []float64
		for r := range run.present {
			rates := RatesOf(r, Period{from, min(from+coreStep, run.Plan.End())})
			member, kernel = append(member, rates.Cores), append(kernel, rates.Kernel)
			idle, stolen = append(idle, rates.CoreIdle), append(stolen, rates.CoreStolen)
		}
		fmt.Fprintf(table, "%s\t%s%s%s%s\n", from, ranks(member, 0.5, 0.99, 1), ranks(kernel, 0.5), ranks(idle, 0.5, 0.01, 0), ranks(stolen, 0.5, 0.99, 1))
	}
}

// ranks returns a cell for each quantile of some shares, in percent.
func ranks(shares []float64, quantiles ...float64) (cells string) {
	slices.Sort(shares)
	for _, q := range quantiles {
		cells += fmt.Sprintf("%.0f\t", 100*shares[int(q*float64(len(shares)-1))])
	}
	return cells
}
