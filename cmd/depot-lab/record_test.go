package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// A brief run, with the faults that need no root. Its rounds are too short for cores that are shared, so agreement
// that takes over 20 is reported, and fails it at 100. Nothing else is excused but a known issue. The recorder starts
// its own program again, so it is built and not called.
func TestARecordedRunKeepsTheListedPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of real processes")
	}
	lab := filepath.Join(t.TempDir(), "depot-lab")
	if said, err := exec.CommandContext(t.Context(), "go", "build", "-o", lab, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	run := exec.CommandContext(t.Context(), lab, "record", "--seed=1", "--faults=plain,killall", "--members=4", "--rate=200", "--duration=15s", "--excuse=W15,Ancestors5")
	run.Stdout, run.Stderr = t.Output(), t.Output()
	if err := run.Run(); err != nil {
		t.Fatal(err)
	}
}
