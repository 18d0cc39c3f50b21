package delta

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

// An incoming delta that makes no progress is thrown away, if other peers answer. The
// more of it there is, the longer it is worth waiting for its sender.
const (
	stalledRoundsMin = 6
	stalledRoundsMax = 120
	recordsPerRound  = 50_000
)

// A connError is a failure of the connection, after which a transfer can resume.
type connError struct{ error }

func (e connError) Unwrap() error { return e.error }

// An inbound is a connection on which parts are about to arrive. It pings the sender until it is hung up,
// since this member's disk, or the line, may take any time over what has been sent.
type inbound struct {
	*transport.Conn
	hangUp func()
	coder  partCoder
}

// A Host is what a Receiver needs of the member around it.
type Host interface {
	// Call connects to a member, and sends it a request. hangUp must be called.
	Call(ctx context.Context, to causal.MemberID, kind byte, request []byte) (conn *transport.Conn, hangUp func(), err error)
	HasLinkOtherThan(causal.MemberID) bool
	// InReach reports whether there is a route to a member.
	InReach(causal.MemberID) bool
	// Shunned reports whether a member is removed, or is said to be.
	Shunned(causal.MemberID) bool
	// ExpectsAny reports whether the links may bring any of some edits that the replica lacks.
	ExpectsAny(lacking causal.Clock) bool
	Deliver([]packed.Batch) (replica.Tally, error)
	Step(protocol.Event)
	// Installed is told that the incoming delta has become part of the replica.
	Installed(full bool)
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
	// receiving is set throughout Receive.
	receiving atomic.Bool
	// spooling is held to open or close the spool, and to tell the protocol of it.
	spooling signal.Mutex
	spool    atomic.Pointer[spool]

	mu sync.Mutex
	// offered is the incoming delta's clock, and delivered what earlier ones and their spools have brought.
	offered, delivered causal.Clock

	// parcel is the latest that followers may read, and filling the one that Receive adds to, or nil.
	parcel  atomic.Pointer[parcel]
	filling *parcel
	shares  shares
	// seeking says that a parcel may soon begin, and unfit that this member's line is too thin to pass one on.
	seeking, unfit atomic.Bool

	senders  *progress.Senders
	watchdog *watchdog
}

// NewReceiver removes any spool that a crash has left.
func NewReceiver(opts Options, host Host) *Receiver {
	removeSpool(opts.Replica.Volume())
	r := &Receiver{Options: opts, host: host, senders: progress.NewSenders(opts.Round, opts.Rate)}
	r.spooling, r.delivered = signal.NewMutex(), causal.Clock{}
	r.noteNoRoom(nil)
	if incoming := opts.Replica.Transfers().Incoming(); incoming != nil {
		r.offered = incoming.Offer.Clock
	}
	return r
}

// Staged returns the clock that the incoming delta and the spool would bring, or have brought, synced or not.
func (r *Receiver) Staged() causal.Clock {
	staged := r.Spooled() // first, since an origin is noted as delivered before it leaves the spool
	r.mu.Lock()
	defer r.mu.Unlock()
	staged.Join(r.offered)
	staged.Join(r.delivered)
	return staged
}

