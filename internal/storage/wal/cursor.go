package wal

import (
	"errors"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// ErrDropped says that a cursor's next entry is no longer in the log.
var ErrDropped = errors.New("the log no longer holds those entries")

// readEntriesMax bounds what one call to Next returns from memory.
const readEntriesMax = 1024

// A Cursor reads the log in delivery order. It holds no entries and no files,
// so a slow reader costs nothing and needs no closing.
type Cursor struct {
	log      *Log
	position uint64
	window   reader
	// own reads own edits that have left the window, before position is reached.
	own *reader
}

// From returns a cursor whose first entry is the one at position.
func (l *Log) From(position uint64) *Cursor {
	return &Cursor{log: l, position: position, window: reader{stream: l.window}}
}

// Position returns the position of the next entry in the window.
func (c *Cursor) Position() uint64 { return c.position }

// Next returns the next few entries, or none at the end of the log. They are
// shared, and must not be changed. Own edits that have left the window have
// no position. An entry that cannot be read comes as a Lost hole.
func (c *Cursor) Next() ([]Entry, error) {
	if c.own != nil {
		if entries, err := c.nextOwn(); len(entries) > 0 || err != nil {
			return entries, err
		}
	}
	entries, inMemory := c.log.recent(c.position)
	if !inMemory {
		var err error
		if entries, err = c.window.read(c.position); err != nil {
			return nil, err
		}
	}
	c.position += uint64(len(entries))
	return entries, nil
}

// nextOwn returns the next own edits that have left the window. After the last, it moves c to the window's start.
func (c *Cursor) nextOwn() ([]Entry, error) {
	window := c.log.window.first()
	entries, err := c.own.read(c.own.position)
	if err != nil {
		return nil, err
	}
	inWindow := slices.IndexFunc(entries, func(e Entry) bool { return e.twin >= window })
	if inWindow >= 0 {
		entries = entries[:inWindow]
	}
	if inWindow >= 0 || len(entries) == 0 {
		c.own, c.position = nil, window
	}
	for i := range entries {
		entries[i].Position = 0
	}
	return entries, nil
}

// Seek returns a cursor at or before the entries that hold the wanted dots,
// and those of the dots that the log does not hold. If reach is not zero, it
// looks back only about that many entries.
func (l *Log) Seek(wanted []causal.Dot, reach uint64) (c *Cursor, missing []causal.Dot) {
	position, wanted := l.seekRecent(wanted)
	var floor uint64
	if head := l.Head(); reach != 0 && head > reach {
		floor = head - reach
	}
	var own *reader
	for _, d := range wanted {
		if at, _, found := l.window.locate(d, floor); found {
			position = min(position, at)
		} else if at, _, found := l.own.locate(d, 0); !found || reach != 0 {
			missing = append(missing, d)
		} else if own == nil || at < own.position {
			own = &reader{stream: l.own, position: at}
		}
	}
	c = l.From(position)
	c.own = own
	return c, missing
}

// seekRecent finds wanted dots in memory, and returns those that are not there.
func (l *Log) seekRecent(wanted []causal.Dot) (position uint64, rest []causal.Dot) {
	l.mu.Lock()
	chunks, position := slices.Clone(l.tail.chunks), l.head+1
	l.mu.Unlock()
	sought := make(map[causal.Origin]uint64, len(wanted))
	for _, d := range wanted {
		sought[d.Origin] = d.Counter
	}
	for e := range newestFirst(chunks) {
		if len(sought) == 0 {
			break
		}
		if counter, ok := sought[e.First.Origin]; ok && e.First.Counter <= counter {
			delete(sought, e.First.Origin)
			if counter <= e.Last().Counter {
				position = e.Position
			} else {
				rest = append(rest, causal.Dot{Origin: e.First.Origin, Counter: counter})
			}
		}
	}
	for o, counter := range sought {
		rest = append(rest, causal.Dot{Origin: o, Counter: counter})
	}
	return position, slices.Clip(rest)
}

// Oldest returns a cursor over all that the log holds, beginning with the own edits that have left the window.
func (l *Log) Oldest() *Cursor {
	c := l.From(l.window.first())
	c.own = &reader{stream: l.own, position: l.own.first()}
	return c
}

// Pass yields, a few at a time, the entries from a cursor to the present end of the log. Those are the own edits that have left
// the window, and then the window, which may be empty. If any are dropped ahead of it, it begins again, so some may come twice.
func (l *Log) Pass(begin func() *Cursor) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		head, err := l.Head(), ErrDropped
		for errors.Is(err, ErrDropped) {
			err = begin().pass(head, yield)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (c *Cursor) pass(head uint64, yield func([]Entry, error) bool) error {
	for c.own != nil || c.position <= head {
		if entries, err := c.Next(); err != nil || !yield(entries, nil) {
			return err
		}
	}
	return nil
}
