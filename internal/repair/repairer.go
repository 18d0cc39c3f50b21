// Package repair ends the holes in a replica's records.
//
// A hole is a range that has left the store, because some of it could not be read. Any peer that can read the range
// gives a copy of it, at its own clock, and so do the tables that were set aside here if the disk reads them again.
// The repairer joins the copies whose clocks the replica covers, and replays the log over them. It installs the result
// only if that makes up exactly the replica's clock, so equal clocks still mean equal data, and no clock ever moves.
//
// plan.go has the decisions, as a step function. Copies are scratch files, which a restart throws away.
package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/transfer"
)

// Replica is what repair needs of a replica. Its clocks have the retired origins too.
type Replica interface {
	// Ranges returns the holes, in order.
	Ranges() []store.Range
	// Changed returns a channel that is closed when there may be a new hole.
	Changed() <-chan struct{}
	Clock() (causal.Clock, error)
	Watermark() causal.Clock
	// CatchingUp reports whether a state delta is on its way in.
	CatchingUp() bool
	Log() *wal.Log
	// Spares returns the second copies of own edits that no log has had.
	Spares() []transfer.Spare
	// AdmitDictionary fails unless values that name a dictionary may go into the store. A later call may succeed.
	AdmitDictionary(envelope.ID) error

	// These are the store's.
	View(ctx context.Context, use func(*store.View) error) error
	ViewAsides(use func(*store.View) (done bool, err error)) error
	Elsewhere(ranges []store.Range, copied causal.Clock) causal.DotSet
	NewTable(path string) (*store.Table, error)
	NewDraft(dir string, ranges []store.Range) *store.Draft

	// Install stops all edits, and calls finish to bring a draft up to the clock. Unless that fails, or returns
	// heads that are not the replica's, it then puts the draft in the place of its ranges in one durable step.
	Install(ctx context.Context, draft *store.Draft, watermark causal.Clock, finish Finish) error
}

// Finish is the last step of a draft's making. It returns the draft's heads.
type Finish = func(clock causal.Clock) ([]causal.Head, error)

// Peers is what repair needs of the network.
type Peers interface {
	// Members returns the others: those that have a live link to this one, and the rest.
	Members() (linked, strangers []causal.MemberID)
	// Fetch has a peer Serve an ask, and also returns the bytes that came. A refusal is an answer with no ranges.
	Fetch(ctx context.Context, from causal.MemberID, ask Ask, put func(store.Piece) error) (Label, int64, error)
}

// ErrUncallable says that no connection can be made to a peer, either way.
var ErrUncallable = errors.New("it cannot be called, and did not call back")

var errDiskFull = errors.New("the disk has no room for a repair")

// Counters count a node's repairs, and the bytes that they have fetched. They only rise.
type Counters struct{ Parts, Bytes atomic.Uint64 }

// Options is what a Repairer works with.
type Options struct {
	Replica Replica
	Peers   Peers
	// Original, if not nil, may call use with some ranges as they were before the log began, if that has any of the lacking edits.
	Original func(ctx context.Context, ranges []store.Range, lacking causal.Clock, scratch string, use func(*store.View) error) error
	// FS and Dir are where copies are kept. That folder is the repairer's own, on the store's file system.
	FS       *disk.Volume
	Dir      string
	Counters *Counters
	Logger   *slog.Logger
	Round    time.Duration
	Rate     int64 // bytes a second
}

// A Repairer carries out what its planner decides.
type Repairer struct {
	Options
	stuck  atomic.Bool
	copies int // so far
}

// Stuck reports whether some hole has no good copy in reach.
func (r *Repairer) Stuck() bool { return r.stuck.Load() && len(r.Replica.Ranges()) > 0 }

