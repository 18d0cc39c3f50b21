package kv

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

// A Moment reads documents exactly as they were at one position of the log. It must be closed.
// Nothing that it gives may be shown or saved before Sync.
type Moment struct {
	*store.Moment
	db       *DB
	frontier *causal.Frontier
	// shownFrontier says that some item's context speaks of edits to other keys.
	shownFrontier bool
}

// Moment returns the present one. Its items have contexts only if those are asked for.
func (db *DB) Moment(ctx context.Context, contexts bool) (*Moment, error) {
	if err := db.eng.Enter(); err != nil {
		return nil, err
	}
	m := &Moment{db: db}
	_, err := db.eng.View(ctx, func() (uint64, error) {
		if m.Moment != nil { // an install came between
			_ = m.Moment.Close()
		}
		if contexts {
			m.Moment, m.frontier = db.eng.Store().MomentAtFrontier()
			m.frontier = db.eng.Completed(m.frontier)
		} else {
			m.Moment = db.eng.Store().Moment()
		}
		return 0, nil
	})
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close lets go of the moment.
func (m *Moment) Close() {
	if m.Moment != nil {
		_ = m.Moment.Close()
	}
	m.db.eng.Leave()
}

// Merge calls use with the document in one of the moment's records.
func (m *Moment) Merge(ctx context.Context, key string, record store.Record, use func(*document.Document)) error {
	return m.db.Merge(ctx, key, record, use)
}

// Document is Read and Merge.
func (m *Moment) Document(ctx context.Context, key string, use func(*document.Document)) error {
	record, err := m.Read(key)
	if err != nil {
		return err
	}
	defer record.Close()
	return m.Merge(ctx, key, record, use)
}

// Item returns a merged document as a client reads it. Sync completes its context.
func (m *Moment) Item(key string, doc *document.Document) Item {
	item := Item{Key: key, Document: doc.View()}
	if m.frontier != nil {
		item.Context, m.shownFrontier = doc.Context(m.frontier), m.shownFrontier || doc.NeedsFrontier()
	}
	return item
}

// Session names the moment.
func (m *Moment) Session() engine.Session { return m.db.eng.SessionAt(m.Position) }

// Sync waits until no crash can take back what has been read, and completes the contexts of some items.
// The caller must know that the edits after position have changed none of it. The moment's own position is always safe.
func (m *Moment) Sync(ctx context.Context, position uint64, items []Item) (engine.Session, error) {
	if m.shownFrontier {
		position = m.Position
	}
	_, session, err := m.db.viewPage(ctx, func() (Page, uint64, error) {
		return Page{Items: items}, m.db.eng.Narrowed(position, document.Prefix, document.IsKey), nil
	})
	return session, err
}
