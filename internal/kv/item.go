package kv

import (
	"context"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

const (
	// ItemBytesMax is where an item stops holding siblings, and leaves the rest on the disk.
	ItemBytesMax = 256 << 10
	// SiblingBytes is about what a sibling takes in memory, apart from its value.
	SiblingBytes = 160
	// ContextVersionsMax bounds the values that one read covers.
	ContextVersionsMax = causal.DropsMax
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

	// shown has the versions that a plain value's context covers, perhaps without their values.
	shown causal.Record
	// leftOut has the rest, and frontier is that of the record's moment.
	leftOut  causal.Reading
	frontier *causal.Frontier
	// surveyed says that all the patches of a partial document have been searched for a conflict, and conflicted that one was found.
	surveyed, conflicted bool
}

// Values counts the siblings that the item's context covers.
func (i Item) Values() int { return len(i.shown.Siblings()) }

// Exists reports whether the key has a value, or a document.
func (i Item) Exists() bool { return len(i.Siblings) > 0 || i.Document.JSON != nil }

// Conflicted reports whether the key has several values, or a field of its document has.
func (i Item) Conflicted() bool {
	if i.surveyed {
		return i.conflicted
	}
	return len(i.Siblings) > 1 || i.Rest != nil || len(i.Document.Conflicts) > 0
}

// survey makes Conflicted exact for the item of a partial document, whose view may lack the conflict.
func (i *Item) survey(doc *document.Document) {
	if doc.Partial() {
		i.surveyed, i.conflicted = true, doc.Conflicted()
	}
}

// A Rest is the siblings that an item has no room for.
type Rest struct {
	key    string
	record store.Record
	cursor store.Cursor
	stored bool // as in a Query
	db     *DB
	// doubles are the copies that it passes over, since two salvages have made them of one write.
	doubles []causal.Version
}

// All yields the siblings, and then an error if it could not read them all. It holds
// one of the Rest at a time, and can go through them only once.
func (i Item) All() iter.Seq2[causal.Version, error] {
	siblings, rest := i.Siblings, i.Rest // or the whole item would be copied to the heap
	return func(yield func(causal.Version, error) bool) {
		for _, v := range siblings {
			if !yield(v, nil) {
				return
			}
		}
		for rest != nil && rest.more() {
			if v, err := rest.next(); err != nil {
				yield(v, rest.db.eng.Explain(err))
				return
			} else if !yield(v, nil) {
				return
			}
		}
	}
}

// First returns the item with the context of only its first n siblings.
func (i Item) First(n int) Item { return i.showing(0, n) }

// Only returns the item with the context of only its nth sibling, counted from zero.
func (i Item) Only(n int) Item { return i.showing(min(n, i.Values()), n+1) }

// showing returns the item with the context of only its siblings from first up to end.
func (i Item) showing(first, end int) Item {
	var reading causal.Reading
	values := 0
	for v := range i.shown.All() {
		if v.Tombstone {
			reading.Show(v)
		} else if values++; values > first && values <= end {
			reading.Show(v)
		} else {
			reading.LeaveOut(v)
			i.Partial = true
		}
	}
	if i.frontier != nil {
		reading.LeaveOutRest(i.leftOut)
		issued := i.Context
		i.Context = reading.Context(&i.shown.Header, i.frontier)
		i.Context.Mark, i.Context.Epoch, i.Context.Witnesses = issued.Mark, issued.Epoch, issued.Witnesses
		if len(issued.Branches) == 0 { // it has yet to be issued
			issued.Branches = i.Context.Branches
		}
		i.Context.Provenance = issued.Provenance
		if i.Partial {
			i.Context = i.Context.Showing(i.shown.Siblings()[first:min(end, values)])
		}
	}
	if i.frontier == detachedFrontier {
		i.Context = exactContext(i.Context, i.shown)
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
func (i Item) Memory() int { return i.held() + i.buffer() }

// buffer returns the memory that an item needs only while it is being sent: one value of its Rest, as stored and decoded.
func (i Item) buffer() int {
	if i.Rest == nil {
		return 0
	}
	return 2 * envelope.BytesMax
}

// held is Memory, less the buffer.
func (i Item) held() int {
	size := len(i.Key) + i.Document.Size() + i.Context.Memory() + SiblingBytes*max(len(i.Siblings), len(i.shown.Versions))/2
	for _, v := range i.Siblings {
		size += len(v.Value)
	}
	if i.Rest != nil {
		_, held := i.Rest.record.Size()
		size += int(held)
	}
	return size
}

// more reports whether next has a sibling or an error to give.
func (s *Rest) more() bool {
	for s.cursor.Valid() && (s.cursor.Head().Tombstone || s.atDouble()) {
		s.cursor.Next()
	}
	return s.cursor.Valid() || s.cursor.Err() != nil
}

func (s *Rest) atDouble() bool {
	return slices.ContainsFunc(s.doubles, func(v causal.Version) bool { return v.Dot == s.cursor.Head().Dot })
}

func (s *Rest) next() (v causal.Version, err error) {
	if s.cursor.Valid() {
		v, _ = s.cursor.Take(true)
	}
	if err = s.cursor.Err(); err == nil && s.stored {
		v.Value, err = s.db.values.Comparable(s.key, v)
	} else if err == nil {
		v.Value, err = s.db.values.Of(s.key, v)
	}
	return v, err
}

// A reading says what an item is wanted for.
type reading struct {
	siblingsMin int              // a record that has fewer may come without them
	stored      bool             // as in a Query
	frontier    *causal.Frontier // as frontierFor gives it, unless no context is wanted
	at          *engine.Moment   // before the record was read, if a write may follow
	watched     bool             // by a watch, whose number the API bounds
	locked      bool             // its reader has the key's lock
}

// readHeads notes the versions that the item's context covers, and those that it leaves out. Tombstones
// crowd out no value: past the first page, only the last of each run of one origin's is kept.
func (i *Item) readHeads(record store.Record) error {
	heads := record.Cursor()
	if i.shown = heads.Page(store.Limit{Versions: ContextVersionsMax}); !heads.Valid() {
		return heads.Err()
	}
	shown, values := slices.Clone(i.shown.Versions), i.Values()
	for v := range heads.All() {
		head := causal.Version{Dot: v.Dot, Time: v.Time, Tombstone: v.Tombstone}
		switch last := &shown[len(shown)-1]; {
		case v.Tombstone && last.Tombstone && last.Dot.Origin == v.Dot.Origin:
			*last = head
		case v.Tombstone:
			shown = append(shown, head)
		case values < ContextVersionsMax:
			head.Author = slices.Clone(v.Author)
			shown, values = append(shown, head), values+1
		default:
			i.leftOut.LeaveOut(v)
			i.Partial = true
		}
	}
	i.shown.Versions = shown
	return heads.Err()
}

// item makes an item of a record, which it takes over.
func (db *DB) item(ctx context.Context, key string, record store.Record, how reading) (item Item, err error) {
	defer func() {
		if item.Rest == nil {
			record.Close()
		}
	}()
	if err := db.eng.Damage().CheckRemakings(record); err != nil {
		return Item{}, err
	} else if document.IsKey(key) {
		return db.documents.item(ctx, key, record, how)
	}
	stored, _ := record.Size()
	if stored > heavyBytes {
		unlock, err := db.lockToRead(ctx, key, how)
		if err != nil {
			return Item{}, err
		}
		defer unlock()
	}
	item = Item{Key: key, frontier: how.frontier}
	if err := item.readHeads(record); err != nil {
		return Item{}, err
	}
	doubles := causal.Doubles(item.shown.Versions)
	if len(doubles) > 0 {
		item.shown = item.shown.WithoutDoubles()
	}
	if !item.Partial && how.frontier != nil {
		item.shown = item.shown.Settle(how.frontier.Stable) // the store leaves a wide record's tombstones to its compaction
	}
	item = item.First(ContextVersionsMax)
	siblings := item.Values()
	if siblings < how.siblingsMin && !item.Partial {
		return item, nil
	}
	rest, size := Rest{key, record, record.Cursor(), how.stored, db, doubles}, 0
	for item.Siblings = make([]causal.Version, 0, min(siblings, ItemBytesMax/SiblingBytes)); size < ItemBytesMax && rest.more(); {
		v, err := rest.next()
		if err != nil {
			return Item{}, err
		}
		item.Siblings, size = append(item.Siblings, v), size+SiblingBytes+len(v.Value)
	}
	if rest.more() {
		item.Rest = new(rest)
	} else if stored > 0 && size < wide.NarrowBytesMax/2 { // a wide one has been resolved
		db.eng.Garbage().CollapseSoon(key)
	}
	return item, nil
}
