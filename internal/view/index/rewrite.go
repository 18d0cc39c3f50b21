package index

import (
	"context"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

var errNotRewritten = errors.New("an index is being built or checked, keeps its past for a query, or has no room to be rewritten")

// Rewrite leaves nothing on the disk of any entry that the edits so far have removed.
func (s *Set) Rewrite(ctx context.Context) error {
	var ended []chan error
	for reached := false; !reached; {
		now, err := s.at(ctx, false, func(now *kv.Moment) (err error) {
			if err = s.reconcile(now); err != nil {
				return err
			} else if reached = len(s.all()) == 0; !reached {
				reached, err = s.follower.advance(ctx, now)
			}
			if reached && err == nil {
				ended, err = s.beginRewrites()
			}
			return err
		})
		if err != nil {
			return err
		} else if now.Close(); !reached {
			signal.Sleep(ctx, followEvery)
		}
	}
	var failed error
	for _, end := range ended {
		select {
		case err := <-end:
			failed = errors.Join(failed, err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return failed
}

// beginRewrites needs the lock, and the indexes to have reached the present.
func (s *Set) beginRewrites() (ended []chan error, _ error) {
	unready := func(ix *index) bool { return ix.failed() || !ix.complete() || ix.purger.running.Load() }
	previews, _ := s.files.List(s.path(previewsDir)) // there is seldom such a folder
	deltas, _ := s.files.List(s.path(deltasDir))
	if !s.swept || len(previews)+len(deltas) > 0 || slices.ContainsFunc(s.all(), unready) {
		return nil, errNotRewritten
	}
	for _, ix := range s.all() {
		end, current := make(chan error, 1), ix.Version
		ended = append(ended, end)
		s.beginPurge(ix, func() error {
			if leased := ix.leases.inTree.get(); len(leased) > 0 && leased[0] < current { // they could not be moved
				return errNotRewritten
			}
			before, err := s.tables(ix)
			if err = errors.Join(err, ix.tree.CompactRange(ix.ctx, allKeys)); err != nil {
				return err
			}
			after, err := s.tables(ix)
			if slices.ContainsFunc(after, func(name string) bool { return slices.Contains(before, name) }) {
				return errNotRewritten
			}
			return err
		}, func(err error) { end <- err })
	}
	return ended, nil
}

func (s *Set) tables(ix *index) ([]string, error) {
	names, err := s.files.List(s.path(ix.folder()))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, disk.TableSuffix) }), err
}
