package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// beginMax is how long a declaration waits for an archive to take its first base.
const beginMax = 5 * time.Second

// The states of an archive.
const (
	StateUnreachable = "unreachable"
	StateStarting    = "starting" // it has no records of its present prefixes yet
	StateStalled     = "stalled"  // it cannot write
	StateKeeping     = "keeping"
)

// A Status is an archive's account of itself.
type Status struct {
	Member causal.MemberID
	State  string
	// Problem says why it is stalled or unreachable. It names no file.
	Problem string
	// Begins is zero until it has a base.
	Begins time.Time
	Bytes  int64
	// GapEdits counts the edits that it should have, and lacks.
	GapEdits uint64
}

// Status returns this member's, and reports whether it is an archive.
func (s *Service) Status() (_ Status, isArchive bool) {
	d := s.Declaration()
	status := Status{Member: s.self, State: StateStarting}
	k, trouble := s.keeperNow()
	if k != nil {
		bases := k.folder.Bases()
		if len(bases) > 0 {
			status.Begins = bases[0].Base.Time.UTC()
		}
		hasKeys := func(base *folder.File) bool { return base.Readable() && base.HasKeys(d.Prefixes) }
		if slices.ContainsFunc(bases, hasKeys) &&
			slices.Equal(bases[len(bases)-1].Prefixes, d.Prefixes) {
			status.State = StateKeeping
		}
		status.Bytes, status.GapEdits, trouble = k.folder.Size(), k.gapEdits.Load(), k.trouble()
	}
	if errors.Is(trouble, disk.ErrNoRoom) || disk.NoSpace(trouble) {
		status.State, status.Problem = StateStalled, "its disk is nearly full"
	} else if errors.Is(trouble, errOtherCluster) {
		status.State, status.Problem = StateStalled, trouble.Error()
	} else if trouble != nil {
		status.State, status.Problem = StateStalled, "it cannot read or write some file; the member's log has the error"
	}
	return status, slices.Contains(d.Members, s.self)
}

// statusFor answers another member.
func (s *Service) statusFor(ctx context.Context, req request) (status Status) {
	if req.Hurry {
		ctx, cancel := context.WithTimeout(ctx, beginMax)
		defer cancel()
		s.awaitClock(ctx, req.Seen, beginMax)
		_, _ = s.replica.Declarations().Current(ctx) // or the status says that it is still starting
		s.changed.Send()
		_ = s.progressed.Until(ctx, func() (bool, error) {
			k, _ := s.keeperNow()
			if status, _ = s.Status(); k != nil && status.State == StateStarting && k.copying.Load() == 0 {
				k.toFollow.Send()
			}
			return status.State != StateStarting, nil
		})
	}
	status, _ = s.Status()
	return status
}

// Statuses asks every archive at once. Just after a declaration, begun has it wait a few seconds for them to begin.
func (s *Service) Statuses(ctx context.Context, begun bool) []Status {
	ctx, cancel := context.WithTimeout(ctx, beginMax+3*time.Second)
	defer cancel()
	req := request{Kind: kindStatus, Hurry: begun}
	if _, err := s.replica.Declarations().Current(ctx); begun && err == nil {
		req.Seen = s.replica.Clock()
	}
	archives := s.Declaration().Members
	statuses := make([]Status, len(archives))
	var calls sync.WaitGroup
	for i, member := range archives {
		calls.Go(func() {
			err := errNoRoute
			if s.reaches(member) {
				err = s.ask(ctx, member, req, &statuses[i])
			}
			if err != nil {
				statuses[i] = Status{Member: member, State: StateUnreachable, Problem: s.explain(err)}
			}
		})
	}
	calls.Wait()
	return statuses
}
