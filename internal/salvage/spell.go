package salvage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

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
		v := *find(&mine.Record, dot)
		value, err := k.load(v, mine.stored)
		var taken []string
		if v.Value = value; err == nil {
			taken, err = document.PathsTaken(v, mine.Bans, cut)
		}
		if err != nil && !undecodable(err) {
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

// withoutRewritten leaves out the paths at which, or inside which, a copy will write. Its own patch says that.
func (k *record) withoutRewritten(paths []string, mine *held) ([]string, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	rewritten := map[string]bool{}
	for c, v := range k.lacked(mine) {
		left, err := k.left(c, v, mine)
		var written []string
		if err == nil && left.live() {
			written, err = document.PathsTaken(causal.Version{Value: left.value}, nil, causal.CutAll)
		}
		if err != nil && !undecodable(err) {
			return nil, err
		}
		for _, path := range written {
			for ; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
				if _, removed := slices.BinarySearch(paths, path); removed {
					rewritten[path] = true
				}
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return rewritten[path] }), nil
}

// increments returns, by author, what some carried sums add to the replica's counters.
func (k *record) increments(mine *held, carried causal.Counts) map[string][]document.Setting {
	byAuthor, counted := map[string][]document.Setting{}, mine.Sums.Join(mine.Offsets).Join(k.Offsets)
	for _, sum := range carried {
		if !counted.Covers(sum) {
			author := causal.ParseByline(sum.Author).Name
			byAuthor[author] = append(byAuthor[author], document.IncrementBetween(counted.Find(sum.Path, sum.Dot.Origin), sum))
		}
	}
	return byAuthor
}

// remover returns the author of the key's lost removals. Whatever removes leaves a version, but a record does not say
// which version removed what. So it is the latest one's for a value, and nobody's for a document that several have written.
func (k *record) remover(mine *held) (author string) {
	var latest int64
	authors := map[string]bool{}
	for _, v := range k.lacked(mine) {
		name := causal.ParseByline(v.Author).Name
		if authors[name] = true; v.Time >= latest {
			author, latest = name, v.Time
		}
	}
	if len(authors) > 1 && document.IsKey(k.key) {
		return ""
	}
	return author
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
		paths, err = k.withoutRewritten(paths, mine)
	}
	if len(paths) > 0 {
		note = fmt.Sprintf("; the folders have removed the fields %q, which the cluster still shows", paths)
	}
	added := k.increments(mine, k.Sums.Keep(func(c causal.Count) bool { return k.isLost(c.Dot, mine) }))
	for _, author := range slices.Sorted(maps.Keys(added)) {
		for _, s := range added[author] {
			note += fmt.Sprintf("; the cluster lacks %s at %q", s.JSON, s.Path)
		}
	}
	return note, err
}

// isLost reports whether a dot is of an edit that some folder has had, and that the replica surely lacks.
// The dot of a running sum need not be any edit's.
func (k *record) isLost(d causal.Dot, mine *held) bool {
	return k.isNew(d, mine) && slices.ContainsFunc(k.folders, func(f *folder) bool { return f.last.Covers(d) })
}
