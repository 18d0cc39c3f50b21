package wal

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// sectorBytes is the least that a disk writes, or fails to read.
const sectorBytes = 512

// A scanner finds the intact blocks of a segment file, and steps over anything else.
type scanner struct {
	place // of the next block
	files vfs.FS
	path  string
	file  vfs.File // nil if it is missing or unreadable, which is to be empty
	size  int64
	err   error // a failure that is not damage

	chunk   []byte
	chunkAt int64
	// unreadable has the offsets of the sectors for which ones have stood in.
	unreadable []int64
	book       placedCodebook
}

// scan opens a segment's file. The scanner must be closed.
func scan(files vfs.FS, path string, from place) *scanner {
	s := &scanner{place: from, files: files, path: path}
	s.err = disk.Insist(files, path, func() (err error) { s.file, err = files.Open(path); return err })
	if disk.Unreadable(s.err) { // its inode is damaged
		s.err, s.unreadable = nil, []int64{0}
	} else if errors.Is(s.err, fs.ErrNotExist) {
		s.err = nil
	} else if s.err == nil {
		var info fs.FileInfo
		if info, s.err = s.file.Stat(); s.err == nil {
			s.size = info.Size()
		}
	}
	return s
}

// close returns the first error that was not damage.
func (s *scanner) close() error {
	if s.file != nil {
		_ = s.file.Close() // it was only read
	}
	return s.err
}

// bytes returns n bytes from offset, or as many as the file has. They are never used again.
func (s *scanner) bytes(offset int64, n int) []byte {
	end := min(offset+int64(n), s.size)
	if offset < 0 || offset >= end {
		return nil
	}
	if offset < s.chunkAt || end > s.chunkAt+int64(len(s.chunk)) {
		s.chunk, s.chunkAt = s.readAt(nil, offset, max(n, chunkBytes)), offset
	}
	return s.chunk[offset-s.chunkAt : end-s.chunkAt]
}

// readAt returns n bytes from offset, or as many as the file has, in room if they fit. It does not read ahead.
func (s *scanner) readAt(room []byte, offset int64, n int) []byte {
	n = int(max(0, min(int64(n), s.size-offset)))
	b := slices.Grow(room[:0], n)[:n]
	s.fill(b, offset)
	return b
}

// skipBlocksBefore moves on to the block that has a position, as far as intact headers lead, and returns its header.
// The chunk, which it reads into room, then has that block, or begins with it.
func (s *scanner) skipBlocksBefore(position uint64, room []byte) (h header, ok bool) {
	for s.chunk = room[:0]; s.err == nil; s.offset += int64(h.size()) {
		at := int(s.offset - s.chunkAt)
		h, ok = parseHeader(s.chunk[min(max(at, 0), len(s.chunk)):], s.place)
		if !ok || at+h.size() > len(s.chunk) && h.next() > position {
			s.chunk, s.chunkAt = s.readAt(s.chunk, s.offset, chunkBytes), s.offset
			h, ok = parseHeader(s.chunk, s.place)
		}
		if !ok || h.entries == 0 || h.next() > position {
			break
		}
	}
	return h, ok && s.err == nil
}

// fill reads p, and puts ones in place of each sector that the disk cannot read.
func (s *scanner) fill(p []byte, offset int64) {
	for step := len(p); len(p) > 0 && s.err == nil; {
		n := 0
		err := disk.Insist(s.files, s.path, func() (err error) {
			if n, err = s.file.ReadAt(p[:min(step, len(p))], offset); n > 0 {
				return nil
			}
			return err
		})
		switch toSector := sectorBytes - int(offset%sectorBytes); {
		case err == nil:
		case !disk.Unreadable(err) && !errors.Is(err, io.EOF):
			s.err = err
		case step > toSector: // the failure may lie further on
			step = toSector
		default:
			n, step = copy(p, bytes.Repeat([]byte{0xff}, toSector)), sectorBytes
			s.unreadable = append(s.unreadable, offset-offset%sectorBytes)
		}
		p, offset = p[n:], offset+int64(n)
	}
}

// A block is an intact one, and where it is.
type block struct {
	header
	offset  int64
	payload []byte
	entries []Entry // none in an index, or if it is packed and its codebook is lost
}

func (b *block) isIndex() bool { return b.header.entries == 0 }

// next returns the next intact block that has a position from wanted on, or is an index.
func (s *scanner) next(wanted uint64) (b block, found bool) {
	for s.offset < s.size && s.err == nil {
		h, ok := parseHeader(s.bytes(s.offset, headerBytes), s.place)
		if !ok {
			s.skipToMagic()
			continue
		}
		b = block{header: h, offset: s.offset}
		if s.offset += int64(h.size()); h.entries > 0 && h.next() <= wanted {
			continue
		}
		if b.payload, ok = h.payload(s.bytes(b.offset, h.size())); ok && h.entries > 0 {
			b.entries, ok = s.parseEntries(h, b.offset, b.payload)
		}
		if ok {
			return b, true
		}
	}
	return block{}, false
}

func (s *scanner) skipToMagic() {
	s.offset++
	ahead := s.bytes(s.offset, blockBytes)
	if i := bytes.Index(ahead, []byte(magic)); i >= 0 {
		s.offset += int64(i)
	} else {
		s.offset += int64(max(0, len(ahead)-len(magic)))
	}
}

// torn reports whether a crash could have left the bad block at offset as it is. What a
// crash keeps from the disk is missing, or reads as zeros to the end of its sector.
// Any other bytes were written whole, and have changed since.
func (s *scanner) torn(offset int64) bool {
	size := headerBytes
	if h, ok := parseHeader(s.bytes(offset, headerBytes), place{s.salt, offset}); ok {
		size = h.size()
	}
	end := offset + int64(size)
	if end > s.size {
		return true
	}
	for at := offset; at < end; at += sectorBytes - at%sectorBytes {
		sector := s.bytes(at, int(sectorBytes-at%sectorBytes))
		if written := len(bytes.TrimRight(sector, "\x00")); written == 0 || written < len(sector) && at+int64(len(sector)) >= end && at+int64(written) < end {
			return true
		}
	}
	return false
}
