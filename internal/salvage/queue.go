package salvage

import (
	"cmp"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/store"
)

// A job says what is to be done about a key. The queue has one, under that key, for each that is listed or differs.
type job struct {
	flags flags
	// remnants are the record's when it was judged. A failing disk may give others, for which that does not hold.
	remnants uint64
	// stamps are those of the folders' versions.
	stamps map[causal.Dot]int64
}

type flags byte

const (
	differs      flags = 1 << iota // it needs edits
	inDoubt                        // it is listed, and only loses its undecodable values
	spared                         // it is listed, and is entered but for the removal of a suspect version
	forgetful                      // as record.hasForgottenWrites says
	heldBack                       // it is listed, since a batch wrote it together with another that is
	onlyUnproved                   // it is listed only for unproved versions, which hold no unsent batch back
	awaitsEdge                     // it is listed only until an edge has sent its write again
)

// is reports whether the job has any of some flags.
func (j job) is(some flags) bool { return j.flags&some != 0 }

func (r *run) enqueue(key string, j job) error {
	value := codec.AppendUint([]byte{byte(j.flags)}, j.remnants)
	for dot, stamp := range j.stamps {
		value = codec.AppendInt(dot.Append(value), stamp)
	}
	return r.queue.put(r.ctx, []byte(key), value)
}

func parseJob(value []byte) job {
	r := codec.NewReader(value[1:])
	j := job{flags(value[0]), r.Uint(), map[causal.Dot]int64{}}
	for r.More() {
		dot := causal.ReadDot(r)
		j.stamps[dot] = r.Int()
	}
	return j
}

// walkQueue calls visit with each job, in key order.
func (r *run) walkQueue(visit func(key string, j job) error) (err error) {
	jobs := r.queue.tree.Walk()
	for jobs.Seek([]byte(firstKey), nil); jobs.Valid() && err == nil; jobs.Next() {
		err = cmp.Or(visit(string(jobs.Key()), parseJob(jobs.Value())), r.pause())
	}
	return errors.Join(err, jobs.Close())
}

// eachJob reads the keys whose jobs have a flag, in order, and calls use with the folders' record and the replica's.
func (r *run) eachJob(flag flags, use func(*record, *held) error) (err error) {
	readers, err := newReaders(r.folders, firstKey)
	if err != nil {
		return err
	}
	jobs := r.queue.tree.Walk()
	for jobs.Seek([]byte(firstKey), nil); jobs.Valid() && err == nil; {
		err = r.Replica.Records(string(jobs.Key()), func(records *store.Records, at *causal.Frontier) error {
			for n := 0; n < pageKeys && jobs.Valid(); n++ {
				if j := parseJob(jobs.Value()); j.is(flag) {
					k := &record{run: r, key: string(jobs.Key()), listed: j.is(inDoubt)}
					if err := k.revisit(j, readers, records, at, use); err != nil {
						return err
					}
				}
				jobs.Next()
			}
			return nil
		})
	}
	return errors.Join(err, jobs.Close(), readers.close())
}

// revisit reads the key again, with walks that have not passed it, and calls use with the replica's record.
func (k *record) revisit(j job, readers readers, records *store.Records, at *causal.Frontier, use func(*record, *held) error) error {
	var stored store.Record
	if records.SkipTo(k.key) {
		stored = records.Peek()
	}
	readers.skipTo(k.key)
	defer k.close()
	mine, err := k.read(readers, stored, at)
	if err = cmp.Or(err, records.Err()); err == nil && k.remnants != j.remnants {
		err = errReadsDiffer
	} else if err == nil {
		err = use(k, mine)
	}
	if err != nil {
		return fmt.Errorf("salvage %q: %w", k.key, err)
	}
	return k.pause()
}
