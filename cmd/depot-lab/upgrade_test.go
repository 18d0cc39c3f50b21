package main

import (
	"os"
	"os/exec"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

// The run's script is in recorder/fault/upgrade.go. Its power cuts are kills where no file system can be mounted.
func TestARecordedRunUpgradesFromRelease3(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of real processes")
	}
	earlier, err := cluster.BuildRelease(t.Context(), t.TempDir(), cluster.Release30)
	if err != nil {
		t.Fatal(err)
	}
	faults := "--faults=plain,oneway,edgekill,edgecut"
	if _, err := exec.LookPath("xfs_io"); err == nil && os.Geteuid() == 0 {
		faults += ",power"
	} else if os.Getenv("CI") == "true" && os.Geteuid() == 0 {
		t.Fatal(err)
	}
	recordBriefly(t, "--seed=1", "--from="+earlier, faults, "--members=4", "--rate=200", "--duration=3s", "--phase=5s")
}
