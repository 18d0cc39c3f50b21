package index

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
)

// tuning says how references are announced and kept. No answer depends on it, and only tests use another than usualTuning.
type tuning struct {
	// spread is how long a reference and all its edits take to reach nearly every member. An edit prefers one that is
	// so old, and none is announced sooner after the last. In a flood, floodEdits count for as much.
	spread time.Duration
	// An edit that may change an index announces a reference with a chance of one in editsPerOrigin times the clock's
	// length. So the cluster needs nobody to choose the announcer, and references add about a byte to such an edit.
	editsPerOrigin int
}

var usualTuning = tuning{spread: 2 * time.Second, editsPerOrigin: 8}

// referenceOriginsMax keeps an announcement within a few hundred kilobytes.
const referenceOriginsMax = 16 << 10

// An Annotator gives terms to the edits of an origin. It is a kv.Annotator.
// Prefetch, Note and Seal need the lock that puts the origin's replica's edits in order.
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
	a := newAnnotator(windowEditsMax, func() bool { return true }, func() *causal.Retirements { return nil })
	a.setCatalog(newCatalog(declarations))
	return a
}

func newAnnotator(capacity int, enabled func() bool, retirements func() *causal.Retirements) *Annotator {
	return &Annotator{
		enabled: enabled, tuning: usualTuning, random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		window: window{retirements: retirements, capacity: capacity},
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

// Prefetch fetches what Note will look up for an edit.
func (a *Annotator) Prefetch(e *causal.Edit) {
	if w := &a.window; len(w.buckets) > 0 && w.catalog.mayChange(e) {
		prefetch.Of(w.bucket(hashKey(e.Key)))
	}
}

// forget comes before records change without edits.
func (a *Annotator) forget() { a.window.reset(a.window.catalog) }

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
		e.Terms = a.place(drafted[idBytes:], e.Key, f)
	}
}

// place returns the terms that say where a key's drafted changes hold, or nil if the window cannot tell.
func (a *Annotator) place(changes []byte, key string, f *causal.Frontier) []byte {
	r := a.choose(f)
	if r == nil {
		return nil
	}
	beyond, known := a.window.beyond(hashKey(key), r)
	if !known {
		return nil
	}
	return beyond.append(slices.Concat(r.id[:], changes))
}

// hasSpread reports whether the tuning's spread has passed since a time, at which the window's count was listed.
func (a *Annotator) hasSpread(since time.Time, listed uint32) bool {
	return a.window.listed-listed >= floodEdits || time.Since(since) >= a.tuning.spread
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
