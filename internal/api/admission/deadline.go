package admission

import (
	"errors"
	"os"
	"sync"
	"time"
)

// A deadline is that of a connection's reads, or of its writes. Each call moves it, nearly always to later, and seldom meets it.
// So the connection's own timer is only ever brought forward, and is set again if it proves to have been early.
type deadline struct {
	setTimer func(time.Time) error

	mu            sync.Mutex
	wanted, timer time.Time // zero for none
}

// set moves the deadline. If the connection is closed, its next use says so.
func (d *deadline) set(t time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wanted = t; !t.IsZero() && (d.timer.IsZero() || t.Before(d.timer)) {
		d.timer = t
		_ = d.setTimer(t)
	}
}

// wasEarly reports whether err came of the timer before the deadline had passed. The read or write can then go on.
func (d *deadline) wasEarly(err error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.wanted.IsZero() && !time.Now().Before(d.wanted) {
		return false
	}
	d.timer = d.wanted
	return d.setTimer(d.wanted) == nil
}
