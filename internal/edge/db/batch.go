package db

import (
	"fmt"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// A Batch is changes to the tree that are made, and survive a crash, all together or not at all.
type Batch struct {
	// Changed has the records that a watch should show again. Reset says that any other may have changed too.
	Changed []string
	Reset   bool

	entries []sstable.Entry
	// unchanged says that the tree has the entries already, so they are only logged.
	unchanged bool
}

// Put gives a key a value, which must not be empty.
func (b *Batch) Put(key, value []byte) {
	b.entries = append(b.entries, sstable.Entry{Key: key, Value: value, Whole: true})
}

// Delete removes a key.
func (b *Batch) Delete(key []byte) { b.Put(key, nil) }

// Merge adds an operand for the tree's merge operator.
func (b *Batch) Merge(key, operand []byte) {
	b.entries = append(b.entries, sstable.Entry{Key: key, Value: operand})
}

// Len counts the keys that the batch writes.
func (b *Batch) Len() int { return len(b.entries) }

func (b *Batch) encode() []byte {
	size := 16
	for _, e := range b.entries {
		size += 2*len(e.Key) + len(e.Value) + 8
	}
	out := codec.AppendBool(make([]byte, 0, size), b.Reset)
	out = codec.AppendList(out, b.Changed, func(key string, out []byte) []byte { return codec.AppendBytes(out, key) })
	return codec.AppendList(out, b.entries, func(e sstable.Entry, out []byte) []byte {
		return codec.AppendBool(codec.AppendBytes(codec.AppendBytes(out, e.Key), e.Value), e.Whole)
	})
}

// parseBatch reads what encode wrote. The entries alias data.
func parseBatch(data []byte) (*Batch, error) {
	r := codec.NewReader(data)
	b := &Batch{Reset: r.Bool(), Changed: codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })}
	b.entries = codec.ReadList(r, 3, func(r *codec.Reader) sstable.Entry {
		return sstable.Entry{Key: r.Bytes(), Value: r.Bytes(), Whole: r.Bool()}
	})
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("an entry of the log: %w: %w", disk.ErrDamaged, err)
	}
	return b, nil
}
