package replica

import (
	"hash/maphash"
	"sync/atomic"
)

// touchedSlots is enough that a read rarely waits for another key's sync.
const touchedSlots = 1 << 15

// touchedKeys knows, to within a hash, where in the log each key was last edited.
type touchedKeys struct {
	r     *Replica
	slots [touchedSlots]atomic.Uint64
}

// slot holds the log position of the last edit to key, or to another key that
// hashes alike.
func (t *touchedKeys) slot(key string) *atomic.Uint64 {
	return &t.slots[maphash.String(t.r.seed, key)%touchedSlots]
}

// A moment is how far the store had come when something was read from it.
type moment struct{ applied, installs uint64 }

func (t *touchedKeys) moment() moment { return moment{t.r.applied.Load(), t.r.installs.Load()} }

// unchangedSince reports whether no edit can have touched key since then.
func (t *touchedKeys) unchangedSince(key string, then moment) bool {
	return t.slot(key).Load() <= then.applied && t.r.installs.Load() == then.installs && then.installs%2 == 0
}

// A lookahead holds records, or idempotency records, that were read before taking the write lock, so that a
// slow disk read holds up nobody else.
type lookahead[R any] struct {
	at      moment
	read    func(key string) (R, error)
	keys    []string
	records []R
}

func lookAhead[R any](r *Replica, keys []string, read func(string) (R, error)) (l lookahead[R], err error) {
	l = lookahead[R]{at: r.touched.moment(), read: read, keys: keys, records: make([]R, len(keys))}
	for i, key := range keys {
		if l.records[i], err = read(key); err != nil {
			break
		}
	}
	return l, err
}

// refresh reads again the records that may have changed. It needs the write lock.
func (l lookahead[R]) refresh(r *Replica) (err error) {
	for i, key := range l.keys {
		if !r.touched.unchangedSince(key, l.at) {
			if l.records[i], err = l.read(key); err != nil {
				break
			}
		}
	}
	return err
}
