package replica

import (
	"context"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

const (
	// collapseAncestors is how many ancestors a stable value may keep unnoticed.
	collapseAncestors = 2
	// itemBytesMax is where an item stops holding siblings, and leaves the rest on the disk.
	itemBytesMax = 256 << 10
	// siblingBytes is about what a sibling takes in memory, apart from its value.
	siblingBytes = 160
	// ContextVersionsMax keeps a context within some 200 kB, so that it fits in a header.
	ContextVersionsMax = 8192
	// Reading a record that is folded from over heavyBytes may take milliseconds.
	heavyBytes = 2 << 20
)

// An Item is a key's values or its document at one moment, and the context that has seen them.
type Item struct {
	Key string
	// Siblings are all of them, unless there is a Rest. Then the item must be closed.
	Siblings []causal.Version
	Rest     *Rest
	Document document.View
	Context  causal.Context
	// Partial says that the context names only the first siblings, so a write with it leaves the others (R19).
	Partial bool
}

// Exists reports whether the key has a value, or a document.
func (i Item) Exists() bool { return len(i.Siblings) > 0 || i.Document.JSON != nil }

// Conflicted reports whether the key has several values, or a field of its document has.
func (i Item) Conflicted() bool {
	return len(i.Siblings) > 1 || i.Rest != nil || len(i.Document.Conflicts) > 0
}

// A Rest is the siblings that an item has no room for.
type Rest struct {
	key    string
	record store.Record
	cursor store.Cursor
	stored bool // as in a Query
	r      *Replica
}

// All yields the siblings, and then an error if it could not read them all. It holds
// one of the Rest at a time, and can go through them only once.
func (i Item) All() iter.Seq2[causal.Version, error] {
	return func(yield func(causal.Version, error) bool) {
		for _, v := range i.Siblings {
			if !yield(v, nil) {
				return
			}
		}
		for i.Rest != nil && i.Rest.more() {
			if v, err := i.Rest.next(); err != nil {
				yield(v, i.Rest.r.explain(err))
				return
			} else if !yield(v, nil) {
				return
			}
		}
	}
}

// First returns the item with the context of only its first n siblings.
func (i Item) First(n int) Item {
	for at, seen := range i.Context {
		if !seen.Tombstone && n == 0 {
			i.Context, i.Partial = i.Context[:at], true
			break
		} else if !seen.Tombstone {
			n--
		}
	}
	return i
}

// Whole closes the item, and returns it with all its siblings in memory. It is for keys that are known to be small.
func (i Item) Whole() (Item, error) {
	defer i.Close()
	whole := i
	whole.Siblings, whole.Rest = nil, nil
	for v, err := range i.All() {
		if err != nil {
			return Item{}, err
		}
		whole.Siblings = append(whole.Siblings, v)
	}
	return whole, nil
}

// Close lets go of the Rest, if there is one.
func (i Item) Close() {
	if i.Rest != nil {
		i.Rest.record.Close()
	}
}

// Memory estimates what an item holds until it has been sent.
func (i Item) Memory() int {
	size := len(i.Key) + i.Document.Size() + i.Context.Memory() + siblingBytes*len(i.Siblings)/2
	for _, v := range i.Siblings {
		size += len(v.Value)
	}
	if i.Rest != nil {
		_, held := i.Rest.record.Size()
		size += int(held) + 2*envelope.BytesMax // a value, as stored and decoded
	}
	return size
}

// more reports whether next has a sibling or an error to give.
func (s *Rest) more() bool {
	for s.cursor.Valid() && s.cursor.Head().Tombstone {
		s.cursor.Next()
	}
	return s.cursor.Valid() || s.cursor.Err() != nil
}

func (s *Rest) next() (v causal.Version, err error) {
	if s.cursor.Valid() {
		v, _ = s.cursor.Take(true)
	}
	if err = s.cursor.Err(); err == nil && s.stored {
		v.Value, err = s.r.values.stored(s.key, v)
	} else if err == nil {
		v.Value, err = s.r.values.of(s.key, v)
	}
	return v, err
}

// A reading says what an item is wanted for.
type reading struct {
	siblingsMin int     // a record that has fewer may come without them
	stored      bool    // as in a Query
	at          *moment // before the record was read, if a write may follow
}

// item makes an item of a record, which it takes over.
func (rd *reader) item(ctx context.Context, key string, record store.Record, how reading) (item Item, err error) {
	r := rd.r
	defer func() {
		if item.Rest == nil {
			record.Close()
		}
	}()
	stable := r.Watermark()
	if whole, _ := record.Narrow(); slices.ContainsFunc(whole.Versions, func(v causal.Version) bool { return len(v.Ancestors) > collapseAncestors && stable.Covers(v.Dot) }) {
		r.trimmer.collapseSoon(key)
	}
	if document.IsKey(key) {
		return r.documents.item(ctx, key, record, stable, how)
	}
	stored, _ := record.Size()
	if stored > heavyBytes {
		if err := r.wideKeys.lock(ctx, key); err != nil {
			return Item{}, err
		}
		defer r.wideKeys.unlock(key)
	}
	heads := record.Cursor()
	seen := heads.Page(store.Limit{Versions: ContextVersionsMax})
	if err := heads.Err(); err != nil {
		return Item{}, err
	}
	item = Item{Key: key, Context: seen.Context(stable), Partial: heads.Valid()}
	siblings := len(seen.Siblings())
	if siblings < how.siblingsMin && !item.Partial {
		return item, nil
	}
	rest, size := Rest{key, record, record.Cursor(), how.stored, r}, 0
	for item.Siblings = make([]causal.Version, 0, min(siblings, itemBytesMax/siblingBytes)); size < itemBytesMax && rest.more(); {
		v, err := rest.next()
		if err != nil {
			return Item{}, err
		}
		item.Siblings, size = append(item.Siblings, v), size+siblingBytes+len(v.Value)
	}
	if rest.more() {
		item.Rest = new(rest)
	} else if stored > 0 && size < wide.NarrowBytesMax/2 { // a wide one has been resolved
		r.trimmer.collapseSoon(key)
	}
	return item, nil
}
