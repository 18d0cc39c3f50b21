package lsm

import "time"

// A key's entries are in several tables, and a walk begins with a block of each of a hundred. In a store that is larger
// than memory each block is a wait for the disk. So once one read has been slow, the system is asked for all the other
// blocks together. That reads no more, and a store that is cached pays only for a look at the time.
// See journal/overlap-cold-reads.md.

// coldRead is longer than a block takes from the system's cache, and shorter than it does from most disks.
const coldRead = 40 * time.Microsecond

// A coldWatch times one read after another, until one is slow. The zero value is ready.
type coldWatch struct {
	began time.Time
	cold  bool
}

// begin comes before a read.
func (w *coldWatch) begin() {
	if !w.cold {
		w.began = time.Now()
	}
}

// firstCold follows a read, and reports whether that was the first to be slow.
func (w *coldWatch) firstCold() bool {
	if w.cold {
		return false
	}
	w.cold = time.Since(w.began) > coldRead
	return w.cold
}
