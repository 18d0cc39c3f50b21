package salvage

import (
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/store"
)

// A salvage never enters an edge's write: only a parent may make that, together with its receipt, or it could be made twice.
// Until the edge has sent it again, its key is only listed. From then on the new making stands in for the folder's,
// as a copy would, and the rest of the key is entered.

// readReceipts sets r.made.
func (r *run) readReceipts() error {
	r.made = causal.Clock{}
	return r.Replica.Records(remaking.ReceiptPrefix, func(records *store.Records, _ *causal.Frontier) error {
		for ; records.Valid() && strings.HasPrefix(records.Key(), remaking.ReceiptPrefix); records.Next() {
			receipt, err := records.Peek().Whole()
			if err != nil {
				return err
			}
			r.made.Raise(remaking.LastMade(records.Key(), receipt.Versions))
		}
		return nil
	})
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
	unmade := func(v causal.Version) bool { return k.isLostMaking(v, mine) && !k.made.Covers(v.Name()) }
	// One that has left no version is kept out by its ban, unless that must be dropped for the sake of another.
	unmadeFirst := func(f causal.First) bool { return !k.made.Covers(f.Label) }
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
