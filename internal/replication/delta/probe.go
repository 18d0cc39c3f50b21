package delta

import (
	"context"
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// paddingBytes is the size of one frame of a probe.
const paddingBytes = 16 << 10

// probe reports whether a peer gets the probe's bytes here in time, beside all else that is on this member's line.
func (r *Receiver) probe(ctx context.Context, p progress.Probe) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, hangUp, err := r.host.Call(ctx, p.Peer, wire.KindProbe, codec.AppendUint(nil, p.Bytes))
	if err != nil {
		return false
	}
	defer hangUp()
	defer time.AfterFunc(p.Within, cancel).Stop()
	_, err = wire.Expect(conn, wire.KindDone, paddingBytes)
	return err == nil
}

// ServeProbe sends padding as fast as it would send a state delta.
func (s *Sender) ServeProbe(ctx context.Context, conn *transport.Conn, request []byte) error {
	r := codec.NewReader(request)
	bytes := r.Uint()
	if r.Done() != nil || bytes > progress.ProbeBytesMax {
		return codec.ErrMalformed
	}
	padding, ping := make([]byte, paddingBytes), func() error { return conn.Send(wire.KindPing, nil) }
	for left := int(bytes); left > 0; left -= paddingBytes {
		frame := padding[:min(left, paddingBytes)]
		if err := conn.Send(wire.KindPing, frame); err != nil {
			return err
		}
		if err := s.Bandwidth.Spend(ctx, len(frame), ping); err != nil {
			return err
		}
	}
	return conn.Send(wire.KindDone, nil)
}
