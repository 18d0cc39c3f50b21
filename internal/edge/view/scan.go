package view

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// These bound the memory and the time of one page.
const pageBytesMax, pageRecordsMax = 2 << 20, 10_000

// Scan returns a page of the keys that the edge holds, as they were at one moment.
func (v *Reader) Scan(ctx context.Context, after engine.Session, q kv.Query) (kv.Page, engine.Session, error) {
	s := scan{q: q}
	at, err := v.read(ctx, after, func(st local.Moment) (uint64, error) {
		prefixes, err := v.store.Grant().Narrow(q.Prefix)
		if q.Within != nil {
			prefixes = q.Within.Meet(prefixes)
		}
		if err == nil && len(prefixes) == 0 {
			err = local.NotHeld(q.Within[0])
		}
		if s.Moment = st; err == nil {
			err = s.gather(prefixes)
			v.paceGarbage(s.bytes)
		}
		return st.ChangedAt, err
	})
	if err != nil {
		return kv.Page{}, at, err
	}
	page := kv.Page{Next: s.next}
	for i, r := range s.rows {
		item, err := v.item(ctx, r, at)
		if i > 0 && wire.HasMarker(r.record.Versions) {
			page.Next = s.rows[i-1].key // the next page meets it
			break
		} else if err != nil {
			return kv.Page{}, engine.Session{}, err
		} else if !q.Chooses(&item) { // only a merge shows that of a document
			continue
		} else if q.KeysOnly {
			item = kv.Item{Key: r.key}
		}
		page.Items = append(page.Items, item)
	}
	return page, at, nil
}

// A scan gathers the rows that may belong on one page.
type scan struct {
	local.Moment
	q kv.Query

	rows          []row
	last, next    string // the last key that it has been through, and that again once the page is full
	bytes, passed int
}

func (s *scan) gather(prefixes []string) error {
	if s.q.Reverse {
		slices.Reverse(prefixes)
	}
	for _, prefix := range prefixes {
		part := s.q
		part.Prefix = prefix
		keys := part.Keys()
		if keys.From >= keys.To {
			continue
		} else if err := s.CheckInstalled(prefix); err != nil {
			return err
		}
		err := s.walk(keys)
		if errors.As(err, new(*lsm.HoleError)) && s.last != "" {
			s.next, err = s.last, nil // the next page meets the hole, unless it has been repaired by then
		}
		if err != nil || s.next != "" {
			return err
		}
	}
	return nil
}

// walk goes through the view's and the overlays' keys in a range together.
func (s *scan) walk(keys store.Range) error {
	both := pair{lower: s.Walk(), upper: s.Walk(), reverse: s.q.Reverse}
	defer both.close()
	both.seek(local.ViewTable, local.OverlayTable, keys)
	for both.next() {
		if len(s.rows) >= max(s.q.Limit, 1) || s.bytes >= pageBytesMax || s.passed >= pageRecordsMax {
			s.next = s.last
			return nil
		} else if err := s.add(string(both.key), both.below, both.above); err != nil {
			return err
		}
	}
	return both.err()
}

func (s *scan) add(key string, stored, overlaid []byte) error {
	view, viewErr := overlay.ParseRecord(bytes.Clone(stored))
	o, overlayErr := overlay.Parse(bytes.Clone(overlaid))
	l, err := s.Tables.Stack(s.Outbox.Streams, key, view, o)
	if err = errors.Join(viewErr, overlayErr, err); err != nil {
		return err
	}
	r := row{key, l.Shown}
	if wire.HasMarker(r.record.Versions) && s.q.ConflictsOnly { // a member lists no conflict for it either
		r.record = causal.Record{}
	}
	marks := func(v causal.Version) bool { return seal.MayMark(v.Value) }
	if len(r.record.Versions)+len(r.record.Sums) >= s.q.SourcesMin(key) || slices.ContainsFunc(r.record.Versions, marks) {
		s.rows = append(s.rows, r)
	}
	s.last, s.passed, s.bytes = key, s.passed+1, s.bytes+r.bytes()
	return nil
}
