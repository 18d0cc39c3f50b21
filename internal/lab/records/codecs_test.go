package records

import (
	"bytes"
	"flag"
	"testing"
	"time"

	zdict "github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/storage/dict"
	"depotledger.example/depot/internal/storage/envelope"
)

var codecValues = flag.String("values", string(Generated), "what BenchmarkCodecs encodes: generated, random, or a file of JSON lines")

// A coder encodes one value at a time.
type coder struct {
	name   string
	encode func(b, value []byte) []byte
	decode func(encoded []byte, length int) ([]byte, error)
}

// BenchmarkCodecs compares our dictionary coder with zstd's, on values that neither was trained on.
// A member encodes and decodes only now and then, so each is also timed with empty caches.
func BenchmarkCodecs(b *testing.B) {
	c := Catalog{Seed: 1, Records: 40_000_000, Values: Values(*codecValues)}
	if err := c.Check(); err != nil {
		b.Fatal(err)
	}
	var sample, others [][]byte
	seen := map[string]bool{}
	for i, size := 0, 0; len(others) < 4000; i++ {
		value := c.AppendValue(nil, c.Key(i), NewID(i%600, i))
		fields := string(value[bytes.IndexByte(value[len(jobField):], '"')+len(jobField):])
		if size += len(value); size < envelope.SampleBytes {
			sample, seen[fields] = append(sample, value), true
		} else if !seen[fields] {
			others = append(others, value)
		}
	}
	for _, coder := range coders(b, sample) {
		b.Run(coder.name+"/warm", func(b *testing.B) { coder.measure(b, others, nil) })
		b.Run(coder.name+"/cold", func(b *testing.B) { coder.measure(b, others, make([]byte, 64<<20)) })
	}
}

func coders(b *testing.B, sample [][]byte) []coder {
	ours, err := dict.Parse(dict.Train(sample, func() {}))
	if err != nil {
		b.Fatal(err)
	}
	all := []coder{{"ours", ours.Encode, ours.Decode}}
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedBetterCompression, zstd.SpeedBestCompression} {
		trained, err := zdict.BuildZstdDict(sample, zdict.Options{MaxDictSize: 64 << 10, HashBytes: 6, ZstdDictID: 1, ZstdLevel: level})
		if err != nil {
			b.Log("zstd learned nothing:", err)
			continue
		}
		// The constructors fail only on invalid options.
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderDict(trained), zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
		d, _ := zstd.NewReader(nil, zstd.WithDecoderDicts(trained), zstd.WithDecoderConcurrency(1))
		all = append(all, coder{
			"zstd-" + level.String(),
			func(b, value []byte) []byte { return e.EncodeAll(value, b) },
			func(encoded []byte, length int) ([]byte, error) {
				return d.DecodeAll(encoded, make([]byte, 0, length+16))
			},
		})
	}
	return all
}

// measure writes all over other before each step, which drives the coder out of the caches.
func (c coder) measure(b *testing.B, values [][]byte, other []byte) {
	timed := func(total *time.Duration, step func()) {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		step()
		*total += time.Since(began)
	}
	var encoding, decoding time.Duration
	var raw, size int
	encoded := c.encode(nil, values[0]) // which builds what is built once
	for i := 0; b.Loop(); i++ {
		value, decoded, err := values[i%len(values)], []byte(nil), error(nil)
		timed(&encoding, func() { encoded = c.encode(encoded[:0], value) })
		timed(&decoding, func() { decoded, err = c.decode(encoded, len(value)) })
		if raw, size = raw+len(value), size+len(encoded); err != nil || !bytes.Equal(decoded, value) {
			b.Fatalf("%q came back as %q: %v", value, decoded, err)
		}
	}
	for unit, total := range map[string]float64{"raw-B": float64(raw), "encoded-B": float64(size), "encode-µs": encoding.Seconds() * 1e6, "decode-µs": decoding.Seconds() * 1e6} {
		b.ReportMetric(total/float64(b.N), unit)
	}
	b.ReportMetric(0, "ns/op")
}
