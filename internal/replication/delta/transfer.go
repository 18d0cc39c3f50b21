package delta

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

// A stage that makes no progress is thrown away, if other peers answer. The
// more of it there is, the longer it is worth waiting for its sender.
const (
	stalledRoundsMin = 6
	stalledRoundsMax = 120
	recordsPerRound  = 50_000
)

// A connError is a failure of the connection, after which a transfer can resume.
type connError struct{ error }

func (e connError) Unwrap() error { return e.error }

// An inbound is a connection on which parts are about to arrive.
type inbound struct {
	*transport.Conn
	hangUp func()
}

// A Host is what a Receiver needs of the member around it.
type Host interface {
	// Call connects to a member, and sends it a request. hangUp must be called.
	Call(ctx context.Context, to causal.MemberID, kind byte, request []byte) (conn *transport.Conn, hangUp func(), err error)
	HasLinkOtherThan(causal.MemberID) bool
	// Whole reports whether the member may answer clients (R16).
	Whole() bool
	Deliver(batches [][]byte) (replica.Tally, error)
	Step(protocol.Event)
	// Landed is told that the stage has become part of the replica.
	Landed(full bool)
}

// Progress is how far a state delta has come.
type Progress struct {
	Kind        string // state_delta, full_resync, or replay for the spool
	Sender      causal.MemberID
	Done, Total uint64
}

// A Receiver takes in state deltas, one at a time.
type Receiver struct {
	Options
	host   Host
	shown  atomic.Pointer[Progress]
	noRoom atomic.Pointer[error]
	spool  atomic.Pointer[spool]

	mu       sync.Mutex
	senders  *progress.Senders
	watchdog *watchdog
}

// NewReceiver removes any spool that a crash has left.
func NewReceiver(opts Options, host Host) *Receiver {
	removeSpool(opts.Replica.Volume())
	r := &Receiver{Options: opts, host: host, senders: progress.NewSenders(opts.Round, opts.Rate)}
	r.noteNoRoom(nil)
	return r
}

// Progress returns nil if no state delta is on its way.
func (r *Receiver) Progress() *Progress { return r.shown.Load() }

// NoRoom returns why the last state delta was not taken, if it would not fit.
func (r *Receiver) NoRoom() error { return *r.noRoom.Load() }

func (r *Receiver) noteNoRoom(err error) {
	if !errors.Is(err, replica.ErrNoRoom) {
		err = nil
	}
	r.noRoom.Store(&err)
}

// Receive resumes the replica's stage, or else asks for a new state delta. It ends with protocol.DeltaEnded.
func (r *Receiver) Receive(ctx context.Context, start protocol.StartDelta) {
	var in *inbound
	var err error
	stage := r.Replica.Transfers().Stage()
	if stage == nil {
		stage, in, err = r.beginTransfer(ctx, start.Peer, start.Full)
		r.noteNoRoom(err)
	}
	if err == nil {
		start.Peer = stage.Sender
		err = r.finishTransfer(ctx, stage, in)
	}
	if r.shown.Store(nil); err != nil {
		r.Logger.Debug("no state delta", "from", r.name(start.Peer), "error", err)
	}
	r.host.Step(protocol.DeltaEnded{
		Sender: start.Peer, Speed: r.unfollow(start.Peer, false),
		Failed: err != nil, Busy: errors.Is(err, wire.RefusedBusy), Withheld: errors.Is(err, wire.RefusedDamaged), Staged: r.Replica.Transfers().Stage() != nil,
	})
}

func (r *Receiver) name(id causal.MemberID) string { return r.Replica.Roster().Name(id) }

// beginTransfer stops delivery only once the peer has said that it is free.
func (r *Receiver) beginTransfer(ctx context.Context, peer causal.MemberID, full bool) (*replica.Stage, *inbound, error) {
	kind := wire.KindTransfer
	if full {
		kind = wire.KindResync
	}
	in, err := r.callLender(ctx, peer, kind, "")
	if err != nil {
		return nil, nil, err
	}
	// Either may have gained another branch since their link began, and a state delta would hide that (R15).
	if err := fork.Meet(ctx, in.Conn, r.Replica, true, 0); err != nil {
		in.hangUp()
		return nil, nil, err
	}
	stage, err := r.Replica.Transfers().BeginStage(ctx, peer, full)
	if err != nil {
		in.hangUp()
		return nil, nil, err
	}
	if !r.host.Whole() {
		stage.Ask.TakesHoles = true // it answers about no key as it is
	}
	r.host.Step(protocol.DeltaBegan{})
	r.follow(in.Conn, 0)
	offer, err := in.ask(stage.Ask, "")
	if err == nil {
		err = stage.Accept(ctx, offer)
	}
	if err != nil {
		in.hangUp()
		return nil, nil, errors.Join(err, stage.Discard())
	}
	r.Logger.Info("receiving a state delta", "from", r.name(peer), "full", offer.Full, "bytes", offer.Bytes)
	return stage, in, nil
}

func (r *Receiver) callLender(ctx context.Context, peer causal.MemberID, kind byte, snapshot string) (*inbound, error) {
	conn, hangUp, err := r.host.Call(ctx, peer, kind, []byte(snapshot))
	if err != nil {
		return nil, err
	}
	if _, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax); err != nil {
		hangUp()
		return nil, err
	}
	return &inbound{conn, hangUp}, nil
}

