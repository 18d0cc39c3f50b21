package envelope

import (
	"crypto/sha256"
	"encoding/hex"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/dict"
)

// An ID names a dictionary by the hash of its record.
type ID [4]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// IDOf returns the ID of the dictionary that a record holds.
func IDOf(record []byte) ID {
	hash := sha256.Sum256(record)
	return ID(hash[:])
}

// A Dictionary is one that envelopes can name. It never changes.
type Dictionary struct {
	ID ID
	// Generation is one more than that of the dictionary that this one was found to beat.
	Generation uint64
	// Record is how it is stored and sent. It is its own envelope.
	Record []byte
	coder  *dict.Dictionary
}

// ParseDictionary reads a Dictionary's Record, and keeps it.
func ParseDictionary(record []byte) (d *Dictionary, err error) {
	r := codec.NewReader(record)
	d = &Dictionary{ID: IDOf(record), Generation: r.Fixed(), Record: record}
	if d.coder, err = dict.Parse(r.Rest()); err != nil {
		return nil, err
	}
	return d, nil
}

const (
	// SampleBytes of values train a dictionary nearly as well as any more would.
	SampleBytes = 1 << 20
	// A dictionary is kept for good, so a new one must save gainPercent of the bytes.
	gainPercent = 15
)

// Improve returns a dictionary for values like the sample's, or nil if that would
// gain little over the current one, which may be nil. It calls yield between steps.
func (c *Codec) Improve(current *Dictionary, sample [][]byte, yield func()) *Dictionary {
	generation, trained := uint64(1), len(sample)*7/8 // it is judged by values that it has not seen
	if current != nil {
		generation += current.Generation
	}
	next, err := ParseDictionary(append(codec.AppendFixed(nil, generation), dict.Train(sample[:trained], yield)...))
	if err != nil {
		panic("train a dictionary: " + err.Error())
	}
	var before, after int
	var buf []byte
	for _, value := range sample[trained:] {
		buf = c.Append(buf[:0], value, current)
		before += len(buf)
		buf = c.Append(buf[:0], value, next)
		after += len(buf)
		yield()
	}
	if after*100 >= before*(100-gainPercent) {
		return nil
	}
	return next
}
