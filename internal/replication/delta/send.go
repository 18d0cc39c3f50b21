package delta

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// Serve sends a state delta, from a new snapshot or the one named.
func (s *Sender) Serve(ctx context.Context, conn *transport.Conn, resumed string, resync bool, describe func(causal.MemberID) Asker) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer conn.CloseWith(ctx)()
	l, replaced, no := s.begin(conn.Peer, resumed, resync, stop)
	if no != "" {
		return no.Send(conn)
	}
	lasts, keep := s.leaseTime(), true
	if resumed == "" {
		lasts, keep = 0, false
	}
	defer func() { s.end(l, lasts, keep) }()
	s.dropSnapshot(replaced)

	ask, after, err := s.hearAsk(conn)
	if err != nil {
		return err
	} else if resumed == "" && s.Replica.Damage().Any() {
		if !s.NoGoodCopy() {
			return wire.RefusedDamaged.Send(conn)
		} else if !ask.TakeHoles {
			return wire.RefusedNoGoodCopy.Send(conn)
		}
	} else if resumed == "" {
		ask.TakeHoles = false // any that the snapshot has are new, and may yet be repaired
	}
	// From here on the asker judges this member by its progress, so no wait for the disk may look like a dead line.
	stopPings := wire.KeepOpen(ctx, conn, s.Round)
	defer stopPings()
	snapshot, err := s.openLeased(ctx, l, resumed == "")
	if err != nil {
		keep = keep && ctx.Err() != nil
		return errors.Join(err, wire.RefusedGone.Send(conn))
	}
	defer snapshot.Close()
	if snapshot.Damaged() && !ask.TakeHoles {
		lasts, keep = 0, false
		return wire.RefusedGone.Send(conn)
	}
	if resumed == "" {
		ask.Full = ask.Full || describe(conn.Peer).Expired
		common, err := s.Guard.Meet(ctx, conn, fork.Sender)
		if err != nil {
			return err
		}
		for origin, n := range common {
			if ask.Clock[origin] == 0 { // the asker has swept it, perhaps by a retirement that this member lacks
				ask.Clock[origin] = n
			}
		}
	}
	if ask.Full, ask.Named, err = s.makeOffer(ctx, conn, snapshot, ask); err != nil {
		return err
	}
	lasts, keep = s.leaseTime(), true
	awaitDone := s.listen(conn)
	if err := s.sendParts(ctx, conn, snapshot, ask, after); err != nil {
		if errors.Is(err, replica.ErrDamaged) { // a later snapshot may have been repaired
			lasts, keep = 0, false
			return errors.Join(err, wire.RefusedGone.Send(conn))
		}
		return err
	}
	s.endPass(l)
	stopPings()
	if err := awaitDone(); err != nil {
		return err
	}
	keep = false // but the lease lasts until the asker's report shows the install
	return nil
}

// listen takes the asker's pings while the parts are sent, which it may be slow to take. The function that it returns waits until the asker has installed them.
func (s *Sender) listen(conn *transport.Conn) (awaitDone func() error) {
	conn.BearStalls()
	heard := make(chan error, 1)
	s.Go(func() {
		_, err := wire.Expect(conn, wire.KindDone, wire.FrameBytesMax)
		heard <- err
	})
	return func() error { return <-heard }
}

func (s *Sender) hearAsk(conn *transport.Conn) (ask replica.Ask, after string, err error) {
	if err := conn.Send(wire.KindProceed, nil); err != nil {
		return ask, "", err
	}
	payload, err := wire.Expect(conn, wire.KindAsk, termsBytesMax)
	if err != nil {
		return ask, "", err
	}
	return parseAsk(payload)
}

// openLeased opens a lease's snapshot, first taking it if it is new.
func (s *Sender) openLeased(ctx context.Context, l *lease, fresh bool) (*replica.Snapshot, error) {
	if fresh {
		if err := s.Replica.Transfers().TakeSnapshot(ctx, l.snapshot); err != nil && !errors.Is(err, replica.ErrDiskFull) && !errors.Is(err, replica.ErrDiskFailed) {
			return nil, err
		}
	}
	return s.Replica.Transfers().OpenSnapshot(l.snapshot)
}

// makeOffer reports whether the asker, in accepting, wants every key, and returns those that it names.
func (s *Sender) makeOffer(ctx context.Context, conn *transport.Conn, snapshot *replica.Snapshot, ask replica.Ask) (full bool, named []string, err error) {
	offer := snapshot.Offer(ask)
	if err := s.Replica.Transfers().AddStandIns(ctx, snapshot, &offer); err != nil {
		return false, nil, err
	}
	if err := conn.Send(wire.KindOffer, appendOffer(nil, offer, conn.Link)); err != nil {
		return false, nil, err
	}
	payload, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax)
	if err != nil {
		return false, nil, err
	}
	full, named, err = parseAcceptance(payload)
	return full || offer.Full, named, err
}

func (s *Sender) sendParts(ctx context.Context, conn *transport.Conn, snapshot *replica.Snapshot, ask replica.Ask, after string) error {
	coder := partCoder{link: conn.Link}
	ping := func() error { return conn.Send(wire.KindPing, nil) }
	return snapshot.Send(ask, ask.Full, after, func(part replica.Part) error {
		s.Counters.RecordsRead.Add(uint64(part.Read))
		s.Counters.RecordsSent.Add(uint64(part.Sent))
		frames := coder.encode(part)
		before := conn.Traffic().Sent.Load()
		if err := frames.send(conn); err != nil {
			return err
		}
		return s.Bandwidth.Spend(ctx, int(conn.Traffic().Sent.Load()-before), ping)
	})
}
