package view

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/store"
)

// attemptBytes begin each staged value, and say which comparison's answer brought it. The record follows, even if it is
// empty.
const attemptBytes = 8

// stageDir is in the edge's data folder.
const stageDir = "stage"

var everyKey = store.Range{To: "\xff"}

// A comparison brings the view level with a parent that cannot resume. The differences are staged in a tree of their
// own, which no client sees, until they are installed in one step (install.go).
//
// The stage outlives a cut or a crash, and needs no log. Whatever it holds, the next comparison
// hashes the view with that on top, and so corrects it.
type comparison struct {
	store     *local.Store
	ctx       context.Context
	prefixes  wire.Prefixes
	staged    *lsm.Tree // nil once it is closed
	attempt   []byte
	gathered  wire.Change // the latest changes of one key, which are not yet staged
	hashesMax int         // any further records are fetched again
	// hashed is the records at the moment of their hashes, by whose order the parent names the stale ones.
	hashed pair
	holes  []lsm.Hole // in the view at that moment. Their keys count as stale, so the install repairs them
}

func beginComparison(ctx context.Context, s *local.Store, prefixes wire.Prefixes) (*comparison, error) {
	opts := lsm.Options{FS: s.DB.Volume, Dir: s.Path(stageDir), MemtableBytes: s.MemtableBytes,
		MergeOperator: local.FoldChanges}
	staged, err := lsm.Open(opts)
	if err == nil && len(staged.Holes()) > 0 {
		staged.Close()
		err = disk.ErrDamaged
	}
	if err != nil { // it holds nothing that cannot be fetched again
		return nil, errors.Join(fmt.Errorf("open what was staged: %w", err), disk.RemoveAll(opts.FS, opts.Dir))
	}
	c := &comparison{store: s, ctx: ctx, prefixes: prefixes, staged: staged,
		hashesMax: wire.HashesMax, attempt: codec.AppendFixed(nil, s.Random())}
	c.holes, c.hashed = s.ViewHoles(), c.records()
	return c, nil
}

// close keeps what has been staged, for the next comparison.
func (c *comparison) close() {
	if c.staged != nil {
		brief, cancel := context.WithTimeout(context.Background(), local.CloseWait)
		defer cancel()
		_ = c.staged.Await(brief, c.staged.Freeze([]byte{1})) // a failure costs only the fetching
		c.release()
	}
}

func (c *comparison) release() {
	c.hashed.close()
	c.staged.Close()
	c.staged = nil
}

// records returns a walk of the view, with the stage on top.
func (c *comparison) records() pair {
	both := pair{lower: c.store.DB.Tree.Walk(), upper: c.staged.Walk()}
	both.lower.Lenient = true
	both.seek(local.ViewTable, local.ViewTable, everyKey)
	return both
}

// eachRecord visits the records of a walk. One is hashed if the edge is to keep it, it is sound, and the request has
// room.
func (c *comparison) eachRecord(both *pair, visit func(key string, r causal.Record, hashed bool) error) error {
	for hashes := 0; both.next() && c.ctx.Err() == nil; {
		key, data := string(both.key), both.below
		if both.above != nil {
			data = both.above[attemptBytes:]
		}
		r, err := overlay.ParseRecord(data)
		if err != nil {
			return err
		} else if r.Empty() {
			continue
		}
		hashed := c.prefixes.Hold(key) && !c.inHole(key) && hashes < c.hashesMax
		if hashed {
			hashes++
		}
		if err := visit(key, r, hashed); err != nil {
			return err
		}
	}
	if len(c.store.ViewHoles()) != len(c.holes) {
		return lsm.ErrMoreDamage
	}
	return errors.Join(both.err(), context.Cause(c.ctx))
}

func (c *comparison) inHole(key string) bool {
	return slices.ContainsFunc(c.holes, func(h lsm.Hole) bool {
		stored := string(local.ViewTable.Key(key))
		return string(h.From) <= stored && (h.To == nil || stored < string(h.To))
	})
}