// noteDelivered returns what the replica has had of Staged, and keeps that there. It comes before any is withdrawn.
func (r *Receiver) noteDelivered() causal.Clock {
	delivered, has := r.Staged(), r.Replica.Origins().With(r.Replica.Clock())
	for origin, counter := range delivered {
		delivered[origin] = min(counter, has.Last(origin))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.delivered.Join(delivered)
	return delivered
}

func (r *Receiver) setOffered(clock causal.Clock) {
	r.noteDelivered()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offered = clock
}

// Progress returns nil if no state delta is on its way, and no spool is being delivered.
func (r *Receiver) Progress() *Progress {
	p := r.shown.Load()
	if s := r.spool.Load(); p == nil && s != nil {
		return s.shown.Load()
	}
	return p
}

// NoRoom returns why the last state delta was not taken, if it would not fit.
func (r *Receiver) NoRoom() error { return *r.noRoom.Load() }

func (r *Receiver) noteNoRoom(err error) {
	if !errors.Is(err, replica.ErrNoRoom) {
		err = nil
	}
	r.noRoom.Store(&err)
}

// Receive resumes the replica's incoming delta, or else asks for a new state delta. It ends with protocol.DeltaEnded.
func (r *Receiver) Receive(ctx context.Context, start protocol.StartDelta) {
	r.receiving.Store(true)
	var in *inbound
	var err error
	incoming := r.Replica.Transfers().Incoming()
	if incoming == nil {
		incoming, in, err = r.begin(ctx, start)
		r.noteNoRoom(err)
	}
	if err == nil {
		start.Peer = incoming.Sender
		err = r.finishTransfer(ctx, incoming, in)
		r.shares.ended(incoming, err)
	}
	r.endParcel()
	if r.shown.Store(nil); err != nil {
		r.Logger.Debug("no state delta", "from", r.name(start.Peer), "error", err)
	}
	r.receiving.Store(false)
	r.host.Step(protocol.DeltaEnded{
		Sender: start.Peer, Speed: r.unfollow(start.Peer, false),
		Failed: err != nil, Busy: errors.Is(err, wire.RefusedBusy), HasIncoming: r.Replica.Transfers().Incoming() != nil,
		Withheld: errors.Is(err, wire.RefusedDamaged), NoGoodCopy: errors.Is(err, wire.RefusedNoGoodCopy),
	})
}

func (r *Receiver) name(id causal.MemberID) string { return r.Replica.Roster().Name(id) }

// beginTransfer asks a peer for a state delta, and accepts its offer.
func (r *Receiver) beginTransfer(
	ctx context.Context, start protocol.StartDelta,
) (_ *replica.IncomingDelta, _ *inbound, offer replica.Offer, _ error) {
	peer, kind := start.Peer, wire.KindTransfer
	if start.Full {
		kind = wire.KindResync
	}
	in, err := r.callSender(ctx, peer, kind, "")
	if err != nil {
		return nil, nil, offer, err
	}
	incoming, err := r.Replica.Transfers().BeginIncoming(ctx, peer, start.Full)
	if err != nil {
		in.hangUp()
		return nil, nil, offer, err
	}
	incoming.Ask.TakeHoles = start.TakeHoles
	r.host.Step(protocol.DeltaAsked{Sender: peer})
	r.follow(in.Conn, 0)
	if err = in.ask(incoming.Ask, ""); err == nil {
		// Either may have gained another branch since their link began, and a state delta would hide that.
		err = r.Guard.MeetSender(ctx, in.Conn, func(senderHas causal.Clock) error {
			r.awaitLiveEdits(ctx, senderHas)
			return incoming.HoldBack(ctx, senderHas)
		})
	}
	if err == nil {
		offer, err = in.hearOffer()
	}
	if err == nil {
		r.noteOffer(offer.Records)
		err = r.accept(ctx, incoming, offer)
	}
	if err != nil {
		in.hangUp()
		return nil, nil, offer, errors.Join(err, incoming.Discard())
	}
	r.Logger.Info("receiving a state delta", "from", r.name(peer), "full", offer.Full, "bytes", offer.Bytes, "holes", len(offer.Holes))
	return incoming, in, offer, nil
}

// accept begins to spool before it takes an offer. That takes several syncs, and a short log may turn over meanwhile.
func (r *Receiver) accept(ctx context.Context, incoming *replica.IncomingDelta, offer replica.Offer) error {
	if err := incoming.CheckRoom(offer); err != nil {
		return err
	}
	spool := r.spoolBehind(ctx, incoming.Sender, offer.Clock)
	err := incoming.Accept(ctx, offer)
	if err != nil {
		r.closeSpool(spool)
	}
	return err
}

// awaitLiveEdits gives the links a round to bring the edits that the sender has had a moment sooner than this member.
// An origin in which the snapshot is ahead by even one edit shows nothing more until the install (R8).
func (r *Receiver) awaitLiveEdits(ctx context.Context, senderHas causal.Clock) {
	const looks = 16
	for range looks {
		lacking := r.Replica.Origins().With(r.Replica.Clock()).Lacking(senderHas)
		if !r.host.ExpectsAny(lacking) || !signal.Sleep(ctx, r.Round/looks) {
			return
		}
	}
}

func (r *Receiver) callSender(ctx context.Context, peer causal.MemberID, kind byte, snapshot string) (*inbound, error) {
	conn, hangUp, err := r.host.Call(ctx, peer, kind, []byte(snapshot))
	if err != nil {
		return nil, err
	}
	if _, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax); err != nil {
		hangUp()
		return nil, err
	}
	stopPings := wire.KeepOpen(ctx, conn, r.Round)
	ctx, cancel := context.WithCancel(ctx)
	r.Go(func() { r.hangUpIfHung(ctx, conn) })
	return &inbound{conn, func() { cancel(); hangUp(); stopPings() }, partCoder{link: conn.Link}}, nil
}

