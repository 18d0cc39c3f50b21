package kv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

// These bound the memory and the time of one page.
const pageBytesMax, PageRecordsMax = 4 << 20, 50_000

// sampleItems are enough to say how many will fit on their page.
const sampleItems = 256

// FirstKey returns the least that a client's key with a prefix can be. Those of
// the roster, documents, files and seals start with a control character, and those of values do not.
func FirstKey(prefix string) string {
	if document.IsKey(prefix) || fileref.IsKey(prefix) || seal.IsKey(prefix) {
		return prefix
	}
	return max(prefix, " ")
}

// ClientKey returns a stored key as clients know it, whether it is a value's, a document's, a file's or a seal's.
func ClientKey(stored string) string {
	if document.IsKey(stored) || fileref.IsKey(stored) || seal.IsKey(stored) {
		return stored[len(document.Prefix):]
	}
	return stored
}

// A Query chooses the keys of a scan. They are documents or files if Prefix is such a key, or else values.
type Query struct {
	Prefix, After string
	Until         string // the last key that may be chosen; empty for no bound
	Limit         int
	ConflictsOnly bool // which takes in amended documents
	// Required, unless it is nil, names the fields that a key's document must have. ConflictsOnly then also chooses
	// the documents that lack one.
	Required func(key string) []string
	// Within, unless it is nil, is the only part of Prefix that is wanted. No page names a key outside it, even as its Next.
	Within keyset.Set
	// Reverse goes from the greatest key to the least. After and Until follow that order.
	Reverse bool
	// KeysOnly leaves each item nothing but its key.
	KeysOnly bool
	// NoContexts leaves each item's context empty, which saves most while records have floors.
	NoContexts bool
	// Stored asks for values as dictionary.Values.Comparable gives them, and for no contexts.
	// Documents are merged all the same, since each replica rewrites their patches when it likes.
	Stored bool
}

// SourcesMin returns the fewest values and running sums that a key's record must have to be chosen, unless it is sealed.
func (q Query) SourcesMin(key string) int {
	if !q.ConflictsOnly || q.Required != nil && len(q.Required(key)) > 0 {
		return 1
	}
	return 2
}

// Chooses reports whether an item, whose key is in range, belongs on a page.
func (q Query) Chooses(item *Item) bool {
	if !q.ConflictsOnly || item.Conflicted() || seal.Amended(item.Document) {
		return item.Exists()
	}
	return q.Required != nil && len(item.Document.Missing(q.Required(item.Key))) > 0
}

// A Shortlist is the only keys that a scan need visit, in the scan's order.
type Shortlist struct {
	Keys    []string
	Through string // is set if there are more beyond it
}

// Keys returns the range that a query chooses from. No key holds the byte 0xff.
func (q Query) Keys() store.Range {
	keys := store.Range{From: FirstKey(q.Prefix), To: q.Prefix + "\xff"}
	if q.Reverse {
		keys.From = max(keys.From, q.Until)
		if q.After != "" {
			keys.To = min(keys.To, q.After)
		}
		return keys
	}
	keys.From = max(keys.From, q.After+"\x00")
	if q.Until != "" {
		keys.To = min(keys.To, q.Until+"\x00")
	}
	return keys
}

// Parts returns the ranges of Keys that are Within, in the scan's order. None is empty.
func (q Query) Parts() (parts []store.Range) {
	for _, q.Prefix = range q.Within.InOrder(q.Prefix, q.Reverse) {
		if keys := q.Keys(); keys.From < keys.To {
			parts = append(parts, keys)
		}
	}
	return parts
}

// A Page is part of a scan, or the items of a GetMany. Next is the After of the next page, or empty at the end.
type Page struct {
	Items []Item
	Next  string
}

// Close closes the items.
func (p Page) Close() {
	for i := range p.Items {
		p.Items[i].Close()
	}
}

// spareItems has the room of pages that have been recycled, which is most of what a scan would allocate.
var spareItems sync.Pool // of *[]Item

// Recycle closes a page whose items will never be looked at again.
func (p Page) Recycle() {
	if p.Close(); cap(p.Items) > 2*sampleItems {
		clear(p.Items)
		spareItems.Put(new(p.Items[:0]))
	}
}

// Memory estimates what the items hold until they have been sent.
func (p Page) Memory() (bytes int) {
	buffer := 0 // they are sent one at a time
	for _, item := range p.Items {
		bytes, buffer = bytes+item.held(), max(buffer, item.buffer())
	}
	return bytes + buffer
}

