package kv

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
)

// Get returns every value of key that has not been overwritten.
func (db *DB) Get(ctx context.Context, key string) (item Item, session engine.Session, err error) {
	session, err = db.eng.View(ctx, func() (position uint64, err error) {
		item.Close()
		item, position, err = db.ReadItem(ctx, key, true)
		return position, err
	})
	if err != nil {
		item.Close()
		return Item{}, engine.Session{}, err
	}
	db.Issue(&item, session)
	return item, session, nil
}

// ReadItem returns a key, and how far the log must be synced to show it. It is for use inside engine.View.
func (db *DB) ReadItem(ctx context.Context, key string, withContext bool) (item Item, position uint64, err error) {
	return db.readItem(ctx, key, withContext, reading{})
}

// ReadWatched is ReadItem for a watch, which waits for a large record without keeping other calls from it.
func (db *DB) ReadWatched(ctx context.Context, key string, withContext bool) (item Item, position uint64, err error) {
	return db.readItem(ctx, key, withContext, reading{watched: true})
}

func (db *DB) readItem(ctx context.Context, key string, withContext bool, how reading) (item Item, position uint64, err error) {
	if !how.locked && db.wideKeys.awaitedToRead(key) { // so that a call which is refused has cost little
		return db.readDear(ctx, key, withContext, how)
	}
	at := db.eng.Moment()
	record, err := db.shapes.readAndRemember(key, at)
	if err != nil {
		return Item{}, 0, err
	} else if !how.locked && db.dearToRead(key, record) {
		record.Close()
		return db.readDear(ctx, key, withContext, how)
	}
	var frontier *causal.Frontier
	if withContext {
		if record, frontier, position, err = db.eng.FrontierFor(key, record, at); err != nil {
			return Item{}, 0, err
		}
	}
	position = db.eng.SyncedToShow(key, position)
	how.at, how.frontier = &at, frontier
	item, err = db.item(ctx, key, record, how)
	return item, position, err
}

// readDear reads a record once it has its key's lock, so that it shows the writes which went before it.
// It keeps the lock until the core's next turn, so the key's other callers wait while other keys' are served.
func (db *DB) readDear(ctx context.Context, key string, withContext bool, how reading) (Item, uint64, error) {
	unlock, err := db.lockToRead(ctx, key, how)
	if err != nil {
		return Item{}, 0, err
	}
	defer unlock()
	pace := db.Pace()
	defer pace.Yield()
	how.locked = true
	return db.readItem(ctx, key, withContext, how)
}
