// Package gc gives back what the watermark has made needless: tombstones, replaced patches, the log, and the clock's
// entries for origins that have ended. It decides what goes and when, and the engine makes each change.
package gc

import (
	"errors"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// trimRest is how long trimming rests for each unit of time that it works.
	trimRest = 8
	// passRest is the same between passes over the queue. A pass costs nearly as
	// much for a second's tombstones as for ten, since each origin has its own place.
	passRest, passRestMax = 2000, 5 * time.Second
)

// A Collector drops tombstones, rewrites records whole, and gives back disk space.
type Collector struct {
	eng                         *engine.Engine
	db                          *kv.DB
	removed                     atomic.Uint64 // queue entries dealt with in this incarnation
	tombstones, deletedCounters census
	rest                        restState // Reclaim's

	// These are Run's. The queue holds nothing that done covers, unless it has been refilled since.
	done    causal.Clock
	refills uint64
	worked  time.Duration // in this pass
}

// New returns the collector of an engine that has recovered.
func New(eng *engine.Engine, db *kv.DB) *Collector {
	eng.Garbage().Due().Send()
	rest := restState{changes: eng.Origins().Total(eng.Clock()), installs: eng.Installs(), entries: eng.Store().Entries()}
	return &Collector{eng: eng, db: db, done: causal.Clock{}, rest: rest}
}

// Run drops stable tombstones and collapses records, until the replica stops.
func (c *Collector) Run() {
	for restUntil := time.Now(); ; {
		var err error
		var rested <-chan time.Time
		toTrim, rest := c.eng.Garbage().Due(), time.Until(restUntil)
		if rest > 0 {
			toTrim, rested = nil, time.After(rest)
		}
		select {
		case <-c.eng.Context().Done():
			return
		case key := <-c.eng.Garbage().ToCollapse():
			err = Collapse(c.eng, c.db, key)
		case <-rested:
		case <-toTrim:
			rest, err = c.trimSome()
			restUntil = time.Now().Add(rest)
		}
		if errors.Is(err, disk.ErrReadsFail) {
			restUntil = time.Now().Add(c.eng.Options().Round)
			c.eng.Garbage().Due().Send()
		} else if err != nil && !store.IsHole(err) {
			c.eng.Fail(err)
		}
	}
}

// trimSome drops a batch of tombstones, and says how long to rest before the next.
func (c *Collector) trimSome() (rest time.Duration, err error) {
	eng := c.eng
	if refills := eng.Garbage().Refills(); refills != c.refills {
		c.done, c.refills = causal.Clock{}, refills
	}
	began, stable := time.Now(), eng.Watermark()
	queued, err := eng.Store().Queue(c.done, stable, engine.TrimBatch)
	if err != nil {
		return 0, err
	}
	took := time.Since(began)
	if !eng.Garbage().Trim(queued) {
		return 0, nil
	}
	c.removed.Add(uint64(len(queued)))
	if c.worked += took; len(queued) < engine.TrimBatch {
		rest, c.done, c.worked = passRest*c.worked, stable.Clone(), 0
		return min(rest, passRestMax), nil
	}
	last := queued[len(queued)-1].Dot
	for o, n := range stable {
		if o < last.Origin {
			c.done[o] = n
		}
	}
	c.done.Raise(last)
	c.eng.Garbage().Due().Send()
	rest = max(trimRest*took, eng.Options().Budget.Charge(budget.Compaction, took))
	return min(rest, eng.Options().Round), nil
}

// Collapse stores a record whole, without what is stable and useless. It leaves one that is large,
// unless that is a document which has much to lose.
func Collapse(eng *engine.Engine, db *kv.DB, key string) error {
	if eng.Barrier(eng.Context()) != nil { // the edit that asked for this may not be in the store yet, and would spoil it
		return nil // the replica has stopped
	}
	at, frontier := eng.Moment(), eng.Frontier() // an earlier frontier only keeps more bans
	record, err := eng.Store().ReadToRewrite(key)
	if err != nil {
		return err
	}
	defer record.Close()
	whole, worthwhile, err := collapsed(db, key, record, frontier)
	if err != nil || !worthwhile {
		return err
	}
	return eng.Garbage().Rewrite(key, whole, at, frontier)
}

func collapsed(db *kv.DB, key string, record store.Record, f *causal.Frontier) (_ causal.Record, worthwhile bool, _ error) {
	if document.IsKey(key) {
		return db.Collapse(record, f)
	}
	cursor := record.Cursor()
	whole := cursor.Page(store.Limit{Bytes: kv.ItemBytesMax, Values: store.AllValues})
	return whole, !cursor.Valid(), cursor.Err()
}
