package store

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// The first byte of a key says which table it is in.
const (
	tableEra      = 'g' // -> the current era of receipts
	tableReceipts = 'i' // era, idempotency key -> receipt
	tableOrigin   = 'o' // -> the origin of the latest run
	tablePending  = 'p' // dot -> cut and key of a pending removal
	tableRecords  = 'r' // key -> causal.Change, folded
	tableRuns     = 's' // origin -> the position at which that run ended
	tableQueue    = 't' // dot -> key of a tombstone, to trim once it is stable
)

// format is the version of the layout above, and of the log that goes with the store.
const format = 6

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

// get returns a copy of a key's value, or nil.
func (s *Store) get(key []byte) ([]byte, error) {
	value, err := s.tree.Get(key)
	return value, s.checked(err)
}

// getNumber returns a key's number, or zero.
func (s *Store) getNumber(key []byte) (uint64, error) {
	value, err := s.get(key)
	return codec.NewReader(value).Uint(), err
}

// each visits the keys of one table, starting at from.
func (s *Store) each(from []byte, visit func(key, value []byte)) error {
	w := s.tree.Walk()
	for w.Seek(from, []byte{from[0] + 1}); w.Valid(); w.Next() {
		visit(w.Key(), w.Value())
	}
	return s.checked(w.Close())
}

// Check reads every table, and so checks every checksum.
func (s *Store) Check() error {
	w := s.tree.Walk()
	for w.Seek([]byte{0}, []byte{0xff}); w.Valid(); w.Next() {
	}
	return s.checked(w.Close())
}

func damaged(what string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w: %w", what, disk.ErrDamaged, err)
}
