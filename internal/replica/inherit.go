package replica

import (
	"bytes"
	"context"

	"depotledger.example/depot/internal/storage/wal"
)

// Quarantine tells a replica of the logs that have been set aside.
type Quarantine struct {
	// Logs are their folders, the oldest first.
	Logs []string
	// Fresh says that no replica has run since the last was set aside, and StoreLost that its store went too.
	Fresh, StoreLost bool
}

// Quarantined returns the logs that had been set aside when the replica was opened, the oldest first.
func (r *Replica) Quarantined() (logs []wal.Quarantined) {
	for _, dir := range r.opts.Quarantine.Logs {
		logs = append(logs, wal.Quarantined{FS: r.volume, Dir: dir, Member: r.opts.Member})
	}
	return logs
}

// inherit takes over from a log that has just been set aside all that edit recovery will not bring back: its
// idempotency records, and the unsent edits that the store has. Only now does the store say where that log had got to.
func (rc *recovery) inherit() error {
	r, logs := rc.r, rc.r.Quarantined()
	if len(logs) == 0 || !r.opts.Quarantine.Fresh {
		return nil
	}
	old, position, storeLost := logs[len(logs)-1], r.applied.Load(), r.opts.Quarantine.StoreLost
	if !storeLost {
		if err := old.NoteMissing(position); err != nil {
			return err
		}
	}
	all, err := old.Notes(position, r.history.Clock, rc.saveIdempotencyRecord)
	if err != nil {
		return err
	}
	if !all || storeLost {
		r.store.Idempotency.Doubt()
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
