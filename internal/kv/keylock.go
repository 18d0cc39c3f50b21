package kv

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

// waiterMemoryShare lets 64 calls wait for one key at 1 GiB, which is a
// quarter of the reads that the API admits. So one key cannot take every place there.
const waiterMemoryShare, waitersMin = 16 << 20, 8

// A record is crowded if it has over crowdVersionsMin versions, and they come to over crowdBytes, with versionBytes for the work
// on each. It then takes more than a slice of the core to read.
const crowdVersionsMin, crowdBytes, versionBytes = 16, 12 << 10, 64

// editedWithin is how new one of its versions must be for a record to count as being edited.
const editedWithin = 2 * time.Second

// readsInARow is how many reads of a key may go before the writes that wait for it. All of those go next.
//
// Each edit that has read a record and has yet to write it will leave a sibling, and every call pays for every sibling.
// If a burst's reads went first, the record would grow so dear that the usual load kept it so.
// This way such edits become too few to crowd it, and the next one merges their siblings. See journal/hot-record-bursts.md.
const readsInARow = crowdVersionsMin / 2

// An intent is what a call takes a key's lock for.
type intent int

const (
	toRead intent = iota
	toWrite
	// toWriteSmall is for a record that is at most crowded. Such a write is quick, and is never refused a place.
	toWriteSmall
)

// keyLocks make the calls that go through one wide or crowded record do so one at a time. That is slow
// work, which is done without the replica's write lock, and so holds up no other key (R19).
// Whoever has the write lock must not wait for one of these.
type keyLocks struct {
	waitersMax int

	mu    sync.Mutex
	locks map[string]*keyLock // that are held
}

type keyLock struct {
	waiters [toWriteSmall + 1][]chan error // by intent; each is sent nil when it is given the lock
	// While both kinds wait, so many writes go first, and then so many reads.
	writesDue, readsDue int
}

func newKeyLocks(memory int64) *keyLocks {
	return &keyLocks{waitersMax: int(max(memory/waiterMemoryShare, waitersMin)), locks: map[string]*keyLock{}}
}

// lock must be followed by unlock, unless it fails. Several are taken in the order of their keys.
func (k *keyLocks) lock(ctx context.Context, key string, why intent) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	k.mu.Lock()
	l := k.locks[key]
	if l == nil {
		k.locks[key] = new(keyLock)
		k.mu.Unlock()
		return nil
	} else if why != toWriteSmall && !l.makeRoom(why, k.waitersMax) {
		k.mu.Unlock()
		return errKeyBusy
	}
	answer := make(chan error, 1)
	l.waiters[why] = append(l.waiters[why], answer)
	k.mu.Unlock()
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.Index(l.waiters[why], answer); i >= 0 {
		l.waiters[why] = slices.Delete(l.waiters[why], i, i+1)
	} else if <-answer == nil {
		k.passOn(key)
	}
	return ctx.Err()
}

// makeRoom reports whether one more call may wait. Reads and writes can each have half of the places,
// so it refuses the last waiter of the other kind if that kind has more.
func (l *keyLock) makeRoom(why intent, places int) bool {
	own, others := l.waiters[why], &l.waiters[toWrite-why]
	if len(own)+len(*others) < places {
		return true
	} else if len(own) >= places/2 {
		return false
	}
	last := len(*others) - 1
	(*others)[last] <- errKeyBusy
	*others = (*others)[:last]
	return true
}

var errKeyBusy = fmt.Errorf("%w: too many calls are waiting for one large record", engine.ErrOverloaded)

func (k *keyLocks) unlock(key string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.passOn(key)
}

// passOn gives a key's lock to its next waiter, or frees it. It needs mu.
func (k *keyLocks) passOn(key string) {
	l := k.locks[key]
	reads, writes := len(l.waiters[toRead]), len(l.waiters[toWrite])+len(l.waiters[toWriteSmall])
	if reads+writes == 0 {
		delete(k.locks, key)
		return
	}
	if l.writesDue+l.readsDue == 0 {
		l.writesDue, l.readsDue = writes, readsInARow
	}
	l.writesDue, l.readsDue = min(l.writesDue, writes), min(l.readsDue, reads) // some may have given up
	next := toWriteSmall
	switch {
	case reads > 0 && l.writesDue == 0:
		next, l.readsDue = toRead, max(l.readsDue-1, 0)
	case len(l.waiters[toWrite]) > 0:
		next = toWrite
		fallthrough
	default:
		l.writesDue = max(l.writesDue-1, 0)
	}
	l.waiters[next][0] <- nil
	l.waiters[next] = l.waiters[next][1:]
}

// busy reports whether any call has key's lock, or is waiting for it.
func (k *keyLocks) busy(key string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.locks[key] != nil
}

// lockToRead takes a key's lock, unless the reader has it, and returns what gives it back.
// Watches first queue by themselves, so that any number of them take one of its places.
func (db *DB) lockToRead(ctx context.Context, key string, how reading) (unlock func(), _ error) {
	if how.locked {
		return func() {}, nil
	} else if how.watched {
		if err := db.watchedKeys.lock(ctx, key, toRead); err != nil {
			return nil, err
		}
		defer db.watchedKeys.unlock(key)
	}
	if err := db.wideKeys.lock(ctx, key, toRead); err != nil {
		return nil, err
	}
	return func() { db.wideKeys.unlock(key) }, nil
}

// awaitedToRead reports whether a read is waiting for key's lock, which shows that its record has just been found dear.
func (k *keyLocks) awaitedToRead(key string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.locks[key] != nil && len(k.locks[key].waiters[toRead]) > 0
}

// dearToRead reports whether a read of a record by its key must have that key's lock.
// A crowded record that nobody is editing can grow no dearer, so its readers go side by side, and none is refused.
func (db *DB) dearToRead(key string, record store.Record) bool {
	if large(key, record) {
		return true
	} else if !crowded(record) {
		return false
	}
	heads, since := record.Cursor(), db.eng.Options().EditTime()-editedWithin.Milliseconds()
	for heads.Valid() && heads.Head().Time < since {
		heads.Next()
	}
	return heads.Valid()
}

// large reports whether a record takes so much memory or time to read that only the holder of its key's lock may.
func large(key string, record store.Record) bool {
	stored, _ := record.Size()
	return stored > heavyBytes || document.IsKey(key) && documentBytes(record) > SmallDocumentBytes
}

func crowded(record store.Record) bool {
	if whole, narrow := record.Narrow(); narrow && len(whole.Versions) <= crowdVersionsMin {
		return false
	}
	for heads, versions, bytes := record.Cursor(), 1, 0; heads.Valid(); heads.Next() {
		if bytes += versionBytes + heads.Length(); versions > crowdVersionsMin && bytes > crowdBytes {
			return true
		}
		versions++
	}
	return false
}
