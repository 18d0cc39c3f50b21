// Package transport makes the framed, authenticated connections between members.
// It does not know what is sent.
package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/signal"
)

// A Conn carries frames to and from one authenticated member. One goroutine may
// send while another receives.
//
// A frame is its kind, its length and its bytes.
type Conn struct {
	Peer     causal.MemberID
	PeerName string // as its certificate says
	// Link is the link number that the handshake agreed on: format.Previous or format.Current.
	Link int

	wire   *wire
	out    sharedWriter
	in     *bufio.Reader
	spare  []byte // for the next payload
	queued []byte
	// ahead goes before queued. It has the large payloads, which are not copied.
	ahead [][]byte
	room  *room
	// newSpill is the Endpoint's.
	newSpill func(bytes int) Spill
	// leaveRoom, if set, ends the stay of the last frame.
	leaveRoom atomic.Pointer[func()]
	// onCallBack, if set, is told when the peer asks to be called.
	onCallBack func()
}

const (
	// headerBytes is enough to read a header and a short frame at once. TLS has its own buffer.
	headerBytes = 512
	// bufferBytes is the most that a frame is given before its bytes arrive, and half of what a sender keeps.
	bufferBytes = 128 << 10
)

func newConn(peer causal.MemberID, w *wire, r *room, secured io.ReadWriter) *Conn {
	return &Conn{Peer: peer, wire: w, room: r, out: newSharedWriter(secured), in: bufio.NewReaderSize(secured, headerBytes)}
}

// Queue adds a frame to what the next Flush sends. The kinds from 253 up are taken by signals.
// The payload may be in pieces, which must not change until then.
func (c *Conn) Queue(kind byte, payload ...[]byte) {
	length := 0
	for _, piece := range payload {
		length += len(piece)
	}
	if c.queued = codec.AppendUint(append(c.queued, kind), length); length > 2*bufferBytes {
		c.ahead, c.queued = append(append(c.ahead, c.queued), payload...), nil
		return
	}
	for _, piece := range payload {
		c.queued = append(c.queued, piece...)
	}
}

// Flush sends the queued frames.
func (c *Conn) Flush() error {
	err := c.out.write(c.ahead, c.queued)
	if c.ahead, c.queued = nil, c.queued[:0]; cap(c.queued) > 2*bufferBytes {
		c.queued = nil
	}
	return err
}

// Send sends one frame at once.
func (c *Conn) Send(kind byte, payload []byte) error {
	c.Queue(kind, payload)
	return c.Flush()
}

// Interject sends an empty frame at once, between any that another goroutine sends.
func (c *Conn) Interject(kind byte) error {
	return c.out.write(nil, []byte{kind, 0})
}

// Receive returns the next frame, whose payload the caller may keep. A frame
// over bytesMax is an error, and memory is spent only as its bytes arrive.
func (c *Conn) Receive(bytesMax int) (kind byte, payload []byte, err error) {
	c.leave()
	if kind, err = c.readKind(); err != nil {
		return 0, nil, err
	}
	c.wire.noteFrame()
	length, err := binary.ReadUvarint(c.in)
	if err != nil {
		return 0, nil, err
	}
	if length > uint64(bytesMax) {
		return 0, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", length, bytesMax)
	}
	if length >= bufferBytes {
		c.wire.largeSince = time.Now()
		defer func() { c.wire.endLarge(err) }()
	}
	if length > hugeBytes {
		payload, err = c.readHuge(int(length))
	} else if length > 0 {
		payload, err = c.read(c.spare, int(length))
		c.spare = nil
	}
	return kind, payload, err
}

// Reuse gives back a payload, which the next Receive may overwrite.
func (c *Conn) Reuse(payload []byte) {
	if len(payload) <= hugeBytes { // a larger one has its room only until then
		c.spare = payload[:0]
	}
}

// read appends n bytes to a buffer, which grows only as they arrive.
func (c *Conn) read(buf []byte, n int) ([]byte, error) {
	for n > 0 {
		step := min(n, max(bufferBytes, len(buf)))
		buf = slices.Grow(buf, step)[:len(buf)+step]
		if _, err := io.ReadFull(c.in, buf[len(buf)-step:]); err != nil {
			return nil, err
		}
		n -= step
	}
	return buf, nil
}

// Silence returns for how long Receive has been waiting for a byte, unless the frame crawls on a line that has lately lost one.
func (c *Conn) Silence() time.Duration {
	if c.wire.patient() {
		return 0
	}
	return c.wire.waiting()
}

// Unread returns for how long nothing has been reading the socket.
func (c *Conn) Unread() time.Duration {
	w := c.wire
	if w.waitingSince.Load() != 0 {
		return 0
	}
	return time.Since(w.opened) - time.Duration(w.readEnded.Load())
}

// Stuck returns for how long a write has waited for its window with nothing acknowledged, and no Receive beside it.
// dead says that this is twice the silence that is borne, or that a later handshake shows the line not to be to blame.
// That proves nothing at an end which sends more than its peer may be ready to read.
func (c *Conn) Stuck() (stuck time.Duration, dead bool) {
	w := c.wire
	since := w.stuckSince.Load()
	if since == nil {
		return 0, false
	}
	stuck = time.Since(*since)
	return stuck, stuck > 2*w.patience.bears(w.timeout) || stuck > w.timeout && w.patience.promptSince(*since)
}

// Slow reports whether its peer's line has lately been slow, so that the connection bears more silence.
func (c *Conn) Slow() bool { return c.wire.patience.slow() }

// Began returns when something took the call.
func (c *Conn) Began() time.Time { return c.wire.opened }

// BearStalls lets a write wait for as long as Receive keeps hearing from the peer.
func (c *Conn) BearStalls() { c.wire.bearsStalls.Store(true) }

// Crawling reports whether a large frame is part-way in, and its bytes have been coming for some time.
func (c *Conn) Crawling() bool { return c.wire.crawling.Load() }

// Waited returns for how long in all Receive has waited for bytes.
func (c *Conn) Waited() time.Duration { return time.Duration(c.wire.waited.Load()) + c.wire.waiting() }

// AwaitStandstill returns once no byte has arrived at either end for two timeouts, or when ctx ends.
// A write that is blocked bears much longer than that, and only a Receive beside it would notice.
func (c *Conn) AwaitStandstill(ctx context.Context) {
	const looksPerTimeout = 5
	w := c.wire
	arrived := func() uint64 { return w.own.Received.Load() + w.own.Sent.Load() - uint64(unacknowledged(w.Conn)) }
	for last, movedAt := arrived(), time.Now(); time.Since(movedAt) < 2*w.patience.bears(w.timeout) && signal.Sleep(ctx, w.timeout/looksPerTimeout); {
		if now := arrived(); now != last {
			last, movedAt = now, time.Now()
		}
	}
}

// Traffic returns this connection's bytes on the wire so far.
func (c *Conn) Traffic() *Traffic { return &c.wire.own }

// Close ends the connection at once, and with it any call in progress.
func (c *Conn) Close() { _ = c.wire.Close() }

// Abort is Close, and also throws away the bytes that have yet to leave this machine.
func (c *Conn) Abort() {
	if socket, ok := c.wire.Conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // if that failed, they are only sent
	}
	c.Close()
}

// CloseWith closes the connection when ctx ends, or when the returned function is called.
func (c *Conn) CloseWith(ctx context.Context) func() {
	stop := context.AfterFunc(ctx, c.Close)
	return func() {
		stop()
		c.Close()
		c.leave()
	}
}
