package store

import (
	"math"
	"sync/atomic"

	"depotledger.example/depot/internal/codec"
)

// untilEraAfterNext is the end of a doubt that began in the middle of an era. The next era's beginning gives it a number.
const untilEraAfterNext uint64 = math.MaxUint64

// Idempotency is the table of idempotency records, which are kept by era.
type Idempotency struct {
	s         *Store
	era       atomic.Uint64
	doubtEnds atomic.Uint64 // as in tableDoubt
	expiry    atomic.Uint64
	lostAt    atomic.Uint64
}

// LostAt returns the store's position when damage last took records, or zero if none has since it was opened.
func (i *Idempotency) LostAt() uint64 { return i.lostAt.Load() }

// Era returns the era into which idempotency records are being written.
func (i *Idempotency) Era() uint64 { return i.era.Load() }

// Expiry returns the era in which all the records that have been saved since the store was opened will have expired.
func (i *Idempotency) Expiry() uint64 { return i.expiry.Load() }

// BeginEra starts an era, and forgets those before the previous one.
func (i *Idempotency) BeginEra(era uint64) {
	b := i.s.NewBatch()
	b.set([]byte{tableEra}, codec.AppendUint(nil, era))
	if i.doubtEnds.CompareAndSwap(untilEraAfterNext, era+1) {
		b.set([]byte{tableDoubt}, codec.AppendUint(nil, era+1))
	}
	i.era.Store(era)
	b.Commit(0)
}

// load reads the era, and the one with which any doubt ends.
func (i *Idempotency) load() error {
	era, err := i.s.getNumber([]byte{tableEra})
	if i.era.Store(era); err != nil {
		return err
	}
	ends, err := i.s.getNumber([]byte{tableDoubt})
	i.doubtEnds.CompareAndSwap(0, ends)
	return err
}

func idempotencyKey(era uint64, id []byte) []byte {
	return append(numberKey(tableIdempotency, era), id...)
}

// Record returns what was saved under id in that era, or nil.
func (i *Idempotency) Record(era uint64, id []byte) ([]byte, error) {
	return i.s.mirrored.get(idempotencyKey(era, id))
}

// InDoubt reports whether records may have been lost that would not have expired yet.
func (i *Idempotency) InDoubt() bool { return i.doubtEnds.Load() > i.era.Load() }

// Doubt notes, at a start, that earlier records may have been lost. They are in doubt until the next era begins.
func (i *Idempotency) Doubt() {
	if was, ends := i.doubtEnds.Load(), i.era.Load()+1; was < ends && i.doubtEnds.CompareAndSwap(was, ends) {
		b := i.s.NewBatch()
		b.set([]byte{tableDoubt}, codec.AppendUint(nil, ends))
		b.Commit(0)
	}
}

// DoubtIdempotency notes, in the middle of an era, that earlier records may have been lost. It must not race with BeginEra.
func (b *Batch) DoubtIdempotency() {
	if b.store.Idempotency.doubtEnds.Swap(untilEraAfterNext) != untilEraAfterNext {
		b.set([]byte{tableDoubt}, codec.AppendUint(nil, untilEraAfterNext))
	}
}
