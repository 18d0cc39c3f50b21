package heaplimit

import (
	"os"
	"os/exec"
	"runtime/metrics"
	"testing"
)

func TestWarmingFollowsTheStoreWithinTheBudget(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ budget, store, want int64 }{
		{budget: 1000, store: 1, want: 24},
		{budget: 1000, store: 100, want: 400},
		{budget: 1000, store: 5000, want: 600},
		{budget: 32, store: 5000, want: 19},
		{budget: 64000, store: 5000, want: 2048},
	} {
		if got := warmBytes(c.budget*mib, c.store*mib) / mib; got != c.want {
			t.Errorf("a budget of %d MiB and a store of %d: warmed %d, want %d", c.budget, c.store, got, c.want)
		}
	}
}

func TestWhatTheMachineCanSpareIsWarmedAndKeptForTheHeapToGrowInto(t *testing.T) {
	if operatorDecides() {
		t.Skip("the collector is set from outside")
	}
	if os.Getenv("WARM_ALONE") == "" { // the other tests need a heap that has never grown
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "WARM_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	const budget, available = 1 << 30, 200 << 20
	h := &Heap{budget: budget, percentMax: roomyPercent}
	h.warmWhile(func() bool { return h.warm < available }, budget)

	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	for _, s := range samples {
		if got, want := int64(s.Value.Uint64()), int64(available); got < want*9/10 || got > want*11/10 {
			t.Errorf("%s is %d, want about %d", s.Name, got, want)
		}
	}
}
