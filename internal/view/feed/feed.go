// Package feed gives clients every edit that a replica has delivered, in pages, in the order of its log.
package feed

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/system/dictionary"
)

// ErrPositionGone says that the feed cannot go on from a position without missing an edit.
var ErrPositionGone = errors.New("this replica no longer has every edit after that position")

// These bound the time and the memory of one page of the feed.
const feedEntriesMax, feedBytesMax = 64 << 10, 4 << 20

// passedBytesMax bounds the time of a page whose reader wants few of the log's large entries.
const passedBytesMax = 32 << 20

// A Feed gives every edit that a replica has delivered, in the order of its log.
type Feed struct {
	eng     *engine.Engine
	db      *kv.DB
	keep    time.Duration
	readers *readers
	repeats *repeats
	marks   []mark // oldest first; only housekeeping uses them
	// firstKept is the log's oldest position when housekeeping first looked.
	firstKept uint64
	cutShort  atomic.Bool
}

// New returns a feed that has the log keep edits for some time, within its limit.
func New(eng *engine.Engine, db *kv.DB, keep time.Duration) *Feed {
	return &Feed{repeats: &repeats{mu: signal.NewMutex(), streams: map[causal.Origin]made{}}, eng: eng, db: db, keep: keep, readers: loadReaders(eng.Volume(), eng.Options().Dir, eng.Options().Used)}
}

// A Position is the place after an entry of the log. An entry is one batch.
type Position struct{ engine.Session }

// A Gap is ErrPositionGone, with the first position after the edits that are missing.
type Gap struct{ Resume Position }

func (Gap) Error() string { return ErrPositionGone.Error() }
func (Gap) Unwrap() error { return ErrPositionGone }

// A Query chooses a page of the feed.
type Query struct {
	// After is where to start. If it is zero, that is the oldest edit still kept, or with Now the newest.
	After  Position
	Now    bool
	Prefix string     // of the keys of values and documents alike
	Within keyset.Set // unless it is nil, the only part of Prefix that is wanted
	Limit  int        // is passed only by a page that is one batch
	// Documents asks for the present document of each edit of one.
	Documents bool
}

// An Edit is one edit as its client made it. The value of a document's is its patch.
type Edit struct {
	Key string
	causal.Version
	// Unreadable says that the value can never be decoded, and is left out.
	Unreadable bool
	Batch      causal.Dot // the first of its batch
	// Document is nil unless it was asked for. It is nil too if it cannot be decoded, or a large batch has left it no room.
	Document *document.View

	keepsDot bool // release 2.0 made it for an edge, so readers may have saved it under its dot
}

// A Page is part of the feed.
type Page struct {
	Edits  []Edit
	Next   Position
	More   bool // the log goes on after Next, even if the page is empty
	Memory int  // about what the edits take
	// GoneBefore is set on a page from the start, if the replica has had edits that the feed no longer has.
	// It is the time of the first batch after those, or the present if there is none.
	GoneBefore time.Time
}

// Read returns a page of edits, once they are on the disk, or else a Gap.
func (f *Feed) Read(ctx context.Context, q Query) (page Page, session engine.Session, err error) {
	f.readers.note()
	if q.After != (Position{}) {
		if held, err := f.eng.Holds(q.After.Session); err != nil && !errors.Is(err, engine.ErrSessionLost) {
			return Page{}, engine.Session{}, err
		} else if !held { // its number may mean nothing in this log
			return Page{}, engine.Session{}, f.gapAfter(ctx, 0)
		}
	}
	if err := f.eng.AwaitApplied(ctx, f.eng.Showing()); err != nil { // so that the last page lacks nothing that a client has read
		return Page{}, engine.Session{}, f.eng.Explain(err)
	}
	gone, end := false, f.eng.End()
	session, err = f.eng.View(ctx, func() (uint64, error) {
		p := pager{Query: q, eng: f.eng, db: f.db, repeats: f.repeats, documents: map[string]*document.View{}}
		err := p.fill(ctx)
		if p.skipped {
			p.GoneBefore = time.Now()
		}
		if page, gone = p.Page, errors.Is(err, wal.ErrDropped); gone {
			return 0, nil
		}
		return max(page.Next.Position, p.shown), err
	})
	if err != nil {
		return Page{}, engine.Session{}, err
	} else if gone {
		return Page{}, engine.Session{}, f.gapAfter(ctx, page.Next.Position) // past the entries that the reader does not want
	}
	page.Next, page.More = positionIn(session, page.Next.Position), page.Next.Position < end
	return page, session, nil
}