// Scan returns keys that have a value, in order, as they were at one moment.
func (db *DB) Scan(ctx context.Context, q Query) (Page, engine.Session, error) {
	return db.ScanAmong(ctx, q, nil)
}

// A Shortlister returns the only keys of a range that a scan need visit, or nil for all.
type Shortlister func(keys store.Range, reverse bool) (*Shortlist, error)

// ScanAmong is Scan with the help of an index. The keys of a shortlist are each read at their own moment.
func (db *DB) ScanAmong(ctx context.Context, q Query, among Shortlister) (Page, engine.Session, error) {
	return db.viewPage(ctx, func() (Page, uint64, error) { return db.scan(ctx, q, among) })
}

// viewPage is view for a page. It closes any that it does not return.
func (db *DB) viewPage(ctx context.Context, read func() (Page, uint64, error)) (page Page, session engine.Session, err error) {
	session, err = db.eng.View(ctx, func() (position uint64, err error) {
		page.Close()
		page, position, err = read()
		return position, err
	})
	if err != nil {
		page.Close()
		return Page{}, engine.Session{}, err
	}
	for i := range page.Items {
		db.Issue(&page.Items[i], session)
	}
	return page, session, err
}

func (db *DB) scan(ctx context.Context, q Query, among Shortlister) (_ Page, position uint64, err error) {
	q.NoContexts = q.NoContexts || q.KeysOnly || q.Stored
	p := pageMaker{db: db, q: q, pace: db.Pace(), copies: storedItems{values: db.values}}
	parts := q.Parts()
	if len(parts) == 0 {
		return Page{}, 0, nil
	}
	p.moment, p.momentFrontier = db.eng.Store().MomentAtFrontier()
	defer p.moment.Close()
	p.momentFrontier = db.eng.Completed(p.momentFrontier)
	for i := 0; i < len(parts) && err == nil && p.page.Next == ""; i++ {
		position, err = p.fill(ctx, parts[i], among)
	}
	if _, met := store.HoleMet(err); p.last != "" && (met || errors.Is(err, engine.ErrDamaged) || errors.As(err, new(dictionary.Undecodable))) {
		p.page.Next, err = p.last, nil // the next page meets it, unless it has been repaired by then
	}
	q.Until = cmp.Or(p.page.Next, q.Until) // only edits of the keys that the page has been through need be durable
	return p.page, db.eng.Narrowed(position, q.Prefix, q.Keys().Holds), err
}

// A pageMaker makes one page.
type pageMaker struct {
	db     *DB
	q      Query
	pace   budget.Pace
	page   Page
	copies storedItems
	// frontier fits the record in hand, unless no contexts are wanted.
	frontier *causal.Frontier
	// moment is that in which all the page's ranges are walked.
	moment         *store.Moment
	momentFrontier *causal.Frontier

	last          string // the last key that it has been through
	bytes, passed int
}

// fill adds the records of a range. It returns how far the log must be synced to show the page.
func (p *pageMaker) fill(ctx context.Context, keys store.Range, among Shortlister) (position uint64, err error) {
	var listed *Shortlist
	if among != nil {
		if listed, err = among(keys, p.q.Reverse); err != nil {
			return p.db.eng.Log().Head(), err
		}
	}
	if listed != nil {
		position, err = p.lookUp(ctx, listed)
	} else {
		position, err = p.walk(ctx, keys)
	}
	if hole, met := store.HoleMet(err); met && hole.From >= keys.To {
		err = nil // it lies beyond the range
	}
	return position, err
}

// walk goes through the records of a range. It returns how far the log must be synced to show them.
func (p *pageMaker) walk(ctx context.Context, keys store.Range) (position uint64, err error) {
	if !p.q.NoContexts {
		p.frontier = p.momentFrontier
	}
	position = p.db.eng.Log().Head()
	records := p.moment.List(keys, p.q.Reverse, p.pace.Yield)
	for records.Valid() && !p.ends() {
		items := len(p.page.Items)
		if err = p.add(ctx, records.Key(), records.Peek(), records.Record); err != nil || !records.Valid() {
			break
		}
		records.Next(len(p.page.Items) == items && !p.q.ConflictsOnly)
	}
	return position, errors.Join(err, records.Close())
}

