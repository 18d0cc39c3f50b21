package node

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replication"
)

func TestAnAbsenceCountsFromWhenTheRouteWasLastLost(t *testing.T) {
	var a absences
	minute := func(n int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(n) * time.Minute) }
	for at, step := range []struct {
		hops  int
		since []int
	}{
		{0, []int{-60}}, // gone an hour before this node started
		{0, []int{-60}},
		{1, nil},
		{0, []int{3}},
		{0, []int{3}},
	} {
		leeds := replication.Peer{Hops: step.hops}
		leeds.ID, leeds.Name, leeds.Held = 2, "leeds", time.Hour
		var want []health.Absence
		for _, since := range step.since {
			want = append(want, health.Absence{Name: "leeds", Since: minute(since)})
		}
		if got := a.observe(minute(at), []replication.Peer{leeds}); !slices.Equal(got, want) {
			t.Errorf("at minute %d the absences are %v, want %v", at, got, want)
		}
	}
}
