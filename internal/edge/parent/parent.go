// Package parent is a member's side of the edge protocol. It serves pulls from the log and from snapshots, makes the
// operations of the streams whose home this member is, and forwards the others.
//
// It stands outside the engine, and puts no edge in any clock, roster or watermark. All that it stores is ordinary
// replicated records under reserved keys: a receipt for each stream, a status for each edge, and a note of each remaking.
//
// Two invariants carry its promises:
//   - Only a stream's home gives its operations their first makings, each in one batch with its receipt. If a disk has lost that
//     batch, or another member stands in for the home, there are remakings too. remaking.go has them all count as one.
//   - Every commit gives an edge its records as they were at one durable position in this member's log, at which the
//     member had all that the edge had shown, apart from edits that are lost everywhere. So no edge goes backwards unawares.
package parent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/fanout"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
)

// A Host is the node around a Parent.
type Host interface {
	// CanRead returns why the member may not show records now, or nil.
	CanRead() error
	// HasOwnEdits reports whether a member that can read holds every edit that it ever made and that survives anywhere.
	HasOwnEdits() bool
	// Lineage changes whenever it may have lost some of those.
	Lineage() [2]uint64
	// Behind reports whether it is cut off or catching up, and for how long it has been.
	Behind() (time.Duration, bool)
	// CutNotice returns how long Behind may say nothing of a cut.
	CutNotice() time.Duration
	// HeardRevoked returns the IDs of the revoked tokens that its roster lacks. Each stays until that has it.
	HeardRevoked() []string
	// HeldElsewhere reports whether another member, which is staying, has said that an edit is on its disk.
	HeldElsewhere(causal.Dot) bool
	// Reaches reports whether it has a route to another member.
	Reaches(causal.MemberID) bool
	// Ask returns what another member's Parent.Answer says to a question.
	Ask(ctx context.Context, member causal.MemberID, question []byte) ([]byte, error)
	// AwaitOthers returns once every other member has all that this one has now, and this one has all that they had by then.
	AwaitOthers(context.Context) error
}

// A Parent serves edges from one incarnation of a replica. It is safe for concurrent use.
type Parent struct {
	host   Host
	r      *replica.Replica
	self   causal.MemberID
	signer *signed.Signer
	budget *budget.Budget

	ctx     context.Context
	stop    context.CancelFunc
	started chan struct{}
	workers sync.WaitGroup

	hub      *fanout.Hub[*item, mark]
	heir     heir
	canvass  canvass
	registry registry
	outages  outages
	lost     lostDictionaries
	turns    turns
	tickets  atomic.Uint64
	streams  [64]signal.Mutex // a stream's is held from reading its receipt until the next is written
}

// New returns a Parent, which must be started before its first pull, and closed before its replica is.
func New(host Host, r *replica.Replica, signer *signed.Signer, b *budget.Budget) *Parent {
	p := &Parent{host: host, r: r, self: r.Incarnation().Member(), signer: signer, budget: b, started: make(chan struct{})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.hub, p.outages.homes = p.newHub(), map[causal.MemberID]outage{}
	p.heir = heir{p: p, wanted: signal.NewNudge()}
	p.canvass = canvass{p: p, wanted: signal.NewNudge()}
	p.lost.samples = map[string][]byte{}
	p.registry = registry{p: p, edges: map[string]*entry{}}
	for i := range p.streams {
		p.streams[i] = signal.NewMutex()
	}
	return p
}

// Start begins the background work, which calls the host.
func (p *Parent) Start() {
	close(p.started)
	p.workers.Go(func() { p.hub.Run(p.ctx) })
	p.workers.Go(p.heir.run)
	p.workers.Go(p.canvass.run)
	p.workers.Go(p.sweepRemakings)
	p.workers.Go(p.registry.run)
}

// Close ends the background work. Calls in progress soon return errors.
func (p *Parent) Close() {
	p.stop()
	p.workers.Wait()
}

// bound returns a context that also ends when p closes.
func (p *Parent) bound(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unhook := context.AfterFunc(p.ctx, func() { cancel(replica.ErrClosed) })
	return ctx, func() { unhook(); cancel(nil) }
}

// A Refusal is an error whose code is one of the API's, and whose detail is meant for the edge.
type Refusal struct {
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (r *Refusal) Error() string { return r.Detail }

// The codes of refusals.
const (
	BadRequest      = "bad_request"
	Unauthenticated = "unauthenticated"
	Forbidden       = "forbidden"
	TooLarge        = "too_large"
	CompareRequired = "compare_required"
	Behind          = "behind"
	HomeUnreachable = "home_unreachable"
	// OutcomeUnknown alone does not say that nothing has changed.
	OutcomeUnknown = "outcome_unknown"
)

func refuse(code, format string, args ...any) error {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}
