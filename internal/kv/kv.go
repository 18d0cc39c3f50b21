// Package kv answers clients: it turns records into items, and requests into batches for the engine.
//
// A read takes no lock, and waits until what it shows is durable. A write reads and encodes all that it can
// beforehand, and inside [engine.Engine.Write] only checks that this still holds.
package kv

import (
	"context"
	"errors"
	"hash/maphash"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/system/membership"
)

// What a client can be told, beside the engine's errors.
var (
	ErrTooManySiblings     = errors.New("the key has too many siblings, or too many bytes of them, to add more")
	ErrIdempotencyMismatch = errors.New("the idempotency key was used for a different request")
)

// turnsMax bounds the requests that hold something whose size is known only once it has been read.
// It is enough to keep a core busy while the disk is read.
const turnsMax = 4

// A DB is a replica as its clients see it. It is safe for concurrent use.
type DB struct {
	eng             *engine.Engine
	values          *dictionary.Values
	members         *membership.Membership
	self            causal.MemberID
	siblingsMax     int
	siblingBytesMax int64

	seed         maphash.Seed // of the tables that hash keys
	documents    documents
	wideKeys     *keyLocks
	watchedKeys  *keyLocks
	shapes       shapeCache
	retryLookups *semaphore.Weighted
	annotator    atomic.Pointer[Annotator]
}

// New returns a DB that lets its clients give a key, or a field, up to siblingsMax values.
func New(eng *engine.Engine, values *dictionary.Values, members *membership.Membership, siblingsMax int) *DB {
	db := &DB{
		eng: eng, values: values, members: members,
		self: eng.Options().Member, siblingsMax: siblingsMax, siblingBytesMax: SiblingBytesMax(eng.Options().Memory),
		watchedKeys: newKeyLocks(math.MaxInt32 * waiterMemoryShare),
		seed:        maphash.MakeSeed(), wideKeys: newKeyLocks(eng.Options().Memory), retryLookups: semaphore.NewWeighted(turnsMax),
	}
	db.shapes.db = db
	db.documents = documents{db: db, large: semaphore.NewWeighted(1), small: semaphore.NewWeighted(turnsMax), read: &mergedDocuments{db: db}}
	db.documents.inventories = newInventories(eng.Options().Memory)
	return db
}

// Pace returns that of a part of a call which may prove long.
func (db *DB) Pace() budget.Pace { return db.eng.Options().Budget.Scheduler().Long() }

// Decode returns the value in an envelope. It may share the envelope's memory.
func (db *DB) Decode(stored []byte) ([]byte, error) { return db.values.Decode(stored) }

// Merge calls use with the document in a key's record. The document lasts only until use returns.
func (db *DB) Merge(ctx context.Context, key string, record store.Record, use func(*document.Document)) error {
	if err := db.eng.Damage().CheckRemakings(record); err != nil {
		return err
	}
	scratch := document.NewScratch()
	defer scratch.Release()
	return db.documents.mergeIn(ctx, scratch, Op{Key: key}, record, use)
}

// Issue completes the context of an item that was read in a session.
func (db *DB) Issue(item *Item, session engine.Session) {
	item.Context.Mark, item.Context.Epoch = session.Mark, db.members.Roster().Epoch()
	item.Context.Witnesses, item.Context.Provenance = db.eng.Witnesses(), db.eng.Provenance(&item.Context, nil)
}
