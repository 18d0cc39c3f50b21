package index

import (
	"context"
	"time"

	"depotledger.example/depot/internal/kv"
)

// The states of an index at one member.
const (
	Building = "building"
	Ready    = "ready"
)

// A Status is an index as one member has it.
type Status struct {
	Declaration
	State string `json:"state"`
	// Progress is about how much of the build is done, from 0 to 1, and Documents how many it has read.
	Progress  float64 `json:"progress"`
	Documents uint64  `json:"documents"`
	Bytes     int64   `json:"bytes"` // on the disk
	// Failing says that it could not be read or saved, and has saved nothing since.
	Failing bool `json:"failing"`
	// LagSeconds is the time since it had followed the whole log, rounded down.
	LagSeconds int64 `json:"lag_seconds"`
}

// publish brings the index's status up to date. It needs the set's lock.
func (ix *index) publish() {
	status := Status{Declaration: ix.Declaration, State: Ready, Progress: 1, Documents: ix.Documents}
	if !ix.complete() {
		status.State, status.Progress = Building, ix.progress
	}
	ix.status.Store(&status)
}

// Statuses returns those of the indexes, which may be a round behind the declarations. It waits for nothing.
func (s *Set) Statuses() []Status {
	statuses, lag := []Status{}, time.Since(s.opened)-time.Duration(s.caughtUpAt.Load())
	for _, ix := range s.all() {
		status := Status{Declaration: ix.Declaration, State: Building}
		failed := ix.failed()
		if ix.replaced.Load() { // it has only been closed, and its copy is about to open
			status, failed = *ix.status.Load(), false
		} else if !failed {
			status = *ix.status.Load()
			status.Bytes = ix.tree.Size()
		}
		status.Failing, status.LagSeconds = (failed || ix.unproven.Load()) && s.ctx.Err() == nil, int64(lag/time.Second)
		statuses = append(statuses, status)
	}
	return statuses
}

// Edits counts those that have changed an index since the set was opened.
type Edits struct {
	Carried  uint64 // by the rows that they carried
	LookedUp uint64 // by a read
}

// Edits returns the counts so far. It waits for nothing.
func (s *Set) Edits() Edits { return Edits{s.carriedEdits.Load(), s.lookedUpEdits.Load()} }

// List is Statuses for the indexes that are declared now.
func (s *Set) List(ctx context.Context) ([]Status, error) {
	now, err := s.at(ctx, false, func(now *kv.Moment) error {
		if err := s.reconcile(now); err != nil {
			return err
		}
		_, err := s.follower.advance(ctx, now) // which may find that they must be built again
		return err
	})
	if err != nil {
		return nil, err
	}
	now.Close()
	return s.Statuses(), nil
}
