package causaltest

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A History is the oracle of one key. It keeps every write for ever, with all that its client had seen, and works each answer
// out from the rules in docs/data-model.md. It knows nothing of cuts, Gone, bans, running sums or offsets.
//
// A read has seen every edit that its replica has had, and all that those had replaced. A write must replace all
// of that within its paths, at once and wherever it is delivered, and nothing else. A partial read of a plain value has seen only
// the siblings that it showed, and what those had replaced. It may take more only if the replica has had that replaced already. There are three excuses:
//   - An answer may also cover what has been replaced already, as [History.Answer] says.
//   - A write at a replica that lacks stable edits owes less, as [History.owed] says.
//   - A replica that lacks an edit which was stable where a write was made may show what that edit had replaced,
//     or may have lost it already, as [History.goneAt] says.
type History struct {
	leaves []Leaf
	by     []*Write // each leaf's
	parts  set      // the leaves that show by themselves
	writes []*Write
}

// A Place is all that the oracle knows of a replica: which edits it has had, and which of those it takes to be stable.
type Place struct {
	Has, Stable func(causal.Dot) bool
	// MayHave, unless it is nil, also has the edits that were arriving meanwhile.
	MayHave func(causal.Dot) bool
}

// A Sight is what a context has seen. The zero Sight has seen nothing.
type Sight struct {
	// A write with it must replace must, and may replace may, within its paths.
	must, may set
	// line has the leaves that the client was shown or wrote, and those that they replaced in turn.
	line set
	// shown has the values that the client may have been shown, and those that it wrote.
	shown set
	// due has the values that it was surely shown, and all that their writes had to replace.
	due set
	// limited says that the read left some version out, and unhidden has the leaves that it may not have.
	limited  bool
	unhidden set
	// stable has the leaves that were stable where the context was given.
	stable set
}

// A Write is a put, a patch or a delete.
type Write struct {
	Dot causal.Dot
	// Stamp is its batch's. Zero stands for any.
	Stamp  int64
	Leaves []Leaf
	Sight  Sight
	// These are all that the oracle takes from its context, to tell which excuses it has.
	Floor int64
	Mixed bool // it has an increment that shares a sum
	// byPath has the versions of which it has seen only some fields, by the bans of those.
	byPath causal.DotSet
	// limited says that it comes of a partial read of a plain value.
	limited bool
	// Partial says that its replica did not look inside every version, so that its extremes may have left some rivals.
	Partial bool

	own             set
	must, may, line set // its sight, within its paths
	stable          set // where it was made; until it is answered, anything may have been
	thinned         set // the empty objects that its own may stand for
	answered        bool
}

// NewWrite returns a write that was sent with a context, which has that sight.
func NewWrite(dot causal.Dot, leaves []Leaf, c causal.Context, sight Sight) *Write {
	limited := sight.limited && c.Partial
	if limited {
		sight.must = sight.must.and(sight.line.or(sight.due))
	}
	w := &Write{Dot: dot, Leaves: leaves, Sight: sight, Floor: c.Horizon.Floor, Mixed: len(c.Mixed) > 0, limited: limited}
	for _, ban := range c.Bans {
		w.byPath = w.byPath.Union(ban.Dots)
	}
	w.byPath = w.byPath.Without(c.Seen).Without(c.Bans.At(causal.Everything).Dots)
	return w
}

// MayLackStable reports whether err refuses a context at a replica that lacks what the context needs: stable edits, or
// the versions that a partial read left out.
func MayLackStable(c causal.Context, has func(causal.Dot) bool, err error) bool {
	lacks := func(need causal.Dot) bool { return !has(need) }
	return errors.Is(err, causal.ErrLacksStable) && (slices.ContainsFunc(c.Needs, lacks) || lacks(c.Horizon.Baseline.Dot)) ||
		MayLackUnshown(c, has, err)
}

// MayLackUnshown is MayLackStable for only the second of those.
func MayLackUnshown(c causal.Context, has func(causal.Dot) bool, err error) bool {
	lacks := func(left causal.Range) bool { return !has(left.Last()) }
	return errors.Is(err, causal.ErrLacksUnshown) && slices.ContainsFunc(c.Except, lacks)
}

