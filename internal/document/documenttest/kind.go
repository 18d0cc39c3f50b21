package documenttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
)

// Documents is their [causaltest.Kind].
type Documents struct {
	// Patch makes one up. Its values that are not numbers contain mark.
	Patch func(draw func(int) int, mark string) string
}

// Invent makes up a patch or, now and then, a delete.
func (k Documents) Invent(draw func(int) int, unique int) string {
	if draw(8) == 0 {
		return ""
	}
	return k.Patch(draw, fmt.Sprint(unique, strings.Repeat("x", 1200*(draw(5)/4)))) // some are worth collapsing away
}

// Leaves is the function of that name.
func (Documents) Leaves(patch string) []causaltest.Leaf { return Leaves(patch) }

// Leaves returns what a patch does at each path, or a delete if it is empty. Names must not need escaping.
func Leaves(patch string) (leaves []causaltest.Leaf) {
	var walk func(path string, text json.RawMessage)
	walk = func(path string, text json.RawMessage) {
		var members map[string]json.RawMessage
		switch {
		case len(text) == 0 || string(text) == "null":
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Null})
		case json.Unmarshal(text, &members) != nil:
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Value, Text: string(text)})
		case members["$inc"] != nil:
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Increment, Text: string(members["$inc"])})
		case members["$max"] != nil:
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Max, Text: string(members["$max"])})
		case members["$min"] != nil:
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Min, Text: string(members["$min"])})
		default:
			leaves = append(leaves, causaltest.Leaf{Path: path, Kind: causaltest.Object})
			for name, member := range members {
				walk(path+"/"+name, member)
			}
		}
	}
	walk("", json.RawMessage(patch))
	if len(leaves) > 1 && !slices.ContainsFunc(leaves[1:], func(l causaltest.Leaf) bool { return l.Kind != causaltest.Increment }) {
		return leaves[1:] // a patch that only increments replaces nothing, not even the empty document
	}
	return leaves
}

// Merge reads a record whose values are stored as they are.
func Merge(record causal.Record) *document.Document {
	doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil {
		panic(err)
	}
	return doc
}

// mergeSome reads only a record's first versions, if partial is not nil, as a replica does that is short of memory.
func mergeSome(record causal.Record, partial func(int) int) (_ *document.Document, leftOut []causal.Dot) {
	if partial == nil || len(record.Versions) == 0 {
		return Merge(record), nil
	}
	n := partial(len(record.Versions))
	doc, rest := Merge(causal.Record{Header: record.Header, Versions: record.Versions[:n]}), causal.Record{Versions: record.Versions[n:]}
	doc.LeaveOut(rest.All())
	for _, v := range rest.Siblings() {
		leftOut = append(leftOut, v.Dot)
	}
	return doc, leftOut
}

// Read leaves out the last versions, if it is partial.
func (Documents) Read(d *causaltest.Depot, key string, partial func(int) int) (causal.Context, []causal.Dot) {
	doc, leftOut := mergeSome(d.Record(key), partial)
	return causaltest.Carried(doc.Context(d.Frontier())), leftOut
}

// Draft drafts a patch or, if its text is empty, a delete.
func (Documents) Draft(d *causaltest.Depot, op causaltest.Op) (e causal.Edit, _ func(causal.Dot) causal.Answer, err error) {
	w := document.Write{Context: op.Context, Blind: op.Blind, ValuesMax: 1024, Origin: d.Origin, Frontier: d.Frontier()}
	if op.Text != "" {
		if w.Patch, err = document.CheckPatch([]byte(op.Text)); err != nil {
			return e, nil, err
		}
	}
	doc, _ := mergeSome(d.Record(op.Key), op.Partial)
	drafted, err := doc.Prepare(w)
	drafted.Edit.Key, drafted.Edit.Value = op.Key, w.Patch
	return drafted.Edit, drafted.Answer, err
}

// MayRefuse has the refusals that docs/data-model.md lists.
func (Documents) MayRefuse(op causaltest.Op, err error) bool {
	inexact := op.Shares || len(op.Context.Markers) > 0 || op.Context.Summary != ""
	return errors.Is(err, document.ErrContextRequired) && op.Blind ||
		errors.Is(err, document.ErrNotACounter) && strings.Contains(op.Text, "$inc") ||
		errors.Is(err, document.ErrNotComparable) && strings.Contains(op.Text, "$m") ||
		errors.Is(err, document.ErrReadAgain) && inexact && !op.Fresh
}

// Show returns the document's facts, and its view with its sources.
func (Documents) Show(r causal.Record) (facts []string, all any) {
	doc := Merge(r)
	view := doc.View()
	view.Sources = doc.Sources()
	r.Sums = r.Sums.Keep(func(sum causal.Count) bool { return !r.Offsets.Covers(sum) })
	view.Increments = Merge(r).View().Increments // each replica drops the spent ones when it likes
	return Facts(view), view
}

// Collapse collapses.
func (Documents) Collapse(r causal.Record, f *causal.Frontier) causal.Record {
	r = r.Change().Clone().Record()
	for v := range r.All() {
		if !v.Tombstone {
			var err error
			if *v, err = document.Collapse(*v, r.Bans); err != nil {
				panic(err)
			}
		}
	}
	r.TrimBans(f, func(causal.Origin) bool { return false })
	return r
}
