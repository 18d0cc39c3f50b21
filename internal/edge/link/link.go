// Package link is an edge's calls to its parents: which of them it follows, how long it waits for each, and the policy
// that they have sent. It knows nothing of the edge's disk.
package link

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// greetingWait bounds the first word from a parent after a start, as far as clients wait for it.
const greetingWait = 5 * time.Second

// ErrRestart ends a pull that is to begin again at the same parent.
var ErrRestart = errors.New("the pull must begin again")

// A Move ends a pull that is to go on at another parent.
type Move struct{ To string }

func (m Move) Error() string { return "the parent is not up to date, so the edge is moving to " + m.To }

// Options says whom a link calls, and what the edge last knew. Every field before Address must be set.
type Options struct {
	Parents   []string
	Transport http.RoundTripper
	Token     func() string // the present sync token
	Random    func() uint64
	Logger    *slog.Logger
	// SavePolicy makes the link's Policy durable.
	SavePolicy func(context.Context) error

	// Address is where the view was installed from, and Parent the member there.
	Address string
	Parent  causal.MemberID
	Policy  Policy
}

// A Link is safe for concurrent use.
type Link struct {
	caller
	// Began is sent when a pull has begun, or has installed.
	Began signal.Nudge
	// CutNoticeMS is that of the last hello.
	CutNoticeMS atomic.Int64
	// Greeting ends when the first pull has had the edge's receipts or a commit, or has failed.
	Greeting    context.Context
	EndGreeting context.CancelFunc
	// EndHearing is called after that, once the other parents have been asked too.
	EndHearing context.CancelFunc

	opts    Options
	hearing context.Context        // lasts greetingWait at most
	policy  atomic.Pointer[Policy] // changes with mu, and is read without
	inForce atomic.Pointer[Policy] // the same

	mu        sync.Mutex
	now       State
	addresses map[causal.MemberID]string // of the parents that have said hello
	members   map[string]causal.MemberID // who has last answered at each address
	endPull   context.CancelCauseFunc
}

// A State is how the present pull stands.
type State struct {
	Address     string          // that is being pulled from, or tried
	Parent      causal.MemberID // that is answering; zero if none is
	Following   bool            // the pull has had a commit
	Lag         time.Duration   // as the last of those said
	CommittedAt time.Time       // when that came, by the wall clock
	Comparing   bool
	Staged      uint64    // changes, by the comparison in progress
	Failure     string    // why the last pull ended
	StalledAt   time.Time // when the parent began to say that it takes no edits, if it still does
}

// New returns a link that has yet to call anyone. Its greeting ends with ctx at the latest.
func New(ctx context.Context, opts Options) *Link {
	l := &Link{opts: opts, Began: signal.NewNudge(), addresses: map[causal.MemberID]string{}, endPull: func(error) {}}
	l.members = map[string]causal.MemberID{}
	l.transport = opts.Transport
	l.policy.Store(&opts.Policy)
	l.inForce.Store(&opts.Policy)
	l.Greeting, l.EndGreeting = context.WithCancel(ctx)
	l.hearing, l.EndHearing = context.WithTimeout(ctx, greetingWait)
	if l.now.Address = opts.Parents[0]; slices.Contains(opts.Parents, opts.Address) {
		l.now.Address, l.addresses[opts.Parent] = opts.Address, opts.Address
	}
	return l
}

// Parents returns the addresses of them all.
func (l *Link) Parents() []string { return l.opts.Parents }

// State returns the present one.
func (l *Link) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.now
}

// Note changes the state.
func (l *Link) Note(change func(*State)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if change(&l.now); l.now.Parent != 0 {
		l.addresses[l.now.Parent], l.members[l.now.Address] = l.now.Address, l.now.Parent
	}
}

// EndPull ends the one in progress, with ErrRestart or a Move.
func (l *Link) EndPull(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endPull(why)
}

// A Pull follows the parent at an address for as long as that lasts, and reports whether it got anything.
// It always ends with an error.
type Pull func(ctx context.Context, address string) (worked bool, ended error)

// Follow keeps one pull going, from whichever parent will have it, until ctx ends.
func (l *Link) Follow(ctx context.Context, pull Pull) {
	parents := l.opts.Parents
	var err error // why the last pull ended
	for r := (route{at: slices.Index(parents, l.State().Address)}); ; {
		// Only within MovePatience, so that a line too slow for any probe still gets its pulls.
		wary, worked := len(parents) > 1 && errors.Is(err, errSilent) &&
			time.Since(r.failingSince) < MovePatience, false
		if !wary || !l.frozen(ctx, parents[r.at]) {
			worked, err = l.pullOnce(ctx, parents[r.at], pull)
		}
		if m, moving := errors.AsType[Move](err); moving {
			r = route{at: slices.Index(parents, m.To)}
			continue
		}
		next, probe := r.pullEnded(worked, time.Now())
		// The pause is spread, so that a parent's edges do not all come back at once.
		if r = next; !signal.Sleep(ctx, r.pause/2+time.Duration(l.opts.Random()%uint64(r.pause/2))) {
			return
		} else if probe && len(parents) > 1 {
			r = r.probed(l.probeParents(ctx))
		}
	}
}

func (l *Link) pullOnce(ctx context.Context, address string, pull Pull) (worked bool, ended error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	l.Note(func(s *State) { s.Address, l.endPull = address, cancel })
	worked, err := pull(ctx, address)
	l.EndGreeting()
	l.Note(func(s *State) {
		if ctx.Err() == nil && s.Failure != err.Error() {
			l.opts.Logger.Warn("no link to a parent", "parent", address, "error", err)
		}
		*s = State{Address: address, Failure: err.Error()}
	})
	return worked, cmp.Or(context.Cause(ctx), err)
}

func (l *Link) probeParents(ctx context.Context) []bool {
	ready := make([]bool, len(l.opts.Parents))
	var probes sync.WaitGroup
	for i, address := range l.opts.Parents {
		probes.Go(func() { ready[i] = l.probe(ctx, address) == nil })
	}
	probes.Wait()
	return ready
}

// AwaitGreeting holds up a client just after a start, until the parents have had the time to say whether the disk is
// old. If patient is set, it waits for as long as its own parent is answering.
func (l *Link) AwaitGreeting(ctx context.Context, patient bool) error {
	for _, wait := range []context.Context{l.hearing, l.Greeting} {
		if wait.Err() == nil {
			select {
			case <-wait.Done():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if !patient {
			break
		} else if _, answered := l.answerers.Load(l.State().Address); !answered {
			break
		}
	}
	return nil
}
