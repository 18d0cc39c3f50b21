package salvage

import (
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/store"
)

// A salvage never enters an edge's write: only a parent may make that, together with its receipt, or it could be made twice.
// Until the edge has sent it again, its key is only listed. From then on the new making stands in for the folder's,
// as a copy would, and the rest of the key is entered.
//
// A receipt has only the last number that was made, and the last that was passed over, as when the edge no longer had it.
// Any write up to that one may have been made and replaced, or never made, so it is listed for good.

// receipts are what one party's say of each stream.
type receipts struct {
	made, passed causal.Clock
	// last has the dots of their versions.
	last map[causal.Origin][]causal.Dot
}

func newReceipts() receipts {
	return receipts{causal.Clock{}, causal.Clock{}, map[causal.Origin][]causal.Dot{}}
}

// read takes in those that a walk comes to.
func (rs receipts) read(records *store.Records) error {
	for ; records.Valid() && strings.HasPrefix(records.Key(), remaking.ReceiptPrefix); records.Next() {
		receipt, err := records.Peek().Whole()
		if err != nil {
			return err
		}
		made := remaking.LastMade(records.Key(), receipt.Versions)
		rs.made.Raise(made)
		rs.passed.Raise(causal.Dot{Origin: made.Origin, Counter: remaking.MakingsIn(receipt.Versions).Void})
		for _, v := range receipt.Versions {
			rs.last[made.Origin] = append(rs.last[made.Origin], v.Dot)
		}
	}
	return nil
}

// readReceipts sets those of the run, which are the replica's, and of each folder.
func (r *run) readReceipts() error {
	r.receipts = newReceipts()
	err := r.Replica.Records(remaking.ReceiptPrefix, func(records *store.Records, _ *causal.Frontier) error { return r.receipts.read(records) })
	for i := 0; i < len(r.folders) && err == nil; i++ {
		err = r.readFolderReceipts(r.folders[i])
	}
	return err
}

// readFolderReceipts takes the numbers from the store alone, since the log may have gaps.
func (r *run) readFolderReceipts(f *folder) error {
	if f.receipts = newReceipts(); f.store != nil && !f.loose {
		records := f.store.SoundRecords(remaking.ReceiptPrefix)
		if err := errors.Join(f.receipts.read(records), records.Close()); err != nil {
			return err
		}
	}
	if f.hasTrimmed && len(f.receipts.made.Beyond(r.receipts.made)) > 0 {
		r.warn("an edge may yet send writes again that %s has deleted or replaced: salvage once more when every edge has linked", f.Name)
	}
	if !slices.ContainsFunc(r.receipts.passed.Entries(), func(d causal.Dot) bool { return d.Counter > 0 }) {
		return nil
	}
	for b, err := range r.batches(f, causal.Cover{Clock: f.clock}) {
		if err != nil {
			return err
		} else if stream, receipt, _ := remaking.StepIn(b); stream != 0 {
			f.receipts.last[stream] = append(f.receipts.last[stream][:0], receipt.Dot)
		}
	}
	return nil
}

// mayBePassedOver reports whether a folder's version is an edge's write that may never be made again.
func (k *record) mayBePassedOver(v causal.Version, mine *held) bool {
	return !v.Tombstone && k.isLostMaking(v, mine) && k.receipts.passed.Covers(v.Name()) && !mine.Bans.At(causal.Everything).Has(&v) &&
		!slices.ContainsFunc(mine.Versions, func(own causal.Version) bool { return own.Name() == v.Name() })
}

// shortCounts returns the paths at which the replica may lack an edge's increments that a folder has, and that were passed over.
// A later sum of that stream then leaves them out, or comes with an offset that takes them off.
func (k *record) shortCounts(c *copyOf, mine *held) (paths []string) {
	for _, sum := range c.Sums {
		stream := sum.Dot.Origin
		if !sum.OfStream() || k.receipts.passed[stream] == 0 || !k.receipts.made.Covers(sum.Dot) ||
			!slices.ContainsFunc(c.folder.receipts.last[stream], func(d causal.Dot) bool { return k.isNew(d, mine) }) {
			continue
		}
		own, offset := mine.Sums.Find(sum.Path, stream), mine.Offsets.Find(sum.Path, stream)
		takenOff := offset.Dot.Counter > 0 && k.receipts.passed.Covers(offset.Dot) && !c.Offsets.Covers(offset)
		if own.Dot != sum.Dot || own.Amount != sum.Amount || takenOff {
			paths = append(paths, sum.Path)
		}
	}
	return paths
}

// hasOutlived reports whether a folder's store may have had another making of the replica's version, which is an edge's
// write, and has no trace of it left. It surely had one unless it has passed that number over. A folder that has trimmed
// nothing which the cluster lacks still has that making's ban.
func (k *record) hasOutlived(c *copyOf, v causal.Version) (maybe, surely bool) {
	f, label := c.folder, v.Name()
	maybe = isEdgeWrite(v) && !v.Tombstone && f.hasTrimmed && f.receipts.made.Covers(label) && !f.last.Covers(v.Dot) && !within(f.unreadable, k.key) &&
		!slices.ContainsFunc(c.Versions, func(other causal.Version) bool { return other.Name() == label })
	return maybe, maybe && !f.receipts.passed.Covers(label)
}

// isPassedOver reports whether the key is in doubt since the cluster or a folder has passed over some of an edge's writes.
func (k *record) isPassedOver(c *copyOf, mine *held) bool {
	return slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.mayBePassedOver(v, mine) }) || len(k.shortCounts(c, mine)) > 0 ||
		slices.ContainsFunc(mine.Versions, func(v causal.Version) bool { maybe, surely := k.hasOutlived(c, v); return maybe && !surely })
}

func isEdgeWrite(v causal.Version) bool { return v.Name() != v.Dot && !v.Name().IsCopyLabel() }

// isLostMaking reports whether a folder's version is an edge's write, in a making that the replica lacks.
func (k *record) isLostMaking(v causal.Version, mine *held) bool {
	return isEdgeWrite(v) && k.isNew(v.Dot, mine)
}

func (k *record) hasLostMaking(c *copyOf, mine *held) bool {
	return slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.isLostMaking(v, mine) })
}

// lacksEdgeWrite reports whether a folder has a write from an edge, of which the replica has had no making.
func (k *record) lacksEdgeWrite(c *copyOf, mine *held) bool {
	unmade := func(v causal.Version) bool { return k.isLostMaking(v, mine) && !k.receipts.made.Covers(v.Name()) }
	// One that has left no version is kept out by its ban, unless that must be dropped for the sake of another.
	unmadeFirst := func(f causal.First) bool { return !k.receipts.made.Covers(f.Label) }
	return slices.ContainsFunc(c.Versions, unmade) ||
		k.hasLostMaking(c, mine) && slices.ContainsFunc(k.Bans.At(causal.Everything).Firsts, unmadeFirst) ||
		slices.ContainsFunc(c.Sums, func(sum causal.Count) bool { return sum.OfStream() && !mine.Sums.Covers(sum) })
}

// lostMakingOf returns a folder's making of the same write as one of the replica's versions, or nil.
func (k *record) lostMakingOf(v causal.Version, mine *held) (*copyOf, *causal.Version) {
	if !isEdgeWrite(v) {
		return nil, nil
	}
	for _, c := range k.copies {
		for i, other := range c.Versions {
			if other.Name() == v.Name() && k.isLostMaking(other, mine) {
				return c, &c.Versions[i]
			}
		}
	}
	return nil, nil
}
