package salvage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

var errReadsDiffer = errors.New("a folder's disk has not read the same twice: run the salvage again")

// A reader walks one folder's records, what is left of those in its holes, and its sorted log together.
type reader struct {
	*folder
	records, remnants *store.Records // nil if it has no store
	changes           *lsm.Walk
}

type readers []reader

// newReaders returns one for each folder, at the first key from some key on.
func newReaders(folders []*folder, from string) (rs readers, err error) {
	for _, f := range folders {
		rd := reader{folder: f}
		if f.store != nil {
			if rd.remnants, err = f.store.Remnants(from); err != nil {
				return nil, errors.Join(fmt.Errorf("read %s: %w", f.Name, err), rs.close())
			}
			rd.records = f.store.SoundRecords(from)
		}
		rd.changes = f.sorted.tree.Walk()
		rd.changes.Seek([]byte(from), nil)
		rs = append(rs, rd)
	}
	return rs, nil
}

// walks returns those of its store.
func (rd reader) walks() []*store.Records {
	if rd.store == nil {
		return nil
	}
	return []*store.Records{rd.records, rd.remnants}
}

func (rd reader) appendKeys(keys []string) []string {
	if rd.changes.Valid() {
		keys = append(keys, sortedKey(rd.changes))
	}
	for _, w := range rd.walks() {
		if w.Valid() {
			keys = append(keys, w.Key())
		}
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

// take begins the folder's record of a key: the stored one with its remnants, and the changes in its log, which it moves past.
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
	c.folded = heads.Page(store.Limit{}).Change().Clone()
	c.storedSums = c.folded.Sums
	pages, err := rd.takeRemnants(key)
	if err != nil {
		return c, err
	}
	for _, page := range pages {
		c.remnants += xxhash.Sum64(page)
		change, err := new(causal.Parser).Change(page)
		if err != nil {
			return c, err
		}
		c.fold(change)
	}
	for ; rd.changes.Valid() && sortedKey(rd.changes) == key; rd.changes.Next() {
		change, err := parseLogged(slices.Clone(rd.changes.Value()))
		if err != nil {
			return c, err
		}
		c.logged = append(c.logged, change)
	}
	return c, errors.Join(heads.Err(), rd.changes.Err())
}

func (c *copyOf) fold(change causal.Change) {
	c.noteRemovals(change)
	c.folded.Merge(&change)
	c.folded.Removes, c.folded.Cuts = nil, nil
}

// replay completes the record that take has begun.
func (c *copyOf) replay() {
	for _, change := range c.logged {
		c.fold(change.Change)
	}
	c.Record, c.logged = c.folded.Record(), nil
}

// takeRemnants returns what is left of a key in a hole, as encoded changes, and moves past it.
func (rd reader) takeRemnants(key string) (pages [][]byte, _ error) {
	const pageBytes = 256 << 10
	if rd.remnants == nil {
		return nil, nil
	} else if rd.remnants.Valid() && rd.remnants.Key() == key {
		c := rd.remnants.Peek().Cursor()
		for more := true; more; more = c.Valid() {
			pages = append(pages, c.Page(store.Limit{Bytes: pageBytes, Values: store.AllValues}).Change().Append(nil))
		}
		rd.remnants.Next()
	}
	return pages, rd.remnants.Err()
}

func (rs readers) skipTo(key string) {
	for _, rd := range rs {
		if rd.changes.Valid() && sortedKey(rd.changes) < key {
			rd.changes.Seek([]byte(key), nil)
		}
		for _, w := range rd.walks() {
			w.SkipTo(key)
		}
	}
}

func (rs readers) close() (err error) {
	for _, rd := range rs {
		err = errors.Join(err, rd.changes.Close())
		for _, w := range rd.walks() {
			err = errors.Join(err, w.Close())
		}
	}
	return err
}