// hashes returns those of the request.
func (c *comparison) hashes() ([]uint64, error) {
	both := c.records()
	defer both.close()
	var hashes []uint64
	err := c.eachRecord(&both, func(key string, r causal.Record, hashed bool) error {
		if hashed {
			hashes = append(hashes, wire.Hash(key, r))
		}
		return nil
	})
	return hashes, err
}

// dropStale stages the deletion of each record that the parent has not confirmed, unless its answer has sent that key.
func (c *comparison) dropStale(stale wire.Stale) error {
	defer c.hashed.close()
	hashes := 0
	return c.eachRecord(&c.hashed, func(key string, _ causal.Record, hashed bool) error {
		if hashed {
			if hashes++; !stale.Has(hashes - 1) {
				return nil
			}
		}
		staged, err := c.staged.Get(local.ViewTable.Key(key))
		if err != nil || staged != nil && slices.Equal(staged[:attemptBytes], c.attempt) {
			return err
		}
		return c.put(key, causal.Record{})
	})
}

// stage applies changes on top of the view and of what is staged. It gathers those of one key until flush
// or another key, so a large record that comes in pieces is written once.
func (c *comparison) stage(changes wire.Changes) error {
	for _, change := range changes {
		if change.Key == c.gathered.Key && !change.Whole && !takes(change) && !takes(c.gathered) {
			c.gathered.Change = c.gathered.Then(change.Change)
		} else if err := c.flush(); err != nil {
			return err
		} else {
			change.Change = change.Clone() // since Then reuses its memory
			c.gathered = change
		}
	}
	return nil
}

// takes reports whether a change replaces anything. That must stay apart from others, whose versions are not its heirs.
func takes(change wire.Change) bool { return len(change.Removes)+len(change.Cuts) > 0 }

// flush stages what has been gathered.
func (c *comparison) flush() (err error) {
	var r causal.Record
	change := c.gathered
	if c.gathered = (wire.Change{}); change.Key == "" {
		return nil
	} else if !change.Whole || change.Inherits() {
		if r, err = c.read(change.Key); err != nil {
			return err
		}
	}
	if wire.HasMarker(change.Adds) && !c.inHole(change.Key) {
		if err := c.keepValues(change); err != nil {
			return err
		}
	}
	return c.put(change.Key, change.Inheriting(r).Apply(r))
}

// keepValues puts the view's versions, which may be the last readable copies, in the place of a change's markers.
func (c *comparison) keepValues(change wire.Change) error {
	view, err := c.store.Tables.View(change.Key)
	for i, v := range change.Adds {
		if own := overlay.Find(view, v.Dot); own != nil && wire.IsMarker(v) && own.Time == v.Time+1 {
			change.Adds[i], change.Adds[i].Cut = *own, v.Cut
		}
	}
	return err
}

func (c *comparison) read(key string) (causal.Record, error) {
	switch staged, err := c.staged.Get(local.ViewTable.Key(key)); {
	case staged != nil:
		return overlay.ParseRecord(staged[attemptBytes:])
	case err != nil || c.inHole(key):
		return causal.Record{}, err
	}
	return c.store.Tables.View(key)
}

func (c *comparison) put(key string, r causal.Record) error {
	entry := sstable.Entry{Key: local.ViewTable.Key(key), Value: r.Change().Append(slices.Clip(c.attempt)), Whole: true}
	if c.staged.Apply([]sstable.Entry{entry}) < c.store.MemtableBytes {
		return nil
	}
	return c.staged.Await(c.ctx, c.staged.Freeze([]byte{1}))
}

// checkRoom passes a comparison whose install, which writes what is staged once more, would fit.
func (c *comparison) checkRoom() error {
	staged := c.staged.Size() + 2*c.staged.Unflushed()
	if c.store.RoomForRecords() > staged {
		return nil
	}
	c.store.Cramped.Store(true)
	return fmt.Errorf("the disk has no room to install the parent's records, of which %d bytes have come", staged)
}
