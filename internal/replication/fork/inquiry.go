package fork

import (
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/wire"
)

const (
	// stepsMax is how many steps are asked about at once. Each may cost the peer a read of its store.
	stepsMax = 8192
	// pingEvery keeps the connection open while either end reads its disk.
	pingEvery = 500 * time.Millisecond
)

// inquire takes this end's turn. It looks into the origins that are known to have forked, and into those
// of its own that went on or ended without it, since the peer may no longer have the digest that would tell.
func (m *meeting) inquire() error {
	for _, f := range m.peer.forks { // the peer has found this end's head on a branch that it has renamed
		if h := headOf(m.own.heads, f.Origin, f.As); len(h) > 0 && h[0].Counter > f.Common && slices.Contains(m.mine, h[0]) {
			return m.giveUp(f)
		}
	}
	theirs, retired := m.theirs(), causal.Clock{}
	for _, h := range m.retiredThere {
		retired.Raise(h.Dot)
	}
	// The peer has ended these, so it is this end's that go on as another origin.
	_, ended, err := m.branches.Compare(m.retiredThere, false)
	if err != nil {
		return err
	}
	for _, h := range slices.Concat(m.mine, ended) {
		if err := m.inquireInto(h.Origin, theirs[h.Origin], proven); err != nil {
			return err
		}
	}
	// No head speaks for the peer's copies, and those cannot be renamed.
	for _, h := range m.own.heads {
		if m.peer.copied[h.Origin] > 0 && h.Counter > theirs[h.Origin] && h.Digest.IsHash() {
			if err := m.inquireInto(h.Origin, theirs[h.Origin], possible); err != nil {
				return err
			}
		}
	}
	own, stable := m.replica.ClockOf(func(id causal.MemberID) bool { return id == m.self }), m.replica.Watermark()
	own[m.replica.Origin()] += 0 // even if it has made nothing yet
	for o, n := range own {
		if theirs[o] <= n && retired[o] == 0 {
			continue
		}
		resumed, err := m.branches.Resumed(m.ctx, causal.Dot{Origin: o, Counter: theirs[o]})
		if resumed {
			err = m.inquireInto(o, theirs[o], likely)
		} else if err == nil && stable[o] < n {
			err = m.inquireInto(o, theirs[o], possible)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A suspicion is how sure a fork is, before the inquiry.
type suspicion int

const (
	possible suspicion = iota // as after any rollback of a disk, so it takes evidence to rename a branch
	likely                    // this process was resumed, so it takes evidence to spare one
	proven
)

// An inquiry finds where this replica's branch of an origin parts from the peer's.
type inquiry struct {
	stable uint64
	proof  uint64 // a counter at which the branches are known to differ, or zero
	// common is the last step that both are known to have, and first the one after it.
	common, first causal.Head
	parted        causal.Head // the first that the peer is known to lack
}

// note takes the steps in order. One that is stable is common, unless the peer says otherwise.
func (q *inquiry) note(h causal.Head, finding causal.Finding) {
	if q.parted.Counter > 0 {
		return
	}
	if finding == causal.Common || finding == causal.Unknown && h.Counter <= q.stable {
		q.common, q.first = h, causal.Head{}
		return
	}
	if q.first.Counter == 0 {
		q.first = h
	}
	if finding == causal.Parted {
		q.parted = h
	}
}

// inquireInto returns an error if the branch must be renamed. The peer holds the origin up to theirs.
func (m *meeting) inquireInto(o causal.Origin, theirs uint64, s suspicion) error {
	heads := m.branches.Heads(causal.Clock{o: 1})
	if len(heads) == 0 {
		return nil
	}
	head, q := heads[0], inquiry{stable: m.replica.Watermark()[o]}
	if s == proven {
		if q.proof = min(theirs, head.Counter); q.stable >= q.proof { // so the watermark has passed the fork, and says nothing
			q.stable = 0
		}
	}
	var page []replica.Step
	pinger := wire.KeepOpen(m.ctx, m.conn, pingEvery)
	err := m.branches.Steps(head, func(step replica.Step) (err error) {
		if page = append(page, step); len(page) == stepsMax || step.Counter == head.Counter {
			pinger()
			page, err = page[:0], m.ask(&q, page, max(theirs, m.peer.copied[o]))
			pinger = wire.KeepOpen(m.ctx, m.conn, pingEvery)
		}
		return err
	})
	if pinger(); err != nil {
		return err
	}
	if q.first.Counter > 0 && m.awaitsTrails() { // a gap would put the fork too early, and give the branch another name than its other holders do
		return errTrails
	}
	if q.common.Counter < q.stable && q.stable < q.first.Counter { // the log does not reach back to what is stable
		q.common = causal.Head{Dot: causal.Dot{Origin: o, Counter: q.stable}}
	}
	switch {
	case q.parted.Counter > 0 && q.first.Counter > theirs: // only copies differ, so the peer cannot have been through the first
		return m.giveUp(causal.NewFork(q.common, q.first, q.first))
	case q.parted.Counter > 0:
		return m.giveUp(causal.NewFork(q.common, q.first, q.parted))
	case q.first.Counter > 0 && s == likely && q.common.Counter < theirs:
		return m.giveUp(causal.NewFork(q.common, q.first, head))
	case s == proven:
		return errors.New("the peer finds a fork, and then finds every step common")
	case q.first.Counter > 0 && q.first.Counter <= theirs && o.Member() == m.self:
		m.branches.Doubt(causal.Dot{Origin: o, Counter: q.common.Counter})
	}
	return nil
}

func (m *meeting) giveUp(f causal.Fork) error { return m.branches.GiveUp(replica.Forked{Fork: f}) }

// ask has the peer judge those of the steps that it may cover.
func (m *meeting) ask(q *inquiry, steps []replica.Step, theirs uint64) error {
	covered := slices.DeleteFunc(slices.Clone(steps), func(s replica.Step) bool { return s.Counter > theirs })
	findings := make([]byte, len(steps))
	if len(covered) > 0 && q.parted.Counter == 0 {
		if err := m.conn.Send(wire.KindSteps, codec.AppendList(nil, covered, replica.Step.Append)); err != nil {
			return err
		}
		reply, err := wire.Expect(m.conn, wire.KindSteps, stepsMax)
		if err != nil {
			return err
		}
		copy(findings, reply)
	}
	for i, s := range steps {
		if q.proof > 0 && s.Counter >= q.proof && findings[i] == byte(causal.Unknown) { // the peer may have less than all of this batch
			findings[i] = byte(causal.Parted)
		}
		q.note(s.Head, causal.Finding(findings[i]))
	}
	return nil
}

func (m *meeting) answer(r *codec.Reader) error {
	steps := codec.ReadList(r, 23, replica.ReadStep)
	if r.Done() != nil || len(steps) == 0 || len(steps) > stepsMax {
		return codec.ErrMalformed
	}
	stop := wire.KeepOpen(m.ctx, m.conn, pingEvery)
	findings, err := m.branches.Judge(steps)
	if stop(); err != nil {
		return err
	} else if slices.Contains(findings, causal.Unknown) && m.awaitsTrails() {
		return errTrails
	}
	reply := make([]byte, len(findings))
	for i, f := range findings {
		reply[i] = byte(f)
	}
	return m.conn.Send(wire.KindSteps, reply)
}
