// Package wire names the frames that members send each other, and their reasons for saying no.
package wire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replication/transport"
)

// The kinds of frame. A connection's first frame says what it is for:
//
//	link      link (the caller's address) → proceed, the exchange of package fork, then messages and edits, both ways
//	transfer  transfer → proceed, ask → that exchange unless it is resumed, offer, proceed → (values, part)... , done
//
// Any request may get a refusal instead, and a ping may come at any time.
const (
	KindLink byte = iota + 1
	KindProceed
	KindRefusal
	KindPing
	KindMessage // a protocol.Message
	KindEdits   // a frame of batches: see package packing
	KindCatchUp // on link 3 only: a subscription's ID, and edits of its catch-up lane
	KindSpool   // the same, for an endless subscription
	KindEnd     // its ID, and whether it was refused
	KindHolds   // an edit of the sender's own: is it on the peer's disk?
	KindHeld    // the last edit of that origin which is; and the last that its damage may have lost
	KindAsk
	KindOffer
	KindPart
	KindDone
	KindTransfer
	KindValues
	KindResync      // a transfer that will ask for every record
	KindRemovedLink // a link whose caller has been told that it is removed
	KindOwed        // its answer to being refused: edits that it holds and the peer may lack; and those that it does lack
	KindHeads       // each origin's head, in full at a link's start and a few each round
	KindVerdict     // what one end has found of the other's heads
	KindRange       // a request for damaged records: see package ranges
	KindRevoked     // the IDs of revoked tokens
	KindHandOver    // the edits of a log that was set aside, and how many of them the peer has
	KindGeneration  // the caller's, before its request, unless that is zero
	KindSightings   // the last that is known of members out of reach
	KindRetirements // all of them, for a peer that has lost some
	KindProbe       // a request for so many bytes of padding, which come as pings
	KindJudge       // some heads, and what the peer finds of each
	KindQuestion    // a member, the hops left, and a question for it on behalf of an edge. KindDone brings the answer
	KindService     // a call of package peercall
	KindShare       // from level 4: a request for the parts of the state delta that the peer is receiving
	KindVouch       // from level 4: the heads of such a state delta, for a peer that has them to compare its own
)

// FrameBytesMax holds the largest batch, with its contexts.
const FrameBytesMax = packed.BytesMax

// RecordsBytesMax is for the frames of a state delta or a repair, which the receiver has asked for. Those carry a record's header
// whole, and concurrent edits can take that past any limit on a write. So it has room for whatever a member could hold.
const RecordsBytesMax = math.MaxInt32

// A Refusal is a peer's reason for saying no.
type Refusal string

// The reasons.
const (
	RefusedRemoved     Refusal = "you have been removed from the cluster"
	RefusedSelfRemoved Refusal = "I have been removed from the cluster"
	RefusedBusy        Refusal = "busy; ask another"
	RefusedStale       Refusal = "I must catch up with a current member first"
	RefusedDamaged     Refusal = "my store has holes, which I may yet repair"
	RefusedNoGoodCopy  Refusal = "my state delta would have holes that I cannot repair"
	RefusedUnreadable  Refusal = "I cannot read my store now"
	RefusedWentBack    Refusal = "I have gone back in time, and my last edits are in doubt"
	RefusedGeneration  Refusal = "I am of another generation"
	RefusedGone        Refusal = "that snapshot is gone"

	RefusedRetirementsLost Refusal = "I have lost some retirements, and must have yours first"
)

func (r Refusal) Error() string { return "refused: " + string(r) }

// Send refuses a request, and returns the refusal as an error.
func (r Refusal) Send(conn *transport.Conn) error {
	return errors.Join(r, conn.Send(KindRefusal, []byte(r)))
}

// detailMark ends a refusal's reason, if more follows.
const detailMark = '\n'

// SendWith is Send, with some detail for the caller.
func (r Refusal) SendWith(conn *transport.Conn, detail []byte) error {
	return errors.Join(r, conn.Send(KindRefusal, append(append([]byte(r), detailMark), detail...)))
}

// Receive returns the next frame that is not a ping. A refusal is an error, and its payload the detail.
func Receive(conn *transport.Conn, bytesMax int) (kind byte, payload []byte, err error) {
	return receive(conn, bytesMax, false)
}

func receive(conn *transport.Conn, bytesMax int, notices bool) (kind byte, payload []byte, err error) {
	for kind = KindPing; kind == KindPing && err == nil && (!notices || len(payload) == 0); {
		kind, payload, err = conn.Receive(bytesMax)
	}
	if kind == KindRefusal {
		reason, detail, _ := bytes.Cut(payload, []byte{detailMark})
		payload, err = detail, Refusal(reason[:min(len(reason), 100)])
	}
	return kind, payload, err
}

// Expect receives a frame that must be of one kind.
func Expect(conn *transport.Conn, want byte, bytesMax int) ([]byte, error) {
	kind, payload, err := Receive(conn, bytesMax)
	if err == nil && kind != want {
		err = Unexpected(kind)
	}
	return payload, err
}

// Unexpected is the error for a frame that is out of place.
func Unexpected(kind byte) error {
	return fmt.Errorf("a frame of kind %d: %w", kind, codec.ErrMalformed)
}

// KeepOpen pings the peer until stop is called or ctx ends. Other frames may be sent meanwhile.
func KeepOpen(ctx context.Context, conn *transport.Conn, every time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pinger sync.WaitGroup
	pinger.Go(func() {
		for signal.Sleep(ctx, every) && conn.Interject(KindPing) == nil {
		}
	})
	return func() { cancel(); pinger.Wait() }
}
