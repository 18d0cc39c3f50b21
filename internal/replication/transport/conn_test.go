package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

func bufferConn(stream *bytes.Buffer) *Conn {
	return newConn(1, &wire{strain: new(strain)}, new(room), stream)
}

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

const timeout = 5 * time.Second

// pipe returns a connection of an endpoint's, and its other end.
func (e *Endpoint) pipe(t *testing.T) (near *Conn, far net.Conn) {
	socket, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	w := &wire{Conn: socket, total: &e.Traffic, strain: &e.strain, uplink: &e.uplink, timeout: timeout, opened: time.Now()}
	near = newConn(1, w, &e.room, w)
	near.newSpill = e.NewSpill
	return near, far
}

func TestALineThatHasLostASlowFrameIsPatientWithTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, pieceBytes = 8, 32 << 10
		var e Endpoint
		receive := func() error {
			c, far := e.pipe(t)
			defer c.Close()
			go func() {
				_, err := far.Write(binary.AppendUvarint([]byte{1}, pieces*pieceBytes))
				for i := 0; i < pieces && err == nil; i++ {
					if time.Sleep(timeout / 2); i == pieces/2 {
						time.Sleep(timeout)
					}
					if c.Silence() > timeout {
						t.Error("its link would be replaced")
					}
					_, err = far.Write(make([]byte, pieceBytes))
				}
			}()
			_, _, err := c.Receive(1 << 20)
			return err
		}
		if first, second := receive(), receive(); first == nil || second != nil {
			t.Errorf("the first try gave %v, and the second %v", first, second)
		}
		idle, _ := e.pipe(t)
		began := time.Now()
		if _, _, err := idle.Receive(1); err == nil || time.Since(began) != timeout {
			t.Errorf("silence between frames gave %v after %v", err, time.Since(began))
		}
	})
}

func TestFewHugeFramesAreHeldAtOnceAndASlowOneKeepsNoneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Endpoint
		var held atomic.Int32
		for range 3 * hugeMax {
			c, far := e.pipe(t)
			go func() {
				_, _ = far.Write(append(binary.AppendUvarint([]byte{1}, hugeBytes+1), make([]byte, hugeBytes+1)...))
			}()
			go func() {
				if _, _, err := c.Receive(2 * hugeBytes); err == nil {
					held.Add(1)
				}
			}()
		}
		if synctest.Wait(); held.Load() != hugeMax {
			t.Errorf("%d are held at once", held.Load())
		}
		if time.Sleep(2 * timeout); held.Load() != 3*hugeMax {
			t.Errorf("only %d have come", held.Load())
		}
	})
}

// Each peer sends all but the end of a huge frame, and then a byte now and again.
func TestManySlowPeersHoldNoMoreMemoryThanAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers, frameBytes, slowBytes = 16, 5 << 20, 100
		e := Endpoint{NewSpill: spillTo(t.TempDir())}
		frame := append(binary.AppendUvarint([]byte{1}, frameBytes), make([]byte, frameBytes-slowBytes)...)
		var running sync.WaitGroup
		for range peers {
			c, far := e.pipe(t)
			running.Go(func() { _, _, _ = c.Receive(frameBytes); c.Close() })
			running.Go(func() {
				_, err := far.Write(frame)
				for i := 0; i < slowBytes && err == nil; i++ {
					time.Sleep(timeout / 2)
					_, err = far.Write([]byte{0})
				}
			})
		}
		time.Sleep(peers * timeout)
		var memory runtime.MemStats
		runtime.GC()
		if runtime.ReadMemStats(&memory); memory.HeapAlloc > 4*hugeMax*frameBytes {
			t.Errorf("the bytes of %d huge frames are held: %d MiB", e.Traffic.Received.Load()/(frameBytes-slowBytes), memory.HeapAlloc>>20)
		}
		running.Wait()
	})
}

func spillTo(dir string) func(int) Spill {
	return func(bytes int) Spill { return disk.Scratch(vfs.Default, dir, bytes) }
}

// sendHuge sends one frame on a new connection, and returns the receiving end.
func (e *Endpoint) sendHuge(t *testing.T, payload []byte) *Conn {
	c, far := e.pipe(t)
	go func() { _, _ = far.Write(append(binary.AppendUvarint([]byte{1}, uint64(len(payload))), payload...)) }()
	return c
}

func TestWholeHugeFramesWaitOnTheDiskWhileOthersAreSlowToBeDealtWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := Endpoint{NewSpill: spillTo(t.TempDir())}
		var held atomic.Int32
		var running sync.WaitGroup
		for range 3 * hugeMax {
			c := e.sendHuge(t, make([]byte, hugeBytes+1))
			running.Go(func() {
				defer c.CloseWith(t.Context())()
				if _, _, err := c.Receive(2 * hugeBytes); err != nil || held.Add(1) > hugeMax {
					t.Errorf("%d are held at once: %v", held.Load(), err)
				}
				time.Sleep(20 * timeout)
				held.Add(-1)
			})
		}
		began := time.Now()
		if running.Wait(); time.Since(began) != 3*20*timeout {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

// A badSpill takes only some bytes, and may flip one of them.
type badSpill struct {
	bytes []byte
	room  int
	flip  byte
}

func (s *badSpill) Write(p []byte) (int, error) {
	defer clear(p)
	if len(s.bytes)+len(p) > s.room {
		return 0, syscall.ENOSPC
	}
	s.bytes = append(s.bytes, p...)
	s.bytes[0] |= s.flip
	return len(p), nil
}

func (s *badSpill) ReadAt(p []byte, at int64) (int, error) { return copy(p, s.bytes[at:]), nil }
func (s *badSpill) Close() error                           { return nil }

func TestAHugeFrameIsWholeOrFailsWhateverTheDiskDoes(t *testing.T) {
	payload := make([]byte, hugeBytes+1)
	_, _ = rand.Read(payload[1:])
	for _, spill := range []*badSpill{{room: 0}, {room: hugeBytes / 2}, {room: hugeBytes}, {room: 2 * hugeBytes}, {room: 2 * hugeBytes, flip: 1}} {
		e := Endpoint{NewSpill: func(int) Spill { return spill }}
		c := e.sendHuge(t, payload)
		if _, got, err := c.Receive(2 * hugeBytes); (err != nil) != (spill.flip != 0) || err == nil && !bytes.Equal(got, payload) {
			t.Errorf("with room for %d bytes, %d came: %v", spill.room, len(got), err)
		}
		c.leave()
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

func TestAConnectionIsUnreadFromTheEndOfOneReadUntilTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Endpoint
		c, far := e.pipe(t)
		defer c.Close()
		received := make(chan error)
		go func() {
			_, _, err := c.Receive(1)
			received <- err
		}()
		if time.Sleep(time.Second); c.Unread() != 0 {
			t.Errorf("it is unread for %s while its reader waits", c.Unread())
		}
		if _, err := far.Write([]byte{1, 0}); errors.Join(err, <-received) != nil {
			t.Fatal("no frame has crossed")
		}
		if time.Sleep(2 * time.Second); c.Unread() != 2*time.Second {
			t.Errorf("two seconds after a frame it is unread for %s", c.Unread())
		}
	})
}
