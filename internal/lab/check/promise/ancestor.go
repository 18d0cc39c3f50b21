package promise

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// A write can reach a replica ahead of the edits that it descends from. This file says which of its ancestors
// it must replace even so, by the rules under "Ancestors" in docs/protocol.md.

// ancestorsMax is how many dots a version is documented to remember.
const ancestorsMax = 16

// ancestor is a version that a context named.
type ancestor struct {
	*version
	// recalled says that a read named it on behalf of a sibling, which reads stop doing once that is stable.
	recalled bool
}

// traceLines works out each version's line. A parent was sent before its heir, so one pass in that order does.
func (m *model) traceLines(l *lot) {
	sent := slices.DeleteFunc(slices.Clone(l.requests), func(r *request) bool { return len(r.attempts) == 0 })
	slices.SortFunc(sent, func(a, b *request) int { return cmp.Compare(a.attempts[0].Start, b.attempts[0].Start) })
	// Tombstones count towards the limit and cannot be seen, so any earlier write of the key is taken to.
	earlier := map[string]int{}
	whole := map[*version]bool{}
	for _, r := range sent {
		for _, v := range r.versions {
			whole[v] = earlier[history.RecordOf(v.Key)] <= ancestorsMax
			for _, parent := range v.parents {
				if m.originHad(parent, v) {
					v.follows = append(v.follows, parent)
				}
				v.name(ancestor{version: parent})
				for _, a := range m.remembered(parent, v, whole) {
					v.name(ancestor{a.version, a.recalled || v.Source.Read()})
				}
			}
		}
		for i, v := range r.versions {
			if record := history.RecordOf(v.Key); i == 0 || record != history.RecordOf(r.versions[i-1].Key) {
				earlier[record]++
			}
		}
	}
}

// originHad reports whether the disk that accepted heir had parent: it showed that, or accepted it too.
func (m *model) originHad(parent, heir *version) bool {
	r, p := heir.request, parent.request
	sameDisk := func(member string, since history.Time) bool {
		return member == r.member && !m.lostBetween(member, since, r.attempts[len(r.attempts)-1].End)
	}
	shown := m.firstSource(heir, parent)
	return sameDisk(shown.Member, shown.Start) || len(p.attempts) > 0 && sameDisk(p.member, p.attempts[0].Start)
}

// firstSource follows v's context back to the answer that brought parent into it. A patch returns
// the elements of a set that its own context had seen, whether or not its member has them.
func (m *model) firstSource(v, parent *version) history.Source {
	source := v.Source
	if source.Read() || !history.IsField(v.Key) {
		return source
	}
	for _, r := range m.lotOf(v.Key).requests {
		gave := func(op *history.Op) bool { return op.Member == source.Member && op.Start == source.Start }
		if r == v.request || r == parent.request || !slices.ContainsFunc(r.attempts, gave) {
			continue
		}
		if i := slices.IndexFunc(r.versions, func(w *version) bool { return w.Key == v.Key }); i >= 0 && r.versions[i].Source != (history.Source{}) {
			return m.firstSource(r.versions[i], parent)
		}
	}
	return source
}

// remembered returns what the context of heir named on behalf of parent: the whole line if it came from the
// disk that accepted parent, and otherwise one generation.
func (m *model) remembered(parent, heir *version, whole map[*version]bool) []ancestor {
	r, source := parent.request, heir.Source
	if len(r.attempts) == 0 || len(parent.parents) > ancestorsMax {
		return nil
	}
	// Of a field, only the context that a patch returns is sure to name what that patch replaced, and never an increment.
	field := history.IsField(parent.Key)
	if field && (!whole[heir] || source.Read() || parent.Counter) {
		return nil
	}
	atHome := !source.Read() || source.Member == r.member && !m.lostBetween(r.member, r.attempts[0].Start, heir.request.attempts[0].Start)
	if whole[parent] && atHome && !field {
		return parent.line
	}
	var generation []ancestor
	for _, grandparent := range parent.parents {
		generation = append(generation, ancestor{version: grandparent})
	}
	return generation
}

func (v *version) name(a ancestor) {
	if i := slices.IndexFunc(v.line, func(b ancestor) bool { return b.version == a.version }); i >= 0 {
		v.line[i].recalled = v.line[i].recalled && a.recalled
	} else {
		v.line = append(v.line, a)
	}
}

// forgotten reports whether a lapse rests on a recalled ancestor, at a member that can lack a stable version:
// one that has expired, or lost its disk, since it was last surveyed.
func (m *model) forgotten(l lapse) bool {
	return l.known.recalled && slices.ContainsFunc(l.sight.members, func(member string) bool {
		since, _ := m.scansAround(member, l.sight.end)
		listed := func(t history.Time) bool { return since <= t && t <= l.sight.end+newsDelay }
		return m.lostBetween(member, since, l.sight.end) || slices.ContainsFunc(m.listings[member], listed)
	})
}
