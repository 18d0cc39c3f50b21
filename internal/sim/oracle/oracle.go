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
	"depotledger.example/depot/internal/replica"
)

// An Oracle is not safe for concurrent use.
type Oracle struct {
	edits map[causal.Dot]*edit
	byKey map[string][]*edit
	// good holds, for each key whose loss has been accepted, how far each good copy went.
	good map[string][]causal.Clock
	// sights holds what each context of a document has seen.
	sights map[sighting]sight
	// ExactDocuments counts the reads of patched documents that were held to one answer.
	ExactDocuments int
}

type edit struct {
	replica.Op
	dot   causal.Dot
	batch *Batch
	// replaces is all that its context names: versions, and their ancestors.
	replaces []causal.Dot
	sight    // if it is of a document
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
		if len(op.Context) > 0 {
			e.sight = o.sights[sightingOf(op.Key, op.Context)]
		}
		for _, seen := range op.Context {
			e.replaces = append(append(e.replaces, seen.Dot), dotsOf(seen.Ancestors)...)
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

// replacer returns an edit that clock covers and that replaced e, or nil.
func (o *Oracle) replacer(e *edit, clock causal.Clock) *edit {
	for _, later := range o.byKey[e.Key] {
		if slices.Contains(later.replaces, e.dot) && clock.Covers(later.dot) {
			return later
		}
	}
	return nil
}

// descendant returns an edit that clock covers and that replaced e, by way of any number that it may not cover, or nil (R29).
// A context cannot say what lies behind a version of format 1.
func (o *Oracle) descendant(e *edit, clock causal.Clock) *edit {
	line := map[causal.Dot]bool{e.dot: true}
	for _, later := range o.byKey[e.Key] { // each was asked for after those that it saw
		if slices.ContainsFunc(later.Context, func(s causal.Seen) bool { return line[s.Dot] && s.Mark.IsHash() }) {
			if line[later.dot] = true; clock.Covers(later.dot) {
				return later
			}
		}
	}
	return nil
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
		case !lost && o.descendant(e, m.Before) != nil:
			return fmt.Errorf("it shows %s, though it has delivered %s, which descends from that", v.Dot, o.descendant(e, m.Before).dot)
		case o.replacer(e, m.Before) != nil && (!lost || m.Before.Covers(v.Dot)):
			return fmt.Errorf("it shows %s, though it has delivered %s, which replaced that", v.Dot, o.replacer(e, m.Before).dot)
		}
	}
	for _, e := range o.byKey[key] {
		shown := slices.ContainsFunc(siblings, func(v causal.Version) bool { return v.Dot == e.dot })
		if !shown && !e.Delete && m.Before.Covers(e.dot) && o.replacer(e, m.After) == nil {
			return fmt.Errorf("it has lost %s, which it delivered and nothing replaced", e.dot)
		}
	}
	return nil
}

// checkContext holds a context to naming the siblings, and every tombstone that
// the watermark does not yet allow to be trimmed (R10).
func (o *Oracle) checkContext(item replica.Item, m Moment) error {
	values, named := 0, 0
	for _, seen := range item.Context {
		named += len(seen.Ancestors)
	}
	if _, lost := o.good[item.Key]; lost {
		m.Before = nil // so no tombstone is owed
	}
	for _, seen := range item.Context {
		e := o.edits[seen.Dot]
		if e == nil || e.Key != item.Key || e.Delete != seen.Tombstone {
			return fmt.Errorf("its context names %s, which is no such version", seen.Dot)
		}
		if !e.Delete {
			if values++; values > len(item.Siblings) || item.Siblings[values-1].Dot != e.dot {
				return fmt.Errorf("its context names %s, which it does not show", e.dot)
			}
		}
		if err := o.checkAncestors(e, seen, named >= causal.ContextAncestorsMax); err != nil {
			return err
		}
	}
	if values < len(item.Siblings) {
		return fmt.Errorf("its context leaves out %s", item.Siblings[values].Dot)
	}
	for _, e := range o.byKey[item.Key] {
		kept := slices.ContainsFunc(item.Context, func(s causal.Seen) bool { return s.Dot == e.dot })
		if e.Delete && !kept && m.Before.Covers(e.dot) && !m.Watermark.Covers(e.dot) && !o.mayBeReplaced(e, m.After) {
			return fmt.Errorf("tombstone %s is gone, though the watermark does not cover it", e.dot)
		}
	}
	return nil
}

