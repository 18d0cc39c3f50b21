package salvage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

// A running sum includes all its origin's earlier increments, even one whose batch cannot be read. Entering it would show
// that part of the batch alone. So a sum that follows a gap is entered only if the patches that can be read account for it.

// unreadEdits returns those that the logs are known to have held, and that neither they nor the cluster can give.
func (r *run) unreadEdits() causal.DotSet {
	var readable causal.DotSet
	for _, f := range r.folders {
		readable = readable.Union(f.had)
	}
	return r.lackedEdits().Without(readable).Without(r.suspects)
}

// findGaps sets r.gaps, and sorts the increments of their origins.
func (r *run) findGaps() (err error) {
	if r.gaps = r.unreadEdits(); len(r.gaps) == 0 {
		return nil
	} else if r.pastGaps, err = r.newScratchTree(); err != nil {
		return err
	}
	for _, f := range r.folders {
		for b, err := range r.batches(f, r.Replica.Cover()) {
			for i := 0; err == nil && i < len(b.Edits) && r.gaps.Last(b.First.Origin) > 0; i++ {
				err = r.noteIncrements(&b.Edits[i], b.Dot(i))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// sumKey begins the keys in r.pastGaps of one running sum's increments. Each one's counter follows.
func sumKey(key, path string, origin causal.Origin) []byte {
	return binary.BigEndian.AppendUint64(codec.AppendBytes(codec.AppendBytes(nil, key), path), uint64(origin))
}

// noteIncrements saves the amount of each of an edit's running sums before it and after it, to 64 bits.
func (r *run) noteIncrements(e *causal.Edit, dot causal.Dot) error {
	if len(e.Sums) == 0 {
		return nil
	}
	var added map[string]int64
	patch, err := r.codec.Decode(e.Value)
	if err == nil {
		added, err = document.Increments(patch)
	}
	for i := 0; i < len(e.Sums) && err == nil; i++ {
		sum := e.Sums[i]
		amounts := codec.AppendInt(codec.AppendInt(nil, sum.Amount.Low-added[sum.Path]), sum.Amount.Low)
		err = r.pastGaps.put(r.ctx, binary.BigEndian.AppendUint64(sumKey(e.Key, sum.Path, dot.Origin), dot.Counter), amounts)
	}
	if undecodable(err) { // its sums are then unaccounted for
		return nil
	}
	return err
}

// countsLostIncrement reports whether a sum that the replica lacks has an increment from a gap.
func (k *record) countsLostIncrement(mine *held) (bool, error) {
	for _, sum := range k.Sums {
		known := mine.Sums.Find(sum.Path, sum.Dot.Origin)
		for _, c := range k.copies { // a store has whole batches, and no gap
			if stored := c.storedSums.Find(sum.Path, sum.Dot.Origin); stored.Dot.Counter > known.Dot.Counter && !c.folder.loose {
				known = stored
			}
		}
		if !k.gapBetween(sum.Dot.Origin, known.Dot.Counter, sum.Dot.Counter) {
			continue
		} else if lost, err := k.grewInGap(known, sum); lost || err != nil {
			return lost, err
		}
	}
	return false, nil
}

func (r *run) gapBetween(origin causal.Origin, after, through uint64) bool {
	return slices.ContainsFunc(r.gaps, func(gap causal.Range) bool {
		return gap.Origin == origin && max(gap.After, after) < min(gap.Through, through)
	})
}

// grewInGap follows a running sum from a known count to a later one, by the increments that can be read.
func (k *record) grewInGap(known, sum causal.Count) (grew bool, _ error) {
	prefix, counter, amount := sumKey(k.key, sum.Path, sum.Dot.Origin), known.Dot.Counter, known.Amount.Low
	step := func(next uint64, before, after int64) {
		grew = grew || before != amount && k.gapBetween(sum.Dot.Origin, counter, next)
		counter, amount = next, after
	}
	w := k.pastGaps.tree.Walk()
	for w.Seek(binary.BigEndian.AppendUint64(slices.Clip(prefix), counter+1), nil); w.Valid() && bytes.HasPrefix(w.Key(), prefix); w.Next() {
		amounts := codec.NewReader(w.Value())
		step(binary.BigEndian.Uint64(w.Key()[len(prefix):]), amounts.Int(), amounts.Int())
	}
	step(sum.Dot.Counter, sum.Amount.Low, sum.Amount.Low)
	return grew, errors.Join(w.Close(), k.pause())
}
