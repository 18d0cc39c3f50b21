package store

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// ownLog is the origin under which the trails keep stamps, with positions for counters. No member has it.
const ownLog causal.Origin = 0

// A Stamp stands for all that a store had taken in at a position in its log, or is zero if that is not known. A process that
// is resumed from a snapshot of its memory uses positions again, and only their stamps tell its two lives apart (R16).
//
// Its low half is a sum of hashes. The store keeps that only where a commit ended, so its high half says how far off that was.
type Stamp uint64

// recentStampsMax is a minute of commits at full load, in 1 MiB. To look for an older one costs a walk of the tree.
const recentStampsMax = 1 << 16

// A stampAt is the sum at a position, or in a Batch what that has added to it.
type stampAt struct {
	position uint64
	sum      uint32
}

// Stamp adds the hash of an entry in the log to the stamps of its position and all later ones.
func (b *Batch) Stamp(hash uint64) { b.added += uint32(hash >> 32) }

// KeepStamp says that the batch has so far come to a position. A replay of the log needs that
// for each entry, since it cannot tell where the commits ended the first time.
func (b *Batch) KeepStamp(position uint64) { b.stamps = append(b.stamps, stampAt{position, b.added}) }

// keepStamps is for a batch that is being committed at a position. It needs the store's mu.
func (b *Batch) keepStamps(position uint64) {
	p := &b.store.progress
	last := p.Position
	b.KeepStamp(position)
	for _, s := range b.stamps {
		if s.position > last {
			s.sum = max(1, p.Stamp+s.sum)
			b.store.Trails.extend(batchEnd{Head: s.head(), edits: int(s.position - last)})
			b.store.Trails.cacheStamp(s)
			last = s.position
		}
	}
	p.Stamp += b.added
}

func (s stampAt) head() causal.Head {
	return causal.Head{Dot: causal.Dot{Origin: ownLog, Counter: s.position}, Digest: causal.Digest(s.sum)}
}

// cacheStamp needs the store's mu.
func (t *Trails) cacheStamp(s stampAt) {
	if len(t.recentStamps) == recentStampsMax {
		t.recentStamps = slices.Delete(t.recentStamps, 0, recentStampsMax/4)
	}
	t.recentStamps = append(t.recentStamps, s)
}

// recallStamp saves each request a walk of the tree until the first commit after a start.
func (t *Trails) recallStamp(position uint64) {
	end := t.commitReaching(position)
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	if len(t.recentStamps) == 0 {
		t.cacheStamp(stampAt{position, uint32(end.Digest)})
	}
}

// Stamp returns that of a position. One that has yet to be committed gets the latest.
func (t *Trails) Stamp(position uint64) Stamp {
	end := t.commitReaching(position)
	if off := int64(end.Counter - position); end.Digest != 0 && off == int64(int32(off)) {
		return Stamp(off)<<32 | Stamp(end.Digest)
	}
	return 0
}

// Contradicts reports whether this store is known to have had another stamp at a position.
func (t *Trails) Contradicts(position uint64, s Stamp) bool {
	if s == 0 {
		return false
	}
	given := causal.Head{Dot: causal.Dot{Origin: ownLog, Counter: position + uint64(int32(s>>32))}, Digest: causal.Digest(uint32(s))}
	end := t.commitReaching(given.Counter)
	return end.Digest != 0 && given.Judge(end) == causal.Parted
}

// commitReaching returns the end of the commit that has a position, or else of the last.
func (t *Trails) commitReaching(position uint64) (end causal.Head) {
	t.s.mu.Lock()
	i, exact := slices.BinarySearchFunc(t.recentStamps, position, func(s stampAt, position uint64) int { return cmp.Compare(s.position, position) })
	if exact || i > 0 {
		defer t.s.mu.Unlock()
		return t.recentStamps[min(i, len(t.recentStamps)-1)].head()
	}
	t.s.mu.Unlock()
	end, _ = t.Reaching(causal.Dot{Origin: ownLog, Counter: position})
	return end
}
