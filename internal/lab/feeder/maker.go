package feeder

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

// stepTime is how much of the stream is drafted at once. So an edit misses the real member's for about as long as over a line.
const stepTime = 15 * time.Millisecond

// A made batch is one of the stream's.
type made struct {
	causal.Batch
	encoded []byte
	writer  int // in Config.Origins
	due     time.Duration
	jobs    []job
}

// A job is what one edit is to do.
type job struct {
	key    records.Key
	id     records.ID
	delete bool
}

// makeStream sends the batches of each step of a plan, in the order in which they are due.
func (f *Feeder) makeStream(ctx context.Context, plan load.Plan, rate float64, steps chan<- []made) error {
	const skew = 1.8 // gives the busiest of a hundred origins about ten times the median's writes
	mix, random := plan.Mix(0), rand.New(rand.NewPCG(plan.Seed, 0))
	clock, hashes, author, edits := f.Seeded.Clock.Clone(), map[causal.Origin]causal.Hash{}, []byte("admin"), 0
	due := func() time.Duration { return dueAt(edits, rate) }
	for max(due(), plan.Now()) < plan.End() || f.prolonged.Load() > 0 {
		step := make([]made, 0, int(rate*stepTime.Seconds())/f.Batch+1)
		for end := due() + stepTime; due() < end; edits += f.Batch {
			m := made{writer: random.IntN(len(f.Origins)), due: due()}
			origin := f.Origins[m.writer][int(float64(len(f.Origins[m.writer]))*math.Pow(random.Float64(), skew))]
			m.First, m.Time = causal.Dot{Origin: origin, Counter: clock[origin] + 1}, plan.Start.Add(m.due).UnixMilli()
			m.Needs, m.Author, m.Edits = f.Seeded.Needs, author, make([]causal.Edit, f.Batch)
			for len(m.jobs) < f.Batch {
				if key, delete := mix(); !slices.ContainsFunc(m.jobs, func(j job) bool { return j.key == key }) {
					m.jobs = append(m.jobs, job{key, records.NewID(streamWriter, edits+len(m.jobs)), delete})
				}
			}
			clock.Raise(m.Last())
			step = append(step, m)
		}
		if err := f.draftWithTerms(step); err != nil {
			return err
		}
		for i := range step {
			m := &step[i]
			if m.Follows = hashes[m.First.Origin]; m.First.Counter == 1 {
				m.Follows = causal.FirstLink(m.First.Origin)
			}
			m.encoded = m.Append(make([]byte, 0, 192))
			hashes[m.First.Origin] = causal.HashOf(m.encoded)
		}
		select {
		case steps <- step:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// draftWithTerms lets none of the real member's edits come between a draft and its seal.
func (f *Feeder) draftWithTerms(step []made) error {
	f.drafting.Lock()
	defer f.drafting.Unlock()
	if err := f.draft(step); err != nil {
		return err
	}
	for i := range step {
		f.terms.seal(&step[i].Batch)
	}
	return nil
}

// draft fills in the edits of some batches, and applies them to the models, which work at once.
func (f *Feeder) draft(step []made) error {
	var drafters errgroup.Group
	for _, model := range f.models {
		drafters.Go(func() (err error) {
			model.Lock()
			defer model.Unlock()
			for i := range step {
				m := &step[i]
				for i, j := range m.jobs {
					if f.models.of(j.key) != model {
						continue
					} else if m.Edits[i], err = model.draft(m.First.Origin, j.key, j.id, j.delete); err != nil {
						return fmt.Errorf("edit %s: %w", j.key, err)
					}
					model.apply(&m.Batch, i, j.key, j.id)
				}
			}
			return nil
		})
	}
	return drafters.Wait()
}
