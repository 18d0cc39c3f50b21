package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

func testPlan() Plan {
	return Plan{Catalog: records.Catalog{Seed: 7, Records: 100_000}, Members: 15, Rate: 10_000, Skew: 10, Duration: 20 * time.Second}
}

// editsByKey counts the edits that all members make, and the deletes among them.
func editsByKey(plan Plan) (counts map[records.Key]float64, all, deletes float64) {
	counts = map[records.Key]float64{}
	for member := range plan.Members {
		for j := range newSchedule(plan, member).jobs() {
			counts[j.key]++
			if all++; j.delete {
				deletes++
			}
		}
	}
	return counts, all, deletes
}

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got/want-1) > 0.05 {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestTheStandardMix(t *testing.T) {
	plan := testPlan()
	counts, all, deletes := editsByKey(plan)
	var old, hot float64
	for i := range plan.Records {
		old += counts[plan.Key(i)]
	}
	for h := range uint64(1000) {
		hot += counts[plan.Key(plan.Hot(h))]
	}
	wantNear(t, "the rate", all/plan.Duration.Seconds(), plan.Rate)
	wantNear(t, "the share of deletes", deletes/all, 0.05)
	wantNear(t, "the share of creates", 1-old/all, 0.05)
	wantNear(t, "the share of hot records", hot/all, 0.09+0.86*1000/100_000)
	shares := slices.Sorted(slices.Values(plan.Shares()))
	wantNear(t, "the busiest depot over the median", shares[14]/shares[7], 10)
}

func TestASweepChangesEveryRecord(t *testing.T) {
	plan := testPlan()
	plan.Members, plan.Cast, plan.Pattern = 3, Cast{Real: 1, RealRate: plan.Rate / 600}, Sweep
	plan.Duration = plan.SweepTime()
	counts, _, _ := editsByKey(plan)
	for i := range plan.Records {
		if counts[plan.Key(i)] == 0 {
			t.Fatalf("record %d was left out", i)
		}
	}
}

func TestZipfGivesTheSecondRecordAboutHalfOfTheFirstsEdits(t *testing.T) {
	plan := testPlan()
	plan.Pattern = Zipf
	counts, all, _ := editsByKey(plan)
	s := newSchedule(plan, 0)
	if first, second := counts[s.scattered(0)], counts[s.scattered(1)]; first < 0.06*all || first < 1.8*second || first > 2.3*second {
		t.Errorf("of %.0f edits the first record got %.0f and the second %.0f", all, first, second)
	}
}

func TestAStormAddsToTheOrdinaryEditsFromItsStart(t *testing.T) {
	plan := testPlan()
	plan.Pattern, plan.PatternAt, plan.StormRate = Storm, 10*time.Second, 1000
	counts, all, _ := editsByKey(plan)
	wantNear(t, "the storm", counts[plan.StormKey()], 10_000)
	wantNear(t, "the rest", all-counts[plan.StormKey()], 200_000)
}
