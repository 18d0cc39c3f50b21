package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// editsMax bounds what a repair remembers. One that sees more is begun again. So many bytes of a cut count as another edit.
const editsMax, cutBytesPerEdit = 1 << 17, 128

var errOvertaken = errors.New("the repair has been overtaken by a state delta, another repair or too many edits")

// A Repair replaces damaged records with a peer's (R13). Edits go on arriving meanwhile. The peer's
// copy is from some moment after the repair began, and is used once this replica has passed that moment
// too. All that it can then have missed is in the versions added since, which the store has,
// and in those removed since, which the repair remembers. One goroutine at a time may use it.
type Repair struct {
	// Ask is what to ask of a peer. Its range shrinks to what the answers cover.
	Ask RangeAsk

	r         *Replica
	known     store.Holes
	installs  uint64
	reapplied uint64
	back      *backdate
	pooled    causal.Clock // what the answers must cover together, if none need by itself
	damaged   []store.Hole // the known holes in its range, if it is of remnants
	orphans   *orphanage   // likewise
	patching  bool         // what it has patched would be undone if the log were applied again

	// These need the write lock.
	watched store.Range
	removed map[string]causal.Change
	edits   int

	// What the answers say together.
	records     map[string]causal.Record
	through     causal.Dot // the last that they speak of, in the first record
	pending     []causal.Pending
	morePending string // the place after which to ask for more of those, if they come ahead of their record
	exact       causal.Cover
	witnesses   []witness
	clock       causal.Clock
	heads       []causal.Head
	watermark   causal.Clock
}

// BeginRepair starts the repair of a range, and ends any other. It must be ended.
// With remnants, it makes do with what is left of the records.
func (d *Damage) BeginRepair(ctx context.Context, keys store.Range, remnants bool) (*Repair, error) {
	r := d.r
	if err := r.lock.Lock(ctx); err != nil {
		return nil, err
	}
	defer r.lock.Unlock()
	if r.transfers.incoming.Load() != nil {
		return nil, ErrStaging
	}
	if remnants {
		keys = d.evenPart(keys)
	}
	d.repair = &Repair{Ask: RangeAsk{Range: keys, Remnants: remnants}, r: r, known: r.store.Holes(), installs: r.installs.Load(), watermark: causal.Clock{}}
	if remnants {
		d.repair.damaged, d.repair.orphans = overlapping(d.repair.known, keys), newOrphanage(r)
		d.repair.Ask.Holes = d.allKeepRemovals()
	}
	d.repair.begin()
	return d.repair, nil
}

// begin makes ready for answers from this moment on. It needs the write lock.
func (p *Repair) begin() {
	p.Ask.Clock, p.watched, p.removed, p.edits = p.r.history.Clock.Clone(), p.Ask.Range, map[string]causal.Change{}, 0
	p.records, p.through, p.pending, p.morePending, p.heads = map[string]causal.Record{}, causal.LastDot, nil, "", nil
	p.exact, p.clock, p.pooled = causal.Cover{Clock: causal.Clock{}}, causal.Clock{}, nil
	p.witnesses = nil
}

// observe is told what an edit has done. It needs the write lock.
func (d *Damage) observe(key string, effect *causal.Effect) {
	p := d.repair
	if p == nil || !p.watched.Holds(key) {
		return
	}
	removals := effect.Removals()
	for _, r := range removals.Cuts {
		p.edits += len(r.Cut) / cutBytesPerEdit
	}
	p.removed[key] = p.removed[key].Then(removals)
	if p.edits++; p.edits > editsMax {
		d.repair = nil
	}
}

// End stops remembering removals.
func (p *Repair) End() {
	if p.back != nil {
		p.back.later.Close()
	}
	if r := p.r; r.lock.Lock(r.ctx) == nil {
		if r.damage.repair == p {
			r.damage.repair = nil
		}
		r.lock.Unlock()
	}
}

