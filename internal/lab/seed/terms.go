package seed

import (
	"fmt"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/view/index"
)

// patcherTerms is what a Patcher needs to give its edits the terms that a member would.
type patcherTerms struct {
	annotator *index.Annotator
	frontier  causal.Frontier
	// values has those of the IndexedFields that have been patched, by document and field.
	values map[[2]int32]string
}

// Annotate gives the next edits terms for some indexes, in the order of their names. Each must be on one of
// records.IndexedFields, and only the Patcher may edit their documents.
func (p *Patcher) Annotate(declarations []index.Declaration) {
	p.terms.annotator = index.NewAnnotator(declarations)
}

// Hear tells the Patcher of a replica's clock, so that its references cover the edits of other origins too.
func (p *Patcher) Hear(clock causal.Clock) { p.terms.frontier.Clock.Join(clock) }

// annotate drafts the patch against a stand-in for its document, which has only the indexed fields that the patch replaces.
func (p *Patcher) annotate(b *causal.Batch, record int, patch []byte) {
	t, e, standIn := &p.terms, &b.Edits[0], causal.Record{}
	for name, value := range document.Members(patch) {
		if field := slices.Index(records.IndexedFields, name); field >= 0 {
			at := [2]int32{int32(record), int32(field)}
			old := causal.Version{Dot: causal.Dot{Origin: 1, Counter: uint64(len(standIn.Versions) + 1)}}
			old.Value = fmt.Appendf(nil, "{%q:%s}", name, p.valueOf(at, name))
			standIn.Versions, t.values[at] = append(standIn.Versions, old), string(value)
		}
	}
	doc, err := document.Merge(standIn, func(v causal.Version) ([]byte, error) { return v.Value, nil })
	var drafted document.Drafted
	if err == nil {
		f := &causal.Frontier{Cover: causal.Cover{Clock: causal.Clock{1: uint64(len(records.IndexedFields))}}}
		drafted, err = t.annotator.Draft(e.Key, doc, document.Write{
			Patch: patch, Context: doc.Context(f), ValuesMax: math.MaxInt32, Origin: b.First.Origin, Frontier: f,
		})
	}
	if err != nil {
		panic("the workload's patch cannot be drafted: " + err.Error())
	}
	e.Terms = drafted.Edit.Terms
	t.annotator.Seal(e, &t.frontier)
	t.annotator.Note(b)
	t.frontier.Clock.Raise(b.First)
}

func (p *Patcher) valueOf(at [2]int32, name string) string {
	if value, patched := p.terms.values[at]; patched {
		return value
	}
	record := int(at[0])
	for member, value := range document.Members(p.catalog.AppendValue(nil, p.catalog.Key(record), records.NewID(records.Founder, record))) {
		if member == name {
			return string(value)
		}
	}
	panic("a seeded document lacks " + name)
}
