package gc

import (
	"sync"
	"time"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
)

const (
	// censusRest is the time between two steps of a census.
	censusRest = 4 * time.Second
	// censusWanted is how long a census goes on after the last question. It spans the interval of any usual scraper.
	censusWanted = 5 * time.Minute
	// censusWait bounds a question's wait for the step that it has started.
	censusWait = 100 * time.Millisecond
	// A census that has read under censusFew entries is as cheap as a status, and may be repeated with no rest.
	censusFew = 300
)

// A census counts something that edits change without reading it, by walking the store.
//
// The walk goes in steps of a fixed size at a fixed rate, and only while somebody is asking and the member is not
// starved. A larger store therefore makes the answer older, and never makes a question dearer.
// See journal/a-census-at-a-fixed-rate.md.
type census struct {
	mu      sync.Mutex
	walking bool // a goroutine is taking steps
	askedAt time.Time
	dueAt   time.Time // of the next step

	pass    tally  // the sum of the steps of the pass in progress
	changes uint64 // the caller's count of changes, when the last pass began
	count   int    // what the last whole pass found
	known   bool
}

// A tally is the result of some steps.
type tally struct {
	found, read int
	next        string // where the next step begins, or "" at the end
}

// get returns the latest count, or what the pass in progress has found if that is more. It sets the walk going
// if a pass is unfinished, or if there have been changes since the last one began.
func (c *census) get(eng *engine.Engine, changes uint64, step func(from string) (tally, error)) (_ int, known bool) {
	c.mu.Lock()
	c.askedAt = time.Now()
	needed := c.pass.next != "" || !c.known || c.changes != changes
	start := needed && !c.walking && !c.askedAt.Before(c.dueAt) && eng.Enter() == nil
	if start {
		if c.walking = true; c.pass.next == "" {
			c.changes = changes
		}
	}
	c.mu.Unlock()
	if start {
		stepped := signal.NewNudge()
		go c.walk(eng, step, stepped)
		stepped.Await(eng.Context(), censusWait)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.count, c.pass.found), c.known
}

// walk takes steps until the pass ends, nobody wants it, or the replica stops. Only walk changes c.pass.
func (c *census) walk(eng *engine.Engine, step func(from string) (tally, error), stepped signal.Nudge) {
	defer eng.Leave()
	if eng.Barrier(eng.Context()) != nil { // an edit counts its change before it commits
		return
	}
	for {
		more := eng.Options().Budget.Starved() || c.record(step(c.pass.next))
		if stepped.Send(); !more || !signal.Sleep(eng.Context(), censusRest) {
			return
		}
		eng.Options().Budget.AwaitLull(censusRest, 0)
	}
}

// record adds a step to the pass, and reports whether the walk goes on. An error abandons the pass.
func (c *census) record(t tally, err error) (more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pass = tally{found: c.pass.found + t.found, read: c.pass.read + t.read, next: t.next}
	if c.pass.read >= censusFew {
		c.dueAt = time.Now().Add(censusRest)
	}
	if err != nil {
		c.pass, c.known = tally{}, false
	} else if t.next == "" {
		c.count, c.known, c.pass = c.pass.found, true, tally{}
	}
	c.walking = c.pass.next != "" && time.Since(c.askedAt) < censusWanted
	return c.walking
}
