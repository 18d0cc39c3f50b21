package index

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// A state delta leaves only an empty entry in the log, but its tables have exactly the keys that it changes. The set keeps a link
// to each, in a folder that is named for that entry's position, until every index has read those keys' documents again.
// If any of that is missing or in doubt, the index checks every key that it could have named.
const (
	// deltasDir is no index's folder, since those end with a hash.
	deltasDir, deltaFile = "deltas", "delta.json"
	// staleMax bounds the tables that a checkpoint lists. A full copy of 40 million documents has about a hundred.
	staleMax = 1024
)

// A delta is what is saved of an engine.Unlogged, once its tables have been linked.
type delta struct {
	At     engine.Session
	Tables int
	Ranges store.Ranges
}

// A deltaTable names one of the linked tables.
type deltaTable struct {
	Position uint64
	Number   int
}

// staleKeys are those of a table, within some ranges, whose rows may be wrong. Edits of them are still followed:
// that keeps a row's entries in step with it, which is all that the check of the document needs.
type staleKeys struct {
	Table deltaTable
	Keys  store.Ranges
	Left  uint64 // about how many there are
}

func (s *Set) deltaPath(position uint64, name ...string) string {
	return s.path(append([]string{deltasDir, strconv.FormatUint(position, 10)}, name...)...)
}

// tablePath needs the lock, if the table has only been staged.
func (s *Set) tablePath(t deltaTable) string {
	if t.Position == stagedPosition {
		return s.preview.paths[t.Number]
	}
	return s.deltaPath(t.Position, fmt.Sprint(t.Number, ".keys"))
}

// keepDelta saves which keys are about to change. The engine calls it with the write lock, so it must not take the set's.
func (s *Set) keepDelta(u engine.Unlogged) {
	s.deltas.Lock()
	defer s.deltas.Unlock()
	if len(s.all()) == 0 || s.ctx.Err() != nil {
		return
	}
	position := u.At.Position
	err := errors.Join(disk.RemoveAll(s.files, s.deltaPath(position)), disk.MakeDir(s.files, s.deltaPath(position)))
	for i := 0; i < len(u.Tables) && err == nil; i++ {
		err = vfs.LinkOrCopy(s.files, u.Tables[i], s.tablePath(deltaTable{position, i}))
	}
	if err == nil { // and without this file, the indexes check every key
		_ = disk.Save(s.files, s.deltaPath(position, deltaFile), delta{u.At, len(u.Tables), u.Ranges})
	}
}

// changedAt returns the keys that the log's empty entry at a position stands for.
func (s *Set) changedAt(position uint64, now *kv.Moment) (ranges []store.Range, listed []staleKeys) {
	all := []store.Range{{}}
	var d delta
	if disk.Load(s.files, s.deltaPath(position, deltaFile), &d) != nil || d.At.Position != position {
		return all, nil
	} else if held, _ := s.eng.Holds(d.At); !held && d.At.Origin != now.Session().Origin { // it is of another history
		return all, nil
	}
	for number := range d.Tables {
		table := deltaTable{position, number}
		keys, count, err := store.TableSpan(s.files, s.tablePath(table))
		if err != nil {
			return all, nil
		} else if count > 0 {
			listed = append(listed, staleKeys{table, store.Ranges{keys}, count})
		}
	}
	return d.Ranges, listed
}

// scanWhereDense moves the tables of a large delta that list over a quarter of their keys to the ranges that are checked whole.
// A scan is then quicker than the seeks. It also lets edits use the rows that they carry, which none can while a listed key waits.
func (s *Set) scanWhereDense(ranges []store.Range, listed []staleKeys, now *kv.Moment) ([]store.Range, []staleKeys) {
	if (&checkpoint{Stale: listed}).staleCount() <= s.listedKeys {
		return ranges, listed
	}
	ranges = slices.Clone(ranges)
	listed = slices.DeleteFunc(listed, func(stale staleKeys) bool {
		dense := 4*int64(stale.Left) > now.Bytes(stale.Keys[0])/usualRecordBytes
		if dense {
			ranges = append(ranges, stale.Keys...)
		}
		return dense
	})
	return store.Union(ranges), listed
}

// noteStale adds those of some keys that the index has, and would not check anyway.
func (ix *index) noteStale(listed []staleKeys) {
	checked := store.Subtract([]store.Range{ix.keys}, ix.Unchecked)
	for _, stale := range listed {
		if stale.Keys = store.Intersect(stale.Keys, checked); len(stale.Keys) > 0 {
			ix.beginCheck()
			ix.Stale = append(ix.Stale, stale)
		}
	}
	if len(ix.Stale) > staleMax {
		ix.uncheck(ix.keys)
	}
	ix.publish()
}

// dropStale notes that a table's keys in some ranges need no more checking, and that there were so many.
func (ix *index) dropStale(table deltaTable, ranges []store.Range, count uint64) {
	i := slices.IndexFunc(ix.Stale, func(stale staleKeys) bool { return stale.Table == table })
	if i < 0 { // the whole index has been unchecked
		return
	}
	stale := &ix.Stale[i]
	if stale.Keys, stale.Left = store.Subtract(stale.Keys, ranges), stale.Left-min(stale.Left, count); len(stale.Keys) == 0 {
		ix.Stale = slices.Delete(ix.Stale, i, i+1)
	}
}

// staleWithin reports whether a state delta may have changed some keys, and they have yet to be checked.
func (c *checkpoint) staleWithin(keys store.Range) bool {
	return slices.ContainsFunc(c.Stale, func(stale staleKeys) bool { return len(store.Intersect(stale.Keys, []store.Range{keys})) > 0 })
}

func (c *checkpoint) staleCount() (count uint64) {
	for _, stale := range c.Stale {
		count += stale.Left
	}
	return count
}

// needsDelta reports whether an index that is at c has yet to finish with the state delta at a position.
func (c *checkpoint) needsDelta(position uint64) bool {
	return c.Position < position || slices.ContainsFunc(c.Stale, func(stale staleKeys) bool { return stale.Table.Position == position })
}

// sweepDeltas removes those that no index needs, now or after a restart. From a full disk it removes them all,
// since they may be the last links to their tables. It needs the lock.
func (s *Set) sweepDeltas() {
	s.deltas.Lock()
	defer s.deltas.Unlock()
	names, _ := s.files.List(s.path(deltasDir)) // there is usually no such folder
	kept := 0
	for _, name := range names {
		position, _ := strconv.ParseUint(name, 10, 64)
		needs := func(ix *index) bool { return ix.needsDelta(position) || ix.saved().needsDelta(position) }
		wanted := position <= s.eng.Log().Head()+1 && slices.ContainsFunc(s.all(), needs) && !s.eng.Volume().Full()
		if wanted || disk.RemoveAll(s.files, s.path(deltasDir, name)) != nil {
			kept++
		}
	}
	if len(names) > 0 && kept == 0 {
		_ = disk.RemoveAll(s.files, s.path(deltasDir)) // an empty folder does no harm
	}
}
