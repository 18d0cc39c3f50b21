package index

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// Documents are decoded candidatesMin at a time, which takes a third as long as one by one. As many
// are read at a time, or candidatesMax in a head start, so that a usual page waits for the disk only once.
const candidatesMin, candidatesMax = 16, 128

// A candidate is a document that a walk must read.
type candidate struct {
	entry        []byte // the key at which it was met
	key          string
	terms, links tuple // of that entry
	first        bool  // it is the least of the document's that may meet the conditions
	record       store.Record
	err          error
}

// enlist leaves a document waiting for others, unless those that wait could give the page all its items.
func (w *walker) enlist(entry, key, state []byte, first bool) error {
	pg, c := w.page, candidate{entry: slices.Clone(entry), key: document.Prefix + string(key), terms: w.terms, links: linksOf(state), first: first}
	if pg.footprint.addDocument(c.key); w.candidates == nil && !pg.q.counts() {
		w.candidates = make([]candidate, 0, min(pg.itemsLacked(), candidatesMax))
	}
	w.candidates, w.lastItem, pg.work = append(w.candidates, c), c.entry, pg.work+documentWork
	if n := len(w.candidates); n >= min(pg.itemsLacked(), candidatesMax) || n >= candidatesMin && !pg.pace.hasHeadStart() {
		return w.addCandidates()
	}
	return nil
}

// addCandidates reads the documents that wait, and adds those that match to the page. It may end the page at any of them.
func (w *walker) addCandidates() error {
	pg, all := w.page, w.candidates
	pg.pace.waited(signal.Overlap(len(all), func(i int) { all[i].record, all[i].err = pg.now.Read(all[i].key) }))
	if !pg.q.counts() {
		pg.answer.Items = slices.Grow(pg.answer.Items, len(all))
	}
	defer func() {
		for i := range all {
			all[i].record.Close()
		}
		clear(all)
		w.candidates = all[:0]
	}()
	for some := range slices.Chunk(all, candidatesMin) {
		if err := w.addDecoded(some); err != nil {
			return err
		} else if err := pg.rest(); err != nil {
			return err
		}
	}
	return nil
}

func (w *walker) addDecoded(some []candidate) error {
	pg := w.page
	for i := range some {
		whole, _ := some[i].record.Narrow()
		for v := range whole.Versions {
			w.expander.Add(&whole.Versions[v].Value)
		}
	}
	w.expander.Expand()
	for i := range some {
		c := &some[i]
		if c.err != nil {
			return c.err
		}
		var unplaced error
		err := pg.merge(c.key, c.record, func(doc *document.Document) { unplaced = w.add(c, doc) })
		if err = cmp.Or(err, unplaced); err != nil {
			return err
		} else if pg.isFull() {
			pg.cursor.last = c.entry
			return errPageFull
		}
	}
	return nil
}
