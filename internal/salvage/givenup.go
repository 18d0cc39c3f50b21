package salvage

import (
	"encoding/json"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// The cluster's clock covers the writes in a range that it has given up, so it cannot say which of them were replaced.
// The folders can, if together they have had every edit that may have changed the range. A key is then entered as if
// the cluster had never had its writes. That leaves a receipt in its record, so that a later delete is not undone.
//
// A key is still only listed if it may have been imported or written since, or if an edge may make its write again.

// A giveUp is one whose age is known.
type giveUp struct {
	generation uint64
	ranges     store.Ranges
	// needed has the edits of its age, and those that earlier salvages have listed: the folders must know what those replaced.
	needed causal.DotSet
}

// receipt returns a dot that no edit or label has, so that its ban chooses nothing and stays for good.
func (g *giveUp) receipt() causal.Dot {
	return causal.CopyLabel(causal.Dot{Origin: causal.NewOrigin(0, g.generation), Counter: 1})
}

// readGiveUps sets r.giveUps. It comes after the fence, which brings what other salvages have listed.
func (r *run) readGiveUps() error {
	members, err := r.Replica.Roster(r.ctx)
	if err != nil {
		return err
	}
	for _, s := range members.Salvages() {
		g, key := &giveUp{generation: s.Generation}, roster.AgeKey(s.Generation)
		if s.Emptied == "" || g.ranges.UnmarshalText([]byte(s.Emptied)) != nil {
			continue
		}
		for _, later := range members.Salvages() {
			if later.Generation >= s.Generation {
				g.needed, r.withheldBefore = g.needed.Union(later.Withheld), r.withheldBefore.Union(later.Withheld)
			}
		}
		err := r.Replica.Records(key, func(records *store.Records, _ *causal.Frontier) error {
			if !records.Valid() || records.Key() != key {
				return nil
			}
			var age roster.Age
			stored, err := records.Peek().Whole()
			if len(stored.Versions) == 1 && json.Unmarshal(stored.Versions[0].Value, &age) == nil {
				g.needed, r.giveUps = g.needed.Union(beyond(causal.Cover{}, age.Edits)), append(r.giveUps, g)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// soleGiveUp returns the give-up of the key that came after all the folders' stores, if there has been just one.
func (k *record) soleGiveUp() *giveUp {
	var generations []uint64
	for _, c := range k.copies {
		f := c.folder
		if emptied := within(f.emptied, k.key); !emptied && f.store == nil {
			continue
		} else if !emptied || f.forgotten || within(f.Unsure, k.key) {
			return nil
		}
		for generation, ranges := range f.emptiedBy {
			if within(ranges, k.key) && !slices.Contains(generations, generation) {
				generations = append(generations, generation)
			}
		}
	}
	for _, g := range k.giveUps {
		if len(generations) == 1 && generations[0] == g.generation {
			return g
		}
	}
	return nil
}

// weighGiveUp sets k.regains and k.regained.
func (k *record) weighGiveUp(mine *held) {
	if len(k.giveUps) == 0 || roster.Reserved(k.key) {
		return
	}
	g := k.soleGiveUp()
	if g == nil {
		return
	}
	var seen causal.DotSet
	for _, c := range k.copies {
		seen = seen.Union(c.seen)
	}
	whole := len(g.needed.Without(seen.Without(k.suspects))) == 0
	if mine.Bans.At(causal.Everything).Dots.Has(g.receipt()) {
		// A cut of an original that no folder has cannot be carried over to its copy.
		k.regained = whole || !slices.ContainsFunc(k.copies, func(c *copyOf) bool { return len(c.taken) > 0 })
		return
	}
	untouched := len(mine.Versions)+len(mine.Bans)+len(mine.Sums)+len(mine.Offsets) == 0
	if whole && untouched && !slices.ContainsFunc(k.copies, k.mayComeAnotherWay) {
		k.regains = g
	}
}

// mayComeAnotherWay reports whether a folder has a write of the key that an edge may make again, or that has been listed.
func (k *record) mayComeAnotherWay(c *copyOf) bool {
	return slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return isEdgeWrite(v) || k.withheldBefore.Has(v.Dot) }) ||
		slices.ContainsFunc(slices.Concat(c.Sums, c.Offsets), func(count causal.Count) bool {
			return count.OfStream() || k.withheldBefore.Has(count.Dot)
		})
}

// emptied reports whether the replica may lack any of a folder's versions of the key, whatever its clock says, and the folders cannot make up for that.
func (k *record) emptied(c *copyOf) bool {
	return k.regains == nil && !k.regained && within(c.folder.emptied, k.key)
}

// has reports whether the replica's record reflects an edit, as far as its clock can say.
func (k *record) has(d causal.Dot, mine *held) bool { return k.regains == nil && mine.at.Covers(d) }

// noteListed remembers the writes of a given-up key, which may now be imported.
func (k *record) noteListed() {
	for _, c := range k.copies {
		if len(k.giveUps) == 0 || !within(c.folder.emptied, k.key) {
			continue
		}
		for _, v := range c.Versions {
			k.withheld = append(k.withheld, causal.Only(v.Dot))
		}
		for _, sum := range c.Sums {
			if c.folder.last.Covers(sum.Dot) {
				k.withheld = append(k.withheld, causal.Only(sum.Dot))
			}
		}
	}
}
