package check

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
	"depotledger.example/depot/internal/lab/check/promise"
)

// Judge checks the record at path, and writes a report. It returns an error if a promise was broken, or if
// the run did too little to have tested them. Destroyed names members whose disks were destroyed from outside.
func Judge(path string, destroyed []string, report io.Writer) error {
	h, err := history.Load(path)
	if err != nil {
		return err
	}
	for _, member := range destroyed {
		if err := h.MarkDestroyed(member); err != nil {
			return err
		}
	}
	answered, failed := tallyOps(h.Ops)
	paths := tallyPaths(h)
	fmt.Fprintf(report, "\nseed %d, %d members, %d operations\n", h.Header.Seed, len(h.Header.Members), len(h.Ops))
	fmt.Fprintf(report, "record:       %s\nto rerun:     %s\n", path, h.Header.Rerun)
	fmt.Fprintf(report, "answered:     %v\nnot answered: %v\n", answered, failed)
	fmt.Fprintf(report, "faults:       %v\nreached:      %v\n", tallyFaults(h.Faults), paths)
	fmt.Fprintf(report, "settled:      %s\n\n", describeSurveys(h.Surveys))

	return errors.Join(reportVerdicts(report, promise.Check(h)), missed(h, answered, paths))
}

func describeSurveys(surveys []*history.Survey) string {
	var rounds int64
	var keys int
	for _, survey := range surveys {
		rounds = max(rounds, survey.Rounds)
		for _, view := range survey.Views {
			keys = len(view.Items)
		}
	}
	return fmt.Sprintf("surveys %d, most rounds to agree %d, keys and fields at the end %d", len(surveys), rounds, keys)
}

func reportVerdicts(report io.Writer, verdicts []promise.Verdict) error {
	var broken []string
	for _, verdict := range verdicts {
		outcome := "kept"
		if verdict.Violations > 0 {
			outcome = "BROKEN"
			broken = append(broken, fmt.Sprintf("%s (%d times)", verdict.Name, verdict.Violations))
		}
		fmt.Fprintf(report, "%-6s  %-11s  %s\n", outcome, verdict.Name, verdict.Promise)
		for _, example := range verdict.Examples {
			fmt.Fprintf(report, "      - %s\n", strings.ReplaceAll(example, "\n", "\n        "))
		}
	}
	if len(broken) > 0 {
		return fmt.Errorf("broken promises: %s", strings.Join(broken, ", "))
	}
	return nil
}

// missed wants every kind of call to have been answered and, if the run made its own faults, every rare
// path to have been reached.
func missed(h *history.History, answered, paths tally) error {
	var missing []string
	for _, call := range requiredCalls {
		if answered[call] == 0 {
			missing = append(missing, "answered "+call)
		}
	}
	for _, path := range requiredPaths {
		if len(h.Faults) > 0 && paths[path] == 0 {
			missing = append(missing, path)
		}
	}
	if len(h.Flips) > 0 && paths[damageFound] == 0 {
		missing = append(missing, damageFound)
	}
	if len(missing) > 0 {
		return fmt.Errorf("the run shows too little, for it had no %s", strings.Join(missing, ", no "))
	}
	return nil
}
