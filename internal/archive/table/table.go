package table

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// A Table is safe for concurrent use. Whatever is not as it was written gives an error that wraps disk.ErrDamaged.
type Table struct {
	Header
	Size             int64
	Earliest, Latest Time // of its runs

	file     io.ReaderAt
	unpacker *zstd.Decoder
	firsts   []causal.Dot
	pages    []chunkRef
	lastKey  string
	memory   []Row // in place of a file, as its one block
}

// NewUnpacker returns what tables decompress with. Many may share one.
func NewUnpacker() *zstd.Decoder {
	unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(columnBytesMax)) // the options are valid
	return unpacker
}

// Open reads the last chunk of a file.
func Open(file io.ReaderAt, size int64, unpacker *zstd.Decoder) (*Table, error) {
	t := &Table{Size: size, file: file, unpacker: unpacker}
	trailer, err := t.read(size-int64(trailerBytes), int64(trailerBytes))
	if err != nil {
		return nil, err
	} else if string(trailer[4:]) != magic {
		return nil, damaged(size)
	}
	length := int64(binary.BigEndian.Uint32(trailer))
	last, err := t.chunk(chunkRef{offset: size - int64(trailerBytes) - length, length: length})
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(last)
	if t.Header, t.lastKey, t.pages = readHeader(r), string(r.Bytes()), readChunkRefs(r); r.Done() != nil {
		return nil, damaged(size)
	}
	t.firsts = t.Runs.firsts()
	t.Earliest, t.Latest = t.Runs.Span()
	return t, nil
}

// InMemory returns a table of some rows, which it sorts.
func InMemory(h Header, rows []Row) *Table {
	slices.SortFunc(rows, func(a, b Row) int { return a.Compare(&b.Position) })
	t := &Table{Header: h, memory: rows}
	if t.Earliest, t.Latest = h.Runs.Span(); len(rows) > 0 {
		t.pages, t.lastKey = []chunkRef{{first: rows[0].Position}}, rows[len(rows)-1].Key
	}
	return t
}

// Spans reports whether a key lies among those of the rows.
func (t *Table) Spans(key string) bool {
	return len(t.pages) > 0 && t.pages[0].first.Key <= key && key <= t.lastKey
}

func damaged(offset int64) error {
	return fmt.Errorf("an archive's table, at byte %d: %w", offset, disk.ErrDamaged)
}

func readChunkRefs(r *codec.Reader) []chunkRef {
	var texts codec.Texts
	return codec.ReadList(r, 5, func(r *codec.Reader) chunkRef {
		first := Position{texts.Of(r.Bytes()), Time(r.Uint()), causal.ReadOptionalDot(r)}
		return chunkRef{first, int64(r.Uint()), int64(r.Uint())}
	})
}

func (t *Table) read(offset, length int64) ([]byte, error) {
	if offset < 0 || length < checksumBytes || length > t.Size-offset {
		return nil, damaged(offset)
	}
	data := make([]byte, length)
	if n, err := t.file.ReadAt(data, offset); disk.Unreadable(err) || err == io.EOF && n < len(data) {
		return nil, damaged(offset)
	} else if n < len(data) {
		return nil, err
	}
	return data, nil
}

func (t *Table) chunk(ref chunkRef) ([]byte, error) {
	data, err := t.read(ref.offset, ref.length)
	if err != nil {
		return nil, err
	}
	chunk, sum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	if checksum(chunk, ref.offset) != binary.BigEndian.Uint32(sum) {
		return nil, damaged(ref.offset)
	}
	return chunk, nil
}

func (t *Table) page(i int) ([]chunkRef, error) {
	if t.file == nil {
		return t.pages, nil
	}
	chunk, err := t.chunk(t.pages[i])
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(chunk)
	if blocks := readChunkRefs(r); r.Done() == nil && len(blocks) > 0 {
		return blocks, nil
	}
	return nil, damaged(t.pages[i].offset)
}

