//go:build linux

package scenes_test

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
)

const (
	// playLimit only ends a scene that hangs.
	playLimit = 30 * time.Minute
	// playsMax is how many chances an open bug has to show. Some are races, which a play may miss.
	playsMax = 4
)

// programs builds, when a scene first needs it, the program that each variable names.
var programs = map[string]func() (string, error){}

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "depot-scenes-")
	if err == nil {
		err = os.Chmod(dir, 0o755) // some scenes run the program as another user
	}
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	programs["DEPOT"] = sync.OnceValues(func() (string, error) { return cluster.Build(context.Background(), dir) })
	for variable, commit := range map[string]string{"DEPOT_1_0": "12efe16", "DEPOT_1_1": "884e4637", "DEPOT_2_0": "55192c84"} {
		programs[variable] = sync.OnceValues(func() (string, error) { return cluster.BuildRelease(context.Background(), dir, commit) })
	}
	m.Run()
}

func TestEachOpenBugStillShows(t *testing.T) {
	eachScene(t, "open", func(t *testing.T, scene string) {
		for range playsMax {
			if play(t, scene) == broken {
				return
			}
		}
		t.Error("the bug did not show; if it is fixed, take it from the known issues, and move its scene to testdata/fixed")
	})
}

func TestEachFixedBugStaysFixed(t *testing.T) {
	eachScene(t, "fixed", func(t *testing.T, scene string) {
		if play(t, scene) != held {
			t.Error("the promise was not seen to hold")
		}
	})
}

// eachScene runs a subtest, named for its bug, for each scene of a folder.
func eachScene(t *testing.T, folder string, test func(t *testing.T, scene string)) {
	if testing.Short() {
		t.Skip("it runs real processes")
	} else if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("it needs root, for disks and networks of its own")
	}
	t.Parallel()
	scenes, _ := filepath.Glob(filepath.Join("testdata", folder, "*.py"))
	for _, scene := range scenes {
		bug, _, _ := strings.Cut(filepath.Base(scene), "-")
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			test(t, scene)
		})
	}
}

type outcome int

const (
	notShown outcome = iota
	held
	broken
)

var verdictLine = regexp.MustCompile(`(?m)^(ok|BUG): `)

// play runs a scene from the root of the repository, and logs what it said.
func play(t *testing.T, scene string) outcome {
	here, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), playLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "python3", "-B", filepath.Join(here, scene))
	cmd.Dir = "../../.."
	cmd.Env = append(append(os.Environ(), programsFor(t, scene)...), "PYTHONPATH="+filepath.Join(here, "testdata", "rigs"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) } // so that it unmounts its disks
	cmd.WaitDelay = 30 * time.Second
	said, err := cmd.CombinedOutput()
	t.Logf("%s(%v)", said, err)
	switch verdict := string(verdictLine.Find(said)); {
	case verdict == "ok: " && cmd.ProcessState.ExitCode() == 0:
		return held
	case verdict == "BUG: " && cmd.ProcessState.ExitCode() == 1:
		return broken
	}
	return notShown
}

// programsFor returns the variables that name the programs which a scene runs.
func programsFor(t *testing.T, scene string) (variables []string) {
	source, err := os.ReadFile(scene)
	if err != nil {
		t.Fatal(err)
	}
	upgrades := regexp.MustCompile(`ops_rig|DEPOT_\d`).Match(source)
	for variable, build := range programs {
		if variable == "DEPOT" || upgrades {
			program, err := build()
			if err != nil {
				t.Fatal(err)
			}
			variables = append(variables, variable+"="+program)
		}
	}
	return variables
}
