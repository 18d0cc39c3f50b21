package seed

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// An Absence is the state in which a member has been away for 12 hours, and some origins have meanwhile edited every
// record many times. So no record is settled, and each has a floor. The origins are open in a stable baseline.
type Absence []causal.Origin

// absenceRounds are the edits that each record still shows: the one that set its floor, those in its Gone, and its version.
const absenceRounds = store.GoneStoredMax + 2

// An absenceState gives out an Absence's dots. In each round every origin edits one record of each block of so many.
type absenceState struct {
	origins []causal.Origin
	blocks  int
	began   int64 // in Unix milliseconds
}

const absenceMillis = int64(12 * time.Hour / time.Millisecond)

// state returns nil if there are too few origins to leave a floor.
func (a Absence) state(records int) *absenceState {
	if len(a) <= absenceRounds {
		return nil
	}
	return &absenceState{a, records/len(a) + 1, time.Now().UnixMilli() - absenceMillis}
}

// edit returns the dot and the stamp of a record's edit in some round. Counter 1 is left for the baseline to cover.
func (s *absenceState) edit(record, round int) causal.Dropped {
	block, stride := record/len(s.origins), 1+record/len(s.origins)%((len(s.origins)-1)/absenceRounds)
	nth := int64(round*s.blocks + block)
	return causal.Dropped{
		Dot:   causal.Dot{Origin: s.origins[(record+round*stride)%len(s.origins)], Counter: uint64(2 + nth)},
		Stamp: s.began + nth*absenceMillis/int64(absenceRounds*s.blocks),
	}
}

// unsettle gives a record, which has one version, its history.
func (s *absenceState) unsettle(record int, c *causal.Change) {
	c.Header = causal.Header{Floor: s.edit(record, 0).Stamp, Gone: c.Gone[:0]}
	for round := 1; round < absenceRounds-1; round++ {
		*c = c.Then(causal.Change{Header: causal.Header{Gone: []causal.Dropped{s.edit(record, round)}}})
	}
	last := s.edit(record, absenceRounds-1)
	c.Adds[0].Dot, c.Adds[0].Time = last.Dot, last.Stamp
}

// enter adds the origins to a store's progress, which is all stable so far. It returns the baseline, which is made as a given dot.
func (s *absenceState) enter(p *store.Progress, dot causal.Dot) *causal.Baseline {
	open := causal.Clock{}
	for _, o := range s.origins {
		open[o] = 1
	}
	p.Watermark.Join(open)
	baseline := &causal.Baseline{Name: causal.BaselineName{Dot: dot}, Clock: p.Watermark.Clone(), Open: open.Origins()}
	p.Watermark.Raise(dot)
	p.Clock.Raise(dot)
	for _, o := range s.origins {
		p.Clock[o], p.Lives[o] = uint64(1+absenceRounds*s.blocks), causal.Life{First: s.began - 1, Last: s.began + absenceMillis}
	}
	return baseline
}
