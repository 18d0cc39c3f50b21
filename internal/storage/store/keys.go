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
	tableTrails    = 'v' // era, last dot -> causal.Trail
	tableAside     = 'x' // first dot -> a batch of the log's that a hole may need
)

// These tables are kept twice, so in the tree their keys follow a side.
const (
	tableOldPartial   = 'e' // -> a clock, if a build before release 1.1 left the retired origins partial
	tableForgotten    = 'f' // -> the position up to which incarnations may be missing, after damage to both sides
	tableEra          = 'g' // -> the current era of idempotency records
	tableDoubt        = 'h' // -> the first era in which no idempotency record that has been lost is still owed
	tableIdempotency  = 'i' // era, idempotency key -> idempotency record
	tableTrailsOwed   = 'j' // -> 1 if the trails may have gaps that a peer could fill
	tableTrailAges    = 'k' // -> the first era of the trails, and the bytes that have gone to the long trails
	tableRosterLost   = 'l' // -> 1 if both copies of the roster's values may have lost some
	tableRoster       = 'm' // -> the values of the roster's records, as last read
	tablePendingDots  = 'n' // dot, hash -> mark and key of a pending removal
	tableOrigin       = 'o' // -> the origin of the latest incarnation
	tablePending      = 'p' // key, dot, hash -> pending removal
	tableRetired      = 'q' // page number -> retired origins and their last counters
	tableIncarnations = 's' // origin -> the position at which that incarnation ended
	tableWhole        = 'w' // survey, key of a record that its hole has not harmed -> 1; or list, number -> what a state delta was sent
)

// format is the version of the layout above, and of the log that goes with the store.
const format = 13

func wrongFormat(found uint64) error {
	return fmt.Errorf("it has format %d, and this version reads only %d", found, format)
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
