package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/disk"
	"depotledger.example/depot/internal/editlog"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/standing"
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

// salvageRounds is how long a node puts off answering, so as to show all its own edits from the start.
const salvageRounds = 10

// A salvage is the putting back of own edits from logs that were set aside.
type salvage struct {
	unfinished atomic.Bool
	urgent     atomic.Bool // the node does not answer yet

	// The rest is the keeper's.
	roundsLeft int            // of being urgent
	blocked    []causal.Batch // each run's first that the last pass left
	failed     bool
}

func (s *salvage) begin(stale bool) {
	s.unfinished.Store(true)
	s.urgent.Store(true)
	if stale { // any other start answers at once
		s.roundsLeft = salvageRounds
	}
}

// noteDeclared remembers, apart from the store, how many members there have been.
func (n *Node) noteDeclared(current *run) {
	if declared := current.gossip.Declared(); declared > n.standing.Get().Declared {
		n.standing.Change(func(s *standing.Standing) { s.Declared = declared })
	}
}

// mayRemake reports whether every member is known to lack the own edits that this
// one lacks. An original that has spread may have been deleted since, and a copy
// under a new dot would bring it back.
func (n *Node) mayRemake(current *run) bool {
	g := current.gossip
	// A report leaves out what is stable, which only a refused member can lack.
	return g.Declared() >= n.standing.Get().Declared && len(g.MayHoldOwn()) == 0 && !g.View().Refused
}

// putBackSalvage restores the own edits that no peer had. It reads the logs
// again only when something that held an edit back has changed.
func (n *Node) putBackSalvage(ctx context.Context, current *run) {
	s := &current.salvage
	if !s.unfinished.Load() || s.failed {
		return
	}
	pass := salvager{ctx: ctx, replica: current.replica, remake: n.mayRemake(current), remade: map[causal.Dot]causal.Dot{}}
	if s.blocked == nil || pass.remake || slices.ContainsFunc(s.blocked, pass.fits) {
		err := n.readSalvage(&pass)
		if errors.Is(err, replica.ErrStaging) || errors.Is(err, replica.ErrDiskFull) || ctx.Err() != nil {
			return // next round
		} else if s.failed = err != nil; s.failed {
			n.opts.Logger.Error("some salvaged edits are not put back, and will be tried again at the next start", "error", err)
		}
		s.blocked = pass.blocked
		s.unfinished.Store(s.failed || s.blocked != nil)
	}
	s.roundsLeft--
	s.urgent.Store(s.roundsLeft > 0 && s.blocked != nil && !s.failed)
}

// readSalvage makes one pass over the logs, and removes those that it has finished with.
func (n *Node) readSalvage(s *salvager) error {
	for _, name := range n.salvagedLogs() {
		if err := editlog.Salvage(n.opts.FS, n.path(name), n.Self().ID, s.putBack); err != nil {
			return err
		}
		if _, err := s.replica.DurableClock(s.ctx); err != nil {
			return err
		}
		if s.blocked == nil {
			if err := disk.RemoveAll(n.opts.FS, n.path(name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// A salvager makes one pass.
type salvager struct {
	ctx     context.Context
	replica *replica.Replica
	remake  bool
	remade  map[causal.Dot]causal.Dot
	blocked []causal.Batch
}

func (s *salvager) readiness(b causal.Batch) (readiness causal.Readiness) {
	s.replica.Inspect(func(clock causal.Clock) { readiness = clock.Readiness(b) })
	return readiness
}

// fits reports whether a batch needs no new dot.
func (s *salvager) fits(b causal.Batch) bool {
	readiness := s.readiness(b)
	return readiness == causal.Ready || readiness == causal.Duplicate
}

// putBack delivers a batch as itself if it can. One that follows a lost edit
// never can be (R2), so it is made again under a new dot.
func (s *salvager) putBack(b causal.Batch) error {
	switch s.readiness(b) {
	case causal.Duplicate:
		return nil
	case causal.Ready:
		_, err := s.replica.Deliver(s.ctx, [][]byte{b.Append(nil)})
		return err
	}
	if !s.remake {
		if !slices.ContainsFunc(s.blocked, func(first causal.Batch) bool { return first.First.Origin == b.First.Origin }) {
			s.blocked = append(s.blocked, b)
		}
		return nil
	}
	request := replica.Request{IdempotencyKey: "\x00salvage " + b.First.String()}
	for i, e := range b.Edits {
		op := replica.Op{Key: e.Key, Value: e.Value, Delete: e.Tombstone}
		for _, p := range e.Replaces {
			op.Context = append(op.Context, causal.Seen{Dot: p.Dot})
			if again, ok := s.remade[p.Dot]; ok {
				op.Context = append(op.Context, causal.Seen{Dot: again})
			}
		}
		request.Ops, request.Salvaged = append(request.Ops, op), append(request.Salvaged, b.Dot(i))
	}
	results, _, err := s.replica.Write(s.ctx, request)
	for i, result := range results {
		s.remade[b.Dot(i)] = result.Dot
	}
	return err
}
