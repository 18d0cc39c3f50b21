package edge

import (
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/timegap"
)

// operationBytesMax keeps an operation, with the names of all that it replaces, well within what one push may carry.
const operationBytesMax = wire.RequestBytesMax / 2

// errGapInFlight answers a request that began before a gap in time. It is not made, since the machine's other life may
// have made it too.
var errGapInFlight = fmt.Errorf("%w: %v", engine.ErrOutcomeUnknown, engine.ErrTimeGap)

// Write puts a request in the outbox as one operation, and returns once that is on the disk.
// On any error but ErrOutcomeUnknown, this call has written nothing.
func (e *Edge) Write(
	ctx context.Context, after engine.Session, req kv.Request,
) (results []kv.Result, _ engine.Session, refusal error) {
	arrived := e.store.Gaps.Look()
	// A restored disk lacks the record of a retry's first attempt, and would judge a condition by old records.
	if retry := e.store.State().MayBeRetry(req); retry ||
		slices.ContainsFunc(req.Ops, func(op kv.Op) bool { return op.If != nil }) {
		if err := e.link.AwaitGreeting(ctx, retry); err != nil {
			return nil, engine.Session{}, e.store.Explain(err)
		} else if req.Reauthorize != nil { // the greeting brings revocations, blocks and roles
			if err := req.Reauthorize(); err != nil {
				return nil, engine.Session{}, err
			}
		}
	}
	var st *local.State
	err := e.store.Update(ctx, func() error {
		if err := e.store.State().Admit(e.store.Tables, after); err != nil {
			return err
		}
		results, refusal = e.accept(ctx, req, arrived)
		st = e.store.State()
		return nil
	})
	if e.store.Heed(ctx, after, err); err != nil {
		return nil, engine.Session{}, e.store.Explain(err)
	}
	// A refusal waits too, since it may tell of what a key holds.
	switch err := e.store.DB.Sync(ctx, max(st.ChangedAt, st.Floor)); {
	case err != nil && refusal == nil:
		return nil, engine.Session{}, fmt.Errorf("%w: %v", engine.ErrOutcomeUnknown, err)
	case err != nil && refusal != local.ErrRecordLost && refusal != errGapInFlight:
		return nil, engine.Session{}, e.store.Explain(err)
	case err != nil || refusal != nil && refusal != local.ErrRecordLost: // which needs a session for the DrawnAfter of the client's next write
		return nil, engine.Session{}, refusal
	}
	e.pusher.wake.Send()
	return results, st.SessionAt(min(st.Position, e.store.DB.Synced())), refusal
}

// largeBytes is from where one write could take much of the disk's reserve, and so must fit without it.
const largeBytes = 64 << 10

// accept commits a request, or finds that it already has been. It needs Update.
func (e *Edge) accept(ctx context.Context, req kv.Request, arrived timegap.Gaps) ([]kv.Result, error) {
	store := e.store
	// A retry is answered before any refusal, which would say that it was never made.
	if results, err := store.FirstAnswer(store.State(), req); results != nil || err != nil {
		return results, err
	} else if !store.SameRun(arrived) {
		return nil, errGapInFlight
	} else if store.Full() {
		return nil, engine.ErrDiskFull
	}
	d, err := e.beginDraft(req)
	if err != nil {
		return nil, err
	}
	ops, err := d.meetPreconditions(ctx, req.Ops)
	if err != nil {
		return nil, err
	}
	results := make([]kv.Result, len(ops))
	for i, op := range ops {
		if results[i], err = d.add(ctx, op); err != nil {
			return nil, err
		}
	}
	if err := parent.CheckOp(store.Grant().Prefixes, d.op.Op); err != nil {
		return nil, err
	} else if d.bytes >= largeBytes && local.CopiesOnDisk*int64(d.bytes) > store.RoomForWrites() {
		return nil, engine.ErrDiskFull
	}
	d.op.Hash = d.op.Chained(req.IdempotencyKey)
	d.tx.Enqueue(d.slot, d.op, d.bytes)
	d.tx.RememberAnswer(req, results)
	if err := d.tx.Commit(ctx); err != nil {
		return nil, store.Explain(err)
	}
	e.written.Add(uint64(len(req.Ops)))
	return results, nil
}

