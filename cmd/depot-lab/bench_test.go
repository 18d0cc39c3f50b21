package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/storage/vfs"
)

// lab runs a command line, and returns what it printed.
func lab(t *testing.T, line string, more ...string) (string, error) {
	var out strings.Builder
	err := run(t.Context(), append(strings.Fields(line), more...), &out, &out)
	return out.String(), err
}

func wantFigures(t *testing.T, out, names string) {
	t.Helper()
	for name := range strings.FieldsSeq(names) {
		if !regexp.MustCompile(`(?m)^` + name + `: -?[0-9]`).MatchString(out) {
			t.Errorf("there is no number for %s in:\n%s", name, out)
		}
	}
}

// healing is a benchmark that takes as many rounds as it is told.
type healing struct {
	Rounds float64 `arg:""`
}

func (b healing) Measure(context.Context, io.Writer) (*report.Sheet, error) {
	sheet := &report.Sheet{}
	sheet.Add("rounds_beyond_transfer", b.Rounds, "rounds").Promise(20)
	return sheet, nil
}

func TestABenchmarkThatMissesAPromisePrintsItsFiguresAndFails(t *testing.T) {
	for rounds, want := range map[string]error{"20": nil, "20.1": report.ErrBrokenPromise} {
		var grammar struct {
			Split healing `cmd:""`
		}
		command, err := kong.Must(&grammar).Parse([]string{"split", rounds})
		if err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		if err := (benchCmd{}).Run(t.Context(), command, &out); !errors.Is(err, want) {
			t.Errorf("after %s rounds the command returned %v, want %v", rounds, err, want)
		}
		wantFigures(t, out.String(), "rounds_beyond_transfer")
	}
}

// A benchmark prints figures only after it has checked every answer and replica.
func TestEveryBenchmarkRunsSmall(t *testing.T) {
	t.Parallel()
	binary, err := depotProgram()
	if err != nil {
		t.Fatal(err)
	}
	standIn, err := cluster.BuildStandIn(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	const small = " --members 4 --records 500 --rate 100 --sample 100 --warmup 0s --duration 3s --round 200ms --round-trip 10ms" +
		" --memory 32MiB --no-pin --patience 2m"
	const cast = small + " --own-rate 20"
	const quietFirstHalf = " --seed 580027554" // whose first two members make no edit of the sample
	// The runs mostly wait, so more go at once than there may be cores.
	var runs errgroup.Group
	runs.SetLimit(5)
	defer runs.Wait()
	for line, figures := range map[string]string{
		"depot" + cast: "cpu_per_edit wire_bytes_per_edit relayed_over_received save_p99_over_fsync data_folder ready_after_kill",
		"catch-up --down 1s --cuts 2s --after 3s" + cast + " --duration 1s":           "back_to_current_max offline_edits_everywhere",
		"small --values random" + small:                                               "resident_at_start resident_max",
		"aged --runs 1000 --idle 1s" + small + " --duration 1s":                       "idle_cpu_new idle_cpu_aged resident_over_new",
		"wide" + small + " --away 1 --idle 500ms --restarts 6":                        "resident_max idle_traffic idle_traffic_after_restarts",
		"outage" + cast + " --duration 1s --cut 1s --after 2s":                        "bytes_moved_over_compressed own_edits_leave sender_save_p99_normal",
		"outage --kill --no-one-sender" + cast + " --duration 1s --cut 1s --after 2s": "catch_up",
		"outage --every-record" + cast + " --duration 1s --after 2s":                  "bytes_moved_over_compressed catch_up",
		"query --phase 1s" + cast + " --duration 12s":                                 "cpu_per_edit_of_indexes build_one count_max query_p99",
		"storm" + small:                                "siblings_max resolved_context other_keys_p99",
		"storm --documents" + small:                    "counter_increments counter_context other_keys_p99",
		"storm-zipf" + small:                           "other_keys_p99",
		"split --after 8s" + small:                     "back_to_current_max live_after rounds_beyond_transfer identical_after_the_load",
		"split --after 8s" + quietFirstHalf + small:    "back_to_current_max",
		"thin --flap 500ms" + small:                    "own_edits_everywhere_max lag_reported",
		"starved" + small:                              "others_p99_over_usual",
		"opening" + small:                              "new_member_answers_after",
		"split-kill" + small:                           "survivors_p99_worst_round normal_again_after",
		"hollin" + small + " --duration 8s --quiet 3s": "members_away_mean back_to_current_max",

		"hollin --documents --indexes 3 --edges 2" + small + " --duration 8s --quiet 3s": "everywhere_p99_worst_10s",
	} {
		name, _, _ := strings.Cut(line, small)
		runs.Go(func() error {
			t.Run(name, func(t *testing.T) {
				out, err := lab(t, "bench "+line, "--depot", binary, "--stand-in", standIn, "--dir", t.TempDir())
				if err != nil && !errors.Is(err, report.ErrBrokenPromise) { // no figure is judged on cores that five runs share
					t.Fatalf("%v\n%s", err, out)
				}
				if wantFigures(t, out, "seed "+figures); !strings.HasPrefix(name, "query") { // which has one real member
					wantFigures(t, out, "everywhere_p50")
				}
				if name == "depot" && !regexp.MustCompile(`origins_seen: \d\d`).MatchString(out) {
					t.Errorf("the real member did not hear from many origins:\n%s", out)
				}
			})
			return nil
		})
	}
}

func TestTheFeederKeepsAMemberLinkedAndChecksItsRecords(t *testing.T) {
	t.Parallel()
	binary, err := depotProgram()
	if err != nil {
		t.Fatal(err)
	}
	const small = "bench feed --records 5000 --rate 1000 --own-rate 50 --settle 0 --warmup 0s --duration 3s --memory 32MiB --no-pin --patience 1m "
	for _, flags := range []string{"--routes 2 --outlets 3", "--documents", "--fresh --batch 10 --outlets 0"} {
		out, err := lab(t, small+flags, "--depot", binary, "--dir", t.TempDir())
		if err != nil {
			t.Fatalf("with %s: %v\n%s", flags, err, out)
		}
		wantFigures(t, out, "cpu_per_edit written_per_edit applied ready_after_kill")
	}
}

func TestACrowdOfEdgesIsComparedWithNone(t *testing.T) {
	t.Parallel()
	out, err := lab(t, "bench edge-crowd --edges 10 --members 2 --records 2000 --rate 20 --warmup 0s --duration 1s --idle 1s --memory 32MiB --no-pin --patience 1m", "--dir", t.TempDir())
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	wantFigures(t, out, "clock_origins_with_edges context_with_edges trimmed_after_with_edges")
}

// returnSeconds is the bound of 20 rounds. A return makes some seventy syncs, so it is held to that only where those
// cost nothing. On a disk it has the benchmark's --after and --patience.
const returnSeconds = 20

// memoryDir returns a temporary folder, which is in memory if the machine has room there.
func memoryDir(t *testing.T) (dir string, inMemory bool) {
	const memory, room = "/dev/shm", 4 << 30
	if usage, err := vfs.Default.GetDiskUsage(memory); err != nil || usage.AvailBytes < max(room, usage.TotalBytes/4) {
		return t.TempDir(), false
	}
	dir, err := os.MkdirTemp(memory, "depot-lab-test-")
	if err != nil {
		return t.TempDir(), false
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) }) // a restart clears whatever is left
	return dir, true
}

