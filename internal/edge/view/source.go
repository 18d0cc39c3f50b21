package view

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge whose disk is new or old cannot say what it has shown. Only its last parent surely has all that,
// or else a member that has since caught up with every other.

// A search is an edge's for a parent to fill from.
type search struct {
	began  time.Time
	silent string // a parent that did not answer the last question
	passed string // the parent that it has begun to fill from
}

// A poll is what the parents have said to an edge whose view is missing or stale.
type poll struct {
	parents []string
	answers []*wire.Policy // nil for one that is silent

	meta        *local.Meta
	hasClock    bool // the view's clock is not empty
	acceptStale bool
	passed      string // as in the search
}

// A verdict is what a poll shows.
type verdict struct {
	fit []bool // the edge may fill from that parent
	// returning says that the edge may have shown records of which its disk has no trace.
	returning bool
	silent    string // a parent that did not answer
	unsure    bool   // that one may have shown the edge what the others lack
}

// judge passes each parent since which no other has been the edge's parent, and which lacks none of the edge's writes
// that another has.
func (p poll) judge() (v verdict) {
	all := causal.Clock{}
	v.returning = p.meta.Stale
	for i, said := range p.answers {
		if said != nil {
			all.Join(said.Receipts)
			// If only the view is lost, the clock says what it had, and no parent that lacks that serves a pull.
			v.returning = v.returning || said.Last != "" && !p.hasClock && !keptClock(p.meta)
		} else {
			v.silent = p.parents[i]
		}
	}
	v.unsure, v.fit = v.returning && v.silent != "" && !p.acceptStale, make([]bool, len(p.parents))
	for i, said := range p.answers {
		if said == nil {
			continue
		}
		outranks := func(other *wire.Policy) bool { return other != nil && other.Outranks(said) }
		vouched := !v.unsure || said.Level || p.parents[i] == p.passed || resumesFirstFill(p.meta, p.parents[i], said)
		v.fit[i] = vouched && said.Receipts.CoversAll(all) && !slices.ContainsFunc(p.answers, outranks)
	}
	return v
}

// keptClock reports whether the edge has had a view, and has never gone backwards. Even an empty clock then says what
// it has shown.
func keptClock(m *local.Meta) bool { return m.Address != "" && m.LostBefore == 0 }

// resumesFirstFill reports whether all that a parent knows of the edge is the fill that this disk began there.
func resumesFirstFill(m *local.Meta, address string, said *wire.Policy) bool {
	return address == m.FirstSource && !m.Stale && m.LostBefore == 0 &&
		said.Last == wire.LastHere && len(said.Receipts) == 0
}

// checkSource passes the pull's parent, unless the view is missing or stale and must not be filled from that one.
func (p *pull) checkSource() error {
	parents, st, s := p.Link.Parents(), p.Store.State(), &p.search
	if p.refilling = st.Unready() != nil; !p.refilling || len(parents) == 1 {
		return nil
	}
	s.began = cmp.Or(s.began, time.Now())
	known := wire.Known{Empty: true}
	if s.silent != "" {
		known.EmptyMS = time.Since(s.began).Milliseconds()
	}
	p.Store.Peek(func() { known.Clock = p.Store.Clock() })
	answers := make([]*wire.Policy, len(parents))
	p.Link.AskPolicies(p.ctx, parents, known, func(i int, said wire.Policy) { answers[i] = &said })
	v := poll{parents, answers, &st.Meta, len(known.Clock) > 0, p.Store.AcceptStaleData, s.passed}.judge()
	s.silent = v.silent
	switch other := slices.Index(v.fit, true); {
	case v.fit[slices.Index(parents, p.address)]:
		if s.passed = p.address; !v.returning && st.Address == "" && st.FirstSource != p.address {
			return p.noteFirstSource()
		}
		return nil
	case other >= 0:
		return link.Move{To: parents[other]}
	case !slices.ContainsFunc(answers, func(said *wire.Policy) bool { return said != nil }):
		s.silent = ""
		_, err := p.Link.AskPolicy(p.ctx, p.address, known) // for its reason
		return cmp.Or(err, link.ErrNoAnswer)
	case v.unsure:
		return fmt.Errorf("%s does not answer, and may have shown this edge what the other parents lack; "+
			"to fill without it, start once with --accept-stale-data", v.silent)
	}
	return errors.New("its last parent lacks writes of this edge that another has")
}

// noteFirstSource is durable before the pull, whose record at the parent would make a restart look like a lost disk.
func (p *pull) noteFirstSource() error {
	if err := p.Store.ChangeMeta(p.ctx, func(m *local.Meta) { m.FirstSource = p.address }); err != nil {
		return err
	}
	return p.Store.Sync(p.ctx)
}
