package wal

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestOneFlippedBitInEachCopyOfABlockCostsNothing(t *testing.T) {
	const edits = 3
	synctest.Test(t, func(t *testing.T) {
		whole := killed(t, own, 1<<20, edits)
		paths := []string{segmentPaths(t, whole)[0], pathsOf(t, whole, ownDir)[0]}
		// Each block is hit from its header to its batch's end.
		for counter := uint64(1); counter <= edits; counter++ {
			value := valueOf(entry(own, counter))
			for offset := 0; offset < headerBytes+len(entry(own, counter).Batch); offset += 3 {
				files := whole.Crash(0, 0)
				for _, path := range paths {
					data, err := disk.ReadFile(files, path)
					must(t, err)
					end := bytes.Index(data, value) + len(value)
					disktest.Flip(t, files, path, min(bytes.LastIndex(data[:end], []byte(magic))+offset, end-1))
				}
				l := open(t, options(files, 1<<20))
				wantBothCopies(t, l, fmt.Sprint("byte ", offset, " of edit ", counter), edits)
				must(t, l.Close())
			}
		}
	})
}

func TestAChecksumPointsToAnyOneBitAndToNoneOfTwo(t *testing.T) {
	whole := entry(own, 1).Batch
	crc := crc32.Checksum(whole, castagnoli)
	for bit := range 8 * len(whole) {
		payload := bytes.Clone(whole)
		if payload[bit/8] ^= 1 << (bit % 8); !mendPayload(payload, crc) || !bytes.Equal(payload, whole) {
			t.Fatalf("bit %d is not mended", bit)
		}
		payload[bit/8] ^= 1 << (bit % 8)
		if payload[(bit/8+1)%len(whole)] ^= 1; mendPayload(payload, crc) {
			t.Fatalf("bit %d and another pass for one", bit)
		}
	}
}
