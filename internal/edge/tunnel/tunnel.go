// Package tunnel carries a call's messages between an edge and its parent, over an HTTP connection that has been
// upgraded. Each message is its length and its bytes. An empty one is a heartbeat.
package tunnel

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/signal"
)

const (
	// heartbeat is the longest that an end sends nothing, and silenceMax how long the other waits for a byte.
	heartbeat, silenceMax = 5 * time.Second, 20 * time.Second
	// sendMax bounds the wait for a line that takes nothing.
	sendMax = 2 * time.Minute
)

// ErrSilent ends a call whose line has gone without a word.
var ErrSilent = errors.New("the other end has fallen silent")

// A Conn is either end of a tunnel, and a [peercall.Conn]. Its messages must not be empty.
type Conn struct {
	peer   causal.MemberID
	stream io.ReadWriteCloser
	closed atomic.Bool
	silent atomic.Bool
	done   chan struct{}
	beats  sync.WaitGroup

	in        *bufio.Reader
	spare     []byte // for the next message
	readLimit *time.Timer

	sending   signal.Mutex // guards the rest
	out       []byte
	sentAt    time.Time
	sendLimit *time.Timer
}

// New returns an end, which owns the stream, and must be closed. peer is zero at the parent's end.
func New(stream io.ReadWriteCloser, peer causal.MemberID) *Conn {
	c := &Conn{peer: peer, stream: stream, done: make(chan struct{}), sending: signal.NewMutex(), sentAt: time.Now()}
	c.in, c.readLimit, c.sendLimit = bufio.NewReader(patientReader{c}), c.newLimit(), c.newLimit()
	c.beats.Go(c.beat)
	return c
}

// newLimit returns a timer that is stopped, and that ends the call if it ever runs out.
func (c *Conn) newLimit() *time.Timer {
	limit := time.AfterFunc(sendMax, func() {
		c.silent.Store(true)
		c.hangUp()
	})
	limit.Stop()
	return limit
}

func (c *Conn) beat() {
	ticks := time.NewTicker(heartbeat / 2)
	defer ticks.Stop()
	for {
		select {
		case <-c.done:
			return
		case <-ticks.C:
		}
		if c.sending.TryLock() {
			if time.Since(c.sentAt) >= heartbeat/2 {
				_ = c.send(nil) // a failure ends the call
			}
			c.sending.Unlock()
		}
	}
}

// Peer returns the member that the edge has called.
func (c *Conn) Peer() causal.MemberID { return c.peer }

// Via returns Peer, since a site measures its lines afresh whenever its tunnels go another way.
func (c *Conn) Via() causal.MemberID { return c.peer }

// Send waits while the line is full.
func (c *Conn) Send(message []byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	return c.send(message)
}

func (c *Conn) send(message []byte) error {
	c.out = codec.AppendBytes(c.out[:0], message)
	c.sendLimit.Reset(sendMax)
	_, err := c.stream.Write(c.out)
	c.sendLimit.Stop()
	c.sentAt = time.Now()
	return c.endIf(err)
}

// Receive returns the next message. One of over bytesMax bytes ends the call.
func (c *Conn) Receive(bytesMax int) ([]byte, error) {
	for {
		switch length, err := binary.ReadUvarint(c.in); {
		case err != nil:
			return nil, c.endIf(err)
		case length > uint64(bytesMax):
			return nil, c.endIf(codec.ErrMalformed)
		case length > 0:
			message := slices.Grow(c.spare, int(length))[:length]
			c.spare = nil
			_, err := io.ReadFull(c.in, message)
			return message, c.endIf(err)
		}
	}
}

// Reuse gives back a message, which the next Receive may overwrite.
func (c *Conn) Reuse(message []byte) { c.spare = message[:0] }

// A patientReader fails a read of the stream that brings nothing for too long.
type patientReader struct{ *Conn }

func (r patientReader) Read(p []byte) (int, error) {
	r.readLimit.Reset(silenceMax)
	defer r.readLimit.Stop()
	return r.stream.Read(p)
}

// endIf ends the call after an error, and returns why.
func (c *Conn) endIf(err error) error {
	if err == nil {
		return nil
	} else if c.hangUp(); c.silent.Load() {
		return ErrSilent
	}
	return err
}

func (c *Conn) hangUp() {
	if !c.closed.Swap(true) {
		close(c.done)
		_ = c.stream.Close() // nothing more is wanted of it
	}
}

// Close ends the call at once. It may be called more than once.
func (c *Conn) Close() {
	c.hangUp()
	c.beats.Wait()
}