func (in *inbound) ask(ask replica.Ask, after string) (replica.Offer, error) {
	if err := in.Send(wire.KindAsk, appendAsk(nil, ask, after)); err != nil {
		return replica.Offer{}, err
	}
	payload, err := wire.Expect(in.Conn, wire.KindOffer, termsBytesMax)
	if err != nil {
		return replica.Offer{}, err
	}
	return parseOffer(payload)
}

// finishTransfer fills a stage and lands it, or throws it away. Meanwhile it
// spools newer edits, so as to land nearly current (R8).
func (r *Receiver) finishTransfer(ctx context.Context, stage *replica.Stage, in *inbound) error {
	spool := r.startSpool(ctx, stage.Sender, stage.Offer.Clock)
	defer r.closeSpool(spool)

	err := r.fillStage(ctx, stage, in)
	if err == nil {
		err = stage.Land(ctx)
	}
	// A node that stops interrupts its replica first.
	if ctx.Err() != nil && err != nil || errors.Is(err, replica.ErrClosed) {
		return errors.Join(err, stage.Pause()) // the next run resumes it
	} else if err != nil {
		r.noteNoRoom(err)
		r.Logger.Info("gave up a state delta", "from", r.name(stage.Sender), "error", err)
		return errors.Join(err, stage.Discard())
	}
	if r.Counters.StateDeltas.Add(1); stage.Offer.Full {
		r.Counters.FullResyncs.Add(1)
	}
	r.unfollow(stage.Sender, true)
	r.host.Landed(stage.Offer.Full)
	r.Logger.Info("landed a state delta", "from", r.name(stage.Sender), "full", stage.Offer.Full)
	return r.drain(ctx, spool, stage.Sender)
}

// fillStage receives parts until the stage is complete, calling the sender again
// whenever the connection is cut.
func (r *Receiver) fillStage(ctx context.Context, stage *replica.Stage, in *inbound) (err error) {
	for hopeful := time.Now(); !stage.Complete; in = nil {
		through, split := stage.Through, stage.Split
		if in == nil {
			in, err = r.resumeTransfer(ctx, stage)
		}
		if in != nil {
			err = r.receiveParts(ctx, stage, in)
		}
		if !errors.As(err, new(connError)) || errors.Is(err, wire.RefusedGone) {
			return err
		}
		if r.senderLeft() {
			return errTooSlow
		}
		if r.Replica.Roster().Removed(stage.Sender) {
			return errors.New("its sender has been removed")
		}
		if err := stage.Pause(); err != nil {
			return err
		}
		if stage.Through != through || stage.Split != split || !r.host.HasLinkOtherThan(stage.Sender) {
			hopeful = time.Now()
		}
		rounds := min(stalledRoundsMin+stage.Read/recordsPerRound, stalledRoundsMax)
		if time.Since(hopeful) > time.Duration(rounds)*r.Round || !signal.Sleep(ctx, r.Round/2) {
			return fmt.Errorf("no progress while other peers answer: %w", err)
		}
	}
	return nil
}

func (r *Receiver) resumeTransfer(ctx context.Context, stage *replica.Stage) (*inbound, error) {
	in, err := r.callLender(ctx, stage.Sender, wire.KindTransfer, stage.Offer.Snapshot)
	if err != nil {
		return nil, connError{err}
	}
	r.follow(in.Conn, stage.Read)
	ask := stage.Ask
	ask.Full, ask.Split = stage.Offer.Full, stage.Split
	offer, err := in.ask(ask, stage.Through)
	if err != nil {
		err = connError{err}
	} else if offer.Full != ask.Full || offer.Clock.Digest() != stage.Offer.Clock.Digest() {
		err = wire.RefusedGone
	}
	if err != nil {
		in.hangUp()
		return nil, err
	}
	r.Counters.Resumes.Add(1)
	return in, nil
}

func (r *Receiver) receiveParts(ctx context.Context, stage *replica.Stage, in *inbound) error {
	defer in.hangUp()
	kind := "state_delta"
	if stage.Offer.Full {
		kind = "full_resync"
	}
	if err := in.Send(wire.KindProceed, nil); err != nil {
		return connError{err}
	}
	for counted := uint64(0); !stage.Complete; {
		r.shown.Store(&Progress{kind, stage.Sender, stage.Read, stage.Offer.Records})
		part, err := in.receivePart()
		if err != nil {
			return err
		}
		began := time.Now()
		if err := stage.Add(part); err != nil {
			return err
		}
		r.giveWay(ctx, began)
		received := in.Traffic().Received.Load()
		r.Counters.DeltaBytes.Add(received - counted)
		r.Counters.RecordsReceived.Add(uint64(part.Sent))
		counted = received
	}
	_ = in.Send(wire.KindDone, nil) // without it the lease only lasts longer
	return nil
}

func (in *inbound) receivePart() (replica.Part, error) {
	values, err := wire.Expect(in.Conn, wire.KindValues, wire.FrameBytesMax)
	if err != nil {
		return replica.Part{}, connError{err}
	}
	payload, err := wire.Expect(in.Conn, wire.KindPart, wire.FrameBytesMax)
	if err != nil {
		return replica.Part{}, connError{err}
	}
	part, err := parsePart(payload)
	part.Deltas.Values = values
	return part, err
}

// giveWay follows each piece that has been taken in. Without it this depot's own crews
// would queue for as long as it was catching up, and for a while after.
func (r *Receiver) giveWay(ctx context.Context, began time.Time) {
	signal.Sleep(ctx, r.Budget.ChargeIntake(time.Since(began)))
}