// of returns the leaves of the chosen writes.
func (h *History) of(chosen func(causal.Dot) bool) (leaves set) {
	for _, w := range h.writes {
		if chosen(w.Dot) {
			leaves = leaves.or(w.own)
		}
	}
	return leaves
}

// replacedBy returns all that the writes of some leaves may have replaced.
func (h *History) replacedBy(leaves set) (replaced set) {
	for _, w := range h.writes {
		if !w.own.and(leaves).empty() {
			replaced = replaced.or(w.may)
		}
	}
	return replaced
}

// goneAt returns what may be gone at a replica that has had some leaves. A write drops a version that has no part left, and does
// not wait for the stable edits that took the other parts. So a replica that lacks one of those loses early what it had replaced.
func (h *History) goneAt(had set) set {
	var lacked set
	for _, w := range h.writes {
		if !w.own.and(had).empty() {
			lacked = lacked.or(w.stable.without(had))
		}
	}
	inDocument := func(i int) bool { return h.leaves[i].Kind == Object || h.leaves[i].Path != "" }
	return h.replacedBy(had).or(h.replacedBy(lacked).keep(h.isUncounted).keep(inDocument).and(had))
}

// thinnedBy returns the empty objects that the writes of some leaves may have cut unseen. An answer may cover
// those as it does what has been replaced. They still count as shown, since the ones that stand for them must be.
func (h *History) thinnedBy(leaves set) (thinned set) {
	for _, w := range h.writes {
		if !w.own.and(leaves).empty() {
			thinned = thinned.or(w.thinned)
		}
	}
	return thinned
}

// owedAt returns what must have been replaced at a replica that has had some leaves.
func (h *History) owedAt(had set) (owed set) {
	for _, w := range h.writes {
		if w.own.and(had).empty() {
			continue
		}
		lacked := w.stable.without(had)
		if !w.answered {
			lacked = span(0, len(h.leaves)).without(had)
		}
		if lacked.empty() {
			owed = owed.or(w.must)
		} else {
			owed = owed.or(w.must.without(h.replacedBy(lacked).or(lacked)))
		}
	}
	return owed
}

// Read returns the sight of a read. leftOut, unless it is nil, has the versions that the read left out.
func (h *History) Read(at Place, leftOut func(causal.Dot) bool) Sight {
	least, most := h.bounds(at)
	return h.read(least, most, h.of(at.Stable), leftOut)
}

// bounds returns the leaves that a replica has had for certain, and those that it may have.
func (h *History) bounds(at Place) (least, most set) {
	if least = h.of(at.Has); at.MayHave == nil {
		return least, least
	}
	return least, least.or(h.of(at.MayHave))
}

func (h *History) read(least, most, stable set, leftOut func(causal.Dot) bool) Sight {
	var hidden set
	if leftOut != nil { // a read has every counter whole
		hidden = h.of(leftOut).keep(h.isUncounted)
	}
	replaced := h.replacedBy(most)
	s := Sight{must: least.or(h.owedAt(least)).without(hidden), may: most.without(hidden).or(replaced), stable: stable}
	s.shown = most.and(h.parts).without(h.owedAt(least)).without(hidden)
	sure := least.and(h.parts).without(replaced).without(hidden)
	s.due, s.limited = sure.or(h.owedAt(sure)), !hidden.empty()
	s.unhidden = most.without(h.owedAt(least)).without(hidden)
	for i := range least.without(replaced).without(hidden).all() {
		if l := h.leaves[i]; l.Kind == Value {
			s.line = s.line.or(span(i, i+1)).or(h.by[i].line.keep(func(j int) bool { return l.covers(h.leaves[j]) }))
		}
	}
	return s
}