func positionIn(session engine.Session, position uint64) Position {
	session.Position = position
	return Position{session}
}

// gapAfter returns the Gap for a reader that has come as far as a position, or why it cannot.
func (f *Feed) gapAfter(ctx context.Context, position uint64) error {
	session, err := f.eng.View(ctx, func() (uint64, error) {
		for position < f.eng.End() {
			position = max(position, f.eng.Log().Oldest().Position()-1)
			cursor := f.eng.Log().From(position + 1)
			entries, err := cursor.Next()
			if err != nil && !errors.Is(err, wal.ErrDropped) {
				return 0, err
			} else if err != nil || len(entries) == 0 || !entries[0].Hole() {
				break // if more has just been dropped, the reader is told so again
			}
			position = entries[0].Position
		}
		return position, nil
	})
	if err != nil {
		return err
	}
	return Gap{positionIn(session, position)}
}

// Await waits until the log goes on after a position.
func (f *Feed) Await(ctx context.Context, after Position) error {
	return f.eng.AwaitApplied(ctx, after.Position+1)
}

// A pager fills one page with whole batches.
type pager struct {
	Query
	Page
	eng       *engine.Engine
	db        *kv.DB
	repeats   *repeats
	salvages  salvages
	gapEnd    uint64 // as checkSalvage last gave it
	passed    int    // bytes of the log
	skipped   bool   // edits have been missed, and no batch has come since
	closed    bool   // the next batch would take it past its limit
	documents map[string]*document.View
	shown     uint64 // how far the log must be synced to show the documents
}

// fill returns wal.ErrDropped if the log lacks edits that follow the query's position.
func (p *pager) fill(ctx context.Context) error {
	end := p.eng.End()
	switch p.Next = p.After; {
	case p.Now:
		p.Next.Position = end
	case p.After == Position{}:
		p.Next.Position = p.eng.Log().Oldest().Position() - 1
		p.skipped = p.Next.Position > 0 || p.beganWithRecords()
	}
	start := p.Next.Position + 1
	for cursor := p.eng.Log().From(start); cursor.Position() <= min(end, start+feedEntriesMax) && !p.full(); {
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 {
			return err
		}
		for i := 0; i < len(entries) && entries[i].Position <= end && !p.full(); i++ {
			switch e := &entries[i]; {
			case e.Position <= p.Next.Position: // it is in a gap
			case !e.Hole():
				if p.passed += len(e.Batch); p.skipped {
					b, _ := causal.ParseBatch(e.Batch)
					p.GoneBefore, p.skipped = time.UnixMilli(b.Time), false
				}
				if err := p.add(ctx, e); err != nil && len(p.Edits) > 0 {
					return nil // and the next call meets it
				} else if errors.Is(err, errSalvagedTwice) { // it is like a hole
					if p.Next.Position = p.gapEnd; p.After != (Position{}) {
						return wal.ErrDropped
					}
					p.skipped = true
				} else if err != nil {
					return err
				}
			case len(p.Edits) > 0:
				return nil // and the next call is refused
			case p.After != Position{}:
				return wal.ErrDropped
			default: // this reader has no past to be joined to
				p.Next.Position, p.skipped = e.Position, true
			}
		}
	}
	return nil
}

