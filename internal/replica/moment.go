package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// A Moment reads documents exactly as they were at one position of the log. It must be closed.
// Nothing that it gives may be shown or saved before Sync.
type Moment struct {
	*store.Moment
	r        *Replica
	frontier *causal.Frontier
}

// Moment returns the present one. Its items have contexts only if those are asked for.
func (r *Replica) Moment(ctx context.Context, contexts bool) (*Moment, error) {
	if err := r.enter(); err != nil {
		return nil, err
	}
	m := &Moment{r: r}
	_, err := r.reader.view(ctx, func() (uint64, error) {
		if m.Moment != nil { // an install came between
			_ = m.Moment.Close()
		}
		if contexts {
			m.Moment, m.frontier = r.store.MomentAtFrontier()
			m.frontier = r.completed(m.frontier)
		} else {
			m.Moment = r.store.Moment()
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
	m.r.leave()
}

// Merge calls use with the document in one of the moment's records.
func (m *Moment) Merge(ctx context.Context, key string, record store.Record, use func(*document.Document)) error {
	return m.r.documents.merge(ctx, Op{Key: key}, record, use)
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
		item.Context = doc.Context(m.frontier)
	}
	return item
}

// Session names the moment.
func (m *Moment) Session() Session { return m.r.reader.sessionAt(m.Position) }

// Sync waits until no crash can take the moment back, and completes the contexts of some of its items.
func (m *Moment) Sync(ctx context.Context, items []Item) (Session, error) {
	_, session, err := m.r.viewPage(ctx, func() (Page, uint64, error) {
		return Page{Items: items}, m.r.reader.narrowed(m.Position, document.IsKey), nil
	})
	return session, err
}

// Decode returns the value in an envelope.
func (r *Replica) Decode(stored []byte) ([]byte, error) { return r.values.Decode(stored) }

// Explain turns an error of the store into one for a client.
func (r *Replica) Explain(err error) error { return r.explain(err) }
