package load

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

func stagedPlan() Plan {
	plan := testPlan()
	plan.Sample, plan.Rate = 2, 3000
	return plan.Then(Rise, 12_000, 5*time.Second).Then(Restart, 0, 5*time.Second).Then(Split, 3000, 10*time.Second)
}

func TestEachStageHasItsRate(t *testing.T) {
	plan, made := stagedPlan(), map[Stage]float64{}
	for member := range plan.Members {
		for j := range newSchedule(plan, member).jobs() {
			made[plan.StageAt(j.due)]++
		}
	}
	for _, stage := range plan.Stages() {
		if want := stage.Rate * (stage.To - stage.From).Seconds(); made[stage] < 0.98*want || made[stage] > 1.02*want {
			t.Errorf("%+v has %g edits, want about %g", stage, made[stage], want)
		}
	}
}

// playOut returns one member's result, in a run where one edit in 50 fails and the others spread at once.
func playOut(plan Plan, member int) *Result {
	var all []job
	for writer := range plan.Members {
		for serial, j := range slices.Collect(newSchedule(plan, writer).jobs()) {
			j.id = records.NewID(writer, serial)
			all = append(all, j)
		}
	}
	slices.SortFunc(all, func(a, b job) int { return int(a.due - b.due) })
	r, random := &Result{Plan: plan, Member: member}, rand.New(rand.NewPCG(1, 1))
	r.Ledger.Fates = make([]Fate, len(plan.Keys(member)))
	held := map[records.Key]records.ID{}
	for _, j := range all {
		if random.IntN(50) == 0 {
			continue
		}
		if before, ok := held[j.key]; ok && j.id.Writer() == member {
			r.Ledger.Replaced = append(r.Ledger.Replaced, before)
		}
		if delete(held, j.key); j.delete {
			continue
		} else if held[j.key] = j.id; j.id.Writer() == member {
			r.Ledger.Fates[j.id.Serial()] = Acknowledged
		}
		if plan.Sample.Holds(j.key) {
			values := []records.ID{j.id, records.NewID(records.Founder, 7)}[:1+random.IntN(50)/49]
			r.Sightings = append(r.Sightings, Sighting{At: j.due.Truncate(time.Millisecond), Values: values})
		}
	}
	for _, id := range held {
		if id.Writer() == member {
			r.Ledger.Fates[id.Serial()] |= Present
		}
	}
	slices.Sort(r.Ledger.Replaced)
	return r
}

func TestAnAbridgedResultIsSmallerAndComesBackWhole(t *testing.T) {
	plan, path := stagedPlan(), filepath.Join(t.TempDir(), FileName(0))
	member := plan.Busiest()
	store := func(r *Result) (size int64) {
		if err := r.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		info, _ := os.Stat(path)
		return info.Size()
	}
	r, want := playOut(plan, member), playOut(plan, member)
	whole := store(r)
	NewScript(plan, []int{member}).Abridge(r)
	if abridged := store(r); abridged > whole*2/3 {
		t.Errorf("it has %d bytes, against %d", abridged, whole)
	}
	got, err := ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	other := plan
	if other.Seed++; NewScript(other, []int{member}).Restore(got) {
		t.Error("another run's script restored it")
	}
	// A report's script is of all the members, and a machine's only of its own.
	if !NewScript(plan, []int{0, 1, 2, member}).Restore(got) || !reflect.DeepEqual(got, want) {
		t.Error("the result has changed")
	}
}
