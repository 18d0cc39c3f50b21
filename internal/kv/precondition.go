package kv

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

// ErrPreconditionFailed says that a conditional write was not made.
var ErrPreconditionFailed = errors.New("this replica holds something else than the write expects")

// A Tag names what an item shows. It changes with any edit that a reader could notice, and not with trimming or collapsing.
type Tag [16]byte

// Tag returns the item's tag. An item that is absent has none, nor has one that was read only in part.
func (i Item) Tag() (_ Tag, ok bool) {
	if !i.Exists() || i.Partial || i.Document.Partial {
		return Tag{}, false
	}
	shown := codec.AppendBytes(make([]byte, 0, 512), i.Document.JSON)
	for _, c := range i.Document.Conflicts { // a patch that only removes leaves no dot behind
		shown = codec.AppendUint(codec.AppendBytes(shown, c.Path), len(c.Values))
		for _, v := range c.Values {
			shown = codec.AppendBytes(shown, v.JSON)
		}
	}
	patches := i.Document.Shown
	if patches == nil {
		patches = i.Document.Patches
	}
	for _, patch := range patches {
		shown = patch.Append(shown)
	}
	for _, v := range inShownOrder(i.shown.Siblings()) {
		shown = v.ShownDot().Append(shown)
	}
	for _, v := range inShownOrder(i.Siblings) { // a resumed machine may have used a dot twice
		shown = codec.AppendFixed(shown, xxhash.Sum64(v.Value))
	}
	sum := sha256.Sum256(shown)
	return Tag(sum[:len(Tag{})]), true
}

// inShownOrder returns versions in the order of the dots that clients are given, which no remaking changes.
func inShownOrder(versions []causal.Version) []causal.Version {
	byShownDot := func(a, b causal.Version) int { return a.ShownDot().Compare(b.ShownDot()) }
	if slices.IsSortedFunc(versions, byShownDot) {
		return versions
	}
	return slices.SortedStableFunc(slices.Values(versions), byShownDot)
}

// A Precondition is what this replica must hold for a key, if a write is to be made.
// It orders the writers here, and says nothing of other replicas.
type Precondition struct {
	Exists bool
	// Tags, unless nil, are those of which it must have one. A matching tag shows what the
	// writer has read, so a write with no context then replaces that.
	Tags []Tag
}

// impliedContextBytesMax bounds the contexts that one request's matching tags stand for.
const impliedContextBytesMax = 24 << 20

// metConditions are the keys whose preconditions held when they were read, before the write lock was taken.
type metConditions struct {
	at      engine.Moment // before the first was read
	records map[string]metCondition
}

type metCondition struct {
	digest recordDigest // of the record that met it
	// anyValue says that it only asks for the key to exist.
	anyValue bool
}

// A recordDigest tells whether a record is still the same, with no merge and no values.
type recordDigest [sha256.Size]byte

var emptyRecordDigest, _, _ = survey(store.Record{})

// survey returns a record's digest, and whether its heads alone show that its key exists.
func survey(record store.Record) (_ recordDigest, surelyExists bool, _ error) {
	heads, hash := record.Cursor(), sha256.New()
	h := &heads.Header
	surelyExists = slices.ContainsFunc(h.Sums, func(sum causal.Count) bool { return !h.Offsets.Covers(sum) })
	b := causal.Change{Header: *h}.Append(nil)
	hash.Write(b)
	for v := range heads.All() {
		b = codec.AppendBytes(codec.AppendBool(v.Dot.Append(b[:0]), v.Tombstone), v.Cut)
		hash.Write(b)
		surelyExists = surelyExists || !v.Tombstone && !slices.ContainsFunc(h.Bans, func(ban causal.Ban) bool { return ban.Has(v) })
	}
	return recordDigest(hash.Sum(b[:0])), surelyExists, heads.Err()
}

// checkPreconditions returns a request as it should be made, or ErrPreconditionFailed.
func (db *DB) checkPreconditions(ctx context.Context, pace *budget.Pace, req Request) (Request, metConditions, error) {
	met := metConditions{at: db.eng.Moment()}
	if !slices.ContainsFunc(req.Ops, func(op Op) bool { return op.If != nil }) {
		return req, met, nil
	}
	met.records = map[string]metCondition{}
	ops, impliedBytes := slices.Clone(req.Ops), 0
	for i := range ops {
		op := &ops[i]
		if op.If == nil {
			continue
		}
		item, digest, err := db.readExpected(ctx, op.Key)
		switch {
		case err != nil:
			return req, met, db.eng.Explain(err)
		case !op.If.metBy(item) && len(ops) > 1:
			return req, met, fmt.Errorf("ops[%d]: %w", i, ErrPreconditionFailed)
		case !op.If.metBy(item):
			return req, met, ErrPreconditionFailed
		case op.If.Tags != nil && op.Context.Empty():
			op.Context, op.Blind, op.implied = item.Context, false, true
			impliedBytes += item.Context.Memory()
		}
		if impliedBytes > impliedContextBytesMax {
			return req, met, fmt.Errorf("%w: the tags stand for over %d bytes of contexts; send fewer ops",
				document.ErrTooLarge, impliedContextBytesMax)
		}
		met.records[op.Key] = metCondition{digest, op.If.Exists && op.If.Tags == nil}
		if i > 0 {
			pace.Yield()
		}
	}
	req.Ops = ops
	return req, met, nil
}

func (p *Precondition) metBy(item Item) bool {
	if item.Exists() != p.Exists || p.Tags == nil {
		return item.Exists() == p.Exists
	}
	tag, tagged := item.Tag()
	return tagged && slices.Contains(p.Tags, tag)
}

// readExpected returns a key's item, closed, and the digest of the record that it was made from.
func (db *DB) readExpected(ctx context.Context, key string) (Item, recordDigest, error) {
	if err := ctx.Err(); err != nil {
		return Item{}, recordDigest{}, err
	}
	at := db.eng.Moment()
	record, err := db.shapes.readAndRemember(key, at)
	if err != nil {
		return Item{}, recordDigest{}, err
	} else if whole, narrow := record.Narrow(); narrow && whole.Empty() {
		return Item{Key: key}, emptyRecordDigest, nil
	}
	record, frontier, _, err := db.eng.FrontierFor(key, record, at)
	if err != nil {
		return Item{}, recordDigest{}, err
	}
	digest, _, err := survey(record)
	if err != nil {
		record.Close()
		return Item{}, recordDigest{}, err
	}
	item, err := db.item(ctx, key, record, reading{at: &at, frontier: frontier})
	item.Close()
	return item, digest, err
}

// confirm returns errRecordChanged unless each condition surely still holds. It needs the write lock.
//
// Keys share their slots in touchedKeys, so at a busy member some of a large batch's always seem touched.
// Those are read again and compared. To begin again for them would starve the batch, as would a busy key that need only exist.
func (m metConditions) confirm(eng *engine.Engine) error {
	for key, checked := range m.records {
		if eng.UnchangedSince(key, m.at) {
			continue
		}
		record, err := eng.Store().Read(key)
		if err != nil {
			return eng.Explain(err)
		}
		now, exists, err := survey(record)
		if record.Close(); err != nil {
			return eng.Explain(err)
		} else if stillMet := now == checked.digest || checked.anyValue && exists; !stillMet {
			return errRecordChanged
		}
	}
	return nil
}
