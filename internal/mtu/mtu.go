// Package mtu gets calls through a line that drops large packets in silence, as many tunnels do.
//
// On such a line a call connects, and then stalls at its first full packet. Linux tries smaller ones only if a sysctl
// is set. So a [Dialer] looks at each connection as it is closed, and after such a stall it asks for small segments
// in its next calls to that address. The other end then sends small ones too.
package mtu

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// SmallSegment fits in the 1,280 bytes that any line for IPv6 must carry.
	SmallSegment = 1200
	// smallFor is how long calls stay small once that has proved right. If it still is, that then costs one more stall.
	smallFor = time.Hour
	// trialFor is how long they do after a stall that may have had another cause, and trialEvery how often they try that
	// in vain.
	trialFor, trialEvery = 30 * time.Second, 10 * time.Minute
	// stallMin is the least age at which a connection has stalled, and was not just closed in the middle of a loss.
	stallMin = 2 * time.Second
	// youngBytes is the most that a connection can have carried one way, if no full packet has gone that way.
	youngBytes = 16 << 10
)

// A Dialer is safe for concurrent use. The zero value is ready.
type Dialer struct {
	mu    sync.Mutex
	lines map[string]line // by address
	small map[*conn]bool  // the open connections with small segments
}

// Dial makes a TCP connection as base would.
func (d *Dialer) Dial(ctx context.Context, base net.Dialer, address string) (net.Conn, error) {
	d.mu.Lock()
	small := d.lines[address].callsSmall(time.Now())
	d.mu.Unlock()
	if control := base.Control; small {
		base.Control = func(network, address string, socket syscall.RawConn) error {
			if err := socket.Control(limitSegments); err != nil || control == nil {
				return err
			}
			return control(network, address, socket)
		}
	}
	socket, err := base.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &conn{TCPConn: socket.(*net.TCPConn), dialer: d, address: address, opened: time.Now()}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lines == nil {
		d.lines, d.small = map[string]line{}, map[*conn]bool{}
	}
	if small {
		d.small[c] = true
	}
	return c, nil
}

// Narrow returns, in order, the addresses where full packets have stalled, and small ones are getting through.
func (d *Dialer) Narrow() (addresses []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.small {
		if d.lines[c.address].narrow && stateOf(c.TCPConn).received > 0 {
			addresses = append(addresses, c.address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

type conn struct {
	*net.TCPConn
	dialer  *Dialer
	address string
	opened  time.Time
}

func (c *conn) Close() error {
	d, now, last := c.dialer, time.Now(), stateOf(c.TCPConn)
	d.mu.Lock()
	switch age := now.Sub(c.opened); {
	case d.small[c]:
		if delete(d.small, c); last.received > 0 {
			d.lines[c.address] = d.lines[c.address].answered()
		}
	case age >= stallMin && last.stall() != noStall:
		d.lines[c.address] = d.lines[c.address].stalled(last.stall(), d.hears(c.address, age), now)
	}
	d.mu.Unlock()
	return c.TCPConn.Close()
}

// hears reports whether small packets have come from an address within some time. It needs mu.
func (d *Dialer) hears(address string, within time.Duration) bool {
	for c := range d.small {
		if c.address == address {
			if s := stateOf(c.TCPConn); s.received > 0 && s.quietFor < within/2 {
				return true
			}
		}
	}
	return false
}
