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
// out from the rules in docs/siblings.md and docs/documents.md. It knows nothing of cuts, Gone, bans, running sums or offsets.
//
// A read has seen every edit that its replica has had, and all that those had replaced. A write must replace all
// of that within its paths, at once and wherever it is delivered, and nothing else. There are three excuses:
//   - An answer may also cover what has been replaced already, as [History.Add] says.
//   - A write at a replica that lacks stable edits owes less, as [History.owed] says.
//   - A replica that lacks an edit which was stable where a write was made may show what that edit had replaced.
type History struct {
	leaves []Leaf
	by     []*write // each leaf's
	parts  set      // the leaves that show by themselves
	writes []*write
}

// A Place is all that the oracle knows of a replica: which edits it has had, and which of those it takes to be stable.
type Place struct{ Has, Stable func(causal.Dot) bool }

// A Sight is what a context has seen. The zero Sight has seen nothing.
type Sight struct {
	// A write with it must replace must, and may replace may, within its paths.
	must, may set
	// line has the leaves that the client was shown or wrote, and those that they replaced in turn.
	line set
	// stable has the leaves that were stable where the context was given.
	stable set
}

// A Write is an accepted put, patch or delete.
type Write struct {
	Dot    causal.Dot
	Stamp  int64
	Leaves []Leaf
	Sight  Sight
	// Floor is that of its context's horizon.
	Floor int64
	// StandIns has the paths of its empty objects that stand for others which it had not seen.
	StandIns []string
}

type write struct {
	Write
	own set
	// Its sight within its paths. Of that, stable is what was stable where it was made.
	Sight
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

// owedAt returns what must have been replaced at a replica that has had some leaves.
func (h *History) owedAt(had set) (owed set) {
	for _, w := range h.writes {
		if w.own.and(had).empty() {
			continue
		} else if lacked := w.stable.without(had); lacked.empty() {
			owed = owed.or(w.must)
		} else {
			owed = owed.or(w.must.without(h.replacedBy(lacked).or(lacked)))
		}
	}
	return owed
}

// Read returns the sight of a read. leftOut, unless it is nil, has the versions that the read left out.
func (h *History) Read(at Place, leftOut func(causal.Dot) bool) Sight {
	had, hidden := h.of(at.Has), set{}
	if leftOut != nil { // a read has every counter whole
		hidden = h.of(leftOut).keep(h.isUncounted)
	}
	replaced := h.replacedBy(had)
	s := Sight{must: had.or(h.owedAt(had)).without(hidden), may: had.without(hidden).or(replaced), stable: h.of(at.Stable)}
	for i := range had.without(replaced).without(hidden).all() {
		if l := h.leaves[i]; l.Kind == Value {
			s.line = s.line.or(span(i, i+1)).or(h.by[i].line.keep(func(j int) bool { return l.covers(h.leaves[j]) }))
		}
	}
	return s
}

// Add notes a write, which a replica has made or is about to, and returns the sight of its answer. That has seen the write,
// and all that the request had. It may cover what stable edits have replaced. If the request had seen all that
// lives at the replica, the answer is as good as a read. Of increments it has seen no more than its own.
func (h *History) Add(made Write, at Place) Sight {
	within := func(i int) bool {
		return slices.ContainsFunc(made.Leaves, func(l Leaf) bool { return l.covers(h.leaves[i]) })
	}
	had, stable, request := h.of(at.Has), h.of(at.Stable), made.Sight
	w := &write{Write: made, own: span(len(h.leaves), len(h.leaves)+len(made.Leaves))}
	w.Sight = Sight{h.owed(request, made.Floor, had).keep(within), request.may.keep(within), request.line.keep(within), stable}

	answer := request
	answer.may, answer.stable = answer.may.or(h.replacedBy(stable).keep(h.isUncounted)), answer.stable.or(stable)
	unseen := func(live, seen set) bool {
		return !live.and(h.parts).without(seen).empty()
	}
	if read := h.Read(at, nil); !unseen(had.without(h.replacedBy(had)), request.may) {
		answer.may = answer.may.or(read.may.keep(h.isUncounted))
		if !unseen(had.without(h.owedAt(had)), request.must) && made.Floor == 0 && made.isVersioned() {
			answer.must = answer.must.or(read.must.keep(h.isUncounted))
		}
	}

	for _, l := range made.Leaves {
		h.leaves, h.by = append(h.leaves, l), append(h.by, w)
	}
	h.writes, h.parts = append(h.writes, w), h.parts.or(w.own.keep(func(i int) bool { return made.shows(h.leaves[i]) }))
	// A stand-in may be spared where it has yet to arrive.
	owed := w.own.keep(func(i int) bool { return !slices.Contains(made.StandIns, h.leaves[i].Path) })
	answer.must, answer.may, answer.line = answer.must.or(owed), answer.may.or(w.own), answer.line.or(owed)
	return answer
}

func (h *History) isUncounted(i int) bool { return h.leaves[i].Kind != Increment }

// shows reports whether one of w's leaves shows by itself. An object with something inside shows only through that.
func (w Write) shows(l Leaf) bool {
	return l.Kind != Null && (l.Kind != Object || !slices.ContainsFunc(w.Leaves, func(inside Leaf) bool {
		return inside.Kind != Null && strings.HasPrefix(inside.Path, l.Path+"/")
	}))
}

func (w Write) isVersioned() bool {
	return slices.ContainsFunc(w.Leaves, func(l Leaf) bool { return l.Kind == Value || l.Kind == Null })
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
			return remover.own.keep(inLine).empty() || floor > 0 && stamp > floor && stamp >= remover.Stamp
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
func (h *History) Judge(shown []string, has func(causal.Dot) bool) error {
	had := h.of(has)
	least, most := had.without(h.replacedBy(had)), had.without(h.owedAt(had))
	low, high := h.facts(least), h.facts(most)
	// An excuse that covers an increment leaves its total open.
	doubted := func(fact string) bool {
		path, value, _ := strings.Cut(fact, " ")
		_, number := new(big.Int).SetString(value, 10)
		return number && !most.without(least).keep(func(i int) bool { return h.leaves[i].Kind == Increment && h.leaves[i].Path == path }).empty()
	}
	for _, fact := range low {
		if !slices.Contains(shown, fact) && slices.Contains(high, fact) && !doubted(fact) {
			return fmt.Errorf("%w: it shows %.40q, without %.40q", ErrLost, shown, fact)
		}
	}
	for i, fact := range shown {
		if i > 0 && fact == shown[i-1] || !slices.Contains(high, fact) && !slices.Contains(low, fact) && !doubted(fact) {
			return fmt.Errorf("%w: %.40q in %.40q, want %.40q", ErrStale, fact, shown, high)
		}
	}
	return nil
}

// Exact reports whether the oracle allows only one answer from a replica that has had some edits.
func (h *History) Exact(has func(causal.Dot) bool) bool {
	had := h.of(has)
	return slices.Equal(h.facts(had.without(h.replacedBy(had))), h.facts(had.without(h.owedAt(had))))
}

func (h *History) facts(live set) []string {
	var leaves []Leaf
	for i := range live.and(h.parts).all() {
		leaves = append(leaves, h.leaves[i])
	}
	return facts(leaves)
}