// Add notes a write that a replica, which has had at least some edits, has made or is about to. It then belongs to the history.
func (h *History) Add(w *Write, has func(causal.Dot) bool) {
	within := func(i int) bool {
		return slices.ContainsFunc(w.Leaves, func(l Leaf) bool { return l.covers(h.leaves[i]) })
	}
	w.must = h.owed(w.Sight, w.Floor, h.of(has)).keep(within)
	w.may, w.line = w.Sight.may.keep(within), w.Sight.line.keep(within)
	if shown := w.Sight.shown; w.limited && shown.without(h.of(has)).empty() {
		w.may = w.may.and(shown.or(h.replacedBy(shown)))
	}
	if s := w.Sight; s.limited {
		counts := w.may.keep(func(i int) bool { return !h.isUncounted(i) })
		w.may = w.may.and(s.unhidden.or(h.replacedBy(s.unhidden.or(s.stable).or(h.of(has)))).or(counts))
	}
	if slices.ContainsFunc(w.Leaves, Leaf.isExtreme) {
		least, most := h.live(Place{Has: has})
		if w.may = w.may.or(h.outdone(w, most, most)); !w.Partial {
			w.must = w.must.or(h.outdone(w, least, least))
		}
	}
	w.own = span(len(h.leaves), len(h.leaves)+len(w.Leaves))
	for _, l := range w.Leaves {
		h.leaves, h.by = append(h.leaves, l), append(h.by, w)
	}
	h.writes, h.parts = append(h.writes, w), h.parts.or(w.own.keep(func(i int) bool { return w.shows(h.leaves[i]) }))
}

// Withdraw forgets a write that was not made after all.
func (h *History) Withdraw(w *Write) {
	h.writes = slices.DeleteFunc(h.writes, func(other *Write) bool { return other == w })
}

// Answer returns the sight of the context that a write was answered with. That has seen the write, and all that the request had.
// It may cover what stable edits have replaced. If the request had seen all that lives at the replica, or it is
// in many fragments, the answer may cover all that a read would. It may then also forget, as a read does, what
// stable edits have replaced, which shows only at a replica that lacks those. Of increments it has seen no more than its own.
func (h *History) Answer(w *Write, answer causal.Context, at Place) Sight {
	least, most := h.bounds(at)
	least, most = least.without(w.own), most.without(w.own)
	w.stable, w.answered = h.of(at.Stable).without(w.own), true

	w.thinned = most.keep(func(i int) bool {
		standsFor := func(m causal.Count) bool { return m.Dot == w.Dot && m.Path == h.leaves[i].Path }
		return h.leaves[i].Kind == Object && slices.ContainsFunc(answer.Markers, standsFor)
	})

	s, read := w.Sight, h.read(least, most, w.stable, nil)
	s.may, s.stable = s.may.or(h.replacedBy(w.stable).keep(h.isUncounted)).or(h.thinnedBy(w.stable)), s.stable.or(w.stable)
	if least.and(h.parts).without(h.goneAt(most)).without(h.thinnedBy(most)).without(w.Sight.may).empty() {
		s.may, s.line = s.may.or(read.may.keep(h.isUncounted)), s.line.and(read.line)
		s.unhidden = s.unhidden.or(read.unhidden)
	}
	// A context has not seen a sum that its increment shares, even if all the others in that have been replaced.
	// Nor has it seen a version whole of which it bans only some fields, even if those are all that is left of that.
	living := most.and(h.parts).without(h.owedAt(least))
	sawAll := living.without(w.Sight.must).empty() && living.and(h.of(w.byPath.Has)).without(w.must).empty()
	if sawAll && w.Floor == 0 && !w.Mixed && w.isVersioned() {
		s.must = s.must.or(read.must.keep(h.isUncounted))
	}
	// An empty object that stands for others is spared where it has yet to arrive.
	owed := w.own.keep(func(i int) bool {
		return !slices.ContainsFunc(answer.Markers, func(m causal.Count) bool { return m.Path == h.leaves[i].Path })
	})
	s.must, s.may, s.line = s.must.or(owed), s.may.or(w.own), s.line.or(owed)
	s.shown, s.unhidden = s.shown.or(w.own), s.unhidden.or(w.own)
	return s
}

func (h *History) isUncounted(i int) bool { return h.leaves[i].Kind != Increment }

// shows reports whether one of w's leaves shows by itself. An object with something inside shows only through that.
func (w *Write) shows(l Leaf) bool {
	return l.Kind != Null && (l.Kind != Object || !slices.ContainsFunc(w.Leaves, func(inside Leaf) bool {
		return inside.Kind != Null && strings.HasPrefix(inside.Path, l.Path+"/")
	}))
}

