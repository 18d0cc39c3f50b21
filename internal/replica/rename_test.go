package replica

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

var doubled = causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}

// life returns the one edit of a branch, which was made at some time.
func life(time int64, value string) []byte {
	return causal.Batch{First: doubled, Time: time, Edits: []causal.Edit{{Key: wagon, Value: []byte(value)}}}.Append(nil)
}

// wantTrimmed makes everything stable, and demands an empty queue, which has been repaired.
func (d *depot) wantTrimmed() {
	d.t.Helper()
	d.stabilise()
	time.Sleep(2 * d.opts.Round)
	if n, err := d.store.QueueLength(); n > 0 || err != nil || len(d.store.Holes()) > 0 || d.damage.found.Load() == 0 {
		d.t.Fatalf("%d tombstones are queued (%v), and the holes are %v", n, err, d.store.Holes())
	}
}
