package kv

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
)

const idempotencyIDBytes = 16

// A record can be many MiB, and the smallest request can name it. So they are read in turns,
// and one of over smallRecordBytes keeps its turn for as long as it waits for the write lock.
const smallRecordBytes = 64 << 10

// errRecordLost answers a key that is not known while some may have been forgotten.
var errRecordLost = fmt.Errorf("%w: the record of an earlier attempt may have been lost", engine.ErrOutcomeUnknown)

// ErrOtherSender answers the ops of a write that was made, under its key, from another sender. They may be a retry
// with a new token, or another program's write, so the answer may say neither that they were made nor that they were not.
var ErrOtherSender = fmt.Errorf("%w, or for this one with another token: if that was yours, the write has been made, and if not, choose another key", ErrIdempotencyMismatch)

// An idempotencyRecord keeps the answer to a local write, for a retry. It is in the write's own log entry,
// so the two are durable together.
type idempotencyRecord struct {
	id          []byte      // a hash of the idempotency key, if there was one
	fingerprint []byte      // of the ops alone
	sender      string      // the rest of the StoredFingerprint, unless an earlier release made the write
	head        causal.Head // of the write's batch
	answers     []answer    // one for each op
	note        []byte      // all of that, encoded
}

func newIdempotencyRecord(req Request) *idempotencyRecord {
	if req.IdempotencyKey == "" {
		return &idempotencyRecord{}
	}
	both := sha256.Sum256([]byte(req.IdempotencyKey))
	copy(both[idempotencyIDBytes:], req.Fingerprint[:])
	return &idempotencyRecord{id: both[:idempotencyIDBytes], fingerprint: both[idempotencyIDBytes:], sender: string(req.StoredFingerprint()[opsPrintBytes:])}
}

// opsPrintBytes is how much of a stored fingerprint depends on the ops alone. The rest depends on their sender too.
const opsPrintBytes = 8

// StoredFingerprint returns what a request's idempotency record keeps of it. Its sender is its author, or its token if that has no name.
func (req *Request) StoredFingerprint() []byte {
	sum := sha256.Sum256(append(req.Fingerprint[:], cmp.Or(req.Author, req.TokenID)...))
	copy(sum[:], req.Fingerprint[:opsPrintBytes])
	return sum[:len(req.Fingerprint)]
}

// CheckRepeats returns nil if req is the request whose record has that fingerprint. Those that release 2.0 stored have no sender.
func (req *Request) CheckRepeats(stored []byte) error {
	switch {
	case bytes.Equal(stored, req.StoredFingerprint()), bytes.Equal(stored, req.Fingerprint[:]):
		return nil
	case bytes.HasPrefix(stored, req.Fingerprint[:opsPrintBytes]):
		return ErrOtherSender
	}
	return ErrIdempotencyMismatch
}

// senderTag begins the sender, which is stored in the part of the first answer's context that release 2.0 ignores. A member may go
// back to that release, which refuses any other addition to the record. It would pass the tag on to other writes' answers, so that has some of the ID.
func (c *idempotencyRecord) senderTag() string { return "\x7d" + string(c.id[:3]) }

// storedFingerprint returns the StoredFingerprint of its request, or what an earlier release kept.
func (c *idempotencyRecord) storedFingerprint() []byte {
	if c.sender == "" || isEarlier(c.fingerprint) {
		return c.fingerprint
	}
	return append(c.fingerprint[:opsPrintBytes:opsPrintBytes], c.sender...)
}

// An answer is an op's Result, less what a retry brings again and what the batch's head says.
type answer struct {
	causal.Answer
	siblings int
}

// resultsFor returns the results of the write, or of a retry of it.
func (c *idempotencyRecord) resultsFor(ops []Op) []Result {
	results := make([]Result, len(c.answers))
	for i, a := range c.answers {
		dot := causal.Dot{Origin: c.head.Origin, Counter: c.head.Counter - uint64(len(c.answers)-1-i)}
		results[i] = Result{Dot: dot, Context: document.Bounded(a.To(ops[i].Context)), Siblings: a.siblings}
		results[i].Context.Mark, results[i].Context.Began = c.head, c.answers[0].Began
		results[i].Context.Sealed = ops[i].sealing != nil
	}
	return results
}

