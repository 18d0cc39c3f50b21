// Package oracle knows what a replica must show. It remembers every edit that
// a client has asked for, with the context it was sent with, and shares no
// logic with the code that it judges. It holds each key to a [causaltest.History], and so a replica to the invariant:
//
//	A replica shows exactly the puts that its clock covers
//	and that no covered edit replaced.
package oracle

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
)

// An Oracle is not safe for concurrent use.
type Oracle struct {
	edits     map[causal.Dot]*edit
	byKey     map[string][]*edit
	histories map[string]*causaltest.History
	// sights holds what each context has seen.
	sights map[sighting]causaltest.Sight
	writes int
	// ExactDocuments counts the reads of patched documents that were held to one answer.
	ExactDocuments int
}

type edit struct {
	replica.Op
	dot   causal.Dot
	batch *Batch
	write *causaltest.Write
}

// A Batch is the edits of one request.
type Batch struct {
	First, Last causal.Dot
	// MadeUnder is at least the clock of the replica that made it, and StableUnder at least its watermark.
	// They are nil while those are unknown.
	MadeUnder, StableUnder causal.Clock
	before                 causal.Clock
	edits                  []*edit
}

// New returns an oracle that knows of no edit.
func New() *Oracle {
	return &Oracle{
		edits: map[causal.Dot]*edit{}, byKey: map[string][]*edit{},
		histories: map[string]*causaltest.History{}, sights: map[sighting]causaltest.Sight{},
	}
}

// Expect notes that ops are about to be given the dots from first on, at a replica that has at least the clock before.
func (o *Oracle) Expect(first causal.Dot, ops []replica.Op, before causal.Clock) (*Batch, error) {
	b := &Batch{First: first, before: before}
	for i, op := range ops {
		b.Last = causal.Dot{Origin: first.Origin, Counter: first.Counter + uint64(i)}
		if o.edits[b.Last] != nil {
			return nil, fmt.Errorf("dot %s is given to a second edit", b.Last)
		}
		e := &edit{Op: op, dot: b.Last, batch: b}
		o.writes++
		e.write = causaltest.NewWrite(e.dot, leaves(op, o.writes), op.Context, o.sightOf(op.Key, op.Context))
		o.history(op.Key).Add(e.write, before.Covers)
		o.edits[e.dot], o.byKey[op.Key], b.edits = e, append(o.byKey[op.Key], e), append(b.edits, e)
	}
	return b, nil
}

// Withdraw forgets a batch that was not made after all.
func (o *Oracle) Withdraw(b *Batch) {
	for _, e := range b.edits {
		delete(o.edits, e.dot)
		o.history(e.Key).Withdraw(e.write)
		o.byKey[e.Key] = slices.DeleteFunc(o.byKey[e.Key], func(other *edit) bool { return other == e })
	}
}

// Postpone gives a batch the next dots, since its first has gone to an edit of the member's own.
func (o *Oracle) Postpone(b *Batch) {
	for _, e := range slices.Backward(b.edits) {
		delete(o.edits, e.dot)
		e.dot.Counter++
		o.edits[e.dot], e.write.Dot = e, e.dot
	}
	b.First.Counter++
	b.Last.Counter++
}

// Replaced reports whether a clock covers an edit that has replaced the version with a dot.
func (o *Oracle) Replaced(dot causal.Dot, clock causal.Clock) bool {
	return o.histories[o.edits[dot].Key].Replaced(dot, clock.Covers)
}

// A Moment bounds the replica's state when it answered. Usually nothing is
// delivered during a read, so the two clocks are equal and the check is exact.
type Moment struct {
	Before, After causal.Clock
	Watermark     causal.Clock // after
}

func (m Moment) place() causaltest.Place {
	return causaltest.Place{Has: m.Before.Covers, MayHave: m.After.Covers, Stable: m.Watermark.Covers}
}

// Edits returns what a reader of key has seen of a replica with that clock.
func (o *Oracle) Edits(key string, clock causal.Clock) causal.Clock {
	seen := causal.Clock{}
	for _, e := range o.byKey[key] {
		if clock.Covers(e.dot) {
			seen.Raise(e.dot)
		}
	}
	return seen
}

// NamesEdit reports whether an op's context names an edit of its key by an origin, among those of a clock that follow a counter.
func (o *Oracle) NamesEdit(op replica.Op, origin causal.Origin, after uint64, clock causal.Clock) bool {
	return slices.ContainsFunc(o.byKey[op.Key], func(e *edit) bool {
		return e.dot.Origin == origin && e.dot.Counter > after && clock.Covers(e.dot) && op.Context.Seen.Has(e.dot)
	})
}

// EditsOfKind is Edits for a scan of every document, or of every value.
func (o *Oracle) EditsOfKind(documents bool, clock causal.Clock) causal.Clock {
	seen := causal.Clock{}
	for key := range o.byKey {
		if document.IsKey(key) == documents {
			seen.Join(o.Edits(key, clock))
		}
	}
	return seen
}

// CheckScan judges a scan of every value or every document, which must show each batch whole.
func (o *Oracle) CheckScan(items []replica.Item, documents bool, m Moment) error {
	m.Before = m.Before.Clone()
	for _, last := range slices.Concat(m.Before.Dots(), m.After.Dots()) {
		if e := o.edits[last]; e != nil && e.batch.Last != last {
			return fmt.Errorf("the clock stops at %s, inside a batch", last)
		}
	}
	shown := map[string]replica.Item{}
	for _, item := range items {
		shown[item.Key] = item
		for _, v := range item.Siblings {
			if e := o.edits[v.Dot]; e != nil {
				m.Before.Raise(e.batch.Last)
			}
		}
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(o.byKey)), slices.Collect(maps.Keys(shown))) {
		var err error
		switch _, listed := shown[key]; {
		case document.IsKey(key) != documents && listed:
			err = errors.New("it is in a scan of the other kind")
		case document.IsKey(key) != documents:
		case documents:
			err = o.checkDocument(key, shown[key].Document, m)
		default:
			err = o.checkSiblings(key, shown[key].Siblings, m)
		}
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
	}
	return nil
}
