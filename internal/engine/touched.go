package engine

import (
	"hash/maphash"
	"sync/atomic"
)

// touchedSlots is enough that a read rarely waits for another key's sync.
const touchedSlots = 1 << 15

// touchedKeys knows, to within a hash, where in the log each key was last edited.
type touchedKeys struct {
	seed  maphash.Seed
	slots [touchedSlots]atomic.Uint64
}

// slot holds the log position of the last edit to key, or to another key that
// hashes alike.
func (t *touchedKeys) slot(key string) *atomic.Uint64 {
	return &t.slots[maphash.String(t.seed, key)%touchedSlots]
}

// A Moment is how far the store had come when something was read from it.
type Moment struct{ applied, installs uint64 }

// Moment returns the present one.
func (eng *Engine) Moment() Moment { return Moment{eng.applied.Load(), eng.installs.Load()} }

// UnchangedSince reports whether no edit can have touched key since then.
func (eng *Engine) UnchangedSince(key string, then Moment) bool {
	return eng.EditedAt(key) <= then.applied && eng.installs.Load() == then.installs && then.installs%2 == 0
}

// EditedAt returns a log position that is no earlier than the last edit of key.
func (eng *Engine) EditedAt(key string) uint64 { return eng.touched.slot(key).Load() }

// Installs returns a count that rises with each state delta.
func (eng *Engine) Installs() uint64 { return eng.installs.Load() }

// Installing reports whether a View would have to wait for an install.
func (eng *Engine) Installing() bool { return eng.installs.Load()%2 == 1 }

// ReservedEdits returns a count that rises when a reserved key may have changed, before the clock covers that change.
func (eng *Engine) ReservedEdits() uint64 { return eng.reservedEdits.Load() }

// PolicyChanges returns a count that rises when a role, an issuer or a schema may have changed, once a View would show that.
func (eng *Engine) PolicyChanges() uint64 { return eng.policyChanges.Load() + eng.installs.Load() }

// OthersWrote reports whether a client's edit has come from another member since this origin's last batch.
func (eng *Engine) OthersWrote() bool { return eng.othersWrote.Load() }
