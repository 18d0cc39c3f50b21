package edge

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/timegap"
)

// operationBytesMax keeps an operation, with the names of all that it replaces, well within what one push may carry.
const operationBytesMax = wire.RequestBytesMax / 2

// errGapInFlight answers a request that began before a gap in time. It is not made, since the machine's other life may have made it too.
var errGapInFlight = fmt.Errorf("%w: %v", engine.ErrOutcomeUnknown, engine.ErrTimeGap)

// Write puts a request in the outbox as one operation, and returns once that is on the disk.
// On any error but ErrOutcomeUnknown, this call has written nothing.
func (e *Edge) Write(ctx context.Context, after engine.Session, req kv.Request) (results []kv.Result, _ engine.Session, refusal error) {
	arrived := e.gaps.Look()
	// A restored disk lacks the record of a retry's first attempt, and would judge a condition by old records.
	if retry := e.state.Load().mayBeRetry(req); retry || slices.ContainsFunc(req.Ops, func(op kv.Op) bool { return op.If != nil }) {
		if err := e.awaitGreeting(ctx, retry); err != nil {
			return nil, engine.Session{}, e.explain(err)
		} else if req.Reauthorize != nil { // the greeting brings revocations, blocks and roles
			if err := req.Reauthorize(); err != nil {
				return nil, engine.Session{}, err
			}
		}
	}
	var st *state
	err := e.update(ctx, func() error {
		if err := e.state.Load().admit(e.db.Tree, after); err != nil {
			return err
		}
		results, refusal = e.accept(ctx, req, arrived)
		st = e.state.Load()
		return nil
	})
	if e.heed(ctx, after, err); err != nil {
		return nil, engine.Session{}, e.explain(err)
	}
	// A refusal waits too, since it may tell of what a key holds.
	switch err := e.db.Sync(ctx, max(st.changedAt, st.floor)); {
	case err != nil && refusal == nil:
		return nil, engine.Session{}, fmt.Errorf("%w: %v", engine.ErrOutcomeUnknown, err)
	case err != nil && refusal != errRecordLost && refusal != errGapInFlight:
		return nil, engine.Session{}, e.explain(err)
	case err != nil || refusal != nil && refusal != errRecordLost: // which needs a session for the DrawnAfter of the client's next write
		return nil, engine.Session{}, refusal
	}
	e.pusher.wake.Send()
	return results, st.sessionAt(min(st.position, e.db.Synced())), refusal
}

// accept commits a request, or finds that it already has been. It needs the write lock.
func (e *Edge) accept(ctx context.Context, req kv.Request, arrived timegap.Gaps) ([]kv.Result, error) {
	st := e.state.Load()
	if results, err := e.firstAnswer(st, req); results != nil || err != nil { // before any refusal, which would say that it was never made
		return results, err
	} else if arrived != e.gapsAtRun {
		return nil, errGapInFlight
	} else if e.full() {
		return nil, engine.ErrDiskFull
	}
	d, err := e.beginDraft(st, req)
	if err != nil {
		return nil, err
	}
	ops, err := e.meetPreconditions(ctx, st, req.Ops)
	if err != nil {
		return nil, err
	}
	results := make([]kv.Result, len(ops))
	for i, op := range ops {
		if results[i], err = d.add(ctx, op); err != nil {
			return nil, err
		}
	}
	if err := parent.CheckOp(e.grant.Load().prefixes, d.op.Op); err != nil {
		return nil, err
	}
	if d.bytes >= largeBytes && copiesOnDisk*int64(d.bytes) > e.roomForWrites() {
		return nil, engine.ErrDiskFull
	}
	s := d.next.outbox[d.op.label.Origin]
	d.op.follows, d.op.hash = s.hash, chained(s.hash, d.op, req.IdempotencyKey)
	s.hash = d.op.hash
	d.next.outbox = d.next.outbox.with(d.batch, d.op.label.Origin, s)
	d.op.save(d.batch)
	rememberAnswer(d.batch, st, req, results)
	if err := e.commit(ctx, d.batch, d.next); err != nil {
		return nil, e.explain(err)
	}
	e.open[d.lane] = d.op.label
	e.pendingBytes.Add(int64(d.bytes))
	e.written.Add(uint64(len(req.Ops)))
	return results, nil
}

