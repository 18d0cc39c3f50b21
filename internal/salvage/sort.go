package salvage

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// sortMemory is how much of a log is held before it goes to the disk.
	sortMemory = 4 << 20
	// sortSuffixBytes follow a record's key in the tree: a zero, which no client's key has, and the change's number.
	sortSuffixBytes = 9
)

// A scratchTree sorts more than memory holds.
type scratchTree struct {
	tree    *lsm.Tree
	entries uint64
}

func (r *run) newScratchTree() (*scratchTree, error) {
	r.scratchTrees++
	dir := r.FS.PathJoin(r.Scratch, strconv.Itoa(r.scratchTrees))
	if err := disk.MakeDir(r.FS, dir); err != nil {
		return nil, err
	}
	tree, err := lsm.Open(lsm.Options{FS: r.FS, Dir: dir, MemtableBytes: sortMemory, MergeOperator: keepLast})
	if err != nil {
		return nil, err
	}
	return &scratchTree{tree: tree}, nil
}

// sortLogs sorts each folder's log, past any gap.
func (r *run) sortLogs() (err error) {
	for _, f := range r.folders {
		if f.sorted, err = r.newScratchTree(); err == nil {
			err = r.sortLog(f)
		}
		if err != nil {
			return fmt.Errorf("sort the log of %s: %w", f.Name, err)
		}
	}
	return nil
}

func keepLast(b []byte, changes [][]byte, _ bool) ([]byte, error) {
	return append(b, changes[len(changes)-1]...), nil
}

func (r *run) sortLog(f *folder) error {
	had, skip := r.Replica.Cover(), causal.Cover{Clock: f.clock}
	if len(f.unreadable) > 0 {
		skip = causal.Cover{}
	}
	runs := map[causal.Origin][]causal.Range{}
	for b, err := range r.batches(f, skip) {
		if err != nil {
			return err
		} else if had.Covers(b.Last()) && !r.suspects.Has(b.Last()) && len(f.emptied) == 0 {
			continue // the cluster's records have all that it did
		}
		origin, dots := b.First.Origin, causal.Range{Origin: b.First.Origin, After: b.First.Counter - 1, Through: b.Last().Counter}
		if last := len(runs[origin]) - 1; last >= 0 && runs[origin][last].Through == dots.After {
			runs[origin][last].Through = dots.Through
		} else {
			runs[origin] = append(runs[origin], dots)
		}
		for i, e := range b.Edits {
			if !isSalvaged(e.Key) || f.clock.Covers(b.Last()) && !within(f.unreadable, e.Key) {
				continue
			} else if err := f.sorted.addChange(r.ctx, &e, b.Change(i)); err != nil {
				return err
			}
		}
	}
	var replayed []causal.Range
	for _, ranges := range runs {
		replayed = append(replayed, ranges...)
	}
	f.replayed = causal.NewDotSet(replayed...)
	f.had = f.replayed.Union(beyond(causal.Cover{}, f.clock)).Union(f.Beyond)
	f.hasTrimmed = len(beyond(had, f.watermark).Without(r.suspects)) > 0
	return nil
}

// addChange adds the next change of a key, which an edit makes.
func (s *scratchTree) addChange(ctx context.Context, e *causal.Edit, c causal.Change) error {
	return s.put(ctx, binary.BigEndian.AppendUint64(append([]byte(e.Key), 0), s.entries), encodeLogged(e, c))
}

// A loggedChange is one edit's.
type loggedChange struct {
	causal.Change
	making causal.Making
	value  []byte // as it is stored; empty if the edit deletes, or only increments
}

func encodeLogged(e *causal.Edit, c causal.Change) []byte {
	var removal []byte // a patch that only removes is not in its change
	if e.Tombstone {
		removal = e.Value
	}
	return c.Append(codec.AppendBytes([]byte{byte(e.Making)}, removal))
}

func parseLogged(encoded []byte) (c loggedChange, err error) {
	r := codec.NewReader(encoded[1:])
	c.making, c.value = causal.Making(encoded[0]), r.Bytes()
	if c.Change, err = new(causal.Parser).Change(r.Rest()); len(c.value) == 0 && len(c.Adds) > 0 {
		c.value = c.Adds[0].Value
	}
	return c, err
}

func (s *scratchTree) put(ctx context.Context, key, value []byte) error {
	if s.entries++; s.tree.Apply([]sstable.Entry{{Key: key, Value: value, Whole: true}}) < sortMemory {
		return nil
	}
	for eased, stalled := s.tree.WriteStall(); stalled; eased, stalled = s.tree.WriteStall() {
		select {
		case <-eased:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return s.tree.Await(ctx, s.tree.Freeze(nil))
}

// sortedKey returns the key of the record whose change a walk of a sorted log stands at.
func sortedKey(w *lsm.Walk) string { return string(w.Key()[:len(w.Key())-sortSuffixBytes]) }
