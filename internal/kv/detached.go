package kv

import (
	"context"
	"fmt"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// This file reads and judges detached records: whole ones, with decoded values and no tombstones, that no replica holds.
// An edge has those, and so answers its clients by the very rules that a member does.
//
// With no clock behind it, a context can speak only of the versions that it was shown. So it names exactly those, and their ancestors.

// detachedFrontier lacks nothing, so a draft against it makes no ban and waits for nothing.
var detachedFrontier = &causal.Frontier{Cover: causal.Cover{Retired: everyDot{}}}

type everyDot struct{}

func (everyDot) Last(causal.Origin) uint64 { return 1 << 61 }

// exactContext narrows a read's context to the versions of its record.
func exactContext(c causal.Context, record causal.Record) causal.Context {
	shown, leftOut := make([]causal.Range, 0, len(record.Versions)), []causal.Range(nil)
	for v := range record.All() {
		if c.Seen.Has(v.Dot) && !c.Except.Has(v.Dot) {
			shown = append(shown, causal.Only(v.Dot))
		} else {
			leftOut = append(leftOut, causal.Only(v.Dot))
		}
	}
	ancestry := causal.AncestryOf(record.Versions, causal.NewDotSet(leftOut...))
	return causal.Context{Seen: causal.NewDotSet(shown...), Tally: c.Tally, Mark: c.Mark, Ancestry: ancestry.Encode(), Sealed: c.Sealed}
}

func mergeDetached(record causal.Record) (*document.Document, error) {
	return document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
}

// LargeDocument reports whether a detached record takes so much memory to merge that such merges should take turns.
func LargeDocument(key string, record causal.Record) bool {
	return document.IsKey(key) && recordMemory(record) > 4*tinyDocumentBytes
}

// DetachedItem returns a detached record as a client reads it.
func DetachedItem(ctx context.Context, key string, record causal.Record) (Item, error) {
	if !document.IsKey(key) {
		return Item{Key: key, Siblings: record.Versions, shown: record, frontier: detachedFrontier}.First(ContextVersionsMax), nil
	}
	doc, err := mergeDetached(record)
	if err != nil {
		return Item{}, err
	}
	item := Item{Key: key, Document: doc.View(), Context: exactContext(doc.Context(detachedFrontier), record)}
	item.Context = item.Context.WithParts(doc.PartsShown(detachedFrontier))
	if document.WantsSources(ctx) {
		item.Document.Sources = doc.Sources()
	}
	item.survey(doc)
	return item, doc.Err()
}

// MeetDetached returns a conditional op as it should be made, or ErrPreconditionFailed.
func MeetDetached(op Op, item Item) (Op, error) {
	switch {
	case !op.If.metBy(item):
		return op, ErrPreconditionFailed
	case op.If.Tags != nil && op.Context.Empty():
		op.Context, op.Blind = item.Context, false
	}
	return op, nil
}

// A Verdict is what an op on a detached record comes to, if it may be made.
type Verdict struct {
	// OnlyIncrements says that it replaces nothing. Otherwise Offsets has the counts that it replaces.
	OnlyIncrements bool
	Offsets        causal.Counts
	// Thinned is as in a [document.Drafted].
	Thinned []causal.VersionCut
	// Tally and Siblings are those of its Result.
	Tally    causal.Tally
	Siblings int
}

// JudgeDetached checks an op, whose precondition has been met, against a detached record. dot is what its version will be called.
func JudgeDetached(op Op, record causal.Record, dot causal.Dot, maxSiblings int, memory int64) (Verdict, error) {
	db := &DB{self: dot.Origin.Member(), siblingsMax: maxSiblings, siblingBytesMax: SiblingBytesMax(memory)}
	var p *prepared
	if document.IsKey(op.Key) {
		doc, err := mergeDetached(record)
		if err != nil {
			return Verdict{}, err
		}
		p = documents{db: db, atEdge: true}.prepare(op, doc, detachedFrontier, dot.Origin)
	} else {
		versions := func(yield func(*causal.Version, int) bool) {
			record.All()(func(v *causal.Version) bool { return yield(v, len(v.Value)) })
		}
		p = db.prepareValue(op, &record.Header, versions, detachedFrontier, dot.Origin)
	}
	if p.refusal != nil {
		return Verdict{}, fmt.Errorf("%q: %w", strings.TrimPrefix(op.Key, document.Prefix), p.refusal)
	}
	return Verdict{p.edit.Versionless, p.edit.Offsets, p.thinned, document.Bounded(p.answer(dot).To(op.Context)).Tally, p.siblings}, nil
}
