package edge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
)

// reportEvery is how often a parent is told of the edge's state, for its operators.
const reportEvery = 10 * time.Second

// greetingWait bounds the first word from a parent after a start, as far as calls wait for it.
const greetingWait = 5 * time.Second

var errRestart = errors.New("the pull must begin again")

// A link is the edge's connection to its parent.
type link struct {
	caller
	began  signal.Nudge // a pull has
	search search
	// greeting ends when the first pull has had the edge's receipts or a commit, or has failed.
	greeting    context.Context
	endGreeting context.CancelFunc
	// hearing ends after that, once the other parents have been asked too. It lasts greetingWait at most.
	hearing    context.Context
	endHearing context.CancelFunc

	mu        sync.Mutex
	now       linkState
	addresses map[causal.MemberID]string // of the parents that have said hello
	endPull   context.CancelCauseFunc
	policy    atomic.Pointer[policy] // which is read without mu
	cutNotice atomic.Int64           // the last hello's CutNoticeMS
}

// A linkState is what the status shows of the link.
type linkState struct {
	address     string          // that is being pulled from, or tried
	parent      causal.MemberID // that is answering; zero if none is
	following   bool            // the pull has had a commit
	lag         time.Duration   // as the last of those said
	committedAt time.Time       // when that came, by the wall clock
	comparing   bool
	staged      uint64    // changes, by the comparison in progress
	failure     string    // why the last pull ended
	stalledAt   time.Time // when the parent began to say that it takes no edits, if it still does
}

func (l *link) init(e *Edge) {
	st := e.state.Load()
	l.transport, l.began, l.addresses, l.endPull = e.opts.Transport, signal.NewNudge(), map[causal.MemberID]string{}, func(error) {}
	l.policy.Store(&policy{st.Revoked, st.Declared})
	l.greeting, l.endGreeting = context.WithCancel(e.ctx)
	l.hearing, l.endHearing = context.WithTimeout(e.ctx, greetingWait)
	if l.now.address = e.opts.Parents[0]; slices.Contains(e.opts.Parents, st.Address) {
		l.now.address, l.addresses[st.Parent] = st.Address, st.Address
	}
}

func (l *link) state() linkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.now
}

func (l *link) note(change func(*linkState)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if change(&l.now); l.now.parent != 0 {
		l.addresses[l.now.parent] = l.now.address
	}
}

// addressFor returns where to push a stream. Any member forwards, so the two ways to a home stand in for each other.
func (l *link) addressFor(ctx context.Context, home causal.MemberID, detour bool) string {
	l.mu.Lock()
	address, known := l.addresses[home]
	l.mu.Unlock()
	if known && detour && address != l.state().address && !l.frozen(ctx, address) {
		return address
	}
	return l.state().address
}

// restart ends the pull in progress, whose token or whose view is no longer good.
func (l *link) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endPull(errRestart)
}

// A move is why a pull ends that is to go on at another parent.
type move struct{ to string }

func (m move) Error() string { return "the parent is not up to date, so the edge is moving to " + m.to }

func (l *link) move(to string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endPull(move{to})
}

// follow keeps one pull going, from whichever parent will have it.
func (e *Edge) follow() {
	parents := e.opts.Parents
	var err error // why the last pull ended
	for r := (route{at: slices.Index(parents, e.link.state().address)}); ; {
		// Only within movePatience, so that a line too slow for any probe still gets its pulls.
		wary, worked := len(parents) > 1 && errors.Is(err, errSilent) && time.Since(r.failingSince) < movePatience, false
		if !wary || !e.link.frozen(e.ctx, parents[r.at]) {
			worked, err = e.pullOnce(parents[r.at])
		}
		if m, moving := errors.AsType[move](err); moving {
			r = route{at: slices.Index(parents, m.to)}
			continue
		}
		next, probe := r.pullEnded(worked, time.Now())
		// The pause is spread, so that a parent's edges do not all come back at once.
		if r = next; !signal.Sleep(e.ctx, r.pause/2+time.Duration(e.opts.Random()%uint64(r.pause/2))) {
			return
		} else if probe && len(parents) > 1 {
			r = r.probed(e.probeParents())
		}
	}
}

// pullOnce follows one parent for as long as that lasts, and reports whether it got anything.
func (e *Edge) pullOnce(address string) (worked bool, ended error) {
	ctx, cancel := context.WithCancelCause(e.ctx)
	defer cancel(nil)
	e.link.note(func(s *linkState) { s.address, e.link.endPull = address, cancel })
	p := pull{e: e, ctx: ctx, address: address, grant: e.grant.Load()}
	err := p.run()
	e.link.endGreeting()
	e.link.note(func(s *linkState) {
		if ctx.Err() == nil && s.failure != err.Error() {
			e.opts.Logger.Warn("no link to a parent", "parent", address, "error", err)
		}
		*s = linkState{address: address, failure: err.Error()}
	})
	if idle, ok := e.opts.Transport.(interface{ CloseIdleConnections() }); ok && errors.Is(err, errSilent) {
		idle.CloseIdleConnections() // which have probably gone the same way
	}
	return p.worked, cmp.Or(context.Cause(ctx), err)
}

func (e *Edge) probeParents() []bool {
	ready := make([]bool, len(e.opts.Parents))
	var probes sync.WaitGroup
	for i, address := range e.opts.Parents {
		probes.Go(func() { ready[i] = e.link.probe(e.ctx, address) == nil })
	}
	probes.Wait()
	return ready
}

// report keeps the parent told of the edge's state. A report that fails is made good by the next.
func (e *Edge) report() {
	for e.link.began.Await(e.ctx, reportEvery) {
		link := e.link.state()
		if link.parent == 0 {
			continue
		}
		s := e.syncStatus()
		report := wire.Report{Pending: int(s.Pending), OldestPendingMS: int64(1000 * s.OldestPendingSeconds), LagMS: int64(1000 * s.LagSeconds)}
		if len(s.Waiting) > 0 {
			report.Waiting = s.Waiting[0].Reason
		}
		body, _ := json.Marshal(report) // it always has a JSON form
		if answer, err := e.link.post(e.ctx, link.address, wire.ReportPath, e.grant.Load().token, "application/json", body); err == nil {
			answer.Close()
		}
	}
}
