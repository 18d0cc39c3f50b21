package delta

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

// The members on one side of a healed split lack the same edits, so they share one state delta. They form a tree, in
// the order of their IDs. The first asks across the cut, and each of the others follows the parcel of one above it.
// A member that finds no parcel which it can use asks for its own, and those below it follow that.
// See journal/one-state-delta-for-a-side.md.
//
//	share  share → proceed, offer (a label), proceed → (values, part)... , done
//	vouch  vouch (heads) → proceed, the exchange of package fork
const (
	// followers is how many each member has in the tree. It sends the state delta so many times.
	followers = 2
	// A follower waits for a parcel until its holder has not been asking for seekRounds, and for seekRoundsMax in all.
	seekRounds, seekRoundsMax = 3, 15
	// sharesMax is how many shared state deltas may fail before a member asks for its own.
	sharesMax = 2
	// joinRoundsMax bounds each call that a follower makes before it accepts.
	joinRoundsMax = 2 * seekRoundsMax
)

var errNoUse = errors.New("the parcel is not for this member")

// holdersOf returns those above a member in its side's tree, nearest first, and whether any may be below it.
// Members may differ a little over who is on their side, so some more keep a parcel than need to.
func holdersOf(self causal.MemberID, side []causal.MemberID) (holders []causal.MemberID, followed bool) {
	rank := slices.Index(side, self)
	followed = rank >= 0 && rank*followers <= len(side)*5/4
	for rank > 0 {
		rank = (rank - 1) / followers
		holders = append(holders, side[rank])
	}
	return holders, followed
}

// A shareRequest asks for the parts of a parcel, from some number on.
type shareRequest struct {
	// snapshot names the parcel, if the follower has begun on it.
	// If not, any will do that has so many edits beyond a clock.
	snapshot string
	from     int
	edits    uint64
	clock    causal.Clock
	patient  bool // it waits for a holder that has yet to ask
}

func (q shareRequest) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, q.snapshot), uint64(q.from)), q.edits)
	return codec.AppendBool(q.clock.Append(b), q.patient)
}

func parseShareRequest(payload []byte) (shareRequest, error) {
	r := codec.NewReader(payload)
	q := shareRequest{string(r.Bytes()), int(min(r.Uint(), math.MaxInt32)), r.Uint(), causal.ReadClock(r), r.Bool()}
	return q, r.Done()
}

func (q shareRequest) fits(p *parcel) bool {
	if q.snapshot != "" {
		return p.offer.Snapshot == q.snapshot
	}
	return q.clock.Lacks(p.offer.Clock) >= max(q.edits, 1)
}

// shares is what a Receiver remembers of them until its next install. Only Receive uses it.
type shares struct {
	failed   int
	soughtAt time.Time
}

// ended is told how a transfer has.
func (s *shares) ended(incoming *replica.IncomingDelta, err error) {
	switch {
	case err == nil:
		*s = shares{}
	case incoming.Holders == nil:
	case errors.Is(err, errTooSlow) || errors.Is(err, errNoUse):
		s.failed = sharesMax
	default: // the tree may form again, without the member that was lost
		*s = shares{failed: s.failed + 1}
	}
}

// begin follows a parcel if one will do, and otherwise asks for a state delta.
func (r *Receiver) begin(ctx context.Context, start protocol.StartDelta) (*replica.IncomingDelta, *inbound, error) {
	holders, followed := holdersOf(r.Replica.Options().Member, start.Side)
	if r.Replica.Format().Level() != format.Current {
		holders, followed = nil, false
	}
	keep := followed && !start.Thin
	r.unfit.Store(start.Thin)
	r.seeking.Store(keep)
	defer r.seeking.Store(false)
	if len(holders) > 0 && r.shares.failed < sharesMax {
		incoming, in, err := r.join(ctx, start, holders, keep)
		if err == nil {
			return incoming, in, nil
		}
		r.Logger.Debug("no state delta to share", "error", err)
		r.endParcel()
	}
	incoming, in, offer, err := r.beginTransfer(ctx, start)
	if err == nil && keep && in.Link != format.Previous && !incoming.Offer.Full && len(offer.Holes) == 0 {
		r.keepParcel(ctx, label{offer, start.Peer, incoming.Base()})
	}
	return incoming, in, err
}

func (r *Receiver) endParcel() {
	r.filling.end()
	r.filling = nil
}

