package gc

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// One step of a census reads so many entries. Each takes up to 10 ms, or a 400th of censusRest.
const stepTombstones, stepDocuments = 32 << 10, 4 << 10

// Tombstones returns how many tombstones are still kept. Once there are hundreds, the answer may be some seconds old,
// and two minutes for each million.
func (c *Collector) Tombstones() int {
	n, _ := c.tombstones.get(c.eng, c.eng.Garbage().Changes(), func(from string) (tally, error) {
		var task budget.Task
		n, read, next, err := c.eng.Store().CountQueue(from, stepTombstones, func() { task.Yield(context.Background()) })
		return tally{found: n, read: read, next: next}, err
	})
	return n
}

// DeletedCounters returns how many deleted documents are kept for good for their running sums, once that is known.
// Its census reads a thousand documents a second, so with 40 million the answer may be a day old.
func (c *Collector) DeletedCounters() (_ int, known bool) {
	return c.deletedCounters.get(c.eng, c.eng.Log().Head()+c.eng.Installs(), c.countDeletedCounters)
}

func (c *Collector) countDeletedCounters(from string) (t tally, _ error) {
	const yieldEvery = 128
	var task budget.Task
	records := c.eng.Store().SoundRecords(max(from, document.Prefix))
	for ; records.Valid() && document.IsKey(records.Key()); records.Next() {
		if t.read == stepDocuments {
			t.next = records.Key()
			break
		}
		if hasOnlySpentSums(records.Peek()) {
			t.found++
		}
		if t.read++; t.read%yieldEvery == 0 {
			task.Yield(context.Background())
		}
	}
	return t, records.Close()
}

func hasOnlySpentSums(record store.Record) bool {
	heads := record.Cursor()
	h := &heads.Header
	if len(h.Offsets) == 0 || slices.ContainsFunc(h.Sums, func(sum causal.Count) bool { return !h.Offsets.Covers(sum) }) {
		return false
	}
	for heads.Valid() && heads.Head().Tombstone {
		heads.Next()
	}
	return !heads.Valid()
}
