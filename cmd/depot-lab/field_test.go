package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// A smallField is the recipe of internal/lab/README.md, with several machines in one.
type smallField struct {
	*testing.T
	dir, kit string
	ctx      context.Context
	machines sync.WaitGroup
}

// foundField makes a kit whose ports are from port on, which must be below those that the kernel gives out.
func foundField(t *testing.T, port int, flags string) *smallField {
	dir := t.TempDir()
	f := &smallField{T: t, dir: dir, kit: filepath.Join(dir, "kit"), ctx: t.Context()}
	f.must(lab(t, fmt.Sprint("field found --records 500 --seed 9 --rate 100 --cut-at 0 --quiet 1s --port ", port, " ",
		flags), f.kit,
		"--depot", f.must(depotProgram()), "--lab", f.must(labProgram())))
	t.Cleanup(f.machines.Wait) // after the test's context has ended
	return f
}

func (f *smallField) must(out string, err error) string {
	f.Helper()
	if err != nil {
		f.Fatalf("%v\n%s", err, out)
	}
	return out
}

func (f *smallField) out(machine int) string {
	return filepath.Join(f.dir, "results", fmt.Sprint(machine))
}

func (f *smallField) runArgs(machine int) []string {
	return []string{"field", "run", f.kit, "--machine", fmt.Sprint(machine), "--data", filepath.Join(f.dir, "data"),
		"--out", f.out(machine)}
}

func (f *smallField) launch(machine int) {
	f.machines.Go(func() {
		if err := run(f.ctx, f.runArgs(machine), io.Discard, io.Discard); err != nil {
			f.Errorf("machine %d: %v", machine, err)
		}
	})
}

func (f *smallField) await(machine int, milestone string) string {
	f.Helper()
	return f.must(lab(f.T, fmt.Sprint("field progress --for 3m --machine ", machine, " --await ", milestone), f.kit,
		"--out", f.out(machine)))
}

func (f *smallField) start(machine int) string {
	f.Helper()
	return f.must(lab(f.T, fmt.Sprint("field start --in 3s --machine ", machine), f.kit))
}

func (f *smallField) wantReport(flags string, texts ...string) {
	f.Helper()
	out := f.must(lab(f.T, "report "+flags, filepath.Join(f.dir, "results")))
	for _, text := range texts {
		if !strings.Contains(out, text) {
			f.Errorf("there is no %q in:\n%s", text, out)
		}
	}
}

func TestARunAcrossMachinesGoesThroughEveryStageFromOneFill(t *testing.T) {
	t.Parallel()
	f := foundField(t, 20_000+rand.IntN(10_000),
		"--hosts 127.0.0.1,127.0.0.1 --each 2 --edges 4 --values documents --indexes 3 --aged 0.5"+
			" --warmup 2s --duration 8s --kill-at 3s --down 2s --rise 2 --step 2s --recovery 2s --restart 4s --lead "+
			"1s "+
			"--split 1s --healed 3s")
	// and the other fills as it starts
	f.must(lab(t, "field fill --share-tables --machine 0", f.kit, "--data", filepath.Join(f.dir, "data")))
	f.launch(0)
	f.launch(1)
	f.await(1, "ready")
	if err := run(t.Context(), f.runArgs(0), io.Discard, io.Discard); err == nil {
		t.Error("a second run began on a machine that has one")
	}
	first, _, _ := strings.Cut(f.start(1), ",")
	if again := f.start(1); !strings.HasPrefix(again, first) {
		t.Errorf("%s, and then %s", first, again)
	}
	if line := f.await(0, "rise"); !strings.Contains(line, "of 23;") {
		t.Errorf("the progress is %q", line)
	}
	f.await(0, "done")
	f.await(1, "done")

	f.wantReport("", "Nothing was lost", "4 replicas had one clock", "the number of indexes is 3", "| the last | ",
		"| µs an edit | ",
		"| down for ", "## The rising load", "| 200 | ", "saw no split")
	f.wantReport("--cut 0=2s-3s --cut 1=19s-20s", "| cut off for 1 s, from second 2 | ", "s after the heal | half")
	if profiles, _ := filepath.Glob(filepath.Join(f.dir, "results", "*", "rise-200.*.prof")); len(profiles) == 0 {
		t.Error("the rise has no profile")
	}
	f.must("", os.Remove(filepath.Join(f.out(0), "0002.result")))
	f.wantReport("", "Members [2] left no result")
}

func TestARunGoesOnWithoutItsFirstMachineAndTakesInALateOne(t *testing.T) {
	t.Parallel()
	// The ports are below the other run's, and those of the lab's clusters, since a peer port is taken on every
	// address.
	f := foundField(t, 10_000+rand.IntN(7_000), "--hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --each 1"+
		" --warmup 1s --duration 8s --kill-at 0 --step 0 --split 0")
	f.launch(1)
	f.launch(2)
	f.await(1, "serving")
	f.await(2, "serving")
	f.start(2)
	f.await(1, "main-job")
	f.launch(3)
	for machine := 1; machine <= 3; machine++ {
		f.await(machine, "done")
	}
	f.wantReport("", "Nothing was lost", "3 replicas had one clock", "Members [0] left no result.** 0 values",
		"late for the start")
}