// join accepts the parcel of the nearest holder that can serve one.
func (r *Receiver) join(
	ctx context.Context, start protocol.StartDelta, holders []causal.MemberID, keep bool,
) (incoming *replica.IncomingDelta, in *inbound, err error) {
	q := shareRequest{edits: start.Edits / 2, clock: r.Replica.Clock()}
	if q.patient = time.Since(r.shares.soughtAt) > parcelRounds*r.Round; q.patient {
		r.shares.soughtAt = time.Now()
	}
	var l label
	for _, holder := range holders[:min(len(holders), 2)] {
		if in, l, err = r.callHolder(ctx, holder, q); err == nil {
			break
		}
		q.patient = q.patient && !errors.Is(err, wire.RefusedGone) // the next has had as long
	}
	if err != nil {
		return nil, nil, err
	} else if keep { // at once, so that the whole tree gets ready together
		r.keepParcel(ctx, l)
	}
	if !r.awaitBase(ctx, l.base) {
		err = errNoUse
	} else if incoming, err = r.Replica.Transfers().BeginIncoming(ctx, in.Peer, false); err == nil {
		incoming.Holders = holders
		r.host.Step(protocol.DeltaAsked{Sender: in.Peer})
		if err = r.acceptParcel(ctx, incoming, l, start.Peer); err != nil {
			err = errors.Join(err, incoming.Discard())
		}
	}
	if err != nil {
		r.shares.failed++
		in.hangUp()
		return nil, nil, err
	}
	r.follow(in.Conn, 0)
	r.Logger.Info("sharing a state delta", "from", r.name(in.Peer), "author", r.name(l.author), "bytes", l.offer.Bytes)
	return incoming, in, nil
}

func (r *Receiver) callHolder(ctx context.Context, holder causal.MemberID, q shareRequest) (*inbound, label, error) {
	in, err := r.callSender(ctx, holder, wire.KindShare, string(q.append(nil)))
	if err != nil {
		return nil, label{}, err
	}
	defer time.AfterFunc(joinRoundsMax*r.Round, func() { in.Close() }).Stop()
	var l label
	payload, err := wire.Expect(in.Conn, wire.KindOffer, termsBytesMax)
	if err == nil {
		l, err = parseLabel(payload)
	}
	if err != nil {
		in.hangUp()
		return nil, label{}, err
	}
	return in, l, nil
}

// awaitBase gives the links two rounds to bring whatever the parcel's asker had, and reports whether they have.
func (r *Receiver) awaitBase(ctx context.Context, base causal.Clock) bool {
	const looks = 16
	for range 2 * looks {
		if len(r.Replica.Origins().With(r.Replica.Clock()).Lacking(base)) == 0 {
			return true
		} else if !signal.Sleep(ctx, r.Round/looks) {
			break
		}
	}
	return false
}

// acceptParcel compares heads, as with any sender, with a peer that has the snapshot's edits (R15).
func (r *Receiver) acceptParcel(
	ctx context.Context, incoming *replica.IncomingDelta, l label, peer causal.MemberID,
) error {
	if err := incoming.HoldBack(ctx, l.offer.Clock); err != nil {
		return err
	}
	var brought, had []causal.Head
	own := r.Replica.Origins().With(r.Replica.Clock())
	for origin, counter := range l.offer.Clock {
		head := causal.Head{Dot: causal.Dot{Origin: origin, Counter: counter}, Digest: l.offer.Hashes[origin]}
		if own.Covers(head.Dot) {
			had = append(had, head)
		} else {
			brought = append(brought, head)
		}
	}
	if err := r.Replica.Heads().Compare(had); err != nil {
		return err
	}
	request := codec.AppendList(codec.AppendList(nil, brought, causal.Head.Append), had, causal.Head.Append)
	err := r.meetVoucher(ctx, peer, request)
	if errors.Is(err, wire.RefusedGone) && l.author != peer {
		err = r.meetVoucher(ctx, l.author, request)
	}
	if err != nil {
		return err
	}
	return r.accept(ctx, incoming, l.offer)
}

func (r *Receiver) meetVoucher(ctx context.Context, peer causal.MemberID, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, joinRoundsMax*r.Round)
	defer cancel()
	in, err := r.callSender(ctx, peer, wire.KindVouch, string(request))
	if err != nil {
		return err
	}
	defer in.hangUp()
	return r.Guard.MeetSender(ctx, in.Conn, func(causal.Clock) error { return nil }) // the snapshot is held back already
}

// resumeParcel goes on from the nearest holder that still has the parcel. It returns wire.RefusedGone if none has.
func (r *Receiver) resumeParcel(ctx context.Context, incoming *replica.IncomingDelta) (*inbound, error) {
	q := shareRequest{snapshot: incoming.Offer.Snapshot, from: incoming.Parts}
	var failure error = wire.RefusedGone
	for _, holder := range incoming.Holders {
		if r.host.Shunned(holder) || !r.host.InReach(holder) {
			failure = errors.New("a holder is out of reach")
			continue
		}
		in, _, err := r.callHolder(ctx, holder, q)
		if err == nil {
			r.follow(in.Conn, incoming.Read)
			r.Counters.Resumes.Add(1)
			return in, nil
		} else if !errors.Is(err, wire.RefusedGone) {
			failure = err
		}
	}
	return nil, connError{failure}
}

