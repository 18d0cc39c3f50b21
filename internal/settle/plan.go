package settle

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// A Decision is what a rule makes of one conflict.
type Decision struct {
	Path string // of a document's field
	// Kept is nil if the conflict is left, and Reason then says why.
	Kept    *Side
	Dropped []Side
	Reason  string
}

// A Plan is the decisions about one record, and the write that makes them. That needs the context of the read that
// they were made from, so that a value which has come since then stays.
type Plan struct {
	Decisions []Decision
	Write     []byte // a value or a patch; nil if all are left
}

var errPartial = errors.New("it is too large to read at once")

func (r Rule) decide(d Decision, sides []Side, refusal error) Decision {
	kept, err := r.Choose(sides)
	if err = cmp.Or(refusal, err); err != nil {
		d.Reason = err.Error()
		return d
	}
	d.Kept = &kept
	d.Dropped = slices.DeleteFunc(sides, func(s Side) bool { return string(s.Value) == string(kept.Value) })
	return d
}

// PlanValue decides among a key's siblings. partial says that it has more than those.
func (r Rule) PlanValue(siblings []Side, partial bool) Plan {
	if partial {
		return Plan{Decisions: []Decision{{Reason: errPartial.Error()}}}
	} else if len(siblings) < 2 {
		return Plan{}
	}
	p := Plan{Decisions: []Decision{r.decide(Decision{}, siblings, nil)}}
	if kept := p.Decisions[0].Kept; kept != nil {
		p.Write = append([]byte{}, kept.Value...)
	}
	return p
}

// PlanDocument decides a document's conflicts that are at or inside some paths, or all if there are none.
// sideOf says who wrote a value.
func (r Rule) PlanDocument(doc document.View, paths []string, sideOf func(document.Value) Side) (p Plan, _ error) {
	if doc.Partial {
		return Plan{Decisions: []Decision{{Reason: errPartial.Error()}}}, nil
	}
	patch, nested := map[string]any{}, nestedPaths(doc.Conflicts)
	for _, c := range doc.Conflicts {
		chosen := func(outer string) bool { return document.Within(c.Path, outer) }
		if len(paths) > 0 && !slices.ContainsFunc(paths, chosen) {
			continue
		}
		var refusal error
		if len(doc.Marks) > 0 {
			refusal = errors.New("the document is sealed: only depot seal --amend settles it")
		} else if nested[c.Path] {
			refusal = errors.New("it is inside another conflict, or holds one, which a patch would decide too")
		}
		var sides []Side
		var shown [][]byte
		for _, v := range slices.Concat(c.Values, c.Also) {
			sides, shown = append(sides, sideOf(v)), append(shown, v.JSON)
		}
		d := r.decide(Decision{Path: c.Path}, sides, refusal)
		if p.Decisions = append(p.Decisions, d); d.Kept != nil {
			add(patch, patchAt(c.Path, Replacing(d.Kept.Value, shown)))
		}
	}
	if len(patch) == 0 {
		return p, nil
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // so that each value stays as it was spelt
	err := encoder.Encode(patch)
	p.Write = bytes.TrimSpace(text.Bytes())
	return p, err
}

// nestedPaths returns those of the conflicts that are inside another, or hold one.
func nestedPaths(conflicts []document.Conflict) map[string]bool {
	nested := make(map[string]bool, len(conflicts))
	for _, c := range conflicts { // an object's conflict comes before those inside it
		nested[c.Path] = false
		for outer := jsontext.Pointer(c.Path).Parent(); outer != ""; outer = outer.Parent() {
			if _, conflicted := nested[string(outer)]; conflicted {
				nested[c.Path], nested[string(outer)] = true, true
			}
		}
	}
	return nested
}

// patchAt returns the patch that has another at a path, which must not be empty.
func patchAt(path string, inner any) map[string]any {
	for _, name := range slices.Backward(slices.Collect(jsontext.Pointer(path).Tokens())) {
		inner = map[string]any{name: inner}
	}
	return inner.(map[string]any)
}

// add puts one patch into another, when neither writes at or inside a path of the other's.
func add(patch, more map[string]any) {
	for name, value := range more {
		if inner, shared := patch[name].(map[string]any); shared {
			add(inner, value.(map[string]any))
		} else {
			patch[name] = value
		}
	}
}

// Replacing returns the patch that leaves just value in the place of those that were shown. A patch merges objects,
// so it needs a null for each field that value lacks.
func Replacing(value json.RawMessage, shown [][]byte) any {
	var fields map[string]json.RawMessage
	if json.Unmarshal(value, &fields) != nil || fields == nil {
		return value
	}
	patch, below := map[string]any{}, map[string][][]byte{}
	for _, old := range shown {
		var oldFields map[string]json.RawMessage
		_ = json.Unmarshal(old, &oldFields) // only an object has any
		for name, field := range oldFields {
			patch[name], below[name] = nil, append(below[name], field)
		}
	}
	for name, field := range fields {
		patch[name] = Replacing(field, below[name])
	}
	return patch
}
