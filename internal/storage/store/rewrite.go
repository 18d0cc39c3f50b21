package store

import (
	"context"
	"errors"
	"slices"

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

// LiftFirsts takes the bans of some first makings from the flushed records. It rewrites only the partitions that have
// one, and stops at any that the disk has no room for, so that a full disk can still give up its damage.
func (s *Store) LiftFirsts(ctx context.Context, chosen func(causal.First) bool) error {
	defer s.suspendDeadRanges()()
	rewriter := func(metadata []byte) func([]byte) (lsm.MergeOperator, lsm.LongOperator) {
		m := s.operatorUnder(metadata)
		m.Lifts = chosen
		fold, foldWide := m.fold, m.foldWide
		return func([]byte) (lsm.MergeOperator, lsm.LongOperator) { return fold, foldWide }
	}
	for from := ""; ; {
		key, err := s.nextWithFirst(from, chosen)
		if key == "" || err != nil {
			return err
		}
		to, err := s.tree.Rewrite(ctx, appendRecordKey(nil, key), rewriter)
		if errors.Is(err, lsm.ErrNotRewritten) {
			return nil
		} else if len(to) == 0 || to[0] != tableRecords {
			return err
		}
		from = string(to[1:])
	}
}

// nextWithFirst returns the first key from one on whose record has the ban of a chosen first making, or "".
func (s *Store) nextWithFirst(from string, chosen func(causal.First) bool) (key string, _ error) {
	records := s.SoundRecords(from)
	for ; key == "" && records.Valid(); records.Next() {
		header, _ := records.Peek().Header() // the walk has any error
		if slices.ContainsFunc(header.Bans.At(causal.Everything).Firsts, chosen) {
			key = records.Key()
		}
	}
	return key, records.Close()
}
