// Package files moves the bytes of files between sites, and decides when a site may give them up. A file's record
// spreads as any value does, and this package only reads it. The rules are F1 to F6 in README.md:
//
//   - F1 (save.go): only a site that holds the bytes writes a record, and each record has a new ID.
//   - F2 (fetch.go): a site takes bytes only for an ID that its own record shows, and checks each piece.
//   - F3 (place.go, sweep.go): a file's keepers follow from the declarations, and each fetches what it lacks.
//   - F4 (send.go): a site gives up a live file only once enough keepers have said that they keep it.
//   - F5 (collect.go): a deleted file's bytes go only when every member has seen the delete, and then after a wait.
//   - F6 (session.go, package pacer): bytes yield to edits.
//
// It reaches the records only through a Ledger, and other sites only through a peercall.Network. So an edge is a site
// like any other that is no keeper. Its parent relays its calls (relay.go).
package files

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/signal"
)

// What a client can be told, beside the errors of packages shelf and fileref.
var (
	ErrUnavailable = errors.New("no member in reach has the file's bytes: they may still be on their way from " +
		"where it was saved, or behind a link that is down")
	ErrNoKeepers = errors.New("no keepers are declared for this key, so its bytes would stay on one disk; " +
		"an admin declares some with: depot keepers set NAME MEMBER... --prefix PREFIX")
	ErrNoSuchFile = errors.New("that key has no file with that id")
)

// What only an edge's Ledger and Network return.
var (
	ErrNotHeld = errors.New("its key is no longer under this edge's prefixes; give it that prefix again")
	ErrNoRelay = errors.New("the parent refuses to carry files; a proxy before it must pass on the header Upgrade")
)

// A Version is one of the live versions of a file's record.
type Version struct {
	fileref.Ref
	Dot causal.Dot
	// Name is what its write was answered with: an edge's label, or else its dot.
	Name causal.Dot
}

// Edits are those that a site had at one moment.
type Edits interface {
	Covers(causal.Dot) bool
	// Stable reports whether every member is known to have had them all by now.
	Stable(context.Context) bool
}

// A Ledger is a site's records and declarations. Keys are the clients', without fileref.Prefix.
// Each method that can fail must do so while the site's disk is not trusted, and never show less than it has acknowledged.
type Ledger interface {
	// Versions returns those of one key, once they are durable.
	Versions(ctx context.Context, key string) ([]Version, error)
	// Walk visits each key under a prefix that has a version.
	Walk(ctx context.Context, prefix string, visit func(key string, versions []Version)) error
	// Follow calls changed with each key that is edited, until it fails. It calls reset first, and whenever keys may
	// have changed that it cannot name.
	Follow(ctx context.Context, changed func(key string), reset func()) error
	Rules(context.Context) (keepers.Rules, error)
	// Delivered returns the edits that the site has durably had.
	Delivered(context.Context) (Edits, error)
	// WentBack reports whether the records may be older than they once were, as after a restore, and are not yet trusted.
	WentBack() bool
	// Reaches reports whether a call to a member is worth trying.
	Reaches(causal.MemberID) bool
}

// Options is what a Site works with.
type Options struct {
	Self    causal.MemberID // zero at an edge
	Store   *shelf.Store
	Ledger  Ledger
	Network peercall.Network
	Budget  *budget.Budget
	Logger  *slog.Logger
	// Pins are the prefixes whose files are fetched ahead of need.
	Pins keyset.Set
	// Memory is the site's whole budget, of which transfers use a share.
	Memory int64
	// Round is the unit of all waits. Sweep is how often every copy is compared with its record.
	Round, Sweep time.Duration
}

// A Site is one site's part in keeping files. It is safe for concurrent use.
type Site struct {
	Options
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	sessions        sessions
	outbox, wants   *queue
	confirmations   confirmations
	verified        verified
	changes         changes
	collector       collector
	state           state
	sending, taking *semaphore.Weighted // the bytes in memory on behalf of other sites
	damageFound     atomic.Uint64
	sent, received  atomic.Uint64
	lastRules       atomic.Pointer[keepers.Rules]
	rulesChanged    atomic.Bool
	activate        func()
	// starved says that some file has been left off the Partial shelf for lack of room, since the last sweep began.
	starved atomic.Bool
	// used wakes the supervisor, so that a site's first file need not wait for a round.
	used signal.Nudge
}

// New returns a site that has yet to Start.
func New(opts Options) *Site {
	const memoryShare, memoryMin = 16, 4 * fileref.PieceBytes
	memory := max(opts.Memory/memoryShare, memoryMin)
	s := &Site{Options: opts, sending: semaphore.NewWeighted(memory), taking: semaphore.NewWeighted(memory)}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.outbox, s.wants = newQueue(s, shelf.Unsent, s.send), newQueue(s, shelf.Partial, s.fetch)
	s.sessions.site, s.collector.site, s.collector.wake = s, s, signal.NewNudge()
	s.changes.wake, s.changes.sweep = signal.NewNudge(), signal.NewNudge()
	s.used = signal.NewNudge()
	s.state.load(s)
	s.collector.noteRestore()
	s.activate = sync.OnceFunc(func() {
		for _, work := range []func(){
			s.outbox.run, s.wants.run, s.reviewChanges, s.keepSweeping, s.collector.run, s.keepScrubbing, s.Store.LoadCache,
		} {
			s.workers.Go(work)
		}
	})
	return s
}

