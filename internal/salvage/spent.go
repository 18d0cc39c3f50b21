package salvage

import "depotledger.example/depot/internal/causal"

// reconcile allows for the spent sums that a folder or the replica has dropped (R36). The folder's copy loses the counts
// that the replica has dropped, and gains an offset for each of the replica's sums that the folder has. A table shows
// nothing by what it lacks if its key has been given up or cannot be read, or if a dot may have been used twice.
func (k *record) reconcile(c *copyOf, mine *held) {
	if !within(c.folder.emptied, k.key) {
		kept := func(count causal.Count) bool {
			return k.suspects.Has(count.Dot) || !mine.HasDropped(count, mine.at.HasEnded)
		}
		c.Sums, c.Offsets = c.Sums.Keep(kept), c.Offsets.Keep(kept)
	}
	if f := c.folder; f.stored != nil && !within(f.unreadable, k.key) {
		spent := mine.Sums.Keep(func(sum causal.Count) bool { return !k.suspects.Has(sum.Dot) && c.HasDropped(sum, f.stored.HasEnded) })
		c.Offsets = c.Offsets.Join(spent.Bare())
	}
}
