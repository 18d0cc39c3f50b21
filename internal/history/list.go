package history

import (
	"cmp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/keyset"
)

const (
	// These bound the memory and the time of one page. Each key that it looks into counts as keyRows.
	pageBytesMax, pageRowsMax, keyRows = 4 << 20, 500_000, 10
	// A walk opens tables by itself until the fetchAfter-th, since the first few are all that a busy key needs.
	fetchAfter = 4
	// rivalRowsMax bounds the search for another making of an edge's write.
	rivalRowsMax = 1 << 16
)

// A Query chooses edits. They are listed by key, documents first, and each key's from the latest back.
type Query struct {
	// Keys has the prefixes that are wanted. With Exact it has one whole key.
	Keys  keyset.Set
	Exact bool
	// Author, unless it is nil, is the only one whose edits are wanted.
	Author *string
	// Since and Until are both included.
	Since, Until table.Time
	// After is the Next of the page before, or zero.
	After table.Position
	Limit int
	// Diffs asks for what each edit changed.
	Diffs bool
}

// Chooses reports whether a stored key is among the query's.
func (q *Query) Chooses(stored string) bool {
	if q.Exact {
		return strings.TrimPrefix(stored, document.Prefix) == q.Keys[0]
	}
	return folder.Keeps(q.Keys, stored)
}

// An Edit is one edit as its client made it. The value of a document's is its patch.
type Edit struct {
	Key string
	// Version has the time by which the archive orders it, and Stamp is what its member's clock said.
	causal.Version
	Stamp int64
	Batch causal.Dot // the first of its batch
	// Replaces has the versions that it removed, or took fields from.
	Replaces []causal.Dot
	// Lost says that the cluster no longer has it.
	Lost bool
	// Diff is nil unless it was asked for, and could be worked out.
	Diff []Difference
}

// A Page is part of a list.
type Page struct {
	Edits []Edit
	// Next is zero at the end. A page may be short or empty before that.
	Next table.Position
	Limits
}

// List returns a page of edits.
func List(view *folder.View, now Present, q Query) (Page, error) {
	r, err := newReader(view, now, q.Keys, q.Exact)
	if err != nil {
		return Page{}, err
	}
	r.scanning = !q.Exact
	l := lister{reader: r, q: q, diffBytes: diffBytesMax}
	for _, t := range view.Tables {
		if t.Latest >= q.Since && t.Earliest <= q.Until {
			l.tables = append(l.tables, t)
		}
	}
	slices.SortFunc(l.tables, func(a, b *folder.File) int { return cmp.Compare(b.Latest, a.Latest) })
	for _, prefix := range slices.Concat(q.Keys.Prepend(document.Prefix), q.Keys) {
		if l.page.Next.Key != "" {
			break
		} else if err := l.listUnder(prefix); err != nil {
			return Page{}, err
		}
	}
	l.page.Limits = r.limits(r.firstBase(), q.Since, q.Until)
	return l.page, nil
}

// A lister fills one page.
type lister struct {
	*reader
	q         Query
	tables    []*folder.File // that meet the query's times, by their latest edits
	page      Page
	begun     bool // it has been through a row, so the next page would not be the same
	bytes     int
	diffBytes int // that may still be merged
}

func (l *lister) full() bool {
	return len(l.page.Edits) >= l.q.Limit || l.bytes >= pageBytesMax || l.rows >= pageRowsMax
}

func (l *lister) listUnder(prefix string) error {
	if l.q.Exact {
		if prefix < l.q.After.Key {
			return nil
		}
		return l.listKey(prefix)
	}
	for from := max(prefix, l.q.After.Key); l.page.Next.Key == ""; {
		if !document.IsKey(prefix) {
			from = max(from, " ")
		}
		key, err := l.firstKey(from)
		if err != nil || key == "" || !strings.HasPrefix(key, prefix) {
			return err
		} else if l.rows += keyRows; l.full() && key > l.q.After.Key {
			l.page.Next = table.Position{Key: key, Time: table.Never}
		} else if err := l.listKey(key); err != nil {
			return err
		}
		from = key + "\x00"
	}
	return nil
}

// firstKey returns the least at or after another that has a row, or "" if there is none.
func (l *lister) firstKey(from string) (key string, _ error) {
	for _, t := range l.tables {
		if row := l.cursor(t).Seek(table.Position{Key: from}); row != nil && (key == "" || row.Key < key) {
			key = row.Key
		} else if err := l.check(t); err != nil {
			return "", err
		}
	}
	return key, nil
}

