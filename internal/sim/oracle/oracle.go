// Package oracle knows what a replica must show. It remembers every edit that
// a client has asked for, with the context it was sent with, and shares no
// logic with the code that it judges. It holds a replica to the invariant:
//
//	A replica shows exactly the puts that its clock covers
//	and that no covered edit replaced.
package oracle

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/replica"
)

// An Oracle is not safe for concurrent use.
type Oracle struct {
	edits map[causal.Dot]*edit
	byKey map[string][]*edit
	// good holds, for each key whose loss has been accepted, how far each good copy went.
	good map[string][]causal.Clock
	// sights holds what each context has seen.
	sights map[sighting]sight
	// ExactDocuments counts the reads of patched documents that were held to one answer.
	ExactDocuments int
}

type edit struct {
	replica.Op
	dot   causal.Dot
	batch *Batch
	sight // of its context
}

// A Batch is the edits of one request.
type Batch struct {
	First, Last causal.Dot
	// MadeUnder is at least the clock of the replica that made it, or nil while
	// that is unknown. A write also replaces the tombstones that are held there.
	MadeUnder causal.Clock
	edits     []*edit
}

// New returns an oracle that knows of no edit.
func New() *Oracle {
	return &Oracle{edits: map[causal.Dot]*edit{}, byKey: map[string][]*edit{}, good: map[string][]causal.Clock{}, sights: map[sighting]sight{}}
}

// Expect notes that ops are about to be given the dots from first on.
func (o *Oracle) Expect(first causal.Dot, ops []replica.Op) (*Batch, error) {
	b := &Batch{First: first}
	for i, op := range ops {
		b.Last = causal.Dot{Origin: first.Origin, Counter: first.Counter + uint64(i)}
		if o.edits[b.Last] != nil {
			return nil, fmt.Errorf("dot %s is given to a second edit", b.Last)
		}
		e := &edit{Op: op, dot: b.Last, batch: b}
		if !op.Context.Empty() {
			e.sight = o.sights[sightingOf(op.Key, op.Context)]
		}
		o.edits[e.dot], o.byKey[op.Key], b.edits = e, append(o.byKey[op.Key], e), append(b.edits, e)
	}
	return b, nil
}

// Withdraw forgets a batch that was not made after all.
func (o *Oracle) Withdraw(b *Batch) {
	for _, e := range b.edits {
		delete(o.edits, e.dot)
		o.byKey[e.Key] = slices.DeleteFunc(o.byKey[e.Key], func(other *edit) bool { return other == e })
	}
}

// Postpone gives a batch the next dots, since its first has gone to an edit of the member's own.
func (o *Oracle) Postpone(b *Batch) {
	for _, e := range slices.Backward(b.edits) {
		delete(o.edits, e.dot)
		e.dot.Counter++
		o.edits[e.dot] = e
	}
	b.First.Counter++
	b.Last.Counter++
}

// AcceptLoss allows the effects of a key's edits to be missing, apart from those
// that some good copy had: each is given by the clock of the member that held it.
func (o *Oracle) AcceptLoss(key string, good []causal.Clock) {
	o.good[key] = append(good, causal.Clock{})
}

// A Moment bounds the replica's state when it answered. Usually nothing is
// delivered during a read, so the two clocks are equal and the check is exact.
type Moment struct {
	Before, After causal.Clock
	Watermark     causal.Clock // after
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
			err = o.checkDocument(key, shown[key], m)
		default:
			err = o.checkSiblings(key, shown[key].Siblings, m)
		}
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
	}
	return nil
}

// CheckGet judges a read of one key, and its context.
func (o *Oracle) CheckGet(item replica.Item, m Moment) error {
	var err error
	if document.IsKey(item.Key) {
		err = o.checkDocument(item.Key, item, m)
	} else if err = o.checkSiblings(item.Key, item.Siblings, m); err == nil {
		err = o.checkContext(item, m)
	}
	if err != nil {
		return fmt.Errorf("key %s: %w", item.Key, err)
	}
	return nil
}

// replacer returns an edit that clock covers and that must have replaced e, or nil.
func (o *Oracle) replacer(e *edit, clock causal.Clock) *edit {
	for _, later := range o.byKey[e.Key] {
		if later.saw[e.dot] && clock.Covers(later.dot) {
			return later
		}
	}
	return nil
}

// mayBeReplaced reports whether an edit that clock covers had the right to replace e.
func (o *Oracle) mayBeReplaced(e *edit, clock causal.Clock) bool {
	return slices.ContainsFunc(o.byKey[e.Key], func(later *edit) bool {
		return clock.Covers(later.dot) && (later.saw[e.dot] || later.beside[e.dot])
	})
}

func (o *Oracle) checkSiblings(key string, siblings []causal.Version, m Moment) error {
	copies, lost := o.good[key]
	if !lost {
		return o.checkVersions(key, siblings, m, false)
	}
	for _, m.Before = range copies {
		if err := o.checkVersions(key, siblings, m, true); err != nil {
			return err
		}
	}
	return nil
}

