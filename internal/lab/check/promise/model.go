package promise

import (
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/check/history"
)

// model is a history, indexed for the checkers.
type model struct {
	*history.History
	losses   map[string][]*history.Loss
	versions map[history.WriteID]*version
	requests []*request
	lots     map[string]*lot
	lapses   []lapse
	listings map[string][]history.Time // when each member was seen in a list of the expired
}

// lot is a few keys, and all that was done to them and seen of them.
type lot struct {
	requests []*request
	sights   []*sight
}

func newModel(h *history.History) *model {
	m := &model{
		History:  h,
		losses:   map[string][]*history.Loss{},
		versions: map[history.WriteID]*version{},
		lots:     map[string]*lot{},
		listings: map[string][]history.Time{},
	}
	for _, sample := range h.Samples {
		for _, member := range sample.Status.Expired {
			m.listings[member] = append(m.listings[member], sample.Start)
		}
	}
	for _, loss := range h.Losses {
		m.losses[loss.Member] = append(m.losses[loss.Member], loss)
	}
	for _, op := range h.Ops {
		if len(op.Writes) > 0 {
			m.addAttempt(op)
		}
	}
	m.link()
	for _, op := range h.Ops {
		if op.Answered() {
			m.addAnswer(op)
		}
	}
	for _, r := range m.requests {
		if r.ack != nil && !r.twinned {
			m.addConditionMet(r)
			m.addCopies(r)
		}
	}
	for _, survey := range h.Surveys {
		for _, view := range survey.Views {
			m.addView(survey, view)
		}
	}
	m.findLapses()
	return m
}

func (m *model) lotOf(key string) *lot {
	name := history.LotOf(key)
	if m.lots[name] == nil {
		m.lots[name] = new(lot)
	}
	return m.lots[name]
}

// requestOf returns the request that a write op was an attempt at.
func (m *model) requestOf(op *history.Op) *request { return m.versions[op.Writes[0].ID].request }

// swappedBetween reports whether the member's disk may have been swapped between start and end.
func (m *model) swappedBetween(member string, start, end history.Time) bool {
	return slices.ContainsFunc(m.losses[member], func(l *history.Loss) bool { return l.Kept != history.Never && l.Overlaps(start, end) })
}

// lostBetween is swappedBetween, but counts too a flipped bit that makes the disk an old one.
func (m *model) lostBetween(member string, start, end history.Time) bool {
	return slices.ContainsFunc(m.losses[member], func(l *history.Loss) bool { return l.Overlaps(start, end) })
}

func (m *model) addAttempt(op *history.Op) {
	if m.versions[op.Writes[0].ID] == nil {
		m.addRequest(op)
	}
	if op.Refused() {
		return
	}
	r := m.requestOf(op)
	r.attempts = append(r.attempts, op)
	r.twinned = len(r.attempts) > 1 && m.swappedBetween(r.member, r.attempts[0].Start, op.End)
	if r.ack == nil && op.Answered() {
		r.ack = op
	}
}

func (m *model) addRequest(op *history.Op) {
	r := &request{member: op.Member, kind: op.Kind}
	for _, write := range op.Writes {
		v := &version{Write: write, request: r}
		m.versions[write.ID] = v
		r.versions = append(r.versions, v)
	}
	m.requests = append(m.requests, r)
	l := m.lotOf(op.Writes[0].Key)
	l.requests = append(l.requests, r)
}

// link joins each version to those that its context saw. It runs once all are known, since a value can be
// read and overwritten before its own answer is recorded.
func (m *model) link() {
	for _, r := range m.requests {
		for _, v := range r.versions {
			for _, id := range v.Saw {
				if parent := m.versions[id]; parent != nil {
					v.parents = append(v.parents, parent)
					parent.heirs = append(parent.heirs, v)
				}
			}
		}
	}
}

func (m *model) addAnswer(op *history.Op) {
	s := &sight{start: op.Start, end: op.End, op: op, members: []string{op.Member}, items: op.Items}
	switch {
	case len(op.Writes) > 0:
		s.acked = m.requestOf(op)
		m.addSight(m.lotOf(op.Writes[0].Key), s)
	case op.Page != nil:
		m.addSight(m.lotOf(op.Page.Prefix), s)
	case len(op.Items) > 0:
		m.addSight(m.lotOf(op.Items[0].Key), s)
	}
}

// addView gives every lot a sight, for a lot with no items was seen to be empty.
func (m *model) addView(survey *history.Survey, view *history.View) {
	items := map[*lot][]history.Item{}
	for _, item := range view.Items {
		l := m.lotOf(item.Key)
		items[l] = append(items[l], item)
	}
	for _, l := range m.lots {
		m.addSight(l, &sight{start: survey.Start, end: survey.End, survey: survey, members: view.Members, items: items[l]})
	}
}

// addSight leaves out siblings that no put accounts for. checkValues reports those.
func (m *model) addSight(l *lot, s *sight) {
	for _, item := range s.items {
		for _, sibling := range item.Siblings {
			if v := m.versions[sibling.Write]; v != nil && v.Key == item.Key {
				s.shown = append(s.shown, v)
			}
		}
	}
	l.sights = append(l.sights, s)
}

func (m *model) findLapses() {
	names := slices.Sorted(maps.Keys(m.lots))
	found := make([][]lapse, len(names))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		group.Go(func() error {
			m.traceLines(m.lots[name])
			found[i] = m.lapsesIn(m.lots[name])
			return nil
		})
	}
	_ = group.Wait() // none fails
	m.lapses = slices.DeleteFunc(slices.Concat(found...), m.forgotten)
}
