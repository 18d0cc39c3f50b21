package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/storage/disk"
)

var errOutOfOrder = errors.New("the parent sent a frame that does not belong there")

// nowhere is a position at which no parent can resume. An edge that must compare asks for it first,
// so that it hashes its whole view only for a parent that is in reach and accepts its token.
var nowhere = []byte{0}

// A Puller keeps the view level with a parent. Only it changes the view. Its exported fields must be set.
type Puller struct {
	Store     *local.Store
	Spares    *local.Spares
	Link      *link.Link
	WallClock func() time.Time
	// Linked is called when a parent has begun to answer, and Installed when a comparison has ended.
	Linked, Installed func()

	delivered atomic.Uint64
	// These are used by one pull at a time.
	search     search
	large      largeRecords
	skipReplay bool // the next pull is to compare, though it could resume
}

// Delivered counts the changes that have come outside a comparison.
func (p *Puller) Delivered() uint64 { return p.delivered.Load() }

// Pull is a [link.Pull]. It must not run beside another.
func (p *Puller) Pull(ctx context.Context, address string) (worked bool, ended error) {
	one := pull{Puller: p, ctx: ctx, address: address, grant: p.Store.Grant()}
	err := one.run()
	return one.worked, err
}

// SavePolicy makes the link's policy durable, or a crash could let a revoked token in again.
func (p *Puller) SavePolicy(ctx context.Context) error {
	if now, st := p.Link.Policy(), p.Store.State(); now.Declared == st.Declared && len(now.Revoked) == len(st.Revoked) {
		return nil
	}
	err := p.Store.ChangeMeta(ctx, func(m *local.Meta) {
		now := p.Link.Policy()
		m.Revoked, m.Declared = now.Revoked, now.Declared
	})
	if err != nil {
		return err
	}
	return p.Store.Sync(ctx)
}

// sparedNow returns the time of a new spare. That is no earlier than a parent's, or a slow clock that was put right
// would age the spare.
func (p *Puller) sparedNow() time.Time {
	parents, _ := p.Link.Calendar.Correct(time.Time{})
	return slices.MaxFunc([]time.Time{parents, p.WallClock()}, time.Time.Compare)
}

// A pull is one request for changes, and its answer.
type pull struct {
	*Puller
	ctx     context.Context
	address string
	grant   *local.Grant

	declared     string // the digest of the declarations that the parent takes the edge to have
	parent       causal.MemberID
	disk         uint64
	hasFiles     bool
	comparison   *comparison  // until its install
	changes      wire.Changes // since the last commit, outside a comparison
	changesBytes int64
	stable       causal.Clock // by stream, what the parent has said that every member has
	// By stream, the edge's last label that a ban or an offset has named since the last commit.
	named     causal.Clock
	refilling bool // the edge had no records to show when the pull began
	committed bool
	worked    bool // some frame of records, or a commit, has been taken
}

// run resumes if it can, and compares otherwise. It always ends with an error.
func (p *pull) run() error {
	if err := p.checkSource(); err != nil {
		return err
	}
	st := p.Store.State()
	position := st.Cursor.Resume
	wasLevel := st.Parent != 0 && slices.Equal(st.Installed, p.grant.Prefixes) && len(p.Store.ViewHoles()) == 0
	if p.skipReplay || !wasLevel || st.Stale {
		position, p.skipReplay = nowhere, false
	}
	if err := p.request(wire.Pull{Position: position}); link.RefusalOf(err).Code != "compare_required" {
		return err
	}
	return p.compare(wasLevel)
}

