package replica

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// A sender that lacks the result of an accepted loss may know of a removal which that has undone. Its state delta then removes a value
// that a replay of the same edits would leave, and the asker cannot tell which that is. So the asker spreads every such removal (R14):
// the install gives the record a tombstone, under an origin of its own. No log has that, so it travels only by state deltas, which remove the same.

// spreadFile is the table of those tombstones, among what is staged.
const spreadFile = "spread" + disk.TableSuffix

// findOutdated notes the ranges in which this replica has the result of a loss, or may have, and the sender has not.
func (s *IncomingDelta) findOutdated() {
	s.outdated = store.Join(s.r.store.Losses().Without(s.Offer.Losses).Ranges(), s.Offer.Conceded)
}

// noteSpread lists a key if a change to some of its versions must be spread. It need not be where the records are to be replaced by a peer's.
func (s *IncomingDelta) noteSpread(key string, held causal.Record, c causal.Change) {
	if !slices.ContainsFunc(s.outdated, func(keys store.Range) bool { return keys.Holds(key) }) ||
		slices.ContainsFunc(slices.Concat(s.Holes, s.held.Holes().Conceded().Records()), func(h store.Hole) bool { return h.Holds(key) }) {
		return
	}
	if len(c.Cuts) > 0 || slices.ContainsFunc(c.Removes, causal.Record{Versions: held.Siblings()}.Holds) {
		s.spread, s.chunkBytes = append(s.spread, []byte(key)), s.chunkBytes+len(key)
	}
}

// saveSpread keeps the keys that the chunk has listed.
func (s *IncomingDelta) saveSpread() error {
	keys := s.spread
	if s.spread = nil; len(keys) == 0 {
		return nil
	} else if err := disk.Save(s.r.volume, s.chunkPath(s.Chunks, "spread"), keys); err != nil {
		return err
	}
	s.SpreadChunks = append(s.SpreadChunks, s.Chunks)
	return nil
}

// stageSpread writes and queues the tombstones, and returns the head of their origin, which is zero if there are none.
// Each attempt to install draws another origin, so a copy of this disk cannot use a dot twice (R1).
func (s *IncomingDelta) stageSpread(ctx context.Context) (causal.Head, error) {
	r := s.r
	if len(s.SpreadChunks) == 0 {
		return causal.Head{}, nil
	}
	b := causal.Batch{First: causal.Dot{Origin: DrawOrigin(r.opts.Member), Counter: 1}, Time: r.opts.editTime()}
	if r.writer.hashes() {
		b.Follows = causal.FirstLink(b.First.Origin)
	}
	b.Seal()
	table, err := r.store.NewTable(r.path(IncomingDir, spreadFile))
	if err != nil {
		return causal.Head{}, err
	}
	v, last := causal.Version{Dot: causal.Dot{Origin: b.First.Origin}, Time: b.Time, Hash: b.Hash, Tombstone: true}, ""
	for _, chunk := range s.SpreadChunks {
		var keys [][]byte
		var queue []byte
		err = disk.Load(r.volume, s.chunkPath(chunk, "spread"), &keys)
		for _, key := range keys {
			if err == nil && string(key) != last { // a wide record is listed for each of its pages
				v.Dot.Counter, last = v.Dot.Counter+1, string(key)
				queue, err = appendQueued(queue, v.Dot, last), table.Change(last, causal.Change{Adds: []causal.Version{v}})
			}
		}
		if err = errors.Join(err, s.queueAll(ctx, queue)); err != nil {
			break
		}
	}
	return causal.Head{Dot: v.Dot, Digest: causal.Digest(0).Then(b, uint64(b.First.Origin))}, errors.Join(err, table.Close())
}

// withSpread returns an install's progress with the origin of its tombstones, which count as one batch.
func withSpread(p store.Progress, head causal.Head) store.Progress {
	trail := causal.NewTrail(causal.Dot{Origin: head.Origin})
	trail.Extend(head, nil)
	p.Branches, p.Trails = p.Branches.Clone(), append(slices.Clip(p.Trails), trail)
	p.Branches.Digests[head.Origin] = head.Digest
	p.Clock.Raise(head.Dot)
	return p
}
