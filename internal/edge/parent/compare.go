package parent

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// A page of a comparison ends after about so many records read, or bytes of changes. That is about 10 ms of work,
// which is worth the sync that its snapshot waits for.
const pageRecords, pageBytes = 16384, 1 << 20

// pieceBytes is about how much of a wide record is read at once.
const pieceBytes = 128 << 10

// headerPieceBytes keeps a piece of a header well within a frame. An edge stores its whole record again for each.
const headerPieceBytes = 16 << 20

// A comparison brings an edge's records to one position in the log, without holding a snapshot for as long as a slow line takes.
// It reads each page of keys from a brief snapshot of its own. Then it reads the log from the first snapshot
// to beyond the last, and sends each edit that came after the snapshot of its key's page.
type comparison struct {
	*pull
	held  holdings
	pages []page
	first mark         // of the first page
	began causal.Clock // at that mark
	cover causal.Cover // of the latest page
	next  string       // the least key that no page covers; empty once all are
}

// holdings are what a parent knows of an edge's records: a hashSet, or a guess.
type holdings interface {
	// holds reports whether the edge has a record, and if so notes that it may keep that. Any other record is sent.
	holds(key string, r causal.Record) bool
	// conclude writes the frame from which the edge learns what it may keep. It calls yield between steps.
	conclude(frames *wire.Writer, began causal.Clock, yield func())
}

// A page is the keys from its own up to the next page's, as they were at a position.
type page struct {
	from     string
	position uint64
}

// compare ends with the install, and returns a tail that goes on from there.
func (s *pull) compare(ctx context.Context, req *wire.Pull, accepted func()) (*tail, error) {
	for _, prefix := range s.prefixes {
		if s.p.r.Store().Holes().Overlap(store.Range{From: prefix, To: prefix + "\xff"}) {
			return nil, replica.ErrDamaged
		}
	}
	lost, err := s.p.awaitClock(ctx, req.Clock)
	if err != nil {
		return nil, err
	}
	giveUps, err := s.p.giveUpsSince(req.Clock)
	gaveUp := len(giveUps) > 0 && len(req.Clock)+len(req.Streams) > 0 // a new edge has lost nothing
	if err != nil {
		return nil, err
	}
	accepted()
	s.commit.Install, s.commit.Lost, s.commit.GivenUp = true, lost || gaveUp, gaveUp
	if gaveUp {
		s.givenUp = emptiedUnder(giveUps, slices.DeleteFunc(slices.Clone(s.prefixes), isReceipt))
	}
	s.greet(ctx)
	s.ticket = ticketComparing + s.p.tickets.Add(1)
	c := comparison{pull: s, held: newHashSet(req.Hashes), next: s.prefixes[0]}
	if req.Guess != nil {
		c.held = s.p.newGuess(req.Guess)
	}
	for req.Hashes, req.Guess = nil, nil; c.next != ""; {
		if err := c.sendPage(ctx); err != nil {
			return nil, err
		}
	}
	c.held.conclude(s.frames, c.began, s.pace.Yield)
	c.held = nil
	if err := c.spill(ctx); err != nil { // a sketch takes as much memory as the hashes did
		return nil, err
	}
	s.answer.Compared()
	s.ticket -= ticketComparing
	if gaveUp { // the edge will ask the clock about its receipts' dots, whose origins may have been retired
		for origin := range req.Clock {
			s.commit.Clock.Raise(causal.Dot{Origin: origin, Counter: c.cover.Last(origin)})
		}
	}
	s.p.registry.recordArrival(ctx, s.edge) // after the last page, so that the edge's clock does not tie it to this member
	return c.replay(ctx)
}

func (c *comparison) sendPage(ctx context.Context) error {
	var wideKey string
	var wide store.Record
	defer func() { wide.Close() }()
	err := c.inTurn(ctx, func() error {
		if err := c.p.r.Enter(); err != nil {
			return err
		}
		defer c.p.r.Leave()
		snapshot, err := c.p.r.Snapshot(ctx, c.next)
		if err != nil {
			return err
		}
		if len(c.pages) == 0 {
			c.first, c.began = c.p.mark(snapshot.At), snapshot.Frontier.Clock.Clone()
			c.keeper.Retain(c.first.LogPosition())
		}
		c.pages, c.commit.Clock = append(c.pages, page{c.next, snapshot.At.Session.Position}), snapshot.Frontier.Clock.Clone()
		c.cover = snapshot.Frontier.Cover
		wideKey, wide, err = c.readPage(snapshot)
		closing := snapshot.Close()
		if hole, met := store.HoleMet(closing); met && c.following(hole.From) == "" {
			closing = nil // it lies beyond the prefixes
		}
		return c.p.explain(errors.Join(err, closing))
	})
	if err == nil && wideKey != "" {
		err = c.sendWide(ctx, wideKey, wide)
	}
	if err != nil {
		return err
	}
	return c.spill(ctx)
}

