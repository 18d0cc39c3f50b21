package parent

import (
	"context"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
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

	// These are used again for each event.
	keys   codec.Texts
	batch  causal.Batch
	change causal.Change
}

func (p *Parent) tail(ctx context.Context, from mark) (*tail, error) {
	log, err := p.r.Subscribe(ctx, from.Position)
	return &tail{p: p, log: log, passed: from.LogPosition(), at: from}, err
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
	for entries, bytes := 0, 0; entries < stretchEntries && bytes < stretchBytes; entries++ {
		if len(t.unread) == 0 {
			if t.unread, err = t.log.Next(); err != nil {
				return false, err
			} else if atEnd = len(t.unread) == 0; atEnd {
				break
			}
		}
		size, err := t.read(t.unread[0], wanted, take)
		if err != nil {
			return false, err
		}
		bytes, t.passed, t.unread = bytes+size, t.unread[0].Position, t.unread[1:]
	}
	if at := t.p.r.SessionAt(t.passed); at != t.at.Session {
		t.at = t.p.mark(engine.Position{Session: at})
	}
	return atEnd, nil
}

func (t *tail) read(event engine.Event, wanted func(string) bool, take func(*item)) (bytes int, _ error) {
	if event.Repaired { // no comparison gets past damaged keys, so the edge has them as they are
		return 0, nil
	} else if event.Batch == nil {
		return 0, errCompare
	} else if !t.wantsAny(event.Batch, wanted) {
		return 0, nil
	}
	defer t.batch.Reset()
	if err := t.batch.View(event.Batch, nil); err != nil {
		return 0, err
	}
	for i := range t.batch.Edits {
		key := t.batch.Edits[i].Key
		if !wanted(key) {
			continue
		}
		t.batch.ChangeInto(&t.change, i)
		it, change := &item{position: event.Position, dot: t.batch.Dot(i)}, t.change
		var err error
		if isReceipt(key) {
			it.receipt = new(receiptIn(key, change.Adds))
		} else if change.Bans, err = t.p.bansOfEdit(&t.batch, i, change.Bans); err != nil {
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