// checkVersions is checkSiblings for one clock. After a loss, only what that had both held and removed must stay away.
func (o *Oracle) checkVersions(key string, siblings []causal.Version, m Moment, lost bool) error {
	for i, v := range siblings {
		switch e := o.edits[v.Dot]; {
		case e == nil || e.Delete || e.Key != key || !bytes.Equal(e.Value, v.Value):
			return fmt.Errorf("it shows %.12q as %s, which nobody wrote", v.Value, v.Dot)
		case i > 0 && siblings[i-1].Dot.Compare(v.Dot) >= 0:
			return fmt.Errorf("it shows %s twice, or out of order", v.Dot)
		case !m.After.Covers(v.Dot):
			return fmt.Errorf("it shows %s, which its clock does not cover", v.Dot)
		case o.replacer(e, m.Before) != nil && (!lost || m.Before.Covers(v.Dot)):
			return fmt.Errorf("it shows %s, though it has delivered %s, which descends from that", v.Dot, o.replacer(e, m.Before).dot)
		}
	}
	for _, e := range o.byKey[key] {
		shown := slices.ContainsFunc(siblings, func(v causal.Version) bool { return v.Dot == e.dot })
		if !shown && !e.Delete && m.Before.Covers(e.dot) && !o.mayBeReplaced(e, m.After) {
			return fmt.Errorf("it has lost %s, which it delivered and nothing replaced", e.dot)
		}
	}
	return nil
}

// checkContext holds a context to covering the siblings, and every edit that is not yet stable: a tombstone may not be
// trimmed before that, nor a replaced version forgotten. It then notes what a write with that context must and may replace.
func (o *Oracle) checkContext(item replica.Item, m Moment) error {
	seen := sight{saw: documenttest.Sight{}, beside: o.removed(item.Key, m.After)}
	for _, v := range item.Siblings {
		if !item.Context.Seen.Has(v.Dot) || item.Context.Except.Has(v.Dot) {
			return fmt.Errorf("its context leaves out %s", v.Dot)
		}
		o.inherit(seen.saw, o.edits[v.Dot], m.Watermark)
	}
	if _, lost := o.good[item.Key]; lost {
		m.Before = nil // so no tombstone is owed
	}
	for _, e := range o.byKey[item.Key] {
		if !m.Before.Covers(e.dot) || o.stable(e, m.Watermark) {
			continue
		} else if !item.Context.Seen.Has(e.dot) && item.Context.Horizon.Floor == 0 {
			return fmt.Errorf("its context has forgotten %s, though the watermark does not cover that", e.dot)
		}
		o.inherit(seen.saw, e, m.Watermark)
	}
	o.noteSight(item.Key, item.Context, seen)
	return nil
}

// inherit adds e to what a context has seen, and all that e had, apart from what another edit that is stable has replaced.
// Every sound member has that edit, and is held to it. An expired one may show the value until its resync.
func (o *Oracle) inherit(saw documenttest.Sight, e *edit, watermark causal.Clock) {
	saw[e.dot] = true
	for dot := range e.saw {
		removes := func(other *edit) bool { return other != e && other.saw[dot] && o.stable(other, watermark) }
		if !saw[dot] && !slices.ContainsFunc(o.byKey[e.Key], removes) {
			saw[dot] = true
		}
	}
}

// stable reports whether the watermark covers e, or an edit of its key that was made where e had come, and so waited for it.
// A watermark rises an origin at a time, so it may cover the later of the two first.
func (o *Oracle) stable(e *edit, watermark causal.Clock) bool {
	return watermark.Covers(e.dot) || slices.ContainsFunc(o.byKey[e.Key], func(later *edit) bool {
		return watermark.Covers(later.dot) && later.batch.MadeUnder.Covers(e.dot)
	})
}

// removed returns the deletes of key that clock covers, and all that its edits may have replaced. A context may cover
// those without having shown them. A nil clock covers every edit.
func (o *Oracle) removed(key string, clock causal.Clock) documenttest.Sight {
	removed := documenttest.Sight{}
	for _, e := range o.byKey[key] {
		if clock == nil || clock.Covers(e.dot) {
			maps.Copy(removed, e.saw)
			if maps.Copy(removed, e.beside); e.Delete {
				removed[e.dot] = true
			}
		}
	}
	return removed
}

// CheckResults judges the answer to the request that made b, and notes what its contexts have seen:
// their own writes and all that the request's had, and no concurrent value.
func (o *Oracle) CheckResults(b *Batch, results []replica.Result) error {
	if len(results) != len(b.edits) {
		return fmt.Errorf("%d ops got %d results", len(b.edits), len(results))
	}
	for i, e := range b.edits {
		r, increments := results[i], document.IsKey(e.Key) && e.write().Increments()
		if r.Dot != e.dot || !increments && !r.Context.Seen.Has(e.dot) {
			return fmt.Errorf("the write of %s was answered with %v", e.dot, r)
		}
		seen := sight{e.saw.With(e.dot), e.read, e.beside.Union(o.removed(e.Key, b.MadeUnder))}
		if document.IsKey(e.Key) {
			seen.beside = e.beside.Union(o.model(e.Key).Sight(func(d causal.Dot) bool { return b.MadeUnder == nil || b.MadeUnder.Covers(d) }))
		}
		if !increments {
			o.noteSight(e.Key, r.Context, seen)
		}
	}
	return nil
}
