package ranges

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// A request begins with one of these.
const (
	requestCopy = iota
	requestReach
	requestRelay
	requestTrails // only to a program that reads format 2
)

// A reply begins with one of these.
const (
	replyDone = iota
	replyNoGoodCopy
	replyNotNow
)

var errNotNow = errors.New("it lacks some of this member's edits, or cannot read its store now")

// Serve answers a peer's request.
func Serve(ctx context.Context, r *replica.Replica, peers Peers, round time.Duration, asker causal.MemberID, request []byte) (reply []byte, err error) {
	waiting, cancel := context.WithTimeout(ctx, clockRounds*round)
	defer cancel()
	switch from := codec.NewReader(request); from.Uint() {
	case requestCopy:
		return serveCopy(waiting, r.Damage(), from)
	case requestReach:
		return serveReach(waiting, r.Damage(), from)
	case requestTrails:
		return serveTrails(r.Trails(), asker, from)
	case requestRelay:
		return serveRelay(ctx, peers, from)
	}
	return nil, codec.ErrMalformed
}

// appendReach asks a peer to answer once it covers a clock. The flag invites one of release 1.0 to take holes, which it would not do by itself.
func appendReach(b []byte, clock causal.Clock) []byte {
	return codec.AppendBool(clock.Append(append(b, requestReach)), len(clock) > 0)
}

func serveReach(ctx context.Context, damage *replica.Damage, request *codec.Reader) (reply []byte, err error) {
	clock, _ := causal.ReadClock(request), request.Bool()
	if err := request.Done(); err != nil {
		return nil, err
	} else if damage.AwaitClock(ctx, clock) != nil {
		return []byte{replyNotNow}, nil
	}
	return []byte{replyDone}, nil
}

func serveCopy(ctx context.Context, damage *replica.Damage, request *codec.Reader) (reply []byte, err error) {
	ask, err := readAsk(request)
	if err != nil {
		return nil, err
	}
	c, err := damage.Copy(ctx, ask)
	if errors.Is(err, replica.ErrNoGoodCopy) {
		return []byte{replyNoGoodCopy}, nil
	} else if err != nil {
		return []byte{replyNotNow}, nil
	}
	b := codec.AppendList(c.Watermark.Append(c.Clock.Append(c.Append([]byte{replyDone}))), c.Heads, causal.Head.Append)
	if b = c.Exact.Copies.Append(codec.AppendBool(b, c.Exact.Clock.CoversAll(c.Clock))); !c.Exact.Clock.CoversAll(c.Clock) {
		b = c.Exact.Clock.Append(b)
	}
	b = codec.AppendBool(codec.AppendList(b, c.Pending, causal.Pending.Append), c.MorePending)
	if b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, c.Records.Shapes), c.Records.Numbers), c.Records.Values); ask.Holes {
		b = codec.AppendList(b, c.Holes, store.AppendHole)
	}
	return b, nil
}

func parseReply(reply []byte) (c replica.RangeCopy, err error) {
	r := codec.NewReader(reply)
	switch r.Uint() {
	case replyDone:
	case replyNoGoodCopy:
		return c, replica.ErrNoGoodCopy
	default:
		return c, errNotNow
	}
	c.Range, c.Clock, c.Watermark, c.Heads = store.ReadRange(r), causal.ReadClock(r), causal.ReadClock(r), causal.ReadHeads(r)
	sound := r.Bool()
	if c.Exact = (causal.Cover{Clock: c.Clock, Copies: causal.ReadCopies(r)}); !sound {
		c.Exact.Clock = causal.ReadClock(r)
	}
	c.Pending, c.MorePending = causal.ReadPendings(r), r.Bool()
	c.Records = causal.Columns{Shapes: r.Bytes(), Numbers: r.Bytes(), Values: r.Bytes()}
	if r.More() {
		c.Holes = codec.ReadList(r, 3, store.ReadHole)
	}
	return c, r.Done()
}

func appendAsk(b []byte, ask replica.RangeAsk) []byte {
	b = codec.AppendBool(codec.AppendUint(ask.Clock.Append(ask.Append(append(b, requestCopy))), ask.BytesMax), ask.Remnants)
	if b = codec.AppendBytes(ask.After.AppendOptional(b), ask.AfterPending); ask.Holes {
		b = codec.AppendBool(b, true)
	}
	return b
}

func readAsk(r *codec.Reader) (replica.RangeAsk, error) {
	ask := replica.RangeAsk{Range: store.ReadRange(r), Clock: causal.ReadClock(r), BytesMax: int(min(r.Uint(), replica.RangeBytesMax)), Remnants: r.Bool()}
	ask.After, ask.AfterPending = causal.ReadOptionalDot(r), string(r.Bytes())
	ask.Holes = r.More() && r.Bool()
	return ask, r.Done()
}
