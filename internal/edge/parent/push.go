package parent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// receiptPatience is how long a push waits for the receipts of other streams.
const receiptPatience = 2 * time.Second

// A sender is the edge that a push is from, and the ID of its token.
type sender struct{ edge, token string }

// A verdict is what a home does with one operation.
type verdict int

const (
	makeIt     verdict = iota
	madeBefore         // the receipt covers it
	outOfOrder         // an earlier operation of its stream comes first
	afterGap           // the operations before it were stable, and yet the receipt does not cover them
	forked             // another life of the edge has written the operations before it
	foreign            // the stream belongs to another edge, or another home
)

// judge decides about a push's i-th operation, given its stream's receipt.
func judge(edge string, push wire.Push, i int, r receipt) verdict {
	switch n := push.Label(i).Counter; {
	case r.Made > 0 && (r.Edge != edge || r.Home != push.Home):
		return foreign
	case n <= r.Made:
		return madeBefore
	case unblocked(push, i) && push.Oldest:
	case n > r.Made+1 && push.Oldest && i == 0:
		return afterGap
	case n > r.Made+1:
		return outOfOrder
	case r.Made > 0 && r.Hash != push.Hash(i):
		return forked
	}
	return makeIt
}

func unblocked(push wire.Push, i int) bool { return push.Unblock && i == 0 }

// awaited returns, by stream, the operations that must be made before a push's i-th: those that came before it in the outbox,
// and those that it replaces. One of the latter may have been lost with its home's disk, and would come back if it were made again later.
func awaited(push wire.Push, i int, members *roster.Roster) causal.Clock {
	if unblocked(push, i) {
		return nil
	}
	labels := labelsNamed(push.Ops[i], push.Stream, members)
	for _, label := range push.Ops[i].After {
		labels.Raise(label)
	}
	delete(labels, push.Stream)
	return labels
}

// labelsNamed returns the last write of each other stream that an operation takes from.
func labelsNamed(op wire.Op, own causal.Origin, members *roster.Roster) causal.Clock {
	labels := causal.Clock{}
	for _, w := range op.Writes {
		for _, name := range namedBy(w) {
			if ofOtherStream(name, own, members) {
				labels.Raise(name)
			}
		}
	}
	return labels
}

// A wait is why an operation cannot be made yet.
type wait string

func (w wait) Error() string { return string(w) }

// A doubt is the wait of an operation that an operator may set aside, since to make it could do harm.
type doubt struct{ wait }

func (d doubt) Unwrap() error { return d.wait }

func doubtful(format string, args ...any) error {
	return doubt{wait(fmt.Sprintf(format, args...) + "; let later writes go with depot edge outbox --set-aside, and check its keys")}
}

// make makes the operations of a push that has been checked.
func (p *Parent) make(ctx context.Context, from sender, push wire.Push) (pushed wire.Pushed, err error) {
	if err := p.checkSound(); err != nil {
		return pushed, err
	} else if _, err := p.awaitClock(ctx, push.Clock); err != nil {
		return pushed, err
	}
	push = p.withoutHeldOffsets(push)
	past, err := p.pastOf(ctx, push)
	if err != nil {
		return pushed, err
	}
	before, _, err := p.receipt(push.Stream)
	madeSome := false
	for i, until := 0, time.Now().Add(receiptPatience); i < len(push.Ops) && err == nil; i++ {
		err = p.makeOne(ctx, from, push, i, past, until)
		madeSome = madeSome || err == nil && push.Label(i).Counter > before.Made
		if errors.As(err, new(doubt)) {
			pushed.InDoubt = push.Label(i).Counter
		}
		if err != nil {
			if unshown, _, _ := p.unshown(push.Ops[i], push.Stream); len(unshown) > 0 { // after an error, the next push asks
				pushed.Unshown = &unshown
			}
		}
	}
	if errors.Is(err, replica.ErrDiskFailed) && madeSome {
		err = replica.ErrDiskFailed // the rest may name the member's files
	}
	if errors.As(err, new(wait)) && !madeSome && p.stalled() { // what it waits for cannot come here, so another member must stand in
		err = refuse(HomeUnreachable, "%s cannot take writes now; its status says why", p.r.Roster().Name(p.self))
	}
	// A refusal changes nothing. So once an operation is made, whatever stops the next is only a reason to wait.
	if errors.As(err, new(wait)) || err != nil && madeSome {
		pushed.Waiting = err.Error()
	} else if err != nil {
		return pushed, err
	}
	if madeSome && len(push.Retries) > 0 {
		_ = p.expireRetries(ctx, from, min(4*len(push.Ops), wire.WritesMax)) // the next push tries again
	}
	if madeSome {
		p.expireTrails(ctx, from, push)
	}
	last, _, err := p.receipt(push.Stream)
	if pushed.Made, pushed.Hash = last.Made, last.Hash; err == nil {
		_, err = p.r.View(ctx, func() (uint64, error) { return p.r.Log().Head(), nil }) // one sync for them all
	}
	if err != nil { // they are in the log, so this is no refusal
		return pushed, fmt.Errorf("%w: %v", replica.ErrOutcomeUnknown, err)
	}
	return pushed, nil
}

