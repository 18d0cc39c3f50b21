package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func bufferConn(stream *bytes.Buffer) *Conn { return newConn(1, nil, stream) }

func TestFramesComeOutAsTheyWentIn(t *testing.T) {
	var stream bytes.Buffer
	c := bufferConn(&stream)
	edit := []byte(`{"wagon": "31 80 4955 123-4", "work": "brake pad replaced on the second axle", "crew": "night shift"}`)
	noise := make([]byte, 4096)
	_, _ = rand.Read(noise)
	for i, payload := range [][]byte{nil, bytes.Repeat([]byte("large"), 1<<18), edit, bytes.Repeat(edit, 8), noise, make([]byte, 2<<20)} {
		if err := c.Send(byte(i), payload); err != nil {
			t.Fatal(err)
		}
		if stream.Len() > len(payload)+8 {
			t.Errorf("frame %d, of %d bytes, took %d", i, len(payload), stream.Len())
		}
		if kind, got, err := c.Receive(2 << 20); err != nil || kind != byte(i) || !bytes.Equal(got, payload) {
			t.Fatalf("frame %d came as kind %d, %d bytes, %v", i, kind, len(got), err)
		}
	}
}

func TestAFramesLengthAloneCostsNoMemory(t *testing.T) {
	for _, limit := range []int{1 << 20, 1 << 30} {
		header := binary.AppendUvarint([]byte{1}, 1<<30)
		c := bufferConn(bytes.NewBuffer(append(header, "some"...)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := c.Receive(limit)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 16<<20 {
			t.Errorf("a claim of 1 GiB, under a limit of %d, took %d bytes and gave: %v", limit, spent, err)
		}
	}
}

func TestAWireFailsWhenItsPeerIsSilent(t *testing.T) {
	socket, peer := net.Pipe()
	defer peer.Close()
	w := &wire{Conn: socket, total: new(Traffic), timeout: time.Millisecond, opened: time.Now()}
	if _, err := w.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read gave %v", err)
	}
}

func FuzzFrames(f *testing.F) {
	var stream bytes.Buffer
	_ = bufferConn(&stream).Send(7, bytes.Repeat([]byte("payload"), 100))
	f.Add(stream.Bytes())
	f.Add([]byte("\x07\x07payload"))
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
