package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

const (
	updateShare = 0.90
	createShare = 0.05 // the rest are deletes
	hotShare    = 0.10 // of updates
	zipfPower   = 0.99
	// stride is a prime above any number of records, so that stepping by it visits them all.
	stride = 2_654_435_761
)

// job is an edit that a crew is due to make.
type job struct {
	id     records.ID // set as it is handed to a crew
	due    time.Duration
	key    records.Key
	delete bool
	storm  bool
}

// schedule draws one depot's jobs.
type schedule struct {
	Plan
	random *rand.Rand
	share  float64
	swept  int // this depot's place in the sweep
}

func newSchedule(plan Plan, member int) *schedule {
	shares := plan.Shares()
	var before float64
	for _, share := range shares[:member] {
		before += share
	}
	return &schedule{
		Plan: plan, random: rand.New(rand.NewPCG(plan.Seed, uint64(member)+1)),
		share: shares[member], swept: int(before * float64(plan.Records)),
	}
}

// jobs yields a Poisson stream of jobs, until the end of the plan.
func (s *schedule) jobs() iter.Seq[job] {
	return func(yield func(job) bool) {
		for _, stage := range s.Stages() {
			if !s.playStage(stage, yield) {
				return
			}
		}
	}
}

// playStage yields one stage's jobs, and reports whether more are wanted.
func (s *schedule) playStage(stage Stage, yield func(job) bool) bool {
	rate := stage.Rate + s.StormRate
	for due := stage.From; rate*s.share > 0; {
		due += time.Duration(s.random.ExpFloat64() / (rate * s.share) * float64(time.Second))
		if due >= stage.To {
			break
		}
		pattern := s.Pattern
		if due < s.PatternAt {
			pattern = Standard
		}
		j := job{due: due, key: s.StormKey(), storm: true}
		if s.random.Float64()*rate < stage.Rate {
			j.key, j.delete = s.ordinary(pattern)
			j.storm = false
		} else if pattern != Storm {
			continue
		}
		if !yield(j) {
			return false
		}
	}
	return true
}

// Mix returns a function that draws the next edit of the standard mix, as a member's crews would.
func (p Plan) Mix(member int) func() (key records.Key, delete bool) {
	s := newSchedule(p, member)
	return func() (records.Key, bool) { return s.ordinary(p.Pattern) }
}

func (s *schedule) ordinary(pattern Pattern) (key records.Key, delete bool) {
	anywhere := s.random.IntN(s.Records)
	switch kind := s.random.Float64(); {
	case kind >= updateShare+createShare:
		return s.Key(anywhere), true
	case kind >= updateShare:
		return s.NewKey(anywhere, s.random.Uint64()), false
	case pattern == Zipf:
		return s.scattered(s.zipfRank()), false
	case s.random.Float64() < hotShare:
		return s.Key(s.Hot(s.random.Uint64())), false
	case pattern == Sweep:
		s.swept++
		return s.scattered(s.swept), false
	}
	return s.Key(anywhere), false
}

// scattered returns the nth record of a shuffle, which starts outside the sample.
func (s *schedule) scattered(n int) records.Key {
	return s.Key(int((uint64(s.Records/2) + uint64(n%s.Records)*stride) % uint64(s.Records)))
}

// zipfRank inverts the distribution's continuous form. The standard library's
// generator needs a power above 1.
func (s *schedule) zipfRank() int {
	const e = 1 - zipfPower
	low, high := math.Pow(0.5, e), math.Pow(float64(s.Records)+0.5, e)
	return int(math.Pow(low+s.random.Float64()*(high-low), 1/e) - 0.5)
}
