package replica

import (
	"bytes"
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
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
func (r *Replica) Quarantined() Quarantined { return r.quarantined }

// surveyQuarantined reads little but indexes.
func (rc *recovery) surveyQuarantined() error {
	r := rc.r
	q := &r.quarantined
	q.All = causal.Clock{}
	for _, dir := range r.opts.Quarantine.Logs {
		log, err := wal.OpenQuarantined(r.volume, dir, r.opts.Member)
		if err != nil {
			return err
		}
		q.Logs = append(q.Logs, log)
		q.All.Join(log.Last)
	}
	q.Own = q.All.OfMember(r.opts.Member)
	return nil
}

// PutBack delivers a batch of a log that was set aside, as itself or not at all, and reports whether the replica
// then has it. If the batch must wait, lacks is an edit that it waits for. Otherwise it can never be delivered.
func (r *Replica) PutBack(ctx context.Context, encoded []byte) (lacks causal.Dot, has bool, err error) {
	b, err := causal.ParseBatch(encoded)
	if err != nil {
		return lacks, false, nil
	}
	var readiness causal.Readiness
	r.Inspect(func(clock causal.Clock) {
		if clock[b.First.Origin] == 0 { // it may have been delivered, removed and retired
			err = r.origins.check()
		}
		cover := r.origins.With(clock)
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
	if _, err = r.DeliverLocal(ctx, [][]byte{bytes.Clone(encoded)}); errors.Is(err, errRefused) {
		return lacks, false, nil
	}
	return lacks, err == nil, err
}

// HoldsBack reports whether an entry of a log that was set aside may not leave yet. It was being written when the disk
// stopped taking writes, so a power cut could still take its idempotency record, until no retry is owed that any longer.
func (r *Replica) HoldsBack(log *wal.Quarantined, e wal.Entry) bool {
	return r.opts.ReadOnly && log.Pending(e) && time.Since(r.openedAt) < idempotencyLife
}

// inherit takes over from a log that has just been set aside all that edit recovery will not bring back: its
// idempotency records, and the unsent edits that the store has. Only now does the store say where that log had got to.
// A full disk may have kept that start from flushing the records. It then applied nothing, so each start reads them until one has, as its eraNote shows.
func (rc *recovery) inherit() error {
	r, logs, q := rc.r, rc.r.quarantined.Logs, rc.r.opts.Quarantine
	position := r.applied.Load()
	if len(logs) == 0 || r.opts.ReadOnly || !q.Fresh && (q.NewLogFrom != position+1 || r.eras.found.Incarnation != 0) {
		return nil
	}
	old := logs[len(logs)-1]
	r.quarantined.NewLogFrom = position + 1
	all, err := old.Notes(r.history.Clock, rc.saveIdempotencyRecord)
	if err != nil {
		return err
	}
	if !all || q.StoreLost {
		r.eras.doubt()
	}
	if !q.Fresh {
		return nil
	}
	return r.log.Inherit(old, r.history.Clock, r.Watermark(), r.volume.Room()/2)
}

func (rc *recovery) saveIdempotencyRecord(note []byte) error {
	r := rc.r
	record, err := parseIdempotencyRecord(bytes.Clone(note))
	if err != nil || len(record.id) == 0 {
		return err
	}
	if !r.lock.awaitRoom(r.ctx) {
		return context.Cause(r.ctx)
	}
	b := r.store.NewBatch()
	b.SaveIdempotencyRecord(r.store.Idempotency.Era(), record.id, record.note)
	b.Commit(0)
	return nil
}