// A past is what the cluster has lost since a push's operations were written.
type past struct {
	ended   map[causal.Origin]bool // as endedOrigins returns
	giveUps []*roster.Salvage
	// receiptGivenUp says that one of those took the stream's receipt, and shownMade how far that had surely come.
	receiptGivenUp bool
	shownMade      uint64
}

func (p *Parent) pastOf(ctx context.Context, push wire.Push) (past past, err error) {
	if past.ended, err = p.endedOrigins(ctx, push); err != nil {
		return past, err
	}
	past.giveUps, err = p.giveUpsSince(push.Clock)
	if past.receiptGivenUp = givenUp(past.giveUps, remaking.ReceiptKey(push.Stream)); past.receiptGivenUp {
		past.shownMade, err = p.shownMade(push)
	}
	return past, err
}

func (p *Parent) makeOne(ctx context.Context, from sender, push wire.Push, i int, past past, until time.Time) error {
	if err := p.checkLevel(push.Ops[i]); err != nil {
		return err
	}
	for labels := awaited(push, i, p.r.Roster()).Dots(); ; {
		var err error
		if labels, err = p.tryToMake(ctx, from, push, i, past, labels); len(labels) == 0 || err != nil {
			return err
		} else if unblocked(push, i) {
			return doubtful("%s replaces %s, which has not reached %s, and the edge cannot prove that it was ever made", push.Label(i), labels[0], p.r.Roster().Name(p.self))
		} else if time.Now().After(until) || !signal.Sleep(ctx, pollEvery) {
			return wait(fmt.Sprintf("%s follows or replaces %s, which has not reached %s", push.Label(i), labels[0], p.r.Roster().Name(p.self)))
		}
	}
}

// unmade returns some labels that an operation awaits, from the first that has not been made.
// One that the operation's records show has been, even if its receipt was damaged and given up.
func (p *Parent) unmade(op wire.Op, labels []causal.Dot) ([]causal.Dot, error) {
	for looked := false; len(labels) > 0; {
		other, _, err := p.receipt(labels[0].Origin)
		// Only what the edge still has is sure to come. Any other stream may have ended long before its receipt was given up.
		coming := !other.givenUp || slices.ContainsFunc(op.After, func(l causal.Dot) bool { return l.Origin == other.stream })
		if err == nil && (other.Made >= labels[0].Counter || !coming) {
			labels = labels[1:]
			continue
		} else if err != nil || looked {
			return labels, err
		}
		rest := causal.Clock{}
		for _, label := range labels {
			rest.Raise(label)
		}
		if rest, err = p.beyondRecords(op, rest); err != nil {
			return nil, err
		}
		labels, looked = rest.Dots(), true
	}
	return nil, nil
}