// passHolder leaves a slow holder for those above it, and reports whether it has. That costs no part. It does so only
// once, since the cause may well be further up.
func (r *Receiver) passHolder(incoming *replica.IncomingDelta) bool {
	above := incoming.Holders[slices.Index(incoming.Holders, incoming.Sender)+1:]
	if len(above) == 0 || len(above) == len(incoming.Holders) {
		return false
	}
	incoming.Holders = above
	r.unfollow(incoming.Sender, false)
	return true
}

// ServeShare sends a follower the parts of this member's parcel, as they come.
func (r *Receiver) ServeShare(ctx context.Context, conn *transport.Conn, request []byte) error {
	q, err := parseShareRequest(request)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := conn.Send(wire.KindProceed, nil); err != nil {
		return err
	}
	defer wire.KeepOpen(ctx, conn, r.Round)()
	p, no := r.awaitParcel(ctx, q)
	if p == nil {
		return no.Send(conn)
	}
	heard, err := r.sendParcel(ctx, conn, p, q.from)
	if p.leave(); errors.Is(err, errParcelLost) {
		return errors.Join(err, wire.RefusedBusy.Send(conn)) // which sends it to the next holder
	} else if err != nil {
		return err
	}
	<-heard.Done()
	return nil
}

// awaitParcel returns one that has admitted the follower, or else a refusal.
func (r *Receiver) awaitParcel(ctx context.Context, q shareRequest) (*parcel, wire.Refusal) {
	began := time.Now()
	for hopeful := began; ; {
		if p := r.parcel.Load(); p != nil && q.fits(p) && p.use() {
			if p.release(); !p.admit() {
				return nil, wire.RefusedBusy
			}
			return p, ""
		} else if q.snapshot == "" && r.unfit.Load() {
			return nil, wire.RefusedBusy
		} else if r.seeking.Load() {
			hopeful = time.Now()
		}
		waits := q.patient && time.Since(hopeful) < seekRounds*r.Round && time.Since(began) < seekRoundsMax*r.Round
		if !waits || !signal.Sleep(ctx, r.Round/32) {
			return nil, wire.RefusedGone
		}
	}
}

// sendParcel returns a context that ends once the follower has installed the parts, or has gone.
func (r *Receiver) sendParcel(ctx context.Context, conn *transport.Conn, p *parcel, from int) (context.Context, error) {
	if err := conn.Send(wire.KindOffer, p.label.append(nil)); err != nil {
		return nil, err
	} else if _, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax); err != nil {
		return nil, err
	}
	ctx, gone := context.WithCancel(ctx)
	conn.BearStalls()
	r.Go(func() {
		_, _ = wire.Expect(conn, wire.KindDone, wire.FrameBytesMax)
		gone()
		conn.Close()
	})
	ping := func() error { return conn.Send(wire.KindPing, nil) }
	for number := from; ; number++ {
		frames, last, err := p.read(ctx, number)
		if err == nil {
			err = frames.send(conn)
		}
		if err == nil {
			err = r.Bandwidth.Spend(ctx, len(frames.values)+len(frames.rest), ping)
		}
		if err != nil || last {
			return ctx, err
		}
	}
}

// Vouch stands in for the sender of a parcel, in the comparison of heads. It must have the very edits that the parcel
// brings. Its log must also have what follows them, or the follower would be left with a gap.
func (s *Sender) Vouch(
	ctx context.Context, conn *transport.Conn, request []byte, describe func(causal.MemberID) Asker,
) error {
	r := codec.NewReader(request)
	brought, had := causal.ReadHeads(r), causal.ReadHeads(r)
	if err := r.Done(); err != nil {
		return err
	}
	stopPings := wire.KeepOpen(ctx, conn, s.Round)
	vouched := !describe(conn.Peer).Expired && s.confirms(ctx, brought) && s.Replica.Heads().Compare(had) == nil
	if stopPings(); !vouched {
		return wire.RefusedGone.Send(conn)
	} else if err := conn.Send(wire.KindProceed, nil); err != nil {
		return err
	} else if _, err := s.Guard.Meet(ctx, conn, fork.Sender); err != nil {
		return err
	}
	_, _, _ = wire.Receive(conn, wire.FrameBytesMax) // until it hangs up, having read the verdict
	return nil
}

// confirms reports whether the replica has some heads, within a round.
func (s *Sender) confirms(ctx context.Context, heads []causal.Head) bool {
	const looks = 16
	judge, passed, waits := s.Replica.Heads(), map[causal.Origin]causal.Head{}, 0
	for _, head := range heads {
		finding := judge.Judge(head)
		for ; finding == causal.Lacked && waits < looks && signal.Sleep(ctx, s.Round/looks); waits++ {
			finding = judge.Judge(head)
		}
		if finding == causal.Lacked || finding == causal.Forked {
			return false
		} else if s.Replica.Clock()[head.Origin] > head.Counter || finding == causal.Unknown {
			passed[head.Origin] = head
		}
	}
	findings := judge.JudgeByLog(slices.Collect(maps.Values(passed)), 0)
	for _, head := range passed {
		if findings[head] != causal.Same {
			return false
		}
	}
	return true
}
