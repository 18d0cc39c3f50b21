package document

import (
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// spellOutBans finds the paths that the context's bans have only as hashes, among those of the document and the patch.
func (d *draft) spellOutBans() {
	if d.Context.Bans.Abridged() {
		d.Context.Bans = d.Context.Bans.SpellOut(d.knownPaths())
	}
}

func (d *draft) knownPaths() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(d.doc.nodes)), maps.Keys(d.scope()))
}

// checkUnplacedBans refuses a write whose scope may hold bans that it cannot spell out. What those take would show when it arrived.
// A patch leaves a ban at each object that it goes into, so there is none inside a path that has none of that kind.
func (d *draft) checkUnplacedBans() error {
	hashed, unknown := d.kernel.Unplaced(d.knownPaths())
	removedObject := func(b causal.Ban) bool { return !b.Inside && d.scope()[b.Path] }
	if unknown && d.scope().replaces() || hashed && slices.ContainsFunc(d.Context.Bans, removedObject) {
		return fmt.Errorf("the context had no room to name all the fields that it saw replaced, and this replica lacks them: %w", ErrReadAgain)
	}
	return nil
}

// checkUnknownBans refuses a write over a part that its context may have seen replaced, and had no room to say so.
func (d *draft) checkUnknownBans() error {
	if d.edit.Versionless || !d.Context.Bans.Abridged() {
		return nil
	}
	for _, v := range d.doc.versions {
		doubted := d.kernel.Doubts(&v.Version)
		if !doubted && !d.Context.Bans.MayTakeFrom(&v.Version) {
			continue
		}
		for i := range v.parts {
			if p := &v.parts[i]; doubted && d.scope().covers(p.path) {
				return causal.ErrLacksReplacements
			} else if d.scope().covers(p.path) && !d.sees(p) {
				return fmt.Errorf("the context had no room to say whether it saw %q replaced: %w", p.path, ErrReadAgain)
			}
		}
	}
	return d.checkUnplacedBans()
}

// thinPartsShown names by their numbers the [Document.PartsShown] that the write replaces, since an edge's write carries no bans.
func (d *draft) thinPartsShown() {
	replaced := func(p *part) bool { return d.scope().covers(p.path) && p.bannedBy(d.Context.Bans) }
	var last *version
	for p := range d.doc.allParts {
		if p.of == last || !replaced(p) {
			continue
		}
		last = p.of
		i, found := slices.BinarySearchFunc(d.thinnedCuts, last.Dot, func(c causal.VersionCut, dot causal.Dot) int { return c.Dot.Compare(dot) })
		if !found {
			d.thinnedCuts = slices.Insert(d.thinnedCuts, i, causal.VersionCut{Dot: last.Dot})
		}
		d.thinnedCuts[i].Cut = d.thinnedCuts[i].Cut.With(last.cutOf(false, replaced))
	}
}
