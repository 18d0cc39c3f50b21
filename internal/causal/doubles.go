package causal

import "slices"

// CopyOf returns the label of a salvage's copy that holds a value, or else zero. Two with one label are the same write.
func (v *Version) CopyOf() Dot {
	if label, remade := making(v.Author); remade && !v.Tombstone && label.IsCopyLabel() {
		return label
	}
	return Dot{}
}

// Doubles returns, of some versions in dot order, the copies that another with their label outranks.
// The one with most sources ranks highest, or the first of those.
func Doubles(versions []Version) (doubles []Version) {
	if len(versions) < 2 {
		return nil
	}
	var copies []Version
	for i := range versions {
		if versions[i].CopyOf() != (Dot{}) {
			copies = append(copies, versions[i])
		}
	}
	slices.SortStableFunc(copies, func(a, b Version) int { return len(b.Ancestry().Hearsay) - len(a.Ancestry().Hearsay) })
	met := map[Dot]bool{}
	for _, v := range copies {
		if met[v.CopyOf()] {
			doubles = append(doubles, v)
		}
		met[v.CopyOf()] = true
	}
	return doubles
}

// WithoutDoubles returns r with a tombstone in place of each double. It leaves r as it is.
func (r Record) WithoutDoubles() Record {
	doubles := Doubles(r.Versions)
	if len(doubles) > 0 {
		r.Versions = slices.Clone(r.Versions)
	}
	for _, v := range doubles {
		i, _ := findVersion(r.Versions, v.Dot)
		r.Versions[i].Apply(CutAll)
	}
	return r
}
