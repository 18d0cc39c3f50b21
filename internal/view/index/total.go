package index

import (
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/view/selector"
)

// A Total counts documents and, for a query with a Sum, adds up their numbers.
//
// A document adds to Sum if just one term of the summed field meets the query's condition on that field, and it is a number
// of at most selector.SumDigitsMax digits. Any other document counts in Skipped, so no side of a conflict is chosen.
// One page's Total may take back what another page has added: only all of them together mean anything.
type Total struct {
	Count, Skipped int64
	Sum            selector.Sum
}

// totalBytes is about what a group takes in memory, beyond groupBytes.
const totalBytes = 32

// add counts a document. Its summand is empty if the query has no Sum.
func (t *Total) add(summand selector.Term) {
	if t.Count++; summand != "" && !t.Sum.Add(summand) {
		t.Skipped++
	}
}

// Join adds another page's total.
func (t *Total) Join(other Total) {
	t.Count, t.Skipped = t.Count+other.Count, t.Skipped+other.Skipped
	t.Sum.Join(other.Sum)
}

// summandOf returns the term that a matching document gives to the query's sum, or nothing if there is no sum.
func (q *Query) summandOf(doc *document.Document) selector.Term {
	if q.Sum == "" {
		return ""
	} else if terms := q.admitted(doc, q.Sum); len(terms) == 1 {
		return terms[0]
	}
	return termNone
}

// summedField returns which of an index's fields gives a query's sums, or -1 if the documents must.
func summedField(q *Query, ix *index) int {
	// Against a long bound, a clipped term does not show whether it is a second value that meets the condition.
	isLong := func(i selector.Interval) bool { return max(len(i.From), len(i.To)) >= termBytesMax }
	// And a document has its entries in the summed field in different groups, if the query groups by that too.
	if c := q.Where.At(q.Sum); c != nil && slices.ContainsFunc(c.Intervals, isLong) || q.Sum == q.Group {
		return -1
	}
	return slices.Index(ix.Fields, q.Sum)
}

// summandIn is summandOf for a document's first entry. That cannot show whether the field has greater terms too: see retract.
func (w *walker) summandIn(terms *tuple) selector.Term {
	if w.sum < 0 {
		return ""
	}
	return terms[w.sum]
}

// totalInHand returns the total that the entry in hand adds to.
func (w *walker) totalInHand() *Total {
	if w.total == nil && w.group >= 0 {
		w.total = w.page.group(w.terms[w.group])
	} else if w.total == nil {
		w.total = &w.page.answer.Total
	}
	return w.total
}

// retract is given an entry that is not its document's first. If it has the second term of the summed field, then the
// document should have been skipped, and what its first entry adds is taken back.
//
// An entry links only to lesser terms, so the first could not know. Both are read at one version, whichever pages they fall in.
func (w *walker) retract(key, state []byte) error {
	first, admitted := w.terms, 0
	var firstState []byte
	for below := linksOf(state)[w.sum]; below != "" && admitted < 2; below = linksOf(state)[w.sum] {
		var err error
		if state, err = w.stateOf(string(key), w.terms, w.sum, below); err != nil {
			return w.blame(err)
		} else if mayAdmit(w.conditions[w.sum], below) {
			first[w.sum], firstState, admitted = below, state, admitted+1
		} else if below < w.conditions[w.sum].Intervals[0].From {
			break
		}
	}
	if admitted != 1 || !w.settles(&first) || !new(selector.Sum).Add(first[w.sum]) { // its first entry has added nothing by itself
		return nil
	} else if isFirst, err := w.isLeast(key, &first, firstState, mayAdmit); !isFirst || err != nil {
		return w.blame(err)
	} else if err := w.addCandidates(); err != nil { // as in visit
		return err
	}
	total := w.totalInHand()
	total.Sum.Subtract(first[w.sum])
	total.Skipped++
	return nil
}
