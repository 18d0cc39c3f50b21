package field

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// Machines' clocks drift by milliseconds a minute, which would go into every delay
// measured between two. So each asks the first machine the time all through a run,
// and corrects its results afterwards. No clock is set.
const (
	askEvery = time.Second
	// An exchange that queued on one way only is out by half of that wait. So only the
	// quickest of each window counts, and only if it is within queuedMax of the quickest of all.
	windowExchanges = 20
	queuedMax       = 4 * time.Millisecond
)

// An exchange is one answer from the first machine.
type exchange struct {
	at           time.Time
	offset, trip time.Duration // its clock less this one, and the round trip
}

// A clockWatch gathers exchanges. It is safe for concurrent use.
type clockWatch struct {
	mu        sync.Mutex
	exchanges []exchange
}

// keepTime asks for the time until ctx ends, and on the first machine also tells it.
func (r *runner) keepTime(ctx context.Context, background *sync.WaitGroup) error {
	if r.index == 0 {
		conn, err := net.ListenPacket("udp", fmt.Sprint(":", r.Port))
		if err != nil {
			return fmt.Errorf("tell the time: %w", err)
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		background.Go(func() { tellTime(ctx, conn) })
	}
	conn, err := net.Dial("udp", net.JoinHostPort(r.Hosts[0], strconv.Itoa(r.Port)))
	if err != nil {
		return fmt.Errorf("ask the time: %w", err)
	}
	background.Go(func() {
		defer conn.Close()
		for r.clock.ask(conn); load.Sleep(ctx, askEvery) == nil; {
			r.clock.ask(conn)
		}
	})
	return nil
}

// A packet is the asker's time and the teller's, in Unix nanoseconds.
type packet [16]byte

func tellTime(ctx context.Context, conn net.PacketConn) {
	for ctx.Err() == nil {
		var p packet
		if n, from, err := conn.ReadFrom(p[:]); err == nil && n == len(p) {
			binary.BigEndian.PutUint64(p[8:], uint64(time.Now().UnixNano()))
			_, _ = conn.WriteTo(p[:], from) // it will ask again
		}
	}
}

// ask makes one exchange, or none if the first machine is out of reach.
func (c *clockWatch) ask(conn net.Conn) {
	var p packet
	sent := time.Now()
	binary.BigEndian.PutUint64(p[:], uint64(sent.UnixNano()))
	_ = conn.SetDeadline(sent.Add(askEvery)) // any failure shows in the read
	_, _ = conn.Write(p[:])
	for {
		if _, err := conn.Read(p[:]); err != nil {
			return
		} else if binary.BigEndian.Uint64(p[:]) == uint64(sent.UnixNano()) {
			break // the others answered earlier questions
		}
	}
	trip := time.Since(sent)
	theirs := time.Unix(0, int64(binary.BigEndian.Uint64(p[8:])))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.exchanges = append(c.exchanges, exchange{at: sent, offset: theirs.Sub(sent.Add(trip / 2)), trip: trip})
}

// offsets are the exchanges that can be trusted, in order. Their methods need at least one.
type offsets []exchange

func (c *clockWatch) offsets() (trusted offsets) {
	c.mu.Lock()
	defer c.mu.Unlock()
	byTrip := func(a, b exchange) int { return cmp.Compare(a.trip, b.trip) }
	for window := range slices.Chunk(c.exchanges, windowExchanges) {
		if e := slices.MinFunc(window, byTrip); e.trip <= slices.MinFunc(c.exchanges, byTrip).trip+queuedMax {
			trusted = append(trusted, e)
		}
	}
	return trusted
}

// at returns the offset at a moment, on the line between the exchanges on either side.
func (o offsets) at(t time.Time) time.Duration {
	i, _ := slices.BinarySearchFunc(o, t, func(e exchange, t time.Time) int { return e.at.Compare(t) })
	if i == 0 || i == len(o) {
		return o[min(i, len(o)-1)].offset
	}
	before, after := o[i-1], o[i]
	share := float64(t.Sub(before.at)) / float64(after.at.Sub(before.at))
	return before.offset + time.Duration(share*float64(after.offset-before.offset))
}

func (o offsets) largest() (largest time.Duration) {
	for _, e := range o {
		largest = max(largest, e.offset.Abs())
	}
	return largest
}

// drift returns the largest step from one exchange to the next, which bounds the error between them.
func (o offsets) drift() (drift time.Duration) {
	for i := 1; i < len(o); i++ {
		drift = max(drift, (o[i].offset - o[i-1].offset).Abs())
	}
	return drift
}
