package delta

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/replication/transport"
)

// A holder fills its parcel as fast as the line allows, and stages from that as fast as its core and its disk do.
// If it took each part only when it had staged the last, every member would keep the pace of the slowest above it.
// See journal/a-holder-reads-ahead.md.

// partsFrom returns a function that gives a connection's parts, the first of which has some number.
// After an error the transfer can be resumed: any part that has come and has not been given is in no parcel.
func (r *Receiver) partsFrom(conn *transport.Conn, number int) (next func() (partFrames, error)) {
	p := r.filling
	if p == nil || !p.use() {
		return func() (partFrames, error) { return receiveFrames(conn) }
	}
	p.release()
	fetching, end := context.WithCancelCause(context.Background())
	r.Go(func() { end(p.fetch(conn)) })
	return func() (partFrames, error) {
		f, _, err := p.read(fetching, number)
		if errors.Is(err, context.Canceled) { // the fetch may have added this part just before it ended
			f, _, err = p.read(fetching, number)
		}
		if errors.Is(err, context.Canceled) {
			return f, context.Cause(fetching)
		} else if err == nil {
			number++
			p.noteStaged(number)
		}
		return f, err
	}
}

// fetch adds a connection's parts until it has had the last, or the connection fails.
func (p *parcel) fetch(conn *transport.Conn) error {
	for {
		f, err := receiveFrames(conn)
		if err != nil {
			return err
		} else if p.add(f); f.last() {
			return nil
		}
	}
}

func (p *parcel) noteStaged(parts int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.staged = parts
}

// unstaged returns the bytes that this member has fetched, and has yet to take. p may be nil.
func (p *parcel) unstaged() uint64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.staging || p.staged == len(p.parts) {
		return 0
	}
	return uint64(p.size() - p.parts[p.staged].offset)
}
