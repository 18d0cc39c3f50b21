// Package ranges carries the copies with which package repair ends holes.
//
// One call asks for any number of ranges. Its answer is a stream, so neither end holds more than a frame of it:
//
//	range (the ask) → values (pieces of records, in key order)... , done (the label)
package ranges

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/storage/store"
)

// frameBytes is when a frame of pieces is sent. On a slow line it is how far a copy overruns its time.
const frameBytes = 16 << 10

// Serve answers a request. The asker hears pings until pinging ends, so that a slow disk does not look like a dead line.
func Serve(ctx, pinging context.Context, conn *transport.Conn, r repair.Replica, round time.Duration, request []byte) error {
	ask, err := parseAsk(request)
	if err != nil {
		return err
	}
	defer wire.KeepOpen(pinging, conn, round)()
	var frame, change []byte
	flush := func() error {
		pieces := frame
		frame = frame[:0]
		return conn.Send(wire.KindValues, pieces)
	}
	label, err := repair.Serve(ctx, r, ask, round, func(p store.Piece) error {
		change = p.Change.Append(change[:0])
		frame = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(frame, p.Key), change), p.More)
		if len(frame) < frameBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(frame) > 0 {
		err = flush()
	}
	if err != nil {
		return errors.Join(err, wire.RefusedUnreadable.Send(conn))
	}
	return conn.Send(wire.KindDone, appendLabel(nil, label))
}

// Receive takes the answer to a request, and also returns the bytes that came. A refusal is an answer with no ranges.
func Receive(conn *transport.Conn, put func(store.Piece) error) (_ repair.Label, bytes int64, _ error) {
	pieces := pieceReader{put: put}
	for {
		kind, payload, err := wire.Receive(conn, wire.RecordsBytesMax)
		switch bytes += int64(len(payload)); {
		case errors.As(err, new(wire.Refusal)):
			return repair.Label{}, bytes, nil
		case err != nil:
		case kind == wire.KindValues:
			err = pieces.read(payload)
		case kind == wire.KindDone && !pieces.last.More:
			label, err := parseLabel(payload)
			return label, bytes, err
		default:
			err = wire.Unexpected(kind)
		}
		if err != nil {
			return repair.Label{}, bytes, err
		}
	}
}

// A pieceReader parses frames of pieces, and checks that they come in order.
type pieceReader struct {
	put    func(store.Piece) error
	parser causal.Parser
	last   store.Piece
}

func (p *pieceReader) read(frame []byte) (err error) {
	for r := codec.NewReader(frame); r.More() && err == nil; {
		key, change, more := string(r.Bytes()), r.Bytes(), r.Bool()
		if p.last.More && key != p.last.Key || !p.last.More && key <= p.last.Key || !r.More() && r.Done() != nil {
			return codec.ErrMalformed
		}
		p.parser.Reset()
		p.last = store.Piece{Key: key, More: more}
		if p.last.Change, err = p.parser.Change(change); err == nil {
			err = p.put(p.last)
		}
	}
	return err
}

// AppendAsk appends the request for an ask.
func AppendAsk(b []byte, ask repair.Ask) []byte {
	return codec.AppendList(codec.AppendUint(b, ask.BytesMax), ask.Wants, func(w repair.Want, b []byte) []byte {
		return w.Lacking.Append(codec.AppendList(b, w.Ranges, store.Range.Append))
	})
}

func parseAsk(request []byte) (repair.Ask, error) {
	r := codec.NewReader(request)
	ask := repair.Ask{BytesMax: int64(r.Uint())}
	ask.Wants = codec.ReadList(r, 2, func(r *codec.Reader) repair.Want {
		return repair.Want{Ranges: readRanges(r), Lacking: causal.ReadClock(r)}
	})
	return ask, r.Done()
}

func appendLabel(b []byte, l repair.Label) []byte {
	b = l.Watermark.Append(l.Clock.Append(codec.AppendList(b, l.Ranges, store.Range.Append)))
	return codec.AppendList(b, l.Heads, causal.Head.Append)
}

func parseLabel(b []byte) (repair.Label, error) {
	r := codec.NewReader(b)
	l := repair.Label{Ranges: readRanges(r), Clock: causal.ReadClock(r), Watermark: causal.ReadClock(r)}
	l.Heads = causal.ReadHeads(r)
	return l, r.Done()
}

func readRanges(r *codec.Reader) []store.Range {
	return store.Union(codec.ReadList(r, 2, store.ReadRange))
}
