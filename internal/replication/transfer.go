package replication

import (
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/standing"
	"depotledger.example/depot/internal/replication/transport"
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

// transfer gets a state delta from the first of peers that will give one. If one
// of the best few is only busy, it is worth more to ask again than to go on.
func (g *Gossip) transfer(peers []causal.MemberID, best int, full bool) (err error) {
	busy := false
	for i, peer := range peers {
		if i == best && busy {
			return refusedBusy
		}
		var stage *replica.Stage
		var in *inbound
		if stage, in, err = g.beginTransfer(peer, full); err == nil {
			return g.finishTransfer(stage, in)
		}
		g.noteNoRoom(err)
		busy = busy || errors.Is(err, refusedBusy)
	}
	return err
}

func (g *Gossip) noteNoRoom(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.state.noRoom = nil; errors.Is(err, replica.ErrNoRoom) {
		g.state.noRoom = err
	}
}

// beginTransfer stops delivery only once the peer has said that it is free.
func (g *Gossip) beginTransfer(peer causal.MemberID, full bool) (*replica.Stage, *inbound, error) {
	kind := kindTransfer
	if full {
		kind = kindResync
	}
	in, err := g.callLender(peer, kind, "")
	if err != nil {
		return nil, nil, err
	}
	stage, err := g.Replica.BeginStage(g.ctx, peer, full)
	if err != nil {
		in.hangUp()
		return nil, nil, err
	}
	g.change(func(s *state) { s.transferring = true })
	g.follow(in.Conn, 0)
	offer, err := in.ask(stage.Ask, "")
	if err == nil {
		err = stage.Accept(g.ctx, offer)
	}
	if err != nil {
		in.hangUp()
		err = errors.Join(err, stage.Discard())
		g.change(func(s *state) { s.transferring, g.watchdog = false, nil })
		return nil, nil, err
	}
	g.noteNoRoom(nil)
	g.Logger.Info("receiving a state delta", "from", g.name(peer), "full", offer.Full, "bytes", offer.Bytes)
	return stage, in, nil
}

func (g *Gossip) callLender(peer causal.MemberID, kind byte, snapshot string) (*inbound, error) {
	conn, hangUp, err := g.call(g.ctx, peer, kind, func() []byte { return []byte(snapshot) })
	if err != nil {
		return nil, err
	}
	if _, err := expect(conn, kindProceed, frameBytesMax); err != nil {
		hangUp()
		return nil, err
	}
	return &inbound{conn, hangUp}, nil
}

func (in *inbound) ask(ask replica.Ask, after string) (replica.Offer, error) {
	if err := in.Send(kindAsk, appendAsk(nil, ask, after)); err != nil {
		return replica.Offer{}, err
	}
	payload, err := expect(in.Conn, kindOffer, frameBytesMax)
	if err != nil {
		return replica.Offer{}, err
	}
	return parseOffer(payload)
}

// finishTransfer fills a stage and lands it, or throws it away. Meanwhile it
// spools the sender's newer edits, so as to land nearly current (R8).
func (g *Gossip) finishTransfer(stage *replica.Stage, in *inbound) error {
	g.change(func(s *state) { s.transferring, s.joining = true, true })
	defer g.change(func(s *state) { s.transferring, s.catchUp, g.watchdog = g.Replica.Stage() != nil, nil, nil })
	spool := g.startSpool(stage.Sender, stage.Offer.Clock)
	defer spool.close()

	err := g.fillStage(stage, in)
	if err == nil {
		err = stage.Land(g.ctx)
	}
	// A node that stops interrupts its replica first.
	if g.ctx.Err() != nil && err != nil || errors.Is(err, replica.ErrClosed) {
		return errors.Join(err, stage.Pause()) // the next run resumes it
	} else if err != nil {
		g.noteNoRoom(err)
		g.Logger.Info("gave up a state delta", "from", g.name(stage.Sender), "error", err)
		return errors.Join(err, stage.Discard())
	}
	g.landed(stage.Offer.Full)
	g.Logger.Info("landed a state delta", "from", g.name(stage.Sender), "full", stage.Offer.Full)
	return spool.drain()
}

func (g *Gossip) landed(full bool) {
	clock := g.Replica.Clock()
	g.change(func(s *state) {
		g.Counters.StateDeltas.Add(1)
		g.tracker.Hurry()
		g.senders.Forget()
		g.watchdog = nil
		if full {
			g.Counters.FullResyncs.Add(1)
			g.tracker.Resynced(g.WallClock())
			g.Standing.Change(func(disk *standing.Standing) {
				disk.Resynced()
				disk.Stability = g.tracker.Memory()
			})
		}
		for _, l := range g.links {
			if !clock.CoversAll(l.watermark) {
				g.refuse(l.watermark.Beyond(clock))
			}
		}
		s.landed, s.landedAt = clock, time.Now()
	})
	g.toTell.Send()
	g.saveStanding()
}

// fillStage receives parts until the stage is complete, calling the sender again
// whenever the connection is cut.
func (g *Gossip) fillStage(stage *replica.Stage, in *inbound) (err error) {
	for hopeful := time.Now(); !stage.Complete; in = nil {
		through := stage.Through
		if in == nil {
			in, err = g.resumeTransfer(stage)
		}
		if in != nil {
			err = g.receiveParts(stage, in)
		}
		if !errors.As(err, new(connError)) || errors.Is(err, refusedGone) {
			return err
		}
		if g.senderLeft() {
			return errTooSlow
		}
		if g.Replica.Roster().Removed(stage.Sender) {
			return errors.New("its sender has been removed")
		}
		if err := stage.Pause(); err != nil {
			return err
		}
		if stage.Through != through || !g.hasLinkOtherThan(stage.Sender) {
			hopeful = time.Now()
		}
		rounds := min(stalledRoundsMin+stage.Read/recordsPerRound, stalledRoundsMax)
		if time.Since(hopeful) > time.Duration(rounds)*g.Round || !signal.Sleep(g.ctx, g.Round/2) {
			return fmt.Errorf("no progress while other peers answer: %w", err)
		}
	}
	return nil
}

func (g *Gossip) hasLinkOtherThan(peer causal.MemberID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.links {
		if l.peer != peer && !l.quiet {
			return true
		}
	}
	return false
}

func (g *Gossip) resumeTransfer(stage *replica.Stage) (*inbound, error) {
	in, err := g.callLender(stage.Sender, kindTransfer, stage.Offer.Snapshot)
	if err != nil {
		return nil, connError{err}
	}
	g.follow(in.Conn, stage.Read)
	ask := stage.Ask
	ask.Full = stage.Offer.Full
	offer, err := in.ask(ask, stage.Through)
	if err != nil {
		err = connError{err}
	} else if offer.Full != ask.Full || offer.Clock.Digest() != stage.Offer.Clock.Digest() {
		err = refusedGone
	}
	if err != nil {
		in.hangUp()
		return nil, err
	}
	g.Counters.Resumes.Add(1)
	return in, nil
}

func (g *Gossip) receiveParts(stage *replica.Stage, in *inbound) error {
	defer in.hangUp()
	kind := "state_delta"
	if stage.Offer.Full {
		kind = "full_resync"
	}
	if err := in.Send(kindProceed, nil); err != nil {
		return connError{err}
	}
	for counted := uint64(0); !stage.Complete; {
		g.showProgress(kind, stage.Sender, stage.Read, stage.Offer.Records)
		part, err := in.receivePart()
		if err != nil {
			return err
		}
		began := time.Now()
		if err := stage.Add(part); err != nil {
			return err
		}
		g.giveWay(began)
		received := in.Traffic().Received.Load()
		g.Counters.DeltaBytes.Add(received - counted)
		g.Counters.RecordsReceived.Add(uint64(part.Sent))
		counted = received
	}
	_ = in.Send(kindDone, nil) // without it the lease only lasts longer
	return nil
}

func (in *inbound) receivePart() (replica.Part, error) {
	values, err := expect(in.Conn, kindValues, partBytesMax)
	if err != nil {
		return replica.Part{}, connError{err}
	}
	payload, err := expect(in.Conn, kindPart, partBytesMax)
	if err != nil {
		return replica.Part{}, connError{err}
	}
	part, err := parsePart(payload)
	part.Deltas.Values = values
	return part, err
}