// tryToMake makes an operation, unless that has been made or some labels have not. It returns those from the first that has not.
func (p *Parent) tryToMake(ctx context.Context, from sender, push wire.Push, i int, past past, labels []causal.Dot) ([]causal.Dot, error) {
	lock := p.streams[uint64(push.Stream)%uint64(len(p.streams))]
	if err := lock.LockContext(ctx); err != nil {
		return nil, err
	}
	defer lock.Unlock()
	heardAll := p.heir.fit(p.r.Roster()) // before the receipt is read, since that wait may bring a later one
	arrived := p.r.Gaps()                // a receipt that was read before a gap in time may be out of date
	last, record, err := p.receipt(push.Stream)
	if err != nil {
		return nil, err
	}
	switch judge(from.edge, push, i, last) {
	case foreign:
		return nil, refuse(Forbidden, "stream %s has another edge or another home", push.Stream)
	case madeBefore:
		return nil, nil
	case forked:
		return nil, wait(fmt.Sprintf("a copy of this edge has written to stream %s", push.Stream))
	case afterGap: // every member has been restored, or the receipt was given up; unless it is only this disk that is old
		if !heardAll {
			p.heir.wanted.Send()
			return nil, wait(fmt.Sprintf("the receipt of stream %s has gone back, and %s is asking every other member for a later one", push.Stream, p.r.Roster().Name(p.self)))
		}
	case outOfOrder:
		return nil, wait(fmt.Sprintf("operation %d of stream %s comes first", last.Made+1, push.Stream))
	}
	if labels, err = p.unmade(push.Ops[i], labels); len(labels) > 0 || err != nil {
		return labels, err
	}
	op, unproven, err := p.proven(push, i)
	if len(unproven) > 0 || err != nil {
		return unproven, err
	}
	push.Ops[i] = op // withoutHeldOffsets has copied them
	batch, next, err := p.making(from.edge, push, i, last, past)
	if err != nil {
		return nil, err
	} else if err := p.heedCitations(ctx, op, batch.Edits); err != nil {
		return nil, err
	}
	batch.Edits = append(batch.Edits, p.extendTrail(last, &next)...)
	if len(record.Versions) > 1 {
		next.Joins = remaking.Steps(record.Versions)
	}
	batch.Edits = append(slices.Concat(batch.Edits, retryEdits(from.edge, push, i)), replacing(remaking.ReceiptKey(push.Stream), record, next))
	return nil, p.write(ctx, from.token, arrived, batch)
}

// withUnmadeStreams adds to some origins the other streams of which an operation replaces a write that no receipt shows.
// It was unblocked, or that receipt was given up. The other write may yet be made, so this one must ban it.
func (p *Parent) withUnmadeStreams(ended map[causal.Origin]bool, op wire.Op, own causal.Origin) (map[causal.Origin]bool, error) {
	var lost map[causal.Origin]bool
	for stream, last := range labelsNamed(op, own, p.r.Roster()) {
		r, _, err := p.receipt(stream)
		if err != nil {
			return nil, err
		} else if r.Made < last {
			if lost == nil {
				lost = maps.Collect(maps.All(ended))
			}
			lost[stream] = true
		}
	}
	if lost == nil {
		return ended, nil
	}
	return lost, nil
}

// making returns the batch that makes a push's i-th operation, and the receipt that is to end it.
func (p *Parent) making(edge string, push wire.Push, i int, last receipt, past past) (*causal.Batch, receipt, error) {
	op, label := push.Ops[i], push.Label(i)
	next := receipt{Edge: edge, Home: push.Home, Disk: push.Disk, Made: label.Counter, Hash: push.Hash(i + 1)}
	next.InDoubt = past.receiptGivenUp && (last.Made == 0 || last.InDoubt)
	if next.Remade = p.remakes(push, i, last) || next.InDoubt; next.Remade {
		next.Firsts, next.Rivals = last.Firsts, last.Rivals
	}
	if next.Void = last.Void; len(op.Writes) == 0 {
		next.Void = label.Counter
	} else if label.Counter > last.Made+1 {
		next.Void = label.Counter - 1
	}
	if next.InDoubt && label.Counter <= past.shownMade || len(op.Writes) == 0 {
		return new(causal.Batch), next, nil
	}
	lost, err := p.withUnmadeStreams(past.ended, op, push.Stream)
	if err != nil {
		return nil, next, err
	}
	by := causal.Byline{Name: op.Author, Edge: edge, Label: label, Remade: next.Remade}
	if p.r.Format().Level() == format.Current {
		by.ByLabel, by.SavedAt = true, push.SavedAt(i)
	}
	batch, err := p.draft(op, by, past.ended, lost)
	if err != nil {
		return nil, next, err
	}
	if next.InDoubt {
		unmade, err := p.shownUnmade(op, batch.Edits, past.giveUps)
		if err != nil {
			return nil, next, err
		}
		// An edge's remake is for all its writes. A tablet, which sends no hashes, asks for each.
		remake := unblocked(push, i) && push.Remake
		if next.InDoubt = !unmade && !(remake && len(push.Hashes) > 0); next.InDoubt && !harmless(batch.Edits) && !remake {
			return nil, next, doubtful("%s is in doubt: its receipt was given up, so it may have been made and replaced since", label)
		}
	}
	if next.Remade && slices.ContainsFunc(batch.Edits, func(e causal.Edit) bool { return !e.Tombstone }) {
		noted, err := p.read(remaking.NoteKey(label))
		if err != nil {
			return nil, next, err
		}
		batch.Edits = append(batch.Edits, noteOf(op, label, noted))
	}
	return batch, next, nil
}
