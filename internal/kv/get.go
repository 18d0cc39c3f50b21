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
	at := db.eng.Moment()
	record, err := db.shapes.readAndRemember(key, at)
	if err != nil {
		return Item{}, 0, err
	}
	var frontier *causal.Frontier
	if withContext {
		if record, frontier, position, err = db.eng.FrontierFor(key, record, at); err != nil {
			return Item{}, 0, err
		}
	}
	position = db.eng.Narrowed(max(position, db.eng.EditedAt(key)), func(edited string) bool { return edited == key })
	how.at, how.frontier = &at, frontier
	item, err = db.item(ctx, key, record, how)
	return item, position, err
}
