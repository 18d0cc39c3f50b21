package shaper

import (
	"bytes"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// window bounds the bytes in flight on one flow, as TCP's receive window would.
	window = 4 << 20
	// turn is how long one flow may book a line at once, so that flows share it fairly.
	turn        = 2 * tick
	packetBytes = 1400
	// minRetransmit is Linux's least retransmission timeout.
	minRetransmit = 200 * time.Millisecond
)

// link is one proxied connection: a flow each way.
type link struct {
	flows  [2]flow
	closed bool
}

// flow carries one direction of a link.
type flow struct {
	link     *link
	src, dst int // sockets
	from, to *port
	state    State

	data   bytes.Buffer
	chunks []chunk       // divides data by when it is due
	sentAt time.Duration // when the last chunk will have left the sender's line

	readable bool // src may have bytes
	closing  bool // src has hung up, perhaps with bytes still to read
	ended    bool // src has been read to its end
	listed   bool // on the shard's busy list
}

type chunk struct {
	bytes int
	due   time.Duration
}

func newLink(in, out int, caller, callee *port) *link {
	l := &link{}
	l.flows[0] = flow{link: l, src: in, dst: out, from: caller, to: callee}
	l.flows[1] = flow{link: l, src: out, dst: in, from: callee, to: caller}
	return l
}

// take reads what the sender has written, if its line and the window have room.
func (f *flow) take(now time.Duration, links Links, buf []byte) {
	if !f.readable || f.ended || f.data.Len() >= window || f.sentAt > now+turn/2 {
		return
	}
	if f.from.limit.Load()+f.to.limit.Load() > 0 { // a whole buffer would take a thin line for seconds
		buf = buf[:min(len(buf), 2*packetBytes)]
	}
	n, err := unix.Read(f.src, buf)
	switch {
	case err == unix.EINTR:
		return
	case err == unix.EAGAIN:
		f.readable = false
		return
	case n <= 0:
		f.ended, n = true, 0 // the close travels as an empty chunk
	}
	f.readable = n == len(buf) || f.closing && !f.ended
	f.data.Write(buf[:n])
	f.chunks = append(f.chunks, chunk{n, f.arrival(now, links, n)})
}

// arrival books both members' lines for n bytes, and returns when they arrive.
func (f *flow) arrival(now time.Duration, links Links, n int) time.Duration {
	f.sentAt = f.from.book(f.to, now, n, links)
	// Bytes wait half a tick to be read and half a tick to be written, on average.
	due := f.sentAt + links.RoundTrip/2 - tick
	if links.Loss == 0 || rand.Float64() < math.Pow(1-links.Loss, float64(n/packetBytes+1)) {
		return due
	}
	if len(f.chunks) > 0 { // a busy flow learns of a loss from the packets behind it
		return due + links.RoundTrip*5/4
	}
	return due + links.RoundTrip + minRetransmit
}

// deliver writes what is due, and reports whether the link is still alive.
func (f *flow) deliver(now time.Duration) bool {
	if f.state == BlackHole {
		return !f.link.flows[0].ended || !f.link.flows[1].ended
	}
	due, size := 0, 0
	for ; due < len(f.chunks) && f.chunks[due].due <= now; due++ {
		size += f.chunks[due].bytes
	}
	if size > 0 {
		n, err := unix.Write(f.dst, f.data.Bytes()[:size])
		if err != nil && err != unix.EAGAIN && err != unix.EINTR {
			return false
		}
		n = max(n, 0)
		f.data.Next(n)
		f.from.up.bytes.Add(int64(n))
		f.to.down.bytes.Add(int64(n))
		if n < size { // the receiver is slow: offer the rest again shortly
			due--
			f.chunks[due] = chunk{size - n, now + turn}
		}
	}
	if due > 0 {
		f.chunks = f.chunks[:copy(f.chunks, f.chunks[due:])]
	}
	return !f.ended || len(f.chunks) > 0
}
