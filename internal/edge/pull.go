package edge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

var errOutOfOrder = errors.New("the parent sent a frame that does not belong there")

// nowhere is a position at which no parent can resume. An edge that must compare asks for it first,
// so that it hashes its whole view only for a parent that is in reach and accepts its token.
var nowhere = []byte{0}

// A pull is one request for changes, and its answer. Only a pull changes the view, and there is one at a time.
type pull struct {
	e       *Edge
	ctx     context.Context
	address string
	grant   *grant

	declared     string // the digest of the declarations that the parent takes the edge to have
	parent       causal.MemberID
	disk         uint64
	comparison   *comparison  // until its install
	changes      wire.Changes // since the last commit, outside a comparison
	changesBytes int64
	stable       causal.Clock // by stream, what the parent has said that every member has
	replaced     causal.Clock // by stream, the last of the edge's labels that a ban or an offset has named since the last commit
	refilling    bool         // the edge had no records to show when the pull began
	committed    bool
	worked       bool // some frame of records, or a commit, has been taken
}

// run resumes if it can, and compares otherwise. It always ends with an error.
func (p *pull) run() error {
	if err := p.checkSource(); err != nil {
		return err
	}
	e, st := p.e, p.e.state.Load()
	position := st.cursor.resume
	wasLevel := st.Parent != 0 && slices.Equal(st.Installed, p.grant.prefixes) && len(viewTable.holes(e.db.Tree)) == 0
	if e.skipReplay.Swap(false) || !wasLevel || st.Stale {
		position = nowhere
	}
	if err := p.request(wire.Pull{Position: position}); refusalOf(err).Code != "compare_required" {
		return err
	}
	return p.compare(wasLevel)
}

// request completes a request, sends it, and takes its answer's frames.
func (p *pull) request(request wire.Pull) error {
	err := p.e.update(p.ctx, func() error {
		request.Prefixes, request.Clock = p.grant.prefixes, p.e.clock.Clone()
		request.Declared = p.e.namedDeclarations()
		p.declared = request.Declared.Digest
		request.Streams = append(slices.Sorted(maps.Keys(p.e.state.Load().unsettled())), wire.TakesMarkers)
		return nil
	})
	if err != nil {
		return err
	}
	body, err := p.e.link.post(p.ctx, p.address, wire.PullPath, p.grant.token, wire.ContentType, wire.Deflate(request.Encode()))
	if err != nil {
		return err
	}
	defer body.Close()
	frames, err := wire.NewReader(body)
	for p.stable, p.replaced = (causal.Clock{}), (causal.Clock{}); err == nil; {
		var frame wire.Frame
		if frame, err = frames.Next(); err == nil {
			err = p.take(frame)
		}
	}
	return err
}

// take is the step for one frame.
func (p *pull) take(frame wire.Frame) error {
	if hello, ok := frame.(wire.Hello); ok {
		if err := p.greet(hello); err != nil {
			return err
		}
		return p.takeReceipts(hello.Receipts)
	} else if p.parent == 0 {
		return errOutOfOrder
	}
	if _, more := frame.(wire.Changes); !more && p.comparison != nil {
		if err := p.comparison.flush(); err != nil {
			return err
		}
	}
	switch frame := frame.(type) {
	case wire.Changes:
		return p.stage(frame)
	case wire.Stale:
		if p.comparison == nil {
			return errOutOfOrder
		}
		return p.comparison.dropStale(frame)
	case wire.Skipped:
		if p.comparison == nil {
			return errOutOfOrder
		}
		return p.comparison.checkGuess(frame)
	case wire.Commit:
		if err := p.commit(frame); err != nil {
			return err
		}
	case wire.Stable:
		p.stable.Join(causal.Clock(frame))
	}
	if p.comparison != nil { // the view's receipts are not yet this parent's
		return nil
	}
	return p.e.settle(p.ctx, p.stable)
}

