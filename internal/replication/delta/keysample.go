package delta

import (
	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// sampleShare keeps the sample of a full spool within a few megabytes.
const sampleShare = 256

// A keySample estimates how many different keys some edits are of, by keeping the hashes of one key in sampleShare.
// A nil one has had no edits.
type keySample struct {
	hashes map[uint64]struct{}
	texts  codec.Texts
}

func newKeySample() *keySample { return &keySample{hashes: map[uint64]struct{}{}} }

// add takes an encoded batch.
func (s *keySample) add(batch []byte) {
	if s == nil {
		return
	}
	for key := range causal.BatchKeys(batch, &s.texts) {
		if hash := xxhash.Sum64String(key); hash%sampleShare == 0 {
			s.hashes[hash] = struct{}{}
		}
	}
}

func (s *keySample) count() uint64 {
	if s == nil {
		return 0
	}
	return uint64(len(s.hashes)) * sampleShare
}
