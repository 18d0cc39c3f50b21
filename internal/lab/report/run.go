// Package report puts the depots' results together: it checks that nothing was
// lost and that the replicas are equal, and then works out the figures.
//
// It is pure but for printing, and the same whether the depots ran in one
// process or on hundreds of machines.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

// Run is everything that was recorded in one run.
type Run struct {
	Plan    load.Plan
	Results []*load.Result // by member; nil for one whose result is missing
	Founder load.Ledger    // empty unless every record was scanned

	absences [][]absence // by member
}

// NewRun checks that results come from one run, and puts them in order.
func NewRun(results []*load.Result, excuses Excuses) (*Run, error) {
	if len(results) == 0 {
		return nil, errors.New("there are no results")
	}
	plan := results[0].Plan
	run := &Run{Plan: plan, Results: make([]*load.Result, plan.Members), absences: make([][]absence, plan.Members)}
	for _, r := range results {
		other := r.Plan
		if other.Start.Equal(plan.Start) {
			other.Start = plan.Start
		}
		if !reflect.DeepEqual(other, plan) {
			return nil, fmt.Errorf("members %d and %d ran different plans", results[0].Member, r.Member)
		}
		if run.Results[r.Member] != nil {
			return nil, fmt.Errorf("member %d has two results", r.Member)
		}
		run.Results[r.Member] = r
	}
	for name := range excuses.Named {
		if !slices.ContainsFunc(results, func(r *load.Result) bool { return r.Name == name }) {
			return nil, fmt.Errorf("no result is from a member named %q", name)
		}
	}
	// A replica that was stopped on its way to the others' clock is unaudited, and not wrong.
	clock := run.commonestClock()
	for _, r := range results {
		if r.Stopped && !slices.Contains(clocksOf(r), clock) {
			r.Final = load.Final{}
		}
	}
	pace := paceOf(results)
	for _, r := range results {
		run.absences[r.Member] = excuses.absencesOf(r, pace)
	}
	return run, nil
}

// Verify returns an error if any answer was wrong, if the audited replicas
// differ, or if any write is not where the ledgers say it must be.
//
// A value that is gone with no write known to have replaced it is lost. But when results are missing, one of their
// writes may have replaced it. So it is only counted, if one of those members was due to edit its key.
func (run *Run) Verify() (unaccounted int, err error) {
	var faults []error
	clock := run.commonestClock()
	firstOfSlice := map[string]*load.Result{}
	for r := range run.present {
		for _, wrong := range r.Wrong {
			faults = append(faults, fmt.Errorf("%s: %s", r.Name, wrong))
		}
		if r.Final == (load.Final{}) {
			continue
		} else if !slices.Contains(clocksOf(r), clock) {
			faults = append(faults, fmt.Errorf("%s and the others differ: it never had their clock, %s", r.Name, clock))
			continue
		}
		other := cmp.Or(firstOfSlice[r.Final.Prefix], r)
		if firstOfSlice[r.Final.Prefix] = other; r.Final.Contents != other.Final.Contents ||
			r.Final.Keys != other.Final.Keys {
			faults = append(faults, fmt.Errorf("%s and %s differ: %+v against %+v", r.Name, other.Name, r.Final, other.Final))
		}
	}
	if len(firstOfSlice) == 0 {
		faults = append(faults, errors.New("no replica was audited"))
	}
	books := run.balance()
	gone := len(books.lost)
	books.lost = run.unexplained(books.lost)
	unaccounted = gone - len(books.lost)
	faults = append(faults,
		fault(books.lost, "acknowledged writes are gone, though no write had read them"),
		fault(books.undead, "values are still there, though an acknowledged write replaced them"),
		fault(books.phantom, "writes that were refused were made"))
	faults = slices.DeleteFunc(faults, func(err error) bool { return err == nil })
	return unaccounted, errors.Join(faults[:min(len(faults), 20)]...)
}

// clocksOf returns those at which a replica had its Final contents.
func clocksOf(r *load.Result) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(r.Clocks), r.Final.Clock))))
}

// commonestClock returns the one that most of the audited replicas have had.
func (run *Run) commonestClock() (commonest string) {
	counts := map[string]int{}
	for r := range run.present {
		for _, clock := range clocksOf(r) {
			if counts[clock]++; r.Final != (load.Final{}) && (commonest == "" || counts[clock] > counts[commonest]) {
				commonest = clock
			}
		}
	}
	return commonest
}

// unexplained returns those of some writes whose keys no member with a missing result was due to edit.
func (run *Run) unexplained(gone []records.ID) []records.ID {
	if len(gone) == 0 || !slices.Contains(run.Results, nil) {
		return gone
	}
	edited, keys := map[records.Key]bool{}, map[int][]records.Key{}
	for member, r := range run.Results {
		if keys[member] = run.Plan.Keys(member); r == nil {
			for _, key := range keys[member] {
				edited[key] = true
			}
		}
	}
	return slices.DeleteFunc(gone, func(id records.ID) bool {
		written := keys[id.Writer()]
		return id.Serial() < len(written) && edited[written[id.Serial()]]
	})
}

// present yields the results that are not missing.
func (run *Run) present(yield func(*load.Result) bool) {
	for _, r := range run.Results {
		if r != nil && !yield(r) {
			return
		}
	}
}

func fault(ids []records.ID, what string) error {
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("%d %s, such as %v", len(ids), what, ids[:min(len(ids), 5)])
}
