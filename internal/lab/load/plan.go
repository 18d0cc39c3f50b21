// Package load plays the crews of one depot against one member, and records what
// it sees there.
//
// The load is open: edits fall due on a schedule that follows from the seed,
// whether or not earlier ones were answered, and times count from then. A Depot
// knows nothing of the others, so all can run in one process or each on its own
// machine. Package report puts their Results together.
package load

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

// Plan is what all the depots of a run agree on. Its times count from Start.
type Plan struct {
	records.Catalog
	Members int
	Rate    float64 // edits a second, at all members together
	Skew    float64 // the busiest depot's edits over the median's
	Sample  records.Sample
	Cast    Cast // if set, it shares out the edits instead of Skew

	Start    time.Time
	Warmup   time.Duration // edits due before this are checked, but not timed
	Duration time.Duration // of the main job, after the warm-up
	Later    []Stage       // which follow it without a gap

	Pattern   Pattern
	PatternAt time.Duration // the standard mix holds until then
	StormRate float64       // edits a second that Storm adds
}

// Cast shares out the edits of a run in which a few members stand in for hundreds.
// The first Idle members make none, each of the last Real makes RealRate a second,
// and the stand-ins between them split the rest evenly.
type Cast struct {
	Idle, Real int
	RealRate   float64
}

// StandIns returns how many members are neither idle nor real.
func (p Plan) StandIns() int { return p.Members - p.Cast.Idle - p.Cast.Real }

// IsReal reports whether a member is one of the Cast's real ones.
func (p Plan) IsReal(member int) bool { return member >= p.Members-p.Cast.Real }

// Pattern is a departure from the standard mix of edits.
type Pattern int

const (
	// Standard sends a tenth of the updates to the hot records, and the rest anywhere.
	Standard Pattern = iota
	// Storm adds edits of one record.
	Storm
	// Zipf draws the updated records from a Zipf distribution.
	Zipf
	// Sweep takes the records in a scattered order that leaves none out.
	Sweep
)

// Check returns an error if the plan cannot be run.
func (p Plan) Check() error {
	switch {
	case p.Members < 2:
		return errors.New("a run needs at least 2 members")
	case p.Rate <= 0 || p.Duration <= 0 || p.Warmup < 0:
		return errors.New("a run needs a rate and a duration above zero")
	case slices.ContainsFunc(p.Later, func(s Stage) bool { return s.Rate < 0 || s.To <= s.From }):
		return errors.New("each stage needs a duration above zero, and a rate")
	case p.Skew < 1:
		return errors.New("the skew must be at least 1")
	case p.StandIns() < 1:
		return fmt.Errorf("this run needs at least %d members", p.Cast.Idle+p.Cast.Real+1)
	case p.Cast.RealRate < 0 || p.Cast.RealRate*float64(p.Cast.Real) >= p.Rate:
		return errors.New("the real members' own edits must be a part of the whole rate")
	}
	return p.Catalog.Check()
}

// End returns when the last edit falls due.
func (p Plan) End() time.Duration {
	if len(p.Later) > 0 {
		return p.Later[len(p.Later)-1].To
	}
	return p.Warmup + p.Duration
}

// Now returns the time since the start.
func (p Plan) Now() time.Duration { return time.Since(p.Start) }

// StormKey returns the record that Storm edits. Only the widest sample holds it.
func (p Plan) StormKey() records.Key { return p.Key(p.Records - 1) }

// SweepTime returns how long Sweep needs to change every record, with a margin
// for the schedule's randomness.
func (p Plan) SweepTime() time.Duration {
	const margin = 1.1
	return time.Duration(margin * float64(p.Records) / (p.Rate * updateShare * (1 - hotShare)) * float64(time.Second))
}

// SampleFor returns the widest sample that gets at most limit of rate edits a
// second, or else the narrowest. It is never all the keys.
func SampleFor(rate, limit float64) records.Sample {
	sample := records.Sample(1)
	for sample < records.MaxSampleDigits && rate*sample.Share() > limit {
		sample++
	}
	return sample
}

// Busiest returns the member that makes the most edits.
func (p Plan) Busiest() int {
	shares := p.Shares()
	return slices.Index(shares, slices.Max(shares))
}

// Shares returns each member's part of the edits: the quantiles of a log-normal
// distribution, dealt out by the seed.
func (p Plan) Shares() []float64 {
	shares := make([]float64, p.Members)
	if c := p.Cast; c != (Cast{}) {
		for i := c.Idle; i < p.Members; i++ {
			if shares[i] = c.RealRate / p.Rate; !p.IsReal(i) {
				shares[i] = (1 - float64(c.Real)*shares[i]) / float64(p.StandIns())
			}
		}
		return shares
	}
	quantile := func(rank int) float64 { return math.Erfinv((2*float64(rank)+1)/float64(p.Members) - 1) }
	var sum float64
	for i, rank := range rand.New(rand.NewPCG(p.Seed, 0)).Perm(p.Members) {
		shares[i] = math.Pow(p.Skew, quantile(rank)/quantile(p.Members-1))
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}
