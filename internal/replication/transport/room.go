package transport

import (
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"time"
)

// A member holds hugeMax frames of over hugeBytes at a time. The rest wait on its disk, or else in their senders' sockets.
const hugeBytes, hugeMax = 2 << 20, 2

// wholeStay is how many timeouts a frame that has come whole may keep its place. Only this member's own work can take that long.
const wholeStay = 120

var errSpillDamaged = errors.New("a frame was damaged while it waited on the disk")

// A Spill is a file with no name, in which a huge frame waits until it is whole.
type Spill interface {
	io.Writer
	io.ReaderAt
	io.Closer
}

// A room keeps down the memory that one member's huge frames take, since each is held whole, and twice while it is decoded.
type room struct {
	single bool // it has one place
	once   sync.Once
	places chan struct{}
}

// FitMemory has a small member hold one huge frame at a time. It must be called before any connection is made.
func (e *Endpoint) FitMemory(memory int64) {
	const memoryPerPlace = 128 << 20
	e.room.single = memory < hugeMax*memoryPerPlace
}

// enter waits for a place. That is given up by leave, or else after stay, so that no slow peer keeps the others out.
func (r *room) enter(stay time.Duration) (leave func()) {
	r.once.Do(func() {
		if r.places = make(chan struct{}, hugeMax); r.single {
			r.places = make(chan struct{}, 1)
		}
	})
	r.places <- struct{}{}
	lapse := time.AfterFunc(stay, func() { <-r.places })
	return func() {
		if lapse.Stop() {
			<-r.places
		}
	}
}

// readHuge takes a place in the room only once the frame is whole, so a slow peer costs no memory.
// If the disk will not take it, the frame comes into memory, and has its place only for a while.
func (c *Conn) readHuge(length int) ([]byte, error) {
	var spill Spill
	if c.newSpill != nil {
		spill = c.newSpill(length)
	}
	if spill == nil {
		c.leaveRoom.Store(new(c.room.enter(c.wire.timeout / 2)))
		return c.read(nil, length)
	}
	defer spill.Close()
	spilt, sum, refused, err := c.spill(spill, length)
	if err != nil {
		return nil, err
	}
	rest, stay := length-spilt-len(refused), wholeStay*c.wire.timeout
	if rest > 0 {
		stay = c.wire.timeout / 2
	}
	c.leaveRoom.Store(new(c.room.enter(stay)))
	payload := make([]byte, spilt)
	if n, err := spill.ReadAt(payload, 0); n < spilt || crc32.ChecksumIEEE(payload) != sum {
		return nil, errors.Join(errSpillDamaged, err)
	}
	return c.read(append(payload, refused...), rest)
}

// spill copies a frame to a file, up to a piece that this refuses.
func (c *Conn) spill(to Spill, length int) (spilt int, sum uint32, refused []byte, _ error) {
	piece, scratch := make([]byte, bufferBytes/2), make([]byte, bufferBytes/2) // a write may scramble its bytes
	for ; spilt < length; spilt += len(piece) {
		piece = piece[:min(len(piece), length-spilt)]
		if _, err := io.ReadFull(c.in, piece); err != nil {
			return 0, 0, nil, err
		}
		if _, err := to.Write(scratch[:copy(scratch, piece)]); err != nil {
			return spilt, sum, piece, nil
		}
		sum = crc32.Update(sum, crc32.IEEETable, piece)
	}
	return spilt, sum, nil, nil
}

// leave gives up the place of the last frame, if it has one.
func (c *Conn) leave() {
	if leave := c.leaveRoom.Swap(nil); leave != nil {
		(*leave)()
	}
}
