package sstable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	writeBytes = 128 << 10
	// Starting to sync as a table grows keeps the log's syncs from queueing behind it.
	syncBytes = 512 << 10
)

// A Style is how a table is written.
type Style struct {
	// BlockBytes is about what finding a key must read and check.
	BlockBytes int
	// Filtered is for a table that will be asked for many keys that it lacks.
	Filtered bool
	// Words, if not nil, is for values that begin with a count, in one byte, and so many words of eight
	// bytes which other values have too. Each then takes a byte or two. Any other value is stored as well.
	Words *Vocabulary
}

// A Writer makes a table. It remembers its first error, and Close returns it.
type Writer struct {
	file  vfs.File
	style Style
	stamp Stamp
	err   error

	*buffers             // until it is closed
	age           uint64 // the least in the block being filled
	long          int64  // bytes in its long value
	page          []byte // the part of that not yet sealed
	size          int64  // of the blocks made so far
	first, last   []byte
	indexed       []byte // the index's last key
	blocks, count int
}

// buffers pass from one Writer to the next, since a flush writes dozens of tables.
type buffers struct {
	plain          []byte // the block being filled
	coded, decoded []byte // the value in hand
	unwritten      []byte
	index          []byte
	sums           []uint64 // of the keys, for the filter
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func (w *Writer) releaseBuffers() {
	if b := w.buffers; b != nil {
		*b = buffers{b.plain[:0], b.coded, b.decoded, b.unwritten[:0], b.index[:0], b.sums[:0]}
		w.buffers, w.err = nil, cmp.Or(w.err, fs.ErrClosed)
		spareBuffers.Put(b)
	}
}

// Create starts a table at path.
func Create(files vfs.FS, path string, style Style) (*Writer, error) {
	f, err := files.Create(path)
	if err != nil {
		return nil, err
	}
	if style.Words != nil {
		style.Words.beginTable()
	}
	stamp := 1 + rand.N[Stamp](math.MaxUint32)
	return &Writer{file: vfs.WriteBehind(f, syncBytes), style: style, stamp: stamp, buffers: spareBuffers.Get().(*buffers)}, nil
}

// Add appends an entry. Keys must come in increasing order, and none is empty.
func (w *Writer) Add(e Entry) error { return w.add(e, false) }

// AddCoded is Add for a value that a sealed vocabulary has coded. If that is the table's own, it is only copied.
func (w *Writer) AddCoded(e Entry, by *Vocabulary) error {
	if w.style.Words != by && w.err == nil {
		w.decoded = by.AppendDecoded(w.decoded[:0], e.Value)
		e.Value = w.decoded
	}
	return w.add(e, w.style.Words == by)
}

func (w *Writer) add(e Entry, coded bool) error {
	if w.err != nil {
		return w.err
	} else if e.Long {
		_ = w.writeLong(e.Key, e.Value) // the error is remembered
		w.endPage()
		e.Value = nil
	} else {
		if w.style.Words != nil && len(e.Value) > 0 && !coded {
			w.coded = w.style.Words.AppendCoded(w.coded[:0], e.Value)
			e.Value = w.coded
		}
		w.begin(e.Key, len(w.plain)+len(e.Value)/2 >= w.style.BlockBytes)
	}
	if w.err != nil {
		return w.err
	}
	previous := w.last
	if len(w.plain) == 0 {
		previous = nil
	}
	if w.count++; w.count == 1 {
		w.first = bytes.Clone(e.Key)
	}
	if len(w.plain) == 0 || e.Age < w.age {
		w.age = e.Age
	}
	w.plain = appendEntry(w.plain, previous, &e)
	w.last = append(w.last[:0], e.Key...)
	if w.style.Filtered {
		w.sums = append(w.sums, xxhash.Sum64(e.Key))
	}
	return w.err
}

// begin checks the next key, and ends the block before it if that is asked or has a long value.
func (w *Writer) begin(key []byte, newBlock bool) {
	if bytes.Compare(key, w.last) <= 0 {
		w.err = cmp.Or(w.err, fmt.Errorf("add %q to a table after %q", key, w.last))
	} else if len(w.plain) > 0 && (newBlock || w.long > 0) {
		w.endBlock(key[:sharedBytes(w.last, key)+1])
	}
}

// endBlock needs a key that is above all of the block's.
func (w *Writer) endBlock(above []byte) {
	var encoded [4 * binary.MaxVarintLen64]byte
	block := w.seal(append(w.unwritten, w.plain...)).append(encoded[:0])
	if w.age > 0 || w.long > 0 {
		block = codec.AppendUint(block, w.age)
	}
	if w.long > 0 {
		block, w.long = codec.AppendUint(block, w.long), 0
	}
	if w.blocks%stride == 0 {
		w.indexed = w.indexed[:0]
	}
	w.index = appendEntry(w.index, w.indexed, &Entry{Key: above, Value: block})
	w.plain, w.indexed, w.blocks = w.plain[:0], append(w.indexed[:0], above...), w.blocks+1
	if len(w.unwritten) >= writeBytes {
		w.write()
	}
}

// seal adds a checksum to b, which is w.unwritten and then a block's payload.
func (w *Writer) seal(b []byte) extent {
	before := len(w.unwritten)
	w.unwritten = binary.BigEndian.AppendUint32(b, w.stamp.checksum(b[before:], w.size))
	block := extent{w.size, int64(len(w.unwritten) - before)}
	w.size += block.length
	return block
}

func (w *Writer) write() {
	if w.err == nil {
		_, w.err = w.file.Write(w.unwritten)
	}
	w.unwritten = w.unwritten[:0]
}

// Size returns about how large the table is so far.
func (w *Writer) Size() int64 { return w.size }

// Close finishes and syncs the table, but not its folder.
func (w *Writer) Close() error {
	if w.buffers == nil {
		return w.err
	}
	defer w.releaseBuffers()
	if w.count > 0 {
		w.endBlock(append(w.last, 0))
	}
	summary := codec.AppendUint(codec.AppendBytes(w.unwritten, w.first), w.count)
	summary = codec.AppendBytes(codec.AppendBytes(summary, w.index), newFilter(w.sums))
	if w.style.Words != nil {
		summary = w.style.Words.appendList(summary)
	}
	length := w.seal(summary).length
	w.unwritten = binary.BigEndian.AppendUint32(w.unwritten, uint32(w.stamp))
	w.unwritten = append(binary.BigEndian.AppendUint32(w.unwritten, uint32(length)), magic...)
	if w.write(); w.err == nil {
		w.err = w.file.SyncData()
	}
	return errors.Join(w.err, w.file.Close())
}

// Abandon releases the file without finishing it.
func (w *Writer) Abandon() {
	w.releaseBuffers()
	_ = w.file.Close()
}
