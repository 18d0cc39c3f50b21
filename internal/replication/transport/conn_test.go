package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"runtime"
	"testing"
)

var testPacker = newPacker()

func bufferConn(stream *bytes.Buffer) *Conn { return newConn(1, nil, stream, testPacker) }

func TestFramesComeOutAsTheyWentInAndShrink(t *testing.T) {
	var stream bytes.Buffer
	c := bufferConn(&stream)
	edit := []byte(`{"wagon": "31 80 4955 123-4", "work": "brake pad replaced on the second axle", "crew": "night shift"}`)
	noise := make([]byte, 4096)
	_, _ = rand.Read(noise)
	for i, payload := range [][]byte{nil, bytes.Repeat([]byte("large"), 1<<18), edit, bytes.Repeat(edit, 8), noise, make([]byte, 2<<20)} {
		if err := c.Send(byte(i), payload); err != nil {
			t.Fatal(err)
		}
		if i == 3 && stream.Len() > 2*len(edit) || stream.Len() > len(payload)+8 {
			t.Errorf("frame %d, of %d bytes, took %d", i, len(payload), stream.Len())
		}
		if kind, got, err := c.Receive(2 << 20); err != nil || kind != byte(i) || !bytes.Equal(got, payload) {
			t.Fatalf("frame %d came as kind %d, %d bytes, %v", i, kind, len(got), err)
		}
	}
}

func TestAHurriedFrameShrinksAndMustHaveTheLengthThatItClaims(t *testing.T) {
	var stream bytes.Buffer
	c, payload := bufferConn(&stream), bytes.Repeat([]byte("brake pad"), 100)
	c.Hurried = true
	_ = c.Send(1, payload)
	frame := bytes.Clone(stream.Bytes())
	if _, got, err := c.Receive(1 << 10); err != nil || !bytes.Equal(got, payload) || len(frame) > len(payload)/2 {
		t.Errorf("%d bytes were sent as %d, and came as %d, %v", len(payload), len(frame), len(got), err)
	}
	frame[1]-- // the low bits of its length
	if _, got, err := bufferConn(bytes.NewBuffer(frame)).Receive(1 << 10); err == nil {
		t.Errorf("a frame that claimed %d bytes came as %d", len(payload)-1, len(got))
	}
}

func TestAFramesLengthAloneCostsNoMemory(t *testing.T) {
	for _, limit := range []int{1 << 20, 1 << 30} {
		for _, packed := range []uint64{0, 4, 1 << 29} {
			header := binary.AppendUvarint(binary.AppendUvarint([]byte{1}, 1<<30), packed)
			c := bufferConn(bytes.NewBuffer(append(header, "some"...)))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, _, err := c.Receive(limit)
			runtime.ReadMemStats(&after)
			if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 16<<20 {
				t.Errorf("a claim of 1 GiB in %d bytes, under a limit of %d, took %d bytes and gave: %v", packed, limit, spent, err)
			}
		}
	}
}

func TestAFrameUnpacksToNoMoreThanItClaims(t *testing.T) {
	huge := make([]byte, 64<<20)
	for name, packed := range map[string][]byte{"zstd": testPacker.encoder.EncodeAll(huge, nil), "S2": packLightly(huge, nil)} {
		header := binary.AppendUvarint(binary.AppendUvarint([]byte{1}, 1<<10), uint64(len(packed)))
		c := bufferConn(bytes.NewBuffer(append(header, packed...)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := c.Receive(1 << 20)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 16<<20 {
			t.Errorf("64 MiB of %s that claimed to be 1 KiB took %d bytes and gave: %v", name, spent, err)
		}
	}
}

func FuzzFrames(f *testing.F) {
	var stream bytes.Buffer
	_ = bufferConn(&stream).Send(7, bytes.Repeat([]byte("payload"), 100))
	f.Add(stream.Bytes())
	f.Add([]byte("\x07\x07\x00payload"))
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 1 << 10
		c := bufferConn(bytes.NewBuffer(data))
		for range 100 {
			_, payload, err := c.Receive(limit)
			if err != nil {
				break
			} else if len(payload) > limit {
				t.Fatalf("a frame of %d bytes got through", len(payload))
			}
		}
	})
}

func TestSharedFramesComeOutAsTheyWentIn(t *testing.T) {
	var stream bytes.Buffer
	c := bufferConn(&stream)
	payload := bytes.Repeat([]byte("brake pad "), 1000)
	for i := range 6 {
		payload[0] = byte(i / 2) // the same buffer, with each content twice
		c.QueueShared(1, payload)
		if err := c.Flush(); err != nil {
			t.Fatal(err)
		}
		if _, got, err := c.Receive(len(payload)); err != nil || !bytes.Equal(got, payload) {
			t.Fatalf("frame %d came as %.20q, %v", i, got, err)
		}
	}
}
