package salvage

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A salvage makes all its edits in one atomic step, so no reader sees part of a lost batch, whatever the batches were.
// They go as one batch if a link can carry that, and otherwise as a state delta.

const (
	// defaultBatchBytes is the most that goes as a batch. A link carries 32 MiB.
	defaultBatchBytes = 24 << 20
	// editBytes is about what an edit takes in memory, apart from its lists.
	editBytes = 256
)

var (
	// errArrived says that the replica has received some of the folders' edits since the salvage's were drafted.
	errArrived = errors.New("lost edits have arrived")
	// errEnough ends the drafting of edits early.
	errEnough = errors.New("no more edits are wanted")
)

func sizeOf(e causal.Edit) int {
	bytes := editBytes + len(e.Key) + len(e.Value) + len(e.Author) + e.Bans.Size() + e.Carried.Memory() + e.Offsets.Memory()
	for _, a := range e.Awaits {
		bytes += causal.AwaitedBytes + len(a.Cut)
	}
	return bytes
}

// write enters the keys in the queue.
//
// It drafts with no lock. An edit takes only from the versions that it names, so a client's write that
// comes meanwhile is simply concurrent with it. Only the arrival of a lost edit makes the draft wrong.
func (r *run) write() error {
	r.step = StepWriting
	for !r.DryRun {
		lacked := r.lackedEdits()
		err := r.enter(func() error {
			if !slices.Equal(lacked, r.lackedEdits()) {
				return errArrived
			}
			return r.checkClaims()
		})
		if !errors.Is(err, errArrived) {
			return err
		}
	}
	return nil
}

func (r *run) enter(check func() error) error {
	var batch []causal.Edit
	bytes := 0
	for e, err := range r.draft {
		if err != nil {
			return err
		} else if batch, bytes = append(batch, e), bytes+sizeOf(e); bytes > r.BatchBytes {
			break
		}
	}
	if bytes > r.BatchBytes {
		return r.Replica.Install(r.ctx, r.draft, check)
	} else if len(batch) > 0 {
		return r.Replica.Amend(r.ctx, batch, check)
	}
	return nil
}

// lackedEdits returns those that the folders are known to have held, and that the replica lacks.
func (r *run) lackedEdits() causal.DotSet {
	last := causal.Clock{}
	for _, f := range r.folders {
		last.Join(f.last)
	}
	return beyond(r.Replica.Cover(), last)
}

// draft yields the edits of every job, in key order.
func (r *run) draft(yield func(causal.Edit, error) bool) {
	receipt, err := r.receipt()
	if err != nil {
		yield(causal.Edit{}, err)
		return
	}
	begun := false
	emit := func(e causal.Edit) error {
		if !begun && !yield(receipt, nil) {
			return errEnough
		} else if begun = true; !yield(e, nil) {
			return errEnough
		}
		return nil
	}
	err = r.eachJob(differs, func(k *record, mine *held) error { return k.edits(mine, emit) })
	if err != nil && !errors.Is(err, errEnough) {
		yield(causal.Edit{}, err)
	}
}
