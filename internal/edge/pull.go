package edge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

var errOutOfOrder = errors.New("the parent sent a frame that does not belong there")

// A pull is one request for changes, and its answer. Only a pull changes the view, and there is one at a time.
type pull struct {
	e       *Edge
	ctx     context.Context
	address string
	grant   *grant

	parent     causal.MemberID
	comparison *comparison  // until its install
	changes    wire.Changes // since the last commit, outside a comparison
	stable     causal.Clock // by stream, what the parent has said may leave the outbox
	worked     bool         // some frame of records, or a commit, has been taken
}

// run resumes if it can, and compares otherwise. It always ends with an error.
func (p *pull) run() (err error) {
	e, st := p.e, p.e.state.Load()
	if st.Parent != 0 && slices.Equal(st.Installed, p.grant.prefixes) && len(viewTable.holes(e.db.Tree)) == 0 && !disk.Exists(e.opts.FS, e.path(stageDir)) {
		if err := p.request(wire.Pull{Position: st.cursor.resume}); refusalOf(err).Code != "compare_required" {
			return err
		}
	} else if err := e.link.probe(p.ctx, p.address); err != nil { // hashing the whole view is too much to do for each attempt of an outage
		return err
	}
	if p.comparison, err = e.beginComparison(p.ctx, p.grant.prefixes); err != nil {
		return err
	}
	defer p.comparison.close()
	hashes, err := p.comparison.hashes()
	if err != nil {
		return err
	}
	return p.request(wire.Pull{Hashes: hashes})
}

