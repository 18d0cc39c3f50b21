package replica

import (
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// This file keeps a version from gathering descriptions that fit none of its parts (R21). Any number
// of members can each describe a megabyte of paths, and a version's cut is always held whole.

// smallCutBytes is the most that is stored without a look at the version's parts.
const smallCutBytes = 4 << 10

func fitsAlways(string) bool { return true }

// fitting returns the test of whether a description fits v. It parses v only if it is used.
func (d documents) fitting(v causal.Version) func(description string) bool {
	return lazily(func() func(string) bool {
		var err error
		if v.Tombstone {
			return document.Parts{}.Fit
		} else if v.Value, err = d.r.values.Decode(v.Value); err != nil {
			return fitsAlways
		} else if parts, err := document.PartsOf(v); err == nil {
			return parts.Fit
		}
		return fitsAlways
	})
}

// fittingStored is fitting for a covered dot. Nothing fits a version that has gone.
func (d documents) fittingStored(key string, dot causal.Dot) func(description string) bool {
	return lazily(func() func(string) bool { return d.fittingHeld(key, dot, smallCutBytes) })
}

// fittingHeld passes every description if so many more bytes would leave the version's cut small.
func (d documents) fittingHeld(key string, dot causal.Dot, bytes int) func(description string) bool {
	record, err := d.r.store.Read(key)
	if err != nil {
		return fitsAlways
	}
	defer record.Close()
	c := record.Cursor()
	if c.SkipThrough(causal.Dot{Origin: dot.Origin, Counter: dot.Counter - 1}); c.Valid() && c.Head().Dot == dot {
		if len(c.Head().Cut)+bytes < smallCutBytes {
			return fitsAlways
		} else if v, ok := c.Take(true); ok {
			v.Value = slices.Clone(v.Value)
			return d.fitting(v)
		}
	} else if c.Err() == nil && d.r.origins.committed().Covers(dot) { // or it is in the group that is being filled
		return document.Parts{}.Fit
	}
	return fitsAlways
}

func lazily(test func() func(string) bool) func(string) bool {
	test = sync.OnceValue(test)
	return func(description string) bool { return test()(description) }
}

// narrow drops from an edit's change the descriptions that fit nothing here. It reads the record, so it passes over the usual ones:
// a few paths of a version that had gone from the edit's origin, and so will soon go from here. It needs the write lock.
func (d documents) narrow(e *causal.Edit, change *causal.Change) {
	bytes := 0
	for _, r := range change.Cuts {
		if r.Cut.Describes() {
			bytes += len(r.Cut)
		}
	}
	if bytes == 0 || bytes < smallCutBytes && !slices.ContainsFunc(e.Replaces, func(p causal.Replaced) bool { return p.Unseen }) {
		return
	}
	cuts := change.Cuts
	change.Cuts = nil
	for _, r := range cuts {
		sum := causal.RemovalSum{Dot: r.Dot, Fits: lazily(func() func(string) bool { return d.fittingHeld(e.Key, r.Dot, len(r.Cut)) })}
		sum.Add(r.Cut)
		change.Cuts = append(change.Cuts, sum.Change().Cuts...)
	}
}