// Run repairs damage as it is found, until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.Replica.Changed()
		if disk.Exists(r.FS, r.Dir) {
			_ = disk.RemoveAll(r.FS, r.Dir) // or the next repair does
		}
		if len(r.Replica.Ranges()) > 0 {
			r.repairAll(ctx)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// repairAll returns once no hole is left.
func (r *Repairer) repairAll(ctx context.Context) {
	defer r.stuck.Store(false)
	p := newPlanner(time.Now(), r.Round, r.Rate)
	for holes := r.Replica.Ranges(); len(holes) > 0 && ctx.Err() == nil; holes = r.Replica.Ranges() {
		if err := r.step(ctx, p, holes); err != nil {
			r.Logger.Debug("damage is not repaired yet", "error", err)
		}
		r.stuck.Store(p.stuck)
	}
}

func (r *Repairer) step(ctx context.Context, p *planner, holes []store.Range) error {
	clock, err := r.Replica.Clock()
	if err != nil {
		signal.Sleep(ctx, r.Round)
		return err
	}
	o := Observed{Now: time.Now(), Holes: holes, Clock: clock, CatchingUp: r.Replica.CatchingUp(), Full: r.FS.Full()}
	o.Linked, o.Strangers = r.Peers.Members()
	a := p.next(o)
	r.drop(a.drop)
	switch {
	case a.fetch != nil:
		c, bytes, err := r.fetch(ctx, a.fetch)
		p.fetched(a.fetch.from, o.Now, time.Now(), outcomeOf(err), c, bytes)
		r.Counters.Bytes.Add(uint64(bytes))
		return err
	case a.rebuild != nil:
		err := r.rebuild(ctx, a.rebuild, clock)
		var missing causal.Clock
		if gap, found := errors.AsType[*gapError](err); found {
			missing = gap.missing
		} else if err == nil {
			ranges := a.rebuild.ranges
			r.Counters.Parts.Add(uint64(len(ranges)))
			r.Logger.Info("repaired damaged records", "ranges", len(ranges), "copies", len(a.rebuild.copies),
				"from", ranges[0].From, "to", ranges[len(ranges)-1].To)
		}
		r.drop(p.rebuilt(a.rebuild, time.Now(), missing, err))
		return err
	}
	signal.Sleep(ctx, a.rest)
	return nil
}

func outcomeOf(err error) outcome {
	switch {
	case err == nil:
		return answered
	case errors.Is(err, ErrUncallable):
		return uncallable
	}
	return failed
}

func (r *Repairer) drop(copies []*heldCopy) {
	for _, c := range copies {
		_ = r.FS.Remove(c.path) // or it goes with the folder
	}
}

// checkRoom lets a repair draw on a full disk's reserve, as a compaction does: the log is not trimmed until it ends.
func (r *Repairer) checkRoom() error {
	if r.FS.Waiting() || r.FS.Full() && r.FS.Spent() {
		return errDiskFull
	}
	return nil
}

func (r *Repairer) makeDir(dir string) error {
	if err := r.checkRoom(); err != nil {
		return err
	}
	return r.FS.MkdirAll(dir, 0o700)
}

// fetch returns nil if the source had nothing that would help.
func (r *Repairer) fetch(ctx context.Context, f *fetch) (_ *heldCopy, bytes int64, err error) {
	r.copies++
	s := spool{repairer: r, path: r.FS.PathJoin(r.Dir, fmt.Sprint("copy-", r.copies, disk.TableSuffix))}
	if r.FS.Full() {
		f.ask.BytesMax = copyBytesMin
	}
	var label Label
	if f.from == Aside {
		label, err = r.copyLocally(ctx, f.ask, &s)
	} else {
		label, bytes, err = r.Peers.Fetch(ctx, f.from, f.ask, s.put)
	}
	if err == nil && len(label.Ranges) > 0 {
		if err = s.finish(); err == nil {
			return &heldCopy{Label: label, path: s.path, dictionaries: s.dictionaries}, bytes, nil
		}
	}
	s.discard()
	return nil, bytes, err
}

// copyLocally tries the tables that were set aside, and then the folder as it was before its migration.
func (r *Repairer) copyLocally(ctx context.Context, ask Ask, s *spool) (label Label, err error) {
	copyView := func(v *store.View) (err error) {
		s.discard() // what an earlier view began
		label, err = copyFrom(ctx, v, ask, r.Round, s.put)
		return err
	}
	err = r.Replica.ViewAsides(func(v *store.View) (done bool, err error) {
		err = copyView(v)
		return len(label.Ranges) > 0, err
	})
	if err != nil || len(label.Ranges) > 0 || r.Original == nil {
		return label, err
	}
	var ranges []store.Range
	lacking := causal.Clock{}
	for _, w := range ask.Wants {
		ranges = append(ranges, w.Ranges...)
		lacking.Join(w.Lacking)
	}
	if !r.FS.Full() {
		ask.BytesMax = copyBytesMax // each copy takes a pass over the whole folder
	}
	err = r.Original(ctx, store.Union(ranges), lacking, r.FS.PathJoin(r.Dir, "original"), copyView)
	return label, err
}

// A spool writes a copy to a table. It makes no file until there is something to write.
type spool struct {
	repairer     *Repairer
	path         string
	table        *store.Table
	unchecked    int64         // bytes since the room was checked
	dictionaries []envelope.ID // that its values name
}

func (s *spool) open() (err error) {
	if s.table != nil {
		return nil
	} else if err := s.repairer.makeDir(s.repairer.Dir); err != nil {
		return err
	}
	s.table, err = s.repairer.Replica.NewTable(s.path)
	return err
}

func (s *spool) put(p store.Piece) error {
	if err := s.open(); err != nil {
		return err
	}
	if s.unchecked += sizeOf(p); s.unchecked > copyBytesMin {
		s.unchecked = 0
		if err := s.repairer.checkRoom(); err != nil {
			return err
		}
	}
	for i := range p.Change.Adds {
		if id, needed := envelope.DictionaryOf(p.Change.Adds[i].Value); needed && !slices.Contains(s.dictionaries, id) {
			s.dictionaries = append(s.dictionaries, id)
		}
	}
	return s.table.ChangeSome(p.Key, &p.Change, p.More)
}

func (s *spool) finish() error {
	if err := s.open(); err != nil {
		return err
	}
	table := s.table
	s.table = nil
	return table.Close()
}

func (s *spool) discard() {
	if s.table != nil {
		_ = s.table.Close() // it is not wanted
		s.table = nil
	}
	if disk.Exists(s.repairer.FS, s.path) {
		_ = s.repairer.FS.Remove(s.path)
	}
}
