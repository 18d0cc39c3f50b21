package parent

import (
	"context"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
)

// A stretch of the log ends after about so many entries, or bytes of changes: about a quarter of a millisecond's work.
const stretchEntries, stretchBytes = 1024, 48 << 10

var errCompare = refuse(CompareRequired, "this member's log does not go on from that position; compare")

// An item is one edit in the log, as edges need it. Every pull that wants it shares it.
type item struct {
	position uint64
	dot      causal.Dot
	change   wire.Change
	receipt  *receipt // if it is one, and then there is no change
}

func (it *item) LogPosition() uint64 { return it.position }
func (it *item) Memory() int         { return memoryOf(&it.change) }

// A mark is a position in the log. No edge is given one until it is durable.
type mark struct {
	engine.Position
	signed string // so that no edge can forge the signs of an old disk or a resumed machine
}

func (p *Parent) mark(at engine.Position) mark {
	return mark{at, p.signer.Session(signed.Session(at.Session))}
}

func (m mark) LogPosition() uint64 { return m.Session.Position }

// A tail reads the log. It does not wait for syncs: pull.flush does, once for many stretches.
type tail struct {
	p      *Parent
	log    *engine.Subscription
	unread []engine.Event // that log has returned
	passed uint64         // the position of the last event read
	at     mark           // of the end of the last stretch

	// These are used again for each run of events.
	keys   codec.Texts
	run    *kv.Run
	change causal.Change
}

func (p *Parent) tail(ctx context.Context, from mark) (*tail, error) {
	log, err := p.r.Subscribe(ctx, from.Position)
	return &tail{p: p, log: log, passed: from.LogPosition(), at: from, run: p.r.KV().NewRun()}, err
}

// tailAfter returns a tail that goes on from another's mark. The engine would disown that until it is durable.
func (p *Parent) tailAfter(ctx context.Context, from mark) (*tail, error) {
	if err := p.awaitDurable(ctx, from.LogPosition()); err != nil {
		return nil, err
	}
	return p.tail(ctx, from)
}

func (p *Parent) awaitDurable(ctx context.Context, position uint64) error {
	_, err := p.r.View(ctx, func() (uint64, error) { return position, nil })
	return err
}

// Advance reads a stretch of the log, and gives take each edit whose key is wanted. Nothing that it gave may be
// shown unless it returns no error. It reports whether it has reached the end.
func (t *tail) Advance(_ context.Context, wanted func(key string) bool, take func(*item)) (atEnd bool, err error) {
	for entries, bytes := 0, 0; entries < stretchEntries && bytes < stretchBytes; {
		if len(t.unread) == 0 {
			if t.unread, err = t.log.Next(); err != nil {
				return false, err
			} else if atEnd = len(t.unread) == 0; atEnd {
				break
			}
		}
		events, size, err := t.readRun(t.unread[:min(len(t.unread), stretchEntries-entries)], wanted, take)
		if err != nil {
			return false, err
		}
		entries, bytes, t.passed, t.unread = entries+events, bytes+size, t.unread[events-1].Position, t.unread[events:]
	}
	if at := t.p.r.SessionAt(t.passed); at != t.at.Session {
		t.at = t.p.mark(engine.Position{Session: at})
	}
	return atEnd, nil
}

// readRun reads at least the first of some events, and returns how many it has read, with the memory of their items.
func (t *tail) readRun(events []engine.Event, wanted func(string) bool, take func(*item)) (read, bytes int, err error) {
	if events[0].Repaired { // no comparison gets past damaged keys, so the edge has them as they are
		return 1, 0, nil
	} else if events[0].Batch == nil {
		return 0, 0, errCompare
	}
	defer t.run.Reset()
	if read, err = t.run.Read(events, func(batch []byte) bool { return !t.wantsAny(batch, wanted) }); err != nil {
		return 0, 0, err
	}
	t.run.Expand(wanted)
	for i := range t.run.Batches {
		b := &t.run.Batches[i]
		size, err := t.read(&b.Batch, events[b.Event].Position, wanted, take)
		if bytes += size; err != nil || bytes >= 2*stretchBytes { // small envelopes can hold large values
			return b.Event + 1, bytes, err
		}
	}
	return read, bytes, nil
}

func (t *tail) read(batch *causal.Batch, position uint64, wanted func(string) bool, take func(*item)) (bytes int, _ error) {
	for i := range batch.Edits {
		key := batch.Edits[i].Key
		if !wanted(key) {
			continue
		}
		batch.ChangeInto(&t.change, i)
		it, change := &item{position: position, dot: batch.Dot(i)}, t.change
		var err error
		if isReceipt(key) {
			it.receipt = new(receiptIn(key, change.Adds))
		} else if change.Bans, err = t.p.bansOfEdit(batch, i, change.Bans); err != nil {
			return 0, err
		} else if it.change, err = t.p.forEdge(key, change); err != nil {
			return 0, err
		}
		take(it)
		bytes += memoryOf(&it.change)
	}
	return bytes, nil
}

func (t *tail) wantsAny(batch []byte, wanted func(string) bool) bool {
	for key := range causal.BatchKeys(batch, &t.keys) {
		if wanted(key) {
			return true
		}
	}
	return false
}

// At returns the end of the last stretch.
func (t *tail) At() mark { return t.at }

// Await returns at once, since the waker has lingered.
func (t *tail) Await(context.Context) {}
