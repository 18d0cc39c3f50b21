package parent

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// This file has a home's part of the rules for a [causal.Ancestry].

// A reach says how far a home has had the origins and streams that an operation names. It must be taken before the operation's
// records are read. Those then have all that it covers, or the edits that removed that, and the operation's edits wait for them.
type reach struct {
	had     causal.Clock
	streams map[causal.Origin]bool
}

func (p *Parent) reachOf(op wire.Op, label causal.Dot) reach {
	named := causal.Clock{}
	for _, w := range op.Writes {
		for _, r := range slices.Concat(w.Ancestry.Known, w.Ancestry.Hearsay) {
			named.Raise(r.Last())
		}
		for _, name := range w.Names() {
			named.Raise(name)
		}
	}
	at, members := reach{causal.Clock{label.Origin: label.Counter - 1}, map[causal.Origin]bool{}}, p.r.Roster()
	delete(named, label.Origin)
	for _, name := range named.Dots() {
		if !isLabel(members, name.Origin) {
			continue
		} else if delete(named, name.Origin); !name.IsCopyLabel() {
			r, _, _ := p.receipt(name.Origin) // one that is damaged says nothing, like one that was given up
			at.had[name.Origin], at.streams[name.Origin] = r.Made, true
		}
	}
	if len(named) > 0 {
		p.r.Inspect(func(clock causal.Clock) {
			cover := causal.Cover{Clock: clock, Retired: p.r.Store().Retirements()}
			for origin := range named {
				at.had[origin] = cover.Last(origin)
			}
		})
	}
	return at
}

// lacked returns the names under which some of a write's ancestors may yet come. The write bans those, and does not wait for them.
func (at reach) lacked(ancestors causal.Ancestors, ended map[causal.Origin]bool) (names []causal.Range) {
	for _, r := range ancestors {
		r.After = max(r.After, at.had[r.Origin])
		if r.After >= r.Through {
			continue
		} else if at.streams[r.Origin] {
			names = append(names, r)
		} else if ended[r.Origin] {
			names = append(names, r, causal.CopyLabels(r))
		}
	}
	return names
}

// listed returns the ancestors that a write's version lists: those that the home has had.
// No clock has a salvage's copies, so one counts only if it is in the record, or if the write takes it whole wherever it is.
func (at reach) listed(lineage causal.Ancestors, live map[causal.Dot]bool, whole bool) (listed causal.Ancestors) {
	for _, r := range lineage {
		if had, ordered := at.had[r.Origin]; ordered && had > 0 {
			listed = listed.With(causal.Range{Origin: r.Origin, Through: min(r.Through, had)})
		} else if live[r.Last()] || whole && !ordered && r.Last().IsCopyLabel() {
			listed = listed.With(r)
		}
	}
	return listed
}

// listReplaced gives ancestors to the members' own versions in a change for an edge, if those may yet be lost. They are what has gone
// from the record. An edit's version leaves out what is not stable, which tells the edge to add that with its ancestors.
func (p *Parent) listReplaced(c causal.Change, gone []causal.Dropped) {
	if len(gone) == 0 {
		return
	}
	stable := p.r.StableFrontier().Stable
	var replaced []causal.Range
	for _, d := range slices.SortedFunc(slices.Values(gone), func(a, b causal.Dropped) int { return cmp.Compare(b.Stamp, a.Stamp) }) {
		if len(c.Removes) == 0 || stable(d.Dot) {
			replaced = append(replaced, causal.UpTo(d.Dot))
		}
	}
	for i := range c.Adds {
		if v := &c.Adds[i]; v.Name() == v.Dot && (len(c.Removes) > 0 || !stable(v.Dot)) {
			v.AddAncestors(replaced...)
		}
	}
}
