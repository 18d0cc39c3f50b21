package kv

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// Pinned has some keys' records as they were at one moment. It is for a watch whose disk is slow: the reads overlap,
// and however long they take, no edit that comes meanwhile must be synced to show them.
// It is for use inside engine.View.
type Pinned struct {
	db       *DB
	records  map[string]store.Record
	frontier *causal.Frontier // nil if no contexts are wanted
	head     uint64           // of the log, at that moment
}

// Pin reads some keys, which are distinct. Each read may take a thread.
func (db *DB) Pin(keys []string, withContexts bool) *Pinned {
	now, frontier := db.eng.Store().MomentAtFrontier()
	defer now.Close()
	p := &Pinned{db: db, records: make(map[string]store.Record, len(keys)), head: db.eng.Log().Head()}
	if withContexts {
		p.frontier = db.eng.Completed(frontier)
	}
	records, errs := make([]store.Record, len(keys)), make([]error, len(keys))
	signal.Overlap(len(keys), func(i int) { records[i], errs[i] = now.Read(keys[i]) })
	for i, key := range keys {
		if _, narrow := records[i].Narrow(); errs[i] == nil && narrow && !db.dearToRead(key, records[i]) {
			p.records[key] = records[i]
		} else {
			records[i].Close()
		}
	}
	return p
}

// ReadWatched is DB.ReadWatched. It leaves to that the keys which are not pinned, are large, or could not be read.
func (p *Pinned) ReadWatched(ctx context.Context, key string) (item Item, position uint64, err error) {
	record, found := p.records[key]
	if !found {
		return p.db.ReadWatched(ctx, key, p.frontier != nil)
	} else if whole, _ := record.Narrow(); p.frontier != nil && whole.NeedsFrontier() {
		position = p.head
	}
	position = min(p.db.eng.SyncedToShow(key, position), p.head)
	item, err = p.db.item(ctx, key, record, reading{frontier: p.frontier, watched: true})
	return item, position, err
}
