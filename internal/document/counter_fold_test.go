package document

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestAFoldIsACountersLatestIncrementOnlyIfThereIsNoOther(t *testing.T) {
	count := func(o causal.Origin, time int64) causal.Count {
		return causal.Count{Path: "/n", Dot: causal.Dot{Origin: o, Counter: 1}, Amount: causal.Amount{Low: 1}, Time: time}
	}
	fold, below, above := count(FoldOrigin(2), 9), count(causal.NewOrigin(1, 1), 5), count(causal.NewOrigin(3, 1), 5)
	for _, c := range []struct {
		sums causal.Counts
		want causal.Count
	}{{causal.Counts{fold}, fold}, {causal.Counts{below, fold}, below}, {causal.Counts{fold, above}, above}} {
		d, err := Merge(causal.Record{Header: causal.Header{Sums: c.sums}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := d.nodes["/n"].values[0].From.Dot; got != c.want.Dot {
			t.Errorf("of %v, the latest is %s, want %s", c.sums, got, c.want.Dot)
		}
	}
}
