package fork

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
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
	for _, f := range m.peer.forks.OfBranches() { // the peer has found this end's head on a branch that it has renamed
		if h := headOf(m.own.heads, f.Origin, f.As); len(h) > 0 && h[0].Counter > f.Common && slices.Contains(m.mine, h[0]) {
			return m.giveUp(f)
		}
	}
	if err := m.branches.Ask(m.judge); err != nil {
		return err
	} else if m.givesWayUntraced() {
		return errUntraced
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
		if err := m.inquireInto(h.Origin, theirs[h.Origin], m.replica.Watermark()[h.Origin], proven); err != nil {
			return err
		}
	}
	// No head speaks for the peer's copies, and those cannot be renamed.
	for _, h := range m.own.heads {
		if m.peer.copied[h.Origin] > 0 && h.Counter > theirs[h.Origin] && h.Digest.IsHash() {
			if err := m.inquireInto(h.Origin, theirs[h.Origin], m.replica.Watermark()[h.Origin], possible); err != nil {
				return err
			}
		}
	}
	if err := m.inquireIntoOwn(theirs, retired); err != nil {
		return err
	} else if err := m.containDoubts(theirs); err != nil || len(m.yours) > 0 {
		return err
	}
	return m.inquireIntoCopies(theirs)
}

var errUntraced = errors.New("this member has no trail of a branch that it would rename, and will say so at the next meeting")

// givesWayUntraced reports whether this end is to rename a branch whose trail it has lost, though its hello did not say what it has lost.
func (m *meeting) givesWayUntraced() bool {
	if m.conn.Format < format.Second || m.own.lost != nil || len(m.mine) == 0 {
		return false
	}
	defer wire.KeepOpen(m.ctx, m.conn, pingEvery)()
	return slices.ContainsFunc(m.mine, func(h causal.Head) bool { return m.replica.Trails().Miss(h.Origin) })
}

// inquireIntoCopies gives up a stretch of copies whose edits have a later name. It comes last, when the two agree on the branches.
func (m *meeting) inquireIntoCopies(theirs causal.Clock) error {
	f, err := m.branches.Misnamed(replica.Witness{Holds: causal.Cover{Clock: theirs}, Forks: m.peer.forks, Judge: m.judgeAll})
	if err != nil || !f.Carries() {
		return err
	}
	for _, h := range headOf(m.own.heads, f.Carried.To, f.Carried.To) {
		if finding, err := m.judge(replica.Step{Head: h}); finding == causal.Parted || err != nil { // the peer has yet to take its turn
			return err
		}
	}
	return m.giveUp(f)
}

// containDoubts keeps edits that are in doubt from spreading, and their other holders from going on with what may be another life's.
func (m *meeting) containDoubts(theirs causal.Clock) error {
	if len(m.branches.Doubts().Waiting()) > 0 {
		return replica.ErrInDoubt
	}
	for _, h := range m.branches.Heads(m.heard) {
		if h.Counter < m.heard[h.Origin] || h.Counter >= theirs[h.Origin] {
			continue
		} else if finding, err := m.judge(replica.Step{Head: h}); err != nil {
			return err
		} else if finding == causal.Unknown {
			return m.branches.Doubts().Hold(h.Dot)
		}
	}
	return nil
}

