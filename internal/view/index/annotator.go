package index

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

// tuning says how references are announced and kept. No answer depends on it, and only tests use another than usualTuning.
type tuning struct {
	// spread is how long a reference and all its edits take to reach nearly every member. An edit prefers one that is
	// so old, and none is announced sooner after the last. In a flood, a sixth of a window's edits counts for as much.
	spread time.Duration
	// An edit that may change an index announces a reference with a chance of one in editsPerOrigin times the clock's
	// length. So the cluster needs nobody to choose the announcer, and references add about a byte to such an edit.
	editsPerOrigin int
}

var usualTuning = tuning{spread: 2 * time.Second, editsPerOrigin: 8}

// referenceOriginsMax keeps an announcement within a few hundred kilobytes.
const referenceOriginsMax = 16 << 10

// An Annotator gives terms to the edits of an origin. It is a kv.Annotator.
// Note and Seal need the lock that puts the origin's replica's edits in order.
//
// It has a window of its own, since the indexes may be far behind the log. If an origin's terms depended on those,
// then indexes that had once fallen behind everywhere would get no terms with which to catch up.
type Annotator struct {
	catalog atomic.Pointer[catalog] // nil while there is no index
	enabled func() bool
	tuning  tuning
	window  window
	random  *rand.Rand
	// announced is when this annotator last announced or heard a reference, and announcedAfter its window's count then.
	announced      time.Time
	announcedAfter uint32
}

// NewAnnotator returns one for some indexes, in the order of their names, at a replica whose origins never retire.
func NewAnnotator(declarations []Declaration) *Annotator {
	a := newAnnotator(func() bool { return true }, func() *causal.Retirements { return nil })
	a.setCatalog(newCatalog(declarations))
	return a
}

func newAnnotator(enabled func() bool, retirements func() *causal.Retirements) *Annotator {
	return &Annotator{
		enabled: enabled, tuning: usualTuning, random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		window: window{retirements: retirements, capacity: windowEdits},
	}
}

// setCatalog is safe for concurrent use.
func (a *Annotator) setCatalog(c *catalog) {
	if len(c.shapes) == 0 || len(c.shapes) > catalogMax {
		c = nil
	}
	a.catalog.Store(c)
}

// current returns the catalog, which the window is then of, or nil if no terms are to be made.
func (a *Annotator) current() *catalog {
	c := a.catalog.Load()
	if c != nil && !a.enabled() {
		c = nil
	}
	if a.window.catalog != c {
		a.window.reset(c)
	}
	return c
}

// Note must be shown every batch that the replica applies, its own too.
func (a *Annotator) Note(b *causal.Batch) {
	c := a.current()
	if c == nil {
		return
	}
	a.window.noteBatch(b)
	for i := range b.Edits {
		if e := &b.Edits[i]; c.mayChange(e) {
			a.window.note(hashKey(e.Key), b.Dot(i))
			if a.window.hear(e) {
				a.announced, a.announcedAfter = time.Now(), a.window.listed
			}
		}
	}
}

// forget comes before records change without edits.
func (a *Annotator) forget() { a.window.reset(a.window.catalog) }

// catalogOf returns the catalog, or nil if a key's edits get no terms. It is safe for concurrent use.
func (a *Annotator) catalogOf(key string) *catalog {
	if c := a.catalog.Load(); c != nil && c.holds(key) && a.enabled() {
		return c
	}
	return nil
}

// Wants reports whether a key's edits get terms.
func (a *Annotator) Wants(key string) bool { return a.catalogOf(key) != nil }

// Describe returns the terms that Draft would have given an edit, such as an edge's write.
func (a *Annotator) Describe(made *causal.Edit, patch []byte, documents func() (_, _ *document.Document, ok bool)) []byte {
	c, e := a.catalogOf(made.Key), edit{Edit: made}
	if c == nil {
		return nil
	} else if e.parse(patch, false, c.names); e.opaque {
		return nil
	}
	indexes := c.touched(made.Key, &e)
	if indexes == 0 {
		return c.id[:]
	}
	before, after, ok := documents()
	if !ok || !before.Ordinary() || !after.Ordinary() {
		return nil
	}
	return c.termsOf(indexes, c.rowsOf(before, indexes), c.rowsOf(after, indexes))
}

