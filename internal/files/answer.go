package files

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/pacer"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/signal"
)

// answer serves another site's call until that hangs up.
func (s *Site) answer(ctx context.Context, conn peercall.Conn) error {
	return s.answerOn(ctx, conn, s.sessions.lineOf(conn))
}

func (s *Site) answerOn(ctx context.Context, conn peercall.Conn, line *pacer.Line) error {
	c := newSession(ctx, line)
	c.conn = conn
	defer context.AfterFunc(s.ctx, c.hangUp)()
	var reader sync.WaitGroup
	defer reader.Wait()
	defer c.hangUp()
	reader.Go(c.read)
	for {
		kind, body, err := c.receive()
		switch {
		case err != nil:
		case kind == kindGet:
			err = s.answerGet(c, body, true)
		case kind == kindOffer:
			err = s.answerOffer(c, body)
		default:
			err = c.malformed()
		}
		if err != nil {
			return err
		}
	}
}

// pieces holds buffers of one piece.
var pieces = sync.Pool{New: func() any { return new([fileref.PieceBytes]byte) }}

// newBuffer returns room for any piece of a file. A small file does not take a whole piece's.
func newBuffer(ref fileref.Ref) (buffer []byte, free func()) {
	if ref.Size < fileref.PieceBytes {
		return make([]byte, ref.Size), func() {}
	}
	whole := pieces.Get().(*[fileref.PieceBytes]byte)
	return whole[:], func() { pieces.Put(whole) }
}

// awaitMemory takes what one transfer needs from a budget, unless it must wait for over a round.
func (s *Site) awaitMemory(c *session, budget *semaphore.Weighted, ref fileref.Ref) (done func(), ok bool) {
	patience, cancel := context.WithTimeout(c.ctx, s.Round)
	defer cancel()
	bytes := min(ref.Size+pacer.ChunkMax, fileref.PieceBytes)
	return func() { budget.Release(bytes) }, budget.Acquire(patience, bytes) == nil
}

// answerGet needs no record, so even a member that is catching up gives what it holds. It fails only if the call does.
// A get that answers this site's own offer has had its turn already.
func (s *Site) answerGet(c *session, body []byte, needsTurn bool) error {
	g, err := parseGet(body)
	if err != nil {
		return c.malformed()
	} else if needsTurn {
		done, ok := s.awaitMemory(c, s.sending, g.Ref)
		if !ok {
			return c.send(refusedBusy.encode())
		}
		defer done()
	}
	held, err := s.Store.OpenAny(g.Name())
	if err != nil {
		return c.send(refusedLack.encode())
	}
	defer held.Close()
	if label, _, err := held.Header(); err == nil && label != g.Label { // or a sound copy would be taken for damaged
		return c.send(refusedLack.encode())
	} else if g.unhurried && held.On == shelf.Unsent && s.willOffer(c, g.Label) {
		return c.send(refusedBusy.encode())
	}
	flow := c.line.Begin(time.Now())
	defer flow.End()
	c.flow.Store(flow)
	damage := s.sendPieces(c, held, g)
	if damage == nil || c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	s.damaged(held.On, g.Name(), damage)
	return c.send(refusedLack.encode())
}

// sendPieces fails if the call does, or at the first piece that is missing or damaged.
func (s *Site) sendPieces(c *session, held *shelf.Copy, g get) error {
	if g.tree {
		tree, err := held.Tree(g.Ref)
		if err == nil {
			err = c.sendPaced(tree)
		}
		if err != nil {
			return err
		}
	}
	buffer, free := newBuffer(g.Ref)
	defer free()
	for task, piece := s.task(), g.first; piece < g.end; piece++ {
		data := buffer[:g.PieceSize(piece)]
		if task.Yield(c.ctx); c.ctx.Err() != nil {
			return context.Cause(c.ctx)
		} else if err := held.ReadPiece(g.Ref, piece, data); err != nil {
			return err
		} else if err := c.sendPaced(data); err != nil {
			return err
		}
		s.sent.Add(uint64(len(data)))
	}
	return nil
}

// willOffer reports whether the asker should wait for an Unsent file to reach its keepers. The file then crosses this
// site's line once, and not once for each of them and for each site that pins it.
func (s *Site) willOffer(c *session, l shelf.Label) bool {
	rules, err := s.rules(c.ctx)
	if err != nil {
		return false
	}
	keepers := rules.For(l.Key).Keepers(l.ID)
	if !slices.Contains(keepers, c.conn.Peer()) {
		return !slices.Contains(keepers, s.Self)
	} else if s.confirmations.withdraw(l.ID, c.conn.Peer()) { // it has lost the file
		s.outbox.hurry()
	}
	return true
}

// offerRounds bounds an offer's wait for the file's record, which goes by another connection, and its wait for the claim.
const offerRounds = 3

func (s *Site) answerOffer(c *session, body []byte) error {
	o, err := parseOffer(body)
	if err != nil {
		return c.malformed()
	}
	if err = s.keep(c, o); err == nil {
		return c.send([]byte{kindKept})
	}
	reason, refused := err.(refusal)
	if errors.Is(err, shelf.ErrNoRoom) {
		reason = refusedNoRoom
	} else if !refused {
		reason = refusedFailed
		s.Logger.Debug("cannot take a file", "id", o.ID, "error", err)
	}
	return c.send(reason.encode())
}

// keep returns nil only if the site has a whole and durable copy, which it will give up only by F4 or F5.
// It holds the file's claim when it finds that, so the copy is not one that send is giving up.
func (s *Site) keep(c *session, o offer) error {
	patience, cancel := context.WithTimeout(c.ctx, offerRounds*s.Round)
	defer cancel()
	if rules, err := s.rules(patience); err != nil {
		return err
	} else if !s.keeps(rules.For(o.Key), o.ID) {
		return refusedNotKeeper
	}
	version, err := s.awaitRecord(patience, o.Label)
	if err != nil {
		return err
	}
	release, err := s.Store.Claims.Await(patience, o.ID)
	if err != nil {
		return refusedBusy
	}
	defer release()
	on := s.Store.Find(o.Name())
	if on == shelf.Nowhere || on == shelf.Partial {
		if err := s.Store.Expect(shelf.Label{Key: o.Key, Ref: version.Ref}, version.Dot); err != nil {
			return err
		}
		on = shelf.Partial
	}
	h, err := s.place(c.ctx, on, o.Name())
	if err == nil && h.on == shelf.Partial {
		done, ok := s.awaitMemory(c, s.taking, h.Ref)
		if !ok {
			return refusedBusy
		}
		defer done()
		h.on, err = s.complete(h, &supplier{site: s, ctx: c.ctx, label: h.Label, members: o.holders, offerer: c})
	}
	if err == nil && h.on != shelf.Kept && h.on != shelf.Unsent {
		return refusedNotKeeper
	}
	return err
}

func (s *Site) awaitRecord(ctx context.Context, l shelf.Label) (Version, error) {
	for wait := s.Round / 256; ; wait = min(2*wait, s.Round/8) {
		if version, shown, err := s.find(ctx, l.Key, l.ID); shown || err != nil {
			return version, err
		} else if !signal.Sleep(ctx, wait) {
			return Version{}, refusedNoRecord
		}
	}
}
