package feeder

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

// streamWriter is the writer in the IDs of the stream's edits. Their serials count up from zero.
const streamWriter = 0

// dueAt returns when a stream of some rate makes the edit with a serial.
func dueAt(serial int, rate float64) time.Duration {
	return time.Duration(float64(serial) / rate * float64(time.Second))
}

// Relays returns the microseconds from when each timed edit was due until the member had passed it on.
// Like Shown, that includes the edit's wait for its link's next frame.
func (f *Feeder) Relays() *hdrhistogram.Snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.relays.Export()
}

// Shown returns how long each timed edit of a stream took to reach the member's watch, if it did.
func Shown(r *load.Result, rate float64) (shown []load.Timing) {
	seen := map[records.ID]bool{}
	for _, s := range r.Sightings {
		for _, id := range s.Values {
			if due := dueAt(id.Serial(), rate); id.Writer() == streamWriter && !seen[id] && due >= r.Plan.Warmup {
				seen[id], shown = true, append(shown, load.Timing{Due: due, Took: s.At - due})
			}
		}
	}
	return shown
}
