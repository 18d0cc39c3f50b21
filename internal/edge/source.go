package edge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge whose disk is new or old cannot say what it has shown. Only its last parent surely has all that,
// or else a member that has since caught up with every other.

// A search is an edge's for a parent to fill from. Only pulls use it, one at a time.
type search struct {
	began  time.Time
	silent string // a parent that did not answer the last question
	passed string // the parent that it has begun to fill from
}

// checkSource passes a parent from which an edge whose view is missing or stale may fill: no other has been its parent since,
// or has writes of the edge that this one lacks. One that has no such call passes unless another claims the edge.
func (p *pull) checkSource() error {
	parents, st, s := p.e.opts.Parents, p.e.state.Load(), &p.e.link.search
	if p.refilling = st.unready() != nil; !p.refilling || len(parents) == 1 {
		return nil
	}
	s.began = cmp.Or(s.began, time.Now())
	known := wire.Known{Empty: true}
	if s.silent != "" {
		known.EmptyMS = time.Since(s.began).Milliseconds()
	}
	p.e.peek(func() { known.Clock = p.e.clock.Clone() })
	answers, all := make([]*wire.Policy, len(parents)), causal.Clock{}
	mute := p.e.askPolicies(p.ctx, parents, known, func(i int, said wire.Policy) { answers[i] = &said })
	returning, down := st.Stale, false
	s.silent = ""
	for i, said := range answers {
		if said != nil {
			all.Join(said.Receipts)
			// If only the view is lost, the clock says what it had, and no parent that lacks that serves a pull.
			returning = returning || said.Last != "" && len(known.Clock) == 0 && !st.keptClock()
		} else if !mute[i] || s.silent == "" {
			s.silent, down = parents[i], !mute[i]
		}
	}
	unsure := returning && s.silent != "" && !p.e.opts.AcceptStaleData
	fit, claimed := make([]bool, len(parents)), false
	for i, said := range answers {
		if said == nil {
			continue
		}
		outranks := func(other *wire.Policy) bool { return other != nil && other.Outranks(said) }
		vouched := !unsure || said.Level || parents[i] == s.passed || !down && said.Last != wire.LastElsewhere
		vouched = vouched || st.resumesFirstFill(parents[i], said)
		fit[i] = vouched && said.Receipts.CoversAll(all) && !slices.ContainsFunc(answers, outranks)
		claimed = claimed || fit[i] && said.AwayMS != nil && (said.Level || said.Last == wire.LastHere)
	}
	for i := range fit {
		fit[i] = fit[i] || mute[i] && !claimed
	}
	if fit[slices.Index(parents, p.address)] {
		if s.passed = p.address; !returning && st.Address == "" && st.FirstSource != p.address {
			return p.noteFirstSource()
		}
		return nil
	} else if i := slices.Index(fit, true); i >= 0 {
		return move{parents[i]}
	} else if !slices.ContainsFunc(answers, func(said *wire.Policy) bool { return said != nil }) {
		s.silent = ""
		_, err := p.e.askPolicy(p.ctx, p.address, known) // for its reason
		return cmp.Or(err, errNoAnswer)
	} else if unsure {
		return fmt.Errorf("%s does not answer, and may have shown this edge what the other parents lack; "+
			"to fill without it, start once with --accept-stale-data", s.silent)
	}
	return errors.New("its last parent lacks writes of this edge that another has")
}

// keptClock reports whether the edge has had a view, and has never gone backwards. Even an empty clock then says what it has shown.
func (m *meta) keptClock() bool { return m.Address != "" && m.LostBefore == 0 }

// resumesFirstFill reports whether all that a parent knows of the edge is the fill that this disk began there.
func (m *meta) resumesFirstFill(address string, said *wire.Policy) bool {
	return address == m.FirstSource && !m.Stale && m.LostBefore == 0 && said.Last == wire.LastHere && len(said.Receipts) == 0
}

// noteFirstSource is durable before the pull, whose record at the parent would make a restart look like a lost disk.
func (p *pull) noteFirstSource() error {
	if err := p.e.updateMeta(p.ctx, func(m *meta) { m.FirstSource = p.address }); err != nil {
		return err
	}
	return p.e.db.Sync(p.ctx, p.e.state.Load().position)
}