func (o *Oracle) mayBeReplaced(tombstone *edit, clock causal.Clock) bool {
	return o.replacer(tombstone, clock) != nil || slices.ContainsFunc(o.byKey[tombstone.Key], func(e *edit) bool {
		under := e.batch.MadeUnder
		return e != tombstone && clock.Covers(e.dot) && (under == nil || under.Covers(tombstone.dot))
	})
}

// checkAncestors holds a version's ancestors to being true, since a later write
// will remove them. They must have all the parents of each that does not say otherwise (R29).
func (o *Oracle) checkAncestors(e *edit, seen causal.Seen, crowded bool) error {
	var line map[causal.Dot]bool
	ancestors := dotsOf(seen.Ancestors)
	for _, a := range ancestors {
		old := o.edits[a]
		if old != nil && (old.Delete || slices.Contains(e.replaces, a)) {
			continue
		} else if line == nil {
			line = o.lineOf(e)
		}
		if !line[a] {
			return fmt.Errorf("%s claims to have replaced %s, which its writer never saw", e.dot, a)
		}
	}
	traced := []*edit{e}
	if full := crowded || len(ancestors) >= causal.AncestorsMax; seen.Truncated || full && !seen.Mark.IsHash() { // format 1 cannot say
		traced = nil
	}
	for _, a := range seen.Ancestors {
		if old := o.edits[a.Dot]; old != nil && a.Mark.IsHash() && a.Reach != causal.Untraced {
			traced = append(traced, old)
		}
	}
	for _, child := range traced {
		for _, parent := range child.Context {
			if !slices.Contains(ancestors, parent.Dot) {
				return fmt.Errorf("the line of %s has forgotten that %s replaced %s, and does not say so", e.dot, child.dot, parent.Dot)
			}
		}
	}
	return nil
}

// lineOf returns what an edit replaced, and what those did, however far back. Each also replaced any tombstone that its replica held.
func (o *Oracle) lineOf(e *edit) map[causal.Dot]bool {
	line, due := map[causal.Dot]bool{}, []*edit{e}
	reach := func(old *edit) {
		if old != nil && !line[old.dot] {
			line[old.dot], due = true, append(due, old)
		}
	}
	for ; len(due) > 0; due = due[1:] {
		heir := due[0]
		for _, dot := range heir.replaces {
			reach(o.edits[dot])
		}
		for _, old := range o.byKey[e.Key] {
			if under := heir.batch.MadeUnder; old.Delete && old != heir && (under == nil || under.Covers(old.dot)) {
				reach(old)
			}
		}
	}
	return line
}

// CheckResults judges the answer to the request that made b. Each context must
// have seen its own write, and nothing concurrent.
func (o *Oracle) CheckResults(b *Batch, results []replica.Result) error {
	if len(results) != len(b.edits) {
		return fmt.Errorf("%d ops got %d results", len(b.edits), len(results))
	}
	for i, e := range b.edits {
		r := results[i]
		if document.IsKey(e.Key) && r.Dot == e.dot {
			if !e.write().Increments() {
				o.noteSight(e.Key, r.Context, sight{e.saw.With(e.dot), e.read})
			}
			continue
		}
		if r.Dot != e.dot || len(r.Context) != 1 || r.Context[0].Dot != e.dot {
			return fmt.Errorf("the write of %s was answered with %v", e.dot, r)
		}
		for _, a := range dotsOf(r.Context[0].Ancestors) { // only a store adds to a line, so an answer has no more than its request had
			if !slices.Contains(e.replaces, a) {
				return fmt.Errorf("the answer to %s claims that it replaced %s, which its context did not name", e.dot, a)
			}
		}
		if err := o.checkAncestors(e, r.Context[0], false); err != nil {
			return err
		}
	}
	return nil
}

func dotsOf(versions []causal.Ancestor) (dots []causal.Dot) {
	for _, v := range versions {
		dots = append(dots, v.Dot)
	}
	return dots
}
