package load

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
)

// The test plays a second depot, at the same member, whose last edit comes after the first has been audited.
func TestADepotWaitsForTheOthersAndAuditsAgainAfterALateEdit(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the program")
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir := t.Context(), t.TempDir()
	binary, err := cluster.Build(ctx, dir)
	must(err)
	c, err := cluster.Found(ctx, cluster.Config{Binary: binary, Dir: dir + "/cluster", Members: 2})
	must(err)
	defer c.Close()
	must(c.Start(ctx))
	member := c.Members()[0]
	other, err := c.Client(member)
	must(err)
	defer other.Close()
	must(endedMarks.Put(ctx, other, 1))

	plan := testPlan()
	plan.Members, plan.Rate, plan.Duration, plan.Sample, plan.Start = 2, 50, time.Second, 1, time.Now()
	results := make(chan *Result, 1)
	go func() {
		site, waits := Site{URL: member.URL, Token: c.Token, PID: member.PID}, Waits{lookEvery, time.Minute}
		result, _ := RunAlone(ctx, plan, site, waits) // a failure leaves it with no Final
		results <- result
	}()
	for audited := 0; audited == 0 && len(results) == 0; time.Sleep(lookEvery) {
		audited, err = auditedMarks.Count(ctx, other)
		must(err)
	}
	time.Sleep(2 * lookEvery) // in which a depot that did not wait would leave
	key := plan.NewKey(0, 1)
	_, err = other.Put(ctx, key.String(), plan.AppendValue(nil, key, records.NewID(1, 0)), "")
	must(err)
	must(auditedMarks.Put(ctx, other, 1))

	got := (<-results).Final
	want, _, err := finalOfPrefix(ctx, other, plan.Values, records.Prefix)
	if must(err); got.Contents != want.Contents || got.Keys != want.Keys {
		t.Errorf("the audit is of %+v, and the replica has %+v", got, want)
	}
}

func TestAStoppedDepotKeepsOnlyTheClocksThatItsGuardHasHadTimeFor(t *testing.T) {
	now := time.Now()
	c := conclusion{Waits: Waits{Quiet: time.Hour}, clocks: []string{"a", "b", "c"},
		seenAt: []time.Time{now.Add(-3 * time.Hour), now.Add(-2 * time.Hour), now}}
	if !c.keepSettledClocks() || !slices.Equal(c.clocks, []string{"a", "b"}) || c.final.Clock != "b" {
		t.Errorf("it kept %v, and ends at %q", c.clocks, c.final.Clock)
	}
	if c.Quiet *= 4; c.keepSettledClocks() {
		t.Errorf("it kept %v, which are all too new", c.clocks)
	}
}
