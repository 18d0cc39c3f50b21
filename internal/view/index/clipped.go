package index

import (
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/view/selector"
)

// add puts a candidate's document in the page, if it matches and belongs at the candidate's entry.
//
// A clipped term does not say which value it stood for at the query's first page, so the document's present values decide.
func (w *walker) add(c *candidate, doc *document.Document) error {
	if !w.page.q.counts() {
		belongs, err := w.belongs(c, doc)
		if belongs {
			w.page.addItem(c.key, doc)
		}
		return err
	} else if !w.page.matches(doc) {
		return nil
	} else if w.page.q.Group == "" {
		w.page.addItem(c.key, doc)
		return nil
	}
	groups, err := w.groupsOf(c, doc)
	w.page.addToGroups(groups, doc)
	return err
}

// groupsOf returns the groups in which a matching document counts at one of its entries.
func (w *walker) groupsOf(c *candidate, doc *document.Document) ([]selector.Term, error) {
	if w.group < 0 || c.terms[w.group] == termAny {
		return w.page.q.groupsOf(doc), nil
	}
	term := c.terms[w.group]
	if !inexact(term) { // its group as of the first page, since no other entry would count it in a later one
		return []selector.Term{term}, nil
	}
	present := w.page.q.groupsOf(doc)
	if fitting := slices.DeleteFunc(slices.Clone(present), func(t selector.Term) bool { return clip(t) != term }); len(fitting) > 0 {
		return fitting, nil
	}
	// The value may have been replaced. Its successors have no entry that these pages walk, so they count here.
	var successors []selector.Term
	for _, t := range present {
		if state, err := w.stateOf(c.key[len(document.Prefix):], c.terms, w.group, clip(t)); err != nil {
			return nil, w.blame(err)
		} else if len(state) == 0 && t.IsValue() {
			successors = append(successors, t)
		}
	}
	if len(successors) > 0 && c.links[w.group] != "" { // another of its entries may count them too
		return nil, ErrCursorGone
	}
	return successors, nil
}
