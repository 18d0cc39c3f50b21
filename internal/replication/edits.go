package replication

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A frame of edits is batches, end to end. Each starts with its origin, its counter
// and its time. In a run of one origin's batches the last two change by the same few
// steps, which compress to almost nothing where the numbers do not. So there, each of
// those bytes is sent less the one in the batch before. See journal/link-compression.md.
const originBytes, headBytes = 8, 16 // no batch is shorter than its head

// frameOfEdits makes a frame from batches that follow their lengths, in their memory.
func frameOfEdits(batches []byte) []byte {
	frame := batches[:0]
	var before [headBytes]byte
	for r := codec.NewReader(batches); r.More(); {
		batch := r.Bytes()
		head := [headBytes]byte(batch)
		if sameOrigin(before[:], batch) {
			for i := originBytes; i < headBytes; i++ {
				batch[i] -= before[i]
			}
		}
		frame, before = append(frame, batch...), head
	}
	return frame
}

// parseEdits returns a frame's batches, which it restores where they lie.
func parseEdits(frame []byte) (batches [][]byte, err error) {
	for before := make([]byte, headBytes); len(frame) > 0; {
		if len(frame) >= headBytes && sameOrigin(before, frame) {
			for i := originBytes; i < headBytes; i++ {
				frame[i] += before[i]
			}
		}
		if before, frame, err = causal.CutBatch(frame); err != nil {
			return nil, err
		}
		batches = append(batches, before)
	}
	return batches, nil
}

func sameOrigin(a, b []byte) bool { return bytes.Equal(a[:originBytes], b[:originBytes]) }
