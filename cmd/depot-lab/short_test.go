package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/tiertest"
)

// programsDir holds the programs, which are built once for all the tests. A copy for each came to a gigabyte, which
// was written to the disk that the members sync.
var programsDir string

var (
	depotProgram = sync.OnceValues(func() (string, error) { return cluster.Build(context.Background(), programsDir) })
	labProgram   = sync.OnceValues(func() (string, error) {
		path := filepath.Join(programsDir, "depot-lab")
		if said, err := exec.Command("go", "build", "-o", path, ".").CombinedOutput(); err != nil {
			return "", fmt.Errorf("build depot-lab: %w: %s", err, said)
		}
		return path, nil
	})
)

// These tests build the program and start real processes, so go test -short runs none.
func TestMain(m *testing.M) {
	var err error
	if programsDir, err = os.MkdirTemp("", "depot-lab-programs-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(programsDir)
	tiertest.ShortRunsOnly(m)
}