// encode leaves out the answers of a write that has no key, and so can have no retry.
func (c *idempotencyRecord) encode() []byte {
	b := codec.AppendBytes(make([]byte, 0, 128), c.id)
	if len(c.id) == 0 {
		return b
	}
	b = c.head.Append(codec.AppendBytes(b, c.fingerprint))
	sender := c.sender
	return codec.AppendList(b, c.answers, func(a answer, b []byte) []byte {
		if sender != "" {
			a.Ancestry, sender = c.senderTag()+sender, ""
		}
		return codec.AppendUint(a.Append(b), a.siblings)
	})
}

func parseIdempotencyRecord(data []byte) (*idempotencyRecord, error) {
	r := codec.NewReader(data)
	c := &idempotencyRecord{id: r.Bytes(), note: data}
	if len(c.id) == 0 {
		return c, r.Done()
	} else if len(c.id) != idempotencyIDBytes {
		r.Fail()
	}
	c.fingerprint, c.head = r.Bytes(), causal.ReadHead(r)
	c.answers = codec.ReadList(r, 2, func(r *codec.Reader) answer { return answer{causal.ReadAnswer(r), int(r.Uint())} })
	if err := r.Done(); err != nil || len(c.answers) == 0 {
		return c, err
	} else if sender, found := strings.CutPrefix(c.answers[0].Ancestry, c.senderTag()); found {
		c.sender, c.answers[0].Ancestry = sender, ""
	}
	return c, nil
}

// first returns the idempotency record of the write that req is a retry of, if any, given what lookForRetry found.
func (req *Request) first(found []*idempotencyRecord) (*idempotencyRecord, error) {
	if len(found) == 0 || found[0] == nil {
		return nil, nil
	}
	switch stored := found[0].storedFingerprint(); {
	case len(found[0].answers) != len(req.Ops):
		return nil, ErrIdempotencyMismatch
	case !isEarlier(stored):
		if err := req.CheckRepeats(stored); err != nil {
			return nil, err
		}
	case !req.repeatsEarlier(stored):
		return nil, errEarlierRequest
	}
	return found[0], nil
}

// lookForRetry reads ahead the record, if any, of the write that c's is a retry of. done must be called unless it fails.
func (db *DB) lookForRetry(ctx context.Context, c *idempotencyRecord) (earlier lookahead[*idempotencyRecord], done func(), err error) {
	if len(c.id) == 0 {
		return earlier, func() {}, nil
	}
	if err := db.retryLookups.Acquire(ctx, 1); err != nil {
		return earlier, nil, err
	}
	earlier, err = lookAhead(db.eng, new(budget.Pace), []string{string(c.id)}, db.readIdempotencyRecord) // an ID has a slot, as a key does
	if found := earlier.records[0]; err == nil && found != nil && len(found.note) > smallRecordBytes {
		return earlier, func() { db.retryLookups.Release(1) }, nil
	}
	db.retryLookups.Release(1)
	return earlier, func() {}, err
}

// readIdempotencyRecord returns the idempotency record with that ID, or nil.
func (db *DB) readIdempotencyRecord(id string) (*idempotencyRecord, error) {
	note, err := db.eng.IdempotencyRecord(id)
	if note == nil || err != nil {
		return nil, err
	}
	return parseIdempotencyRecord(note)
}

// An EarlierAnswer is what release 1.x answered to one op of a write.
type EarlierAnswer struct {
	Context  causal.Context
	Siblings int
}

// EarlierRecord returns the idempotency record of a write whose last edit is at head, for a retry under the key with that ID.
func EarlierRecord(id, fingerprint []byte, head causal.Head, answers []EarlierAnswer) []byte {
	record := idempotencyRecord{id: id, fingerprint: append([]byte(earlierTag), fingerprint...), head: head}
	for _, a := range answers {
		record.answers = append(record.answers, answer{causal.Answer{Context: a.Context, Whole: true}, a.Siblings})
	}
	return record.encode()
}
