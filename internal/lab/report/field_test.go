package report

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/probe"
	"depotledger.example/depot/internal/lab/records"
)

const sec = time.Second

func always(took time.Duration) *hdrhistogram.Snapshot {
	h := hdrhistogram.New(1, (10 * time.Minute).Microseconds(), 2)
	_ = h.RecordValue(took.Microseconds())
	return h.Export()
}

// knownRun is ten machines of one member each, which save 100 edits a second each until the plan ends. Machines 2 and 7
// are the references. applied gives the edits in a member's clock at each second, beyond its first records.
func knownRun(plan load.Plan, applied func(member, second int) int64) (results []*load.Result) {
	plan.Members, plan.Rate = 10, 1000
	for member := range plan.Members {
		r := &load.Result{
			Plan: plan, Member: member, Name: string(rune('a' + member)), Made: 100,
			Final: load.Final{Clock: "same", Contents: "same"},
			Placement: &load.Placement{Machine: member,
				Probes: &load.Probes{Syncs: always(100 * time.Microsecond), Trips: always(200 * time.Microsecond)}},
		}
		for _, reference := range []int{2, 7} {
			link := probe.Link{To: reference, Answers: 100, Offsets: probe.Offsets{{}}}
			r.Placement.Probes.Links = append(r.Placement.Probes.Links, link)
		}
		for second := range int(plan.End()/sec) + 1 {
			r.Saved = append(r.Saved, int64(plan.StageAt(time.Duration(second)*sec).Rate/10))
			r.Readings = append(r.Readings, load.Reading{At: time.Duration(second) * sec,
				Edits: 5000 + applied(member, second), Cost: load.Cost{
					CPUMillis: 300, KernelMillis: 100, CoreBusyMillis: 400, CoreDiskMillis: 20, CoreStolenMillis: 30,
					CoreIdleMillis: 550,
					DiskKiB:        125, Sent: 250_000, Received: 50_000, Delivered: 1000, Duplicate: 20,
				}})
		}
		results = append(results, r)
	}
	return results
}

func keepsUp(_, second int) int64 { return 1000 * int64(second) }

// sever makes some machines lose a reference.
func sever(results []*load.Result, reference int, p Period, machines ...int) {
	for _, machine := range machines {
		links := results[machine].Placement.Probes.Links
		link := &links[slices.IndexFunc(links, func(l probe.Link) bool { return l.To == reference })]
		link.Outages = append(link.Outages, probe.Outage(p))
	}
}

