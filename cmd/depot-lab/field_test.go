package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/field"
)

// returns counts the returns that a report gives, after absences of any length.
func returns(report string) (n int) {
	for _, match := range regexp.MustCompile(`the worst of (\d+);`).FindAllStringSubmatch(report, -1) {
		count, _ := strconv.Atoi(match[1])
		n += count
	}
	return n
}

// This is the recipe of docs/testing.md, with two machines in one.
func TestARunAcrossMachinesIsFilledRunAndReportedInParts(t *testing.T) {
	t.Parallel()
	must := func(out string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return out
	}
	dir := t.TempDir()
	kit, results, self := filepath.Join(dir, "kit"), filepath.Join(dir, "results"), filepath.Join(dir, "depot-lab")
	built, err := exec.Command("go", "build", "-o", self).CombinedOutput()
	must(string(built), err)
	port := 20_000 + rand.IntN(10_000) // below those that the kernel gives out
	must(lab(t, fmt.Sprint("field found --hosts 127.0.0.1,127.0.0.1 --each 2 --records 500 --edges 4 --seed 9 --port ", port), kit,
		"--depot", must(cluster.Build(t.Context(), dir)), "--lab", self))
	on := func(machine int) []string {
		return []string{kit, "--machine", fmt.Sprint(machine), "--data", filepath.Join(dir, "data")}
	}
	for machine := range 2 {
		must(lab(t, "field fill", on(machine)...))
	}

	ctx, stop := context.WithCancel(t.Context())
	var machines sync.WaitGroup
	defer machines.Wait()
	defer stop()
	line := "field run --rate 100 --warmup 4s --duration 8s --kill-at 5s --down 2s --load=--quiet=3s"
	for machine := range 2 {
		args := append(append(strings.Fields(line), on(machine)...), "--out", filepath.Join(results, fmt.Sprint(machine)))
		machines.Go(func() {
			if err := run(ctx, args, io.Discard, io.Discard); err != nil {
				t.Error(err)
				stop()
			}
		})
	}
	awaitBoth := func(file string) (found []string) {
		for ; len(found) < 2 && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			found, _ = filepath.Glob(filepath.Join(results, "*", file))
		}
		return found
	}
	serving := awaitBoth(field.ServingFile) // which may take any time on a busy machine
	start := fmt.Appendln(nil, time.Now().Unix()+3)
	for _, file := range serving {
		must("", os.WriteFile(filepath.Join(filepath.Dir(file), field.StartFile), start, 0o644))
	}
	awaitBoth(field.DoneFile)

	out := must(lab(t, "report --away d001=0s-1s", results))
	wantFigures(t, out, "everywhere_p99 everywhere_p99_worst_10s wire_bytes back_to_current_max clock_offset_max core_idle_min")
	if !strings.Contains(out, "nothing lost, and 4 equal replicas") || returns(out) < 2 {
		t.Errorf("there is no verdict, or the killed member's return is missing, in:\n%s", out)
	}
	if out := must(lab(t, "report --cut 0=0s-1s", results)); returns(out) < 3 {
		t.Errorf("a machine's two members were not both away in:\n%s", out)
	}
	if profiles, _ := filepath.Glob(filepath.Join(results, "1", "d001", "*.prof")); len(profiles) != 2 {
		t.Errorf("the profiles are %v, want two", profiles)
	}

	must("", os.Remove(filepath.Join(results, "0", "d002", "0002.result")))
	if out, err := lab(t, "report", results); err == nil {
		t.Errorf("with a result missing, the report was:\n%s", out)
	}
	if out := must(lab(t, "report --partial", results)); !strings.Contains(out, "PARTIAL") {
		t.Errorf("a partial report does not say so:\n%s", out)
	}
}

func TestAMachineOfARunServesThoughAnotherNeverStarts(t *testing.T) {
	t.Parallel()
	must := func(out string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return out
	}
	dir := t.TempDir()
	kit, self := filepath.Join(dir, "kit"), filepath.Join(dir, "depot-lab")
	built, err := exec.Command("go", "build", "-o", self).CombinedOutput()
	must(string(built), err)
	port := 10_000 + rand.IntN(7_000) // below the other run's, and those of the lab's clusters, since a peer port is taken on every address
	must(lab(t, fmt.Sprint("field found --hosts 127.0.0.1,127.0.0.1 --each 1 --records 100 --seed 9 --port ", port), kit,
		"--depot", must(cluster.Build(t.Context(), dir)), "--lab", self))
	first := []string{kit, "--machine", "0", "--data", filepath.Join(dir, "data")}
	must(lab(t, "field fill", first...))

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var machine sync.WaitGroup
	defer machine.Wait()
	defer stop()
	args := append(strings.Fields(fmt.Sprint("field run --start ", time.Now().Unix()+120)), first...)
	machine.Go(func() { // it is stopped before its load
		t.Logf("the machine at port %d ended with: %v", port, run(ctx, append(args, "--out", filepath.Join(dir, "results")), io.Discard, io.Discard))
	})
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if answer, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/readyz", port+2)); err == nil {
			if answer.Body.Close(); answer.StatusCode == http.StatusOK {
				return
			}
		}
	}
	t.Error("its member never became ready")
}
