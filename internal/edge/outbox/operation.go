package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
)

// An Operation is one acknowledged request, as the outbox holds it.
type Operation struct {
	wire.Op
	Label    causal.Dot
	Position uint64 // of its batch in the log, which orders the operations of different streams
	Time     int64  // Unix milliseconds
	// Follows and Hash are its stream's hash before it and after it.
	Follows, Hash uint64
	// Values counts those that are stored, so that a lost one cannot pass for an empty one.
	// It is -1 if release 2.0 stored them.
	Values int
}

// ErrLost says that the outbox lacks all or part of an operation that it should have.
var ErrLost = errors.New("every copy of it is damaged")

// A Source reads the stored operations. The rules never write through it.
type Source interface {
	// Head returns an operation without its values. After an error the result has only its label.
	Head(label causal.Dot) (Operation, error)
	// Value returns what an operation writes to a key, or nil.
	Value(label causal.Dot, key string) ([]byte, error)
	// IsAside reports whether there is a copy of an operation among those that are set aside.
	IsAside(label causal.Dot) (bool, error)
}

// Byline returns that of the operation's versions.
func (op Operation) Byline(edge string) causal.Byline {
	return causal.Byline{Name: op.Author, Edge: edge, Label: op.Label}
}

// Chained returns the stream's hash after the operation. It is never zero.
func (op Operation) Chained(idempotencyKey string) uint64 {
	b := codec.AppendBytes(codec.AppendInt(codec.AppendFixed(nil, op.Follows), op.Time), idempotencyKey)
	return xxhash.Sum64(op.Append(b)) | 1
}

// EncodeHead returns the stored form of an operation that has its values. It leaves those out: each is stored
// under a key of its own, so that a read of one key need not load a whole batch.
func (op Operation) EncodeHead() []byte {
	op.Writes, op.Values = slices.Clone(op.Writes), 0
	for i, w := range op.Writes {
		if op.Writes[i].Value = nil; len(w.Value) > 0 {
			op.Values++
		}
	}
	head := codec.AppendInt(codec.AppendUint(nil, op.Position), op.Time)
	return codec.AppendUint(op.Append(codec.AppendFixed(codec.AppendFixed(head, op.Follows), op.Hash)), op.Values)
}

// ParseHead reads what EncodeHead wrote. No data is a lost operation.
func ParseHead(label causal.Dot, data []byte) (_ Operation, err error) {
	if data == nil {
		return Operation{Label: label}, ErrLost
	}
	r := codec.NewReader(data)
	op := Operation{Label: label, Position: r.Uint(), Time: r.Int(), Follows: r.Fixed(), Hash: r.Fixed(), Values: -1}
	if op.Op, err = wire.ReadOp(r); r.More() {
		op.Values = int(r.Uint())
	}
	if err = cmp.Or(err, r.Done()); err != nil {
		return Operation{Label: label}, err
	}
	return op, nil
}

// LoadValues completes a head, in place.
func (op Operation) LoadValues(from Source) (err error) {
	for i, w := range op.Writes {
		if op.Writes[i].Value, err = from.Value(op.Label, w.Key); err != nil {
			return fmt.Errorf("read operation %s: %w", op.Label, err)
		} else if op.Writes[i].Value != nil {
			op.Values--
		}
	}
	if op.Values > 0 {
		return fmt.Errorf("read a value of operation %s: %w", op.Label, ErrLost)
	}
	return nil
}

// Read returns an operation with its values.
func Read(from Source, label causal.Dot) (Operation, error) {
	op, err := from.Head(label)
	return op, errors.Join(err, op.LoadValues(from))
}

// IsAside reports whether an operation has been set aside.
func (d Doubts) IsAside(from Source, label causal.Dot) (bool, error) {
	if !d.SetAside.Covers(label) {
		return false, nil
	}
	return from.IsAside(label)
}

// ReadToSend is Read, but an operation that was set aside has no writes, even for a restored home that does not
// doubt it.
func (d Doubts) ReadToSend(from Source, label causal.Dot) (Operation, error) {
	op, err := Read(from, label)
	aside, asideErr := d.IsAside(from, label)
	if aside {
		op.Writes = nil
	}
	return op, errors.Join(err, asideErr)
}

// InOrder yields the streams' operations with their values, in the order in which they were written.
// It goes on after one that it cannot read.
func (all Streams) InOrder(from Source) iter.Seq2[Operation, error] {
	latestFirst := func(a, b Operation) int { return cmp.Compare(b.Position, a.Position) }
	return func(yield func(Operation, error) bool) {
		var heads []Operation // each stream's next
		advance := func(label causal.Dot) bool {
			for label.Counter++; all.Holds(label); label.Counter++ {
				op, err := from.Head(label)
				if err == nil {
					i, _ := slices.BinarySearchFunc(heads, op, latestFirst)
					heads = slices.Insert(heads, i, op)
					break
				} else if !yield(op, err) {
					return false
				}
			}
			return true
		}
		for _, id := range all.IDs() {
			if !advance(causal.Dot{Origin: id, Counter: all[id].Released}) {
				return
			}
		}
		for len(heads) > 0 {
			op := heads[len(heads)-1]
			if heads = heads[:len(heads)-1]; !yield(op, op.LoadValues(from)) || !advance(op.Label) {
				return
			}
		}
	}
}

// Bytes returns about what the streams' readable operations add to the outbox.
func (all Streams) Bytes(from Source) (bytes int64) {
	for op, err := range all.InOrder(from) {
		if err == nil {
			bytes += op.Bytes()
		}
	}
	return bytes
}

// Bytes returns about what an operation adds to the outbox, once it has its values.
func (op Operation) Bytes() int64 {
	const headBytes = 128 // with its receipt
	return int64(headBytes + bytesOf(op.Op))
}

func bytesOf(ops ...wire.Op) (bytes int) {
	for _, op := range ops {
		for _, w := range op.Writes {
			bytes += WriteBytes(w)
		}
	}
	return bytes
}

// WriteBytes returns no less than a write takes in a push, which spells out the path of each count.
func WriteBytes(w wire.Write) int {
	const countBytes = 48
	names := 1 + len(w.Replaces) + 2*len(w.Ancestry.Known) + 2*len(w.Ancestry.Hearsay)
	bytes := len(w.Key) + len(w.Value) + causal.AwaitedBytes*names
	for _, c := range w.Offsets {
		bytes += countBytes + len(c.Path)
	}
	for _, thin := range w.Thins {
		bytes += causal.AwaitedBytes + len(thin.Cut)
	}
	for _, c := range w.Cited {
		bytes += causal.AwaitedBytes + len(c.Proof)
	}
	return bytes
}
