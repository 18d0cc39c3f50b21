package salvage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/store"
)

// No claim keeps apart two runs on either side of a cut or of a lost disk, so each writes a copy under the same label.
// Those behave as one version, as the remakings of an edge's write do:
//
//   - A copy is marked as remade, so whatever replaces one bans its label, and so replaces them all.
//   - Each run leaves a receipt. A member that finds a new one drops all but one copy of each label. Until then reads hide them.
//   - A copy of a copy bans its source, so it must be the one that stays. Each copy therefore lists its sources, and the one
//     with most stays, or the first of those. A copy then only ever gives way to one that outranks it, and the highest to none.

// sweptKey has a hash of the receipts' dots, once their doubles have been dropped.
const sweptKey = remaking.SalvagesKey + "/swept"

// receipt returns a run's first edit.
func (r *run) receipt() (causal.Edit, error) {
	run := remaking.Salvage{Entered: slices.Sorted(maps.Keys(r.entered)), Lost: r.lackedEdits().Without(r.suspects), After: causal.Clock{}}
	err := r.readReserved(remaking.SalvagesKey, func(mine *held) error {
		for _, v := range mine.Siblings() {
			run.After.Raise(v.Dot)
		}
		return nil
	})
	return causal.Edit{Key: remaking.SalvagesKey, Value: run.Encode()}, err
}

// noteEntered adds to r.entered the origins at which the key's lost writes were first made.
func (k *record) noteEntered(mine *held) {
	for _, v := range k.lacked(mine) {
		if label := v.Name(); label.IsCopyLabel() {
			v.Dot = label.Original()
		}
		k.entered[v.Dot.Origin] = true
	}
	for _, sum := range k.Sums {
		if !mine.Sums.Covers(sum) {
			k.entered[sum.Dot.Origin] = true
		}
	}
}

// DropDoubles goes through the records if no member has done so since the last salvage.
// Even a lone run can make doubles, since its folders may hold the copies of runs that were lost.
func DropDoubles(ctx context.Context, replica Replica, work *budget.Budget) error {
	r := &run{Options: Options{Replica: replica}, ctx: ctx, task: budget.Task{Budget: work}}
	digest, err := r.hashReceipts()
	if err != nil || digest == nil {
		return err
	}
	var swept []causal.Edit
	err = r.readReserved(sweptKey, func(mine *held) error {
		if slices.ContainsFunc(mine.Siblings(), func(v causal.Version) bool { return bytes.Equal(v.Value, digest) }) {
			return nil
		}
		return r.replace(&swept, sweptKey, causal.Edit{Value: digest}, mine, mine.Siblings())
	})
	for from := firstKey; from != "" && len(swept) > 0 && err == nil; {
		from, err = r.dropDoublesFrom(from)
	}
	if err != nil {
		return err
	}
	return r.amend(swept)
}

// hashReceipts returns the value for sweptKey, or nil if no run has written.
func (r *run) hashReceipts() (digest []byte, err error) {
	err = r.readReserved(remaking.SalvagesKey, func(mine *held) error {
		var dots []byte
		for _, v := range mine.Siblings() {
			dots = v.Dot.Append(dots)
		}
		if len(dots) > 0 {
			digest = fmt.Appendf(nil, `{"receipts":"%016x"}`, xxhash.Sum64(dots))
		}
		return nil
	})
	return digest, err
}

// dropDoublesFrom does one page of keys, and returns the key at which the next begins, or "".
func (r *run) dropDoublesFrom(from string) (next string, _ error) {
	var edits []causal.Edit
	err := r.Replica.Records(from, func(records *store.Records, at *causal.Frontier) error {
		for read := 0; records.Valid() && r.ctx.Err() == nil; records.Next() {
			if read++; read > pageKeys {
				next = records.Key()
				break
			}
			mine, err := (&record{run: r, key: records.Key()}).read(nil, records.Peek(), at)
			if doubles := causal.Doubles(mine.Versions); err == nil && len(doubles) > 0 {
				err = r.replace(&edits, records.Key(), causal.Edit{Tombstone: true, Making: causal.Unmaking}, mine, doubles)
			}
			if r.task.Yield(r.ctx); err != nil {
				return err
			}
		}
		return context.Cause(r.ctx)
	})
	if err != nil {
		return "", err
	}
	return next, r.amend(edits)
}

// sourcesAfter returns the sources of a copy of v: the earlier copies that it is made from.
func sourcesAfter(v causal.Version) causal.Ancestry {
	if v.Name() == v.Dot {
		return causal.Ancestry{}
	}
	sources := append(causal.Ancestors{causal.Only(v.Dot)}, v.Ancestry().Hearsay...)
	return causal.Ancestry{Hearsay: sources[:min(len(sources), causal.AncestorsMax)]}
}

// readReserved calls use with the replica's record of a reserved key, values and all.
func (r *run) readReserved(key string, use func(mine *held) error) error {
	return r.Replica.Records(key, func(records *store.Records, at *causal.Frontier) (err error) {
		mine := &held{at: at}
		if records.Valid() && records.Key() == key {
			mine.stored = records.Peek()
			if mine.Record, err = mine.stored.Whole(); err != nil {
				return err
			}
		}
		return use(mine)
	})
}

// replace appends an edit of a key that drops some of its versions.
func (r *run) replace(edits *[]causal.Edit, key string, e causal.Edit, mine *held, versions []causal.Version) error {
	cuts := map[causal.Dot]causal.Cut{}
	for _, v := range versions {
		cuts[v.Dot] = causal.CutAll
	}
	return (&record{run: r, key: key}).finish(e, cuts, mine, func(e causal.Edit) error {
		*edits = append(*edits, e)
		return nil
	})
}

func (r *run) amend(edits []causal.Edit) error {
	if len(edits) == 0 {
		return nil
	}
	return r.Replica.Amend(r.ctx, edits, func() error { return nil })
}
