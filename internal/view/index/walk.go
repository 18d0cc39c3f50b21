package index

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/view/selector"
)

var errBadEntry = fmt.Errorf("an entry of an index is malformed: %w", disk.ErrDamaged)

// A walker fills a page from an index's entries, as they were at the page's version.
type walker struct {
	*plan
	page   *page
	within *keyset.Matcher // of the query's Within, or nil
	// lastItem is the entry that gave the page all its items. The next page begins after that, and not after the last
	// entry that was passed: a cursor shows its entry's length, and a later one may be of a document that the token may not read.
	lastItem []byte
	// stoppedAt is the last entry that was looked at, unless the walk went through all its ranges.
	stoppedAt []byte
	visited   int // live entries in the range in hand
	// candidates wait to be read together.
	candidates []candidate
	expander   *envelope.Expander

	// What follows from the terms of the entry in hand. Most entries have the same as the one before.
	stem     []byte // its key, up to the document's
	terms    tuple
	possible bool   // the terms may meet the conditions
	certain  bool   // they do, and the document need not be read to count it
	total    *Total // that it adds to, once that has been looked up
}

// walk fills a page, and ends the query's use of the index.
func (p *plan) walk(pg *page) error {
	defer p.ix.queries.Done()
	defer p.entries.Close()
	caller := pg.ctx
	ctx, cancel := context.WithCancelCause(caller)
	defer cancel(nil)
	defer context.AfterFunc(p.ix.ctx, func() { cancel(BuildingError{Index: p.ix.Name}) })() // closing it waits for this walk
	pg.ctx = ctx
	defer func() { pg.ctx = caller }()

	w := walker{plan: p, page: pg, expander: pg.set.db.NewExpander()}
	if pg.q.Within != nil {
		w.within = pg.q.Within.Matcher()
	}
	ranges := beyond(p.ranges(pg.q.Prefix), slices.Clone(pg.cursor.last), pg.q.Reverse)
	var err error
	if pg.q.Reverse {
		err = w.backward(ranges)
	} else {
		err = w.forward(ranges)
	}
	if pg.footprint.entries = ranges; w.stoppedAt != nil {
		pg.footprint.entries = upTo(ranges, w.stoppedAt, pg.q.Reverse)
	}
	if err == nil || err == errPageFull {
		return cmp.Or(w.addCandidates(), err)
	}
	return err
}

// upTo returns the part of some ranges that a walk has been through once it has come to a key.
func upTo(ranges []lsm.Range, key []byte, backward bool) (passed []lsm.Range) {
	for _, r := range ranges {
		switch {
		case backward && bytes.Compare(key, r.From) > 0:
			r.From = key
		case !backward && bytes.Compare(key, r.To) < 0:
			r.To = append(slices.Clip(key), 0)
		}
		if bytes.Compare(r.From, r.To) < 0 {
			passed = append(passed, r)
		}
	}
	return passed
}

// beyond returns the part of some ranges that a walk reaches after a key, or all of them if that is empty.
func beyond(ranges []lsm.Range, last []byte, backward bool) (rest []lsm.Range) {
	for _, r := range ranges {
		switch {
		case len(last) == 0:
		case backward && bytes.Compare(last, r.To) < 0:
			r.To = last
		case !backward && bytes.Compare(last, r.From) >= 0:
			r.From = append(slices.Clip(last), 0)
		}
		if bytes.Compare(r.From, r.To) < 0 {
			rest = append(rest, r)
		}
	}
	return rest
}

func (w *walker) forward(ranges []lsm.Range) error {
	entries := w.entries.Walk()
	defer entries.Close()
	for _, r := range ranges {
		steps := entries.Steps()
		entries.Seek(r.From, r.To)
		if err := w.visitRange(entries, r, steps); err != nil {
			return err
		}
	}
	return nil
}

func (w *walker) backward(ranges []lsm.Range) error {
	for _, r := range slices.Backward(ranges) {
		entries := w.entries.Walk()
		entries.SeekBack(r.From, r.To)
		err := w.visitRange(entries, r, 0)
		if _ = entries.Close(); err != nil {
			return err
		}
	}
	return nil
}

// visitRange is visitAll, and tells the index if the walk has mostly met dead entries since it had made so many steps.
func (w *walker) visitRange(entries *lsm.Walk, keys lsm.Range, steps int) error {
	w.visited = 0
	err := w.visitAll(entries)
	if wasted := entries.Steps() - steps - usualSteps*w.visited; wasted > wastedMin && w.current {
		if w.stoppedAt != nil {
			keys = upTo([]lsm.Range{keys}, w.stoppedAt, w.page.q.Reverse)[0]
		}
		w.ix.purger.noteWaste(keys, wasted)
		w.page.set.wake.Send()
	}
	return err
}

