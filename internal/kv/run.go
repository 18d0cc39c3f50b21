package kv

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/envelope"
)

// A Run ends with runEdits edits, or runBytes of encoded batches.
const runEdits, runBytes = 64, 12 << 10

// A Run is some batches from the log, parsed ahead for a view that decodes most values. Those are
// decoded together, in about half the time, so that DB.Decode has nothing left to do. One goroutine at a time may use it.
type Run struct {
	Batches []RunBatch // they and their values last until Reset
	// Keys, unless it is nil, makes the edits' keys. A caller that sets it should clone those that it keeps.
	Keys     *codec.Texts
	expander *envelope.Expander
}

// A RunBatch is a batch without its Hash.
type RunBatch struct {
	causal.Batch
	Event int // its place among those given to Read
}

// NewExpander returns one for envelopes that are about to be decoded.
func (db *DB) NewExpander() *envelope.Expander { return db.values.NewExpander() }

// NewRun returns an empty one.
func (db *DB) NewRun() *Run { return &Run{expander: db.NewExpander()} }

// Read fills an empty run from the first of some events, and returns how many of them it stands for. It leaves out the batches
// that skip chooses, unless that is nil. It stops before a reset. It stops before a malformed batch too, which is an error if it is the first event.
func (r *Run) Read(events []engine.Event, skip func(batch []byte) bool) (n int, _ error) {
	for edits, bytes := 0, 0; n < len(events) && events[n].Batch != nil && edits < runEdits && bytes < runBytes; n++ {
		encoded := events[n].Batch
		if skip != nil && skip(encoded) {
			continue
		}
		grown := slices.Grow(r.Batches, 1)[:len(r.Batches)+1]
		b := &grown[len(r.Batches)]
		if err := b.View(encoded, r.Keys); err != nil {
			if b.Reset(); n == 0 {
				return 0, err
			}
			break
		}
		r.Batches, b.Event, edits, bytes = grown, n, edits+len(b.Edits), bytes+len(encoded)
	}
	return n, nil
}

// Expand decodes ahead the values of the wanted keys. DB.Decode gives the same for a value whether or not it has.
func (r *Run) Expand(wanted func(key string) bool) {
	r.ExpandEdits(func(e *causal.Edit) bool { return wanted(e.Key) })
}

// ExpandEdits is Expand for a caller that chooses by more than the key.
func (r *Run) ExpandEdits(wanted func(*causal.Edit) bool) {
	for i := range r.Batches {
		edits := r.Batches[i].Edits
		for j := range edits {
			if wanted(&edits[j]) {
				r.expander.Add(&edits[j].Value)
			}
		}
	}
	r.expander.Expand()
}

// Reset empties the run, and lets go of the log's memory.
func (r *Run) Reset() {
	for i := range r.Batches {
		r.Batches[i].Reset()
	}
	r.Batches = r.Batches[:0]
}
