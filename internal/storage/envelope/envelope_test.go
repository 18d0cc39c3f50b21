package envelope

import (
	"bytes"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/codec"
)

func TestAnyValueComesBackAndGrowsByAByteAtMost(t *testing.T) {
	c := NewCodec()
	rapid.Check(t, func(t *rapid.T) {
		part := rapid.SliceOf(rapid.OneOf(rapid.Byte(), rapid.ByteMin(tagMin))).Draw(t, "part")
		value := bytes.Repeat(part, rapid.IntRange(1, 100).Draw(t, "times"))
		stored := c.Append([]byte("kept"), value)[len("kept"):]
		length, _ := Length(stored)
		if got, err := c.Decode(stored); err != nil || !bytes.Equal(got, value) || length != len(value) || len(stored) > len(value)+1 {
			t.Fatalf("%q was stored in %d bytes as one of %d, and came back as %q, %v", value, len(stored), length, got, err)
		}
	})
}

func TestAValueDecodesToNoMoreThanItDeclares(t *testing.T) {
	c := NewCodec()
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
	c := NewCodec()
	f.Add(c.Append(nil, bytes.Repeat([]byte("brake pad "), 100)))
	f.Fuzz(func(t *testing.T, stored []byte) {
		length, unsound := Length(stored)
		if value, err := c.Decode(stored); err == nil && (unsound != nil || len(value) != length) {
			t.Fatalf("it declares %d bytes, %v, and holds %d", length, unsound, len(value))
		}
	})
}
