package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sort"
	"unique"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A Table is an open file of entries. It is safe for concurrent use.
type Table struct {
	filter          filter
	index           index
	words           unique.Handle[string] // the list of its Vocabulary
	worded          bool                  // it has one
	shapes          shapes
	first           []byte
	files           vfs.FS
	file            vfs.File
	path            string
	size, dataBytes int64
	count           uint64
	stamp           Stamp
	tailChecksum    uint32 // of the summary and the footer
}

// Open reads the summary of the table at path. If the table is missing or
// is not what was written, the error wraps disk.ErrDamaged, as those of reads do.
func Open(files vfs.FS, path string) (*Table, error) {
	var f vfs.File
	err := disk.Insist(files, path, func() (err error) { f, err = files.Open(path); return err })
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	// Linux takes a read beside cached pages for the start of a stream, and may fetch megabytes while other reads and the log's syncs wait.
	if p, can := f.(vfs.Prefetcher); can {
		p.StopReadingAhead()
	}
	t := &Table{files: files, file: f, path: path}
	if err := t.readSummary(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return t, nil
}

func (t *Table) readSummary() error {
	info, err := t.file.Stat()
	if err != nil {
		return err
	}
	t.size = info.Size()
	footer, err := t.read(nil, extent{t.size - footerBytes, footerBytes})
	if err != nil {
		return err
	}
	if string(footer[8:]) != magic {
		return t.damagedAt(t.size - footerBytes)
	}
	length := int64(binary.BigEndian.Uint32(footer[4:]))
	t.stamp, t.dataBytes = Stamp(binary.BigEndian.Uint32(footer)), t.size-footerBytes-length
	block, err := t.read(nil, extent{t.dataBytes, length})
	if err != nil {
		return err
	}
	t.tailChecksum = crc32.Update(crc32.Checksum(block, castagnoli), castagnoli, footer)
	summary, intact := t.payload(block, t.dataBytes)
	r := codec.NewReader(summary)
	t.first, t.count = bytes.Clone(r.Bytes()), r.Uint()
	index, indexed := parseIndex(r.Bytes(), t.dataBytes)
	t.index, t.filter = index, bytes.Clone(r.Bytes())
	if t.worded = r.More(); t.worded {
		t.words = unique.Make(string(r.Bytes()))
	}
	if r.More() {
		t.shapes = readShapes(r)
	}
	if !intact || !indexed || r.Done() != nil || len(t.filter)%bucketBytes != 0 {
		return t.damagedAt(t.dataBytes)
	}
	return nil
}

// read returns bytes that must be there, in buf if that is large enough.
func (t *Table) read(buf []byte, x extent) ([]byte, error) {
	if x.offset < 0 {
		return nil, t.damagedAt(0)
	}
	buf = slices.Grow(buf[:0], int(x.length))[:x.length]
	n := 0
	switch err := disk.Insist(t.files, t.path, func() (err error) { n, err = t.file.ReadAt(buf, x.offset); return err }); {
	case n == len(buf):
		return buf, nil
	case disk.Unreadable(err):
		return nil, fmt.Errorf("%w: %w", t.damagedAt(x.offset), err)
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	}
	return nil, t.damagedAt(x.offset)
}

// ReadAhead begins to read some bytes from the disk, where the system allows that. Nothing else is read ahead.
func (t *Table) ReadAhead(offset, length int64) {
	if p, can := t.file.(vfs.Prefetcher); can {
		p.Prefetch(offset, length)
	}
}

// ReadAheadAt is ReadAhead for the block that would have a key.
func (t *Table) ReadAheadAt(key []byte) {
	var e entries
	if t.index.seek(&e, key) {
		x := parseInfo(e.Value).extent
		t.ReadAhead(x.offset, x.length)
	}
}

func (t *Table) damagedAt(offset int64) error {
	return fmt.Errorf("%s at byte %d: %w", t.path, offset, disk.ErrDamaged)
}

// Close releases the file.
func (t *Table) Close() error { return t.file.Close() }

// Size returns the bytes in the file.
func (t *Table) Size() int64 { return t.size }

// Stamp returns what tells this table from others.
func (t *Table) Stamp() Stamp { return t.stamp }

// Count returns the number of entries.
func (t *Table) Count() uint64 { return t.count }

// Bounds returns the first key, and the least that is above the last.
func (t *Table) Bounds() (from, to []byte) { return t.first, t.index.end }

// Filtered reports whether the table has a filter.
func (t *Table) Filtered() bool { return len(t.filter) > 0 }

// MayHold is false only if the table has no key with that hash.
func (t *Table) MayHold(h *Hash) bool { return t.filter.mayHold(h) }

// Prefetch begins to bring what MayHold needs into the processor's cache.
func (t *Table) Prefetch(h *Hash) {
	if t.Filtered() {
		prefetch.Of(t.filter.bucket(h))
	}
}

// BytesBefore returns about how much of the file holds keys below key.
func (t *Table) BytesBefore(key []byte) int64 {
	var e entries
	if !t.index.seek(&e, key) {
		return t.size
	}
	return parseInfo(e.Value).span().offset
}

// Landmarks yields keys that are some blocks apart, in order. Each lasts until the next. It reads no block.
func (t *Table) Landmarks(yield func(key []byte) bool) {
	var e entries
	for _, start := range t.index.starts {
		if e.start(t.index.encoded[start:]); e.next() && !yield(e.Key) {
			return
		}
	}
}

// KeyBelow returns the start of the block that is so many before key's own, or nil if the table begins no sooner. It reads no block.
func (t *Table) KeyBelow(key []byte, blocks int) []byte {
	var e entries
	// endOf returns the key that is above a block, or nil if there is no such block.
	endOf := func(block int) []byte {
		e.start(t.index.encoded[t.index.starts[block/stride]:])
		for range block%stride + 1 {
			if !e.next() {
				return nil
			}
		}
		return e.Key
	}
	own := sort.Search(len(t.index.starts)*stride, func(block int) bool {
		end := endOf(block)
		return end == nil || bytes.Compare(end, key) >= 0
	})
	if own <= blocks {
		return nil
	}
	return endOf(own - blocks - 1)
}

// LeastAge returns the least age of the blocks that may have a key from one key up to another. It reads no block.
func (t *Table) LeastAge(from, to []byte) uint64 {
	var e entries
	least := ^uint64(0)
	for more := t.index.seek(&e, from); more; more = bytes.Compare(e.Key, to) < 0 && e.next() {
		least = min(least, parseInfo(e.Value).age)
	}
	return least
}

// BytesYounger returns the bytes in the blocks of less than that age. It reads no block.
func (t *Table) BytesYounger(age uint64) (n int64) {
	var e entries
	for e.start(t.index.encoded); e.next(); {
		if parseInfo(e.Value).age < age {
			n += parseInfo(e.Value).span().length
		}
	}
	return n
}
