package outbox

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// An Order says what the next push of a stream is to have.
type Order struct {
	Stream causal.Origin
	Home   causal.MemberID
	// The push has the operations after the one numbered After, up to a Count of them, and ends once it has Bytes.
	After        uint64
	Count, Bytes int
	// Detour says that it goes straight to the home, if it can, and not by the parent.
	Detour bool

	// Held says that the home is waiting for some other operation, and Doubted is the one that it has found in doubt.
	Held    bool
	Doubted uint64
	// Unshown has the labels for whose vouchers the home has asked.
	Unshown *causal.Clock

	// The rest is for the caller to fill in. Dated says that the members take the operations' times and citations.
	Word  Word
	Dated bool
}

// A Word is what an operator has allowed: for each measure, the stream's last operation at the time.
type Word struct{ Unblock, Remake, SetAside uint64 }

// NeedsWord reports whether an operator's word could change the push.
func (order Order) NeedsWord(o Outbox) bool {
	return order.Held || order.Doubted > 0 || len(o.SetAside) > 0
}

// SetsAside returns the operation that must be set aside, durably, before the push is assembled.
//
// An operation that its home finds in doubt may have been made and replaced, or never made. If the operator has it set
// aside, the edge keeps a copy for good, and pushes it without its writes. Its receipt then lets later operations go.
func (order Order) SetsAside() (_ causal.Dot, due bool) {
	due = order.Doubted == order.After+1 && order.Word.SetAside > order.After
	return causal.Dot{Origin: order.Stream, Counter: order.Doubted}, due
}

// A PushSource also reads what goes with the operations in a push.
type PushSource interface {
	Source
	// PushClock returns the first clock that was saved for an operation or a later one of its stream, and the last
	// operation for which that is enough. It returns a zero if there is none that can be read.
	PushClock(label causal.Dot) (_ causal.Clock, through uint64)
	// Voucher returns a stream's latest, or the zero voucher.
	Voucher(id causal.Origin) wire.Voucher
}

// Assemble returns the push for an order, which has no operation if they have been made meanwhile. clock is the
// view's, which it may change, and synced is the log's last durable position.
//
// The push may leave only once the returned position is durable. Otherwise a crash could lose a write here that its
// home has made, along with its idempotency record, and the client's retry would make it again.
func (o Outbox) Assemble(
	order Order, from PushSource, clock causal.Clock, synced uint64,
) (push wire.Push, position uint64, _ error) {
	stream := o.Streams[order.Stream]
	push = wire.Push{Stream: order.Stream, Home: stream.Home, Disk: stream.Disk}
	push.First = max(order.After, stream.Made) + 1
	_, aside := order.SetsAside()
	if aside {
		order.Count++ // so that the answer says whether the next is in doubt too
	}
	for bytes := 0; len(push.Ops) < order.Count && bytes < order.Bytes && o.Streams.Holds(push.Label(len(push.Ops))); {
		op, err := o.ReadToSend(from, push.Label(len(push.Ops)))
		if err != nil && len(push.Ops) == 0 {
			return push, 0, err
		} else if err != nil || len(push.Ops) > 0 && op.Position > synced {
			break // those before it need not share its fate
		} else if len(push.Ops) == 0 {
			push.Hashes = []uint64{op.Follows}
		}
		push.Ops, push.Hashes = append(push.Ops, o.outgoing(op, order.Word)), append(push.Hashes, op.Hash)
		if order.Dated {
			push.Times = append(push.Times, op.Time)
		} else {
			for i := range op.Writes {
				op.Writes[i].Cited = nil
			}
		}
		bytes, position = bytes+bytesOf(op.Op), op.Position
	}
	if len(push.Ops) == 0 {
		return push, 0, nil
	}
	o.setFlags(&push, order)
	if push.Vouching = order.Unshown != nil; push.Vouching {
		for _, label := range order.Unshown.Dots() {
			if v := from.Voucher(label.Origin); v.Label.Counter > 0 {
				push.Vouchers = append(push.Vouchers, v)
			}
		}
	}
	if i := slices.IndexFunc(push.Ops[1:], isEmpty); i >= 0 { // only a push's first operation may have no write
		truncate(&push, 1+i)
	}
	// The push has the least clock that is known to cover the view at its operations. Edits that have since been
	// lost are left out, since the present clock lacks them.
	push.Clock = clock
	if saved, through := from.PushClock(push.Label(0)); through > 0 {
		truncate(&push, int(min(uint64(len(push.Ops)), through-push.First+1)))
		push.Clock.Meet(saved)
	}
	return push, position, nil
}

// outgoing returns an operation without the names that no longer hold. It reuses the operation's memory.
func (o Outbox) outgoing(op Operation, word Word) wire.Op {
	// One that has left the outbox is made everywhere, whatever has become of its receipt.
	op.After = slices.DeleteFunc(op.After, func(label causal.Dot) bool { return !o.Streams.Holds(label) })
	if op.Label.Counter <= word.SetAside {
		// It may have thinned a value for better ones of that value's stream, which will now never be made.
		op.DropThins(func(_ string, stream causal.Origin) bool { return o.SetAside[stream] > 0 })
	}
	return op.Op
}

// DropThins has an operation thin no value of the chosen keys and streams, in place. It reports whether it thinned any.
func (op Operation) DropThins(chosen func(key string, stream causal.Origin) bool) (changed bool) {
	for i, w := range op.Writes {
		op.Writes[i].Thins = slices.DeleteFunc(w.Thins,
			func(t causal.VersionCut) bool { return chosen(w.Key, t.Dot.Origin) })
		changed = changed || len(op.Writes[i].Thins) < len(w.Thins)
	}
	return changed
}

// setFlags says what the home may do without, for a push's first operation.
func (o Outbox) setFlags(push *wire.Push, order Order) {
	// A home that is cut off may lack what another member has made in its place. The parent cannot.
	push.Oldest = push.First == o.Streams[push.Stream].Released+1 && !order.Detour
	push.Remake = order.Held && order.Word.Remake > order.After
	// The operator's word is about other edges' operations. This edge's own will come.
	unblocked := push.Remake || order.Held && order.Word.Unblock > order.After
	push.Unblock = unblocked && !slices.ContainsFunc(push.Ops[0].After, o.Streams.Pending)
	if label, aside := order.SetsAside(); aside && label == push.Label(0) {
		push.Ops[0].Writes, push.Remake = nil, false
	}
	if isEmpty(push.Ops[0]) {
		push.Unblock = true
		push.Oldest = push.Oldest || push.Hashes[0] == 0 // the one before is lost too, so there is no hash to check
	}
}

// isEmpty reports whether an operation has been lost, emptied or set aside.
func isEmpty(op wire.Op) bool { return len(op.Writes) == 0 }

func truncate(push *wire.Push, ops int) {
	push.Ops, push.Hashes, push.Times = push.Ops[:ops], push.Hashes[:ops+1], push.Times[:min(ops, len(push.Times))]
}
