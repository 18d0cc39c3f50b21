package undo

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/kv"
)

// planChronicle returns a record's plan, or history.ErrTooLarge.
func planChronicle(ctx context.Context, chronicle *history.Chronicle, chooses chooser) (Plan, error) {
	plan := Plan{Key: chronicle.Key}
	r, err := parseChronicle(chronicle, chooses)
	if err != nil {
		return plan, err
	}
	for _, e := range r.edits {
		if e.chosen && !e.repeat {
			plan.Edits++
		}
	}
	target, ok := r.target()
	if !ok {
		return plan, history.ErrTooLarge
	}
	var trees [3]*document.Tree
	for i, record := range []causal.Record{chronicle.Now, target.wanted, target.old} {
		if trees[i], err = treeOf(chronicle.Key, record); err != nil {
			return plan, err
		}
	}
	now, wanted, old := trees[0], trees[1], trees[2]
	var p patcher
	for _, path := range slices.Sorted(maps.Keys(target.withheld)) {
		p.withhold(path, now, wanted, old, target.withheld[path])
	}
	text := p.patch("", now, wanted)
	if plan.Left = p.left; text == nil {
		return plan, nil
	}
	plan.Write = &Write{Delete: wanted == nil, Value: text, Diff: p.diff}
	if wanted == nil {
		plan.Write.Value = nil
	} else if !document.IsKey(chronicle.Key) {
		plan.Write.Value = target.wanted.Versions[0].Value
	}
	plan.Write.If, err = preconditionOf(ctx, chronicle)
	return plan, err
}

// treeOf gives a plain value's siblings as the values of a root, spelled as a history.Difference has them.
func treeOf(key string, record causal.Record) (*document.Tree, error) {
	if record.Empty() {
		return nil, nil
	} else if document.IsKey(key) {
		doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		if err != nil {
			return nil, err
		} else if doc.Partial() {
			return nil, history.ErrTooLarge
		}
		return doc.Tree(), nil
	} else if len(record.Versions) == 0 {
		return nil, nil
	}
	tree := &document.Tree{}
	for _, v := range record.Versions {
		tree.Values = append(tree.Values, history.Spell(v.Value))
	}
	slices.SortFunc(tree.Values, bytes.Compare)
	tree.Values = slices.CompactFunc(tree.Values, bytes.Equal)
	return tree, nil
}

// preconditionOf returns what a member's record meets only if it shows just what the chronicle has come to (U3).
func preconditionOf(ctx context.Context, chronicle *history.Chronicle) (kv.Precondition, error) {
	item, err := kv.DetachedItem(ctx, chronicle.Key, chronicle.Now)
	if err != nil || !item.Exists() {
		return kv.Precondition{}, err
	}
	held := 0
	for i, v := range item.Siblings { // a member's tag is of the values that its read holds in memory
		if held += kv.SiblingBytes + len(v.Value); held >= kv.ItemBytesMax {
			item.Siblings = item.Siblings[:i+1]
			break
		}
	}
	tag, ok := item.Tag()
	if !ok {
		return kv.Precondition{}, history.ErrTooLarge
	}
	return kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}, nil
}

// A patcher compares what a record has with what it should have.
type patcher struct {
	diff []history.Difference
	left []Left
}

// withhold lists a field whose old values stay away, unless it is to have those in any case.
func (p *patcher) withhold(path string, now, wanted, old *document.Tree, why Reason) {
	for name := range jsontext.Pointer(path).Tokens() {
		now, wanted, old = memberOf(now, name), memberOf(wanted, name), memberOf(old, name)
	}
	if old == nil {
		return
	}
	regained := wanted != nil && document.SameValues(old.Values, wanted.Values)
	if len(old.Values) == 0 { // it was an object, which may be beside a later value
		regained = wanted != nil && wanted.Members != nil && (regained || why == Overwritten)
	}
	if !regained {
		p.leave(jsontext.Pointer(path), now, old, why)
	}
}

func (p *patcher) leave(path jsontext.Pointer, now, old *document.Tree, why Reason) {
	field := history.Difference{Path: string(path), Before: spell(now), After: spell(old)}
	p.left = append(p.left, Left{Difference: field, Reason: why})
}

// patch returns the merge patch of one field, or nil if that needs no write or can be given none.
func (p *patcher) patch(path jsontext.Pointer, now, wanted *document.Tree) []byte {
	switch {
	case same(now, wanted):
		return nil
	case wanted == nil:
		p.note(path, now, nil)
		return []byte("null")
	case len(wanted.Values) > 1 || len(wanted.Values) == 1 && wanted.Members != nil:
		p.leave(path, now, wanted, WasConflict) // a write inside the object would replace the value beside it
		return nil
	case len(wanted.Values) == 1:
		p.note(path, now, wanted)
		return wanted.Values[0]
	}
	text, noted := []byte{'{'}, len(p.diff)
	for _, name := range namesOf(now, wanted) {
		if member := p.patch(path.AppendToken(name), memberOf(now, name), memberOf(wanted, name)); member != nil {
			text, _ = jsontext.AppendQuote(text, name) // it has been parsed as UTF-8
			text = append(append(append(text, ':'), member...), ',')
		}
	}
	hasValues := now != nil && len(now.Values) > 0
	if len(text) == 1 && !hasValues && (now != nil || len(wanted.Members) > 0) {
		return nil // all that differs inside it is left
	} else if hasValues || len(text) == 1 {
		own := history.Difference{Path: string(path), After: [][]byte{[]byte("{}")}}
		if hasValues {
			own.Before = now.Values
		}
		p.diff = slices.Insert(p.diff, noted, own)
	}
	return append(bytes.TrimSuffix(text, []byte{','}), '}')
}

// note adds the differences of a field that is removed or set to a value, and of all that is inside it.
func (p *patcher) note(path jsontext.Pointer, now, wanted *document.Tree) {
	d := history.Difference{Path: string(path), After: spell(wanted)}
	if now != nil && len(now.Members) > 0 {
		d.Before = now.Values
	} else {
		d.Before = spell(now)
	}
	if len(d.Before)+len(d.After) > 0 {
		p.diff = append(p.diff, d)
	}
	for _, name := range namesOf(now) {
		p.note(path.AppendToken(name), now.Members[name], nil)
	}
}

func memberOf(t *document.Tree, name string) *document.Tree {
	if t == nil {
		return nil
	}
	return t.Members[name]
}

// namesOf returns those of some fields' members, in order.
func namesOf(trees ...*document.Tree) (names []string) {
	for _, t := range trees {
		if t != nil {
			names = slices.AppendSeq(names, maps.Keys(t.Members))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func same(a, b *document.Tree) bool {
	if a == nil || b == nil {
		return a == b
	}
	return (a.Members == nil) == (b.Members == nil) && document.SameValues(a.Values, b.Values) &&
		maps.EqualFunc(a.Members, b.Members, same)
}

// spell returns a field's values in JSON. An object has only its members that are in no conflict, as in a read.
func spell(t *document.Tree) [][]byte {
	if t == nil {
		return nil
	} else if t.Members == nil {
		return t.Values
	}
	object := []byte{'{'}
	for _, name := range namesOf(t) {
		if values := spell(t.Members[name]); len(values) == 1 {
			object, _ = jsontext.AppendQuote(object, name) // it has been parsed as UTF-8
			object = append(append(append(object, ':'), values[0]...), ',')
		}
	}
	return append(slices.Clip(t.Values), append(bytes.TrimSuffix(object, []byte{','}), '}'))
}
