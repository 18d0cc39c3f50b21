package engine

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// eraFile says how long the present era of idempotency records has lasted, which the store could do only by a flush.
	eraFile = "era.json"
	// eraSaveGapMax bounds the running time that a crash leaves uncounted. The gaps double up to it, so that short runs count too.
	eraSaveGapMax = time.Minute
	// eraLatenessMax is how much of a late round's delay counts as running time. The rest may have been a pause, with retries waiting in sockets.
	eraLatenessMax = 10 * time.Second
	// eraStepMax bounds that for a very long round, in whose sleep a pause could hide.
	eraStepMax = idempotencyLife / 4
)

// An eraNote is the content of eraFile. Without one an era's age starts from nothing, which only keeps records for longer.
type eraNote struct {
	// Incarnation wrote it. It is believed only if that was the store's last, since it may outlive a store.
	Incarnation causal.Origin `json:"incarnation"`
	Era         uint64        `json:"era"`
	Age         time.Duration `json:"age"`
	// Expiry is the era in which the last record will have expired.
	Expiry uint64 `json:"expiry"`
}

// eras counts the running time of the eras, across restarts. It belongs to the start, and then to housekeeping.
type eras struct {
	eng            *Engine
	found          eraNote       // at the start, if it is believed
	age            time.Duration // of the present era
	counted        time.Time     // when age was right
	opened, saveAt time.Time
}

// load must come before the incarnation begins.
func (e *eras) load() error {
	eng := e.eng
	if q := eng.opts.Quarantine; q.Fresh && len(q.Logs) > 0 && !eng.opts.ReadOnly { // it was written before the damage
		return disk.RemoveAll(eng.volume, eng.Path(eraFile))
	}
	last, err := store.Incarnation(eng.store)
	var note eraNote
	if err == nil && disk.Load(eng.volume, eng.Path(eraFile), &note) == nil && note.Incarnation == last {
		e.found = note
	}
	return err
}

// doubt is store.Idempotency.Doubt, whose era must then last a whole life.
func (e *eras) doubt() {
	e.eng.store.Idempotency.Doubt()
	e.found.Era, e.found.Age = 0, 0
}

// resume goes on with the era, once the log has been replayed, and before the flush that begins the incarnation.
func (e *eras) resume() {
	table := &e.eng.store.Idempotency
	e.opened, e.counted = time.Now(), time.Now()
	if era := table.Era(); e.found.Era > era { // a crash took its beginning back, and its records have been replayed into the one before
		table.BeginEra(era + 1)
	} else if e.found.Era == era {
		e.age = e.found.Age
	}
}

// tend is part of housekeeping.
func (e *eras) tend() {
	now := time.Now()
	e.age, e.counted = e.age+min(now.Sub(e.counted), e.eng.opts.Round+eraLatenessMax, eraStepMax), now
	ended, owed := e.age >= idempotencyLife, e.owed()
	if ended {
		e.eng.writer.beginEra()
		e.age, e.counted = 0, time.Now()
	}
	if owed && (ended || !time.Now().Before(e.saveAt)) {
		e.save()
	}
}

// owed reports whether a record or a doubt is waiting for an era to end.
func (e *eras) owed() bool {
	table := &e.eng.store.Idempotency
	return table.InDoubt() || e.expiry() > table.Era()
}

func (e *eras) expiry() uint64 { return max(e.found.Expiry, e.eng.store.Idempotency.Expiry()) }

func (e *eras) save() {
	eng := e.eng
	note := eraNote{eng.incarnation, eng.store.Idempotency.Era(), e.age, e.expiry()}
	_ = disk.Save(disk.Impatient(eng.volume), eng.Path(eraFile), note) // the next is tried all the same
	e.saveAt = time.Now().Add(min(time.Since(e.opened), eraSaveGapMax))
}