// A draft is a request on its way to being an operation.
type draft struct {
	e       *Edge
	tx      *local.Tx
	slot    outbox.Slot
	op      outbox.Operation
	streams outbox.Streams // with the operation
	bytes   int            // about what the operation takes in a push
}

// beginDraft checks what needs no record, and gives the operation its label.
func (e *Edge) beginDraft(req kv.Request) (*draft, error) {
	store, st, earlier := e.store, e.store.State(), causal.Clock{}
	for _, op := range req.Ops {
		if op.Refusal != nil {
			return nil, op.Refusal
		} else if err := store.Grant().CheckHeld(st, op.Key); err != nil {
			return nil, err
		} else if err := store.CheckContext(st, op.Context); err != nil {
			return nil, err
		}
		o, err := store.Tables.Overlay(op.Key)
		if err != nil {
			return nil, store.Explain(err)
		}
		earlier.Raise(o.Latest)
	}
	slot := st.Outbox.Place(st.Parent, st.Disk, earlier)
	if slot.Label.Origin == 0 {
		slot.Label.Origin = wire.NewStream(e.opts.Name, e.opts.Random())
	}
	with, _ := st.Outbox.Step(outbox.Written{Slot: slot}) // the real step is taken once the operation has its hash
	d := &draft{e: e, tx: store.Begin(), slot: slot, streams: with.Streams}
	d.op = outbox.Operation{
		Op:    wire.Op{Author: req.Author, After: slot.After},
		Label: slot.Label, Position: d.tx.Position(), Time: e.opts.WallClock().UnixMilli(), Follows: slot.Follows,
	}
	return d, nil
}

// meetPreconditions returns the ops as they should be made. A condition that fails outranks any other op's refusal, as
// at a member.
func (d *draft) meetPreconditions(ctx context.Context, ops []kv.Op) ([]kv.Op, error) {
	ops = slices.Clone(ops)
	for i, op := range ops {
		if op.If == nil {
			continue
		}
		item, err := d.e.Current(ctx, op.Key)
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

// add judges one op against the record that clients are shown, exactly as a member would, and adds its write to the
// operation.
func (d *draft) add(ctx context.Context, op kv.Op) (kv.Result, error) {
	e, label := d.e, d.op.Label
	l, err := e.store.Tables.Layers(d.streams, op.Key)
	if err != nil {
		return kv.Result{}, e.store.Explain(err)
	}
	done, err := e.AdmitMerge(ctx, op.Key, l.Shown)
	if err != nil {
		return kv.Result{}, err
	}
	defer done()
	verdict, err := kv.JudgeDetached(op, l.Shown, label, e.opts.MaxSiblings, e.opts.Memory)
	if err != nil {
		return kv.Result{}, err
	}
	w := wire.Write{Key: op.Key, Delete: op.Delete, Value: op.Value}
	var seen *causal.Context
	if !verdict.OnlyIncrements {
		w.Offsets, w.Thins, seen = verdict.Offsets, verdict.Thinned, &op.Context
	}
	w, shown, err := l.Resolve(w, seen, d.op.Byline(e.opts.Name), d.op.Time, d.streams)
	if err != nil {
		return kv.Result{}, err
	}
	d.tx.State().Cite(&w, op.Context)
	if d.bytes += outbox.WriteBytes(w); d.bytes > operationBytesMax {
		return kv.Result{}, fmt.Errorf(
			"%q: %w: with all that they replace, these writes are over %d bytes; send fewer at once",

			wire.ClientKey(op.Key), document.ErrTooLarge, operationBytesMax)
	}
	d.op.Writes, d.tx.Changed = append(d.op.Writes, w), append(d.tx.Changed, op.Key)
	d.tx.PutOverlay(op.Key, l.Then(label, w, shown, d.streams))

	answer := l.AnswerTo(op.Context, shown, label, d.streams)
	answer.Tally, answer.Mark = verdict.Tally, local.MarkOf(d.tx.State().SessionAt(d.op.Position))
	if verdict.Siblings > 0 { // the verdict counts the ancestors that are back
		verdict.Siblings = len(shown.Versions)
	}
	return kv.Result{Dot: label, Context: answer, Siblings: verdict.Siblings}, nil
}