// Draft is doc.Prepare. Where the edit changes rows, its terms have the catalog's ID in place of a reference's.
func (a *Annotator) Draft(key string, doc *document.Document, w document.Write) (document.Drafted, error) {
	c := a.catalogOf(key)
	if c == nil {
		return doc.Prepare(w)
	}
	e := edit{Edit: new(causal.Edit)}
	e.parse(w.Patch, false, c.names)
	indexes := c.touched(key, &e)
	w.ShowResult = indexes != 0 && doc.Ordinary()
	var old []row
	if w.ShowResult {
		old = c.rowsOf(doc, indexes)
	}
	drafted, err := doc.Prepare(w)
	switch {
	case err != nil || e.opaque || len(drafted.Edit.Bans) > 0:
	case indexes == 0:
		drafted.Edit.Terms = c.id[:]
	case w.ShowResult:
		drafted.Edit.Terms = c.termsOf(indexes, old, c.rowsOf(doc, indexes))
	}
	return drafted, err
}

// rowsOf returns a document's rows in the indexes whose bits are set.
func (c *catalog) rowsOf(doc *document.Document, indexes uint64) (rows []row) {
	for i := range eachBit(indexes) {
		rows = append(rows, rowOf(doc, c.shapes[i].Fields))
	}
	return rows
}

// termsOf returns those of an edit that changes some rows, or nil if they are too large.
func (c *catalog) termsOf(indexes uint64, old, next []row) []byte {
	const usualBytes = 48
	terms := codec.AppendUint(append(make([]byte, 0, usualBytes), c.id[:]...), indexes)
	for i := range eachBit(indexes) {
		terms, old, next = appendChange(terms, &old[0], &next[0], len(c.shapes[i].Fields)), old[1:], next[1:]
	}
	if len(terms) > changesBytesMax {
		return nil
	}
	return terms
}

// Seal has an edit's rows name a reference under which they hold, or else drops them. Now and then it announces one.
func (a *Annotator) Seal(e *causal.Edit, f *causal.Frontier) {
	drafted := e.Terms
	if len(drafted) == idBytes { // which is true of its catalog, even if that is no longer this member's
		return
	}
	e.Terms = nil
	c := a.current()
	if c == nil || !c.holds(e.Key) {
		return
	}
	if !a.window.settled() {
		a.window.settle(f.Clock)
	}
	if a.announces(len(f.Clock)) {
		e.Terms, a.announced, a.announcedAfter = appendAnnouncement(nil, c.id, f.Clock), time.Now(), a.window.listed
	} else if len(drafted) > 0 && id(drafted) == c.id {
		if r := a.choose(f); r != nil && a.window.unchanged(hashKey(e.Key), r) {
			e.Terms = slices.Concat(r.id[:], drafted[idBytes:])
		}
	}
}

// hasSpread reports whether the tuning's spread has passed since a time, at which the window's count was listed.
func (a *Annotator) hasSpread(since time.Time, listed uint32) bool {
	return int(a.window.listed-listed) >= a.window.capacity/6 || time.Since(since) >= a.tuning.spread
}

func (a *Annotator) announces(origins int) bool {
	return a.random.IntN(1+a.tuning.editsPerOrigin*origins) == 0 && origins <= referenceOriginsMax &&
		a.hasSpread(a.announced, a.announcedAfter)
}

// choose returns the newest reference that the other members probably have, or else the oldest that this one has, or nil.
func (a *Annotator) choose(f *causal.Frontier) (chosen *reference) {
	for _, r := range slices.Backward(a.window.references) {
		if r.within(f.Covers) {
			if chosen = r; a.hasSpread(r.heardAt, r.listed) {
				break
			}
		}
	}
	return chosen
}
