package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Progress says how far a store has come. Each part only rises.
type Progress struct {
	Position  uint64 // in the edit log
	Clock     causal.Clock
	Watermark causal.Clock
}

func newProgress() Progress { return Progress{Clock: causal.Clock{}, Watermark: causal.Clock{}} }

func appendProgress(b []byte, position uint64, clock, watermark []causal.Dot) []byte {
	b = codec.AppendList(codec.AppendUint(b, position), clock, causal.Dot.Append)
	return codec.AppendList(b, watermark, causal.Dot.Append)
}

func (p *Progress) append(b []byte) []byte {
	return appendProgress(b, p.Position, p.Clock.Entries(), p.Watermark.Entries())
}

func (p *Progress) join(encoded []byte) error {
	r := codec.NewReader(encoded)
	p.Position = max(p.Position, r.Uint())
	for _, clock := range []causal.Clock{p.Clock, p.Watermark} {
		for range r.Count(1) {
			clock.Raise(causal.ReadDot(r))
		}
	}
	return damaged("clock", r.Done())
}

// Progress returns how far the store has come.
func (s *Store) Progress() (Progress, error) {
	p := newProgress()
	value, err := s.get([]byte{tableProgress})
	if value == nil {
		return p, err
	}
	return p, s.checked(p.join(value))
}

// Stored returns the log position up to which the store would survive a crash.
func (s *Store) Stored() (position uint64, err error) {
	flushes := s.flushes.Load()
	if known := s.stored.Load(); known != nil && known.flushes == flushes {
		return known.position, nil
	}
	durable := wholeTable(tableProgress)
	durable.OnlyReadGuaranteedDurable = true
	err = s.each(durable, func(_, value []byte) bool {
		position = codec.NewReader(value).Uint()
		return false
	})
	if err == nil {
		s.stored.Store(&storedAt{flushes, position})
	}
	return position, err
}

// Pending returns the key of each pending removal.
func (s *Store) Pending() (map[causal.Dot]string, error) {
	pending := map[causal.Dot]string{}
	return pending, s.each(wholeTable(tablePending), func(key, value []byte) bool {
		pending[parseDotKey(key)] = string(value)
		return true
	})
}

// BeginRun durably notes that the previous run ended at position, and that
// origin's begins.
func (s *Store) BeginRun(ctx context.Context, origin causal.Origin, position uint64) error {
	previous, err := s.getNumber([]byte{tableOrigin})
	if err != nil {
		return err
	}
	b := s.NewBatch()
	if previous != 0 {
		b.set(numberKey(tableRuns, previous), codec.AppendUint(nil, position))
	}
	b.set([]byte{tableOrigin}, codec.AppendUint(nil, origin))
	if err := b.Commit(position); err != nil {
		return err
	}
	return s.Flush(ctx)
}

// RunEnd returns the position at which an earlier run ended, if this disk has
// been through that run.
func (s *Store) RunEnd(origin causal.Origin) (position uint64, found bool, err error) {
	value, err := s.get(numberKey(tableRuns, uint64(origin)))
	return codec.NewReader(value).Uint(), value != nil, err
}

// ReceiptEra returns the era into which receipts are being written.
func (s *Store) ReceiptEra() (uint64, error) { return s.getNumber([]byte{tableEra}) }

// BeginReceiptEra starts an era, and forgets those before the previous one.
func (s *Store) BeginReceiptEra(era uint64) error {
	expired := &pebble.IterOptions{LowerBound: []byte{tableReceipts}, UpperBound: numberKey(tableReceipts, era-1)}
	b := s.NewBatch()
	b.set([]byte{tableEra}, codec.AppendUint(nil, era))
	err := s.each(expired, func(_, _ []byte) bool {
		_ = b.batch.DeleteRange(expired.LowerBound, expired.UpperBound, nil)
		return false
	})
	if err != nil {
		return err
	}
	return b.Commit(0)
}

func receiptKey(era uint64, id []byte) []byte { return append(numberKey(tableReceipts, era), id...) }

// Receipt returns what was saved under id in that era or the one before, or nil.
func (s *Store) Receipt(era uint64, id []byte) ([]byte, error) {
	receipt, err := s.get(receiptKey(era, id))
	if receipt != nil || err != nil || era == 0 {
		return receipt, err
	}
	return s.get(receiptKey(era-1, id))
}

// EachReceipt calls visit with the era and the ID of every receipt.
func (s *Store) EachReceipt(visit func(era uint64, id []byte)) error {
	return s.each(wholeTable(tableReceipts), func(key, _ []byte) bool {
		visit(codec.NewReader(key[1:]).Fixed(), key[1+8:])
		return true
	})
}
