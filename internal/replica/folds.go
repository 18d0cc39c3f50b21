package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

const (
	// foldKeysMax bounds the documents that wait to be folded. One that finds no place is noticed again when it is next read.
	foldKeysMax = 16 << 10
	// foldsAtOnce is how many of them are looked at in a round.
	foldsAtOnce = 256
	// turnRollCalls is how long a member waits for each whose turn comes before its own.
	turnRollCalls = 2
)

// Folds keeps counters small (R27). Nothing passes over the records for that: a member
// remembers the counters that it has changed, and those that it reads and finds large.
type Folds struct {
	r *Replica
	// Made counts the edits that have sealed or folded counters in this incarnation.
	Made atomic.Uint64

	mu    sync.Mutex
	keys  map[string]foldWait
	heard RollCall
	begun uint64   // the roll call for which due was listed
	due   []string // the keys still to be looked at for that
}

// A foldWait is why a document has not been sealed or folded yet.
type foldWait struct {
	after     causal.Dot // an edit of this member's that is to be unanimous first
	stage     uint64
	rollCalls int // for which that stage has been ready
}

// A RollCall has the edits that are unanimous (R27): those of a watermark, and of the origins that had left that, which made RetiredEdits.
type RollCall struct {
	Number       uint64
	Watermark    causal.Clock
	RetiredEdits uint64
}

// Hear takes the latest roll call.
func (f *Folds) Hear(call RollCall) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heard = call
}

func (f *Folds) notice(key string, after causal.Dot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, waiting := f.keys[key]; !waiting && len(f.keys) < foldKeysMax {
		f.keys[key] = foldWait{after: after}
	}
}

// Step seals and folds some of the counters that are ready, and takes a round at most.
// Calls go through them all once for each roll call.
func (f *Folds) Step(ctx context.Context) error {
	r := f.r
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	// An edit that was made long after its draft could repeat a fold that others had gone on from (R28).
	ctx, cancel := context.WithTimeout(ctx, r.opts.Round)
	defer cancel()
	for range foldsAtOnce {
		key, wait, call := f.take()
		if key == "" {
			break
		}
		again, err := f.look(ctx, key, &wait, call)
		if again || ctx.Err() != nil {
			f.mu.Lock()
			f.keys[key] = wait
			f.mu.Unlock()
		}
		if err != nil {
			return r.explain(err)
		}
	}
	return nil
}

// take forgets the next key that is due, if any is. It does so before the key is read, so that no later increment goes unnoticed.
func (f *Folds) take() (key string, _ foldWait, call RollCall) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.due) == 0 && f.begun != f.heard.Number {
		f.due, f.begun = slices.Sorted(maps.Keys(f.keys)), f.heard.Number
	}
	for len(f.due) > 0 {
		key, f.due = f.due[0], f.due[1:]
		if wait := f.keys[key]; f.r.origins.With(f.heard.Watermark).Delivered(wait.after) {
			delete(f.keys, key)
			return key, wait, f.heard
		}
	}
	return "", foldWait{}, RollCall{}
}

// look makes the edit that a document is ready for, if this member's turn has come. It reports whether to look again.
func (f *Folds) look(ctx context.Context, key string, wait *foldWait, call RollCall) (again bool, err error) {
	r := f.r
	record, err := r.store.Read(key)
	if err != nil {
		return false, err
	}
	defer record.Close()
	var folding document.Folding
	ready := false
	err = r.documents.merge(ctx, Op{Key: key}, record, func(doc *document.Document) {
		if again = doc.Foldable(); again && r.lock.Lock(ctx) == nil {
			unanimous := causal.Cover{Clock: call.Watermark, Copies: r.history.Copies, Retired: sweptOrigins{&r.origins}}
			r.lock.Unlock()
			folding, ready = doc.Fold(r.origins.With(r.Clock()), unanimous.Covers)
		}
	})
	// An origin that has been swept since the roll call began is known only to be stable.
	if clock := r.Clock(); err != nil || !ready || r.origins.Total(clock)-clock.Total() != call.RetiredEdits {
		return again, err
	}
	if folding.Stage != wait.stage {
		*wait = foldWait{stage: folding.Stage}
	}
	turn := slices.Index(append(folding.Turns, r.opts.Member), r.opts.Member)
	if wait.rollCalls++; wait.rollCalls <= turn*turnRollCalls {
		return true, nil
	}
	folding.Edit.Key = key
	made, err := f.make(ctx, folding.Edit)
	*wait = foldWait{after: made}
	return true, err
}

// make makes an edit this origin's next. Nobody waits for its sync.
func (f *Folds) make(ctx context.Context, e causal.Edit) (causal.Dot, error) {
	r, w := f.r, &f.r.writer
	e.Value = r.values.codec.Append(nil, e.Value, nil)
	if err := r.lock.Lock(ctx); err != nil {
		return causal.Dot{}, err
	}
	defer r.lock.Unlock()
	if err := cmp.Or(ctx.Err(), w.refusal(e.Key)); err != nil {
		return causal.Dot{}, err
	}
	e.Replaces = r.marks.vet(e.Replaces)
	b := causal.Batch{Edits: []causal.Edit{e}}
	w.stamp(&b)
	if _, err := w.commitOwn(ctx, b, &idempotencyRecord{results: []Result{{Context: causal.Context{{Dot: b.First}}}}}); err != nil {
		return causal.Dot{}, err
	}
	f.Made.Add(1)
	return b.First, nil
}
