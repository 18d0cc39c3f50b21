package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestAnEditIsParkedUntilItsDependencyArrives(t *testing.T) {
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	a.Put(Wagon, "x", causal.Context{})
	b.Replay(a)
	b.Put(Wagon, "y", b.MustGet(Wagon).Context)
	b.Put("later", "z", causal.Context{})

	if tally := c.MustDeliver(b.Batches(2)...); tally.Delivered != 0 {
		t.Fatalf("%d edits went ahead of their dependency", tally.Delivered)
	}
	c.Want("later")
	if waits, want := c.Waits(), (engine.Wait{b.Origin(), causal.Dot{Origin: a.Origin(), Counter: 1}}); len(waits) != 1 || waits[0] != want {
		t.Fatalf("the waits are %v, want %v", waits, want)
	}
	if tally := c.Replay(a); tally.Delivered != 3 || len(c.Waits()) > 0 {
		t.Fatalf("the dependency brought %d edits with it, want 3, and left the waits %v", tally.Delivered, c.Waits())
	}
	c.Want(Wagon, "y")
	if tally := c.Replay(b); tally.Delivered != 0 || tally.Duplicates != 3 {
		t.Fatalf("a second delivery: %+v", tally)
	}
	c.Want(Wagon, "y")
}

func TestParkingIsBoundedAndAReplayBringsWhatItDropped(t *testing.T) {
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	a.Put(Wagon, "x", causal.Context{})
	b.Replay(a)
	b.Delete(Wagon)
	for i := range 100 {
		b.MustWrite(kv.Op{Key: fmt.Sprint(i), Value: Noise(2000)})
	}

	if c.MustDeliver(b.Batches(2)...); c.ParkedBytes() == 0 || c.ParkedBytes() > c.ParkingRoom() {
		t.Fatalf("%d bytes are parked, with room for %d", c.ParkedBytes(), c.ParkingRoom())
	}
	if c.Replay(b); c.Clock().Digest() != b.Clock().Digest() || c.ParkedBytes() != 0 {
		t.Fatalf("after a replay %d edits are delivered and %d bytes parked", c.Clock().Total(), c.ParkedBytes())
	}
}

func TestOneDeliveryFreesAllThatWasParkedHoweverManyPiecesThatTakes(t *testing.T) {
	const parked = 12
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	a.Put(Wagon, "x", causal.Context{})
	b.Replay(a)
	b.Delete(Wagon)
	for i := range parked - 1 {
		b.MustWrite(kv.Op{Key: fmt.Sprint(i), Value: Noise(engine.ReleaseBytesMax / 4)})
	}

	if c.MustDeliver(b.Batches(2)...); c.ParkedBytes() <= 2*engine.ReleaseBytesMax {
		t.Fatalf("only %d bytes are parked", c.ParkedBytes())
	}
	if tally := c.MustDeliver(a.Batches(1)...); tally.Delivered != 1+parked || c.ParkedBytes() != 0 {
		t.Fatalf("%d edits were delivered, want %d, and %d bytes are still parked", tally.Delivered, 1+parked, c.ParkedBytes())
	}
}

// A cursor that is placed meanwhile would otherwise bring them all again.
func TestEditsThatAreBeingReleasedCountAsReceivedUnlessOneBeforeThemIsRefused(t *testing.T) {
	const parked = 12
	for _, refused := range []string{"", "1"} {
		a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
		a.Put(Wagon, "x", causal.Context{})
		b.Replay(a)
		b.Delete(Wagon)
		for i := range parked - 1 {
			b.MustWrite(kv.Op{Key: fmt.Sprint(i), Value: Noise(engine.ReleaseBytesMax / 4)})
		}
		c.MustDeliver(b.Batches(2)...)

		var least, last uint64 = parked, 0
		c.AdmitBy(func(key string, _ []byte) error {
			_, ends := c.Received([]causal.MemberID{2})
			if least, last = min(least, ends[b.Origin()]), ends[b.Origin()]; key == refused {
				return codec.ErrMalformed
			}
			return nil
		})
		if c.MustDeliver(a.Batches(1)...); least != parked {
			t.Errorf("it said that %d of %d edits were parked", least, parked)
		}
		a.Put("later", "x", causal.Context{})
		if c.MustDeliver(a.Batches(2)...); last != 0 {
			t.Errorf("with %q refused, it says that it has %d edits", refused, last)
		}
	}
}

func TestAFewBatchesDoNotKeepALargeFrameAlive(t *testing.T) {
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	a.MustWrite(kv.Op{Key: "large", Value: Noise(engine.SharedBytesMax)})
	c.Replay(a)
	a.Put("delivered", "x", causal.Context{})
	a.Put(Wagon, "x", causal.Context{})
	b.Replay(a)
	b.Put(Wagon, "parked", b.MustGet(Wagon).Context)

	var frame [][]byte
	for _, batch := range append(a.Batches(1)[:2], b.Batches(4)...) {
		frame = append(frame, bytes.Clone(batch))
	}
	c.MustDeliver(frame...)
	for _, batch := range frame {
		clear(batch)
	}
	c.MustDeliver(a.Batches(3)...)
	c.Want(Wagon, "parked")
	if !slices.EqualFunc(c.Batches(1), b.Batches(1), bytes.Equal) {
		t.Error("the log shares the frame's memory")
	}
}

func TestOneMalformedBatchSpoilsItsWholeFrame(t *testing.T) {
	a, b := NewDepot(t, 1), NewDepot(t, 2)
	a.Put(Wagon, "x", causal.Context{})
	_, err := b.Deliver(t.Context(), append(a.Batches(1), []byte("garbage")))
	WantError(t, "delivering garbage", err, codec.ErrMalformed)
	b.Want(Wagon)
}

// Its origin may be gone, and then no replay would bring it again.
func TestAnEditLeavesParkingWhenAStateDeltaBringsItsDependency(t *testing.T) {
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	a.Put(Wagon, "x", causal.Context{})
	b.Replay(a)
	b.Put(Wagon, "y", b.MustGet(Wagon).Context)

	c.MustDeliver(b.Batches(2)...)
	c.Transfer(a)
	c.Want(Wagon, "y")
}

func TestConcurrentEditsEachRemoveWhatOnlyTheyHadSeen(t *testing.T) {
	a, b, c := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
	for i := range 2 * engine.ContendedFrom {
		a.Put(Wagon, fmt.Sprint(i), causal.Context{})
	}
	b.Replay(a)
	b.Put(Wagon, "b", b.MustGet(Wagon).Context)
	a.Put(Wagon, "late", causal.Context{})
	a.Put(Wagon, "a", a.MustGet(Wagon).Context)

	c.MustDeliver(a.Batches(1)[:2*engine.ContendedFrom]...)
	c.Replay(b)
	c.Want(Wagon, "b")
	c.Replay(a)
	c.Want(Wagon, "a", "b")
	c.Crash().Want(Wagon, "a", "b")
}
