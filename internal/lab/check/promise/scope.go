package promise

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// scope is a set of answers that must be consistent with one another.
type scope string

const (
	// One answer must agree with itself.
	oneAnswer scope = "within one answer"
	// A member's answers, to any clients, must agree for as long as it keeps its disk.
	oneDisk scope = "on the same disk"
	// A session's answers must agree whatever befalls the disk.
	oneSession scope = "in the same session"
	// A watch's events must agree until it is reset.
	oneStream scope = "in the same watch"
	// A survey must hold every acknowledged write whose disk survived.
	everywhere scope = "everywhere, once settled"
	// An empty or old disk copies a peer before it answers, so it holds what all had agreed on before.
	freshDisk scope = "at every peer before this disk was lost"
)

func (m *model) lapsesIn(l *lot) []lapse {
	var lapses []lapse
	for _, s := range l.sights {
		lapses = append(lapses, contradictions(s)...)
	}
	lapses = append(lapses, m.debts(l)...)
	lapses = append(lapses, m.staleCopies(l)...)
	for who, sights := range m.witnesses(l) {
		lapses = append(lapses, replay(who.scope, sights)...)
	}
	slices.SortFunc(lapses, func(a, b lapse) int {
		return cmp.Or(cmp.Compare(a.sight.end, b.sight.end), cmp.Compare(a.version.ID, b.version.ID))
	})
	return lapses
}

func contradictions(s *sight) []lapse {
	if len(s.shown) == 0 || len(s.shown) == 1 && len(s.shown[0].request.versions) == 1 {
		return nil
	}
	o := newObserver()
	o.learn(s)
	lapses, _ := o.judge(s, oneAnswer)
	return lapses
}

// debts judges each survey against the acknowledgements that promise 1 covers by then.
func (m *model) debts(l *lot) []lapse {
	var lapses []lapse
	for _, s := range l.sights {
		if s.survey != nil {
			found, _ := m.owed(l, s.start).judge(s, everywhere)
			lapses = append(lapses, found...)
		}
	}
	return lapses
}

func (m *model) owed(l *lot, t history.Time) *observer {
	o := newObserver()
	for _, r := range l.requests {
		if r.owedAt(t, m.Losses) {
			o.learn(&sight{op: r.ack, acked: r})
		}
	}
	return o
}

// staleCopies judges answers from a replaced disk against the last survey before it was lost.
func (m *model) staleCopies(l *lot) []lapse {
	var lapses []lapse
	var last *sight
	var agreed *observer
	byStart := slices.SortedFunc(slices.Values(l.sights), func(a, b *sight) int { return cmp.Compare(a.start, b.start) })
	for _, s := range byStart {
		if last != nil && m.copiedSince(last.end, s) {
			found, _ := agreed.judge(s, freshDisk)
			lapses = append(lapses, found...)
		}
		if s.survey != nil && len(s.survey.Views) == 1 && len(s.survey.Absent) == 0 {
			last, agreed = s, m.owed(l, s.start)
			agreed.learn(s)
		}
	}
	return lapses
}

// copiedSince reports whether s came from a disk that was lost after t, and so had to copy a peer that held
// all that was agreed by t. A disguised rollback to before t makes that unsure, of that member or its peers.
func (m *model) copiedSince(t history.Time, s *sight) bool {
	return s.op != nil && m.lostBetween(s.op.Member, t, s.start) &&
		!slices.ContainsFunc(m.Losses, func(l *history.Loss) bool { return l.Disguised && l.Kept < t && l.Overlaps(t, s.end) })
}

// witness names one observer: a session, a stream, or the nth disk of a member.
type witness struct {
	scope  scope
	member string
	n      int
}

func (m *model) witnesses(l *lot) map[witness][]*sight {
	sights := map[witness][]*sight{}
	add := func(who witness, s *sight) { sights[who] = append(sights[who], s) }
	for _, s := range l.sights {
		for _, member := range s.members {
			if !m.lostBetween(member, s.start, s.end) {
				add(witness{oneDisk, member, m.lossesBefore(member, s.start)}, s)
			}
		}
		if s.op != nil && s.op.Session != 0 {
			add(witness{scope: oneSession, n: s.op.Session}, s)
		}
		if s.op != nil && s.op.Stream != 0 {
			add(witness{scope: oneStream, n: s.op.Stream}, s)
		}
	}
	return sights
}

func (m *model) lossesBefore(member string, t history.Time) int {
	n := 0
	for _, loss := range m.losses[member] {
		if loss.Until < t {
			n++
		}
	}
	return n
}

// replay judges each sight by what had come back before it was asked for. Calls that overlap in time say
// nothing about each other.
func replay(in scope, sights []*sight) []lapse {
	var lapses []lapse
	o := newObserver()
	overwritten := make([][]*version, len(sights))
	for _, step := range steps(in, sights) {
		s := sights[step.sight]
		if !step.answered {
			found, gone := o.judge(s, in)
			lapses, overwritten[step.sight] = append(lapses, found...), gone
			continue
		}
		o.learn(s)
		for _, v := range overwritten[step.sight] {
			o.bury(v, fact{sight: s})
		}
	}
	return lapses
}

// step is the asking or the answering of a sight.
type step struct {
	at       history.Time
	sight    int
	answered bool
}

func steps(in scope, sights []*sight) []step {
	all := make([]step, 0, 2*len(sights))
	for i, s := range sights {
		all = append(all, step{s.start, i, false}, step{s.end, i, true})
	}
	// A stream's events all start when it was opened, but come in order.
	if in != oneStream {
		slices.SortStableFunc(all, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	}
	return all
}
