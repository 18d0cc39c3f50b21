package stream

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/wal"
)

// A frame holds up all that follows it on its link. If every link sent a large value at once, they would share the line,
// and each would be held up for as long as all the copies take. So the links send it one after another, and those that
// wait go on with other origins' edits. Each is then held up for only one copy's time. See journal/large-values.md.
const (
	// valueBytes is the least mean size of the edits in a large batch that is spaced out so. Bulk has a window of its own.
	valueBytes = 32 << 10
	// spacedRate is in bytes a second. A link has the line to itself for no longer than its batch takes at that rate,
	// so a slow peer holds up the others very little, and a slow line is shared as it would be without this.
	spacedRate = 10_000_000
	// lineLookEvery is how often a link that waits looks whether the line has come free early.
	lineLookEvery = 10 * time.Millisecond
)

func hasLargeValues(e *wal.Entry) bool {
	return len(e.Batch) >= largeBytes && len(e.Batch) >= valueBytes*e.Edits
}

// lineFree reports whether no other link has the line for a large value.
func (t *Turn) lineFree() bool {
	all := t.turns
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.lineHolder == nil || all.lineHolder == t || !time.Now().Before(all.lineUntil)
}

// takeLine keeps other links from beginning a large value until this frame has been sent, or has had its time.
func (t *Turn) takeLine(bytes int) {
	all := t.turns
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lineHolder, all.lineUntil = t, time.Now().Add(time.Duration(bytes)*time.Second/spacedRate)
}

// putBack returns the unsent entries of one origin, from the nth on, to the log. It holds that origin until the line is free.
func (l *Lane) putBack(n int) {
	first := l.unsent[n].First
	rest := slices.DeleteFunc(l.unsent[n:], func(e wal.Entry) bool { return e.First.Origin == first.Origin })
	l.unsent = l.unsent[:n+len(rest)]
	l.short = slices.DeleteFunc(l.short, func(d causal.Dot) bool { return d.Origin == first.Origin }) // it will be found again
	l.selection.Want(first.Origin, first.Counter-1, wal.Endless)
	l.hold(first.Origin)
	l.awaitsLine[first.Origin] = true
}