// forEdges leaves out the bans of the first makings that have come. Those have done their work on the record as it is.
func (c *comparison) forEdges(bans causal.Bans) causal.Bans {
	return bans.WithoutFirsts(func(f causal.First) bool { return c.cover.Covers(f.Dot) })
}

// following returns the least wanted key from key on, or "" if there is none.
func (c *comparison) following(key string) string {
	if c.wants(key) {
		return key
	} else if i, _ := slices.BinarySearch(c.prefixes, key); i < len(c.prefixes) {
		return c.prefixes[i]
	}
	return ""
}

// readPage writes the records that differ. It stops at a wide one, and returns that.
func (c *comparison) readPage(records *engine.Snapshot) (wideKey string, wide store.Record, _ error) {
	for read, bytes := 0, 0; records.Valid(); read++ {
		c.pace.Yield()
		key := records.Key()
		if c.next = c.following(key); c.next == "" || read >= pageRecords || bytes >= pageBytes {
			return "", wide, nil
		} else if c.next != key {
			records.SkipTo(c.next)
			continue
		}
		record, narrow := records.Peek().Narrow()
		switch record.Bans = c.forEdges(record.Bans); {
		case !narrow:
			c.next = key + "\x00"
			return key, records.Record(), nil
		case isReceipt(key):
			c.addReceipt(receiptIn(key, record.Versions))
		case !c.held.holds(key, record):
			change, err := c.p.forEdge(key, record.Change())
			if err != nil {
				return "", wide, err
			} else if change.Whole = true; !change.Empty() {
				c.send(&change)
				bytes += memoryOf(&change)
			}
		}
		records.Next()
	}
	c.next = ""
	return "", wide, nil
}

// sendWide sends a record that may not fit in memory, a piece at a time, unless the edge has it.
func (c *comparison) sendWide(ctx context.Context, key string, record store.Record) error {
	heads, versions := record.Cursor(), record.Cursor()
	all := heads.Page(store.Limit{Versions: causal.DropsMax})
	if all.Bans = c.forEdges(all.Bans); !heads.Valid() && heads.Err() == nil && c.held.holds(key, all) {
		return nil
	}
	lists := causal.Header{Bans: all.Bans, Sums: all.Sums, Offsets: all.Offsets}
	for first := true; first || !lists.Empty() || versions.Valid(); first = false {
		err := c.inTurn(ctx, func() error {
			var piece causal.Record
			if piece.Header, lists = lists.SplitLists(headerPieceBytes); lists.Empty() {
				piece.Versions = versions.Page(store.Limit{Bytes: pieceBytes, Values: store.AllValues}).Versions
			}
			change, err := c.p.forEdge(key, piece.Change())
			change.Whole = first
			c.send(&change)
			return errors.Join(err, versions.Err())
		})
		if err == nil {
			err = c.spill(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// spill sends what the compressor has finished, or a ping if the edge has heard nothing for a while.
func (c *comparison) spill(ctx context.Context) error {
	if time.Since(c.sentAt) >= heartbeat {
		c.frames.Ping()
	} else if c.unsent.Len() == 0 {
		return nil
	}
	return c.flush(ctx)
}

// replay brings all the pages to one position, and commits that.
func (c *comparison) replay(ctx context.Context) (*tail, error) {
	t, err := c.p.tail(ctx, c.first)
	for last := c.pages[len(c.pages)-1].position; err == nil && t.at.LogPosition() < last; {
		_, err = c.advance(ctx, t, func(it *item) {
			key := it.change.Key // which is empty for a receipt. Those only rise, so they may come twice
			i := sort.Search(len(c.pages), func(i int) bool { return strings.Compare(c.pages[i].from, key) > 0 })
			if it.position > c.pages[max(i-1, 0)].position {
				c.add(it)
			}
		})
		if err == nil {
			err = c.spill(ctx)
		}
	}
	if c.changed = true; err != nil {
		return nil, err
	}
	return t, c.finish(ctx, t.at)
}