func mustField(t *testing.T, results []*load.Result) *Field {
	t.Helper()
	f, err := NewField(results, nil)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func wantLines(t *testing.T, f *Field, lines ...string) {
	t.Helper()
	var out strings.Builder
	f.PrintTable(&out, "", 1.2) // so that the live stream leaves 100,000 bytes a second
	for _, line := range lines {
		if !strings.Contains(out.String(), line) {
			t.Errorf("there is no %q", line)
		}
	}
	if t.Failed() {
		t.Log(out.String())
	}
}

func TestTheMainJobsTableOnKnownInputs(t *testing.T) {
	results := knownRun(load.Plan{Duration: 100 * sec}, keepsUp)
	for serial := range 100 {
		e := load.Edit{ID: records.NewID(0, serial), Due: time.Duration(serial) * sec}
		results[0].Edits = append(results[0].Edits, e)
		for member, r := range results {
			took := time.Duration(10+10*member) * ms
			if member == 4 && serial >= 98 {
				took = 900 * ms
			}
			r.Sightings = append(r.Sightings, load.Sighting{At: e.Due + took, Values: []records.ID{e.ID}})
		}
	}
	// Member 4 is paused for 700 ms of one slow edit, and 600 of the other.
	results[4].Placement.Pauses = []load.Timing{{Due: 98 * sec, Took: 700 * ms}, {Due: 99 * sec, Took: 600 * ms}}
	// Member 9's clock is 40 ms ahead of the references'.
	results[9].Retime(func(t time.Duration) time.Duration { return t + 40*ms })
	results[9].Placement.Probes.Links[0].Offsets[0].By = -40 * ms
	wantLines(t, mustField(t, results),
		"| its own member | 10 | 10 | 0.10 | 0.10 |",
		"| the first hop's members | 40 | 40 | 0.30 | 0.30 |",
		"| half of the members | 50 | 60 | 0.40 | 0.40 |",
		"| 90% | 90 | 100 | 0.40 | 0.40 |",
		"| the last | 100 | 900 | 0.40 | 600 |",
		"The p99 is 1.5 times the limit",
		"| p99 at the last member in reach, ms | 900 | 300 | **missed** |",
		"| typical at the last member, ms | 100 | 170 | met |",
		"own code | 20 | 20 | 20 |", "in the kernel | 10 | ", "tunnels | 10 | ", "the disk | 2 | ", "its host | 3 | ",
		"for edits | 55 | ",
		"| µs an edit | 300 | ", "disk, an edit | 128 | ", "received, an edit | 50 | ", "received twice | 2 | ",
		"| Mbit/s sent | 2 | ",
		"a fifth of its core | 2 | 100 |", "a linger or a relay | 98 | 0 |",
		"| e | 2 | 50 | 900 | ",
	)
}

func TestAReturnIsDatedByTheProbesAndSetBesideItsLine(t *testing.T) {
	results := knownRun(load.Plan{Duration: 100 * sec}, func(member, second int) int64 {
		if member == 4 && second > 10 && second < 55 {
			return 10_000
		}
		return keepsUp(member, second)
	})
	sever(results, 2, Period{10 * sec, 41 * sec}, 4)
	sever(results, 7, Period{12 * sec, 40 * sec}, 4)
	// It missed 30,000 edits of 50 bytes.
	wantLines(t, mustField(t, results), "| cut off for 30 s, from second 10 | 1 | 15 | 15 | 15 | 15 | ")
}

func TestOnlyTheMachinesOutsideTheLargestGroupAreApart(t *testing.T) {
	p, all := Period{10 * sec, 40 * sec}, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	others := slices.Delete(slices.Clone(all), 2, 3)
	for name, c := range map[string]struct {
		fault func([]*load.Result)
		want  []int
	}{
		"one link fails": {fault: func(r []*load.Result) { sever(r, 2, p, 4) }},
		"a reference is lost": {fault: func(r []*load.Result) {
			sever(r, 2, p, others...)
			r[2].Placement.Probes = nil
		}},
		"a reference is cut": {fault: func(r []*load.Result) {
			sever(r, 2, p, others...)
			sever(r, 7, p, 2)
		}, want: []int{2}},
		"two halves": {fault: func(r []*load.Result) {
			sever(r, 7, p, all[:5]...)
			sever(r, 2, p, all[5:]...)
		}, want: all[5:]},
		"a probe never answers": {fault: func(r []*load.Result) {
			sever(r, 2, p, 5)
			r[4].Placement.Probes.Links = []probe.Link{{To: 2}}
		}},
	} {
		results := knownRun(load.Plan{Duration: time.Minute}, keepsUp)
		c.fault(results)
		apart := mustField(t, results).apart
		if got := slices.Sorted(maps.Keys(apart)); !slices.Equal(got, c.want) ||
			len(got) > 0 && !slices.Equal(apart[got[0]], []Period{p}) {
			t.Errorf("%s: got %v, want machines %v", name, apart, c.want)
		}
	}
}

func TestARisingLoadOnKnownInputs(t *testing.T) {
	plan := load.Plan{Duration: 10 * sec}.Then(load.Rise, 2000, 10*sec).Then(load.Rise, 4000,
		10*sec).Then(load.Recovery, 1000, 60*sec)
	// The fleet keeps up with 2,000 and applies 1,000 of 4,000. It gains 1,000 a second afterwards, or half that at
	// member 9.
	results := knownRun(plan, func(member, second int) int64 {
		s := int64(second)
		switch rate := int64(2000 - member/9*500); {
		case s <= 10:
			return 1000 * s
		case s <= 20:
			return 10_000 + 2000*(s-10)
		case s <= 30:
			return 30_000 + 1000*(s-20)
		default:
			return min(40_000+rate*(s-30), 70_000+1000*(s-30))
		}
	})
	wantLines(t, mustField(t, results),
		"| 2,000 | 2,000 | 2,000 | 1 | 2 | 30 | ", "| 4,000 | 4,000 | 1,000 | 0.50 | 2 | 30 |  |  | 7.5 | 7.5 |",
		"is at or above 2,000 edits", "over the most at any step | 0.50 | 0.90 | **missed** |",
		"had 30,000 edits to make up", "needed 30 s", "| for the first time | 30 | 30 | 59 |",
		"after the surge, and stays so, s | 59 | 60 | met |",
	)
}

func TestAFleetThatIsAllBehindTogetherIsNotLiveAndARelapseCounts(t *testing.T) {
	plan := load.Plan{Duration: 10 * sec}.Then(load.Split, 1000, 90*sec)
	for want, behind := range map[string]func(member, second int) bool{
		"| from then until the end | never | never | never |": func(_, second int) bool { return second > 20 },
		"| for the first time | 10 | 10 | 10 |\n| from then until the end | 10 | 10 | 41 |": func(member,
			second int) bool {
			return second > 20 && second < 50 || member == 3 && second == 80
		},
	} {
		results := knownRun(plan, func(member, second int) int64 {
			if behind(member, second) {
				return keepsUp(member, second-20)
			}
			return keepsUp(member, second)
		})
		sever(results, 7, Period{20 * sec, 40 * sec}, 0, 1, 2, 3, 4)
		sever(results, 2, Period{20 * sec, 42 * sec}, 5, 6, 7, 8, 9)
		wantLines(t, mustField(t, results), want, "5 machines apart from the others for 20 s, from second 20",
			"lacked 20,000 edits, which its line carries in 10 s")
	}
}

func TestALostMachinesEditsAndASilentMemberDoNotHideABacklog(t *testing.T) {
	results := knownRun(load.Plan{Duration: 100 * sec}, func(member, second int) int64 {
		return keepsUp(member, second) - int64(member/8*3000)
	})
	results[0].Readings = results[0].Readings[:81]
	b := mustField(t, results[:9]).Backlog()
	for member, want := range map[int]float64{0: 10_000, 1: 0, 8: 3000} {
		if got := b.Lacking(results[member], 90*sec); got != want {
			t.Errorf("member %d lacks %g edits, want %g", member, got, want)
		}
	}
}

func TestEachCauseHasItsEvidence(t *testing.T) {
	full := Rates{CoreBusy: 0.88, CoreStolen: 0.05}
	for want, e := range map[cause]evidence{
		neverShown:     {last: Never},
		lateEverywhere: {last: sec, half: 600 * ms, rates: full},
		afterFault:     {last: sec, cameBack: true, rates: full},
		hostTookCore:   {last: sec, rates: Rates{CoreStolen: 0.3}},
		moreWork:       {last: sec, rates: full, work: 3},
		slowerCore:     {last: sec, rates: full, work: 1, paused: 100 * ms},
		awaitedDisk:    {last: sec, rates: Rates{CoreDisk: 0.4}},
		awaitedOthers:  {last: sec, rates: Rates{CoreBusy: 0.5}, work: 3},
	} {
		if got := e.cause(); got != want {
			t.Errorf("%+v is %q, want %q", e, causeNames[got], causeNames[want])
		}
	}
}

func TestNumbersAreSpelledForAReader(t *testing.T) {
	for want, cell := range map[string]any{
		"4,046": 4046.4, "-123,456": -123456, "26": 26.1, "1.6": 1.62, "0.05": 0.05, "never": Never, "": math.NaN(),
		`a\|b`: "a|b",
	} {
		if got := spell(cell); got != want {
			t.Errorf("%v is spelled %q, want %q", cell, got, want)
		}
	}
}
