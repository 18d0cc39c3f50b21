package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// CatchUp times Hollin's three returns on one machine. There is a real one-core member
// for each, linked to every stand-in. All go away together when Duration has passed.
type CatchUp struct {
	Setting `embed:""`
	Crews   `embed:""`
	Down    time.Duration   `default:"20s" help:"How long one member is dead; 0 leaves it out."`
	Cuts    []time.Duration `default:"90s,300s" help:"How long each of the others is cut off; 0 leaves it out."`
	After   time.Duration   `help:"Load after the last return (default: as long as that absence, and 15s at least)."`
}

// Measure runs the benchmark.
func (b CatchUp) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	absences := slices.DeleteFunc(append([]time.Duration{b.Down}, b.Cuts...), func(d time.Duration) bool { return d <= 0 })
	if len(absences) == 0 {
		return nil, errors.New("nobody is away: give --down or --cuts")
	}
	longest := slices.Max(absences)
	if b.After == 0 {
		b.After = max(longest, 15*time.Second)
	}
	l := layout{oneCore: len(absences), cast: load.Cast{Real: len(absences), RealRate: b.OwnRate}, origins: b.Depots}
	return b.measureOn(ctx, log, l, func(r *rig) (*report.Sheet, error) {
		var scripts []script
		first, leave := b.Members-len(absences), r.plan.End()
		for i, length := range absences {
			away := report.Period{From: leave, To: leave + length}
			r.excuse(first+i, away)
			if i == 0 && b.Down > 0 {
				scripts = append(scripts, r.killFor(first, away))
			} else {
				scripts = append(scripts, r.cutFor(first+i, first, away))
			}
		}
		r.plan.Duration += longest + b.After
		if err := r.drive(ctx, scripts...); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		setReturnTargets(o.Sheet)
		return o.Sheet, nil
	})
}

// during does one thing as a period begins, and another as it ends.
func (r *rig) during(p report.Period, begin func(), end script) script {
	return func(ctx context.Context) error {
		if err := r.until(ctx, p.From); err != nil {
			return err
		}
		begin()
		if err := r.until(ctx, p.To); err != nil {
			return err
		}
		return end(ctx)
	}
}

func (r *rig) killFor(member int, p report.Period) script {
	return r.during(p, r.members[member].Kill, r.members[member].Start)
}

// cutFor isolates a member, and then opens its paths to the stand-ins alone, since the other real members may still be away.
func (r *rig) cutFor(member, standIns int, p report.Period) script {
	return r.during(p, func() { r.Network.Isolate(shaper.BlackHole, member) }, func(context.Context) error {
		r.Network.Partition(shaper.Open, []int{member}, indexes(0, standIns))
		return nil
	})
}
