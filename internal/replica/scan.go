package replica

import (
	"context"
	"errors"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// These bound the memory and the time of one page.
const pageBytesMax, pageRecordsMax = 4 << 20, 50_000

// firstKey returns the least that a client's key with a prefix can be. Those of
// the roster and of documents start with a control character, and those of values do not.
func firstKey(prefix string) string {
	if document.IsKey(prefix) {
		return prefix
	}
	return max(prefix, " ")
}

// A Query chooses the keys of a scan. They are documents if Prefix is a document's key, or else values.
type Query struct {
	Prefix, After string
	Limit         int
	ConflictsOnly bool
	// Stored asks for values in their envelopes, which are the same bytes at every replica (R18), and for no contexts.
	// Documents are merged all the same, since each replica rewrites their patches when it likes.
	Stored bool
}

// A Page is part of a scan. Next is the After of the next page, or empty at the end.
type Page struct {
	Items []Item
	Next  string
}

// Close closes the items. Only the last can have a Rest.
func (p Page) Close() {
	if len(p.Items) > 0 {
		p.Items[len(p.Items)-1].Close()
	}
}

// Memory estimates what the items hold until they have been sent.
func (p Page) Memory() (bytes int) {
	for _, item := range p.Items {
		bytes += item.Memory()
	}
	return bytes
}

// Scan returns keys that have a value, in order, as they were at one moment.
func (r *Replica) Scan(ctx context.Context, q Query) (page Page, session Session, err error) {
	session, err = r.reader.view(ctx, func() (position uint64, err error) {
		page.Close()
		page, position, err = r.reader.scan(ctx, q)
		return position, err
	})
	if err != nil {
		page.Close()
		return Page{}, Session{}, err
	}
	return page, session, err
}

func (rd *reader) scan(ctx context.Context, q Query) (page Page, position uint64, err error) {
	from, siblingsMin := max(firstKey(q.Prefix), q.After+"\x00"), 1
	var listed *shortlist
	if q.ConflictsOnly {
		siblingsMin = 2
		if listed, err = rd.r.conflicts.shortlist(store.Range{From: from, To: q.Prefix + "\xff"}); err != nil {
			return Page{}, 0, err
		}
	}
	records := rd.r.store.Records(from)
	position = rd.r.log.Head()
	copies := storedItems{values: &rd.r.values}
	if q.Stored {
		page.Items = make([]Item, 0, min(q.Limit, pageRecordsMax))
	}
	var last string
	for bytes, passed := 0, 0; listed.seek(records); records.Next() {
		key := records.Key()
		if !strings.HasPrefix(key, q.Prefix) {
			break
		}
		if len(page.Items) >= max(q.Limit, 1) || bytes >= pageBytesMax || passed >= pageRecordsMax {
			page.Next = last
			break
		}
		record := records.Peek()
		if whole, narrow := record.Narrow(); !narrow || len(whole.Siblings()) >= siblingsMin {
			var item Item
			wideBytes, _ := record.Size()
			if q.Stored && narrow && !document.IsKey(key) {
				item, err = copies.item(key, whole)
			} else {
				item, err = rd.item(ctx, key, records.Record(), reading{siblingsMin: siblingsMin, stored: q.Stored})
			}
			if err != nil {
				break
			}
			if item.Exists() && (item.Conflicted() || !q.ConflictsOnly) { // a document's patches may agree
				page.Items = append(page.Items, item)
			}
			if q.ConflictsOnly { // a record that many depots are editing takes long to merge, and may show little
				bytes += int(wideBytes) + patchBytes(whole)
			}
			if bytes += item.Memory(); item.Rest != nil {
				bytes = pageBytesMax
			}
		}
		last, passed = key, passed+1
	}
	if listed != nil && len(listed.keys) == 0 && listed.through != "" {
		page.Next = max(last, listed.through)
	}
	err = errors.Join(err, records.Close())
	switch hole, met := store.HoleMet(err); {
	case met && hole.From > q.Prefix && !strings.HasPrefix(hole.From, q.Prefix):
		err = nil // it lies beyond the prefix
	case last != "" && (met || errors.As(err, new(Undecodable))):
		page.Next, err = last, nil // the next page meets it, unless it has been repaired by then
	}
	return page, position, err
}

// storedItems copies narrow records out of a walk, for a Stored query. They share their
// memory, since allocating for each would take longer than reading it.
type storedItems struct {
	values   *values
	versions []causal.Version
	bytes    []byte
}

func (s *storedItems) item(key string, record causal.Record) (Item, error) {
	const versionsAtOnce, bytesAtOnce = 256, 32 << 10
	siblings := record.Siblings()
	if len(siblings) > cap(s.versions)-len(s.versions) {
		s.versions = make([]causal.Version, 0, max(len(siblings), versionsAtOnce))
	}
	first := len(s.versions)
	for _, v := range siblings {
		value, err := s.values.stored(key, v)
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
