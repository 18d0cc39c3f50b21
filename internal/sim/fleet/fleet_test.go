package fleet

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replication/protocol"
)

// These tests read no clock. Every time in them is the model's, and is the same on any machine.
const (
	small = "--members=40 --away=0 --rate=4000 --warmup=2s --duration=2s --sample=100 "
	// ideal has nothing but the links' delay and the linger.
	ideal = "--loss=0 --outage-every=0 --stolen=0 --sync=1us --sync-p99=1us --edit-cost=0 --send-cost=0 --save-cost=0 --frame-cost=0 --entry-cost=0 --mbit=100000 "
	// faults are long enough that links time out, and members come back far behind.
	faults = "--duration=14s --cut=2 --cut-for=8s --kill=4 --kill-for=8s --outage-every=1m "
)

func tuning() protocol.Tuning { return protocol.DefaultTuning(time.Second, 5*time.Second) }

func run(t *testing.T, flags string, tuning protocol.Tuning) Result {
	t.Helper()
	return runWith(t, flags, tuning, nil)
}

func runWith(t *testing.T, flags string, tuning protocol.Tuning, trace tracer) Result {
	t.Helper()
	var s Setting
	if _, err := kong.Must(&s).Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	r, err := runTraced(s, tuning, trace)
	if err != nil {
		t.Fatal(err)
	}
	if r.Followed == 0 || r.Missed > 0 {
		t.Fatalf("%d of %d edits did not get everywhere", r.Missed, r.Followed)
	}
	return r
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	first := run(t, small+faults, tuning())
	if again := run(t, small+faults, tuning()); !reflect.DeepEqual(first, again) {
		t.Errorf("one seed gave\n%+v\nand then\n%+v", first, again)
	}
	if other := run(t, small+faults+"--seed=2", tuning()); reflect.DeepEqual(first, other) {
		t.Error("another seed gave the same run")
	}
}

// traceOf returns a line for each step of each core: its event, with any message as it is sent, and its decisions.
func traceOf(t *testing.T, flags string) (trace []string) {
	runWith(t, flags, tuning(), func(at time.Duration, member causal.MemberID, e protocol.Event, decided protocol.Ready) {
		var event any = e
		switch e := e.(type) { // these hold pointers
		case protocol.Received:
			event = fmt.Sprintf("%d %x", e.Peer, e.Message.Append(nil, new(abridge.Abridger)))
		case protocol.Tick:
			event = e.Blocked
		}
		delta := decided.StartDelta
		decided.StartDelta = nil
		trace = append(trace, fmt.Sprintf("%v %d %T %v %+v %v", at, member, e, event, decided, delta))
	})
	return trace
}

func TestSeedsThatArePlayedTwiceGiveTheSameTraces(t *testing.T) {
	t.Parallel()
	var previous []string
	for seed := 1; seed <= 3; seed++ {
		flags := small + faults + fmt.Sprint("--members=14 --rate=100 --cut=1 --kill=2 --seed=", seed)
		first, second := traceOf(t, flags), traceOf(t, flags)
		for i := range min(len(first), len(second)) {
			if first[i] != second[i] {
				t.Fatalf("step %d of seed %d was\n%s\nand then\n%s", i, seed, first[i], second[i])
			}
		}
		if len(first) != len(second) || slices.Equal(first, previous) {
			t.Fatalf("seed %d took %d steps and then %d, or the same steps as the seed before", seed, len(first), len(second))
		}
		previous = first
	}
}

func TestAnIdealNetworkTakesItsHopsAndSendsNothingTwice(t *testing.T) {
	t.Parallel()
	const hop = 30 * time.Millisecond
	r := run(t, small+ideal, tuning())
	hops := time.Duration(len(r.Hops) - 1)
	if r.Everywhere.P50 < (hops-1)*hop || r.Everywhere.P90 > hops*(hop+r.Linger) || r.Twice > 0 {
		t.Errorf("with %d hops at most: %+v", hops, r)
	}
	if edits := 4000 * 110 * 8 / 1e6 * 39 / 40; r.Mbit < edits*0.95 || r.Mbit > edits*1.3 {
		t.Errorf("a member sends %.2f Mbit/s, where the edits are %.2f", r.Mbit, edits)
	}
}

