package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
)

const (
	// A window lists an edit for each windowMemoryEach of the member's memory, within these bounds. An edit's rows are of no use
	// unless it spans the delays of the edit and of its reference together. The least is ten seconds of the full load on three
	// indexes, and takes 4 MiB. The most is twenty seconds of four times that load, and takes 25.
	windowEditsMin, windowEditsMax, windowMemoryEach = 1 << 17, 1 << 20, 1 << 10
	// References come every few seconds, or in a flood every floodEdits. A window keeps as many as it spans then, or referencesMin.
	floodEdits, referencesMin = windowEditsMin / 6, 12
	// bucketsMax suits the edits of a few seconds, beyond which few questions look.
	bucketsMin, bucketsMax = 64, 2 * windowEditsMin
	// chainMax bounds the entries that one question looks at. A longer chain is a hot key's.
	chainMax = 64
)

// windowEdits returns the capacity of a window at a member with some memory.
func windowEdits(memory int64) int {
	return 1 << (bits.Len64(uint64(min(max(memory/windowMemoryEach, windowEditsMin), windowEditsMax))) - 1)
}

// A reference is a clock that an edit has announced, so that later edits can name it in a few bytes.
type reference struct {
	id      id
	clock   causal.Clock
	lacking []causal.Dot // the entries of clock that the replica is not yet known to have
	heardAt time.Time
	listed  uint32 // the window's count when it was heard
	covered uint32 // the clock covers every edit that the window listed up to this count
}

// A window tells, with no read, which edits have made a document's indexed fields what they are.
//
// If the replica has every edit under a reference's clock, they are those, and the key's edits beyond it that may change an index.
// The window lists the latest such edits of all keys. Its invariant: floor covers every such edit that is not listed,
// and each of its references covers floor. So only the listed ones can lie beyond a reference.
//
// An edit names a reference, and gives a digest of the edits that its origin's window lists beyond that. A receiver whose
// window gives the same digest had the same rows before the edit, since equal edits mean equal data (R33).
// No answer depends on the time. See journal/terms-in-edits.md and journal/rows-through-a-surge.md.
type window struct {
	catalog     *catalog
	retirements func() *causal.Retirements
	capacity    int // a power of two

	floor causal.Clock
	// before has, for each origin, the counter before its first noted edit. It is nil once the window has settled.
	before     causal.Clock
	references []*reference // oldest first

	// The listed edits are a ring. The latest of each bucket of keys leads to the earlier ones.
	ring    []listedEdit
	buckets []uint32 // the count at which each one's latest was listed
	listed  uint32   // counts them, and may wrap
	credit  int      // bounds the work of keeping old edits in the ring
	floored int      // how many of the oldest are under the floor already
}

type listedEdit struct {
	dot  causal.Dot
	hash uint32 // of its key
	back uint32 // how many places earlier the last of its bucket is, or zero
}

// reset forgets everything, as when the records have changed without edits. The window then says no until it has settled.
func (w *window) reset(c *catalog) {
	*w = window{
		catalog: c, retirements: w.retirements, capacity: w.capacity,
		floor: causal.Clock{}, before: causal.Clock{},
	}
}

func (w *window) settled() bool { return w.before == nil }

// settle is given a clock that the replica has had since the reset. Every batch up to that time must have been noted.
//
// The floor stays below the edits that have been listed. Some may be this member's own, which the others' references
// will not cover until they have been sent.
func (w *window) settle(clock causal.Clock) {
	for origin, counter := range clock {
		if before, noted := w.before[origin]; noted {
			counter = min(counter, before)
		}
		w.floor.Raise(causal.Dot{Origin: origin, Counter: counter})
	}
	heard := w.references
	w.before, w.references = nil, nil
	for _, r := range heard {
		w.adopt(r)
	}
}

// noteBatch comes before the batch's edits are given to note.
func (w *window) noteBatch(b *causal.Batch) {
	if w.settled() {
		return
	}
	// A clock leaves out the origins that its retirements imply, so the floor must cover those retirements.
	if b.Edits[0].Key == causal.RetireKey {
		w.before[b.First.Origin] = b.Last().Counter
	} else if _, noted := w.before[b.First.Origin]; !noted {
		w.before[b.First.Origin] = b.First.Counter - 1
	}
}

// hear reports whether an edit announces a reference, and the window has taken that in.
func (w *window) hear(e *causal.Edit) bool {
	r := parseAnnouncement(e.Terms, w.catalog.id)
	if r == nil {
		return false
	}
	r.heardAt, r.listed, r.covered = time.Now(), w.listed, w.listed-uint32(len(w.ring))
	return w.adopt(r)
}

// adopt keeps a reference if that covers the floor. Until the window has settled, it keeps any.
func (w *window) adopt(r *reference) bool {
	if w.settled() && !r.clock.CoversAll(w.floor) && !w.retire(r) {
		return false
	}
	for _, earlier := range slices.Backward(w.references) {
		if r.clock.CoversAll(earlier.clock) {
			r.covered = earlier.covered
			break
		}
	}
	const passedMax = 1 << 16 // about a millisecond's worth
	w.passCovered(r, w.doubted(r)-min(w.doubted(r), passedMax))
	w.references = append(w.references, r)
	w.references = slices.Delete(w.references, 0, max(len(w.references)-max(referencesMin, w.capacity/floodEdits), 0))
	return true
}

// doubted returns how many of the latest listed edits a reference may not cover.
func (w *window) doubted(r *reference) uint32 { return min(w.listed-r.covered, uint32(len(w.ring))) }

// passCovered lowers that number as far as it can, until it is no more than least.
func (w *window) passCovered(r *reference, least uint32) {
	r.covered = w.listed - w.doubted(r)
	for w.listed-r.covered > least && r.clock.Covers(w.at(r.covered+1).dot) {
		r.covered++
	}
}