// greet keeps what a hello says. Names are permanent, so a parent that is behind takes none away.
func (p *pull) greet(hello wire.Hello) error {
	e, st := p.e, p.e.state.Load()
	if hello.Edge != e.opts.Name || hello.Parent == 0 {
		return fmt.Errorf("the parent takes this edge for %q", hello.Edge)
	}
	declarations, err := e.adopt(hello.Revoked, hello.Declared, p.declared)
	if p.declared = declarations; err != nil {
		return err
	} else if hello.Declared != nil && declarations != e.LastDeclared().Digest() { // others have come meanwhile, and may be later or not
		return errRestart
	} else if err := e.savePolicy(p.ctx); err != nil {
		return err
	}
	members := maps.Collect(maps.All(st.Members))
	if maps.Copy(members, hello.Members); !maps.Equal(members, st.Members) {
		if err := e.updateMeta(p.ctx, func(m *meta) { m.Members = members }); err != nil {
			return err
		}
	}
	e.link.cutNotice.Store(hello.CutNoticeMS)
	e.link.note(func(s *linkState) {
		if !hello.Stalled {
			s.stalledAt = time.Time{}
		} else if s.stalledAt.IsZero() {
			s.stalledAt = time.Now()
		}
	})
	if p.parent == 0 {
		e.opts.Logger.Info("linked to a parent", "parent", hello.Members[hello.Parent], "comparing", p.comparison != nil)
		e.link.note(func(s *linkState) { s.parent, s.comparing, s.failure = hello.Parent, p.comparison != nil, "" })
		e.link.began.Send()
		e.pusher.noteLink()
	}
	if p.parent, p.disk = hello.Parent, hello.Disk; p.parent == st.Parent && p.disk != st.Disk {
		return e.updateMeta(p.ctx, func(m *meta) { m.Disk = p.disk })
	}
	return nil
}

// takeReceipts acts on those of a hello, which come ahead of the records.
func (p *pull) takeReceipts(receipts []wire.Receipt) error {
	if receipts == nil {
		return nil
	} else if err := p.e.heedReceipts(p.ctx, receipts, (*meta).distrustDisk); err != nil {
		return err
	}
	p.e.link.endGreeting()
	if p.e.state.Load().Stale && !p.refilling {
		return errRestart
	}
	return nil
}

// stage holds changes until their commit.
func (p *pull) stage(changes wire.Changes) error {
	if p.noteReplaced(changes); len(changes) > 0 && !p.hasRoomFor(changes) {
		return db.ErrFull
	} else if err := p.keepVouchers(changes); err != nil {
		return err
	} else if p.comparison == nil {
		p.changes = append(p.changes, changes...)
		return nil
	} else if err := p.comparison.checkRoom(); err != nil {
		return err
	}
	p.worked = p.worked || len(changes) > 0
	p.e.link.note(func(s *linkState) { s.staged += uint64(len(changes)) })
	return p.comparison.stage(changes)
}

func (p *pull) noteReplaced(changes wire.Changes) {
	tag := causal.MemberID(wire.StreamTag(p.e.opts.Name))
	note := func(name causal.Dot) {
		if name.Origin.Member() == tag {
			p.replaced.Raise(name)
		}
	}
	for i := range changes {
		for _, ban := range changes[i].Bans {
			for _, r := range ban.Dots {
				note(r.Last())
			}
		}
		for _, offset := range changes[i].Offsets {
			note(offset.Dot)
		}
	}
}

func (p *pull) commit(c wire.Commit) (err error) {
	// Only a forged push replaces a label that has yet to be used. And once a new parent has stood in for a stream's home,
	// all its later operations would be remakings.
	if moved := p.parent != p.e.state.Load().Parent; moved || len(p.replaced) > 0 {
		err = p.e.endStreams(p.ctx, func(last causal.Dot) bool {
			return p.replaced[last.Origin] > last.Counter || moved && p.e.state.Load().outbox.pending(last)
		})
		clear(p.replaced)
	}
	if c.GivenUp && p.e.state.Load().LostBefore > 0 && err == nil { // the operator's word may have been about an earlier give-up
		err = disk.RemoveAll(p.e.opts.FS, p.e.path(remakeFile))
	}
	if len(c.Receipts) > 0 && err == nil {
		err = p.leaveForks(c)
	}
	switch {
	case err != nil:
	case c.Install != (p.comparison != nil):
		return errOutOfOrder
	case c.Install:
		err = p.install(c)
	default:
		err = p.e.update(p.ctx, func() error { return p.e.apply(p.ctx, p.changes, c) })
	}
	if err == nil && !p.committed { // whatever has been staged is now either installed or out of date
		err = disk.RemoveAll(p.e.opts.FS, p.e.path(stageDir))
		p.e.caughtUp.Store(true)
		p.e.link.endGreeting()
	}
	if p.committed = true; err == nil {
		p.changes, p.comparison, p.worked = nil, nil, true
		p.e.link.note(func(s *linkState) {
			*s = linkState{address: s.address, parent: s.parent, stalledAt: s.stalledAt, following: true, lag: time.Duration(c.LagMS) * time.Millisecond}
			s.committedAt = p.e.opts.WallClock()
		})
	}
	return err
}
