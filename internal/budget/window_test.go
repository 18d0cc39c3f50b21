package budget

import (
	"testing"
	"time"
)

// flatOut offers batches for a minute, to a line that sends so many bytes a millisecond. Positions count bytes.
// It returns the bytes admitted, and the most that a crew's edit found before it after the first ten seconds.
func flatOut(batch, perMilli int) (logged, queuedMost int) {
	var w Window
	began, sent := time.Unix(1, 0), 0
	for ms := range 60_000 {
		now := began.Add(time.Duration(ms) * time.Millisecond)
		for f := w.Admit(now, uint64(sent), batch); f != nil; f = w.Admit(now, uint64(sent), batch) {
			logged += batch
			f.Saved(now, uint64(logged))
		}
		if sent = min(sent+perMilli, logged); ms > 10_000 {
			queuedMost = max(queuedMost, logged-sent)
		}
	}
	return logged, queuedMost
}

func TestBulkFillsAnyLineAndKeepsItsQueueShort(t *testing.T) {
	for _, batch := range []int{30_000, 300_000} {
		for _, perMilli := range []int{1000, 5000, 30_000} {
			logged, queued := flatOut(batch, perMilli)
			if logged < 57_000*perMilli || queued > 400*perMilli {
				t.Errorf("batches of %d bytes kept a line of %d kB/s busy for %d ms of 60,000, and queued for %d ms", batch, perMilli, logged/perMilli, queued/perMilli)
			}
		}
	}
}

func TestALineThatSendsNothingStopsNoBatch(t *testing.T) {
	if logged, _ := flatOut(300_000, 0); logged/300_000 < 59 {
		t.Errorf("only %d batches were admitted in a minute", logged/300_000)
	}
}
