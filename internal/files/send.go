package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
)

// Why a file stays Unsent.
var (
	errTooFewKeepers = errors.New("fewer keepers are declared, and staying, than there are to be copies")
	errKeeperAway    = errors.New("a keeper is out of reach")
	errKeeperFull    = errors.New("a keeper is short of room")
)

// send offers an Unsent file to its keepers, and takes it off that shelf once they all keep it (F4).
//
// A site that is no keeper holds the file's claim from before the first question until the copy has moved. That is its
// mark of leaving: it says to nobody meanwhile that it keeps the file, and only answers from within that time count.
// So of any sites that give up a file at once, the last to take its claim has heard from enough others that stay.
func (s *Site) send(ctx context.Context, name shelf.Name) error {
	release, free := s.Store.Claims.Try(name.ID)
	if !free {
		return errLater
	}
	defer release()
	h, err := s.place(ctx, shelf.Unsent, name)
	if err != nil || h.on != shelf.Unsent {
		return err
	} else if h.keeper { // which gives up nothing, and must be able to answer the others' offers
		release()
	}
	done, err := s.outbox.admit(h.Size)
	if err != nil {
		return err
	}
	defer done()
	rules, err := s.rules(ctx)
	if err != nil {
		return err
	}
	rule := rules.For(h.Key)
	keepers := rule.Keepers(h.ID)
	if slices.Contains(keepers, s.Self) != h.keeper {
		return errLater // the rules have just changed
	}
	// Each site has its own favourite keeper. So most of what it sends shares one window, and each keeper has its part.
	slices.SortFunc(keepers, func(a, b causal.MemberID) int { return cmp.Compare(s.liking(a), s.liking(b)) })
	var earlier []causal.MemberID
	for _, keeper := range keepers {
		offer := func() error { return s.offer(ctx, keeper, h.Label) }
		switch holders := s.confirmations.of(h.ID); {
		case keeper == s.Self:
		case slices.Contains(holders, keeper):
			earlier = append(earlier, keeper)
		case len(holders) == 0:
			err = cmp.Or(err, s.outbox.move(ctx, weigh(h.Size, s.sessions.lineTo(keeper).Rate()), offer))
		default: // the keeper takes the bytes from one of those
			err = cmp.Or(err, offer())
		}
	}
	if len(keepers) < rule.Copies {
		return errTooFewKeepers
	}
	for i := 0; i < len(earlier) && err == nil; i++ {
		err = s.offer(ctx, earlier[i], h.Label)
	}
	if err != nil {
		return err
	}
	to := h.atRest()
	if to == shelf.Cached && !s.Store.MayCache(h.Size) {
		to = shelf.Nowhere
	}
	defer s.changes.add(h.Key) // which may have changed during the transfer
	return s.move(name, shelf.Unsent, to)
}

// weigh returns the size that a file counts as among those that are moving. One that takes a second of its line counts
// in full. So a thin line carries few at once, and is spared the handshakes of more calls, which nothing paces.
func weigh(size int64, rate float64) int64 {
	return max(size, int64(min(float64(size)/rate, 1)*movingEachMax))
}

func (s *Site) liking(keeper causal.MemberID) uint64 {
	return xxhash.Sum64(codec.AppendUint(codec.AppendUint(nil, s.Self), keeper))
}

// offer returns nil once a keeper has said that it keeps a file.
func (s *Site) offer(ctx context.Context, keeper causal.MemberID, l shelf.Label) (err error) {
	if !s.Ledger.Reaches(keeper) {
		return errKeeperAway
	} else if err := s.sessions.shunned(keeper); err != nil {
		return fmt.Errorf("%w: %w", errKeeperAway, err)
	}
	c, done, err := s.sessions.open(ctx, keeper)
	if err != nil {
		return fmt.Errorf("%w: %w", errKeeperAway, err)
	}
	defer done()
	holders := slices.DeleteFunc(s.confirmations.of(l.ID), func(m causal.MemberID) bool { return m == keeper })
	for err = c.send(offer{l, holders}.encode()); err == nil; {
		var kind byte
		var body []byte
		switch kind, body, err = c.receive(); {
		case err != nil:
		case kind == kindKept:
			s.confirmations.add(l.ID, keeper)
			return nil
		case kind == kindGet:
			err = s.answerGet(c, body, false)
		default:
			err = c.malformed()
		}
	}
	if _, refused := err.(refusal); !refused {
		return fmt.Errorf("%w: %v", errKeeperAway, err)
	} else if s.confirmations.withdraw(l.ID, keeper); err == refusedNoRoom {
		return errKeeperFull
	}
	return err
}

// confirmations has the keepers that have said that they keep each Unsent file. It spares them the same question while
// another keeper is away, and never lets a copy go: send asks them all again for that.
type confirmations struct {
	changed signal.Broadcast

	mu      sync.Mutex
	keepers map[fileref.ID][]causal.MemberID
}

func (c *confirmations) of(id fileref.ID) []causal.MemberID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.keepers[id])
}

func (c *confirmations) add(id fileref.ID, keeper causal.MemberID) {
	defer c.changed.Send()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keepers == nil {
		c.keepers = map[fileref.ID][]causal.MemberID{}
	}
	if !slices.Contains(c.keepers[id], keeper) {
		c.keepers[id] = append(c.keepers[id], keeper)
	}
}

// withdraw reports whether the keeper had confirmed.
func (c *confirmations) withdraw(id fileref.ID, keeper causal.MemberID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.keepers[id], keeper)
	if i >= 0 {
		c.keepers[id] = slices.Delete(c.keepers[id], i, i+1)
	}
	return i >= 0
}

func (c *confirmations) forget(id fileref.ID) {
	defer c.changed.Send()
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.keepers, id)
}

// AwaitCopies returns how many disks are known to have had the bytes of a version that was saved here, as soon as that
// is wanted, or when ctx ends. Even then it looks once. It waits no more for a version that has been replaced.
func (s *Site) AwaitCopies(ctx context.Context, key string, dot causal.Dot, wanted int) int {
	copies := 1
	look, cancel := context.WithTimeout(context.WithoutCancel(ctx), restRoundsMax*s.Round)
	defer cancel()
	_ = s.confirmations.changed.Until(ctx, func() (bool, error) {
		rules, unread := s.rules(look)
		versions, _ := s.Ledger.Versions(look, key)
		i := slices.IndexFunc(versions, func(v Version) bool { return v.Dot == dot })
		if i < 0 || unread != nil {
			return true, nil
		}
		id, rule := versions[i].ID, rules.For(key)
		copies = max(copies, 1+len(s.confirmations.of(id)))
		switch on := s.Store.Find(shelf.NameOf(key, id)); on {
		case shelf.Unsent, shelf.Partial, shelf.Deleted:
			return copies >= wanted, nil
		case shelf.Kept, shelf.Nowhere: // it has left the Unsent shelf by F4
			copies = max(copies, rule.Copies)
		default:
			copies = max(copies, rule.Copies+1)
		}
		return true, nil
	})
	return copies
}
