package overdue

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// Sweeps begin at least sweepRounds apart. Each calls every member twice, so they are also a round apart for
	// each membersPerRound.
	sweepRounds, membersPerRound = 30, 5
	// They are also walkShare times as far apart as reading the documents takes, up to walkRestMax.
	walkShare, walkRestMax = 5, 5 * time.Minute
)

// A Host is what a sweep needs of the member that it runs at.
type Host interface {
	peercall.Network
	Reaches(causal.MemberID) bool
	// Awaited returns the members that may be taking patches, with this one: all but those that have expired and are out of reach.
	Awaited() []causal.MemberID
	// CanConfirm returns why the member may lack some of its own edits, or must show no records.
	CanConfirm() error
	Now() time.Time
	// Write is refused whenever a client's would be.
	Write(context.Context, kv.Request) error
}

// A Service is one member's part in the cluster's expiries. It is safe for concurrent use.
type Service struct {
	host    Host
	replica *replica.Replica
	log     *slog.Logger
	self    causal.MemberID
	round   time.Duration

	stop   context.CancelFunc
	worker sync.WaitGroup

	view    *declared.View[*rules]
	last    atomic.Pointer[standings]
	reading signal.Mutex // is held to replace last
	era     atomic.Pointer[era]

	// acting is held from a sweep's last check until its write has been made.
	acting    signal.Mutex
	askedTime time.Time // when the worker last did
	progress  board
	deleted   *atomic.Uint64
}

// Start returns a member's service, which adds its deletes to a count. It reads no record until an expiry is declared.
func Start(host Host, r *replica.Replica, deleted *atomic.Uint64, log *slog.Logger) *Service {
	s := &Service{
		host: host, replica: r, log: log, self: r.Options().Member, round: r.Options().Round, deleted: deleted,
		view: declared.NewView(declared.Expiries, newRules), reading: signal.NewMutex(), acting: signal.NewMutex(),
	}
	s.last.Store(new(standings))
	s.beginEra()
	ctx, stop := context.WithCancel(r.Context())
	s.stop = stop
	host.Handle(serviceName, s.serve)
	s.worker.Go(func() { s.run(ctx) })
	return s
}

// Close ends any sweep.
func (s *Service) Close() {
	s.stop()
	s.worker.Wait()
}

// run sweeps the rules that fall to this member: at once when those change, and then at intervals.
func (s *Service) run(ctx context.Context) {
	var swept []*rule
	var next time.Time
	for signal.Sleep(ctx, s.round) {
		rs := s.view.Of(s.replica.Declarations().Last())
		if len(rs.all) > 0 {
			_, _ = s.standings(ctx, rs) // so that it counts the time from when each record came
		}
		mine := s.sweptHere(rs)
		if s.progress.keep(mine); !slices.Equal(mine, swept) {
			swept, next, s.askedTime = mine, time.Time{}, time.Time{}
		}
		if len(mine) > 0 && !time.Now().Before(next) && s.host.CanConfirm() == nil {
			next = s.sweep(ctx, rs, mine)
		}
	}
}

// sweep makes one, and returns when the next may begin.
func (s *Service) sweep(ctx context.Context, rs *rules, mine []*rule) (next time.Time) {
	w := sweep{Service: s, of: rs, mine: mine, roll: roll{}, began: time.Now()}
	w.task = budget.Task{Budget: s.replica.Options().Budget, Priority: budget.Indexing}
	s.progress.begin(mine)
	err := w.run(ctx)
	if s.progress.end(mine, err, s.host.Now()); err != nil && ctx.Err() == nil && !errors.Is(err, errChanged) {
		s.log.Debug("a sweep of overdue documents has ended early", "error", err)
	}
	rounds := max(sweepRounds, len(s.replica.Roster().Members())/membersPerRound)
	return w.began.Add(max(time.Duration(rounds)*s.round, min(walkShare*w.walked, walkRestMax)))
}

// sweeperOf returns the first of a rule's members that is staying and in reach, or zero.
func (s *Service) sweeperOf(r *rule) causal.MemberID {
	for _, name := range r.By {
		if m, stays := staying(s.replica.Roster(), name); stays && (m.ID == s.self || s.host.Reaches(m.ID)) {
			return m.ID
		}
	}
	return 0
}

func (s *Service) sweptHere(rs *rules) (mine []*rule) {
	for _, r := range rs.all {
		if r.paused == "" && s.sweeperOf(r) == s.self {
			mine = append(mine, r)
		}
	}
	return mine
}
