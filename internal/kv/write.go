package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/timegap"
)

// An Op is one put or delete. If its key is a document's, a put is a patch, and its
// value is what [document.CheckPatch] returned.
type Op struct {
	Key     string
	Value   []byte
	Delete  bool
	Context causal.Context
	If      *Precondition // nil for none. One that is not met refuses the whole request
	// Blind says that a patch came with no context, which is not the same as an empty one.
	Blind bool
	// WriteOnly says that its writer has no right to read.
	WriteOnly bool
	// EditOnly says that its writer has no right to delete.
	EditOnly bool
	// Amends says that its writer has the right to amend, and means to: it may delete a sealed document, or seal one anew.
	Amends bool
	// Refusal, if it is not nil, is the write's error, unless that is a retry of one that was made.
	Refusal error
	// OldContext is the context of release 1.x that it came with, if any, as that release's fingerprint covers it.
	OldContext []byte
	// Schemas, unless it is nil, must pass the document as a patch would leave it.
	Schemas *schema.Check
	// Guard, unless it is nil, must pass the document as it is before a patch.
	Guard Guard

	implied bool   // its context is that of the read which its precondition has matched
	locked  bool   // it is being drafted with the write lock
	checked []byte // what SetPatch made its value
	sealing *Sealing
}

// SetPatch makes a merge patch the op's value, or says what is wrong with it. A value that is set in any other way is checked again when it is drafted.
func (op *Op) SetPatch(body []byte) (err error) {
	op.Value, err = document.CheckPatch(body)
	op.checked = op.Value
	return err
}

// A Request is one or more ops on distinct keys, made all together or not at all.
type Request struct {
	Ops            []Op
	Author         string // at most causal.AuthorBytesMax
	TokenID        string
	IdempotencyKey string
	// FirstAttempt is the client's word that no earlier attempt under that key can have been made.
	FirstAttempt bool
	// DrawnAfter is all that a client can say whose requests may be repeated behind its back: the key was drawn after this session was given.
	DrawnAfter engine.Session
	// Fingerprint tells a retry from another request under the same key.
	Fingerprint [16]byte
	// Behind says that this member may lack edits which others have long had (R26).
	Behind bool
	// InDoubt says that an earlier attempt may have been made on another disk of this member.
	InDoubt bool
	// Reauthorize, unless it is nil, refuses a request whose sender has lost rights while it waited.
	Reauthorize func() error
	// Check, unless it is nil, is called with the write lock, and may refuse the request.
	Check func() error

	cited map[int]causal.Citations // by the op's index; seldom any
	begun bool
	gaps  timegap.Gaps // in time, when it arrived
	long  bool         // its patches are drafted before it takes the write lock
}

// Begin notes that the request has arrived, unless it has been noted already.
func (req *Request) Begin(gaps *timegap.Watch) {
	if !req.begun {
		req.begun, req.gaps = true, gaps.Glance()
	}
}

// seen yields what each op's context has seen, or bans.
func (req *Request) seen(yield func(causal.DotSet) bool) {
	for i := range req.Ops {
		if !yield(req.Ops[i].Context.Seen) {
			return
		}
		for _, ban := range req.Ops[i].Context.Bans {
			if !yield(ban.Dots) {
				return
			}
		}
	}
}

// A Result names what an op wrote. Its context has seen that and nothing concurrent.
type Result struct {
	Dot     causal.Dot
	Context causal.Context
	// Siblings counts the values that a put left under its key, its own included. It is zero for other ops.
	Siblings int
}

// Write makes the request's edits, and returns once they are on the disk. On
// any error but ErrOutcomeUnknown, this call has made none of them.
func (db *DB) Write(ctx context.Context, req Request) ([]Result, engine.Session, error) {
	req.Begin(db.eng.Options().Gaps)
	idempotency, position, err := db.accept(ctx, req)
	for errors.Is(err, errRecordChanged) || errors.Is(err, errLongDraft) {
		req.long = req.long || errors.Is(err, errLongDraft)
		idempotency, position, err = db.accept(ctx, req)
	}
	if errors.Is(err, errRecordLost) {
		return nil, db.eng.Session(), err // for the DrawnAfter of the client's next write
	} else if err != nil && !errors.Is(err, ErrOtherSender) { // which says that a write has been made
		return nil, engine.Session{}, db.refuse(ctx, req, err)
	}
	if err := db.eng.Log().SyncSave(ctx, position); err != nil {
		return nil, engine.Session{}, fmt.Errorf("%w: %v", engine.ErrOutcomeUnknown, err)
	}
	if err != nil {
		return nil, engine.Session{}, err
	}
	return idempotency.resultsFor(req.Ops), db.eng.Session(), nil
}

