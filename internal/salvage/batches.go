package salvage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// This file decides which keys are entered together, so that no reader sees part of a lost batch:
//
//   - If all the edits fit in one batch, they go in one.
//   - Otherwise each log that has all its folder's lost edits is replayed in stages. A stage is one batch, and brings
//     its keys to the state that they had between two batches of that log. So batches may overlap in chains of any length.
//   - The keys that are left go in the order of their last writes, newest first. If a log lacks some lost edits, nothing
//     says which keys their batches wrote. But none of those keys was last written earlier than its batch.

const (
	// defaultBatchBytes is where a batch ends, if it can. That is some thousands of edits, which the write lock is held to apply.
	defaultBatchBytes = 4 << 20
	// batchBytesMax is where it must end. A link carries 32 MiB.
	batchBytesMax = 24 << 20
	// editBytes is about what an edit takes in memory, apart from its lists.
	editBytes = 256
)

const warnSplit = "some writes that belong together took more than one batch, and may have shown in part until the salvage ended"

// errArrived says that the replica has received some of the folders' edits since a batch was drafted.
var errArrived = errors.New("lost edits have arrived")

// A job is a key that differs from the replica's.
type job struct {
	key   string
	bytes int // of its edits
	// listed says that the key is in doubt, and only loses its undecodable values.
	listed bool
	// direct keeps it out of the stages.
	direct bool
}

// A queue has each job twice: by its key, and by the time of its last write.
type queue struct {
	*scratchTree
	bytes int
}

const tableByKey, tableByTime = 'k', 't'

func (j job) encode() []byte {
	return codec.AppendBool(codec.AppendBool(codec.AppendUint(codec.AppendBytes(nil, j.key), j.bytes), j.listed), j.direct)
}

func parseJob(value []byte) job {
	r := codec.NewReader(value)
	return job{key: string(r.Bytes()), bytes: int(r.Uint()), listed: r.Bool(), direct: r.Bool()}
}

func sizeOf(edits ...causal.Edit) (bytes int) {
	for _, e := range edits {
		bytes += editBytes + len(e.Key) + len(e.Value) + e.Bans.Size() + e.Sums.Memory() + e.Carried.Memory() + e.Offsets.Memory()
		for _, a := range e.Awaits {
			bytes += causal.AwaitedBytes + len(a.Cut)
		}
	}
	return bytes
}

// enqueue notes that the key needs some edits.
func (k *record) enqueue(edits []causal.Edit) error {
	j := job{key: k.key, bytes: sizeOf(edits...), listed: k.listed, direct: k.listed}
	for _, c := range k.copies { // a stage would leave a value that a suspect edit has removed, and a later run would only list that
		j.direct = j.direct || slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.suspects.Has(v.Dot) })
	}
	k.queue.bytes += j.bytes
	newestFirst := binary.BigEndian.AppendUint64([]byte{tableByTime}, ^uint64(k.lastWritten()))
	return errors.Join(
		k.queue.put(k.ctx, append([]byte{tableByKey}, k.key...), j.encode()),
		k.queue.put(k.ctx, append(newestFirst, k.key...), j.encode()),
	)
}

// lastWritten returns the highest stamp in the folders' records. A delete that has been trimmed leaves none, and counts as the latest.
func (k *record) lastWritten() (stamp int64) {
	for _, sum := range k.Sums {
		stamp = max(stamp, sum.Time)
	}
	for _, c := range k.copies {
		for _, v := range c.Versions {
			stamp = max(stamp, v.Time, c.Floor)
		}
		for _, gone := range c.Gone { // its successor's clock may have been behind
			stamp = max(stamp, gone.Stamp)
		}
	}
	return cmp.Or(stamp, math.MaxInt64)
}

// write enters the keys in the queue.
func (r *run) write() error {
	r.step = StepWriting
	if r.queue.bytes > r.BatchBytes {
		for _, f := range r.folders {
			if err := r.replay(f); err != nil {
				return fmt.Errorf("replay the log of %s: %w", f.Name, err)
			}
		}
	}
	return r.enterNewestFirst()
}

// replay enters in stages the keys that a folder's batches of several edits wrote.
func (r *run) replay(f *folder) (err error) {
	log := &folder{Source: Source{Name: f.Name}, log: f.log, last: f.last, emptied: f.emptied, stage: causal.Clock{}}
	if log.sorted, err = r.newScratchTree(); err != nil {
		return err
	}
	defer log.close()
	if err := r.sortLog(log); err != nil {
		return err
	}
	if len(beyond(r.Replica.Cover(), f.clock).Union(f.Beyond).Without(log.replayed).Without(r.suspects)) > 0 {
		r.warn("the log of %s lacks some of its writes, so their batches are unknown, and may have shown in part until the salvage ended", f.Name)
		return nil
	}
	jobs, bytes := map[string]job{}, 0
	for b, err := range r.batches(log, causal.Cover{}) {
		if err != nil {
			return err
		} else if len(b.Edits) == 1 || !log.replayed.Has(b.First) {
			continue
		}
		added, err := r.queue.addJobs(jobs, b)
		if err != nil {
			return err
		}
		log.stage.Raise(b.Last())
		if bytes += added; bytes >= r.BatchBytes {
			if err := r.enter(slices.Collect(maps.Values(jobs)), log); err != nil {
				return err
			}
			jobs, bytes = map[string]job{}, 0
		}
	}
	return r.enter(slices.Collect(maps.Values(jobs)), log)
}