func (w *Write) isVersioned() bool {
	return slices.ContainsFunc(w.Leaves, func(l Leaf) bool { return l.Kind == Value || l.Kind == Null || l.isExtreme() })
}

// owed returns what a write must replace. That is all that its context has seen, unless its replica lacks edits which were stable where
// the context was given. Those may have been trimmed, with all memory of what they had replaced, so the write then owes only
// its line, less what they replaced from outside it. With a floor, a wrong clock may also hide an ancestor that was stamped above it.
func (h *History) owed(s Sight, floor int64, had set) set {
	lacked := s.stable.without(had)
	owed := s.must.without(lacked.or(h.replacedBy(lacked)))
	line := s.line.and(s.must)
	for _, remover := range h.writes {
		if remover.own.and(lacked).empty() {
			continue
		}
		line = line.without(remover.may.keep(func(i int) bool {
			inLine := func(j int) bool { return s.line.has(j) && h.leaves[j].covers(h.leaves[i]) }
			stamp := h.by[i].Stamp
			return remover.own.keep(inLine).empty() || floor > 0 && (stamp == 0 || stamp > floor && stamp >= remover.Stamp)
		}))
	}
	return owed.or(line)
}

// Why a replica fails the oracle.
var (
	ErrLost  = errors.New("lost update")
	ErrStale = errors.New("it shows what has been replaced, or was never delivered")
)

// Judge holds what a replica shows to the writes that it has had. shown is in order, with "path value"
// for each different value of each field, and {} as an object's value.
func (h *History) Judge(shown []string, at Place) error {
	least, most := h.live(at)
	least, most = h.resolveExtremes(shown, least, most)
	low, high := h.facts(least), h.facts(most)
	// A total is open if one of its increments may or may not count. With a value in doubt, it may be added to that or not.
	doubted := func(fact string, kind LeafKind) bool {
		path, value, _ := strings.Cut(fact, " ")
		_, number := new(big.Int).SetString(value, 10)
		return number && !most.without(least).keep(func(i int) bool { return h.leaves[i].Kind == kind && h.leaves[i].Path == path }).empty()
	}
	for _, fact := range low {
		if !slices.Contains(shown, fact) && slices.Contains(high, fact) && !doubted(fact, Increment) && !doubted(fact, Value) {
			return fmt.Errorf("%w: it shows %.40q, without %.40q", ErrLost, shown, fact)
		}
	}
	for i, fact := range shown {
		if i > 0 && fact == shown[i-1] || !slices.Contains(high, fact) && !slices.Contains(low, fact) && !doubted(fact, Increment) {
			return fmt.Errorf("%w: %.40q in %.40q, want %.40q", ErrStale, fact, shown, high)
		}
	}
	return nil
}

// Overreach returns an error if a context's ranges cover a part that it has not seen. Only a write at just the right depot would show that.
func (h *History) Overreach(c causal.Context, s Sight) error {
	covered := h.of(func(d causal.Dot) bool { return c.Seen.Has(d) && !c.Except.Has(d) })
	for i := range covered.and(h.parts).without(s.may).keep(h.isUncounted).all() {
		return fmt.Errorf("%w to come: the context covers %q of %s", ErrLost, h.leaves[i].Path, h.by[i].Dot)
	}
	return nil
}

// Exact reports whether the oracle allows only one answer from a replica.
func (h *History) Exact(at Place) bool {
	least, most := h.live(at)
	return slices.Equal(h.facts(least), h.facts(most))
}

// live returns the leaves that a replica must show, and those that it may.
func (h *History) live(at Place) (least, most set) {
	least, most = h.bounds(at)
	return least.without(h.goneAt(most)), most.without(h.owedAt(least))
}

func (h *History) facts(live set) []string {
	var leaves []Leaf
	for i := range live.and(h.parts).all() {
		leaves = append(leaves, h.leaves[i])
	}
	return facts(leaves)
}

// Replaced reports whether some of the chosen writes have replaced any of what one wrote.
func (h *History) Replaced(dot causal.Dot, chosen func(causal.Dot) bool) bool {
	return !h.of(func(d causal.Dot) bool { return d == dot }).and(h.replacedBy(h.of(chosen))).empty()
}