// refuse returns why a request was not made. If that tells of what a key holds, it first waits until no crash can take that back (R5).
func (db *DB) refuse(ctx context.Context, req Request, why error) error {
	telling := []error{
		ErrPreconditionFailed, ErrTooManySiblings, causal.ErrLacksStable, causal.ErrLacksReplacements, causal.ErrLacksUnshown,
		document.ErrContextRequired, document.ErrReadAgain, document.ErrNotACounter, document.ErrNotComparable,
		document.ErrBadPatch, document.ErrTooLarge, document.ErrEmptied, schema.ErrInvalid, schema.ErrTooCostly,
		document.ErrSealed, seal.ErrUnsealable, ErrOverdue,
	}
	if !slices.ContainsFunc(telling, func(kind error) bool { return errors.Is(why, kind) }) {
		return why
	}
	var position uint64
	for _, op := range req.Ops {
		position = max(position, db.eng.EditedAt(op.Key))
	}
	if _, err := db.eng.View(ctx, func() (uint64, error) { return position, nil }); err != nil {
		return err
	}
	return why
}

// accept applies a request, or finds that it already has been, and returns the
// position to wait for.
func (db *DB) accept(ctx context.Context, req Request) (*idempotencyRecord, uint64, error) {
	if err := db.eng.Enter(); err != nil {
		return nil, 0, err
	}
	defer db.eng.Leave()
	err := db.eng.AwaitIncarnation(ctx)
	if err != nil {
		return nil, 0, err
	} else if req.Ops[0].sealing != nil {
		req.Ops = db.spellSeal(ctx, req.Ops)
	}
	keys := make([]string, len(req.Ops))
	for i, op := range req.Ops {
		keys[i] = op.Key
	}
	pace := db.Pace()
	batch, err := encode(db.values.Encoder(), req, &pace)
	if err != nil {
		return nil, 0, err
	}
	req, met, unmet := db.checkPreconditions(ctx, &pace, req) // which a retry need not meet
	unmet, req.cited = cmp.Or(db.checkMarks(req.Ops), unmet), db.citations(req.Ops)
	for i := range req.Ops {
		unmet = cmp.Or(req.Ops[i].Refusal, unmet)
	}
	wide := wideShapes{db: db, long: req.long, room: quickShapesMax}
	for i := range req.Ops {
		wide.room += len(req.Ops[i].Key) + len(req.Ops[i].Value)
	}
	defer wide.unlock()
	held, err := lookAhead(db.eng, &pace, keys, wide.read)
	if err == nil {
		err = wide.measure(ctx, req.Ops, held.records)
	}
	if err != nil {
		return nil, 0, db.eng.Explain(err)
	}
	if wide.shapes != nil { // it holds keys that a crew may need
		pace = budget.Pace{}
	}
	if err := db.draftAhead(ctx, &pace, req.Ops, held.records); err != nil {
		return nil, 0, err
	}
	idempotency := newIdempotencyRecord(req)
	earlier, done, err := db.lookForRetry(ctx, idempotency)
	if err != nil {
		return nil, 0, db.eng.Explain(err)
	}
	defer done()

	write := engine.Write{Key: keys[0], Arrived: req.gaps, Seen: req.seen}
	write.Retried = func() (bool, error) {
		if err := earlier.refresh(db.eng); err != nil {
			return false, db.eng.Explain(err)
		}
		if first, err := req.first(earlier.records); first != nil || err != nil {
			idempotency = first
			return true, err
		}
		fresh := req.FirstAttempt || db.eng.RemembersWritesAfter(req.DrawnAfter)
		if len(idempotency.id) > 0 && !fresh && (req.InDoubt || db.eng.RetriesInDoubt()) { // before any refusal, which would say that it was never made
			return false, errRecordLost
		}
		return false, nil
	}
	write.Draft = func(first causal.Dot, f *causal.Frontier) (_ *causal.Batch, err error) {
		if unmet == nil && req.Check != nil {
			unmet = req.Check()
		}
		if unmet != nil {
			return nil, unmet
		} else if err := held.refresh(db.eng); err != nil {
			return nil, db.eng.Explain(err)
		} else if wide.missed(keys, held.records) {
			return nil, errRecordChanged
		} else if err := met.confirm(db.eng); err != nil {
			return nil, err
		}
		batch.First = first
		idempotency.answers, err = db.draft(&batch, req, held, f)
		return &batch, err
	}
	write.Note = func(head causal.Head) []byte {
		idempotency.head = head
		return idempotency.encode()
	}
	position, err := db.eng.Write(ctx, write)
	return idempotency, position, err
}
