package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// receiptLife is the least time for which a retry gets the first answer.
// Receipts are kept by era, and an era is counted in running time, so neither a
// restart nor a jump of the wall clock cuts that short.
const receiptLife = 10 * time.Minute

const receiptIDBytes = 16

// A receipt is the answer to a local write. It is in the write's own log entry,
// so the two are durable together.
type receipt struct {
	id          []byte // a hash of the idempotency key, if there was one
	fingerprint []byte
	written     causal.Context // one for each op
	note        []byte         // all of that, encoded
}

func newReceipt(req Request) *receipt {
	if req.IdempotencyKey == "" {
		return &receipt{}
	}
	both := sha256.Sum256([]byte(req.IdempotencyKey))
	copy(both[receiptIDBytes:], req.Fingerprint[:])
	return &receipt{id: both[:receiptIDBytes], fingerprint: both[receiptIDBytes:]}
}

func (c *receipt) results() []Result {
	results := make([]Result, len(c.written))
	for i, w := range c.written {
		results[i] = Result{Dot: w.Dot, Context: c.written[i : i+1 : i+1]}
	}
	return results
}

func (c *receipt) encode() []byte {
	written := c.written.Append(make([]byte, 0, 256))
	b := make([]byte, 0, len(c.id)+len(c.fingerprint)+len(written)+3)
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, c.id), c.fingerprint), written)
}

func parseReceipt(data []byte) (*receipt, error) {
	r := codec.NewReader(data)
	c := &receipt{id: r.Bytes(), fingerprint: r.Bytes(), note: data}
	if len(c.id) != 0 && len(c.id) != receiptIDBytes {
		r.Fail()
	}
	written, err := causal.ParseContext(r.Bytes())
	if c.written = written; err != nil {
		return nil, err
	}
	return c, r.Done()
}

// earlierReceipt returns the receipt of the write that c's is a retry of, if any.
func (r *Replica) earlierReceipt(c *receipt) (*receipt, error) {
	if len(c.id) == 0 || !r.receipts.mayHold(c.id) {
		return nil, nil
	}
	data, err := r.store.Receipt(r.receipts.era, c.id)
	if err != nil {
		return nil, r.explain(err)
	} else if data == nil {
		return nil, nil
	}
	first, err := parseReceipt(data)
	if err != nil {
		return nil, r.explain(err)
	}
	if !bytes.Equal(first.fingerprint, c.fingerprint) {
		return nil, ErrIdempotencyMismatch
	}
	return first, nil
}

func (r *Replica) beginEra() {
	if r.takeTurn(r.ctx) != nil {
		return
	}
	defer r.endTurn()
	r.receipts.era++
	clear(r.receipts.filters[r.receipts.era%2])
	r.store.BeginReceiptEra(r.receipts.era)
}

// A receiptIndex is a Bloom filter for each live era, so that a write that is
// not a retry, which is nearly all of them, need not look in the store.
type receiptIndex struct {
	era     uint64
	filters [2][]byte
}

func (r *Replica) loadReceipts() error {
	for i := range r.receipts.filters {
		r.receipts.filters[i] = make([]byte, r.opts.Memory/256)
	}
	r.receipts.era = r.store.ReceiptEra()
	return r.store.EachReceipt(r.receipts.add)
}

// bits returns the places of an ID, which is a hash already, in a filter.
func (x *receiptIndex) bits(id []byte) [2]uint64 {
	size := 8 * uint64(len(x.filters[0]))
	return [2]uint64{binary.BigEndian.Uint64(id) % size, binary.BigEndian.Uint64(id[8:]) % size}
}

func (x *receiptIndex) add(era uint64, id []byte) {
	for _, bit := range x.bits(id) {
		x.filters[era%2][bit/8] |= 1 << (bit % 8)
	}
}

func (x *receiptIndex) mayHold(id []byte) bool {
	bits := x.bits(id)
	for _, filter := range x.filters {
		if filter[bits[0]/8]&(1<<(bits[0]%8)) != 0 && filter[bits[1]/8]&(1<<(bits[1]%8)) != 0 {
			return true
		}
	}
	return false
}
