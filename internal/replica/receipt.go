package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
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
	written     []causal.Context // one for each op, which starts with its edit
	note        []byte           // all of that, encoded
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
		results[i] = Result{Dot: w[0].Dot, Context: w}
	}
	return results
}

func (c *receipt) encode() []byte {
	b := codec.AppendBytes(codec.AppendBytes(make([]byte, 0, 128), c.id), c.fingerprint)
	return codec.AppendList(b, c.written, causal.Context.Append)
}

func parseReceipt(data []byte) (*receipt, error) {
	r := codec.NewReader(data)
	c := &receipt{id: r.Bytes(), fingerprint: r.Bytes(), note: data}
	if len(c.id) != 0 && len(c.id) != receiptIDBytes {
		r.Fail()
	}
	c.written = codec.ReadList(r, 1, causal.ReadContext)
	if slices.ContainsFunc(c.written, func(w causal.Context) bool { return len(w) == 0 }) {
		r.Fail()
	}
	return c, r.Done()
}

// keys returns what c is looked for by. An ID has a slot, as a record's key does.
func (c *receipt) keys() []string {
	if len(c.id) == 0 {
		return nil
	}
	return []string{string(c.id)}
}

// first returns the receipt of the write that c's is a retry of, if any, given what was found for its keys.
func (c *receipt) first(found []*receipt) (*receipt, error) {
	if len(found) == 0 || found[0] == nil {
		return nil, nil
	}
	if !bytes.Equal(found[0].fingerprint, c.fingerprint) {
		return nil, ErrIdempotencyMismatch
	}
	return found[0], nil
}

// readReceipt returns the receipt with that ID, or nil.
func (r *Replica) readReceipt(key string) (*receipt, error) {
	id, index := []byte(key), r.receipts.Load()
	for age, filter := range index.filters {
		if !filter.mayHold(id) {
			continue
		}
		if data, err := r.store.Receipt(index.era-uint64(age), id); err != nil {
			return nil, err
		} else if data != nil {
			return parseReceipt(data)
		}
	}
	return nil, nil
}

// A receiptIndex is a filter for each live era, so that a write that is not a
// retry, which is nearly all of them, need not look in the store.
type receiptIndex struct {
	era     uint64
	filters [2]receiptFilter // of that era, and of the one before
}

func (r *Replica) loadReceipts() error {
	index := &receiptIndex{r.store.ReceiptEra(), [2]receiptFilter{r.newReceiptFilter(), r.newReceiptFilter()}}
	r.receipts.Store(index)
	return r.store.EachReceipt(func(era uint64, id []byte) { index.filters[min(index.era-era, 1)].add(id) })
}

func (r *Replica) beginEra() {
	last := r.receipts.Load()
	next := &receiptIndex{last.era + 1, [2]receiptFilter{r.newReceiptFilter(), last.filters[0]}}
	if r.takeTurn(r.ctx) != nil {
		return
	}
	defer r.endTurn()
	r.store.BeginReceiptEra(next.era)
	r.receipts.Store(next)
}

// A receiptFilter is a Bloom filter that keeps all of an ID's bits in one word,
// so that it can be asked without the turn, for one cache miss.
type receiptFilter []atomic.Uint64

// With receiptFilterShare of 1 GiB, an era of 12,500 writes a second makes a filter
// wrong once in 300 times. See journal/receipts.md.
const receiptFilterShare, receiptFilterBits = 64, 6

func (r *Replica) newReceiptFilter() receiptFilter {
	return make(receiptFilter, r.opts.Memory/receiptFilterShare/8)
}

// place needs no hash, since an ID is one.
func (f receiptFilter) place(id []byte) (word *atomic.Uint64, bits uint64) {
	for _, b := range id[8:][:receiptFilterBits] {
		bits |= 1 << (b % 64)
	}
	return &f[binary.BigEndian.Uint64(id)%uint64(len(f))], bits
}

func (f receiptFilter) add(id []byte) {
	word, bits := f.place(id)
	word.Or(bits)
}

func (f receiptFilter) mayHold(id []byte) bool {
	word, bits := f.place(id)
	return word.Load()&bits == bits
}