// meetPreconditions returns the ops as they should be made. A condition that fails outranks any other op's refusal, as at a member.
func (e *Edge) meetPreconditions(ctx context.Context, st *state, ops []kv.Op) ([]kv.Op, error) {
	ops = slices.Clone(ops)
	for i, op := range ops {
		if op.If == nil {
			continue
		}
		r, err := st.readRow(e.db.Tree, op.Key)
		if err != nil {
			return nil, e.explain(err)
		}
		item, err := e.item(ctx, r, engine.Session{})
		if err == nil {
			ops[i], err = kv.MeetDetached(op, item)
		}
		if err != nil && len(ops) > 1 {
			return nil, fmt.Errorf("ops[%d]: %w", i, err)
		} else if err != nil {
			return nil, err
		}
	}
	return ops, nil
}

// A draft is a request on its way to being an operation.
type draft struct {
	e     *Edge
	lane  lane
	op    operation
	batch *db.Batch
	next  state // has the operation in its outbox
	bytes int   // about what the operation takes in a push
}

// beginDraft checks what needs no record, and gives the operation its label.
func (e *Edge) beginDraft(st *state, req kv.Request) (*draft, error) {
	g, earlier := e.grant.Load(), causal.Clock{}
	for _, op := range req.Ops {
		if err := e.checkOp(st, op); err != nil {
			return nil, err
		}
		o, err := readOverlay(e.db.Tree, op.Key)
		if err != nil {
			return nil, e.explain(err)
		}
		earlier.Raise(o.latest)
	}
	free := lane{home: st.Parent, disk: st.Disk}
	chosen := st.outbox.laneFor(earlier, free, e.open[free].Origin)
	label, begun := e.open[chosen]
	if !begun {
		label.Origin = wire.NewStream(e.opts.Name, e.opts.Random())
	}
	d := &draft{e: e, lane: chosen, batch: new(db.Batch), next: *st}
	s, held := st.outbox[label.Origin]
	if !held {
		stored, err := readStream(e.db.Tree, label.Origin)
		if err != nil {
			return nil, e.explain(err)
		}
		s = stream{home: chosen.home, disk: chosen.disk, made: label.Counter, released: label.Counter, hash: stored.hash}
		d.batch.Put(tokenTable.origin(label.Origin), []byte(g.token))
	}
	label.Counter++
	s.last = label.Counter
	d.next.outbox = st.outbox.with(new(db.Batch), label.Origin, s) // it is stored once it has its hash
	after := slices.DeleteFunc(earlier.Dots(), func(other causal.Dot) bool { return other.Origin == label.Origin || !st.outbox.holds(other) })
	d.op = operation{label: label, position: st.position + 1, time: e.opts.WallClock().UnixMilli(), Op: wire.Op{Author: req.Author, After: after}}
	return d, nil
}

func (e *Edge) checkOp(st *state, op kv.Op) error {
	if op.Refusal != nil {
		return op.Refusal
	} else if err := e.grant.Load().checkHeld(st, op.Key); err != nil {
		return err
	}
	// A context from another life of this disk may name operations that nobody has, and the write would wait for them for ever.
	if issued := op.Context.Mark; issued.Counter > 0 {
		if passed, err := st.passed(e.db.Tree, issued.Origin, issued.Counter); err != nil {
			return e.explain(err)
		} else if !passed || issued.Counter < st.MovedAt {
			return engine.ErrOtherLife
		}
	}
	return nil
}