func TestALostPacketHoldsUpItsLinkForOverARoundTrip(t *testing.T) {
	t.Parallel()
	without, with := run(t, small+ideal, tuning()), run(t, small+ideal+"--loss=1", tuning())
	if with.Everywhere.P90 < without.Everywhere.P90+60*time.Millisecond {
		t.Errorf("without loss %+v, and with it %+v", without.Everywhere, with.Everywhere)
	}
}

func TestReturningMembersGetLevelAndNoFasterThanTheirLinks(t *testing.T) {
	t.Parallel()
	r := run(t, small+faults+"--duration=20s --mbit=20 --repair-mbit=15", tuning())
	const missedMbit = 7 * 4000 * 0.85 * 110 * 8 / 1e6 // all but the last second's, of the members with no fault
	if r.Behind > 0 || r.Level.P50.Seconds() < missedMbit/20 {
		t.Errorf("%d are still behind, and the rest were level after %+v", r.Behind, r.Level)
	}
}

func TestAHeavierLoadMakesFullerFramesAndNotMore(t *testing.T) {
	t.Parallel()
	if r := run(t, small+"--rate=50000 --save-cost=10us --duration=1s", tuning()); r.Frames > 1.05*float64(tuning().FramesMax) {
		t.Errorf("a member sends %.0f frames a second", r.Frames)
	}
}

func TestHedgesGoRoundPathsThatFallSilent(t *testing.T) {
	t.Parallel()
	const outages = small + ideal + "--duration=8s --outage-every=2m"
	never := tuning()
	never.SilentAfter, never.BlockedAfter = time.Hour, time.Hour
	if with, without := run(t, outages, tuning()), run(t, outages, never); with.Everywhere.P90 > without.Everywhere.P90*2/3 || with.Twice > 0.02 {
		t.Errorf("with hedges %+v and %.1f%% twice, and without them %+v", with.Everywhere, 100*with.Twice, without.Everywhere)
	}
}

func TestMembersWhoseCoresAreFullOfWorkThatCanWaitGoOnRelaying(t *testing.T) {
	t.Parallel()
	r := run(t, "--members=57 --away=0 --rate=1000 --warmup=10s --duration=1s --sample=100 --filled=0.2 "+ideal, tuning())
	if len(r.Hops) != 3 {
		t.Errorf("the shares of edits by their hops are %v", r.Hops)
	}
}

func TestAGroupsBacklogComesOnceAndHoldsUpNoLiveEdit(t *testing.T) {
	t.Parallel()
	const rate, backlog = 25_000, 4 * 25_000 / 60 * 30
	r := run(t, "--members=60 --away=0 --skew=1 --save-cost=50us --warmup=2s --duration=18s --sample=100 --cut=4 --together=4 --cut-for=6s --backlog=24s", tuning())
	if twice := r.Twice * rate * 18; twice > backlog/4 || r.IntakeMax > 2*rate || r.Everywhere.P99 > 300*time.Millisecond || r.Offline.Max > 10*time.Second {
		t.Errorf("%.0f edits came twice, of a backlog of %d: %+v", twice, backlog, r)
	}
}

func TestTwoFifthsOfTheMembersReturnTogetherUnderLoadAndAllGetLevel(t *testing.T) {
	t.Parallel()
	r := run(t, "--members=60 --away=0 --skew=1 --save-cost=50us --warmup=2s --duration=90s --sample=20 --cut=24 --together=24 --cut-for=6s --backlog=60s", tuning())
	if r.Level.Max > time.Minute {
		t.Errorf("%+v", r)
	}
}
