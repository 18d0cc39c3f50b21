package table

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/codec"
)

// A file is chunks, and then the length of the last and the magic. Each chunk ends in a checksum that begins from its
// offset. Most are blocks. A page lists the blocks since the page before, and the last chunk has the header and the
// last key, and lists the pages. Only that one stays in memory, so a terabyte of tables takes about 15 MB.
const (
	magic         = "arc1"
	checksumBytes = 4
	trailerBytes  = 4 + len(magic)
	pageBlocksMax = 512

	// A key's rows get a fold after every foldRows, once those take foldShare times as much as the last fold did.
	foldRows, foldShare = 512, 8
	// foldBytesMax leaves a record of many large siblings without folds.
	foldBytesMax = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(chunk []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, chunk)
}

// A chunkRef says where a block or a page is, and what its first row is.
type chunkRef struct {
	first          Position
	offset, length int64
}

func (c chunkRef) append(b []byte) []byte {
	b = c.first.Dot.AppendOptional(codec.AppendUint(codec.AppendBytes(b, c.first.Key), c.first.Time))
	return codec.AppendUint(codec.AppendUint(b, c.offset), c.length)
}

// A Writer makes a table from rows that come in order.
type Writer struct {
	out    io.Writer
	offset int64
	err    error
	header Header
	packer *zstd.Encoder

	block          *blockWriter
	blocks, pages  []chunkRef
	chunk, scratch []byte
	folder         keyFolder
}

// NewWriter begins a table.
func NewWriter(out io.Writer, h Header) *Writer {
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(4*blockBytesMax), zstd.WithLowerEncoderMem(true)) // the options are valid
	return &Writer{out: out, header: h, packer: packer, block: newBlockWriter(h.Runs)}
}

// Add adds the next row, which must not change until a row of another key has been added.
// Unless the table is a base, the row gets a Fold of this table's in place of any that it has.
func (w *Writer) Add(r *Row) error {
	row := *r
	if w.header.Base == nil && w.err == nil {
		row.Fold, w.err = w.folder.add(r)
	}
	if w.block.add(&row); w.block.full() {
		w.endBlock()
	}
	return w.err
}

func (w *Writer) endBlock() {
	w.chunk = w.block.take(w.chunk[:0], w.packer, &w.scratch)
	first := w.block.first
	first.Key = string([]byte(first.Key)) // or it would keep its whole source in memory
	if w.blocks = append(w.blocks, w.write(first, w.chunk)); len(w.blocks) == pageBlocksMax {
		w.endPage()
	}
}

func (w *Writer) endPage() {
	w.pages = append(w.pages, w.write(w.blocks[0].first, codec.AppendList(nil, w.blocks, chunkRef.append)))
	w.blocks = w.blocks[:0]
}

func (w *Writer) write(first Position, chunk []byte) chunkRef {
	chunk = binary.BigEndian.AppendUint32(chunk, checksum(chunk, w.offset))
	ref := chunkRef{first, w.offset, int64(len(chunk))}
	if w.offset += ref.length; w.err == nil {
		_, w.err = w.out.Write(chunk)
	}
	return ref
}

// Finish writes the rest of the table.
func (w *Writer) Finish() error {
	if w.block.rows > 0 {
		w.endBlock()
	}
	if len(w.blocks) > 0 {
		w.endPage()
	}
	last := w.write(Position{},
		codec.AppendList(codec.AppendBytes(w.header.append(nil), w.block.key), w.pages, chunkRef.append))
	if w.err == nil {
		_, w.err = w.out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(last.length)), magic...))
	}
	return w.err
}

// A keyFolder makes the folds of one key after another. Most keys have too few rows for any, and cost it no merge.
type keyFolder struct {
	key       string
	merger    Merger
	rows      []*Row // that have yet to be merged
	bytes     int    // of the rows since the last fold
	foldBytes int
}

// add returns the row's fold, if it is to have one.
func (f *keyFolder) add(r *Row) (fold []byte, _ error) {
	const rowBytes = 32
	if r.Key != f.key {
		clear(f.rows)
		*f = keyFolder{key: r.Key, rows: f.rows[:0]}
	} else if f.foldBytes > foldBytesMax {
		return nil, nil
	}
	f.rows, f.bytes = append(f.rows, r), f.bytes+rowBytes+len(r.Value)
	if len(f.rows) < foldRows && f.bytes < foldBytesMax {
		return nil, nil
	}
	for _, row := range f.rows {
		if err := f.merger.AddRow(row); err != nil {
			return nil, err
		}
	}
	if f.rows = f.rows[:0]; f.bytes < foldShare*f.foldBytes {
		return nil, nil
	}
	fold = f.merger.Change().Append(nil)
	if f.bytes, f.foldBytes = 0, len(fold); len(fold) > foldBytesMax {
		f.merger = Merger{}
		return nil, nil
	}
	return fold, nil
}
