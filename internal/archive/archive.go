// Package archive keeps every edit at a few chosen members, the archives, and lets any member ask them about the past.
//
// An archive follows its own log into a folder (package folder). Whatever its clock covers and that folder lacks is a
// gap, which it fetches from another archive or from the edits' authors. For that, every member keeps its own edits
// until each archive has given a receipt for them. None of this changes a record, the clock or the watermark.
// README.md has the rules.
package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/system/declared"
)

// Dir is an archive's folder, which lies beside the data folder. Setting that aside or restoring it leaves the history.
const Dir = "archive"

// A Host is what the archives need to know of the member that they run at.
type Host interface {
	peercall.Network
	Reaches(causal.MemberID) bool
	// CanRead returns why the member must show no records now, if it must not.
	CanRead() error
	// Behind reports whether the member is cut off or catching up.
	Behind() bool
	// Awaited returns the members whose edits from before a time may have yet to come.
	Awaited(before time.Time) []causal.MemberID
	Now() time.Time
	Cluster() string
}

// A Service is one member's part in the cluster's archives, whether or not it is one. It is safe for concurrent use.
type Service struct {
	host     Host
	replica  *replica.Replica
	self     causal.MemberID
	round    time.Duration
	files    vfs.FS // on which no write waits for room
	dir      string
	logger   *slog.Logger
	view     *declared.View[Declaration]
	receipts receipts
	// left says that the member is no archive, and has the folder of one.
	left atomic.Bool

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	changed signal.Nudge
	// progressed is sent when the keeper has come or gone, has followed more of the log, or has a new base.
	progressed signal.Broadcast

	mu      sync.Mutex
	keeper  *keeper // nil unless this member is an archive
	openErr error   // why it has no keeper though it is one
}

// Start returns a replica's service. The custody must be the one that the replica was opened with.
func Start(host Host, r *replica.Replica, custody *Custody, logger *slog.Logger) *Service {
	s := &Service{
		host: host, replica: r, self: r.Options().Member, round: r.Options().Round, logger: logger,
		view: declared.NewView(declared.Archives, settle), changed: signal.NewNudge(),
	}
	s.files = disk.Impatient(r.Volume())
	s.dir = s.files.PathJoin(s.files.PathDir(r.Path()), Dir)
	s.ctx, s.stop = context.WithCancel(r.Context())
	host.Handle(serviceName, s.serve)
	s.workers.Go(func() { s.manage(custody) })
	s.workers.Go(s.collectReceipts)
	return s
}

// Close ends the service's work. Edits that an archive had only in memory are still in the log.
func (s *Service) Close() {
	s.stop()
	s.workers.Wait()
}

// Declaration returns the one in force, less the members that have been removed. It never waits.
func (s *Service) Declaration() Declaration {
	d := s.view.Of(s.replica.Declarations().Last())
	if len(d.Members) > 0 {
		d.Members = slices.DeleteFunc(slices.Clone(d.Members), s.replica.Roster().Removed)
	}
	return d
}

// manage runs a keeper for as long as this member is declared an archive.
func (s *Service) manage(custody *Custody) {
	defer s.setKeeper(nil, nil)
	mayHaveFolder := s.replica.Format().Level() == format.Current
	for ok := true; ok; ok = s.changed.Await(s.ctx, s.round) {
		if _, err := s.replica.Declarations().Current(s.ctx); err == nil || errors.Is(err, replica.ErrDamaged) {
			custody.service.Store(s)
		}
		k, failed := s.keeperNow()
		wanted := slices.Contains(s.Declaration().Members, s.self)
		if !wanted {
			s.setKeeper(nil, nil)
		} else if k == nil && !s.replica.Options().ReadOnly {
			k, err := startKeeper(s)
			if s.setKeeper(k, err); err != nil && failed == nil {
				s.logger.Warn("cannot open the archive, and will go on trying", "error", err)
			}
		}
		mayHaveFolder = wanted || mayHaveFolder && s.hasFolder()
		s.left.Store(mayHaveFolder && !wanted && s.host.CanRead() == nil)
	}
}

// hasFolder is false of an empty one, which may be where a disk is mounted.
func (s *Service) hasFolder() bool {
	names, _ := s.files.List(s.dir)
	return slices.Contains(names, ageFile)
}

// Left reports whether this member has an archive's files, which nothing trims since it is no longer one.
func (s *Service) Left() bool { return s.left.Load() }

func (s *Service) keeperNow() (*keeper, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keeper, s.openErr
}

func (s *Service) setKeeper(k *keeper, openErr error) {
	s.mu.Lock()
	old := s.keeper
	s.keeper, s.openErr = k, openErr
	s.mu.Unlock()
	if old != nil {
		old.close()
	}
	if k != old {
		s.progressed.Send()
	}
}

var errNotAnArchive = errors.New("it is not keeping an archive yet")

// withKeeper calls use with a context that also ends when the keeper does, which then waits for it.
func (s *Service) withKeeper(ctx context.Context, use func(context.Context, *keeper) error) error {
	s.mu.Lock()
	k := s.keeper
	if k != nil {
		k.workers.Add(1)
		defer k.workers.Done()
	}
	if s.mu.Unlock(); k == nil {
		return errNotAnArchive
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(k.ctx, cancel)()
	return use(ctx, k)
}
