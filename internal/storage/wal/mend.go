package wal

import (
	"bytes"
	"hash/crc32"
	"slices"
)

// An own entry whose blocks are damaged in both streams can still be read if each has just one flipped bit, which its
// checksum points to. Worse damage may point to some bit too. So a mended entry counts only if its mended twin is the same.

// mendLost replaces those of a segment's entries that are Lost, and that can be mended.
func (s *stream) mendLost(seg *segment, entries []Entry) error {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Lost }) {
		return nil
	}
	mended, err := s.mended(seg)
	twins := map[uint32]map[uint64]Entry{} // by their segments' salts
	for i := 0; i < len(entries) && err == nil; i++ {
		e := mended[entries[i].Position]
		if !entries[i].Lost || e.twin == 0 {
			continue
		}
		other, dropped := s.other.containing(e.twin)
		if dropped != nil {
			continue
		} else if twins[other.salt] == nil {
			twins[other.salt], err = s.other.mended(&other)
		}
		if twin := twins[other.salt][e.twin]; twin.twin == e.Position && bytes.Equal(twin.Batch, e.Batch) && bytes.Equal(twin.Note, e.Note) {
			entries[i] = e
		}
	}
	return err
}

// mended returns, by position, the entries of a segment's damaged blocks that one flipped bit would explain.
func (s *stream) mended(seg *segment) (map[uint64]Entry, error) {
	file, found := s.scan(seg), map[uint64]Entry{}
	for file.offset < file.size && file.err == nil {
		head := file.bytes(file.offset, headerBytes)
		_, intact := parseHeader(head, file.place)
		h, ok := mendHeader(bytes.Clone(head), file.place)
		if !ok {
			file.skipToMagic()
			continue
		}
		offset, block := file.offset, file.bytes(file.offset, h.size())
		file.offset += int64(h.size())
		if _, whole := h.payload(block); whole && intact || len(block) < h.size() || h.entries == 0 {
			continue
		}
		if payload := bytes.Clone(block[headerBytes : len(block)-1]); mendPayload(payload, h.crc) {
			if entries, ok := file.parseEntries(h, offset, payload); ok {
				for _, e := range entries {
					found[e.Position] = e
				}
			}
		}
	}
	return found, file.close()
}

// mendHeader is parseHeader for one that may have a flipped bit. It changes b.
func mendHeader(b []byte, at place) (header, bool) {
	h, ok := parseHeader(b, at)
	for bit := 0; bit < 8*len(b) && !ok; bit++ {
		b[bit/8] ^= 1 << (bit % 8)
		h, ok = parseHeader(b, at)
		b[bit/8] ^= 1 << (bit % 8)
	}
	return h, ok
}

// mendPayload flips at most one bit, so that a payload has its checksum, and reports whether it could.
// A CRC is linear: a flip changes it by an amount that depends only on the bit's distance from the end.
func mendPayload(payload []byte, crc uint32) bool {
	difference, change := crc^crc32.Checksum(payload, castagnoli), uint32(crc32.Castagnoli)
	for bit := 8*len(payload) - 1; bit >= 0 && difference != 0; bit-- {
		if change == difference {
			payload[bit/8] ^= 1 << (bit % 8)
			return true
		}
		change = change>>1 ^ change&1*crc32.Castagnoli
	}
	return difference == 0
}
