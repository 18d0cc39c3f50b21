package store

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// The first byte of a key says which table it is in.
const (
	tableRecords   = 'r' // key -> causal.Change, folded
	tableQueue     = 't' // dot -> key of a tombstone, to trim once it is stable
	tableConflicts = 'u' // key of a record that has a conflict -> 1
	tableHashes    = 'v' // first dot -> a hashRun
)

// These tables are kept twice, so in the tree their keys follow a side.
const (
	tableForgotten    = 'f' // -> the position up to which incarnations may be missing, after damage to both sides
	tableEra          = 'g' // -> the current era of idempotency records
	tableDoubt        = 'h' // -> the first era in which no idempotency record that has been lost is still owed
	tableIdempotency  = 'i' // era, idempotency key -> idempotency record
	tableRosterLost   = 'l' // -> 1 if both copies of the roster's values may have lost some
	tableRoster       = 'm' // -> the values of the roster's records, as last read
	tableOrigin       = 'o' // -> the origin of the latest incarnation
	tableRetired      = 'q' // dot -> the causal.Retirement that it made
	tableIncarnations = 's' // origin -> the position at which that incarnation ended
)

// layout is the version of the tables above, and of the log that goes with the store.
const layout = 15

func wrongFormat(found uint64) error {
	return fmt.Errorf("it has format %d, and this version reads only %d", found, layout)
}

func appendRecordKey(b []byte, key string) []byte { return append(append(b, tableRecords), key...) }

func numberKey(table byte, n uint64) []byte { return codec.AppendFixed([]byte{table}, n) }

func dotKey(table byte, d causal.Dot) []byte {
	return codec.AppendFixed(numberKey(table, uint64(d.Origin)), d.Counter)
}

func parseDotKey(key []byte) causal.Dot {
	r := codec.NewReader(key[1:])
	return causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Fixed()}
}

// getNumber returns a key's number, or zero.
func (s *Store) getNumber(key []byte) (uint64, error) {
	value, err := s.mirrored.get(key)
	return codec.NewReader(value).Uint(), err
}

func damaged(what string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w: %w", what, disk.ErrDamaged, err)
}
