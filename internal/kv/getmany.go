package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/engine"
)

// ManyBytesMax bounds the memory that the records of one answer take, but for the last of them.
const ManyBytesMax = 16 << 20

// ErrTooManyBytes says that some keys' records cannot be held at once.
var ErrTooManyBytes = fmt.Errorf("the records take over %d MiB together; ask for fewer at a time", ManyBytesMax>>20)

// GetMany is Get for several keys, which may repeat, at one moment. The page has an item for each, in the order asked.
func (db *DB) GetMany(ctx context.Context, keys []string) (Page, engine.Session, error) {
	tooMany := false
	page, session, err := db.viewPage(ctx, func() (Page, uint64, error) {
		m := manyReader{db: db, keys: keys, page: Page{Items: make([]Item, len(keys))}}
		at := db.eng.Moment()
		err := m.readEach(ctx)
		if err == nil {
			err = m.rereadTouched(ctx, func(key string) bool { return !db.eng.UnchangedSince(key, at) })
		}
		tooMany = errors.Is(err, ErrTooManyBytes)
		return m.page, m.position, err
	})
	if tooMany { // which a view takes for a failure of the disk
		err = ErrTooManyBytes
	}
	return page, session, err
}

// A manyReader reads keys at one moment, and neither holds up writers nor begins again.
//
// It reads each key by itself, which is quickest. Then it pins a moment of the store. A key that no edit
// has touched since the first read is the same at that moment, and the others are read again from it.
type manyReader struct {
	db       *DB
	keys     []string
	page     Page
	bytes    int    // of the page's items
	position uint64 // up to which the log must be synced to show them
}

func (m *manyReader) readEach(ctx context.Context) error {
	pace := m.db.Pace()
	for i, key := range m.keys {
		pace.Yield()
		err := m.replace(ctx, i, func() (Item, error) {
			item, position, err := m.db.ReadItem(ctx, key, true)
			m.position = max(m.position, position)
			return item, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *manyReader) rereadTouched(ctx context.Context, isTouched func(key string) bool) (err error) {
	eng := m.db.eng
	pinned, frontier := eng.Store().MomentAtFrontier()
	defer func() { err = errors.Join(err, pinned.Close()) }()
	head := eng.Log().Head()
	var touched []int
	for i, key := range m.keys {
		if isTouched(key) { // an edit sets its slot before the store shows it
			touched = append(touched, i)
		}
	}
	if len(touched) == 0 {
		return nil
	}
	m.position = max(m.position, m.db.eng.Narrowed(head, "", func(edited string) bool { return slices.Contains(m.keys, edited) }))
	slices.SortFunc(touched, func(i, j int) int { return strings.Compare(m.keys[i], m.keys[j]) })
	how := reading{frontier: eng.Completed(frontier)}
	for _, i := range touched {
		err := m.replace(ctx, i, func() (Item, error) {
			record, err := pinned.Read(m.keys[i])
			if err != nil {
				return Item{}, err
			}
			return m.db.item(ctx, m.keys[i], record, how)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// replace reads the page's ith item in place of what was there, if there is room and time.
func (m *manyReader) replace(ctx context.Context, i int, read func() (Item, error)) (err error) {
	item := &m.page.Items[i]
	m.bytes -= item.held()
	item.Close()
	if *item = (Item{}); m.bytes > ManyBytesMax {
		return ErrTooManyBytes
	} else if err := ctx.Err(); err != nil {
		return err
	}
	*item, err = read()
	m.bytes += item.held()
	return err
}
