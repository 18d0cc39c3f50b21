package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/dict"
)

// A Conn carries frames to and from one authenticated member. One goroutine may
// send while another receives.
//
// A frame is its kind, its length, its length when compressed or else zero, and
// its bytes.
type Conn struct {
	Peer causal.MemberID
	// Hurried is the sender's to set. It spends bytes to save CPU at both ends.
	Hurried bool

	wire   *wire
	packer *packer
	out    io.Writer
	in     *bufio.Reader

	// The sender's.
	queued, packed []byte
	phrasing       phrasing
	// The receiver's.
	arrived   []byte
	heardBook dict.Book
}

func newConn(peer causal.MemberID, w *wire, secured io.ReadWriter, p *packer) *Conn {
	return &Conn{Peer: peer, wire: w, packer: p, out: secured, in: bufio.NewReaderSize(secured, packBytesMin), phrasing: newPhrasing(&p.learner)}
}

// Queue adds a frame to what the next Flush sends. The last kind, 255, is taken.
func (c *Conn) Queue(kind byte, payload []byte) { c.queuePacked(kind, payload, c.pack(payload)) }

// pack returns payload's compressed form, which lasts until the next call, or a short payload itself.
func (c *Conn) pack(payload []byte) []byte {
	switch {
	case len(payload) < packBytesMin:
		return payload
	case c.Hurried && len(payload) <= hurriedBytesMax:
		c.packed = packLightly(payload, c.packed[:0])
	default:
		c.packed = c.packer.encoder.EncodeAll(payload, c.packed[:0])
	}
	return c.packed
}

// QueueShared is Queue for a payload that other connections are about to send too.
func (c *Conn) QueueShared(kind byte, payload []byte) {
	c.packed = c.packer.packShared(payload, c.packed[:0])
	c.queuePacked(kind, payload, c.packed)
}

// queuePacked queues packed in the payload's place, if it is shorter.
func (c *Conn) queuePacked(kind byte, payload, packed []byte) {
	c.queued = binary.AppendUvarint(append(c.queued, kind), uint64(len(payload)))
	if len(packed) >= len(payload) {
		c.queued = append(append(c.queued, 0), payload...)
	} else {
		c.queued = append(binary.AppendUvarint(c.queued, uint64(len(packed))), packed...)
	}
}

// Flush sends the queued frames.
func (c *Conn) Flush() error {
	_, err := c.out.Write(c.queued)
	c.queued, c.packed, c.phrasing.codes = reusable(c.queued), reusable(c.packed), reusable(c.phrasing.codes)
	return err
}

// reusable empties a buffer, and lets go of one that a rare large frame grew.
func reusable(buf []byte) []byte {
	if cap(buf) > windowBytes {
		return nil
	}
	return buf[:0]
}

// Send sends one frame at once.
func (c *Conn) Send(kind byte, payload []byte) error {
	c.Queue(kind, payload)
	return c.Flush()
}

// Receive returns the next frame, whose payload the caller may keep. A frame
// over bytesMax is an error, and memory is spent only as its bytes arrive.
func (c *Conn) Receive(bytesMax int) (kind byte, payload []byte, err error) {
	if kind, payload, err = c.receive(bytesMax); err != nil || kind != kindBook {
		return kind, payload, err
	}
	if err := c.hearBook(payload); err != nil {
		return 0, nil, err
	}
	return c.receive(bytesMax) // a book comes with the first frame that may need it
}

func (c *Conn) receive(bytesMax int) (kind byte, payload []byte, err error) {
	if kind, err = c.in.ReadByte(); err != nil {
		return 0, nil, err
	}
	length, err := binary.ReadUvarint(c.in)
	if err != nil {
		return 0, nil, err
	}
	packed, err := binary.ReadUvarint(c.in)
	if err != nil {
		return 0, nil, err
	}
	if max(length, packed) > uint64(bytesMax) {
		return 0, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", max(length, packed), bytesMax)
	}
	if packed == 0 {
		payload, err = c.read(nil, int(length))
		return kind, payload, err
	}
	if c.arrived, err = c.read(c.arrived, int(packed)); err != nil {
		return 0, nil, err
	}
	if c.arrived[0] == packedPhrases {
		payload, err = c.unphrase(c.arrived[1:], int(length))
	} else {
		payload, err = c.packer.unpack(c.arrived, int(length))
	}
	if c.arrived = reusable(c.arrived); err != nil {
		return 0, nil, err
	}
	return kind, payload, nil
}

// read appends n bytes to buf, which grows only as they arrive.
func (c *Conn) read(buf []byte, n int) ([]byte, error) {
	for n > 0 {
		step := min(n, max(windowBytes, len(buf)))
		buf = slices.Grow(buf, step)[:len(buf)+step]
		if _, err := io.ReadFull(c.in, buf[len(buf)-step:]); err != nil {
			return nil, err
		}
		n -= step
	}
	return buf, nil
}

// Silence returns for how long Receive has been waiting for a byte.
func (c *Conn) Silence() time.Duration {
	if since := c.wire.waitingSince.Load(); since != 0 {
		return time.Since(c.wire.opened) - time.Duration(since)
	}
	return 0
}

// Traffic returns this connection's bytes on the wire so far.
func (c *Conn) Traffic() *Traffic { return &c.wire.own }

// Close ends the connection at once, and with it any call in progress.
func (c *Conn) Close() { _ = c.wire.Close() }
