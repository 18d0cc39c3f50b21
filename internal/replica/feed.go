package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/wal"
)

// ErrPositionGone says that the feed cannot go on from a position without missing an edit.
var ErrPositionGone = errors.New("this replica no longer has every edit after that position")

const (
	// These bound the time and the memory of one page of the feed.
	feedEntriesMax, feedBytesMax = 64 << 10, 4 << 20
	// readerKeep is the least time for which edits are kept while somebody reads the feed.
	readerKeep = time.Minute
	// keepMarks is how finely the time for which edits are kept is divided.
	keepMarks = 64
)

// A Feed gives every edit that a replica has delivered, in the order of its log.
type Feed struct {
	r      *Replica
	readAt atomic.Pointer[time.Time]
	marks  []mark // oldest first; only housekeeping uses them
	// showing is the last position that a read may have shown. It is ahead of Replica.applied while a group is applied.
	showing atomic.Uint64
}

// A mark says that the log had come no further than a position at some time.
type mark struct {
	at       time.Time
	position uint64
}

// A FeedPosition is a place between two edits.
type FeedPosition struct {
	// Session is a log entry, of which the last few edits, Unread, are after the place.
	Session
	Unread int
}

// A FeedQuery chooses a page of the feed.
type FeedQuery struct {
	// After is where to start. If it is zero, that is the oldest edit still kept, or with Now the newest.
	After  FeedPosition
	Now    bool
	Prefix string // of the keys of values and documents alike
	Limit  int
}

// A FeedEdit is one edit as its client made it. The value of a document's is its patch.
type FeedEdit struct {
	Key string
	causal.Version
	// Unreadable says that the value can never be decoded, and is left out.
	Unreadable bool
}

// A FeedPage is part of the feed.
type FeedPage struct {
	Edits  []FeedEdit
	Next   FeedPosition
	More   bool // the log goes on after Next, even if the page is empty
	Memory int  // about what the edits take
}

// Feed returns the replica's feed of edits.
func (r *Replica) Feed() *Feed { return &r.feed }

// Read returns a page of edits, once they are on the disk (R5).
func (f *Feed) Read(ctx context.Context, q FeedQuery) (page FeedPage, session Session, err error) {
	f.readAt.Store(new(time.Now()))
	if q.After != (FeedPosition{}) {
		if held, err := f.r.Holds(q.After.Session); err != nil || !held {
			return FeedPage{}, Session{}, cmp.Or(err, ErrPositionGone)
		}
	}
	if err := awaitApplied(ctx, f.r, f.showing.Load()); err != nil { // so that the last page lacks nothing that a client has read
		return FeedPage{}, Session{}, f.r.explain(err)
	}
	gone, end := false, f.r.reader.end()
	session, err = f.r.reader.view(ctx, func() (position uint64, err error) {
		page, err = f.read(q)
		if gone = errors.Is(err, wal.ErrDropped); gone {
			return 0, nil
		}
		return page.Next.Position, err
	})
	if gone {
		return FeedPage{}, Session{}, ErrPositionGone
	}
	next := page.Next.Position
	page.Next.Session = session
	page.Next.Position = next
	page.More = page.Next.Unread > 0 || page.Next.Position < end
	return page, session, err
}

// read returns wal.ErrDropped if the log lacks edits that follow the query's position.
func (f *Feed) read(q FeedQuery) (FeedPage, error) {
	p, end := pager{FeedQuery: q, values: &f.r.values}, f.r.reader.end()
	switch p.Next = q.After; {
	case q.Now:
		p.Next.Position = end
	case q.After == FeedPosition{}:
		p.Next.Position = f.r.log.Oldest().Position() - 1
	}
	start := p.Next.Position + 1
	if p.Next.Unread > 0 {
		start--
	}
	for cursor := f.r.log.From(start); cursor.Position() <= min(end, start+feedEntriesMax) && !p.full(); {
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 {
			return p.FeedPage, err
		}
		for i := 0; i < len(entries) && entries[i].Position <= end && !p.full(); i++ {
			switch e := &entries[i]; {
			case !e.Hole():
				if err := p.add(e); err != nil && len(p.Edits) > 0 {
					return p.FeedPage, nil // and the next call meets it
				} else if err != nil {
					return FeedPage{}, err
				}
			case len(p.Edits) > 0:
				return p.FeedPage, nil // and the next call is refused
			case q.After != FeedPosition{}:
				return FeedPage{}, wal.ErrDropped
			default: // this reader has no past to be joined to
				p.Next.Position = e.Position
			}
		}
	}
	return p.FeedPage, nil
}

// A pager fills one page.
type pager struct {
	FeedQuery
	FeedPage
	values *values
}

func (p *pager) full() bool { return len(p.Edits) >= p.Limit || p.Memory >= feedBytesMax }

// add adds the wanted edits of an entry, as far as there is room. It stops before one whose value
// cannot be decoded now, but may be later, as when its dictionary is being repaired.
func (p *pager) add(e *wal.Entry) error {
	b, _ := causal.ParseBatch(e.Batch) // it was parsed on its way in
	if p.Next.Position != e.Position {
		p.Next.Position, p.Next.Unread = e.Position, len(b.Edits)
	}
	for p.Next.Unread = min(p.Next.Unread, len(b.Edits)); p.Next.Unread > 0 && !p.full(); p.Next.Unread-- {
		i := len(b.Edits) - p.Next.Unread
		key := b.Edits[i].Key
		if roster.Reserved(key) || !strings.HasPrefix(strings.TrimPrefix(key, document.Prefix), p.Prefix) {
			continue
		}
		value, err := p.values.Decode(b.Edits[i].Value)
		if err != nil && !neverDecodes(err) {
			return err
		}
		value = bytes.Clone(value) // or a small edit would keep all that was read with it
		version := causal.Version{Dot: b.Dot(i), Time: b.Time, Author: bytes.Clone(b.Author), Tombstone: b.Edits[i].Tombstone, Value: value}
		version.Tombstone = version.Tombstone && len(b.Edits[i].Value) == 0 // a patch that only removes is still a patch
		unreadable := err != nil || document.IsKey(key) && !version.Tombstone && !document.Parses(value)
		if unreadable {
			version.Value = nil
		}
		p.Edits, p.Memory = append(p.Edits, FeedEdit{key, version, unreadable}), p.Memory+siblingBytes+len(key)+len(value)
	}
	return nil
}

// keepAfter returns the position after which the log should keep even stable edits.
// It is called each round. Edits from before this incarnation count as made when it began.
func (f *Feed) keepAfter(now time.Time, head uint64) uint64 {
	keep := f.r.opts.KeepChanges
	if read := f.readAt.Load(); read != nil && now.Sub(*read) < readerKeep {
		keep = max(keep, readerKeep)
	}
	if keep == 0 {
		f.marks = nil
		return math.MaxUint64
	}
	if last := len(f.marks) - 1; last < 0 || now.Sub(f.marks[last].at) >= keep/keepMarks {
		f.marks = append(f.marks, mark{now, head})
	}
	for len(f.marks) > 1 && now.Sub(f.marks[1].at) >= keep {
		f.marks = f.marks[1:]
	}
	if now.Sub(f.marks[0].at) < keep {
		return 0
	}
	return f.marks[0].position
}
