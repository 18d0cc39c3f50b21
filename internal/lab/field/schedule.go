package field

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

const (
	// A tenth of the members are killed.
	killedEvery, killedPlace = 10, 3
	// Each cut takes one machine in cutEvery, and at least one. At full size none of them has an edge or a killed
	// member.
	cutEvery, cutFirst = 50, 21
	// skew is the busiest depot's edits over the median's.
	skew = 10
)

// A Schedule is what a run does, and when. Its times count from the start of the load, and its fields are flags.
type Schedule struct {
	Rate     float64         `default:"25000" group:"The main job" help:"Edits a second, at all members together."`
	Warmup   time.Duration   `default:"20s" group:"The main job" help:"Load before the timing starts."`
	Duration time.Duration   `default:"460s" group:"The main job" help:"Timed load."`
	Sample   float64         `default:"30" group:"The main job" help:"Follow at most this many edits a second to every replica."`
	CutAt    time.Duration   `default:"40s" group:"The main job" help:"When you are to cut machines off; 0 cuts none."`
	Cuts     []time.Duration `default:"90s,300s" group:"The main job" help:"How long each group of those stays cut off."`
	KillAt   time.Duration   `default:"270s" group:"The main job" help:"When to kill a tenth of the members; 0 kills none."`
	Down     time.Duration   `default:"20s" group:"The main job" help:"How long they stay dead."`
	LogLimit string          `default:"1GiB" group:"The main job" help:"Each member's --log-limit."`

	Rise     []float64     `default:"2,3,4" group:"The rising load" help:"The rate of each step, in multiples of --rate."`
	Step     time.Duration `default:"20s" group:"The rising load" help:"How long each step lasts; 0 leaves the rise out."`
	Recovery time.Duration `default:"120s" group:"The rising load" help:"How long the usual load then goes on."`

	Restart       time.Duration `default:"40s" group:"The split" help:"A pause in the load, while the members restart."`
	SplitLogLimit string        `default:"80MiB" group:"The split" help:"Their --log-limit from then on, for the split to outlast."`
	Lead          time.Duration `default:"25s" group:"The split" help:"Load between the restart and the split."`
	Split         time.Duration `default:"150s" group:"The split" help:"How long you are to split the machines; 0 leaves that out."`
	Healed        time.Duration `default:"125s" group:"The split" help:"How long the load goes on after the heal."`

	Serve    []string      `sep:"none" placeholder:"FLAG" help:"One more flag for depot serve, as in --serve=--memory=512MiB."`
	Quiet    time.Duration `default:"5s" help:"How long a replica's clock must stand at the end of the audit."`
	Patience time.Duration `default:"3m" help:"How long the audit waits at a replica that hears nothing new."`
}

// Plan returns the load's plan, with no start time.
func (k Kit) Plan() load.Plan {
	plan := load.Plan{
		Catalog: k.Catalog, Members: k.Members(), Rate: k.Rate, Skew: skew,
		Sample: load.SampleFor(k.Rate, k.Sample), Warmup: k.Warmup, Duration: k.Duration,
	}
	if k.Step != 0 {
		for _, times := range k.Rise {
			plan = plan.Then(load.Rise, times*k.Rate, k.Step)
		}
		plan = plan.Then(load.Recovery, k.Rate, k.Recovery)
	}
	if k.Split != 0 {
		plan = plan.Then(load.Restart, 0, k.Restart).Then(load.Split, k.Rate, k.Lead+k.Split+k.Healed)
	}
	return plan
}

func (k Kit) checkSchedule() error {
	end := k.Warmup + k.Duration
	switch {
	case k.KillAt > 0 && k.KillAt+k.Down >= end:
		return errors.New("the killed members must be back before the main job ends\ntry: an earlier --kill-at, or 0")
	case slices.ContainsFunc(k.cuts(), func(c cut) bool { return c.to >= end }):
		return errors.New("the cuts must heal before the main job ends\ntry: shorter --cuts, or --cut-at 0")
	}
	return k.Plan().Check()
}

// stage returns the first stage of a kind, if the run has one.
func (k Kit) stage(kind load.StageKind) (_ load.Stage, found bool) {
	for _, stage := range k.Plan().Stages() {
		if stage.Kind == kind {
			return stage, true
		}
	}
	return load.Stage{}, false
}

// A cut is a time for which some machines are to reach no other.
type cut struct {
	machines []int
	from, to time.Duration
}

func (k Kit) cuts() (cuts []cut) {
	if k.CutAt == 0 {
		return nil
	}
	for group, length := range k.Cuts {
		c := cut{from: k.CutAt, to: k.CutAt + length}
		for i := range max(1, len(k.Hosts)/cutEvery) {
			c.machines = append(c.machines, (cutFirst+group+i*cutEvery)%len(k.Hosts))
		}
		cuts = append(cuts, c)
	}
	return cuts
}

// PrintSchedule writes what happens at each second of the run, and what its operator must do to the links.
func (k Kit) PrintSchedule(w io.Writer) {
	type event struct {
		at   time.Duration
		what string
	}
	var events []event
	add := func(at time.Duration, format string, args ...any) {
		events = append(events, event{at, fmt.Sprintf(format, args...)})
	}
	for _, stage := range k.Plan().Stages() {
		add(stage.From, "%s: %g edits a second", stage.Kind, stage.Rate)
	}
	if k.KillAt > 0 {
		add(k.KillAt, "a tenth of the members are killed for %s", k.Down)
	}
	for _, c := range k.cuts() {
		machines := strings.Trim(fmt.Sprint(c.machines), "[]")
		add(c.from, "YOU cut off machines %s", machines)
		add(c.to, "YOU reconnect machines %s", machines)
	}
	if split, found := k.stage(load.Split); found {
		add(split.From+k.Lead, "YOU split the machines below %d from the others", len(k.Hosts)/2)
		add(split.From+k.Lead+k.Split, "YOU heal the split")
	}
	add(k.Plan().End(), "%s: the load ends", auditing)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		fmt.Fprintf(w, "%5.0f s  %s\n", e.at.Seconds(), e.what)
	}
}
