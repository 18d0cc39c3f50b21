package envelope

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/codec"
)

// records returns values of one kind, which has its own names and words.
func records(kind uint64, n int) (values [][]byte) {
	word := func(i uint64) uint64 { return rand.NewPCG(kind, i).Uint64() >> 16 }
	for range n {
		values = append(values, fmt.Appendf(nil, `{"%x":%d,"%x":"%x %x %x"}`, word(100), rand.N(1000), word(101), word(rand.Uint64N(20)), word(rand.Uint64N(20)), word(rand.Uint64N(20))))
	}
	return values
}

func noYield() {}

var trained = NewCodec(nil).Improve(nil, records(0, 500), noYield)

func findTrained(id ID) (*Dictionary, error) {
	if id != trained.ID {
		return nil, ErrUndecodable
	}
	return trained, nil
}

func TestADictionaryGivesWayOnlyForAClearGain(t *testing.T) {
	c := NewCodec(findTrained)
	var plain, stored int
	for _, value := range records(0, 1000) {
		plain, stored = plain+len(value), stored+len(c.Append(nil, value, trained))
	}
	if stored > plain/4 {
		t.Errorf("%d bytes are stored in %d", plain, stored)
	}
	noise := make([][]byte, 500)
	for i := range noise {
		noise[i] = make([]byte, 100)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(noise[i])
	}
	for name, sample := range map[string][][]byte{"more of the same": records(0, 500), "noise": noise, "one value": records(1, 1)} {
		if c.Improve(trained, sample, noYield) != nil {
			t.Errorf("it gave way for %s", name)
		}
	}
	if next := c.Improve(trained, records(1, 500), noYield); next == nil || next.Generation != 2 {
		t.Error("it did not give way for another kind")
	}
}

func TestAnyValueComesBackAndGrowsByAByteAtMost(t *testing.T) {
	c := NewCodec(findTrained)
	rapid.Check(t, func(t *rapid.T) {
		part := rapid.SliceOf(rapid.OneOf(rapid.Byte(), rapid.ByteMin(tagMin))).Draw(t, "part")
		part = append(part, records(0, 1)[0][:rapid.IntRange(0, 60).Draw(t, "known")]...)
		value := bytes.Repeat(part, rapid.IntRange(1, 100).Draw(t, "times"))
		stored := c.Append([]byte("kept"), value, rapid.SampledFrom([]*Dictionary{nil, trained}).Draw(t, "dictionary"))[len("kept"):]
		length, _ := Length(stored)
		if got, err := c.Decode(stored); err != nil || !bytes.Equal(got, value) || length != len(value) || len(stored) > len(value)+1 {
			t.Fatalf("%q was stored in %d bytes as one of %d, and came back as %q, %v", value, len(stored), length, got, err)
		}
	})
}

func TestAValueDecodesToNoMoreThanItDeclares(t *testing.T) {
	c := NewCodec(findTrained)
	bomb := c.encoder.EncodeAll(make([]byte, 256<<20), nil)
	for _, declared := range []int{BytesMax, BytesMax + 1, 256 << 20} {
		stored := append(codec.AppendUint([]byte{tagZstd}, declared), bomb...)
		if _, err := Length(stored); (err != nil) != (declared > BytesMax) {
			t.Errorf("checking a length of %d gave %v", declared, err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := c.Decode(stored)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 4*BytesMax {
			t.Errorf("256 MiB that declared %d bytes took %d, and gave: %v", declared, spent, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	c := NewCodec(findTrained)
	f.Add(c.Append(nil, bytes.Repeat([]byte("brake pad "), 100), nil))
	f.Add(c.Append(nil, records(0, 1)[0], trained))
	f.Fuzz(func(t *testing.T, stored []byte) {
		length, unsound := Length(stored)
		if value, err := c.Decode(stored); err == nil && (unsound != nil || len(value) != length) {
			t.Fatalf("it declares %d bytes, %v, and holds %d", length, unsound, len(value))
		}
	})
}
