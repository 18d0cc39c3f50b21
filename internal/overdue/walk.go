package overdue

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// pageRecords bounds how long a walk holds one moment of the store.
	pageRecords = 2048
	// countRecords is how many one call of Count goes through, and keysShown how many overdue keys it names.
	countRecords, keysShown = 50_000, 20
)

// A walk goes through the documents under a prefix, a page at a time.
type walk struct {
	db     *kv.DB
	left   store.Range
	field  string
	cutoff time.Time
	yield  func()
}

func newWalk(db *kv.DB, t Terms, cutoff time.Time, yield func()) *walk {
	keys := document.Prefix + t.Prefix
	return &walk{db, store.Range{From: keys, To: keys + "\xff"}, t.Field, cutoff, yield}
}

func (w *walk) done() bool { return w.left.From >= w.left.To }

// page shows visit the next few documents of a moment, until it returns false. It returns how many records it passed.
func (w *walk) page(ctx context.Context, m *kv.Moment, visit func(key string, v verdict) (more bool)) (int, error) {
	records, passed := m.List(w.left, false, w.yield), 0
	for more := true; records.Valid() && more && passed < pageRecords; passed++ {
		key, v := records.Key(), undated // as one that cannot be decoded is
		err := m.Merge(ctx, key, records.Peek(), func(doc *document.Document) { v = judge(doc, w.field, w.cutoff) })
		if err != nil && !errors.Is(err, envelope.ErrUndecodable) {
			return passed, errors.Join(err, records.Close())
		} else if !records.Valid() { // the record is damaged
			break
		} else if v != absent {
			more = visit(key, v)
		}
		w.left.From = key + "\x00"
		records.Next(v == absent)
		w.yield()
	}
	ended := !records.Valid()
	err := records.Close()
	if ended && err == nil {
		w.left.From = w.left.To
	}
	return passed, err
}

// survey is page for the present moment.
func (w *walk) survey(ctx context.Context, visit func(key string, v verdict) (more bool)) (passed int, _ error) {
	m, err := w.db.Moment(ctx, false)
	if err != nil {
		return 0, err
	}
	defer m.Close()
	passed, err = w.page(ctx, m, visit)
	if err == nil {
		_, err = m.Sync(ctx, m.Position, nil)
	}
	return passed, err
}

// A Tally is what some terms would make of some of their documents.
type Tally struct {
	// Cutoff is the member's own time, less the grace.
	Cutoff    time.Time `json:"cutoff"`
	Documents int       `json:"documents"`
	// Overdue would be deleted. Sealed would be too, but for their seals. Undated have no time in the field.
	Overdue int `json:"overdue"`
	Sealed  int `json:"sealed"`
	Undated int `json:"undated"`
	// Keys are the first few of the overdue.
	Keys []string `json:"keys"`
	// Next is where to go on after. It is empty at the end.
	Next string `json:"next,omitempty"`
}

// Count judges the documents after a key by complete terms, and changes nothing.
func (s *Service) Count(ctx context.Context, t Terms, after string) (Tally, error) {
	if err := s.replica.Format().Require("an expiry"); err != nil {
		return Tally{}, err
	}
	grace, _ := t.grace()
	tally := Tally{Cutoff: s.host.Now().Add(-grace).UTC().Truncate(time.Millisecond), Keys: []string{}}
	pace := s.replica.KV().Pace()
	w := newWalk(s.replica.KV(), t, tally.Cutoff, pace.Yield)
	w.left.From = max(w.left.From, document.Prefix+after+"\x00")
	for passed := 0; !w.done(); {
		if passed >= countRecords {
			tally.Next = kv.ClientKey(w.left.From[:len(w.left.From)-1])
			break
		}
		more, err := w.survey(ctx, tally.add)
		if passed += more; err != nil {
			return Tally{}, s.replica.Explain(err)
		}
	}
	return tally, nil
}

func (t *Tally) add(key string, v verdict) (more bool) {
	switch t.Documents++; v {
	case undated:
		t.Undated++
	case sealed:
		t.Sealed++
	case overdue:
		if t.Overdue++; len(t.Keys) < keysShown {
			t.Keys = append(t.Keys, kv.ClientKey(key))
		}
	}
	return true
}
