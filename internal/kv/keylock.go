package kv

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/engine"
)

// waiterMemoryShare lets 64 calls wait for one key at 1 GiB, which is a
// quarter of the reads that the API admits. So one key cannot take every place there.
const waiterMemoryShare, waitersMin = 16 << 20, 8

// keyLocks make the calls that go through one wide record do so one at a time. That is slow
// work, which is done without the replica's write lock, and so holds up no other key (R19).
// Whoever has the write lock must not wait for one of these.
type keyLocks struct {
	waitersMax int

	mu    sync.Mutex
	locks map[string]*keyLock
}

type keyLock struct {
	held  *semaphore.Weighted
	users int
}

func newKeyLocks(memory int64) *keyLocks {
	return &keyLocks{waitersMax: int(max(memory/waiterMemoryShare, waitersMin)), locks: map[string]*keyLock{}}
}

// lock must be followed by unlock, unless it fails. Several are taken in the order of their keys.
func (k *keyLocks) lock(ctx context.Context, key string) error {
	k.mu.Lock()
	l := k.locks[key]
	if l == nil {
		l = &keyLock{held: semaphore.NewWeighted(1)}
		k.locks[key] = l
	}
	if l.users > k.waitersMax {
		k.mu.Unlock()
		return fmt.Errorf("%w: too many calls are waiting for one large record", engine.ErrOverloaded)
	}
	l.users++
	k.mu.Unlock()
	err := l.held.Acquire(ctx, 1)
	if err != nil {
		k.leave(key)
	}
	return err
}

// lockToRead takes a key's lock. Watches first queue by themselves, so that any number of them take one of its places.
func (db *DB) lockToRead(ctx context.Context, key string, how reading) error {
	if how.watched {
		if err := db.watchedKeys.lock(ctx, key); err != nil {
			return err
		}
		defer db.watchedKeys.unlock(key)
	}
	return db.wideKeys.lock(ctx, key)
}

// busy reports whether any call has key's lock, or is waiting for it.
func (k *keyLocks) busy(key string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.locks[key] != nil
}

func (k *keyLocks) unlock(key string) { k.leave(key).held.Release(1) }

func (k *keyLocks) leave(key string) *keyLock {
	k.mu.Lock()
	defer k.mu.Unlock()
	l := k.locks[key]
	if l.users--; l.users == 0 {
		delete(k.locks, key)
	}
	return l
}
