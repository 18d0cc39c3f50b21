package main

import (
	"errors"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A brief run, with the faults that need no root.
func TestARecordedRunKeepsTheListedPromises(t *testing.T) {
	recordBriefly(t, "--seed=1", "--faults=plain,killall,index,edgekill,edgecut", "--members=4", "--rate=200", "--duration=15s")
}

func TestARecordedRunKeepsThemThroughLostDisksAndExpiry(t *testing.T) {
	recordBriefly(t, "--seed=1", "--faults=plain,oneway,wipe,copy,expire", "--members=8", "--rate=500", "--duration=30s")
}

func TestARecordedRunKeepsRolesAndSchemas(t *testing.T) {
	report := recordBriefly(t, "--seed=1", "--faults=role,schema,kill,edgemove", "--members=3", "--rate=200", "--duration=15s")
	wantCounts(t, report, "permissions allowed", "permissions denied", "patches taken before a schema arrived", "invalid")
}

func TestARecordedRunFindsEveryEditInTheHistory(t *testing.T) {
	report := recordBriefly(t, "--seed=2", "--faults=plain,wipe,expire",
		"--members=4", "--archives=2", "--rate=200", "--duration=15s")
	wantCounts(t, report, "edits owed by the history", "edits listed by the history", "(crews' edits kept by an undo)")
}

// recordBriefly makes a run. Its rounds are too short for cores that are shared, so agreement that takes over 20 is
// reported, and fails it at 100. Nothing else is excused. The recorder starts its own program again,
// so it is built and not called.
func recordBriefly(t *testing.T, flags ...string) string {
	if testing.Short() {
		t.Skip("starts a cluster of real processes")
	}
	t.Parallel()
	lab, labErr := labProgram()
	depot, err := depotProgram()
	if err := errors.Join(labErr, err); err != nil {
		t.Fatal(err)
	}
	flags = append([]string{"record", "--excuse=W15", "--binary=" + depot}, flags...)
	var report strings.Builder
	run := exec.CommandContext(t.Context(), lab, flags...)
	run.Stdout, run.Stderr = io.MultiWriter(&report, t.Output()), t.Output()
	if err := run.Run(); err != nil {
		t.Fatal(err)
	}
	wantCounts(t, report.String(),
		"records judged", "conditions met", "precondition_failed", "events of watches", "edits listed by a feed",
		"matches in conflict", "queries compared with a scan", "conditions met in batches", "reads of many keys", "pages backwards",
		"writes with $max or $min", "writes at edges", "edges compared with a member", "pushes refused",
		"(files read back)",
	)
	if !slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "--from") }) {
		wantCounts(t, report.String(), "(seals read back)") // an upgrade makes none
	}
	return report.String()
}

func wantCounts(t *testing.T, report string, counts ...string) {
	for _, count := range counts {
		if !strings.Contains(report, count+"=") {
			t.Errorf("the run counted no %s", count)
		}
	}
}
