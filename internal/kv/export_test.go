package kv

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// These are for the tests that run whole replicas, which cannot be inside this package.

const (
	AheadBytesMin   = aheadBytesMin
	SiblingBytesMin = siblingBytesMin
	WaitersMin      = waitersMin
	TurnsMax        = turnsMax
	LongKey         = longKey
)

func (db *DB) RetryLookups() *semaphore.Weighted { return db.retryLookups }
func (db *DB) LargeMerges() *semaphore.Weighted  { return db.documents.large }
func (db *DB) LockKey(ctx context.Context, key string) error {
	return db.wideKeys.lock(ctx, key, toWrite)
}
func (db *DB) UnlockKey(key string) { db.wideKeys.unlock(key) }

func (db *DB) ForgetShapes() {
	for i := range db.shapes.reads {
		db.shapes.reads[i].Store(nil)
	}
}

// Reread reads every key from a pinned moment.
func (db *DB) Reread(ctx context.Context, keys []string) (Page, error) {
	m := manyReader{db: db, keys: keys, page: Page{Items: make([]Item, len(keys))}}
	err := m.rereadTouched(ctx, func(string) bool { return true })
	return m.page, err
}

// CheckPreconditions returns what confirms them.
func (db *DB) CheckPreconditions(ctx context.Context, req Request) (func() error, error) {
	_, met, err := db.checkPreconditions(ctx, new(db.Pace()), req)
	return func() error { return met.confirm(db.eng) }, err
}

func (db *DB) DraftAhead(ctx context.Context, ops []Op) error {
	return db.draftAhead(ctx, new(db.Pace()), ops, make([]shape, len(ops)))
}

var ErrRecordChanged, ErrLongDraft = errRecordChanged, errLongDraft
