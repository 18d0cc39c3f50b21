package salvage

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// pageKeys is how many keys are compared in one walk of the replica, which keeps old tables on the disk while it lasts.
const pageKeys = 4096

// firstKey is the lowest that is not reserved.
const firstKey = document.Prefix

// compare goes through every key that the replica or any folder has. A key that only the replica has may have been
// deleted in a folder.
func (r *run) compare() (err error) {
	r.step = StepComparing
	readers, err := newReaders(r.folders, firstKey)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, readers.close()) }()
	for from := firstKey; from != "" && err == nil; {
		err = r.Replica.Records(from, func(held *store.Records, at *causal.Frontier) (err error) {
			from, err = r.comparePage(readers, held, at)
			return err
		})
	}
	return err
}

// comparePage returns the key at which the next page begins, or "" after the last.
func (r *run) comparePage(readers readers, held *store.Records, at *causal.Frontier) (string, error) {
	for compared := 0; ; compared++ {
		var next []string
		for _, rd := range readers {
			next = rd.appendKeys(next)
		}
		if held.Valid() {
			next = append(next, held.Key())
		}
		if len(next) == 0 || held.Err() != nil {
			return "", held.Err()
		}
		key := slices.Min(next)
		if compared == pageKeys {
			return key, nil
		}
		var mine store.Record
		isHeld := held.Valid() && held.Key() == key
		if isHeld {
			mine = held.Peek()
		}
		if err := r.compareKey(key, readers, mine, at); err != nil {
			return "", fmt.Errorf("salvage %q: %w", key, err)
		} else if isHeld {
			held.Next()
		}
		r.report.Compared++
		if err := r.pause(); err != nil {
			return "", err
		}
	}
}

// compareKey lists a key, or queues it, or finds that the replica lacks nothing of it.
func (r *run) compareKey(key string, readers readers, mine store.Record, at *causal.Frontier) error {
	k := &record{run: r, key: key}
	defer k.close()
	held, err := k.read(readers, mine, at)
	if err != nil {
		return err
	}
	var j job
	why, err := k.doubt(held)
	if k.listed = why != ""; err == nil && why == whyUnproved {
		r.report.Listed++
		if j.flags, k.apart = onlyUnproved, len(k.unentered(held)) > 0; k.apart {
			k.listed = false
		} else {
			j.flags |= inDoubt
		}
		err = k.list(held, why)
	} else if err == nil && k.listed {
		r.report.Listed++
		if j.flags, err = inDoubt, k.list(held, why); why == whyEdge {
			j.flags |= awaitsEdge
		}
	} else if err == nil && k.sparesSuspect(held) {
		r.report.Listed++
		j.flags, err = spared, k.Observer.List(k.line(noteSpared))
	}
	if err != nil {
		return err
	}
	if err = k.edits(held, func(causal.Edit) error { return errEnough }); errors.Is(err, errEnough) {
		j.flags |= differs
		r.report.Written++
		k.noteEntered(held)
	} else if err != nil || j.flags == 0 {
		return err
	}
	if k.hasForgottenWrites(held) {
		j.flags |= forgetful
	}
	j.remnants, j.stamps = k.remnants, map[causal.Dot]int64{}
	for _, c := range k.copies {
		for _, v := range c.Versions {
			j.stamps[v.Dot] = v.Time
		}
	}
	return r.enqueue(key, j)
}

// read takes each folder's record of the key, and returns the replica's.
func (k *record) read(readers readers, mine store.Record, at *causal.Frontier) (*held, error) {
	for _, rd := range readers {
		c, err := rd.take(k.key, rd.takeStored(k.key))
		if k.copies = append(k.copies, c); err != nil {
			return nil, fmt.Errorf("read %s: %w", rd.Name, err)
		}
	}
	heads := mine.Cursor()
	own := &held{heads.Page(store.Limit{}), mine, at}
	err := errors.Join(heads.Err(), k.narrowDrops(own))
	for _, c := range k.copies {
		c.replay()
		k.reconcile(c, own)
		k.join(c)
	}
	return own, err
}
