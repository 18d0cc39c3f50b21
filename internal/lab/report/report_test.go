package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

const ms = time.Millisecond

var (
	seeded = records.NewID(records.Founder, 0)
	x      = records.NewID(0, 0)
	y      = records.NewID(1, 0)
)

// threeDepots returns results in which nothing has happened.
func threeDepots() []*load.Result {
	results := make([]*load.Result, 3)
	for i := range results {
		results[i] = &load.Result{
			Plan: load.Plan{Members: 3, Duration: time.Minute}, Member: i, Name: "abc"[i : i+1],
			Final: load.Final{Clock: "same", Contents: "same"},
		}
	}
	return results
}

func mustRun(t *testing.T, results []*load.Result, away map[string][]Period) *Run {
	t.Helper()
	run, err := NewRun(results, Excuses{Named: away, OwnWord: true})
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestVerifyCatchesEachWayOfBeingWrong(t *testing.T) {
	fate := func(f load.Fate) []load.Fate { return []load.Fate{f} }
	ids := []records.ID{x}
	for name, c := range map[string]struct {
		writer, reader load.Ledger
		spoil          func(*load.Result)
		want           string
	}{
		"present":                    {writer: load.Ledger{Fates: fate(load.Acknowledged | load.Present)}},
		"replaced":                   {writer: load.Ledger{Fates: fate(load.Acknowledged)}, reader: load.Ledger{Replaced: ids}},
		"replaced by one in doubt":   {writer: load.Ledger{Fates: fate(load.Acknowledged)}, reader: load.Ledger{MaybeReplaced: ids}},
		"in doubt and absent":        {writer: load.Ledger{Fates: fate(load.InDoubt)}},
		"lost":                       {writer: load.Ledger{Fates: fate(load.Acknowledged)}, want: "are gone"},
		"back from the dead":         {writer: load.Ledger{Fates: fate(load.Acknowledged | load.Present)}, reader: load.Ledger{Replaced: ids}, want: "still there"},
		"refused, yet present":       {writer: load.Ledger{Fates: fate(load.Present)}, want: "were refused"},
		"refused, yet read":          {writer: load.Ledger{Fates: fate(0)}, reader: load.Ledger{Replaced: ids}, want: "were refused"},
		"same clock, other contents": {spoil: func(r *load.Result) { r.Final.Contents = "other" }, want: "differ"},
		"another slice":              {spoil: func(r *load.Result) { r.Final.Prefix, r.Final.Contents = "wagon/1", "other" }},
		"another slice and clock":    {spoil: func(r *load.Result) { r.Final.Prefix, r.Final.Clock = "wagon/1", "other" }, want: "differ"},
		"a later clock as well": {spoil: func(r *load.Result) {
			r.Final.Clock, r.Clocks = "later", []string{"same"}
		}},
		"only other clocks": {spoil: func(r *load.Result) {
			r.Final.Clock, r.Clocks = "later", []string{"earlier"}
		}, want: "differ"},
		"stopped at another clock": {spoil: func(r *load.Result) {
			r.Stopped, r.Final = true, load.Final{Clock: "earlier", Contents: "other"}
		}},
		"stopped at the same clock, with other contents": {spoil: func(r *load.Result) {
			r.Stopped, r.Final.Contents = true, "other"
		}, want: "differ"},
		"a wrong answer": {spoil: func(r *load.Result) { r.Wrong = []string{"torn value"} }, want: "torn value"},
	} {
		results := threeDepots()
		results[0].Ledger, results[1].Ledger = c.writer, c.reader
		if c.spoil != nil {
			c.spoil(results[2])
		}
		_, err := mustRun(t, results, nil).Verify()
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestASeededRecordThatNobodyEditedMustBeThere(t *testing.T) {
	run := mustRun(t, threeDepots(), nil)
	run.Founder.Fates = []load.Fate{load.Acknowledged | load.Present, load.Acknowledged}
	if _, err := run.Verify(); err == nil {
		t.Error("a missing record passed")
	}
}

func TestOnlyAValueWhoseKeyAMissingMemberWasDueToEditMayBeGone(t *testing.T) {
	plan := load.Plan{Catalog: records.Catalog{Seed: 1, Records: 1000}, Members: 3, Rate: 10, Skew: 1,
		Duration: time.Minute}
	for _, isEdited := range []bool{true, false} {
		serial := slices.IndexFunc(plan.Keys(0), func(key records.Key) bool {
			return slices.Contains(plan.Keys(2), key) == isEdited
		})
		results := threeDepots()[:2]
		results[0].Plan, results[1].Plan = plan, plan
		results[0].Ledger.Fates = append(make([]load.Fate, serial), load.Acknowledged)
		if unaccounted, err := mustRun(t, results, nil).Verify(); (unaccounted == 1) != isEdited ||
			(err == nil) != isEdited {
			t.Errorf("with the key edited=%t, got %d unaccounted and %v", isEdited, unaccounted, err)
		}
	}
}

func TestEverywhereIsWhenTheLastReachableReplicaShowsTheEdit(t *testing.T) {
	saw := func(at time.Duration, values ...records.ID) load.Sighting {
		return load.Sighting{At: at, Values: values}
	}
	put := load.Edit{ID: x, Due: 1000 * ms, Read: []records.ID{seeded}}
	over := load.Edit{ID: y, Due: 1200 * ms, Read: []records.ID{x}}
	beside := load.Edit{ID: y, Due: 1050 * ms, Read: []records.ID{seeded}}
	remove := load.Edit{ID: y, Due: 1200 * ms, Read: []records.ID{x}, Delete: true}
	for name, c := range map[string]struct {
		second load.Edit
		atC    []load.Sighting
		away   map[string][]Period
		want   time.Duration // for put
		apart  bool
	}{
		"seen last at c":                           {second: beside, atC: []load.Sighting{saw(1150*ms, y), saw(1300*ms, x, y)}, want: 300 * ms},
		"merged into what replaced it":             {second: over, atC: []load.Sighting{saw(1400*ms, y)}, want: 400 * ms},
		"merged into its delete":                   {second: remove, atC: []load.Sighting{saw(1500 * ms)}, want: 500 * ms},
		"a sibling is not the edit":                {second: beside, atC: []load.Sighting{saw(1150*ms, y)}, want: Never},
		"never seen":                               {second: over, want: Never},
		"c was away":                               {second: over, away: map[string][]Period{"c": {{0, 5000 * ms}}}, want: 100 * ms},
		"c went away without it":                   {second: over, away: map[string][]Period{"c": {{9000 * ms, 9500 * ms}}}, want: 8000 * ms},
		"made while cut off":                       {second: over, away: map[string][]Period{"a": {{0, 5000 * ms}}}, want: Never, apart: true},
		"it reached only b, which was cut off too": {second: over, away: map[string][]Period{"a": {{1050 * ms, 5000 * ms}}, "b": {{1150 * ms, 5000 * ms}}}, want: Never, apart: true},
		"it left just before the cut":              {second: over, away: map[string][]Period{"a": {{1050 * ms, 5000 * ms}}}, want: Never},
	} {
		results := threeDepots()
		results[0].Edits, results[1].Edits = []load.Edit{put}, []load.Edit{c.second}
		results[0].Sightings = []load.Sighting{saw(1010*ms, x)}
		results[1].Sightings = []load.Sighting{saw(1100*ms, x)}
		results[2].Sightings = c.atC
		if got := mustRun(t, results, c.away).Spreads()[0]; got.Everywhere != c.want || got.Apart != c.apart {
			t.Errorf("%s: got %+v, want %s and apart=%v", name, got, c.want, c.apart)
		}
	}
}

func TestSixLateReplicasDecideOnlyTheLastOnesTime(t *testing.T) {
	var results []*load.Result
	for i, at := range []time.Duration{10, 900, 40, 500, 600, 30, 700, 800, 400} {
		results = append(results, &load.Result{
			Plan: load.Plan{Members: 9, Duration: time.Minute}, Member: i, Sightings: []load.Sighting{{At: at * ms, Values: []records.ID{x}}},
		})
	}
	results[0].Edits = []load.Edit{{ID: x}}
	if got := mustRun(t, results, nil).Spreads()[0]; got.Everywhere != 900*ms || got.AllButSix != 40*ms {
		t.Errorf("got %+v, want 900ms, and 40ms for all but six", got)
	}
}

func TestTheWorstTenSecondsShowWhatTheWholeRunsP99Hides(t *testing.T) {
	var spreads Spreads
	for due := time.Duration(0); due < 100*time.Second; due += 50 * ms {
		spreads = append(spreads, Spread{Due: due, Everywhere: 100 * ms})
	}
	for _, i := range []int{798, 799, 800} { // on both sides of 40 s
		spreads[i].Everywhere = 2000 * ms
	}
	all := Period{0, 100 * time.Second}
	if worst, p99 := spreads.WorstSpell(all); p99 != 2000 || !worst.Holds(40*time.Second) || spreads.Everywhere(all).Millis(0.99) != 100 {
		t.Errorf("the worst is %v, with %g ms", worst, p99)
	}
}

func TestADeleteIsShownWhenItsLastAncestorGoes(t *testing.T) {
	ancestors := map[records.ID]bool{x: true}
	late := []load.Sighting{{At: 300 * ms, Values: []records.ID{x}}, {At: 400 * ms}, {At: 900 * ms, Values: []records.ID{y}}}
	if got := deleteShown(late, ancestors, 200*ms); got != 400*ms {
		t.Errorf("shown at %s, want 400ms", got)
	}
	if got := deleteShown(late[:1], ancestors, 200*ms); got != Never {
		t.Errorf("shown at %s, though its ancestor is still there", got)
	}
}

func TestAnAbsenceLastsUntilTheMemberHasCaughtUpAndLagAloneIsNone(t *testing.T) {
	results := threeDepots()
	for second := range int64(20) {
		for _, r := range results {
			reading := load.Reading{At: time.Duration(second) * time.Second, Edits: 100 * second, Cost: load.Cost{Delivered: 100}}
			switch {
			case r.Name == "b" && second > 5: // falls behind with its links up
				reading.Edits = 500
			case r.Name == "c" && second > 5 && second < 10:
				reading = load.Reading{At: reading.At, Condition: load.Down}
			case r.Name == "c" && second >= 10 && second < 14:
				reading.Edits = 500
			}
			r.Readings = append(r.Readings, reading)
		}
	}
	run := mustRun(t, results, nil)
	if got := run.absences[1]; len(got) != 0 {
		t.Errorf("a slow member was excused for %v", got)
	}
	if got, want := run.absences[2], (Period{5 * time.Second, 15 * time.Second}); len(got) != 1 || got[0].Period != want {
		t.Errorf("a member that was down was excused for %v, want %v", got, want)
	}
}

func TestBackToCurrentCountsFromTheReturnAndNotFromTheEndOfSyncing(t *testing.T) {
	const s = time.Second
	results := threeDepots()
	for at := time.Duration(0); at < 40*s; at += s {
		for _, r := range results {
			reading := load.Reading{At: at, Edits: int64(at / ms), Cost: load.Cost{Delivered: 1000}}
			switch {
			case r.Name == "b" || at < 5*s || at >= 30*s:
			case at <= 15*s:
				reading = load.Reading{At: at, Condition: load.Down}
			case at < 22*s:
				reading = load.Reading{At: at, Condition: load.Syncing}
			default:
				reading.Edits = 0
			}
			r.Readings = append(r.Readings, reading)
		}
	}
	// a's process was started at 12 s, and took a while to listen. Nobody says when c's was.
	results[0].Edits = []load.Edit{{ID: x, Due: 3900 * ms}, {ID: x + 1, Due: 3950 * ms, Failed: true}, {ID: x + 2, Due: 9 * s}}
	results[1].Sightings = []load.Sighting{{At: 19 * s, Values: []records.ID{x}}, {At: 25 * s, Values: []records.ID{x + 2}}}
	run := mustRun(t, results, map[string][]Period{"a": {{4 * s, 12 * s}}})
	want := []Return{
		{Member: 0, Away: Period{4 * s, 12 * s}, Level: 18 * s, Offline: 1, Everywhere: 7 * s},
		{Member: 2, Away: Period{4 * s, 15*s + 1}, Level: 15*s - 1},
	}
	if got := run.Returns(run.Spreads()); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMissCountsAsTheSlowest(t *testing.T) {
	spreads := Spreads{{Everywhere: Never}, {Everywhere: 2 * ms}, {Everywhere: 9 * ms, Apart: true}, {Everywhere: 1 * ms}}
	times, sheet := spreads.Everywhere(Period{0, Never}), &Sheet{}
	sheet.Add("p50", times.Millis(0.5), "ms").Targets(2, 1)
	sheet.Add("p99", times.Millis(0.99), "ms").Targets(400, 0)
	var got strings.Builder
	sheet.Print(&got)
	if want := "p50: 2 ms  (must 2: met; aim 1: MISSED)\np99: +Inf ms  (must 400: MISSED)\n"; got.String() != want || times.Misses() != 1 {
		t.Errorf("got %d misses and\n%s", times.Misses(), &got)
	}
}

func TestOnlyAMissedPromiseFailsARun(t *testing.T) {
	var sheet Sheet
	sheet.Add("p99", 500, "ms").Targets(400, 0)
	sheet.Add("level_after", 20, "rounds").Promise(20)
	if err := sheet.Check(); err != nil {
		t.Error(err)
	}
	if sheet.Add("level_again_after", 26.1, "rounds").Promise(20); sheet.Check() == nil {
		t.Error("26.1 rounds passed")
	}
}
