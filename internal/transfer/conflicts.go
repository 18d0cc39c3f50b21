package transfer

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A state delta brings its conflicts with it, so that the list of those is current when the records are (R26).
// To merge every record that it changes would take several times as long as the transfer. But a record of which the
// asker has nothing beyond the snapshot ends just as the sender has it, and the sender's list says whether that is a
// conflict. Only the others are merged.

// Conflicts is a replica's list of them, as state deltas use it.
type Conflicts interface {
	// Save brings up to date what Checked will say of a snapshot that is taken next.
	Save()
	// Checked returns a clock such that a table lists the conflicts of the records which have no edit beyond it.
	Checked(store.ConflictTable) causal.Clock
	// Has reports whether a record has a conflict.
	Has(key string, record store.Record) (bool, error)
	// Listed is told that a state delta has been installed with its conflicts.
	Listed(asked, offered, senderChecked causal.Clock)
}

// listedAmong returns those of some keys, which are in order, that a table lists.
func listedAmong(table store.ConflictTable, keys []string) (listed []string, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	err := table.Each(store.Range{From: keys[0], To: keyAfter(keys[len(keys)-1])}, func(key string) bool {
		if _, found := slices.BinarySearch(keys, key); found {
			listed = append(listed, key)
		}
		return true
	})
	return listed, err
}

// listConflict stages a key for the list if it will have a conflict, once the change in hand is merged with its
// record. That record must be narrow.
func (s *IncomingDelta) listConflict(key string, held *causal.Record) (err error) {
	if s.Offer.Checked == nil {
		return nil
	}
	_, listed := slices.BinarySearch(s.listed, key)
	offered := s.offered()
	if len(held.Bans) > 0 || held.HasSumBeyond(offered.Covers) ||
		slices.ContainsFunc(held.Versions, func(v causal.Version) bool { return !offered.Covers(v.Dot) }) {
		if listed, err = s.transfers.conflicts.Has(key, store.Joined(*held, &s.change)); err != nil {
			return err
		}
	}
	if !listed {
		return nil
	} else if s.conflicts == nil {
		if s.conflicts, err = store.NewTableOn(s.chunk, s.chunkPath(s.Chunks, conflictsSuffix)); err != nil {
			return err
		}
	}
	return s.conflicts.ListConflict(key)
}

const conflictsSuffix = "conflicts"

// closeConflicts ends the chunk's table of conflicts, if it has one.
func (s *IncomingDelta) closeConflicts() error {
	if s.conflicts == nil {
		return nil
	}
	err := s.conflicts.Close()
	s.conflicts, s.ConflictChunks = nil, append(s.ConflictChunks, s.Chunks)
	return err
}

func (s *IncomingDelta) conflictTables() (paths []string) {
	for _, chunk := range s.ConflictChunks {
		paths = append(paths, s.chunkPath(chunk, conflictsSuffix))
	}
	return paths
}
