package schedule

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/oracle"
)

// A write is a request, which may be sent again.
type write struct {
	replica.Request
	made *oracle.Batch // by the last attempt that made anything
}

// startWrite sends one write at a time to each member, so that its dots are
// known beforehand, whatever becomes of the answer.
func (p *play) startWrite(v visit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v.writing {
		return
	}
	v.writing = true
	if v.ID == 1 && len(p.chores) > 0 && p.rand.IntN(2) == 0 {
		p.calls.Go(func() { p.doChore(v) })
		return
	}
	if p.schedule.Config.MonthRounds > 0 && p.rand.IntN(writesPerOrigin) == 0 {
		p.calls.Go(func() { p.rotate(v) })
		return
	}
	w := p.compose(v.depot)
	p.noteOldContexts(v, w)
	p.noteOldBaselines(v.node.Replica(), w)
	origin := v.node.Replica().NextOrigin()
	batch, err := p.oracle.Expect(causal.Dot{Origin: origin, Counter: v.before[origin] + 1}, w.Ops, v.before)
	if err != nil {
		p.fail("write at %s: %v", v, err)
		return
	}
	v.awaited = batch
	p.calls.Go(func() { p.write(v, w, batch) })
}

// writesPerOrigin is about how many a member of Purging makes before it ends its origin.
const writesPerOrigin = 20

