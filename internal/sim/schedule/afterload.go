package schedule

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// An afterload keeps the clients going once the faults have ended, until every member is live again. A cluster can
// converge once it is quiet, and yet stay behind for as long as crews write.
type afterload struct {
	p       *play
	members []*sim.Member
	// made has all the edits that the members had at each of the last steps, oldest first.
	made []causal.Clock
}

// afterload returns nil for every other seed, since a last edit with none after it is a case of its own. It does so too
// after damage or a revert, whose repair may need an operator.
func (p *play) afterload(members []*sim.Member) *afterload {
	if p.schedule.Seed%2 == 0 || p.rotted || p.reverts != nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chores = nil // the members are settled, and a request would carry one out
	return &afterload{p: p, members: members}
}

// goesOn is called four times a round. It makes a request at each member, unless all have what was made a round ago.
func (l *afterload) goesOn() bool {
	const steps = 4
	if l == nil || l.members == nil {
		return false
	}
	p, made := l.p, causal.Clock{}
	behind := func(m *sim.Member) bool {
		return !m.Node().Ready() || len(m.Node().Replica().Origins().With(m.Clock()).Lacking(l.made[0])) > 0
	}
	if len(l.made) == steps && !slices.ContainsFunc(l.members, behind) {
		p.Note("every member is live, and writes stop")
		p.calls.Wait()
		l.members = nil
		return false
	}
	for _, m := range l.members {
		made.Join(m.Clock())
		p.request(p.depots[m.ID-1])
		p.step(0)
	}
	l.made = append(l.made[max(0, len(l.made)-steps+1):], made)
	return true
}