// inquireIntoOwn looks into this member's origins that went on or ended without it.
func (m *meeting) inquireIntoOwn(theirs, retired causal.Clock) error {
	doubts := m.branches.Doubts()
	wentBack := doubts.WentBack(theirs)
	own, stable := m.replica.ClockOf(func(id causal.MemberID) bool { return id == m.self }), m.replica.Watermark()
	own[m.replica.Origin()] += 0 // even if it has made nothing yet
	for o, n := range own {
		if theirs[o] <= n && retired[o] == 0 {
			continue
		}
		common, doubted, err := doubts.Of(m.ctx, o)
		if doubted && wentBack {
			s := likely
			if told, _ := doubts.Resume(o); told.Never {
				s = possible
			}
			if err = m.inquireInto(o, theirs[o], common, s); err == nil {
				doubts.Dismiss(o)
			}
		} else if err == nil && stable[o] < n {
			err = m.inquireInto(o, theirs[o], stable[o], possible)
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
	possible suspicion = iota // as on a disk that is known to be old, so it takes evidence to rename a branch
	likely                    // the member has gone back in time and nothing else explains that, so it takes evidence to go on as before
	proven
)

// An inquiry finds where this replica's branch of an origin parts from the peer's.
type inquiry struct {
	stable uint64
	resume replica.Resume
	proof  uint64 // a counter at which the branches are known to differ, or zero
	// hint is such a counter too, which the peer's copies only go on from. Lives that do not overlap go wrong only in a running sum
	// that they share, and a fork that is put too early doubles edits. So it counts only if every step before it is common.
	hint    uint64
	implied []causal.Head // the edits of this branch that those copies go on from
	// common is the last step that both are known to have, and first the one after it.
	common, first causal.Head
	parted        causal.Head // the first that the peer is known to lack
	bare          bool        // some step between those had no key to be judged by
	late          bool        // and some was made after the snapshot, so that no later one's time says anything
}

// note takes the steps in order. One that is stable, or older than the snapshot, is common, unless the peer says otherwise.
func (q *inquiry) note(s replica.Step, finding causal.Finding) {
	if q.parted.Counter > 0 {
		return
	}
	early := s.Key != "" && !q.late && q.resume.Follows(s.Time)
	if finding == causal.Common || finding == causal.Unknown && (s.Counter <= q.stable || early) {
		q.common, q.first, q.bare, q.late = s.Head, causal.Head{}, false, false
		return
	}
	if q.first.Counter == 0 {
		q.first = s.Head
	}
	if finding == causal.Parted {
		q.parted = s.Head
	} else if s.Key == "" {
		q.bare = true
	} else {
		q.late = true
	}
}

// inquireInto returns an error if the branch must be renamed. The peer holds the origin up to theirs.
func (m *meeting) inquireInto(o causal.Origin, theirs, stable uint64, s suspicion) error {
	heads := m.branches.Heads(causal.Clock{o: 1})
	if len(heads) == 0 {
		return nil
	}
	told, asks := m.branches.Doubts().Resume(o)
	head, q := heads[0], inquiry{stable: stable, resume: told}
	if s == proven {
		if q.proof = min(theirs, head.Counter); q.stable >= q.proof { // so the watermark has passed the fork, and says nothing
			q.stable = 0
		}
	} else if m.peer.copied[o] > theirs {
		if err := m.compareCopies(&q, o); err != nil {
			return err
		}
	}
	if err := m.askAll(&q, head, theirs, nil); err != nil {
		return err
	}
	if q.first.Counter > 0 && m.awaitsTrails() { // a gap would put the fork too early, and give the branch another name than its other holders do
		return errTrails
	}
	if q.bare && (q.parted.Counter > 0 || s == likely) {
		if err := m.askAboutSurvivors(&q, head, theirs); err != nil {
			return err
		}
	}
	if q.common.Counter < q.stable && q.stable < q.first.Counter { // the log does not reach back to what is stable
		q.common = causal.Head{Dot: causal.Dot{Origin: o, Counter: q.stable}}
	}
	presumed := q.parted.Counter == 0 && q.first.Counter > 0 && s == likely && q.common.Counter < theirs
	unplaced := q.first.Counter < q.parted.Counter && q.first.Counter <= theirs
	switch {
	case (presumed || unplaced) && asks:
		return m.branches.Doubts().Wait(causal.Dot{Origin: o, Counter: q.common.Counter + 1}, head.Counter)
	case q.parted.Counter > 0 && q.first.Counter > theirs: // only copies differ, so the peer cannot have been through the first
		return m.giveUp(causal.NewFork(q.common, q.first, q.first))
	case q.parted.Counter > 0:
		return m.giveUp(causal.NewFork(q.common, q.first, q.parted))
	case presumed:
		return m.branches.GiveUp(replica.Forked{Fork: causal.NewFork(q.common, q.first, head), Presumed: true})
	case s == proven:
		return errors.New("the peer finds a fork, and then finds every step common")
	case q.first.Counter > 0 && q.first.Counter <= theirs && o.Member() == m.self:
		m.branches.Doubts().Note(replica.Doubt{After: causal.Dot{Origin: o, Counter: q.common.Counter}})
	}
	return nil
}

// compareCopies judges what the peer's copies imply. The peer cannot judge a batch that they lie inside, or only go on from.
func (m *meeting) compareCopies(q *inquiry, o causal.Origin) error {
	if err := m.conn.Send(wire.KindHeads, codec.AppendFixed(nil, uint64(o))); err != nil {
		return err
	}
	payload, err := wire.Expect(m.conn, wire.KindHeads, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	carried, past := append(causal.ReadHeads(r), causal.Head{Dot: causal.Dot{Origin: o, Counter: m.peer.copied[o]}}), causal.ReadHeads(r)
	if err := r.Done(); err != nil {
		return err
	}
	_, other, err := m.branches.Compare(carried, false)
	if err != nil {
		return err
	} else if len(other) > 0 {
		q.proof = other[0].Counter
	}
	if q.implied, other, err = m.branches.Compare(past, false); len(other) > 0 {
		q.hint = other[0].Counter
	}
	return err
}

func (m *meeting) giveUp(f causal.Fork) error { return m.branches.GiveUp(replica.Forked{Fork: f}) }

// askAll has the peer judge every step up to a head.
func (m *meeting) askAll(q *inquiry, head causal.Head, theirs uint64, known map[uint64]replica.Step) error {
	var page []replica.Step
	pinger := wire.KeepOpen(m.ctx, m.conn, pingEvery)
	defer func() { pinger() }()
	return m.branches.Steps(head, known, func(step replica.Step) (err error) {
		if page = append(page, step); len(page) == stepsMax || step.Counter == head.Counter {
			pinger()
			page, err = page[:0], m.ask(q, page, max(theirs, m.peer.copied[head.Origin]))
			pinger = wire.KeepOpen(m.ctx, m.conn, pingEvery)
		}
		return err
	})
}

// askAboutSurvivors makes an inquiry again, with keys from the records for the steps that the log has dropped. A
// version that both ends still hold is common, and would show twice if it were renamed.
func (m *meeting) askAboutSurvivors(q *inquiry, head causal.Head, theirs uint64) error {
	stop := wire.KeepOpen(m.ctx, m.conn, pingEvery)
	known, err := m.branches.Survivors(causal.Dot{Origin: head.Origin, Counter: q.common.Counter}, cmp.Or(q.parted.Counter, head.Counter))
	if stop(); err != nil || len(known) == 0 {
		return err
	}
	*q = inquiry{stable: q.stable, resume: q.resume, proof: q.proof, hint: q.hint, implied: q.implied}
	return m.askAll(q, head, theirs, known)
}

// ask has the peer judge those of the steps that it may cover.
func (m *meeting) ask(q *inquiry, steps []replica.Step, theirs uint64) error {
	covered := slices.DeleteFunc(slices.Clone(steps), func(s replica.Step) bool { return s.Counter > theirs })
	findings := make([]byte, len(steps))
	if len(covered) > 0 && q.parted.Counter == 0 {
		reply, err := m.findings(covered...)
		if err != nil {
			return err
		}
		copy(findings, reply)
	}
	for i, s := range steps {
		hinted := q.hint > 0 && s.Counter >= q.hint && q.first.Counter == 0
		if (hinted || q.proof > 0 && s.Counter >= q.proof) && findings[i] == byte(causal.Unknown) { // the peer may have less than all of this batch
			findings[i] = byte(causal.Parted)
		} else if slices.ContainsFunc(q.implied, func(h causal.Head) bool { return h.Digest == s.Digest }) {
			findings[i] = byte(causal.Common)
		}
		q.note(s, causal.Finding(findings[i]))
	}
	return nil
}

// findings returns what the peer says of some steps of one origin.
func (m *meeting) findings(steps ...replica.Step) ([]byte, error) {
	if err := m.conn.Send(wire.KindSteps, codec.AppendList(nil, steps, replica.Step.Append)); err != nil {
		return nil, err
	}
	return wire.Expect(m.conn, wire.KindSteps, stepsMax)
}

// judgeAll is findings with one for each step.
func (m *meeting) judgeAll(steps []replica.Step) ([]causal.Finding, error) {
	reply, err := m.findings(steps...)
	findings := make([]causal.Finding, len(steps))
	for i := range min(len(reply), len(steps)) {
		findings[i] = causal.Finding(reply[i])
	}
	return findings, err
}

// judge is findings for one step.
func (m *meeting) judge(step replica.Step) (causal.Finding, error) {
	findings, err := m.judgeAll([]replica.Step{step})
	return findings[0], err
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
