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
		first, err := disk.ReadFile(whole, paths[0])
		must(t, err)
		// Each block is hit from its header to its batch's end.
		before := bytes.Index(first, entry(own, 1).Batch)
		for counter := uint64(1); counter <= edits; counter++ {
			batch := entry(own, counter).Batch
			for offset := -before; offset < len(batch); offset += 3 {
				files := whole.Crash(0, 0)
				for _, path := range paths {
					data, err := disk.ReadFile(files, path)
					must(t, err)
					disktest.Flip(t, files, path, bytes.Index(data, batch)+offset)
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