// lookUp is walk for a shortlist. It reads each record by itself, which is several times as quick as seeking to it.
func (p *pageMaker) lookUp(ctx context.Context, listed *Shortlist) (position uint64, err error) {
	eng := p.db.eng
	for _, key := range listed.Keys {
		if p.ends() {
			return eng.Log().Head(), nil
		}
		at := eng.Moment()
		record, err := eng.Store().Read(key)
		if err == nil && !p.q.NoContexts {
			record, p.frontier, _, err = eng.FrontierFor(key, record, at)
		}
		if err == nil {
			err = p.add(ctx, key, record, func() store.Record { return record })
		}
		if err != nil {
			return eng.Log().Head(), err
		}
	}
	p.page.Next = listed.Through
	return eng.Log().Head(), nil
}

// ends reports whether the page has no room for another record, and if so says where the next begins.
func (p *pageMaker) ends() bool {
	full := len(p.page.Items) >= max(p.q.Limit, 1) || p.bytes >= pageBytesMax || p.passed >= PageRecordsMax
	if full {
		p.page.Next = p.last
	}
	return full
}

// add puts a record on the page if it belongs there. It calls take if it needs one that lasts, as it always does of a wide one.
func (p *pageMaker) add(ctx context.Context, key string, record store.Record, take func() store.Record) (err error) {
	if err := p.db.eng.Damage().CheckRemakings(record); err != nil {
		return err
	}
	how := reading{siblingsMin: 1, stored: p.q.Stored, frontier: p.frontier}
	whole, narrow := record.Narrow()
	if p.q.ConflictsOnly { // a record that many depots are editing takes long to merge, and may show little
		wideBytes, _ := record.Size()
		how.siblingsMin, p.bytes = 2, p.bytes+int(wideBytes)
		if len(whole.Versions)+len(whole.Sums) > 1 {
			p.bytes += patchBytes(whole)
		}
	}
	var item Item
	switch {
	case narrow && len(whole.Siblings())+len(whole.Sums) < p.q.SourcesMin(key) && !p.db.MayBeSealed(key, whole):
	case narrow && p.q.KeysOnly && !p.q.ConflictsOnly && !document.IsKey(key) && len(whole.Siblings()) > 0:
		p.page.Items = append(p.page.Items, Item{Key: key}) // with no value decoded
		p.bytes += len(key)
	case narrow && p.q.Stored && !document.IsKey(key):
		item, err = p.copies.item(key, whole)
	default:
		item, err = p.db.item(ctx, key, take(), how)
	}
	if err != nil {
		return err
	}
	if p.bytes += item.Memory(); item.Rest != nil {
		p.bytes = pageBytesMax
	}
	if p.q.Chooses(&item) { // a document's patches may agree
		if p.q.KeysOnly {
			item.Close()
			item = Item{Key: key}
		}
		p.page.Items = append(p.page.Items, item)
	}
	p.last, p.passed = key, p.passed+1
	if items := p.page.Items; len(items) == sampleItems { // growing by degrees would copy megabytes several times
		p.page.Items = withRoom(items, min(p.q.Limit, PageRecordsMax, pageBytesMax/max(p.bytes/sampleItems*7/8, 1)))
	}
	p.pace.Yield()
	return nil
}

// withRoom returns items with room for about n in all.
func withRoom(items []Item, n int) []Item {
	if n <= cap(items) {
		return items
	} else if spare, ok := spareItems.Get().(*[]Item); ok && cap(*spare) >= n*15/16 && cap(*spare) <= 2*n {
		return append(*spare, items...)
	}
	return slices.Grow(items, n-len(items))
}

// storedItems copies narrow records out of a walk, for a Stored query. They share their
// memory, since allocating for each would take longer than reading it.
type storedItems struct {
	values   *dictionary.Values
	versions []causal.Version
	bytes    []byte
}

func (s *storedItems) item(key string, record causal.Record) (Item, error) {
	const versionsAtOnce, bytesAtOnce = 256, 32 << 10
	siblings := record.WithoutDoubles().Siblings()
	if len(siblings) > cap(s.versions)-len(s.versions) {
		s.versions = make([]causal.Version, 0, max(len(siblings), versionsAtOnce))
	}
	first := len(s.versions)
	for _, v := range siblings {
		value, err := s.values.Comparable(key, v)
		if err != nil {
			return Item{}, err
		} else if len(value) > cap(s.bytes)-len(s.bytes) {
			s.bytes = make([]byte, 0, max(len(value), bytesAtOnce))
		}
		s.bytes = append(s.bytes, value...)
		s.versions = append(s.versions, causal.Version{Dot: v.Dot, Value: s.bytes[len(s.bytes)-len(value):]})
	}
	return Item{Key: key, Siblings: s.versions[first:]}, nil
}
