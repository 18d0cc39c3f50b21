package edge

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAStreamThatGoesBackDoesNotWaitForWhatItsLaterWriteFollowed(t *testing.T) {
	a, b := wire.NewStream("quarry", 1), wire.NewStream("quarry", 2)
	e, now := new(Edge), time.Now()
	e.state.Store(&state{outbox: streams{a: {last: 3, made: 2}, b: {last: 3, made: 2}}})
	p := &e.pusher
	p.init(e)
	p.step(now) // which begins no push, since there is no parent
	p.holdBack(&wire.Push{Stream: b, First: 3, Ops: []wire.Op{{After: []causal.Dot{{Origin: a, Counter: 3}}}}, Hashes: []uint64{1, 1}})
	if p.step(now); !p.heldBack(b) {
		t.Error("its third write does not wait for the other stream's")
	}
	e.state.Store(&state{outbox: streams{a: {last: 3}, b: {last: 3}}, installs: 1})
	if p.step(now); p.heldBack(b) {
		t.Error("its first write waits too, though the other stream may need that")
	}
}
