package sstable

import (
	"bytes"
	"errors"
	"hash/crc32"
	"iter"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A Block is where some of a table's entries are, and the keys that they lie among.
type Block struct {
	Offset, Length int64
	From, To       []byte
	// Owner is Offset, or for a page of a long value the offset of the block that has its entry.
	Owner int64
}

// A BlockError says that one block cannot be read. The rest of its table still can.
type BlockError struct {
	Block
	Err error
}

func (e *BlockError) Error() string { return e.Err.Error() }
func (e *BlockError) Unwrap() error { return e.Err }

// Blocks yields the blocks and pages in order, from the one at or after an offset. Their keys last for one turn.
func (t *Table) Blocks(offset int64) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		var e entries
		from := bytes.Clone(t.first)
		for e.start(t.index.encoded); e.next(); from = append(from[:0], e.Key...) {
			x, at := parseInfo(e.Value).extent, parseInfo(e.Value).span().offset
			for at += max(0, offset-at+storedPageBytes-1) / storedPageBytes * storedPageBytes; at < x.offset; at += storedPageBytes {
				if !yield(Block{at, min(storedPageBytes, x.offset-at), from, e.Key, x.offset}) {
					return
				}
			}
			if x.offset >= offset && !yield(Block{x.offset, x.length, from, e.Key, x.offset}) {
				return
			}
		}
	}
}

// blame returns err, or a BlockError if that is damage to the block at an offset.
func (t *Table) blame(offset int64, err error) error {
	if !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	for b := range t.Blocks(offset) {
		b.From, b.To = bytes.Clone(b.From), bytes.Clone(b.To)
		return &BlockError{b, err}
	}
	return err
}

// Uncache makes the next read of each block go to the disk, where the system allows that.
func (t *Table) Uncache() { vfs.Uncache(t.file) }

// ReadBlock returns a block as it is stored, once it has been checked. It uses buf if that is large enough.
func (t *Table) ReadBlock(buf []byte, b Block) ([]byte, error) {
	buf, err := t.read(buf, extent{b.Offset, b.Length})
	if _, intact := t.payload(buf, b.Offset); err == nil && !intact {
		err = t.damagedAt(b.Offset)
	}
	return buf, t.blame(b.Owner, err)
}

// ReadTail returns all that follows the blocks, if that is still what Open found there.
func (t *Table) ReadTail(buf []byte) ([]byte, error) {
	buf, err := t.read(buf, extent{t.dataBytes, t.size - t.dataBytes})
	if err == nil && crc32.Checksum(buf, castagnoli) != t.tailChecksum {
		err = t.damagedAt(t.dataBytes)
	}
	return buf, err
}