// request completes a request, sends it, and takes its answer's frames.
func (p *pull) request(request wire.Pull) error {
	err := p.Store.Update(p.ctx, func() error {
		request.Prefixes, request.Clock = p.grant.Prefixes, p.Store.Clock()
		request.Declared = p.Link.NamedDeclarations()
		p.declared = request.Declared.Digest
		request.Streams = append(p.Store.State().Outbox.Unsettled().IDs(), wire.TakesMarkers, wire.TakesSavedAt,
			wire.TakesFiles)
		return nil
	})
	if err != nil {
		return err
	}
	body, err := p.Link.Post(p.ctx, p.address, wire.PullPath, p.grant.Token, wire.ContentType,
		wire.Deflate(request.Encode()))
	if err != nil {
		return err
	}
	defer body.Close()
	frames, err := wire.NewReader(body)
	for p.stable, p.named = (causal.Clock{}), (causal.Clock{}); err == nil; {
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
	return p.Spares.Settle(p.ctx, outbox.Settled{Stable: p.stable, Now: p.sparedNow()})
}

// greet keeps what a hello says. Names are permanent, so a parent that is behind takes none away.
func (p *pull) greet(hello wire.Hello) error {
	st := p.Store.State()
	if hello.Edge != p.Store.Name || hello.Parent == 0 {
		return fmt.Errorf("the parent takes this edge for %q", hello.Edge)
	}
	declarations, err := p.Link.Adopt(p.ctx, hello.Revoked, hello.Declared, p.declared)
	if p.declared = declarations; err != nil {
		return err
	} else if hello.Declared != nil && declarations != p.Link.LastDeclared().Digest() { // others have come meanwhile, and may be later or not
		return link.ErrRestart
	} else if err := p.SavePolicy(p.ctx); err != nil {
		return err
	}
	if hello.SavedAt { // release 3.0 would misread the bylines that follow
		if err := p.Store.Update(p.ctx, func() error { return p.Store.DB.RaiseFormat(p.ctx) }); err != nil {
			return err
		}
	}
	members := maps.Collect(maps.All(st.Members))
	maps.Copy(members, hello.Members)
	rules, err := keepersIn(hello, st.Keepers)
	if p.hasFiles = hello.Files; err != nil {
		return err
	} else if !maps.Equal(members, st.Members) || hello.SavedAt != st.SavedAt || !reflect.DeepEqual(rules, st.Keepers) {
		err := p.Store.ChangeMeta(p.ctx, func(m *local.Meta) { m.Members, m.SavedAt, m.Keepers = members, hello.SavedAt, rules })
		if err != nil {
			return err
		}
	}
	p.Link.CutNoticeMS.Store(hello.CutNoticeMS)
	p.Link.Note(func(s *link.State) {
		if !hello.Stalled {
			s.StalledAt = time.Time{}
		} else if s.StalledAt.IsZero() {
			s.StalledAt = time.Now()
		}
	})
	if p.parent == 0 {
		p.Store.Logger.Info("linked to a parent",
			"parent", hello.Members[hello.Parent], "comparing", p.comparison != nil)
		p.Link.Note(func(s *link.State) { s.Parent, s.Comparing, s.Failure = hello.Parent, p.comparison != nil, "" })
		p.Link.Began.Send()
		p.Linked()
	}
	if p.parent, p.disk = hello.Parent, hello.Disk; p.parent == st.Parent && p.disk != st.Disk {
		return p.Store.ChangeMeta(p.ctx, func(m *local.Meta) { m.Disk = p.disk })
	}
	return nil
}

// keepersIn returns a hello's rules for files, or the old ones if it says nothing of them.
func keepersIn(hello wire.Hello, old keepers.Rules) (rules keepers.Rules, _ error) {
	if hello.Keepers == nil {
		return old, nil
	} else if err := json.Unmarshal(hello.Keepers, &rules); err != nil {
		return nil, fmt.Errorf("read the parent's keepers: %w", err)
	} else if len(rules) == 0 {
		return nil, nil
	}
	return rules, nil
}

// takeReceipts acts on those of a hello, which come ahead of the records.
func (p *pull) takeReceipts(receipts []wire.Receipt) error {
	if receipts == nil {
		return nil
	} else if err := p.Store.HeedReceipts(p.ctx, receipts, (*local.Meta).DistrustDisk); err != nil {
		return err
	}
	p.Link.EndGreeting()
	if p.Store.State().Stale && !p.refilling {
		return link.ErrRestart
	}
	return nil
}

// stage holds changes until their commit.
func (p *pull) stage(changes wire.Changes) error {
	if p.noteNamed(changes); len(changes) > 0 && !p.hasRoomFor(changes) {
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
	p.Link.Note(func(s *link.State) { s.Staged += uint64(len(changes)) })
	return p.comparison.stage(changes)
}

func (p *pull) noteNamed(changes wire.Changes) {
	tag := causal.MemberID(wire.StreamTag(p.Store.Name))
	note := func(name causal.Dot) {
		if name.Origin.Member() == tag {
			p.named.Raise(name)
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

// keepVouchers stores those of some changes, so that they are durable no later than the changes are.
func (p *pull) keepVouchers(changes wire.Changes) error {
	later := map[causal.Origin]wire.Voucher{}
	for i := range changes {
		for _, v := range changes[i].Vouchers {
			if v.Label.Counter > later[v.Label.Origin].Label.Counter {
				later[v.Label.Origin] = v
			}
		}
	}
	if len(later) == 0 {
		return nil
	}
	err := p.Store.Change(p.ctx, func(tx *local.Tx) error {
		for _, v := range later {
			tx.KeepVoucher(v)
		}
		return nil
	})
	if err != nil || p.comparison == nil {
		return err
	}
	return p.Store.Sync(p.ctx) // a comparison stages outside the log
}

// hasRoomFor reports whether some more changes would leave the room that is needed to drop the log and the outbox.
func (p *pull) hasRoomFor(changes wire.Changes) bool {
	if len(p.changes) == 0 {
		p.changesBytes = 0
	}
	for _, change := range changes {
		p.changesBytes += int64(len(change.Key) + overlay.Bytes(causal.Record{Header: change.Header, Versions: change.Adds}))
	}
	// No room comes back while the outbox has it. So the reserve is then for a comparison, which needs none for
	// replaced values.
	room := p.Store.RoomForRecords()
	wasteful := p.comparison == nil && p.Store.OutboxIsInTheWay()
	if wasteful {
		room = disk.RoomFor(p.Store.DB.Volume, disk.Adds)
	}
	cramped := p.Store.DB.Volume.Spent() || room <= local.CopiesOnDisk*p.changesBytes
	p.Store.Cramped.Store(cramped)
	p.skipReplay = cramped && wasteful
	return !cramped
}
