package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

func TestAnEditIsParkedUntilItsDependencyArrives(t *testing.T) {
	a, b, c := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	a.put(wagon, "x", causal.Context{})
	b.replay(a)
	b.put(wagon, "y", b.get(wagon).Context)
	b.put("later", "z", causal.Context{})

	if tally := c.deliver(b.batches(2)...); tally.Delivered != 0 {
		t.Fatalf("%d edits went ahead of their dependency", tally.Delivered)
	}
	c.want("later")
	if waits, want := c.Waits(), (Wait{b.Origin(), causal.Dot{Origin: a.Origin(), Counter: 1}}); len(waits) != 1 || waits[0] != want {
		t.Fatalf("the waits are %v, want %v", waits, want)
	}
	if tally := c.replay(a); tally.Delivered != 3 || len(c.Waits()) > 0 {
		t.Fatalf("the dependency brought %d edits with it, want 3, and left the waits %v", tally.Delivered, c.Waits())
	}
	c.want(wagon, "y")
	if tally := c.replay(b); tally.Delivered != 0 || tally.Duplicates != 3 {
		t.Fatalf("a second delivery: %+v", tally)
	}
	c.want(wagon, "y")
}

func TestParkingIsBoundedAndAReplayBringsWhatItDropped(t *testing.T) {
	a, b, c := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	a.put(wagon, "x", causal.Context{})
	b.replay(a)
	b.delete(wagon)
	for i := range 100 {
		b.write(Op{Key: fmt.Sprint(i), Value: noise(2000)})
	}

	if c.deliver(b.batches(2)...); c.parked.bytes == 0 || c.parked.bytes > c.parked.room {
		t.Fatalf("%d bytes are parked, with room for %d", c.parked.bytes, c.parked.room)
	}
	if c.replay(b); c.Clock().Digest() != b.Clock().Digest() || c.parked.bytes != 0 {
		t.Fatalf("after a replay %d edits are delivered and %d bytes parked", c.Clock().Total(), c.parked.bytes)
	}
}

func TestAFewBatchesDoNotKeepALargeFrameAlive(t *testing.T) {
	a, b, c := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	a.write(Op{Key: "large", Value: noise(sharedBytesMax)})
	c.replay(a)
	a.put("delivered", "x", causal.Context{})
	a.put(wagon, "x", causal.Context{})
	b.replay(a)
	b.put(wagon, "parked", b.get(wagon).Context)

	var frame [][]byte
	for _, batch := range append(a.batches(1)[:2], b.batches(4)...) {
		frame = append(frame, bytes.Clone(batch))
	}
	c.deliver(frame...)
	for _, batch := range frame {
		clear(batch)
	}
	c.deliver(a.batches(3)...)
	c.want(wagon, "parked")
	if !slices.EqualFunc(c.batches(1), b.batches(1), bytes.Equal) {
		t.Error("the log shares the frame's memory")
	}
}

func TestOneMalformedBatchSpoilsItsWholeFrame(t *testing.T) {
	a, b := newDepot(t, 1), newDepot(t, 2)
	a.put(wagon, "x", causal.Context{})
	_, err := b.Deliver(t.Context(), append(a.batches(1), []byte("garbage")))
	wantError(t, "delivering garbage", err, codec.ErrMalformed)
	b.want(wagon)
}

// Its origin may be gone, and then no replay would bring it again.
func TestAnEditLeavesParkingWhenAStateDeltaBringsItsDependency(t *testing.T) {
	a, b, c := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	a.put(wagon, "x", causal.Context{})
	b.replay(a)
	b.put(wagon, "y", b.get(wagon).Context)

	c.deliver(b.batches(2)...)
	c.transfer(a)
	c.want(wagon, "y")
}
