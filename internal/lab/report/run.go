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
		if other != plan {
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
	pace := paceOf(results)
	for _, r := range results {
		run.absences[r.Member] = excuses.absencesOf(r, pace)
	}
	return run, nil
}

// Unfinished lists the members with no result, or whose replica was never audited.
func (run *Run) Unfinished() (members []int) {
	for member, r := range run.Results {
		if r == nil || r.Final == (load.Final{}) {
			members = append(members, member)
		}
	}
	return members
}

// Verify returns an error if any answer was wrong, if the audited replicas
// differ, or if any write is not where the ledgers say it must be.
//
// A value that is gone with no write known to have replaced it is lost. But
// when results are missing, one of their writes may have replaced it: such
// values are then only counted.
func (run *Run) Verify() (unaccounted int, err error) {
	var faults []error
	var first *load.Result
	firstOfSlice := map[string]*load.Result{}
	for r := range run.present {
		for _, wrong := range r.Wrong {
			faults = append(faults, fmt.Errorf("%s: %s", r.Name, wrong))
		}
		if r.Final == (load.Final{}) {
			continue
		}
		other := cmp.Or(firstOfSlice[r.Final.Prefix], r)
		first, firstOfSlice[r.Final.Prefix] = cmp.Or(first, r), other
		if r.Final.Clock != first.Final.Clock {
			other = first
		}
		if r.Final != other.Final {
			faults = append(faults, fmt.Errorf("%s and %s differ: %+v against %+v", r.Name, other.Name, r.Final, other.Final))
		}
	}
	if first == nil {
		faults = append(faults, errors.New("no replica was audited"))
	}
	books := run.balance()
	if slices.Contains(run.Results, nil) {
		unaccounted, books.lost = len(books.lost), nil
	}
	faults = append(faults,
		fault(books.lost, "acknowledged writes are gone, though no write had read them"),
		fault(books.undead, "values are still there, though an acknowledged write replaced them"),
		fault(books.phantom, "writes that were refused were made"))
	faults = slices.DeleteFunc(faults, func(err error) bool { return err == nil })
	return unaccounted, errors.Join(faults[:min(len(faults), 20)]...)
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