// Start looks after the store until Close. A site that has never held a file, and is to keep none, does nothing but
// look at the declarations.
func (s *Site) Start() {
	s.Network.Handle(service, s.answer)
	s.Network.Handle(relayedService, s.answerRelayed)
	s.workers.Go(s.supervise)
}

// Rerouted is told that members are now reached by another way, or reached again, as when an edge has found a parent.
func (s *Site) Rerouted() {
	s.sessions.forget()
	s.outbox.hurry()
	s.wants.hurry()
}

// Review has every copy compared with its record, since those may have changed in any way.
func (s *Site) Review() { s.changes.sweep.Send() }

// Close ends every transfer. The calls of other sites end with the network.
func (s *Site) Close() {
	s.stop()
	s.sessions.close()
	s.workers.Wait()
	s.state.save(s)
}

// supervise starts the workers once they are needed, and tells them when the rules change.
func (s *Site) supervise() {
	var follower sync.WaitGroup
	defer follower.Wait()
	stopFollowing := func() {}
	for {
		changed := s.rulesChanged.Swap(false) // first, so that the rules which it goes by are no older
		rules, err := s.rules(s.ctx)
		follows := err == nil && len(s.prefixes(rules)) > 0
		if follows || s.Store.Used() {
			s.activate()
			s.Store.TrimCache()
		}
		if s.collector.noteRestore(); changed && err != nil {
			s.rulesChanged.Store(true)
		} else if changed {
			if stopFollowing(); follows {
				ctx, cancel := context.WithCancel(s.ctx)
				stopFollowing = cancel
				follower.Go(func() { s.follow(ctx) })
			} else {
				s.changes.sweep.Send()
			}
			s.outbox.hurry()
			s.collector.wake.Send()
		}
		if !s.used.Await(s.ctx, s.Round) {
			return
		}
	}
}

// rules is how every task reads them. Each tells supervise of a change, since a copy may be placed by rules that are
// changed back before its next look.
func (s *Site) rules(ctx context.Context) (keepers.Rules, error) {
	rules, err := s.Ledger.Rules(ctx)
	if err != nil {
		return nil, err
	} else if last := s.lastRules.Swap(&rules); last == nil || !reflect.DeepEqual(*last, rules) { // quick for one slice
		s.rulesChanged.Store(true)
		s.used.Send()
	}
	return rules, nil
}

// prefixes returns those under which the site may be to hold a file that it did not save.
func (s *Site) prefixes(rules keepers.Rules) keyset.Set {
	return keyset.Of(slices.Concat(rules.Naming(s.Self), s.Pins)...)
}

func (s *Site) keeps(rule keepers.Rule, id fileref.ID) bool {
	return slices.Contains(rule.Keepers(id), s.Self)
}

// task returns one for background work, which has only the time that edits and repairs leave.
func (s *Site) task() *budget.Task { return &budget.Task{Budget: s.Budget, Priority: budget.Scrubbing} }

// find returns the live version of a key that has an ID.
func (s *Site) find(ctx context.Context, key string, id fileref.ID) (_ Version, shown bool, _ error) {
	versions, err := s.Ledger.Versions(ctx, key)
	if i := slices.IndexFunc(versions, func(v Version) bool { return v.ID == id }); i >= 0 {
		return versions[i], true, err
	}
	return Version{}, false, err
}

// Status is a site's account of its files. It names no key, since any token may read it.
type Status struct {
	// Unsent counts the files whose keepers have yet to say that they have them, and Short those that this site is to
	// hold, and lacks some of.
	Unsent, Short Backlog
	NoRoom        bool
	// Sent and Received count files' bytes, to and from other sites.
	Sent, Received uint64
}

// Status never waits for the network.
func (s *Site) Status() Status {
	return Status{
		Unsent: s.outbox.backlog(), Short: s.wants.backlog(), NoRoom: s.starved.Load() || s.Store.Used() && s.Store.Full(),
		Sent: s.sent.Load(), Received: s.received.Load(),
	}
}

// DamageFound counts the copies that have been found damaged.
func (s *Site) DamageFound() uint64 { return s.damageFound.Load() }

// HandedOver reports whether the site holds no copy that others may count on. A member must not leave before that.
func (s *Site) HandedOver() bool {
	// In this order, since a leaving member's copies go from one shelf to the next.
	return !s.Store.Used() || s.Store.Empty(shelf.Kept) && s.Store.Empty(shelf.Unsent)
}