// Add takes an answer to p.Ask. After an error the repair can only be ended.
func (p *Repair) Add(c RangeCopy) error {
	covered, any := p.Ask.Within(c.Range)
	if !any || !c.Clock.CoversAll(p.Ask.Clock) || !c.Clock.CoversAll(c.Watermark) || !p.Ask.Remnants && len(c.Holes) == 0 && !c.Exact.Clock.CoversAll(p.Ask.Clock) {
		return codec.ErrMalformed
	} else if p.pooled != nil && !p.gainsBy(c) {
		return nil
	}
	if c.Exact.Clock.CoversAll(c.Clock) { // the peer has all that was retired here when it was asked (R17)
		c.Exact.Retired = sweptOrigins{&p.r.origins}
	}
	sent := map[string]causal.Record{}
	err := c.Records.Each(c.Clock.Origins(), func(d causal.Delta) error {
		sent[d.Key] = causal.Record{Versions: d.Lacked}
		if include(p.records, d.Key); d.Last().Compare(p.through) < 0 {
			p.through = d.Last()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if p.pending = append(p.pending, c.Pending...); c.MorePending && len(c.Pending) == 0 {
		return codec.ErrMalformed
	} else if c.MorePending {
		last := store.WaitingOf(c.Pending[len(c.Pending)-1]).Place()
		p.morePending = min(last, cmp.Or(p.morePending, last))
	}
	if resumed := p.Ask.After != (causal.Dot{}); resumed && covered != p.Ask.Range || p.piecemeal() && covered.To != keyAfter(covered.From) || p.through == p.Ask.After {
		return errOvertaken
	}
	var peer []witness
	if len(c.Holes) > 0 {
		peer = []witness{p.r.damage.peerWitness(c)}
	}
	for key, record := range p.records {
		if !c.Exact.Clock.CoversAll(c.Clock) {
			sent[key] = p.withoutOldNames(sent[key], causal.Remnant{})
		}
		joined := causal.Remnant{Record: record, Exact: p.exact}.Join(causal.Remnant{Record: sent[key], Exact: c.Exact})
		p.records[key] = sift(key, sift(key, joined, record, p.witnesses...), sent[key], peer...)
	}
	p.witnesses = append(p.witnesses, peer...)
	p.Ask.Range, p.exact.Copies = covered, p.exact.Copies.With(c.Exact.Copies...)
	p.exact.Clock.Join(c.Exact.Clock)
	p.exact.Retired = cmp.Or(p.exact.Retired, c.Exact.Retired)
	p.clock.Join(c.Clock)
	p.heads = append(p.heads, c.Heads...)
	p.watermark.Join(c.Watermark)
	return nil
}

// include gives key an empty record, unless it has one.
func include(records map[string]causal.Record, key string) {
	if _, found := records[key]; !found {
		records[key] = causal.Record{}
	}
}

// Install waits until this replica has every edit that the answers had, and then repairs the range in one step.
// It never raises the clock. A crash before the next flush only leaves the hole as it was.
func (p *Repair) Install(ctx context.Context) error {
	r := p.r
	if err := r.damage.AwaitClock(ctx, p.clock); err != nil {
		return err
	}
	if p.pooled != nil && (p.Lacking() || !p.Ask.Clock.CoversAll(*r.origins.retiring.Load())) {
		return errOvertaken
	}
	// The peer may be a stranger, with which no link has compared digests (R15).
	if err := r.branches.share(p.heads); err != nil {
		return err
	}
	if err := p.restorePending(ctx); err != nil || p.morePending != "" {
		return err
	}
	if err := p.recall(); err != nil {
		return err
	}
	patched, err := p.patchWide(ctx)
	if err != nil || p.Unfinished() {
		return err
	}
	if err := p.lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	b := r.store.NewBatch()
	if err := p.rewrite(b, patched); err != nil {
		return err
	}
	if err := r.Failure(); err != nil { // a retired origin could not be looked up
		return err
	}
	r.pending.dropKept(b, p.Ask.Range)
	p.watermark.Meet(r.history.Clock)
	b.RaiseWatermark(p.watermark) // the peer has trimmed by it
	r.conflicts.expect(true)
	r.damage.mended.Store(&causal.Dot{Origin: r.Origin(), Counter: r.history.Last(r.Origin())})
	if err := b.Mend(p.Ask.Range, p.known); err != nil {
		return err
	}
	clear(r.removals[:]) // an accepted loss, here or at the peer, may have undone some
	r.membership.rosterEdits.Add(1)
	r.publishWatermark(p.watermark)
	r.damage.requeued()
	r.damage.withheld.extend(false)
	if !p.Ask.Remnants {
		return nil
	}
	r.installs.Add(2) // records have changed by no edit
	return r.transfers.markHole(r.ctx)
}

// restorePending stores the answers' pending removals. Those that come ahead of their record are then forgotten:
// if their dots have come here, the next answer must cover those too. A backdated one need not.
func (p *Repair) restorePending(ctx context.Context) error {
	if p.morePending != "" && p.back != nil {
		p.known = p.r.store.Unlayer(p.Ask.Range, p.known) // so the next is not backdated
		return errOvertaken
	} else if err := p.lock(ctx); err != nil {
		return err
	}
	defer p.r.lock.Unlock()
	p.r.pending.restore(p.pending, p.Ask.Remnants)
	return nil
}

// lock fails if the repair has been overtaken. An incoming delta removes only the versions that it has found here.
func (p *Repair) lock(ctx context.Context) error {
	r := p.r
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	if r.damage.repair != p || r.installs.Load() != p.installs || r.transfers.incoming.Load() != nil || p.patching && r.damage.reapplied != p.reapplied ||
		p.back != nil && p.back.later.Outdated() {
		r.lock.Unlock()
		return errOvertaken
	}
	return nil
}

// rewrite adds to b each record of the range, apart from those that have been patched.
func (p *Repair) rewrite(b *store.Batch, patched map[string]bool) error {
	left := map[string]causal.Record{}
	held := p.r.store.Remnants(p.Ask.From)
	for ; held.Valid() && p.Ask.Holds(held.Key()); held.Next() {
		record := held.Record()
		record.Close()
		whole, narrow := record.Narrow()
		if !narrow && !patched[held.Key()] {
			return errors.Join(errOvertaken, held.Close())
		}
		left[held.Key()] = whole
		include(p.records, held.Key())
	}
	if err := held.Close(); err != nil {
		return err
	}
	for key, sent := range p.records {
		if p.Ask.Holds(key) && !patched[key] {
			b.Put(key, p.mend(b, key, left[key], sent))
		}
	}
	return nil
}

// mend returns what some versions that are left here, and those that were sent
// in their place, should now be. It queues their tombstones, and needs the write lock.
func (p *Repair) mend(b *store.Batch, key string, left, sent causal.Record) causal.Record {
	if !p.Ask.Remnants && p.back == nil { // the peer knows of every cut that was made here before, unless an accepted loss has undone it
		left.Versions = slices.DeleteFunc(slices.Clone(left.Versions), func(v causal.Version) bool { return sent.Holds(v.Dot) })
	}
	left = p.withoutOldNames(left, causal.Remnant{Record: sent, Exact: p.exact})
	record, pending := causal.Remnant{Record: left}.Join(causal.Remnant{Record: sent, Exact: p.exact}), slices.Values(p.pending)
	if record = sift(key, record, sent, p.witnesses...); p.Ask.Remnants {
		record = sift(key, record, left, p.r.damage.ownWitness(p.damaged))
		pending = p.r.pending.within(store.Range{From: key, To: keyAfter(key)}) // the answers' are among them
	}
	if p.back != nil {
		record = p.back.sift(key, record, left, p.r.history.Cover)
	}
	record = record.After(p.removed[key])
	for removal := range pending {
		if removal.Key != key {
			continue
		}
		for _, removal.Dot = range p.r.branches.forks.Meant(causal.Marked{Dot: removal.Dot, Mark: removal.Mark}, p.r.history.Copies) {
			if !record.Mistaken(causal.Marked{Dot: removal.Dot, Mark: removal.Mark}) {
				record = record.After(removal.Change())
			}
		}
	}
	if p.Ask.Remnants && !document.IsKey(key) { // whose ancestors may only have been cut
		record = withoutAncestors(record)
	}
	if p.Ask.Remnants {
		record.Versions = slices.DeleteFunc(record.Versions, func(v causal.Version) bool { return p.orphans.holds(key, v) })
	}
	record.Versions = slices.DeleteFunc(record.Versions, func(v causal.Version) bool {
		// No watermark will come for a retired tombstone. Damage may uncover a version under the name that it had before a rename (R15).
		return v.Tombstone && p.r.origins.hasSwept(v.Dot) || !p.r.history.Covers(v.Dot)
	})
	for _, v := range record.Versions {
		if v.Tombstone {
			p.r.damage.queueTombstone(b, v.Dot, key)
		}
	}
	return record
}

// withoutOldNames drops the versions that damage has uncovered under their names from before a rename, which are now another life's (R15).
// The trails tell, or another remnant that is exact in that dot.
func (p *Repair) withoutOldNames(record causal.Record, other causal.Remnant) causal.Record {
	forks := p.r.branches.Forks()
	if len(forks) == 0 {
		return record
	}
	return causal.Record{Versions: slices.DeleteFunc(slices.Clone(record.Versions), func(v causal.Version) bool {
		if !forks.Doubles(v.Dot) {
			return false
		} else if other.Exact.Covers(v.Dot) && other.Holds(v.Dot) {
			return other.Mistaken(causal.Marked{Dot: v.Dot, Mark: v.Mark()})
		}
		carrier, _ := p.r.origins.committed().Carrier(v.Dot)
		end, _ := p.r.store.Trails.Reaching(carrier)
		return end.Digest.Link().Judge(v.Mark()) == causal.Parted
	})}
}

// withoutAncestors drops the versions that others are known to have replaced, by edits that have been lost.
func withoutAncestors(record causal.Record) causal.Record {
	left := record
	for _, v := range record.Versions {
		for _, a := range v.Ancestors {
			if !record.Mistaken(a.Marked) {
				left = left.After(causal.Removal{Dot: a.Dot}.Change())
			}
		}
	}
	return left
}

// AwaitClock waits until this replica covers a clock.
func (d *Damage) AwaitClock(ctx context.Context, clock causal.Clock) error {
	return d.r.progressed.Until(ctx, func() (bool, error) {
		return len(d.r.origins.With(d.r.Clock()).Lacking(clock)) == 0, context.Cause(d.r.ctx)
	})
}
