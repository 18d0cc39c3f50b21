package budget

import (
	"slices"
	"time"
)

const (
	// queueTarget is how long bulk may wait for the line, and so how long a crew's edit waits behind it. It is more than a sync and a linger.
	queueTarget = 150 * time.Millisecond
	// linePatience is how long a batch that has not left holds up the next, so that no line stops a member from saving.
	linePatience = time.Second
	// The window begins at a few batches of ordinary records, and can grow to hold several of the largest.
	windowFirst, windowMax = 1 << 20, 64 << 20
)

// A Window fits bulk writes to a line whose speed is not known. Edits leave in the order of the log, so a crew's waits for all the bulk
// before it. The window bounds the bytes that have been admitted and have not left. It shrinks while they leave late,
// and grows while it alone holds them up. One batch always fits. It does no I/O, and is not safe for concurrent use.
type Window struct {
	grown   int // bytes beyond windowFirst; negative once it has shrunk
	flights []*Flight
}

// A Flight is a batch that has been admitted.
type Flight struct {
	bytes    int
	position uint64 // up to which the log was synced at savedAt
	savedAt  time.Time
	// late says that it has been seen to wait too long, and crowded that it has kept another out.
	late, crowded bool
}

// Saved must be told how far the log is synced once the write has ended, even in failure.
func (f *Flight) Saved(now time.Time, position uint64) { f.savedAt, f.position = now, position }

// Admit is told up to where the log has left. It returns nil if a batch of so many bytes must wait.
func (w *Window) Admit(now time.Time, sent uint64, bytes int) *Flight {
	used := 0
	w.flights = slices.DeleteFunc(w.flights, func(f *Flight) (gone bool) {
		if waited := now.Sub(f.savedAt); !f.savedAt.IsZero() {
			f.late = f.late || f.position > sent && waited > queueTarget
			gone = f.position <= sent || waited > linePatience
		}
		switch {
		case !gone:
			used += f.bytes
		case f.late:
			w.grown = max(w.grown-f.bytes, -windowFirst)
		case f.crowded:
			w.grown = min(w.grown+f.bytes/4, windowMax-windowFirst)
		}
		return gone
	})
	if used > 0 && used+bytes > windowFirst+w.grown {
		for _, f := range w.flights {
			f.crowded = true
		}
		return nil
	}
	f := &Flight{bytes: bytes}
	w.flights = append(w.flights, f)
	return f
}
