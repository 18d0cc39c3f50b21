package salvage

import (
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A salvage removes fields by cuts, and adds to counters by carried sums. Neither has any text, so this file spells them
// out: as patches for the feed, and as words for the list. The patches have no parts, and change no record.

// removedPaths returns the fields of the replica's document that some cuts and offsets take a value from, in order.
func (k *record) removedPaths(mine *held, cuts map[causal.Dot]causal.Cut, offsets causal.Counts) (paths []string, _ error) {
	if !document.IsKey(k.key) {
		return nil, nil
	}
	for dot, cut := range cuts {
		taken, err := k.pathsTaken(*find(&mine.Record, dot), mine, cut)
		if err != nil {
			return nil, err
		}
		paths = append(paths, taken...)
	}
	for _, offset := range offsets {
		if sum := mine.Sums.Find(offset.Path, offset.Dot.Origin); !mine.Offsets.Covers(sum) {
			paths = append(paths, offset.Path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// pathsTaken returns the fields that a cut takes from one of the replica's versions. One that cannot be decoded has none.
func (k *record) pathsTaken(v causal.Version, mine *held, cut causal.Cut) (paths []string, err error) {
	if v.Value, err = k.load(v, mine.stored); err == nil {
		paths, err = document.PathsTaken(v, mine.Bans, cut)
	}
	if undecodable(err) {
		return nil, nil
	}
	return paths, err
}

// withoutRewritten leaves out the paths at which, or inside which, a copy will write. Its own patch says that, unless
// it has a $max or a $min where the old value was cleared first. It also returns the fields that the copies will write.
func (k *record) withoutRewritten(paths []string, mine *held, cleared func(path string) bool) ([]string, document.Outline, error) {
	if len(paths) == 0 {
		return nil, nil, nil
	}
	rewritten, extremes := document.Outline{}, map[string]bool{}
	for c, v := range k.lacked(mine) {
		left, err := k.left(c, v, mine)
		var written []string
		if err == nil && left.live() {
			written, err = document.PathsTaken(causal.Version{Value: left.value}, nil, causal.CutAll)
			for _, path := range document.Extremes(left.value) {
				extremes[path] = true
			}
		}
		if err != nil && !undecodable(err) {
			return nil, nil, err
		}
		for _, path := range written {
			rewritten.Add(path)
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		_, has := rewritten[path]
		return has && !(extremes[path] && cleared(path))
	}), rewritten, nil
}

// nulls returns the paths at which a patch would have nulls, if it made some cuts and offsets.
func (k *record) nulls(mine *held, cuts map[causal.Dot]causal.Cut, offsets causal.Counts, by authors) ([]string, error) {
	removed, err := k.removedPaths(mine, cuts, offsets)
	var staying document.Outline
	if err == nil { // an edit that is in no log may have cleared any field
		removed, staying, err = k.withoutRewritten(removed, mine, func(path string) bool {
			return len(k.unlogged)+len(k.gaps) > 0 || by.removers.Cleared(path)
		})
	}
	if err != nil || len(removed) == 0 {
		return nil, err
	}
	for _, v := range mine.Siblings() {
		var kept []string
		if v.Apply(cuts[v.Dot]); !v.Tombstone {
			kept, err = k.pathsTaken(v, mine, causal.CutAll)
		}
		if err != nil {
			return nil, err
		}
		for _, path := range kept {
			staying.Add(path)
		}
	}
	replaced := mine.Offsets.Join(k.Offsets)
	for _, sum := range mine.Sums.Join(k.Sums) {
		if !replaced.Covers(sum) {
			staying.Add(sum.Path)
		}
	}
	return staying.Nulls(removed), nil
}

// An addition is how far some sum of the folders' is past the replica's.
type addition struct{ from, to causal.Count }

// additions returns what some carried sums add to the replica's counters.
func (k *record) additions(mine *held, carried causal.Counts) (added []addition) {
	counted := mine.Sums.Join(mine.Offsets).Join(k.Offsets)
	for _, sum := range carried {
		if !counted.Covers(sum) {
			added = append(added, addition{counted.Find(sum.Path, sum.Dot.Origin), sum})
		}
	}
	return added
}

// spellEach is spell for the settings of each of several authors.
func (k *record) spellEach(byAuthor map[string][]document.Setting, emit func(causal.Edit) error) error {
	for _, author := range slices.Sorted(maps.Keys(byAuthor)) {
		if err := k.spell(author, byAuthor[author], emit); err != nil {
			return err
		}
	}
	return nil
}

// spell emits edits whose patches say what some settings do.
func (k *record) spell(author string, settings []document.Setting, emit func(causal.Edit) error) error {
	patches, err := document.Spell(settings)
	for i := 0; i < len(patches) && err == nil; i++ {
		err = emit(causal.Edit{Value: patches[i], Tombstone: true, Author: author})
	}
	return err
}

// unlisted says what the folders have done to a listed document that its listed values cannot show.
func (k *record) unlisted(mine *held) (note string, _ error) {
	if !document.IsKey(k.key) {
		return "", nil
	}
	cuts, err := k.removals(mine)
	var paths []string
	if err == nil {
		paths, err = k.removedPaths(mine, cuts, k.Offsets.Keep(func(c causal.Count) bool { return !mine.Offsets.Covers(c) && !k.suspects.Has(c.Dot) }))
	}
	if err == nil {
		paths, _, err = k.withoutRewritten(paths, mine, func(string) bool { return false })
	}
	if len(paths) > 0 {
		note = fmt.Sprintf("; the folders have removed the fields %q, which the cluster still shows", paths)
	}
	for _, a := range k.additions(mine, k.Sums.Keep(func(c causal.Count) bool { return k.isLost(c.Dot, mine) })) {
		s := document.IncrementBetween(a.to.Path, a.from.Amount, a.to.Amount)
		note += fmt.Sprintf("; the cluster lacks %s at %q", s.JSON, s.Path)
	}
	return note, err
}

// isLost reports whether a dot is of an edit that some folder has had, and that the replica surely lacks.
// The dot of a running sum need not be any edit's.
func (k *record) isLost(d causal.Dot, mine *held) bool {
	return k.isNew(d, mine) && slices.ContainsFunc(k.folders, func(f *folder) bool { return f.last.Covers(d) })
}
