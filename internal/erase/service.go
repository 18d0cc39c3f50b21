package erase

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/view/index"
)

const (
	serviceName = "erase"
	// callsMax are made at once. Each waits for callPatience, and all of them together for pollPatience.
	callsMax                   = 32
	callPatience, pollPatience = 10 * time.Second, 20 * time.Second
	messageBytesMax            = 8 << 20
)

// A Host is what an erasure needs of the member that it runs at.
type Host interface {
	peercall.Network
	Reaches(causal.MemberID) bool
	// CanRead returns why the member must show no records now, if it must not.
	CanRead() error
	Now() time.Time
	// Write is refused whenever a client's would be.
	Write(context.Context, kv.Request) error
}

// Options are the parts of a member that can hold a record's bytes.
type Options struct {
	Host     Host
	Replica  *replica.Replica
	Indexes  *index.Set
	Archives *archive.Service
	Files    *files.Site
	Parent   *parent.Parent
	Logger   *slog.Logger
}

// A Service is one member's part in the cluster's erasures. It is safe for concurrent use.
type Service struct {
	Options
	self  causal.MemberID
	round time.Duration

	ctx    context.Context
	stop   context.CancelFunc
	worker sync.WaitGroup

	// had covers the records of erasures whose deletes are all in the store, and of no others.
	had     atomic.Pointer[causal.Clock]
	asked   atomic.Bool // some job has become wanted
	renewer renewer

	mu   sync.Mutex
	jobs map[Scope]*job
}

// Start returns a member's service. It looks up one key in a round, at most, until there is an erasure.
func Start(opts Options) *Service {
	r := opts.Replica
	s := &Service{Options: opts, self: r.Options().Member, round: r.Options().Round, jobs: map[Scope]*job{}}
	s.had.Store(new(causal.Clock))
	s.ctx, s.stop = context.WithCancel(r.Context())
	s.Host.Handle(serviceName, s.serve)
	s.worker.Go((&sweeper{Service: s}).run)
	return s
}

// Close ends the service's work, which the next start takes up again.
func (s *Service) Close() {
	s.stop()
	s.worker.Wait()
}

// A question asks a member what it holds of an erasure or, if it has no scope, for its clock.
type question struct {
	Scope
	Dots causal.Clock `json:"dots,omitempty"` // of the asker's record
}

type answer struct {
	Clock    causal.Clock `json:"clock,omitempty"`
	Findings []Finding    `json:"findings,omitempty"`
	// Epoch changes whenever the member may have taken the bytes in again.
	Epoch string `json:"epoch,omitempty"`
	// Later says that it has a later erasure of the scope than the asker has.
	Later bool `json:"later,omitempty"`
	// Members names the set of members that it knows of.
	Members string `json:"members,omitempty"`
}

func (s *Service) serve(ctx context.Context, conn peercall.Conn) error {
	var q question
	message, err := conn.Receive(messageBytesMax)
	if err != nil {
		return err
	} else if err := json.Unmarshal(message, &q); err != nil {
		return err
	}
	a, err := s.answer(ctx, q)
	if err == nil {
		message, err = json.Marshal(a)
	}
	if err != nil {
		return err
	}
	return conn.Send(message)
}

// errUnreadable stands for an error that may name a file.
var errUnreadable = errors.New("it cannot read its own records")

func (s *Service) answer(ctx context.Context, q question) (a answer, _ error) {
	if err := s.Host.CanRead(); err != nil {
		return a, err
	}
	had, err := s.delivered(ctx)
	if a.Members = s.membersDigest(); q.Scope == (Scope{}) {
		a.Clock = had.Clock
	} else if err == nil {
		err = s.inspect(ctx, q, had, &a)
	}
	if err != nil {
		s.Logger.Debug("cannot answer about an erasure", "error", err)
		return a, errUnreadable
	}
	return a, nil
}

var errOutOfReach = errors.New("it is out of reach")

func (s *Service) ask(ctx context.Context, member causal.MemberID, q question) (a answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	if member == s.self {
		return s.answer(ctx, q)
	} else if !s.Host.Reaches(member) {
		return a, errOutOfReach
	}
	conn, err := s.Host.Call(ctx, member, serviceName)
	if err != nil {
		return a, errOutOfReach
	}
	defer conn.Close()
	message, err := json.Marshal(q)
	if err == nil {
		err = conn.Send(message)
	}
	if err == nil {
		message, err = conn.Receive(messageBytesMax)
	}
	if refusal, refused := errors.AsType[peercall.Refusal](err); refused {
		return a, refusal
	} else if err != nil {
		return a, errOutOfReach
	}
	return a, json.Unmarshal(message, &a)
}

// A reply is one member's answer, or why there is none.
type reply struct {
	member roster.Member
	answer
	err error
}

// poll asks every member, this one included.
func (s *Service) poll(ctx context.Context, q question) []reply {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	members := s.Replica.Roster().Members()
	replies := make([]reply, len(members))
	var calls errgroup.Group
	calls.SetLimit(callsMax)
	for i, m := range members {
		calls.Go(func() error {
			a, err := s.ask(ctx, m.ID, q)
			replies[i] = reply{m, a, err}
			return nil
		})
	}
	_ = calls.Wait() // each reply has its own error
	return replies
}
