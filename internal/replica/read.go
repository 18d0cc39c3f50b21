package replica

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// ancestorsTidy is how many ancestors a stable value may keep unnoticed.
const ancestorsTidy = 2

// A Session is a moment in one replica's history. The zero Session is none.
type Session struct {
	Origin   causal.Origin
	Position uint64
	// Began orders a member's runs, even those that were lost with a disk.
	Began uint64
}

// session returns a moment no earlier than anything shown so far.
func (r *Replica) session() Session { return Session{r.run, r.log.Synced(), r.opts.Began} }

// Holds reports whether this disk has been through the moment s. A crash loses
// no such moment, since only synced positions are given out.
func (r *Replica) Holds(s Session) (bool, error) {
	if s.Origin == r.run {
		return s.Position <= r.log.Synced(), nil
	}
	if err := r.enter(); err != nil {
		return false, err
	}
	defer r.leave()
	end, ran, err := r.store.RunEnd(s.Origin)
	if err != nil {
		return false, r.explain(err)
	}
	return ran && s.Position <= end, nil
}

// An Item is a key's values or its document, and the context that has seen them.
type Item struct {
	Key      string
	Siblings []causal.Version
	Document document.View
	Context  causal.Context
}

// Exists reports whether the key has a value, or a document.
func (i Item) Exists() bool { return len(i.Siblings) > 0 || i.Document.JSON != nil }

// Conflicted reports whether the key has several values, or a field of its document has.
func (i Item) Conflicted() bool { return len(i.Siblings) > 1 || len(i.Document.Conflicts) > 0 }

func (r *Replica) item(key string, record causal.Record) (Item, error) {
	stable := r.Watermark()
	if slices.ContainsFunc(record.Versions, func(v causal.Version) bool { return len(v.Ancestors) > ancestorsTidy && stable.Covers(v.Dot) }) {
		r.trimmer.tidySoon(key)
	}
	if document.IsKey(key) {
		return r.documents.item(key, record, stable)
	}
	siblings, err := r.values.decode(record.Siblings())
	return Item{Key: key, Siblings: siblings, Context: record.Context(stable)}, err
}

func (i Item) size() int {
	size := len(i.Key) + 32*len(i.Context) + i.Document.Size()
	for _, v := range i.Siblings {
		size += len(v.Value)
	}
	return size
}

// view calls read outside any landing, then waits until the log position that
// it returns is durable (R5).
func (r *Replica) view(ctx context.Context, read func() (uint64, error)) (Session, error) {
	if err := r.enter(); err != nil {
		return Session{}, err
	}
	defer r.leave()
	for {
		landings := r.landings.Load()
		if landings%2 == 1 {
			err := r.progressed.Until(ctx, func() (bool, error) { return r.landings.Load() != landings, r.ctx.Err() })
			if err != nil {
				return Session{}, r.explain(err)
			}
			continue
		}
		position, err := read()
		if err == nil && position > r.log.Synced() {
			err = r.log.Sync(ctx, position)
		}
		if err != nil {
			return Session{}, r.explain(err)
		}
		if r.landings.Load() == landings {
			return r.session(), nil
		}
	}
}

// Get returns every value of key that has not been overwritten.
func (r *Replica) Get(ctx context.Context, key string) (item Item, session Session, err error) {
	session, err = r.view(ctx, func() (position uint64, err error) {
		item, position, err = r.readItem(key)
		return position, err
	})
	if err != nil {
		return Item{}, Session{}, err
	}
	return item, session, nil
}

// readItem returns a key, and how far the log must be synced to show it.
func (r *Replica) readItem(key string) (item Item, position uint64, err error) {
	record, err := r.readAndRemember(key)
	if err != nil {
		return Item{}, 0, err
	}
	item, err = r.item(key, record)
	return item, r.slot(key).Load(), err
}
