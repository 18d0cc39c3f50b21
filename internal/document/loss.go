package document

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// lossMargin is how far an origin's clock may be ahead of that of the member that accepted a loss.
const lossMargin = time.Minute

// A Loss says that a record may lack increments that the clock covers, since the loss of its range
// has been accepted (R14). A context from before then has seen more than there is to replace (R28).
type Loss struct {
	// Time is when the last was declared, in Unix milliseconds.
	Time int64
	// Own is the last edit that the writer's origin made before it took the result, if it had made any.
	Own causal.Dot
}

// reaches reports whether a series that began at that second, or a fold of such, may have lost increments. l may be nil.
func (l *Loss) reaches(began uint32) bool {
	return l != nil && int64(began)*1000-lossMargin.Milliseconds() <= l.Time
}

// ends reports whether the writer's own series must not go on. Its next sum would seem to include any that were lost. l may be nil.
func (l *Loss) ends(own sum) bool {
	return l != nil && own.last.Origin == l.Own.Origin && own.last.Counter <= l.Own.Counter
}

// surviving returns how much a loss has left of a sum that the context saw, which is the zero sum if nothing.
// Once its generation has been folded that cannot be known, and it returns the whole.
func (d *draft) surviving(c *counter, seen sum) (_ sum, known bool) {
	if !d.Loss.reaches(seen.began) || !d.Cover.Covers(seen.last) {
		return seen, true
	}
	var left sum
	if e := c.entry(seen.first); len(e.parts) > 0 {
		left = e.whole()
	}
	switch {
	case left.last.Counter >= seen.last.Counter:
		return seen, true
	case d.doc.partial || c != nil && c.folded.spans(seen):
		return seen, false
	}
	return left, true
}

// foldFate reports whether a loss has taken all of a fold that the context saw, and whether it may have taken some.
// In that case later folds do not go on from it.
func (d *draft) foldFate(c *counter, seen seenFold) (gone, unsure bool) {
	if !d.Loss.reaches(seen.fold.began) || !d.Cover.Covers(seen.by) {
		return false, false
	} else if c == nil {
		return !d.doc.partial, true
	}
	firm := func(p *part) bool { return *p.fold == seen.fold && !p.loose }
	spanned := func(e entry) bool { return seen.fold.spans(e.whole()) }
	return !d.doc.partial && len(c.folds) == 0 && !slices.ContainsFunc(c.entries, spanned), !slices.ContainsFunc(slices.Concat(c.folds, c.foldOffsets), firm)
}