// retire reports whether a reference covers the floor by way of retirements. If so, its clock becomes the floor.
func (w *window) retire(r *reference) bool {
	table := w.retirements()
	for origin := range w.floor.Beyond(r.clock) {
		if table.Last(origin) == 0 {
			return false
		}
	}
	if !table.Expand(r.clock).CoversAll(w.floor) {
		return false
	}
	w.floor, w.references = r.clock.Clone(), nil
	return true
}

// reference returns the one with an ID, or nil.
func (w *window) reference(wanted id) *reference {
	for _, r := range slices.Backward(w.references) {
		if r.id == wanted {
			return r
		}
	}
	return nil
}

// within reports whether the replica has had every edit under r. covers may pass only edits that it has had.
func (r *reference) within(covers func(causal.Dot) bool) bool {
	for len(r.lacking) > 0 && covers(r.lacking[len(r.lacking)-1]) {
		r.lacking = r.lacking[:len(r.lacking)-1]
	}
	return len(r.lacking) == 0
}

// A digest stands for a set of edits. It is the sum of their dots' hashes, and so is zero for none.
type digest uint64

func digestOf(d causal.Dot) digest {
	var b [2 * binary.MaxVarintLen64]byte
	return digest(xxhash.Sum64(d.Append(b[:0])))
}

// beyond returns the edits of the key with a hash that may change an index, and that one of the references does not cover.
// They may include another key's with that hash.
func (w *window) beyond(hash uint32, r *reference) (edits digest, known bool) {
	if !w.settled() || len(w.ring) == 0 {
		return 0, w.settled()
	}
	age, doubted := w.listed-*w.bucket(hash), w.doubted(r)
	for range chainMax {
		if age >= doubted {
			return edits, true
		}
		e := w.at(w.listed - age)
		if e.hash == hash && !r.clock.Covers(e.dot) {
			edits += digestOf(e.dot)
		}
		if e.back == 0 {
			return edits, true
		}
		age += e.back
	}
	return 0, false
}

// agrees reports whether a key has had just the edits beyond a reference that a digest stands for.
func (w *window) agrees(hash uint32, r *reference, stated digest) bool {
	edits, known := w.beyond(hash, r)
	return known && edits == stated
}

// hashKey is the same after a restart, since checkpoints have its results. Keys that hash alike only cost reads.
func hashKey(key string) uint32 { return uint32(xxhash.Sum64String(key)) }

func (w *window) bucket(hash uint32) *uint32 { return &w.buckets[hash&uint32(len(w.buckets)-1)] }

// at returns the edit that made the count some number.
func (w *window) at(count uint32) *listedEdit { return &w.ring[(count-1)&uint32(w.capacity-1)] }

// note lists an edit that may change an index.
func (w *window) note(hash uint32, dot causal.Dot) {
	w.credit = min(w.credit+1, w.capacity/2)
	if len(w.ring) < w.capacity {
		w.grow()
	} else if w.floored > 0 {
		w.floored--
	} else {
		for oldest := w.at(w.listed + 1); !w.drop(oldest.dot); oldest = w.at(w.listed + 1) {
			w.credit--
			w.link(oldest.hash, oldest.dot)
		}
		w.floorAhead()
	}
	w.link(hash, dot)
}

// floorAhead puts some of the edits after the oldest under the floor, as far as that costs no reference.
// One at a time, each would find the clocks gone from the processor's cache.
func (w *window) floorAhead() {
	const aheadShare, aheadMax = 32, 4096
	kept := uint32(w.capacity - 1 - min(w.capacity/aheadShare, aheadMax))
	for _, r := range w.references {
		w.passCovered(r, kept)
		kept = max(kept, w.doubted(r))
	}
	for ; w.floored < w.capacity-1-int(kept); w.floored++ {
		w.floor.Raise(w.at(w.listed + 2 + uint32(w.floored)).dot)
	}
}

// link puts an edit in the ring's next place. A bucket that is empty, or has wrapped, only leads to other keys' edits.
func (w *window) link(hash uint32, dot causal.Dot) {
	w.listed++
	latest := w.bucket(hash)
	e := listedEdit{dot: dot, hash: hash}
	if back := w.listed - *latest; back < uint32(len(w.ring)) {
		e.back = back
	}
	*w.at(w.listed), *latest = e, w.listed
}

// grow adds a place to a ring that is not full yet.
func (w *window) grow() {
	if len(w.ring) == windowEditsMin { // or growing would copy it again and again, with the write lock
		// slices.Grow would touch all of it, and fresh pages can stop a virtual machine for a tenth of a second.
		w.ring = append(make([]listedEdit, 0, w.capacity), w.ring...)
	}
	if w.ring = append(w.ring, listedEdit{}); min(2*len(w.ring), bucketsMax) <= len(w.buckets) {
		return
	}
	w.buckets, w.listed = make([]uint32, max(2*len(w.buckets), bucketsMin)), 0
	for _, e := range w.ring[:len(w.ring)-1] {
		w.link(e.hash, e.dot)
	}
}

// drop puts a listed edit under the floor, and gives up the references that do not cover it.
// It declines if that would cost even the newest. The edit is then usually one that this member made while it was cut off.
func (w *window) drop(dot causal.Dot) (dropped bool) {
	if n := len(w.references); n > 0 && w.credit > 0 && !w.references[n-1].clock.Covers(dot) && w.retirements().Last(dot.Origin) == 0 {
		return false
	}
	w.references = slices.DeleteFunc(w.references, func(r *reference) bool { return !r.clock.Covers(dot) })
	w.floor.Raise(dot)
	return true
}
