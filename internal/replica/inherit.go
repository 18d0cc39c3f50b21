package replica

import (
	"bytes"
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/wal"
)

// Quarantine tells a replica of the logs that have been set aside.
type Quarantine struct {
	// Logs are their folders, the oldest first.
	Logs []string
	// Fresh says that no replica has run since the last was set aside, and StoreLost that its store went too.
	Fresh, StoreLost bool
	// PutBack are the Carriers that the store is known to have.
	PutBack causal.Clock
	// NewLogFrom is what Quarantined gave in the start that was fresh.
	NewLogFrom uint64
	// Own is what it last gave, since some of the files may have been discarded.
	Own causal.Clock
}

// Quarantined is what a replica knows of the logs that had been set aside when it was opened. None of it may be changed.
type Quarantined struct {
	// Logs has the oldest first.
	Logs []wal.Quarantined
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
	q.Logs, q.Own, q.All = nil, causal.Clock{}, causal.Clock{}
	for _, dir := range r.opts.Quarantine.Logs {
		log := wal.Quarantined{FS: r.volume, Dir: dir, Member: r.opts.Member}
		last, err := log.Last()
		if err != nil {
			return err
		}
		q.Logs = append(q.Logs, log)
		q.All.Join(last)
		q.Own.Join(last.OfMember(r.opts.Member))
		q.Own.Join(r.opts.Quarantine.Own)
	}
	return nil
}

// inherit takes over from a log that has just been set aside all that edit recovery will not bring back: its
// idempotency records, and the unsent edits that the store has. Only now does the store say where that log had got to.
// A full disk may have kept that start from flushing the records. It then applied nothing, so each start reads them until one has, as its eraNote shows.
func (rc *recovery) inherit() error {
	r, logs, q := rc.r, rc.r.quarantined.Logs, rc.r.opts.Quarantine
	position := r.applied.Load()
	if len(logs) == 0 || !q.Fresh && (q.NewLogFrom != position+1 || r.eras.found.Incarnation != 0) {
		return nil
	}
	old := logs[len(logs)-1]
	if r.quarantined.NewLogFrom = position + 1; q.Fresh && !q.StoreLost {
		if err := old.NoteMissing(position); err != nil {
			return err
		}
	}
	all, err := old.Notes(position, r.history.Clock, rc.saveIdempotencyRecord)
	if err != nil {
		return err
	}
	if !all || q.StoreLost {
		r.eras.doubt()
	}
	if !q.Fresh {
		return nil
	}
	if err := rc.surveyQuarantined(); err != nil { // again, for the files that are missing
		return err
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