// addJobs adds those of a batch's keys to a stage. It returns a bound on the bytes that this adds to the stage's edits.
func (q *queue) addJobs(stage map[string]job, b *causal.Batch) (bytes int, _ error) {
	for _, e := range b.Edits {
		if _, added := stage[e.Key]; !added {
			value, err := q.tree.Get(append([]byte{tableByKey}, e.Key...))
			if err != nil {
				return 0, err
			}
			j := parseJob(value)
			if value == nil || j.direct {
				continue
			}
			stage[e.Key], bytes = j, bytes+j.bytes
		}
		decoded, _ := envelope.Length(e.Value) // it was checked on its way into the log
		bytes += sizeOf(e) - len(e.Value) + decoded
	}
	return bytes, nil
}

// enterNewestFirst enters what the stages have left. Keys with one stamp go together, since one batch may have written them.
func (r *run) enterNewestFirst() (err error) {
	const stampEnd = 9
	w := r.queue.tree.Walk()
	defer func() { err = errors.Join(err, w.Close()) }()
	var jobs []job
	bytes, lastStamp := 0, ""
	for w.Seek([]byte{tableByTime}, nil); w.Valid(); w.Next() {
		j, stamp := parseJob(w.Value()), string(w.Key()[:stampEnd])
		if bytes >= r.BatchBytes && stamp != lastStamp || bytes >= batchBytesMax {
			if err := r.enter(jobs, r.folders...); err != nil {
				return err
			}
			jobs, bytes = nil, 0
		}
		jobs, bytes, lastStamp = append(jobs, j), bytes+j.bytes, stamp
	}
	if w.Err() != nil {
		return nil // Close returns that
	}
	return r.enter(jobs, r.folders...)
}

// enter gives some keys what the folders have of them, in one batch unless no link could carry that.
//
// It drafts with no lock. An edit takes only from the versions that it names, so a client's write that
// comes meanwhile is simply concurrent with it. Only the arrival of a lost edit makes the draft wrong.
func (r *run) enter(jobs []job, folders ...*folder) error {
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Compare(a.key, b.key) })
	for len(jobs) > 0 {
		lacked := r.lackedEdits()
		edits, rest, err := r.draft(jobs, folders)
		if err == nil && len(edits) > 0 {
			err = r.Replica.Amend(r.ctx, edits, func() error {
				if !slices.Equal(lacked, r.lackedEdits()) {
					return errArrived
				}
				return nil
			})
		}
		if errors.Is(err, errArrived) {
			continue
		} else if err != nil {
			return err
		}
		if jobs = rest; len(jobs) > 0 {
			r.warn(warnSplit)
		}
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

// draft returns one batch's edits for some jobs, which are in key order, and the jobs that it has not finished.
func (r *run) draft(jobs []job, folders []*folder) (edits []causal.Edit, rest []job, err error) {
	readers := newReaders(folders, jobs[0].key)
	err = r.Replica.Records(jobs[0].key, func(held *store.Records, at *causal.Frontier) error {
		for room := batchBytesMax; len(jobs) > 0 && room > 0; {
			var mine store.Record
			if held.SkipTo(jobs[0].key); held.Valid() && held.Key() == jobs[0].key {
				mine = held.Peek()
			}
			drafted, whole, err := r.draftKey(jobs[0], readers, mine, at, room)
			if err = cmp.Or(err, held.Err(), r.pause()); err != nil {
				return fmt.Errorf("salvage %q: %w", jobs[0].key, err)
			}
			if edits, room = append(edits, drafted...), room-sizeOf(drafted...); !whole {
				break
			}
			jobs = jobs[1:]
		}
		return nil
	})
	return edits, jobs, errors.Join(err, readers.close())
}

// draftKey is record.edits for a job.
func (r *run) draftKey(j job, readers readers, mine store.Record, at *causal.Frontier, room int) (_ []causal.Edit, whole bool, _ error) {
	readers.skipTo(j.key)
	k := &record{run: r, key: j.key, listed: j.listed}
	defer k.close()
	held, err := k.read(readers, mine, at)
	if err != nil {
		return nil, false, err
	}
	if readers[0].stage != nil {
		// The key is sound in the end, but an edge may have written it on the way. Or a salvage may have,
		// and then a later stage could not tell which of the log's versions a copy stands for.
		isLostCopy := func(v causal.Version) bool { return v.Name().IsCopyLabel() && k.isNew(v.Dot, held) }
		if why, err := k.doubt(held); why != "" || err != nil || slices.ContainsFunc(k.copies[0].Versions, isLostCopy) {
			r.warn(warnSplit)
			return nil, true, err
		}
	}
	return k.edits(held, room)
}
