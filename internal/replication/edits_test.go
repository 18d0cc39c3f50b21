package replication

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

func encodedBatch(origin causal.Origin, counter uint64, time int64, key string) []byte {
	return causal.Batch{First: causal.Dot{Origin: origin, Counter: counter}, Time: time, Edits: []causal.Edit{{Key: key}}}.Append(nil)
}

func TestAnyBatchesComeBackFromTheirSteps(t *testing.T) {
	batch := rapid.Custom(func(t *rapid.T) []byte {
		return encodedBatch(causal.Origin(rapid.IntRange(1, 2).Draw(t, "origin")), rapid.Uint64Range(1, 1<<62).Draw(t, "counter"),
			rapid.Int64Min(0).Draw(t, "time"), rapid.StringN(1, 4, -1).Draw(t, "key"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var frame []byte
		sent := rapid.SliceOf(batch).Draw(t, "batches")
		for _, b := range sent {
			frame = codec.AppendBytes(frame, b)
		}
		if got, err := parseEdits(frameOfEdits(frame)); err != nil || !slices.EqualFunc(got, sent, bytes.Equal) {
			t.Fatalf("got %x, %v", got, err)
		}
	})
}

func TestEvenStepsLookAlike(t *testing.T) {
	var frame []byte
	for i := range 3 {
		frame = codec.AppendBytes(frame, encodedBatch(1, 1<<20+uint64(i), 1<<40+int64(i), "k"))
	}
	frame = frameOfEdits(frame)
	if sent := slices.Collect(slices.Chunk(frame, len(frame)/3)); !bytes.Equal(sent[1], sent[2]) {
		t.Errorf("they are sent as %x", sent)
	}
}