func (w *walker) visitAll(entries *lsm.Walk) error {
	for ; entries.Valid(); entries.Next() {
		var err error
		if state := stateAt(entries.Value(), w.page.cursor.version); len(state) > 0 {
			w.visited++
			err = w.visit(entries.Key(), state)
		}
		if err == nil {
			err = w.page.pass(entries.Key())
		}
		if err != nil {
			w.stoppedAt = slices.Clone(entries.Key())
			return err
		}
	}
	if err := entries.Err(); err != nil {
		return w.blame(err)
	}
	return w.page.rest() // a seek is work too, even if it finds nothing
}

// blame takes an error from the index's own tree. If that is damaged, it will be built again.
func (w *walker) blame(err error) error {
	if !isDamage(err) {
		return err
	}
	w.ix.fail(err)
	return BuildingError{Index: w.ix.Name}
}

// visit adds a live entry's document to the page, if it matches and this is the entry at which it belongs.
func (w *walker) visit(entry, state []byte) error {
	if len(w.stem) == 0 || !bytes.HasPrefix(entry, w.stem) {
		if err := w.parseTerms(entry); err != nil {
			return w.blame(err)
		}
	}
	pg, key := w.page, entry[len(w.stem):]
	if prefix := pg.q.Prefix; !w.possible || len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
		return nil
	} else if w.within != nil && !w.within.Has(key) {
		return nil
	}
	first, err := w.isLeast(key, &w.terms, state, mayAdmit)
	wanted := first
	if !first && err == nil && w.sum >= 0 {
		return w.retract(key, state)
	} else if !first && err == nil {
		wanted, err = w.mayBeShiftedTo(key, state)
	}
	switch {
	case err != nil:
		return w.blame(err)
	case !wanted:
		return nil
	case pg.hasAllItems():
		pg.cursor.last = w.lastItem
		return errPageFull
	case !w.certain:
		return w.enlist(entry, key, state, first)
	case len(w.candidates) > 0: // the page may end at one of those, and must then have counted nothing beyond it
		if err := w.addCandidates(); err != nil {
			return err
		}
	}
	w.totalInHand().add(w.summandIn(&w.terms))
	return nil
}

func (w *walker) parseTerms(entry []byte) error {
	rest := entry[1:]
	w.possible = true
	for i, c := range w.conditions {
		escaped, after, ended := bytes.Cut(rest, []byte{termEnd})
		if !ended || len(escaped) == 0 {
			return errBadEntry
		}
		if rest = after; !bytes.HasPrefix(w.stem, entry[:len(entry)-len(rest)]) { // a sum's entries mostly differ in their last term alone
			if w.terms[i] = unescape(escaped); i == w.group {
				w.total = nil
			}
		}
		w.possible = w.possible && mayAdmit(c, w.terms[i])
	}
	w.certain = w.settles(&w.terms)
	w.stem = append(w.stem[:0], entry[:len(entry)-len(rest)]...)
	return nil
}

// settles reports whether an entry that may meet the conditions can be counted without its document.
func (w *walker) settles(terms *tuple) bool {
	for i, c := range w.conditions {
		switch t := terms[i]; {
		case inexact(t) && (c != nil || i == w.group || i == w.sum):
			return false
		case t == termNone && c != nil && c.Exists != nil:
			return false
		}
	}
	return w.page.q.counts() && w.needsNoDocuments(w.page.q)
}

// stateOf returns the state, at the page's version, of a document's entry that differs from another in one field's term.
func (w *walker) stateOf(key string, terms tuple, field int, term selector.Term) ([]byte, error) {
	terms[field], w.page.work = term, w.page.work+documentWork
	w.page.footprint.addDocument(document.Prefix + key) // that entry may be outside the walk
	history, err := w.entries.Get(appendEntryKey(nil, &terms, key))
	return stateAt(history.Value, w.page.cursor.version), err
}

// isLeast reports whether the conditions admit none of a document's entries below one, among those of its group.
// A document has an entry for every way to choose its terms, so that is so if no field has a lesser term which its condition admits.
func (w *walker) isLeast(key []byte, terms *tuple, state []byte, admits func(*selector.Condition, selector.Term) bool) (bool, error) {
	if len(state) == len(w.conditions) { // every link is empty
		return true, nil
	}
	links := linksOf(state)
	for i, c := range w.conditions {
		for below := links[i]; below != "" && i != w.group; {
			if admits(c, below) {
				return false, nil
			} else if below < clip(c.Intervals[0].From) {
				break
			}
			state, err := w.stateOf(string(key), *terms, i, below) // it lies between two values of an $in
			if err != nil {
				return false, err
			}
			below = linksOf(state)[i]
		}
	}
	return true, nil
}
