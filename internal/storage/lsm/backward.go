package lsm

import (
	"bytes"
	"errors"
	"slices"
	"sort"
)

// Blocks and memtables can only be read forward. So a backward walk reads a window of keys
// forward, gives them from the last to the first, and then reads the window below.
// Damage, cuts and long values need no rules of their own that way.
const (
	// A window's width is how many whole blocks it takes of each table. For each, it takes windowKeys of each sorted run.
	windowKeys = 32
	// widthMax bounds the width. It grows fourfold from 1, since most walks want only a hundred keys.
	widthMax = 64
	// windowBytesMax bounds a window's memory. The lowest keys of a larger one are left for the next.
	windowBytesMax = 2 << 20
)

// A window is the keys that a backward walk has read, and not yet given.
type window struct {
	unread  span          // the keys below the window. A nil end is the least key here
	entries []windowEntry // in rising order
	width   int
}

// A windowEntry has no value if that is long. The walk then seeks the key again to give it.
type windowEntry struct{ key, value []byte }

// SeekBack moves to the last key below to, which must not be nil. Next then goes backward, and ends
// after from. The walk must be new, and not lenient, and Seek may not be called on it.
func (w *Walk) SeekBack(from, to []byte) bool {
	w.window = &window{unread: span{from, to}}
	return w.Next()
}

// previous moves a backward walk to its next key.
func (w *Walk) previous() bool {
	win := w.window
	for len(win.entries) == 0 && w.Err() == nil && bytes.Compare(win.unread.from, win.unread.to) < 0 {
		win.width = min(max(4*win.width, 1), widthMax)
		w.readWindow(w.windowStart())
	}
	if w.valid = false; len(win.entries) == 0 || w.Err() != nil {
		return false
	}
	last := win.entries[len(win.entries)-1]
	win.entries = win.entries[:len(win.entries)-1]
	if last.value == nil {
		return w.restart(only(last.key))
	}
	w.merge.key = append(w.merge.key[:0], last.key...)
	w.value, w.long, w.valid = last.value, false, true
	return true
}

// restart moves to the first key of a span, wherever the walk has been.
func (w *Walk) restart(s span) bool {
	w.to, w.passed, w.err = s.to, append(w.passed[:0], s.from...), nil
	w.enter(s.from)
	return w.next()
}

// windowStart returns a key below the end of the unread keys, such that no table and no sorted run has much between the two.
func (w *Walk) windowStart() []byte {
	unread, partitions := w.window.unread, w.version.partitions
	above := sort.Search(len(partitions), func(i int) bool { return bytes.Compare(partitions[i].from, unread.to) >= 0 })
	starts := [][]byte{unread.from, partitions[above-1].from}
	for _, table := range partitions[above-1].tables {
		starts = append(starts, table.file.KeyBelow(unread.to, w.window.width))
	}
	for _, view := range w.viewsOf(unread.within(partitions[above-1].span)) {
		for _, run := range view.sortedRuns {
			if first := view.keys.below(run, unread.to) - windowKeys*w.window.width; first >= 0 {
				starts = append(starts, view.keys.key(run[first]))
			}
		}
	}
	return slices.MaxFunc(starts, bytes.Compare)
}

// readWindow reads the unread keys from start on. If there is a hole among them, it reads only those above
// it, so the walk ends with a HoleError no sooner than it reaches the hole.
func (w *Walk) readWindow(start []byte) {
	win, held := w.window, 0
	for w.restart(span{start, win.unread.to}); w.valid; w.next() {
		e := windowEntry{bytes.Clone(w.Key()), bytes.Clone(w.value)}
		win.entries, held = append(win.entries, e), held+len(e.key)+len(e.value)
		for held > windowBytesMax && len(win.entries) > 1 {
			held -= len(win.entries[0].key) + len(win.entries[0].value)
			win.entries[0] = windowEntry{}
			win.entries = win.entries[1:]
			start = win.entries[0].key
		}
	}
	if w.Err() == nil {
		win.unread.to = start
		return
	}
	win.entries = nil
	if hole, met := errors.AsType[*HoleError](w.err); met && hole.To != nil && isBelow(hole.To, win.unread.to) {
		w.readWindow(hole.To)
	}
}
