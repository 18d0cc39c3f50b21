package sstable

import (
	"encoding/binary"
	"hash/crc32"
)

// A block ends with a checksum of its bytes, of its place in the file, and of the table's stamp.
const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Stamp is drawn at random for each table, so that no other's bytes can pass for its own.
type Stamp uint32

func (s Stamp) checksum(b []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset)^uint32(s), castagnoli, b)
}

// payload returns what the block at offset holds, if it is intact.
func (t *Table) payload(block []byte, offset int64) (_ []byte, intact bool) {
	end := len(block) - checksumBytes
	if end < 0 || t.stamp.checksum(block[:end], offset) != binary.BigEndian.Uint32(block[end:]) {
		return nil, false
	}
	return block[:end], true
}