// hangUpIfHung frees the sender, which holds trimming for as long as it is pinged, once this member has
// neither waited for it, staged a record nor ended a slow sync for as long as a lease would wait, and twice what the last
// such sync took.
func (r *Receiver) hangUpIfHung(ctx context.Context, conn *transport.Conn) {
	type signs struct {
		waited                  time.Duration
		received, staged, syncs uint64
	}
	for last, idle := (signs{}), 0; signal.Sleep(ctx, r.Round); {
		now := signs{
			conn.Waited(), conn.Traffic().Received.Load(), r.Counters.RecordsReceived.Load(), r.Replica.Volume().SlowSyncs(),
		}
		if idle++; now != last {
			last, idle = now, 0
		} else if idle >= leaseRounds+int(2*r.Replica.Volume().SlowSyncTime()/r.Round) {
			conn.Close()
			return
		}
	}
}

func (in *inbound) ask(ask replica.Ask, after string) error {
	return in.Send(wire.KindAsk, appendAsk(nil, ask, after))
}

func (in *inbound) hearOffer() (replica.Offer, error) {
	payload, err := wire.Expect(in.Conn, wire.KindOffer, termsBytesMax)
	if err != nil {
		return replica.Offer{}, err
	}
	return parseOffer(payload, in.Link)
}

// finishTransfer fills an incoming delta and installs it, or throws it away. Meanwhile the edits that must wait for it
// are spooled.
func (r *Receiver) finishTransfer(ctx context.Context, incoming *replica.IncomingDelta, in *inbound) error {
	r.setOffered(incoming.Offer.Clock)
	defer r.setOffered(nil)
	spool := r.spoolBehind(ctx, incoming.Sender, incoming.Offer.Clock)

	in, err := r.fillIncoming(ctx, incoming, in)
	if in != nil {
		defer in.hangUp()
	}
	if err == nil {
		r.awaitViews(ctx, incoming, spool)
		err = incoming.Install(ctx)
	}
	if err != nil {
		defer r.closeSpool(spool)
	}
	// A node that stops interrupts its replica first.
	if ctx.Err() != nil && err != nil || errors.Is(err, replica.ErrClosed) {
		return errors.Join(err, incoming.Pause()) // the next incarnation resumes it
	} else if err != nil {
		r.noteNoRoom(err)
		r.Logger.Info("gave up a state delta", "from", r.name(incoming.Sender), "error", err)
		return errors.Join(err, incoming.Discard())
	}
	if r.Counters.StateDeltas.Add(1); incoming.Offer.Full {
		r.Counters.FullResyncs.Add(1)
	}
	r.unfollow(incoming.Sender, true)
	r.host.Installed(incoming.Offer.Full)
	spool.noteInstalled()
	if in != nil {
		// Only now, or the sender could trim past a slow install. Without it the snapshot is only kept for longer.
		_ = in.Send(wire.KindDone, nil)
	}
	r.Logger.Info("installed a state delta", "from", r.name(incoming.Sender), "full", incoming.Offer.Full)
	return nil
}

// awaitViews holds back an install until the indexes are ready for it, or the spool can take no more.
func (r *Receiver) awaitViews(ctx context.Context, incoming *replica.IncomingDelta, s *spool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.Go(func() {
		for !s.standing().full && s.ctx.Err() == nil && signal.Sleep(ctx, r.Round) {
		}
		stop()
	})
	incoming.AwaitViews(ctx)
}

