package api

import (
	"encoding/json"
	"testing"

	"depotledger.example/depot/internal/storage/store"
)

// A table's index cuts its keys at any byte, and may add one to the last.
func TestAListedRangeHoldsTheSameKeysThoughItsBoundsAreCutInsideACharacter(t *testing.T) {
	var keys, bounds []string
	letters := []string{"", "a", "\x7f", "ø", "ÿ", "ж", "連", "阪", "\ud7ff", "\ue000", "\ufffd", "🚂", "\U0010ffff"}
	for _, first := range letters {
		for _, second := range letters {
			key := "wagon/" + first + second
			keys = append(keys, key)
			for n := len("wagon/"); n < len(key); n++ {
				bounds = append(bounds, key[:n], key[:n]+string([]byte{key[n] + 1}), key[:n]+"\xff")
			}
		}
	}
	for _, bound := range bounds {
		ranges := []store.Range{{From: bound}, {To: bound}}
		text, err := json.Marshal(keyRanges(ranges))
		var listed []keyRange
		if err != nil || json.Unmarshal(text, &listed) != nil {
			t.Fatalf("%s: %v", text, err)
		}
		for i, r := range ranges {
			for _, key := range keys {
				if store.Range(listed[i]).Holds(key) != r.Holds(key) {
					t.Fatalf("%q is listed as %q, which differs on %q", r, listed[i], key)
				}
			}
		}
	}
}
