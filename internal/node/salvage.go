package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/disk"
	"depotledger.example/depot/internal/editlog"
	"depotledger.example/depot/internal/replica"
)

const salvagePrefix = "salvage-"

// salvagedLogs returns the names of the logs set aside, oldest first.
func (n *Node) salvagedLogs() []string {
	names, _ := n.opts.FS.List(n.opts.Dir) // the next start looks again
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, salvagePrefix) })
	slices.Sort(names)
	return names
}

func (n *Node) setLogAside() error {
	files := n.opts.FS
	if !disk.Exists(files, n.path(replica.LogDir)) {
		return nil
	}
	for i := len(n.salvagedLogs()); ; i++ {
		if path := n.path(fmt.Sprintf("%s%04d", salvagePrefix, i)); !disk.Exists(files, path) {
			if err := files.Rename(n.path(replica.LogDir), path); err != nil {
				return err
			}
			return disk.SyncDir(files, n.opts.Dir)
		}
	}
}

// putBackSalvage restores the own edits that no peer had, once the node has
// caught up with one. Until then it makes none again: the original may have spread, and been deleted.
func (n *Node) putBackSalvage(ctx context.Context, current *run) {
	unchecked := n.standing.Get().Unchecked && len(current.replica.Roster().Members()) > 1
	if due := current.salvaging.Load() || current.postponed.Load() && !unchecked; !due {
		return
	}
	s := salvager{ctx: ctx, replica: current.replica, originalsOnly: unchecked, remade: map[causal.Dot]causal.Dot{}}
	var err error
	for _, name := range n.salvagedLogs() {
		if err = editlog.Salvage(n.opts.FS, n.path(name), n.Self().ID, s.putBack); err == nil {
			_, err = current.replica.DurableClock(ctx)
		}
		if err == nil && !unchecked {
			err = disk.RemoveAll(n.opts.FS, n.path(name))
		}
		if err != nil {
			break
		}
	}
	if errors.Is(err, replica.ErrStaging) || errors.Is(err, replica.ErrDiskFull) || ctx.Err() != nil {
		return // next round
	} else if err != nil {
		n.opts.Logger.Error("some salvaged edits are not put back, and will be tried again at the next start", "error", err)
	}
	current.postponed.Store(unchecked)
	current.salvaging.Store(false)
}

type salvager struct {
	ctx           context.Context
	replica       *replica.Replica
	originalsOnly bool
	remade        map[causal.Dot]causal.Dot
}

// putBack delivers a batch as itself if it can. One that follows a lost edit
// never can be (R2), so it is made again under a new dot.
func (s *salvager) putBack(b causal.Batch) error {
	var readiness causal.Readiness
	s.replica.Inspect(func(clock causal.Clock) { readiness = clock.Readiness(b) })
	switch readiness {
	case causal.Duplicate:
		return nil
	case causal.Ready:
		_, err := s.replica.Deliver(s.ctx, [][]byte{b.Append(nil)})
		return err
	}
	if s.originalsOnly {
		return nil
	}
	request := replica.Request{IdempotencyKey: "\x00salvage " + b.First.String(), Salvaged: true}
	for _, e := range b.Edits {
		op := replica.Op{Key: e.Key, Value: e.Value, Delete: e.Tombstone}
		for _, p := range e.Replaces {
			op.Context = append(op.Context, causal.Seen{Dot: p.Dot})
			if again, ok := s.remade[p.Dot]; ok {
				op.Context = append(op.Context, causal.Seen{Dot: again})
			}
		}
		request.Ops = append(request.Ops, op)
	}
	results, _, err := s.replica.Write(s.ctx, request)
	for i, result := range results {
		s.remade[b.Dot(i)] = result.Dot
	}
	return err
}
