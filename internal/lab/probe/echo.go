package probe

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// AskEvery is the time between two questions to one machine.
const AskEvery = time.Second

// A packet is a question's number, and then the answerer's time in Unix nanoseconds.
type packet [16]byte

// Answer tells the time to whoever asks, until conn is closed.
func Answer(conn net.PacketConn) {
	for {
		var p packet
		n, from, err := conn.ReadFrom(p[:])
		if err != nil {
			return
		} else if n == len(p) {
			binary.BigEndian.PutUint64(p[8:], uint64(time.Now().UnixNano()))
			_, _ = conn.WriteTo(p[:], from) // it will ask again
		}
	}
}

// An Exchange is one question to another machine.
type Exchange struct {
	At     time.Time
	Trip   time.Duration // zero if it was never answered
	Offset time.Duration // the other machine's clock less this one's
}

// Exchanges are the questions to one machine, in order.
type Exchanges []Exchange

// Ask questions the machine at the other end of conn until ctx ends, and then closes conn.
// An answer counts however late it comes, so a busy machine is not taken for one that is cut off.
func Ask(ctx context.Context, conn net.Conn) (exchanges Exchanges) {
	var mu sync.Mutex
	var listener sync.WaitGroup
	listener.Go(func() {
		for ctx.Err() == nil {
			var p packet
			if _, err := conn.Read(p[:]); err != nil {
				continue // one question has been refused, or conn is closed
			}
			now, number := time.Now(), binary.BigEndian.Uint64(p[:])
			theirs := time.Unix(0, int64(binary.BigEndian.Uint64(p[8:])))
			mu.Lock()
			if number < uint64(len(exchanges)) && exchanges[number].Trip == 0 {
				e := &exchanges[number]
				e.Trip = now.Sub(e.At)
				e.Offset = theirs.Sub(e.At.Add(e.Trip / 2))
			}
			mu.Unlock()
		}
	})
	ticks := time.NewTicker(AskEvery)
	defer ticks.Stop()
	for ; ctx.Err() == nil; <-ticks.C {
		var p packet
		mu.Lock()
		binary.BigEndian.PutUint64(p[:], uint64(len(exchanges)))
		exchanges = append(exchanges, Exchange{At: time.Now()})
		mu.Unlock()
		_, _ = conn.Write(p[:]) // a failure shows as a question with no answer
	}
	conn.Close()
	listener.Wait()
	return exchanges
}
