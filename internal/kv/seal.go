package kv

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/seal"
)

// errTooManySeals stands for ErrTooManySiblings, whose cure is to merge them.
var errTooManySeals = fmt.Errorf("%w: the key has as many seals as it may, and only an erasure removes them; go on under another key", document.ErrTooLarge)

// A Sealing makes a patch seal its document.
type Sealing struct {
	// Member and Time are as in a [seal.Seal].
	Member string
	Time   int64
}

// SealOps returns the ops of a request that seals a document as a patch leaves it. The patch, which may be {}, must have
// no context, and a precondition that names a tag or demands that there be no document.
func SealOps(patch Op, s Sealing) []Op {
	patch.sealing = &s
	return []Op{patch, {Key: seal.KeyOf(patch.Key)}}
}

// Seals reports whether an op is the first of SealOps.
func (op *Op) Seals() bool { return op.sealing != nil }

// Changes reports whether a sealing patch does more to its document than mark it.
func (op *Op) Changes() bool { return len(op.Value) > len("{}") }

// spellSeal returns SealOps with their values: the patch with its mark, and the seal. The mark is of the patch's own
// outcome, so the patch is rehearsed first. If that fails the ops carry a refusal, since a retry is owed its first answer.
func (db *DB) spellSeal(ctx context.Context, given []Op) []Op {
	ops := []Op{given[0], given[1]} // slices.Clone would move every request's ops to the heap
	patch, kept := &ops[0], &ops[1]
	content, err := db.rehearse(ctx, patch)
	if err == nil {
		kept.Value, err = seal.Seal{Member: patch.sealing.Member, Time: patch.sealing.Time, Doc: content}.Encode()
	}
	patch.Value, patch.Refusal = seal.Marked(patch.Value, content), cmp.Or(patch.Refusal, err)
	return ops
}

// rehearse returns the content that a sealing patch would leave. It narrows the op's precondition to what it has read.
func (db *DB) rehearse(ctx context.Context, op *Op) (content []byte, refusal error) {
	record, frontier, origin, err := db.eng.ReadToWrite(ctx, op.Key)
	if err != nil {
		return nil, db.eng.Explain(err)
	}
	defer record.Close()
	err = db.Merge(ctx, op.Key, record, func(doc *document.Document) {
		before := Item{Key: op.Key, Document: doc.View()}
		if refusal = checkSealable(op, before); refusal != nil {
			return
		}
		w := db.documents.writeOf(*op, frontier, origin)
		if tag, exists := before.Tag(); exists {
			op.If = &Precondition{Exists: true, Tags: []Tag{tag}}
			w.Context, w.Blind = doc.Context(frontier), false
		}
		w.Patch, w.Checked = seal.Marked(op.Value, nil), false
		w.Sealing = func(after document.View) error {
			content = seal.Content(after.JSON)
			switch {
			case len(after.Conflicts) > 0:
				return fmt.Errorf("%w while %q has a conflict: settle that in the seal's patch", seal.ErrUnsealable, after.Conflicts[0].Path)
			case op.EditOnly && string(content) == "{}" && string(seal.Content(before.Document.JSON)) != "{}":
				return document.ErrEmptied
			}
			return nil
		}
		_, refusal = doc.Prepare(w)
	})
	if err != nil {
		return nil, db.eng.Explain(err)
	}
	return content, refusal
}

// checkSealable judges a sealing patch by the document as it is.
func checkSealable(op *Op, before Item) error {
	v := before.Document
	switch sealed := len(v.Marks) > 0; {
	case !op.If.metBy(before):
		return ErrPreconditionFailed
	case sealed && !op.Amends && (op.Changes() || seal.Amended(v)):
		return fmt.Errorf("%w: sealing it with other content needs the amend right", document.ErrSealed)
	case !sealed && (seal.NamesMark(v.JSON) || slices.ContainsFunc(v.Conflicts, atMark)):
		return fmt.Errorf("%w while it has a field of its own called %s: rename that first", seal.ErrUnsealable, document.MarkField)
	}
	return nil
}

func atMark(c document.Conflict) bool { return c.Path == document.MarkPath }

// confirmSeal passes a sealing patch only if its mark is of what it leaves. A tag does not cover the extremes and the
// increments that lie hidden under a field's value, so those could have changed the outcome since the rehearsal.
func confirmSeal(after document.View) error {
	if seal.Amended(after) {
		return ErrPreconditionFailed
	}
	return nil
}

// MayBeSealed reports whether a narrow record could be a sealed document's. It decodes the patches, and merges nothing.
func (db *DB) MayBeSealed(key string, record causal.Record) bool {
	return document.IsKey(key) && slices.ContainsFunc(record.Versions, func(v causal.Version) bool {
		if v.Tombstone {
			return false
		}
		patch, err := db.values.Decode(v.Value)
		return err == nil && seal.MayMark(patch)
	})
}
