package parent

import (
	"context"
	"time"

	"depotledger.example/depot/internal/fanout"
	"depotledger.example/depot/internal/signal"
)

const (
	// linger is how long changes gather. Each commit costs a flush of the compressor, a packet, and a sync at the edge.
	linger = 200 * time.Millisecond
	// queueBytesMax is how far a follower may fall behind, some seconds of a busy edge's changes, before it reads the log for itself.
	queueBytesMax = 1 << 20
)

// A follower is a pull's place at the hub, which parses each edit, and decodes its value, once for all the pulls that have caught up.
type follower = fanout.Follower[*item, mark]

func (p *Parent) newHub() *fanout.Hub[*item, mark] {
	open := func(ctx context.Context, from mark) (fanout.Reader[*item, mark], error) { return p.tail(ctx, from) }
	return fanout.New(fanout.Options[*item, mark]{Open: open, QueueBytes: queueBytesMax, Wake: wake})
}

// wake has the followers send what they have, a few at a time. Before the end of the log, only those that cannot wait do so.
func wake(ctx context.Context, followers []*follower, atEnd bool) {
	woken := 0 // bytes
	for _, f := range followers {
		bytes, levelAt := f.Queued()
		if !atEnd && bytes <= queueBytesMax/2 && time.Since(levelAt) <= heartbeat/2 {
			continue
		}
		f.Ready.Send()
		if woken += bytes; woken >= stretchBytes/2 {
			woken = 0
			signal.Sleep(ctx, breath)
		}
	}
	if !atEnd {
		signal.Sleep(ctx, breath)
	}
}
