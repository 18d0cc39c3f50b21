package causaltest

import (
	"math/big"
	"strings"
)

func (l Leaf) isExtreme() bool { return l.Kind == Max || l.Kind == Min }

// beats reports whether an extreme's operator prefers its value to another, and whether the two are of one type.
// Strings must have no escapes.
func (l Leaf) beats(text string) (beats, sameType bool) {
	order := 0
	mine, number := new(big.Rat).SetString(l.Text)
	if other, ok := new(big.Rat).SetString(text); number && ok {
		order = mine.Cmp(other)
	} else if !number && strings.HasPrefix(text, `"`) {
		order = strings.Compare(strings.Trim(l.Text, `"`), strings.Trim(text, `"`))
	} else {
		return false, false
	}
	return l.Kind == Max && order > 0 || l.Kind == Min && order < 0, true
}

// competes reports whether l is an extreme, and other is one with its path, operator and type.
func (l Leaf) competes(other Leaf) bool {
	if !l.isExtreme() || l.Kind != other.Kind || l.Path != other.Path {
		return false
	}
	_, sameType := l.beats(other.Text)
	return sameType
}

func (l Leaf) outdoes(other Leaf) bool {
	if !l.competes(other) {
		return false
	}
	beats, _ := l.beats(other.Text)
	return beats
}

// outdone returns those of some candidates that a write's extremes replace, seen or not: each that is no better
// than the write's own, and each that two different values among the rivals beat. Equal numbers must be spelled alike.
func (h *History) outdone(w *Write, candidates, rivals set) set {
	return candidates.keep(func(i int) bool {
		for _, l := range w.Leaves {
			if l.competes(h.leaves[i]) {
				better := map[string]bool{}
				for j := range rivals.keep(func(j int) bool { return h.leaves[j].outdoes(h.leaves[i]) }).all() {
					better[h.leaves[j].Text] = true
				}
				return !h.leaves[i].outdoes(l) || len(better) >= 2
			}
		}
		return false
	})
}

// withoutExtremes returns leaves that show the same as live do, with a leaf of kind shown for each value that an extreme gives.
func withoutExtremes(live []Leaf, counts func(Leaf) bool) (plain []Leaf) {
	compared := map[Leaf]bool{}
extremes:
	for _, l := range live {
		if !l.isExtreme() {
			continue
		}
		for _, rival := range live {
			if rival.outdoes(l) {
				continue extremes
			}
		}
		alone := true
		for _, v := range live {
			if v.Kind != Value || v.Path != l.Path || counts(v) {
				continue
			}
			if beats, sameType := l.beats(v.Text); sameType {
				if alone, compared[v] = false, true; beats {
					v.Text = l.Text
				}
				plain = append(plain, Leaf{l.Path, shown, v.Text})
			}
		}
		if alone {
			plain = append(plain, Leaf{l.Path, shown, l.Text})
		}
	}
	for _, l := range live {
		if !l.isExtreme() && !compared[l] {
			plain = append(plain, l)
		}
	}
	return plain
}

// resolveExtremes narrows the doubt about which leaves are live, at each path that has an extreme. What such a field shows
// does not lie between its facts with the fewest leaves and with the most, so this looks for a choice that gives just what is shown.
func (h *History) resolveExtremes(shown []string, least, most set) (_, _ set) {
	for e := range most.keep(func(i int) bool { return h.leaves[i].isExtreme() }).all() {
		path := h.leaves[e].Path
		here := func(i int) bool {
			return h.leaves[i].Path == path && h.leaves[i].Kind != Object && h.leaves[i].Kind != Null
		}
		values := func(facts []string) (joined string) {
			for _, fact := range facts {
				if strings.HasPrefix(fact, path+" ") && fact != path+" {}" {
					joined += fact + "\n"
				}
			}
			return joined
		}
		var choose func(live, open set) (set, bool)
		choose = func(live, open set) (set, bool) {
			for i := range open.all() {
				open = open.without(span(i, i+1))
				if chosen, ok := choose(live, open); ok {
					return chosen, true
				}
				return choose(live.or(span(i, i+1)), open)
			}
			return live, values(h.facts(live)) == values(shown)
		}
		if live, ok := choose(least.keep(here), most.without(least).keep(here)); ok {
			least, most = least.or(live), most.without(most.keep(here)).or(live)
		}
	}
	return least, most
}
