// Package fork finds a dot that has been used twice, before any edit or watermark crosses a link.
//
// A member that is resumed from a snapshot of its memory, or cloned, may go on with an origin that has gone on without it.
// The two ends of a new link or transfer therefore compare their heads.
package fork

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

func appendHeads(b []byte, heads []causal.Head) []byte {
	return codec.AppendList(b, heads, causal.Head.Append)
}

// A meeting is one end of the exchange that opens a link or a transfer:
//
//	called      caller
//	heads   →
//	        ←   heads, verdict
//	verdict →
//
// A verdict says how much the sender has retired of the other's origins.
type meeting struct {
	conn      *transport.Conn
	replica   *replica.Replica
	own, peer []causal.Head
	theirs    causal.Clock // with the retired origins that this end has in its clock
}

// Meet is for both ends of a new link or transfer. If that may go on, it returns the clock that both ends have.
func Meet(conn *transport.Conn, r *replica.Replica, caller bool) (common causal.Clock, _ error) {
	m := &meeting{conn: conn, replica: r, own: r.Heads().Of(r.Clock()), theirs: causal.Clock{}}
	steps := []func() error{m.sendHeads, m.hearHeads, m.hearVerdict, m.sendVerdict}
	if caller {
		steps = []func() error{m.hearHeads, m.sendHeads, m.sendVerdict, m.hearVerdict}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	common = causal.Clock{}
	for _, h := range m.own {
		common.Raise(causal.Dot{Origin: h.Origin, Counter: min(h.Counter, m.theirs[h.Origin])})
	}
	return common, r.Heads().Compare(m.peer)
}

func (m *meeting) sendHeads() error { return m.conn.Send(wire.KindHeads, appendHeads(nil, m.own)) }

func (m *meeting) hearHeads() error {
	payload, err := wire.Expect(m.conn, wire.KindHeads, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	m.peer = causal.ReadHeads(r)
	for _, h := range m.peer {
		m.theirs.Raise(h.Dot)
	}
	return r.Done()
}

func (m *meeting) sendVerdict() error {
	retired := causal.Clock{}
	for _, h := range m.peer {
		retired.Raise(causal.Dot{Origin: h.Origin, Counter: m.replica.Origins().Last(h.Origin)})
	}
	return m.conn.Send(wire.KindVerdict, retired.Append(nil))
}

func (m *meeting) hearVerdict() error {
	payload, err := wire.Expect(m.conn, wire.KindVerdict, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	m.theirs.Join(causal.ReadClock(r))
	return r.Done()
}