func wantAtMost(t *testing.T, out, name string, limit float64) {
	t.Helper()
	_, rest, _ := strings.Cut(out, "\n"+name+": ")
	var figure float64
	if _, err := fmt.Sscan(rest, &figure); err != nil || figure > limit {
		t.Errorf("%s should be at most %v in:\n%s", name, limit, out)
	}
	t.Logf("%s: %v", name, figure)
}

func TestAMemberReturnsToOneThatIsFed(t *testing.T) {
	t.Parallel()
	binary, err := depotProgram()
	if err != nil {
		t.Fatal(err)
	}
	const small = "bench return --records 5000 --rate 1000 --own-rate 50 --warmup 0s --duration 2s --after 20s --memory 32MiB --no-pin --patience 1m"
	dir, inMemory := memoryDir(t)
	out, err := lab(t, small, "--depot", binary, "--dir", dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	wantFigures(t, out, "refill refill_bytes stayer_store_in_stall")
	if inMemory {
		wantAtMost(t, out, "refill", returnSeconds)
	}
}

func TestMembersRejoinSeveralThatAreFed(t *testing.T) {
	t.Parallel()
	binary, err := depotProgram()
	if err != nil {
		t.Fatal(err)
	}
	const small = "bench rejoin --records 5000 --rate 500 --own-rate 50 --warmup 0s --duration 2s --after 20s --memory 32MiB --no-pin --patience 1m"
	dir, inMemory := memoryDir(t)
	out, err := lab(t, small+" --relays 1 --returning 2 --documents --index", "--depot", binary, "--dir", dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	wantFigures(t, out, "taken_in back_to_current_after_2s slowest_query")
	if inMemory {
		wantAtMost(t, out, "back_to_current_after_2s", returnSeconds)
	}
}
