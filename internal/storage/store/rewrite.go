package store

import (
	"cmp"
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

// LiftFirsts takes the bans of some first makings from the records, in one durable step. It writes each record that
// has one again, as a whole, in a table at path. So it needs room for only those, which suits a disk that is nearly
// full. No batch may be committed meanwhile.
func (s *Store) LiftFirsts(ctx context.Context, path string, chosen func(causal.First) bool) error {
	out, err := s.NewTable(path)
	if err != nil {
		return err
	}
	out.whole = true
	records, lifted := s.SoundRecords(""), false
	for ; err == nil && records.Valid(); records.Next() {
		versions := records.Peek().Cursor() // the walk has any error
		if !slices.ContainsFunc(versions.Header.Bans.At(causal.Everything).Firsts, chosen) {
			continue
		}
		versions.Header.Bans, lifted = versions.Header.Bans.WithoutFirsts(chosen), true
		for more := true; more && err == nil; {
			page := versions.Page(Limit{Bytes: pieceBytes, Values: AllValues}).Change()
			more = versions.Valid()
			err = cmp.Or(versions.Err(), out.ChangeSome(records.Key(), &page, more))
		}
	}
	if err = errors.Join(err, records.Close(), out.Close()); err != nil || !lifted {
		return err
	}
	link := func(metadata []byte) error { return s.tree.Ingest([]string{path}, metadata) }
	return s.ingest(ctx, link, nil, func(*Progress) {})
}
