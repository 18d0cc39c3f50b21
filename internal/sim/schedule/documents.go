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

// hasTombstone reports whether a settled item's context still covers a version that it does not show.
func hasTombstone(item replica.Item) bool {
	shown := []causal.Dot{}
	for _, v := range item.Siblings {
		shown = append(shown, v.Dot)
	}
	return !document.IsKey(item.Key) && slices.ContainsFunc(item.Context.Seen, func(r causal.Range) bool { return !slices.Contains(shown, r.Last()) })
}