// rotate takes the place of a write, since that must know its origin beforehand.
func (p *play) rotate(v visit) {
	ctx, cancel := p.patience()
	defer cancel()
	if r := v.node.Replica(); v.node.Ready() {
		_ = r.Rotate(ctx, r.Origin()) // it may be refused as any write is
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	v.writing = false
}

func (p *play) compose(d *depot) *write {
	// Idempotency records last ten minutes.
	if len(d.retries) > 0 && p.rand.IntN(3) == 0 && p.schedule.Length.Minutes() < 10 {
		w := d.retries[0]
		d.retries, w.FirstAttempt = d.retries[1:], false
		return w
	}
	w := &write{Request: replica.Request{IdempotencyKey: fmt.Sprint(p.rand.Uint64()), FirstAttempt: true}}
	for range oneOf(p.rand, 1, 1, 1, 2, 4) {
		if key := p.aKey(); !slices.ContainsFunc(w.Ops, func(op replica.Op) bool { return op.Key == key }) {
			w.Ops = append(w.Ops, p.anOp(key))
		}
	}
	if p.rand.IntN(20) == 0 {
		d.retries = append(d.retries, w) // as if its answer were lost
	}
	return w
}

// languageLife lets a schedule teach two or three dictionaries.
const languageLife = 12 * time.Second

// anOp carries a context from any member: mostly a recent one, but of any age.
func (p *play) anOp(key string) replica.Op {
	op := replica.Op{Key: key}
	load := p.schedule.Load
	if load.Wide > 0 && p.rand.IntN(3) == 0 {
		load.Noise = p.rand.IntN(load.Wide)
	}
	if past := p.contexts[key]; len(past) > 0 && p.rand.IntN(10) > 0 && (load.Wide == 0 || p.rand.IntN(2) == 0) {
		op.Context = past[len(past)-1-p.rand.IntN(min(len(past), oneOf(p.rand, 1, 1, 3, len(past))))]
	}
	if op.Delete = !op.Context.Empty() && p.rand.IntN(4) == 0; !op.Delete {
		op.Value = make([]byte, 8+load.Noise+load.Padding)
		for i := range 8 + load.Noise {
			op.Value[i] = byte(p.rand.Uint32())
		}
		op.Value = sim.AppendProse(op.Value, p.rand, uint64(time.Now().UnixNano()/int64(languageLife)), load.Words)
	}
	if document.IsKey(key) {
		p.asPatch(&op)
	}
	return op
}

func (p *play) write(v visit, w *write, batch *oracle.Batch) {
	ctx, cancel := p.patience()
	defer cancel()
	mayMistakeLoss, stable := v.mayMistakeLoss.Load(), v.node.Replica().Watermark()
	lostHere := func(op replica.Op) bool { return p.lostHere(v, op, stable) }
	results, session, err := v.node.Write(ctx, v.client.session, w.Request)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.postpone(v.awaited)
	v.writing, v.awaited = false, nil
	p.noteOutcome(v, w, batch, err)
	// Nothing else would notice that, since first attempts are taken all the same.
	if v.disks == 0 && v.rots == 0 && !v.mayFail && v.node.Replica().RetriesInDoubt() {
		p.fail("%s has its retries in doubt, though its disk has lost nothing", v)
	}
	if errors.Is(err, causal.ErrLacksStable) && !p.lacksStable(v, w) {
		p.fail("%s has every stable edit that a write's contexts have seen, and answered: %v", v, err)
	}
	if errors.Is(err, replica.ErrOtherLife) && !(mayMistakeLoss && slices.ContainsFunc(w.Ops, lostHere)) {
		p.fail("%s has no cause to take a context for one of another life, and answered: %v", v, err)
	}
	inexact := func(op replica.Op) bool { return len(op.Context.Mixed)+len(op.Context.Markers) > 0 }
	if errors.Is(err, document.ErrReadAgain) && slices.ContainsFunc(w.Ops, inexact) || !p.answered(v, err) {
		return
	}
	if w.made == nil {
		p.fail("%s acknowledged a write that it did not make", v)
		return
	}
	if err := p.oracle.CheckResults(w.made, results); err != nil {
		p.fail("write at %s: %v", v, err)
	}
	for i, op := range w.Ops {
		p.offer(op.Key, results[i].Context)
	}
	v.acked.Raise(w.made.Last)
	p.shown(v, causal.Clock{w.made.Last.Origin: w.made.Last.Counter}, session)
}

// lostHere reports whether a context is one that W24 lets a member refuse. Either the member gave it after a write that
// it has lost, or it has seen such a write, and names an unstable edit of the same origin that the member still has.
func (p *play) lostHere(v visit, op replica.Op, stable causal.Clock) bool {
	lacked := func(h causal.Head) bool { return h.Origin.Member() == v.ID && !v.before.Covers(h.Dot) }
	return lacked(op.Context.Mark) || slices.ContainsFunc(op.Context.Branches, func(h causal.Head) bool {
		return lacked(h) && p.oracle.NamesEdit(op, h.Origin, stable[h.Origin], v.before)
	})
}

// lacksStable reports whether a member lacked an edit that a write's contexts need, and that some watermark covers.
func (p *play) lacksStable(v visit, w *write) bool {
	stable := p.stable.Clone()
	for _, d := range p.depots {
		if d.Up() {
			stable.Join(d.Watermark())
		}
	}
	return slices.ContainsFunc(w.Ops, func(op replica.Op) bool {
		needs := append(slices.Concat(op.Context.Needs, op.Context.Witnesses), op.Context.Horizon.Baseline.Dot)
		if slices.ContainsFunc(op.Context.LeftBehind, func(l causal.LeftBehind) bool { return l.Member == v.ID }) {
			needs = stable.Dots() // its name stands for the whole watermark
		}
		return slices.ContainsFunc(needs, func(need causal.Dot) bool { return !v.before.Covers(need) && stable.Covers(need) })
	})
}

// noteOutcome looks whether an attempt made its edits. A refusal must not have,
// nor a retry of a write that is still there.
func (p *play) noteOutcome(v visit, w *write, batch *oracle.Batch, err error) {
	after, unknown := v.node.Replica().Clock(), errors.Is(err, replica.ErrOutcomeUnknown)
	next := batch.First
	for after.Covers(next) && p.ReservedKey(next) != "" {
		next.Counter++
	}
	made := after.Covers(next)
	if refused := err != nil && !unknown; made && refused {
		made = false
		p.fail("%s made %s, and answered: %v", v, next, err)
	}
	if !made {
		if p.oracle.Withdraw(batch); err == nil {
			p.reached[Retry]++
		}
		return
	}
	if w.made != nil && v.before.Covers(w.made.First) {
		p.fail("a retry at %s made %s, beside %s", v, batch.First, w.made.First)
	}
	after = after.Clone()
	after.Join(v.before) // which has the retired origins, whose tombstones may still be held
	w.made, batch.MadeUnder, batch.StableUnder = batch, after, v.moment().Watermark
	if (unknown || !v.heard()) && slices.Contains(v.origins, batch.First.Origin) {
		v.retries = append(v.retries, w)
		p.reached[OutcomeUnknown]++
	}
}

// noteDisplaced must come before a read is judged. If a record of a member's
// drain has taken the first dot of a write in flight, that write can only
// be refused, or be a retry. Were it made after all, nobody may show it.
func (p *play) noteDisplaced() {
	for _, d := range p.depots {
		if d.awaited == nil {
			continue
		}
		if p.postpone(d.awaited); p.ofDrain(d.awaited.First) {
			p.oracle.Withdraw(d.awaited)
		}
	}
}

// postpone moves a write in flight past the edits that a member may make at any time.
func (p *play) postpone(b *oracle.Batch) {
	for p.ReservedKey(b.First) != "" && !p.ofDrain(b.First) {
		p.oracle.Postpone(b)
	}
}

// ofDrain reports whether an edit is a leaving member's word that it has stopped its writes, or has drained.
func (p *play) ofDrain(d causal.Dot) bool {
	self := d.Origin.Member()
	return slices.ContainsFunc([]roster.Fact{{Stopped: self}, {Drained: self}}, func(f roster.Fact) bool {
		key, _ := f.Record()
		return key == p.ReservedKey(d)
	})
}
