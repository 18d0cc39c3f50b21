package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim/oracle"
)

// patienceRounds is how long a client waits for an answer.
const patienceRounds = 3

// A visit is one call to one run of a member.
type visit struct {
	*depot
	node   *node.Node
	client pinned // zero unless the call is the pinned client's
	pins   bool
	before causal.Clock
	began  time.Time
}

func (d *depot) visit(pins bool) visit {
	d.play.mu.Lock()
	defer d.play.mu.Unlock()
	v := visit{depot: d, node: d.Node(), pins: pins, before: d.Clock(), began: time.Now()}
	if pins {
		v.client = d.pinned
	}
	return v
}

// heard reports whether the answer reached the client: not if the power went first.
func (v visit) heard() bool {
	n, up := v.Running()
	return up && n == v.node
}

// clockIsGone reports whether the power has gone since the answer, and with it the retired origins
// that are needed to judge it. Any other answer that was heard is judged, whatever follows.
func (v visit) clockIsGone() bool {
	defer v.Disk.Look()()
	r := v.node.Replica()
	_, err := r.Origins().Whole(causal.Clock{})
	return err != nil && (!v.heard() || v.closedByReads(r))
}

func (v visit) moment() oracle.Moment {
	defer v.Disk.Look()()
	r := v.node.Replica()
	after, _ := r.Origins().Whole(r.Clock()) // which fails only once the power has gone
	stable, _ := r.Origins().Whole(r.Watermark())
	return oracle.Moment{Before: v.before, After: after, Watermark: stable}
}

func delivered(r *replica.Replica) causal.Cover { return r.Origins().With(r.Clock()) }

func (p *play) patience() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), patienceRounds*p.Config.Round)
}

func keyName(i int) string { return fmt.Sprintf("k%02d", i) }

// aKey favours a few, so that some are hot and others lie untouched.
func (p *play) aKey() string {
	return p.keyName(p.rand.IntN(1 + p.rand.IntN(p.schedule.Load.Keys)))
}

// request starts one call at a member.
func (p *play) request(d *depot) {
	if !d.Up() {
		return
	}
	v := d.visit(p.rand.IntN(3) == 0)
	switch roll := p.rand.IntN(100); {
	case roll < 10:
		p.noteExpiries()
		documents := p.schedule.Load.Documents && roll < 7
		p.calls.Go(func() { p.scan(v, documents) })
	case roll < 30 && p.schedule.Load.Queries:
		c := oneOf(p.rand, queries...)
		p.calls.Go(func() { p.query(v, c) })
	case roll < 50:
		key := p.aKey()
		p.calls.Go(func() { p.get(v, key) })
	default:
		p.startWrite(v)
	}
}

func (p *play) get(v visit, key string) {
	ctx, cancel := p.patience()
	defer cancel()
	item, session, err := v.node.Get(ctx, v.client.session, key)
	long := item.Rest != nil
	if long {
		item, err = item.Whole()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.answered(v, err) {
		return
	}
	p.noteDisplaced()
	if err := p.oracle.CheckGet(item, v.moment()); err != nil && !v.clockIsGone() {
		p.fail("read at %s: %v", v, err)
	}
	p.offer(key, item.Context)
	p.shown(v, p.oracle.Edits(key, v.before), session)
	if long {
		p.reached[LongRead]++
	}
	p.noteAging(v)
	p.noteHorizon(item.Context)
	if len(item.Context.Bans) > 0 {
		p.reached[Ban]++
	}
}

func (p *play) scan(v visit, documents bool) {
	ctx, cancel := p.patience()
	defer cancel()
	q := replica.Query{Limit: 10_000}
	if documents {
		q.Prefix = document.Prefix
	}
	page, session, err := v.node.Scan(ctx, v.client.session, q)
	if last := len(page.Items) - 1; last >= 0 {
		page.Items[last], err = page.Items[last].Whole()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.answered(v, err) || page.Next != "" {
		return
	}
	p.noteDisplaced()
	if err := p.oracle.CheckScan(page.Items, documents, v.moment()); err != nil && !v.clockIsGone() {
		p.fail("scan at %s: %v", v, err)
	}
	edits, r := v.before, v.node.Replica()
	if p.schedule.Load.Documents && (r.Log().Hung() || r.Volume().Waiting()) { // it has not waited for edits of the other kind of key
		edits = p.oracle.EditsOfKind(documents, v.before)
	}
	p.shown(v, edits, session)
}

// answered reports whether a call succeeded, and judges why if it did not.
func (p *play) answered(v visit, err error) bool {
	is := func(kinds ...error) bool {
		return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	}
	switch {
	case !v.heard():
	case err == nil:
		v.blank = false
		return true
	case is(replica.ErrSessionLost):
		if v.client.disks == v.disks && !v.mayHaveLostSessions() {
			p.fail("%s has lost session %v, and not its disk", v, v.client.session)
		}
		v.pinned = pinned{}
		p.reached[SessionLost]++
	case is(node.ErrSyncing):
		if v.founder() && v.disks == 0 && !v.dismissed && !v.blank && !v.doubtful && !v.EverExpired() {
			p.fail("%s is syncing, though it has its disk and has not expired", v)
		}
	case is(replica.ErrDamaged) && p.rotted:
		p.reached[Damaged]++
	case is(replica.ErrDiskFull):
		p.reached[DiskFull]++
	case is(replica.ErrDiskFailed) && v.mayHaveFailed(err, v.began), is(node.ErrRemoved) && v.dismissed:
	case is(replica.ErrOverloaded, replica.ErrTooManySiblings, replica.ErrOutcomeUnknown):
	case is(causal.ErrLacksStable): // which [play.write] has judged
		p.reached[LackedStable]++
	case is(replica.ErrOtherLife): // likewise
	case is(document.ErrContextRequired, document.ErrNotACounter) && p.schedule.Load.Documents:
	default:
		p.fail("%s answered: %v", v, err)
	}
	return false
}

// shown notes that a client has seen some edits here. The member must not go
// back on them, nor answer a pinned client from before what it has seen.
func (p *play) shown(v visit, edits causal.Clock, session replica.Session) {
	defer v.Disk.Look()()
	v.kept.Join(edits)
	if lacks := delivered(v.node.Replica()).Lacking(v.client.seen); len(lacks) > 0 && !v.clockIsGone() {
		p.fail("%s answered a pinned client who had seen %v, which it lacks", v, lacks.Dots())
	}
	if v.pins {
		v.pinned = pinned{session, v.client.seen.Clone(), v.disks}
		v.pinned.seen.Join(edits)
	}
}