func (t *Table) block(ref chunkRef) ([]Row, error) {
	if t.file == nil {
		return t.memory, nil
	}
	chunk, err := t.chunk(ref)
	if err != nil {
		return nil, err
	}
	rows, err := parseBlock(chunk, t.firsts, t.Earliest, t.unpacker)
	if err != nil {
		return nil, damaged(ref.offset)
	}
	return rows, nil
}

// Verify reads every chunk, and checks its sum. It calls rest after each block, and stops at its error.
func (t *Table) Verify(rest func() error) error {
	for i := range t.pages {
		blocks, err := t.page(i)
		if err != nil {
			return err
		}
		for _, ref := range blocks {
			if _, err := t.chunk(ref); err != nil {
				return err
			} else if err := rest(); err != nil {
				return err
			}
		}
	}
	return nil
}

// A Cursor moves either way through a table. Each move returns the row that it comes to, which lasts for good, or nil
// if there is none. After nil only a seek may follow. A move that meets an error returns nil too, and Err then has it.
type Cursor struct {
	t   *Table
	err error

	page, block, row int
	blocks           []chunkRef // of the page, unless it is nil
	rows             []Row
	// recent has the last blocks that it read. A walk that turns back for each key crosses some boundaries often.
	recent [2]cachedBlock
}

type cachedBlock struct {
	offset int64
	rows   []Row
}

// Cursor returns one that must seek first.
func (t *Table) Cursor() *Cursor { return &Cursor{t: t} }

// Err returns the error of the last move.
func (c *Cursor) Err() error { return c.err }

// lastBefore returns the index of the last chunk that begins before a position, or -1.
func lastBefore(chunks []chunkRef, p *Position) int {
	return sort.Search(len(chunks), func(i int) bool { return chunks[i].first.Compare(p) >= 0 }) - 1
}

// SeekBefore moves to the last row that is before a position.
func (c *Cursor) SeekBefore(p Position) *Row {
	if c.err = nil; !c.toPage(lastBefore(c.t.pages, &p)) || !c.toBlock(lastBefore(c.blocks, &p)) {
		return nil
	}
	c.row = sort.Search(len(c.rows), func(i int) bool { return c.rows[i].Compare(&p) >= 0 })
	return c.Prev()
}

// Seek moves to the first row that is at or after a position.
func (c *Cursor) Seek(p Position) *Row {
	if c.SeekBefore(p) == nil {
		if c.err != nil || !c.toPage(0) || !c.toBlock(0) {
			return nil
		}
		c.row = -1
	}
	return c.Next()
}

// Next moves to the next row.
func (c *Cursor) Next() *Row {
	if c.row++; c.row == len(c.rows) {
		if c.row = 0; c.block+1 < len(c.blocks) {
			c.block++
		} else if c.block = 0; !c.toPage(c.page + 1) {
			return nil
		}
		if !c.toBlock(c.block) {
			return nil
		}
	}
	return &c.rows[c.row]
}

// Prev moves to the row before.
func (c *Cursor) Prev() *Row {
	if c.row == 0 {
		if c.block == 0 {
			if !c.toPage(c.page - 1) {
				return nil
			}
			c.block = len(c.blocks)
		}
		if !c.toBlock(c.block - 1) {
			return nil
		}
		c.row = len(c.rows)
	}
	c.row--
	return &c.rows[c.row]
}

func (c *Cursor) toPage(i int) bool {
	if i < 0 || i >= len(c.t.pages) {
		return false
	} else if i != c.page || c.blocks == nil {
		c.page = i
		c.blocks, c.err = c.t.page(i)
	}
	return c.err == nil
}

func (c *Cursor) toBlock(i int) bool {
	if i < 0 {
		return false
	}
	ref := c.blocks[i]
	if c.recent[0].rows == nil || c.recent[0].offset != ref.offset {
		if c.recent[1].rows == nil || c.recent[1].offset != ref.offset {
			c.recent[1].offset = ref.offset
			c.recent[1].rows, c.err = c.t.block(ref)
		}
		c.recent[0], c.recent[1] = c.recent[1], c.recent[0]
	}
	c.block, c.rows = i, c.recent[0].rows
	return c.err == nil
}
