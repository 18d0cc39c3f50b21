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
	// Keys are a few of its sample's, by which to tell when much of that has been deleted. Level 3 has none.
	Keys []string
	// Record is how it is stored and sent. It is its own envelope.
	Record  []byte
	phrases []byte
	coder   *dict.Dictionary
}

// A dictionary's record is its generation and its phrases. At level 4 this byte and its keys come first.
const keyed = 1

// KeysMax keys tell a sample that is half deleted from one that has lost a tenth, in all but one case in a million.
const KeysMax = 32

// ParseDictionary reads a Dictionary's Record, and keeps it.
func ParseDictionary(record []byte) (d *Dictionary, err error) {
	r := codec.NewReader(record)
	d = &Dictionary{ID: IDOf(record), Record: record}
	if len(record) > 0 && record[0] == keyed {
		r.Take(1)
		d.Keys = codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })
	}
	d.Generation = r.Fixed()
	d.phrases = r.Rest()
	if d.coder, err = dict.Parse(d.phrases); err != nil {
		return nil, err
	}
	return d, nil
}

// Keyed returns a dictionary of the same phrases in the form of level 4. It keeps up to KeysMax of its sample's keys.
func (d *Dictionary) Keyed(generation uint64, sampled []string) *Dictionary {
	next := Dictionary{Generation: generation, phrases: d.phrases, coder: d.coder}
	for i, n := 0, min(len(sampled), KeysMax); i < n; i++ {
		next.Keys = append(next.Keys, sampled[i*len(sampled)/n])
	}
	next.Record = codec.AppendList([]byte{keyed}, next.Keys, func(key string, b []byte) []byte { return codec.AppendBytes(b, key) })
	next.Record = append(codec.AppendFixed(next.Record, generation), d.phrases...)
	next.ID = IDOf(next.Record)
	return &next
}

const (
	// SampleBytes of values train a dictionary nearly as well as any more would.
	SampleBytes = 1 << 20
	// Every member must fetch and keep a dictionary, so a new one must save gainPercent of the bytes.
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
