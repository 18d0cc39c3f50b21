package schedule

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/replica"
)

// Documents returns a schedule of one of the other kinds, in which most keys are those of documents.
func Documents(seed uint64) *Schedule {
	kinds := []func(uint64) *Schedule{Random, Random, SlowTransfers, Rotting, Dictionaries, Aging}
	s := kinds[seed%uint64(len(kinds))](seed)
	s.Load.Documents = true
	return s
}

// Counters returns one of Documents in which nearly every patch is of a counter.
func Counters(seed uint64) *Schedule {
	s := Documents(seed)
	s.Load.Counters, s.Load.Keys = true, min(s.Load.Keys, 8)
	return s
}

func (p *play) keyName(i int) string {
	if p.schedule.Load.Documents && i%4 < 3 {
		return document.Prefix + keyName(i)
	}
	return keyName(i)
}

// asPatch turns the put of a value into a patch, whose strings are as hard to compress.
func (p *play) asPatch(op *replica.Op) {
	if op.Blind = op.Context.Seen == nil; !op.Delete {
		noise := op.Value[:min(len(op.Value), 8+p.schedule.Load.Noise/2)]
		op.Value = []byte(documenttest.Patch(p.rand.IntN, fmt.Sprintf("%x", noise), true))
		if p.schedule.Load.Counters {
			op.Value = []byte(documenttest.CounterPatch(p.rand.IntN))
		}
	}
}

// offer gives clients a context to use.
func (p *play) offer(key string, ctx causal.Context) {
	if p.oracle.Knows(key, ctx) {
		p.contexts[key] = append(p.contexts[key], ctx)
	}
}

// hasTombstone reports whether a settled item's context still has a floor, or covers a version that it does not show.
// A salvaged copy that is shown is covered by its label as well as its dot.
// A patch that has lost all its fields to bans stays until it is collapsed, so of a document only a delete counts.
func (p *play) hasTombstone(item replica.Item) bool {
	return item.Context.Horizon.Floor != 0 || slices.ContainsFunc(item.Context.Seen, func(r causal.Range) bool {
		if document.IsKey(item.Key) {
			return p.oracle.IsDelete(r.Last())
		} else if r.Last().IsCopyLabel() {
			return !showsEachLabel(item, r)
		}
		return !slices.ContainsFunc(item.Siblings, func(v causal.Version) bool { return v.Dot == r.Last() })
	})
}

func showsEachLabel(item replica.Item, labels causal.Range) bool {
	for ; labels.Through > labels.After; labels.Through-- {
		if !slices.ContainsFunc(item.Siblings, func(v causal.Version) bool { return v.Name() == labels.Last() }) {
			return false
		}
	}
	return true
}
