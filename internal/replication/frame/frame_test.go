package frame

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// carry sends batches in one frame, and returns its size.
func carry(t rapid.TB, e *Encoder, d *Decoder, batches ...causal.Batch) int {
	t.Helper()
	var frame []byte
	var sent [][]byte
	for _, b := range batches {
		sent = append(sent, b.Append(nil))
		frame = e.Append(frame, sent[len(sent)-1])
	}
	if got, err := d.Batches(frame); err != nil || !slices.EqualFunc(got, sent, bytes.Equal) {
		t.Fatalf("%x came as %x, %v", sent, got, err)
	}
	return len(frame)
}

func TestAFrameOfZerosCostsNoMemoryToRefuse(t *testing.T) {
	zeros := make([]byte, 4<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := new(Decoder).Batches(zeros)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > uint64(len(zeros)) {
		t.Errorf("it took %d bytes, and gave: %v", spent, err)
	}
}

func TestAFrameThatBorrowsItsValuesHasTheSameBytesAndNoCopyOfThem(t *testing.T) {
	b := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}}
	for i, bytes := range []int{1 << 20, 10, 1 << 20} {
		b.Edits = append(b.Edits, causal.Edit{Key: string(rune('a' + i)), Value: slices.Repeat([]byte{byte(i / 2)}, bytes)})
	}
	var copying, lending Encoder
	encoded := b.Append(nil)
	for range 2 {
		frame := lending.Lend(nil, encoded)
		if whole := slices.Concat(lending.Pieces(frame)...); len(frame) > 100 || !slices.Equal(whole, copying.Append(nil, encoded)) {
			t.Errorf("%d bytes were copied, and the frame has %d", len(frame), len(whole))
		}
	}
}
