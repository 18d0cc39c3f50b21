package store

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
)

// A Respell returns one of a record's versions in other bytes, which no reader can tell from the ones before.
// It must not keep the key.
type Respell func(key []byte, v causal.Version, bans causal.Bans) causal.Version

// Rewrite compacts the flushed records of the partition that holds a key, in spare time, and respells each version.
// It returns the key at which the next partition begins, or "" after the last.
func (s *Store) Rewrite(ctx context.Context, key string, respell Respell) (next string, _ error) {
	rewriter := func(metadata []byte) func([]byte) (lsm.MergeOperator, lsm.LongOperator) {
		var current []byte
		m := s.operatorUnder(metadata)
		m.Respell = func(v causal.Version, bans causal.Bans) causal.Version { return respell(current, v, bans) }
		fold, foldWide := m.fold, m.foldWide
		return func(key []byte) (lsm.MergeOperator, lsm.LongOperator) {
			current = key[1:]
			return fold, foldWide
		}
	}
	to, err := s.tree.Rewrite(ctx, appendRecordKey(nil, key), rewriter)
	if len(to) == 0 || to[0] != tableRecords {
		return "", err
	}
	return string(to[1:]), err
}