// listKey adds one key's edits, until the page is full.
func (l *lister) listKey(key string) error {
	end := table.Position{Key: key, Time: min(l.q.Until, table.Never-1) + 1}
	if key == l.q.After.Key && l.q.After.Compare(&end) < 0 {
		end = l.q.After
	}
	var passed []passedRow
	walk := backWalk{reader: l.reader, end: end}
	for _, t := range l.tables {
		if t.Earliest <= end.Time && t.Spans(key) {
			walk.unopened = append(walk.unopened, t)
		}
	}
	for {
		row, err := walk.next()
		if err != nil {
			return err
		} else if row == nil || row.Time < l.q.Since {
			break
		} else if l.full() && l.begun {
			l.page.Next = end
			break
		}
		end, l.begun = row.Position, true
		listed, err := l.add(row)
		if err != nil {
			return err
		} else if l.q.Diffs && (listed || len(passed) > 0) {
			passed, l.bytes = append(passed, passedRow{row, listed}), l.bytes+len(row.Value)
		}
	}
	return l.addDiffs(passed)
}

// add puts a row's edit on the page, if it belongs there.
func (l *lister) add(row *table.Row) (listed bool, _ error) {
	b, err := row.Batch()
	if err != nil {
		return false, err
	}
	e, author := &b.Edits[0], b.AuthorOf(0)
	if e.Making == causal.Unmaking || l.q.Author != nil && causal.ParseByline(author).Name != *l.q.Author {
		return false, nil
	} else if repeat, err := l.isRepeat(row); repeat || err != nil {
		return false, err
	}
	edit := Edit{
		Key: row.Key, Stamp: row.Stamp, Batch: causal.Dot{Origin: row.Dot.Origin, Counter: row.Dot.Counter - row.Index},
		Version: causal.Version{Dot: row.Dot, Time: row.Time.Millis(), Author: author, Value: row.Value},
		Lost:    !l.Covers(row.Dot),
	}
	edit.Tombstone = e.Tombstone && len(row.Value) == 0 // a patch that only removes is still a patch
	for _, a := range row.Awaits {
		if a.Effect == causal.Cuts || a.Effect == causal.Drops {
			edit.Replaces = append(edit.Replaces, a.Dot)
		}
	}
	l.page.Edits, l.bytes = append(l.page.Edits, edit), l.bytes+row.Memory()-len(row.Fold)
	return true, nil
}

// isRepeat reports whether a row makes an edge's write again, and another making is the one to list: the first, or else
// the one with the lowest dot.
func (l *lister) isRepeat(row *table.Row) (bool, error) {
	made := causal.Version{Author: row.Author}
	if !made.Remade() {
		return false, nil
	}
	label := made.Name()
	if m := l.Makings(label.Origin); label.Counter <= m.Firsts || !m.Rivals {
		return label.Counter <= m.Firsts, nil
	}
	for _, t := range l.view.Tables {
		c := t.Cursor() // the walk is using the reader's
		other := c.Seek(table.Position{Key: row.Key})
		for n := 0; other != nil && other.Key == row.Key && n < rivalRowsMax; other, n = c.Next(), n+1 {
			if l.rows++; other.Dot.Compare(row.Dot) < 0 && (&causal.Version{Author: other.Author}).Name() == label {
				return true, nil
			}
		}
		if err := c.Err(); err != nil && !l.view.NoteError(t, err) {
			return false, err
		}
	}
	return false, nil
}

// A backWalk goes through one key's rows in all tables, from the latest back. It reads no table before it has come back
// to that table's time.
type backWalk struct {
	*reader
	end      table.Position
	unopened []*folder.File // by their latest edits
	open     []openTable
	opened   int
}

type openTable struct {
	file *folder.File
	row  *table.Row
}

// next returns nil at the end.
func (w *backWalk) next() (*table.Row, error) {
	for {
		latest := -1
		for i, t := range w.open {
			if latest < 0 || t.row.Compare(&w.open[latest].row.Position) > 0 {
				latest = i
			}
		}
		if len(w.unopened) > 0 && (latest < 0 || w.unopened[0].Latest >= w.open[latest].row.Time) {
			t := w.unopened[0]
			if w.opened++; !w.scanning && w.opened%fetchesAtOnce == fetchAfter {
				w.fetch(w.unopened[:min(len(w.unopened), fetchesAtOnce)], w.end)
			}
			w.unopened = w.unopened[1:]
			if err := w.standAt(t, w.cursor(t).SeekBefore(w.end)); err != nil {
				return nil, err
			}
			continue
		} else if latest < 0 {
			return nil, nil
		}
		t := w.open[latest]
		w.open, w.rows = slices.Delete(w.open, latest, latest+1), w.rows+1
		if err := w.standAt(t.file, w.cursor(t.file).Prev()); err != nil || w.counts(t.file, t.row) {
			return t.row, err
		}
	}
}

func (w *backWalk) standAt(t *folder.File, row *table.Row) error {
	if row != nil && row.Key == w.end.Key {
		w.open = append(w.open, openTable{t, row})
	}
	return w.check(t)
}

// Memory returns about how many bytes the page takes.
func (p *Page) Memory() (bytes int) {
	const editBytes = 256
	for _, e := range p.Edits {
		bytes += editBytes + len(e.Key) + len(e.Value)
		for _, d := range e.Diff {
			bytes += d.Bytes()
		}
	}
	return bytes
}
