package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/storage/dict"
)

// workshop returns a maker of frames, each of a few hundred words from a vocabulary that the seed decides.
func workshop(seed uint64) func() []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	words := make([]string, 300)
	for i := range words {
		words[i] = fmt.Sprintf("%08x ", random.Uint32())
	}
	return func() (frame []byte) {
		for range 200 {
			frame = append(frame, words[random.IntN(len(words))]...)
		}
		return frame
	}
}

// carry sends frames through c, checks them, and returns their bytes on the wire and before.
func carry(t *testing.T, c *Conn, stream *bytes.Buffer, frames int, next func() []byte) (wire, plain int) {
	t.Helper()
	for range frames {
		payload := next()
		c.QueueRecords(1, payload)
		if err := c.Flush(); err != nil {
			t.Fatal(err)
		}
		wire, plain = wire+stream.Len(), plain+len(payload)
		if kind, got, err := c.Receive(1 << 20); err != nil || kind != 1 || !bytes.Equal(got, payload) {
			t.Fatalf("%d bytes came as kind %d, %d bytes, %v", len(payload), kind, len(got), err)
		}
	}
	return wire, plain
}

func TestRecordsShrinkOnceABookIsLearnedAndOtherDataDoesNotSuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		c, records := newConn(1, nil, &stream, newPacker()), workshop(1)
		unlearned, _ := carry(t, c, &stream, 100, records)
		carry(t, c, &stream, 7000, records)
		if learned, _ := carry(t, c, &stream, 100, records); learned > unlearned*2/3 {
			t.Errorf("a hundred frames took %d bytes at first, and %d with a book", unlearned, learned)
		}
		random := rand.NewChaCha8([32]byte{})
		noise := func() []byte {
			frame := make([]byte, 2000)
			_, _ = random.Read(frame)
			return frame
		}
		if wire, plain := carry(t, c, &stream, 200, noise); wire > plain*101/100 {
			t.Errorf("%d bytes of noise took %d", plain, wire)
		}
		if other, _ := carry(t, c, &stream, 100, workshop(2)); other > unlearned*11/10 {
			t.Errorf("records that the book does not suit took %d bytes, and %d without one", other, unlearned)
		}
	})
}

// A book packs both kinds at one ratio, so only zstd shows that half of them deserve better.
func TestFramesThatAlternateInKindDoNotFoolTheTrials(t *testing.T) {
	for _, run := range []int{1, 30, 1000} {
		synctest.Test(t, func(t *testing.T) {
			var stream bytes.Buffer
			c, records, made := newConn(1, nil, &stream, newPacker()), workshop(1), 0
			carry(t, c, &stream, 7000, records)
			bookless, without := newConn(1, nil, &stream, c.packer), 0
			with, _ := carry(t, c, &stream, 20_000, func() []byte {
				frame := records()
				if made++; made/run%2 == 1 {
					frame = bytes.Repeat(frame[:18], 100)
				}
				bookless.Queue(1, frame)
				without, bookless.queued = without+len(bookless.queued), bookless.queued[:0]
				return frame
			})
			if with > without*4/5 {
				t.Errorf("runs of %d frames take %d bytes with a book, and %d without", run, with, without)
			}
		})
	}
}

func TestAPeerIsGivenEachNewBookBeforeItNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		c := newConn(1, nil, &stream, newPacker())
		books := map[dict.Book]bool{{}: true}
		for seed := range uint64(3) {
			c.packer = newPacker()
			c.phrasing.chooser = newPhrasing(&c.packer.learner).chooser
			carry(t, c, &stream, 7000, workshop(seed))
			if books[c.heardBook] {
				t.Errorf("vocabulary %d brought no new book", seed)
			}
			books[c.heardBook] = true
		}
	})
}

func TestAPhrasedFrameNeedsABookAndTheLengthThatItClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		c, records := newConn(1, nil, &stream, newPacker()), workshop(1)
		carry(t, c, &stream, 7000, records)
		c.QueueRecords(1, records())
		frame := bytes.Clone(c.queued)
		if _, got, err := bufferConn(bytes.NewBuffer(frame)).Receive(1 << 20); err == nil {
			t.Errorf("without a book it came as %d bytes", len(got))
		}
		frame[1]-- // the low bits of its length
		stream.Write(frame)
		if _, got, err := c.Receive(1 << 20); err == nil {
			t.Errorf("with a wrong length it came as %d bytes", len(got))
		}
	})
}

func TestAHurryDecidesWhichFramesArePhrased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		c, records := newConn(1, nil, &stream, newPacker()), workshop(1)
		carry(t, c, &stream, 7000, records)
		var long []byte
		for len(long) <= hurriedBytesMax {
			long = append(long, records()...)
		}
		for _, frame := range []struct {
			payload          []byte
			hurried, phrased bool
		}{{records(), false, true}, {records(), true, false}, {long, false, false}, {long, true, true}} {
			c.Hurried = frame.hurried
			if carry(t, c, &stream, 1, func() []byte { return frame.payload }); (c.arrived[:1][0] == packedPhrases) != frame.phrased {
				t.Errorf("%d bytes, hurried %t, began with %q", len(frame.payload), frame.hurried, c.arrived[:1])
			}
		}
	})
}

func TestAQuietConnectionTeachesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		c, records := newConn(1, nil, &stream, newPacker()), workshop(1)
		carry(t, c, &stream, 7000, func() []byte {
			time.Sleep(20 * time.Millisecond)
			return records()
		})
		if c.packer.learner.Best() != nil {
			t.Error("a book was learned at 90 kB a second")
		}
	})
}