// beganWithRecords reports whether the store has edits from before the log's first, as a restored or migrated one may.
func (p *pager) beganWithRecords() bool {
	clock := p.eng.Clock() // first, so that the log has had all that it covers
	held := p.eng.Log().Held()
	for origin := range clock {
		if runs := held[origin]; len(runs) == 0 || runs[0].After > 0 {
			return true
		}
	}
	return false
}

func (p *pager) full() bool {
	return p.closed || len(p.Edits) >= p.Limit || p.Memory >= feedBytesMax || p.passed >= passedBytesMax
}

// add adds all the wanted edits of an entry, or none.
func (p *pager) add(ctx context.Context, e *wal.Entry) error {
	b, _ := causal.ParseBatch(e.Batch) // it was parsed on its way in
	var wanted []int
	for i, edit := range b.Edits {
		written := !roster.Reserved(edit.Key) && !fileref.IsKey(edit.Key) && !seal.IsKey(edit.Key) && edit.Making != causal.Unmaking
		if key := strings.TrimPrefix(edit.Key, document.Prefix); written && strings.HasPrefix(key, p.Prefix) && (p.Within == nil || p.Within.Has(key)) {
			wanted = append(wanted, i)
		}
	}
	if len(wanted) > 0 {
		var err error
		if p.gapEnd, err = p.checkSalvage(ctx, &b, e.Position); err != nil {
			return err
		} else if repeat, err := p.isRepeat(ctx, &b, e.Position); err != nil {
			return err
		} else if repeat {
			wanted = nil
		}
	}
	if p.closed = len(p.Edits) > 0 && len(p.Edits)+len(wanted) > p.Limit; p.closed {
		return nil
	}
	edits, keepsDots := p.Edits, len(wanted) > 0 && remaking.MadeByRelease2(&b)
	for _, i := range wanted {
		edit, err := p.edit(&b, i)
		edit.keepsDot = keepsDots
		if err == nil && p.Documents && document.IsKey(edit.Key) {
			edit.Document, err = p.document(ctx, edit.Key)
		}
		if err != nil {
			return err
		}
		edits = append(edits, edit)
	}
	p.Edits, p.Next.Position = edits, e.Position
	return nil
}

// edit fails for a value that cannot be decoded now, but may be later, as when its dictionary is being repaired.
func (p *pager) edit(b *causal.Batch, i int) (Edit, error) {
	key := b.Edits[i].Key
	value, err := p.db.Decode(b.Edits[i].Value)
	if err != nil && !dictionary.NeverDecodes(err) {
		return Edit{}, err
	}
	value = bytes.Clone(value) // or a small edit would keep all that was read with it
	version := causal.Version{Dot: b.Dot(i), Time: b.Time, Author: bytes.Clone(b.AuthorOf(i)), Tombstone: b.Edits[i].Tombstone, Value: value}
	version.Tombstone = version.Tombstone && len(b.Edits[i].Value) == 0 // a patch that only removes is still a patch
	unreadable := err != nil || document.IsKey(key) && !version.Tombstone && !document.Parses(value)
	if unreadable {
		version.Value = nil
	}
	p.Memory += kv.SiblingBytes + len(key) + len(value)
	return Edit{Key: key, Version: version, Unreadable: unreadable, Batch: b.First}, nil
}

// document reads a document once for the page, and counts it for each edit, since it is sent with each.
func (p *pager) document(ctx context.Context, key string) (*document.View, error) {
	if p.Memory > kv.ManyBytesMax {
		return nil, nil
	}
	view, read := p.documents[key]
	if !read {
		item, position, err := p.db.ReadItem(ctx, key, false)
		if errors.Is(err, envelope.ErrUndecodable) { // which must not stop the feed for good
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		view, p.shown = &item.Document, max(p.shown, position)
		p.documents[key] = view
	}
	p.Memory += view.Size()
	return view, nil
}
