package causal_test

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestABatchSaysWhereItsOnlyKeyIsOrElseNothing(t *testing.T) {
	const key = "wagon/7"
	for _, valueBytes := range []int{0, 1, 127, 128, 16383, 16384, 1 << 20} {
		b := causal.Batch{First: causal.Dot{Origin: 1, Counter: 1}, Edits: []causal.Edit{{Key: key, Value: make([]byte, valueBytes)}}}
		encoded := b.Append(nil)
		if at := b.OnlyKeyAt(encoded); int(at) != bytes.Index(encoded, []byte(key)) {
			t.Errorf("before %d bytes, the key is said to be at %d", valueBytes, at)
		}
		if b.Edits = append(b.Edits, b.Edits[0]); b.OnlyKeyAt(b.Append(nil)) != 0 {
			t.Errorf("two edits of %d bytes have one key", valueBytes)
		}
	}
	b := causal.Batch{First: causal.Dot{Origin: 1, Counter: 1}, Edits: []causal.Edit{{Key: key}}}
	encoded := b.Append(nil)
	if padded := append(encoded[:len(encoded)-1], 0x80, 0); b.OnlyKeyAt(padded) != 0 {
		t.Error("a length with a needless byte has misplaced the key")
	}
	if b.Edits[0].Terms = make([]byte, 1<<16); b.OnlyKeyAt(b.Append(nil)) != 0 {
		t.Error("a key that lies too far in has a place")
	}
}
