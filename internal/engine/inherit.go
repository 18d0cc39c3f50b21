package engine

import (
	"bytes"
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// Quarantine tells a replica of the logs that have been set aside.
type Quarantine struct {
	// Logs are their folders, the oldest first.
	Logs []string
	// Fresh says that no replica has run since the last was set aside, and StoreLost that its store went too.
	Fresh, StoreLost bool
	// NewLogFrom is what Quarantined gave in the start that was fresh.
	NewLogFrom uint64
}

// Quarantined is what a replica knows of the logs that had been set aside when it was opened. None of it may be changed.
type Quarantined struct {
	// Logs has the oldest first.
	Logs []*wal.Quarantined
	// Own is the last own edits that they are known to have held, readable or not. All has those of every member.
	Own, All causal.Clock
	// NewLogFrom is the first position of the log that took the place of the last, if this start took over from that.
	NewLogFrom uint64
}

// Quarantined describes the logs that have been set aside.
func (eng *Engine) Quarantined() Quarantined { return eng.quarantined }

// surveyQuarantined reads little but indexes.
func (eng *Engine) surveyQuarantined() error {
	q := &eng.quarantined
	q.All = causal.Clock{}
	for _, dir := range eng.opts.Quarantine.Logs {
		log, err := wal.OpenQuarantined(eng.volume, dir, eng.opts.Member)
		if err != nil {
			return err
		}
		q.Logs = append(q.Logs, log)
		q.All.Join(log.Last)
	}
	q.Own = q.All.OfMember(eng.opts.Member)
	return nil
}

// PutBack delivers a batch of a log that was set aside, as itself or not at all, and reports whether the replica
// then has it. If the batch must wait, lacks is an edit that it waits for. Otherwise it can never be delivered.
func (eng *Engine) PutBack(ctx context.Context, encoded []byte) (lacks causal.Dot, has bool, err error) {
	b, err := causal.ParseBatch(encoded)
	if err != nil {
		return lacks, false, nil
	}
	var readiness causal.Readiness
	eng.Inspect(func(clock causal.Clock) {
		if clock[b.First.Origin] == 0 { // it may have been delivered, removed and retired
			err = eng.origins.Check()
		}
		cover := eng.origins.With(clock)
		if readiness = cover.Readiness(b); readiness == causal.Dependent {
			lacks, _ = cover.Dependency(b)
		} else if readiness == causal.Early {
			lacks = causal.Dot{Origin: b.First.Origin, Counter: b.First.Counter - 1}
		}
	})
	if err != nil && readiness != causal.Duplicate {
		return lacks, false, err
	} else if readiness != causal.Ready && readiness != causal.Duplicate { // which may prove a fork
		return lacks, false, nil
	}
	if _, err = eng.DeliverLocal(ctx, [][]byte{bytes.Clone(encoded)}); errors.Is(err, errRefused) {
		return lacks, false, nil
	}
	return lacks, err == nil, err
}

// HoldsBack reports whether an entry of a log that was set aside may not leave yet. It was being written when the disk
// stopped taking writes, so a power cut could still take its idempotency record, until no retry is owed that any longer.
func (eng *Engine) HoldsBack(log *wal.Quarantined, e wal.Entry) bool {
	return eng.opts.ReadOnly && log.Pending(e) && time.Since(eng.openedAt) < idempotencyLife
}

// inherit takes over from a log that has just been set aside all that edit recovery will not bring back: its
// idempotency records, and the unsent edits that the store has. Only now does the store say where that log had got to.
// A full disk may have kept that start from flushing the records. It then applied nothing, so each start reads them until one has, as its eraNote shows.
func (eng *Engine) inherit() error {
	logs, q := eng.quarantined.Logs, eng.opts.Quarantine
	position := eng.applied.Load()
	if len(logs) == 0 || eng.opts.ReadOnly || !q.Fresh && (q.NewLogFrom != position+1 || eng.eras.found.Incarnation != 0) {
		return nil
	}
	old := logs[len(logs)-1]
	eng.quarantined.NewLogFrom = position + 1
	all, err := old.Notes(eng.history.Clock(), eng.saveIdempotencyRecord)
	if err != nil {
		return err
	}
	if !all || q.StoreLost {
		eng.eras.doubt()
	}
	if !q.Fresh {
		return nil
	}
	return eng.log.Inherit(old, eng.history.Clock(), eng.Watermark(), eng.volume.Room()/2)
}

func (eng *Engine) saveIdempotencyRecord(note []byte) error {
	note = bytes.Clone(note)
	id := noteID(note)
	if len(id) == 0 {
		return nil
	}
	if !eng.lock.awaitRoom(eng.ctx) {
		return context.Cause(eng.ctx)
	}
	eng.commitUnlogged(func(b *store.Batch) { b.SaveIdempotencyRecord(eng.store.Idempotency.Era(), id, note) })
	return nil
}
