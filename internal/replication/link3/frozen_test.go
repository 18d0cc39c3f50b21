package link3

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/frame"
)

// Link 3 shares the codecs of frames, reports and clocks with link 4. The files in testdata, which the encoders of
// commit 4a5f14a4 wrote, freeze those. If a change fails here, copy the old codec into this package first.

// samples returns the hexadecimal words on each line of a file.
func samples(t testing.TB, name string) (lines [][][]byte) {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil || len(text) == 0 {
		t.Fatalf("%s has no samples: %v", name, err)
	}
	for line := range strings.Lines(string(text)) {
		var words [][]byte
		for word := range strings.FieldsSeq(line) {
			b, err := hex.DecodeString(word)
			if err != nil {
				t.Fatal(err)
			}
			words = append(words, b)
		}
		lines = append(lines, words)
	}
	return lines
}

// Each line is the next frame of one link, and then its batches.
func TestFramesAreThoseOfRelease3(t *testing.T) {
	var encoder frame.Encoder
	var decoder frame.Decoder
	for i, line := range samples(t, "frames.txt") {
		want, batches := line[0], line[1:]
		var got []byte
		for _, batch := range batches {
			got = encoder.Append(got, batch)
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("frame %d is %x, and release 3.0 sent %x", i, got, want)
		} else if read, err := decoder.Batches(want); err != nil || !slices.EqualFunc(read, batches, bytes.Equal) {
			t.Fatalf("frame %d is read as %x, %v", i, read, err)
		}
	}
}

// Each line is a message of a new kind that members sent amid random faults, encoded as the first of its link.
func TestMessagesAreThoseOfRelease3(t *testing.T) {
	for i, line := range samples(t, "messages.txt") {
		m, err := parseMessage(line[0], new(abridge.Abridger))
		if again := m.append(nil, new(abridge.Abridger)); err != nil || !bytes.Equal(again, line[0]) {
			t.Errorf("message %d is written again as %x (%v), and release 3.0 sent %x", i, again, err, line[0])
		}
	}
}

func FuzzMessage(f *testing.F) {
	for _, line := range samples(f, "messages.txt") {
		f.Add(line[0])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, err := parseMessage(payload, new(abridge.Abridger)); err == nil {
			if _, err := parseMessage(m.append(nil, new(abridge.Abridger)), new(abridge.Abridger)); err != nil {
				t.Errorf("%x is read, and cannot be read once it is written again: %v", payload, err)
			}
		}
	})
}