// fillIncoming receives parts until the incoming delta is complete, calling the sender again
// whenever the connection is cut. It returns the connection that brought the last, if there was one.
func (r *Receiver) fillIncoming(ctx context.Context, incoming *replica.IncomingDelta, in *inbound) (_ *inbound, err error) {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	othersAnswered := r.timeOtherLinks(watching, incoming.Sender)
	for hopeful := time.Now(); !incoming.Complete; in = nil {
		through, split, began := incoming.Through, incoming.Split, time.Now()
		if in == nil {
			in, err = r.resumeTransfer(ctx, incoming)
		}
		if in != nil {
			if err = r.receiveParts(ctx, incoming, in); err == nil {
				return in, nil
			}
			in.hangUp()
		}
		if !errors.As(err, new(connError)) || errors.Is(err, wire.RefusedGone) {
			return nil, err
		}
		if r.senderLeft() && !r.passHolder(incoming) {
			return nil, errTooSlow
		}
		if r.host.Shunned(incoming.Sender) {
			return nil, errors.New("its sender has been removed")
		}
		if err := incoming.Pause(); err != nil {
			return nil, err
		}
		if incoming.Through != through || incoming.Split != split || !r.host.HasLinkOtherThan(incoming.Sender) {
			hopeful = time.Now()
		}
		rounds := min(stalledRoundsMin+incoming.Read/recordsPerRound, stalledRoundsMax)
		stalled := min(time.Since(hopeful), othersAnswered()) > time.Duration(rounds)*r.Round
		if stalled && r.lineWorks(ctx) && othersAnswered() >= time.Since(began) || !signal.Sleep(ctx, r.Round/2) {
			return nil, fmt.Errorf("no progress while other peers answer: %w", err)
		}
	}
	return nil, nil
}

func (r *Receiver) resumeTransfer(ctx context.Context, incoming *replica.IncomingDelta) (*inbound, error) {
	if incoming.Holders != nil {
		return r.resumeParcel(ctx, incoming)
	}
	in, err := r.callSender(ctx, incoming.Sender, wire.KindTransfer, incoming.Offer.Snapshot)
	if err != nil {
		return nil, connError{err}
	}
	r.follow(in.Conn, incoming.Read)
	ask := incoming.Ask
	ask.Full, ask.Split = incoming.Offer.Full, incoming.Split
	// A resumed call compares no heads, which is how the sender first learnt of the origins that have been swept here.
	ask.Clock = ask.Clock.Clone()
	for origin, offered := range incoming.Offer.Clock {
		ask.Clock.Raise(causal.Dot{Origin: origin, Counter: min(offered, r.Replica.Origins().Last(origin))})
	}
	var offer replica.Offer
	if err = in.ask(ask, incoming.Passed); err == nil {
		offer, err = in.hearOffer()
	}
	if err != nil {
		err = connError{err}
	} else if offer.Full != ask.Full || !offer.SameMoment(incoming.Offer) {
		err = wire.RefusedGone
	}
	if err != nil {
		in.hangUp()
		return nil, err
	}
	r.Counters.Resumes.Add(1)
	return in, nil
}

func (r *Receiver) receiveParts(ctx context.Context, incoming *replica.IncomingDelta, in *inbound) error {
	kind := "state_delta"
	if incoming.Offer.Full {
		kind = "full_resync"
	}
	named, enough, err := incoming.Named()
	if err != nil {
		return err
	} else if !enough && !incoming.Offer.Full {
		return errors.New("damage has taken the list of keys that it must name")
	} else if incoming.Holders != nil && (len(named) > 0 || incoming.Offer.Full) {
		return errNoUse
	}
	if err := in.Send(wire.KindProceed, appendAcceptance(nil, incoming.Offer.Full, named)); err != nil {
		return connError{err}
	}
	next := r.partsFrom(in.Conn, incoming.Parts)
	for counted := uint64(0); !incoming.Complete; {
		r.shown.Store(&Progress{kind, incoming.Sender, incoming.Read, incoming.Offer.Records})
		frames, err := next()
		if err != nil {
			return connError{err}
		}
		part, err := in.coder.parse(frames)
		if err != nil {
			return err
		}
		if err := incoming.Add(part); err != nil {
			return err
		}
		received := in.Traffic().Received.Load()
		r.Counters.DeltaBytes.Add(received - counted)
		r.Counters.RecordsReceived.Add(uint64(part.Sent))
		counted = received
	}
	return nil
}
