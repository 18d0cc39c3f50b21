package salvage

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// pageKeys is how many keys are compared in one walk of the replica, which keeps old tables on the disk while it lasts.
const pageKeys = 4096

// firstKey is the lowest that is not reserved.
const firstKey = document.Prefix

// A reader walks one folder's records and its sorted log together.
type reader struct {
	*folder
	records *store.Records // nil if it has no store
	changes *lsm.Walk
}

// compare goes through every key that the replica or any folder has. A key that only the replica has may have been
// deleted in a folder.
func (r *run) compare() (err error) {
	r.step = StepComparing
	var readers []reader
	for _, f := range r.folders {
		rd := reader{folder: f, changes: f.sorted.tree.Walk()}
		if rd.changes.Seek([]byte(firstKey), nil); f.store != nil {
			rd.records = f.store.SoundRecords(firstKey)
		}
		defer func() { err = errors.Join(err, rd.close()) }()
		readers = append(readers, rd)
	}
	for from := firstKey; from != "" && err == nil; {
		err = r.Replica.Records(from, func(held *store.Records, at *causal.Frontier) (err error) {
			from, err = r.comparePage(readers, held, at)
			return err
		})
	}
	return err
}

// comparePage returns the key at which the next page begins, or "" after the last.
func (r *run) comparePage(readers []reader, held *store.Records, at *causal.Frontier) (string, error) {
	for compared := 0; ; compared++ {
		var next []string
		for _, rd := range readers {
			next = rd.appendKeys(next)
		}
		if held.Valid() {
			next = append(next, held.Key())
		}
		if len(next) == 0 || held.Err() != nil {
			return "", held.Err()
		}
		key := slices.Min(next)
		if compared == pageKeys {
			return key, nil
		}
		var mine store.Record
		isHeld := held.Valid() && held.Key() == key
		if isHeld {
			mine = held.Peek()
		}
		if err := r.compareKey(key, readers, mine, at); err != nil {
			return "", fmt.Errorf("salvage %q: %w", key, err)
		} else if isHeld {
			held.Next()
		}
		r.report.Compared++
		if err := r.pause(); err != nil {
			return "", err
		}
	}
}

// compareKey lists a key, or enters it, or finds that the replica lacks nothing of it.
func (r *run) compareKey(key string, readers []reader, mine store.Record, at *causal.Frontier) error {
	k := &record{run: r, key: key}
	for _, rd := range readers {
		stored := rd.takeStored(key)
		defer stored.Close()
		c, err := rd.take(key, stored)
		if err != nil {
			return fmt.Errorf("read %s: %w", rd.Name, err)
		}
		k.add(c)
	}
	held, err := k.held(mine, at)
	if err != nil {
		return err
	}
	next := k.nextEdit
	why, err := k.doubt(held)
	if err == nil && why != "" {
		r.report.Listed++
		next, err = k.dropUndecodable, k.list(held, why)
	} else if err == nil && k.sparesSuspect(held) {
		r.report.Listed++
		err = k.Observer.List(k.line(noteSpared))
	}
	if err != nil {
		return err
	} else if b, err := next(held, 0); b == nil || err != nil {
		return err
	}
	if r.report.Written++; r.DryRun {
		return nil
	}
	return k.enter(next)
}

func (rd reader) appendKeys(keys []string) []string {
	if rd.changes.Valid() {
		keys = append(keys, sortedKey(rd.changes))
	}
	if rd.records != nil && rd.records.Valid() {
		keys = append(keys, rd.records.Key())
	}
	return keys
}

// takeStored returns the store's record of a key, which may be empty, and moves past it.
func (rd reader) takeStored(key string) store.Record {
	if rd.records == nil || !rd.records.Valid() || rd.records.Key() != key {
		return store.Record{}
	}
	defer rd.records.Next()
	return rd.records.Record()
}

// take returns the folder's record of a key: the stored one, with the changes in its log, which it moves past.
func (rd reader) take(key string, stored store.Record) (*copyOf, error) {
	c := &copyOf{folder: rd.folder, stored: stored, seen: rd.had}
	damaged := within(rd.unreadable, key)
	if damaged {
		c.seen = rd.replayed
	}
	if rd.records != nil {
		if err := rd.records.Err(); err != nil {
			return c, err
		} else if !damaged && rd.records.Holes().Hold(key) { // it would seem to have been deleted
			return c, errors.New("its disk has failed a read that it had passed: run the salvage again")
		}
	}
	heads := c.stored.Cursor()
	folded := heads.Page(store.Limit{}).Change().Clone()
	for ; rd.changes.Valid() && sortedKey(rd.changes) == key; rd.changes.Next() {
		change, err := new(causal.Parser).Change(slices.Clone(rd.changes.Value()))
		if err != nil {
			return c, err
		}
		c.noteRemovals(change)
		folded = folded.Then(change)
		folded.Removes, folded.Cuts = nil, nil
	}
	c.Record = folded.Record()
	return c, errors.Join(heads.Err(), rd.changes.Err())
}

func (rd reader) close() error {
	if rd.records == nil {
		return rd.changes.Close()
	}
	return errors.Join(rd.records.Close(), rd.changes.Close())
}
