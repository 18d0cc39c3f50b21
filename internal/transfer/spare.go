package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// sparePrefix begins the name of a Spare's file, in the replica's folder. Its last dot follows.
	sparePrefix = "unsent-"
	// spareSuffixBytes follow a record's key in that file: a zero, which no client's key has, and the edit's counter.
	spareSuffixBytes = 9
	// spareHeaderKey is after every record's key, since those are UTF-8.
	spareHeaderKey = "\xff"
)

// A Spare is the second copy of a local delta's edits, which no log has. It stays until some other disk holds them,
// and a repair replays it as it does the log. See journal/unlogged-edits.md.
type Spare struct {
	// Last is the last of the edits, which are all that their origin has made.
	Last  causal.Dot
	files vfs.FS
	path  string
}

// Follows returns a clock that covers every version which the edits take from, and none of the edits that have seen them.
func (s Spare) Follows() (clock causal.Clock, _ error) {
	err := s.read(func(c *sstable.Cursor) error {
		if !c.Seek([]byte(spareHeaderKey)) {
			return fmt.Errorf("%s has no clock: %w", s.path, disk.ErrDamaged)
		}
		r := codec.NewReader(c.Entry().Value)
		clock = causal.ReadClock(r)
		return r.Done()
	})
	return clock, err
}

// Replay applies the changes that the edits make to some ranges, which are in order.
func (s Spare) Replay(ranges []store.Range, apply func(key string, c causal.Change) error) error {
	return s.read(func(c *sstable.Cursor) error {
		for _, keys := range ranges {
			for found := c.Seek([]byte(keys.From)); found && len(c.Entry().Key) > spareSuffixBytes; found = c.Next() {
				key := string(c.Entry().Key[:len(c.Entry().Key)-spareSuffixBytes])
				if key < keys.From { // which may be a key and a zero
					continue
				} else if !keys.Holds(key) {
					break
				}
				change, err := new(causal.Parser).Change(c.Entry().Value)
				if err == nil {
					err = apply(key, change)
				}
				if err != nil {
					return err
				}
			}
			if c.Err() != nil {
				return c.Err()
			}
		}
		return nil
	})
}

func (s Spare) read(use func(*sstable.Cursor) error) error {
	table, err := sstable.Open(s.files, s.path)
	if err != nil {
		return err
	}
	var c sstable.Cursor
	c.Reset(table)
	return errors.Join(use(&c), table.Close())
}

// spareEntry returns what a Spare's file has of one edit.
func spareEntry(key string, dot causal.Dot, change causal.Change) sstable.Entry {
	return sstable.Entry{Key: binary.BigEndian.AppendUint64(append([]byte(key), 0), dot.Counter), Value: change.Append(nil)}
}

// A spareList has the last dots of the spares on the disk whose edits the clock covers.
type spareList struct {
	mu   sync.Mutex
	dots []causal.Dot
}

// IsSpare reports whether a name in the replica's folder is that of a Spare's file.
func IsSpare(name string) bool { return strings.HasPrefix(name, sparePrefix) }

func (t *Transfers) sparePath(last causal.Dot) string { return t.eng.Path(sparePrefix + last.String()) }

// Spares returns those that are kept.
func (t *Transfers) Spares() (spares []Spare) {
	t.spares.mu.Lock()
	defer t.spares.mu.Unlock()
	for _, last := range t.spares.dots {
		spares = append(spares, Spare{last, t.eng.Volume(), t.sparePath(last)})
	}
	return spares
}

// adoptSpare keeps a spare's file if its edits have been installed, and otherwise removes it.
func (t *Transfers) adoptSpare(last causal.Dot) error {
	if !t.eng.Origins().With(t.eng.Clock()).Covers(last) {
		return disk.RemoveAll(t.eng.Volume(), t.sparePath(last))
	}
	t.spares.mu.Lock()
	defer t.spares.mu.Unlock()
	t.spares.dots = append(t.spares.dots, last)
	return nil
}

func (t *Transfers) recoverSpares() error {
	names, err := t.eng.Volume().List(t.eng.Path())
	for _, name := range names {
		if text, isSpare := strings.CutPrefix(name, sparePrefix); isSpare {
			if last, malformed := causal.ParseDot(text); malformed == nil {
				err = errors.Join(err, t.adoptSpare(last))
			}
		}
	}
	return err
}

// DropSentSpares removes those whose edits the log would no longer keep. It is called each round.
func (t *Transfers) DropSentSpares() {
	for _, s := range t.Spares() {
		if !t.eng.Spares(causal.Clock{s.Last.Origin: s.Last.Counter}) && disk.RemoveAll(s.files, s.path) == nil {
			t.spares.mu.Lock()
			t.spares.dots = slices.DeleteFunc(t.spares.dots, func(last causal.Dot) bool { return last == s.Last })
			t.spares.mu.Unlock()
		}
	}
}
