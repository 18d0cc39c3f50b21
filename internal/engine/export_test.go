package engine

import (
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
)

// These are for the tests that run whole replicas, which cannot be inside this package.

const (
	IdempotencyLife = idempotencyLife
	SharedBytesMax  = sharedBytesMax
	ReleaseBytesMax = releaseBytesMax
	ContendedFrom   = contendedFrom
)

func (eng *Engine) ParkedBytes() int64             { return eng.parked.bytes }
func (eng *Engine) BeginEra()                      { eng.writer.beginEra() }
func (eng *Engine) Slot(key string) *atomic.Uint64 { return eng.touched.slot(key) }

func (eng *Engine) SetApplied(position uint64) {
	eng.applied.Store(position)
	eng.progressed.Send()
}

// ApplyPausing calls pause between adding a batch and committing it. It needs the write lock.
func (eng *Engine) ApplyPausing(b causal.Batch, encoded []byte, pause func()) {
	g := eng.newGroup()
	g.add(&b, &packed.Batch{Plain: encoded}, nil)
	pause()
	g.commit()
}

// WriteAs has every engine write under the origin that a function gives, until the test ends.
func WriteAs(t testing.TB, origin func() causal.Origin) {
	own := writeAs
	writeAs = func(causal.Origin) causal.Origin { return origin() }
	t.Cleanup(func() { writeAs = own })
}

// AdmitBy replaces Hooks.Admit.
func (eng *Engine) AdmitBy(admit func(key string, value []byte) error) { eng.hooks.Admit = admit }

func (eng *Engine) NoteFailure(err error) { eng.failure.Store(&err) }
