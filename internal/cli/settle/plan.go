package settle

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/client"
)

// A Decision is what a rule makes of one conflict.
type Decision struct {
	Key  string
	Doc  bool
	Path string // of a document's field
	// Kept is nil if the conflict is left, and Reason then says why.
	Kept    *Side
	Dropped []Side
	Reason  string
}

// A Plan is the decisions about one record, and the write that makes them. That has the context of the read that they
// were made from, so a value which has come since then stays.
type Plan struct {
	Decisions []Decision
	Op        *client.Op // nil if all are left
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

// PlanItem decides among a key's siblings.
func (r Rule) PlanItem(item client.Item) Plan {
	if len(item.Siblings) < 2 && !item.Partial {
		return Plan{}
	} else if item.Partial {
		return Plan{Decisions: []Decision{{Key: item.Key, Reason: errPartial.Error()}}}
	}
	var sides []Side
	for _, s := range item.Siblings {
		sides = append(sides, Side{s.Value, s.Member, s.Author, *cmp.Or(s.SavedAt, &s.Time)})
	}
	p := Plan{Decisions: []Decision{r.decide(Decision{Key: item.Key}, sides, nil)}}
	if kept := p.Decisions[0].Kept; kept != nil {
		p.Op = &client.Op{Key: item.Key, Value: kept.Value, Context: item.Context}
	}
	return p
}

func within(path, outer string) bool { return strings.HasPrefix(path+"/", outer+"/") }

// PlanDocument decides a document's conflicts that are at or inside some paths, or all if there are none.
func (r Rule) PlanDocument(doc client.Document, paths []string) (p Plan, _ error) {
	if doc.Partial {
		return Plan{Decisions: []Decision{{Key: doc.Key, Doc: true, Reason: errPartial.Error()}}}, nil
	}
	patch := map[string]any{}
	for _, c := range doc.Conflicts {
		if len(paths) > 0 && !slices.ContainsFunc(paths, func(outer string) bool { return within(c.Path, outer) }) {
			continue
		}
		var refusal error
		if doc.Sealed {
			refusal = errors.New("the document is sealed: only depot seal --amend settles it")
		} else if slices.ContainsFunc(doc.Conflicts, func(other client.Conflict) bool {
			return other.Path != c.Path && (within(c.Path, other.Path) || within(other.Path, c.Path))
		}) {
			refusal = errors.New("it is inside another conflict, or holds one, which a patch would decide too")
		}
		var sides []Side
		var shown [][]byte
		for _, v := range slices.Concat(c.Values, c.Also) {
			sides = append(sides, Side{v.Value, v.Member, v.Author, *cmp.Or(v.SavedAt, &v.Time)})
			shown = append(shown, v.Value)
		}
		d := r.decide(Decision{Key: doc.Key, Doc: true, Path: c.Path}, sides, refusal)
		if p.Decisions = append(p.Decisions, d); d.Kept != nil {
			add(patch, c.Patch(Replacing(d.Kept.Value, shown)).(map[string]any))
		}
	}
	if len(patch) == 0 {
		return p, nil
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // so that each value stays as it was spelt
	err := encoder.Encode(patch)
	p.Op = &client.Op{Doc: true, Key: doc.Key, Value: []byte(strings.TrimSpace(text.String())), Context: doc.Context}
	return p, err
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