// add judges one op against the record that clients are shown, exactly as a member would, and adds its write to the operation.
func (d *draft) add(ctx context.Context, op kv.Op) (kv.Result, error) {
	e, label := d.e, d.op.label
	l, err := readLayers(e.db.Tree, d.next.outbox, op.Key)
	if err != nil {
		return kv.Result{}, e.explain(err)
	}
	done, err := e.admitMerge(ctx, row{op.Key, l.shown})
	if err != nil {
		return kv.Result{}, err
	}
	defer done()
	verdict, err := kv.JudgeDetached(op, l.shown, label, e.opts.MaxSiblings, e.opts.Memory)
	if err != nil {
		return kv.Result{}, err
	}
	w := wire.Write{Key: op.Key, Delete: op.Delete, Value: op.Value}
	if !verdict.OnlyIncrements {
		w.Replaces, w.Offsets, w.Thins = dotsOf(op.Context.Seen), verdict.Offsets, verdict.Thinned
		w = w.Inheriting(op.Context)
		w.Ancestry.Known = w.Ancestry.Known.With(l.replacedHere(w.Ancestry.Hearsay, op.Context.Seen, d.next.outbox)...)
	}
	w = w.Continuing(l.shown.Sums, label)
	shown, err := w.Over(l.shown, d.op.byline(e.opts.Name), d.op.time)
	if err != nil {
		return kv.Result{}, err
	}
	// The home would take nothing from a version that is whole after the write, so it need not be told of that, nor wait for it.
	w.Replaces = slices.DeleteFunc(w.Replaces, func(name causal.Dot) bool {
		left := find(shown, name)
		return left != nil && left.Cut == "" && len(shown.Bans) == 0
	})
	if d.bytes += writeBytes(w); d.bytes > operationBytesMax {
		return kv.Result{}, fmt.Errorf("%q: %w: with all that they replace, these writes are over %d bytes; send fewer at once",
			strings.TrimPrefix(op.Key, document.Prefix), document.ErrTooLarge, operationBytesMax)
	}
	d.op.Writes, d.batch.Changed = append(d.op.Writes, w), append(d.batch.Changed, op.Key)
	d.batch.Put(overlayTable.key(op.Key), l.then(label, w, shown, d.next.outbox).encode())

	answer := l.answerTo(op.Context, shown, label, d.next.outbox)
	answer.Tally, answer.Mark = verdict.Tally, markOf(d.next.sessionAt(d.op.position))
	if verdict.Siblings > 0 { // the verdict counts the ancestors that are back
		verdict.Siblings = len(shown.Versions)
	}
	return kv.Result{Dot: label, Context: answer, Siblings: verdict.Siblings}, nil
}

// answerTo returns what a client has seen after its write. That names only the write and the versions that still show, so a chain
// of writes with no read keeps a small context. The others become ancestors, and the edge's own only hearsay if nothing
// but the outbox has taken from them. Another site's edit may be lost, and leave them to be replaced again.
func (l layers) answerTo(request causal.Context, shown causal.Record, label causal.Dot, outbox streams) causal.Context {
	seen := namesOf(shown, func(v *causal.Version) bool { return request.Seen.Has(v.Dot) })
	gone, ancestry := request.Seen.Without(seen), causal.ParseAncestry(request.Ancestry)
	var others []causal.Range
	for _, name := range dotsOf(gone) {
		made := find(l.view, name)
		untouched := (outbox.pending(name) || made != nil && made.Cut == "") && !slices.ContainsFunc(l.view.Bans, func(b causal.Ban) bool { return b.Dots.Has(name) })
		if name.Origin != label.Origin && !outbox.holds(name) || !untouched {
			others = append(others, causal.Only(name))
		}
	}
	ancestry.Known = causal.Ancestors{}.With(others...).With(ancestry.Known...)
	if own := find(shown, label); own != nil {
		ancestry.Hearsay = own.Ancestry().Hearsay
	} else {
		var hearsay causal.Ancestors
		for _, r := range gone {
			hearsay = hearsay.With(causal.Through(r.Last()))
		}
		ancestry.Hearsay = hearsay.With(ancestry.Hearsay...)
	}
	return causal.Context{Seen: seen.Union(causal.DotSet{causal.Only(label)}), Bans: request.Bans, Ancestry: ancestry.Encode()}
}

// dotsOf lists a set that the edge has made of some versions' names.
func dotsOf(names causal.DotSet) (dots []causal.Dot) {
	for _, r := range names {
		for n := r.After + 1; n <= r.Through; n++ {
			dots = append(dots, causal.Dot{Origin: r.Origin, Counter: n})
		}
	}
	return dots
}

// writeBytes returns no less than a write takes in a push, which spells out the path of each count.
func writeBytes(w wire.Write) int {
	const countBytes = 48
	bytes := len(w.Key) + len(w.Value) + causal.AwaitedBytes*(1+len(w.Replaces)+2*len(w.Ancestry.Known)+2*len(w.Ancestry.Hearsay))
	for _, c := range w.Offsets {
		bytes += countBytes + len(c.Path)
	}
	for _, thin := range w.Thins {
		bytes += causal.AwaitedBytes + len(thin.Cut)
	}
	return bytes
}