// request completes a request, sends it, and takes its answer's frames.
func (p *pull) request(request wire.Pull) error {
	err := p.e.update(p.ctx, func() error {
		request.Prefixes, request.Clock = p.grant.prefixes, p.e.clock.Clone()
		request.Streams = slices.Sorted(maps.Keys(p.e.state.Load().outbox))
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
	for p.stable = (causal.Clock{}); err == nil; {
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
		return p.greet(hello)
	} else if p.parent == 0 {
		return errOutOfOrder
	}
	switch frame := frame.(type) {
	case wire.Changes:
		return p.stage(frame)
	case wire.Stale:
		if p.comparison == nil {
			return errOutOfOrder
		}
		return p.comparison.dropStale(frame)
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
	return p.e.release(p.ctx, p.stable)
}

// greet keeps what a hello says. Names and revocations are permanent, so a parent that is behind takes none away.
func (p *pull) greet(hello wire.Hello) error {
	e, st := p.e, p.e.state.Load()
	if hello.Edge != e.opts.Name || hello.Parent == 0 {
		return fmt.Errorf("the parent takes this edge for %q", hello.Edge)
	}
	members, revoked := map[causal.MemberID]string{}, map[string]bool{}
	maps.Copy(members, st.Members)
	maps.Copy(members, hello.Members)
	maps.Copy(revoked, st.Revoked)
	for _, id := range hello.Revoked {
		revoked[id] = true
	}
	if !maps.Equal(members, st.Members) || len(revoked) > len(st.Revoked) {
		err := e.updateMeta(p.ctx, func(m *meta) { m.Members, m.Revoked = members, revoked })
		if err == nil {
			err = e.db.Sync(p.ctx, e.state.Load().position) // or a crash could let a revoked token in again
		}
		if err != nil {
			return err
		}
	}
	if p.parent == 0 {
		e.opts.Logger.Info("linked to a parent", "parent", hello.Members[hello.Parent], "comparing", p.comparison != nil)
		e.link.note(func(s *linkState) { s.parent, s.comparing, s.failure = hello.Parent, p.comparison != nil, "" })
		e.link.began.Send()
		e.pusher.noteLink()
	}
	p.parent = hello.Parent
	return nil
}

// stage holds changes until their commit.
func (p *pull) stage(changes wire.Changes) error {
	if len(changes) > 0 && p.e.db.Volume.Spent() {
		return db.ErrFull
	} else if p.comparison == nil {
		p.changes = append(p.changes, changes...)
		return nil
	} else if p.e.db.Volume.Full() { // what is left is for following, whose receipts let the outbox go
		return db.ErrFull
	}
	p.worked = p.worked || len(changes) > 0
	p.e.link.note(func(s *linkState) { s.staged += uint64(len(changes)) })
	return p.comparison.stage(changes)
}

func (p *pull) commit(c wire.Commit) (err error) {
	switch {
	case c.Install != (p.comparison != nil):
		return errOutOfOrder
	case c.Install:
		err = p.install(c)
	default:
		err = p.e.update(p.ctx, func() error { return p.e.apply(p.ctx, p.changes, c) })
	}
	if err == nil {
		p.changes, p.comparison, p.worked = nil, nil, true
		p.e.link.note(func(s *linkState) {
			*s = linkState{address: s.address, parent: s.parent, following: true, lag: time.Duration(c.LagMS) * time.Millisecond}
		})
	}
	return err
}

// apply makes some changes part of the view, with their commit. It needs the write lock.
func (e *Edge) apply(ctx context.Context, changes wire.Changes, c wire.Commit) error {
	b, st := new(db.Batch), e.state.Load()
	next := *st
	if err := e.noteCommit(b, &next, c); err != nil {
		return err
	}
	for _, change := range changes {
		for _, v := range change.Adds {
			c.Clock.Raise(v.Dot)
		}
		if key := viewTable.key(change.Key); !change.Whole {
			b.Merge(key, change.Append(nil))
		} else {
			b.Put(key, encodeRecord(change.Apply(causal.Record{})))
		}
	}
	raised := c.Clock.Beyond(e.clock)
	for o, n := range raised {
		b.Put(clockTable.origin(o), codec.AppendUint(nil, n))
	}
	b.Changed = e.visiblyChanged(changes, st.outbox, next.outbox)
	return e.db.Commit(ctx, b, func(position uint64) {
		e.clock.Join(raised)
		e.delivered.Add(uint64(len(changes)))
		e.publish(b, next, position)
	})
}

// visiblyChanged returns the keys of some changes, less those that only bring back what the overlay has been showing.
// A watch would otherwise see each of the edge's own writes twice.
func (e *Edge) visiblyChanged(changes wire.Changes, before, after streams) (keys []string) {
	byKey, receipted := make(map[string][]wire.Change, len(changes)), !maps.Equal(before, after)
	for _, change := range changes {
		if byKey[change.Key] = append(byKey[change.Key], change); len(byKey[change.Key]) == 1 {
			keys = append(keys, change.Key)
		}
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		if !receipted {
			return false
		}
		o, err := readOverlay(e.db.Tree, key)
		if err != nil || len(o.last) == 0 {
			return false
		}
		noValue := func(causal.Dot) ([]byte, error) { return nil, nil }
		view, err := readView(e.db.Tree, key)
		was, _ := o.over(byName(view), before, noValue)
		for _, change := range byKey[key] {
			view = change.Apply(view)
		}
		is, _ := o.over(byName(view), after, noValue)
		return err == nil && lookAlike(was, is)
	})
}

// noteCommit adds a commit's position and receipts to a batch and its state. It needs the write lock.
func (e *Edge) noteCommit(b *db.Batch, next *state, c wire.Commit) error {
	next.cursor = cursor{c.Position, time.Now().Add(-time.Duration(c.LagMS) * time.Millisecond)}
	next.cursor.save(b)
	receipts := c.Receipts.Clone()
	for id, s := range next.outbox {
		if c.Install {
			receipts[id] = max(receipts[id], s.released) // whatever the parent lacks is pending again
		} else if receipts[id] < s.made {
			delete(receipts, id)
		}
	}
	for id, made := range receipts {
		s, held := next.outbox[id]
		if !held {
			data, err := e.db.Tree.Get(streamTable.origin(id))
			if err != nil {
				return err
			} else if s, err = parseStream(data); err != nil {
				return err
			}
		}
		if made == s.made || made < s.released {
			continue
		} else if s.made = made; made > s.last {
			s = e.noteOtherLife(b, next, id, s)
		}
		next.outbox = next.outbox.with(b, id, s)
	}
	return nil
}

// noteOtherLife takes in a receipt for operations that this disk never wrote: it is new, restored or a copy.
// Their idempotency records are not here, so for a while an unknown key may be a retry.
func (e *Edge) noteOtherLife(b *db.Batch, next *state, id causal.Origin, s stream) stream {
	if !next.retriesInDoubt() {
		e.opts.Logger.Warn("the cluster has writes of this edge that its disk lacks: the disk is new, restored or a copy", "stream", id)
	}
	next.DoubtUntil = next.Era + erasKept
	next.meta.save(b)
	maps.DeleteFunc(e.open, func(_ causal.MemberID, last causal.Dot) bool { return last.Origin == id })
	if s.released < s.last { // it keeps what it has, until that is stable
		s.made = s.last
		return s
	}
	return stream{home: s.home, last: s.made, made: s.made, released: s.made}
}
