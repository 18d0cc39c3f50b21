package bulk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

const (
	// An entry is the start of a key's hash, and then its line. Among a billion keys, two share 96 bits once in 10^11 files.
	seenHashBytes   = 12
	seenEntryBytes  = seenHashBytes + 8
	seenBucketBytes = 64 * seenEntryBytes
)

// seenKeys remembers the line on which each key came first. It is a hash table in a file, to bound memory.
// A key's bucket is the first bits of its hash, so the table doubles in one pass, as each bucket splits in two.
type seenKeys struct {
	file   *os.File
	bits   int
	bucket [seenBucketBytes]byte // its entries come first, and then zeros
}

func newSeenKeys() (*seenKeys, error) {
	file, err := scratchFile()
	if err != nil {
		return nil, err
	}
	return &seenKeys{file: file}, nil
}

func (s *seenKeys) close() { _ = s.file.Close() }

// add returns the line that had key before, or else zero, and then remembers this one.
func (s *seenKeys) add(key string, line int64) (earlier int64, err error) {
	hash := sha256.Sum256([]byte(key))
	for {
		start := s.bucketOf(hash[:]) * seenBucketBytes
		n, err := s.file.ReadAt(s.bucket[:], start)
		if err != nil && err != io.EOF {
			return 0, err
		}
		clear(s.bucket[n:])
		for at := 0; at < seenBucketBytes; at += seenEntryBytes {
			entry := s.bucket[at : at+seenEntryBytes]
			if lineOf(entry) == 0 {
				_, err := s.file.WriteAt(binary.BigEndian.AppendUint64(hash[:seenHashBytes], uint64(line)), start+int64(at))
				return 0, err
			} else if bytes.HasPrefix(entry, hash[:seenHashBytes]) {
				return lineOf(entry), nil
			}
		}
		if err := s.double(); err != nil {
			return 0, fmt.Errorf("grow the list of keys: %w", err)
		}
	}
}

func lineOf(entry []byte) int64 { return int64(binary.BigEndian.Uint64(entry[seenHashBytes:])) }

func (s *seenKeys) bucketOf(hash []byte) int64 {
	return int64(binary.BigEndian.Uint64(hash) >> (64 - s.bits))
}

// double splits the buckets in place, from the last, so that none is overwritten before it is read.
func (s *seenKeys) double() error {
	buckets := int64(1) << s.bits
	s.bits++
	for b := buckets - 1; b >= 0; b-- {
		n, err := s.file.ReadAt(s.bucket[:], b*seenBucketBytes)
		if err != nil && err != io.EOF {
			return err
		}
		var halves [2 * seenBucketBytes]byte
		ends := [2]int{0, seenBucketBytes}
		for rest := s.bucket[:n]; len(rest) > 0 && lineOf(rest) != 0; rest = rest[seenEntryBytes:] {
			half := s.bucketOf(rest) % 2
			ends[half] += copy(halves[ends[half]:], rest[:seenEntryBytes])
		}
		if _, err := s.file.WriteAt(halves[:], 2*b*seenBucketBytes); err != nil {
			return err
		}
	}
	return nil
}

// scratchFile returns a file that has no name, so that not even a run that is killed leaves it behind.
func scratchFile() (*os.File, error) {
	f, err := os.CreateTemp("", "depot-import-")
	if err != nil {
		return nil, fmt.Errorf("make a file in $TMPDIR: %w", err)
	}
	_ = os.Remove(f.Name())
	return f, nil
}
