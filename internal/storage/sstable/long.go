package sstable

import (
	"io"
	"sync"
)

// A long value is one that need not fit in memory. It is stored in pages, each with a
// checksum, just before a block that holds only its entry. Cursors step over the pages,
// and damage to one of them counts as damage to that block.
const (
	pageBytes       = 8 << 10
	storedPageBytes = pageBytes + checksumBytes
	pagesAtOnce     = 16
)

// pagedBytes returns what a long value takes in its file.
func pagedBytes(long int64) int64 { return long + (long+pageBytes-1)/pageBytes*checksumBytes }

// Long returns a writer of the long value of key. If it is used, that key's entry must be the next that is added.
func (w *Writer) Long(key []byte) io.Writer { return longWriter{w, key} }

type longWriter struct {
	table *Writer
	key   []byte
}

func (l longWriter) Write(p []byte) (int, error) { return len(p), l.table.writeLong(l.key, p) }

func (w *Writer) writeLong(key, p []byte) error {
	if w.err != nil {
		return w.err
	} else if w.begin(key, true); w.err != nil {
		return w.err
	}
	for w.long += int64(len(p)); len(p) > 0; {
		n := min(len(p), pageBytes-len(w.page))
		if w.page, p = append(w.page, p[:n]...), p[n:]; len(w.page) == pageBytes {
			w.endPage()
		}
	}
	return w.err
}

func (w *Writer) endPage() {
	if len(w.page) > 0 {
		w.seal(append(w.unwritten, w.page...))
		w.page = w.page[:0]
	}
	if len(w.unwritten) >= writeBytes {
		w.write()
	}
}

// Long returns the value of the current entry, which must be long. It lasts as long as the table.
// Damage to it gives a BlockError.
func (c *Cursor) Long() *io.SectionReader {
	v := longValue{c.table, parseInfo(c.index.Value).offset, parseInfo(c.index.Value).long}
	return io.NewSectionReader(v, 0, v.size)
}

// A longValue reads a long value from its pages, and checks each.
type longValue struct {
	table *Table
	end   int64 // of its pages, where its block begins
	size  int64
}

var pageBuffers = sync.Pool{New: func() any { return new([pagesAtOnce * storedPageBytes]byte) }}

func (v longValue) ReadAt(p []byte, at int64) (n int, _ error) {
	buf := pageBuffers.Get().(*[pagesAtOnce * storedPageBytes]byte)
	defer pageBuffers.Put(buf)
	for n < len(p) {
		page, skip := (at+int64(n))/pageBytes, (at+int64(n))%pageBytes
		offset := v.end - pagedBytes(v.size) + page*storedPageBytes
		count := min((skip+int64(len(p)-n)+pageBytes-1)/pageBytes, pagesAtOnce)
		pages, err := v.table.read(buf[:], extent{offset, min(count*storedPageBytes, v.end-offset)})
		for ; err == nil && len(pages) > 0; skip, offset = 0, offset+storedPageBytes {
			stored := pages[:min(len(pages), storedPageBytes)]
			pages = pages[len(stored):]
			if payload, intact := v.table.payload(stored, offset); intact {
				n += copy(p[n:], payload[skip:])
			} else {
				err = v.table.damagedAt(offset)
			}
		}
		if err != nil {
			return n, v.table.blame(v.end, err)
		}
	}
	return n, nil
}
