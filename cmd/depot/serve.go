package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/budget/heaplimit"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/storage/disk"
)

type serveCmd struct {
	Dir target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The member's folder, which holds identity/ and data/."`
	// PeerListen replaces the address that follows from the declared one. It is off since that is right unless a port is
	// translated. Set it then, or to keep peers to one interface. See journal/start-whatever-the-network-does.md.
	PeerListen     string        `env:"DEPOT_PEER_LISTEN" placeholder:"HOST:PORT" help:"Where to bind for peers, if not at the declared port: as behind a proxy."`
	GossipInterval time.Duration `env:"DEPOT_GOSSIP_INTERVAL" default:"1s" help:"One gossip round."`
	Retention      time.Duration `env:"DEPOT_RETENTION" default:"7d" help:"How long a silent member may hold back trimming."`
	LogLimit       byteSize      `env:"DEPOT_LOG_LIMIT" default:"8GiB" help:"Disk for recent edits kept in order."`
	// KeepChanges lets a reader of the feed be away for that long with no gap; that gain was not measured. It is off since a day is 250 GB at
	// Hollin's rate. Turn it on at a member that feeds an archive. See journal/change-feed.md.
	KeepChanges time.Duration `env:"DEPOT_KEEP_CHANGES" default:"0s" help:"How long the feed of changes keeps edits that every member has, within --log-limit."`
	Memory      byteSize      `env:"DEPOT_MEMORY" default:"1GiB" help:"The budget for caches and buffers."`
	MaxSiblings int           `env:"DEPOT_MAX_SIBLINGS" default:"1024" help:"Past this, a write that would only add a sibling is refused."`
	// Linger, if it is longer than the automatic one, saves processor time: 25 ms took a member from 55.6 to 51.4% of
	// its core, in one run. It is unset since that added 16 ms to the median edit. Set it where cores are full and
	// delay matters less. See journal/cheaper-requests.md.
	Linger time.Duration `env:"DEPOT_LINGER" default:"0" help:"How long a busy link gathers edits before sending. 0 is automatic."`
	// Neighbours puts rings in place of the plane, and so saves links: 16 for about 28 among 600 members. It is unset
	// since edits then take three or four hops, and not two. Set it where links are scarce, as with many members on one
	// machine. See journal/two-hops.md.
	Neighbours int      `env:"DEPOT_NEIGHBOURS" default:"0" help:"How many members this one keeps links to: an even number, and the same at all. 0 is automatic."`
	RepairRate byteSize `env:"DEPOT_REPAIR_RATE" default:"128MiB" help:"The most bytes a second that may go to peers that are catching up."`
	fileOptions
	// AcceptStaleData ends a wait that lasts as long as another depot's outage; the time gained was not measured. It is off since the member may
	// then show deleted records and take revoked tokens. Turn it on for one start, when every disk is old or the runbook calls it reasonable. See
	// journal/bugs/bug-p13-refill-without-its-write.md.
	AcceptStaleData bool `env:"DEPOT_ACCEPT_STALE_DATA" help:"Answer from an old, empty or refused replica without waiting for peers: clients may see records go back in time."`
	// NotResumed ends the wait of a disk image whose last edits no peer can compare. It is off since only the operator
	// knows that, and a wrong word loses writes. Set it after edits_in_doubt, if only the disk went back. It names the
	// very edits, so it answers no later doubt. See journal/forks.md.
	NotResumed []dotFlag `env:"DEPOT_NOT_RESUMED" placeholder:"DOT" help:"Answers the condition edits_in_doubt, which gives the dots: only the disk went back, and the machine was not resumed from a snapshot of its memory."`
	serving
}

func (*serveCmd) Help() string {
	return display.Help("Runs until SIGTERM or Ctrl-C. SIGKILL and power loss are just as safe.",
		"depot serve --dir ./hollin/york",
		"depot serve --dir /var/lib/depot --listen :7400 --memory 1GiB")
}

// Validate makes a bad setting a usage error, on which a service is not restarted.
func (c *serveCmd) Validate() error {
	if err := checkListenAddress(c.PeerListen); err != nil && c.PeerListen != "" {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	return cmp.Or(c.serving.check(), c.nodeOptions().Check())
}

func (c *serveCmd) nodeOptions() node.Options {
	var notResumed []causal.Dot
	for _, d := range c.NotResumed {
		notResumed = append(notResumed, causal.Dot(d))
	}
	return node.Options{
		Dir:             c.Dir.Data(),
		PeerListen:      c.PeerListen,
		GossipInterval:  c.GossipInterval,
		Retention:       c.Retention,
		Linger:          c.Linger,
		Neighbours:      c.Neighbours,
		LogLimit:        int64(c.LogLimit),
		Memory:          int64(c.Memory),
		RepairRate:      int64(c.RepairRate),
		Machine:         budget.ThisMachine(),
		KeepChanges:     c.KeepChanges,
		MaxSiblings:     c.MaxSiblings,
		PinFiles:        c.PinFiles,
		FileCache:       int64(c.FileCache),
		AcceptStaleData: c.AcceptStaleData,
		NotResumed:      notResumed,
		Version:         version(),
	}
}

func (c *serveCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	signal.Ignore(syscall.SIGPIPE) // or Go would end the program when the log's reader goes
	id, err := c.Dir.Load()
	if err != nil {
		return &exit.Failure{Err: err, Code: settingExit(err), Try: exit.Explain(err).Try}
	}
	custom, err := c.customTLS()
	if err != nil {
		return err
	}
	log := c.logger(t).With("member", id.Self().Name)
	ctx, stop := context.WithCancel(ctx)
	var background errgroup.Group
	defer background.Wait()
	defer stop()
	if err := c.servePprof(ctx, &background); err != nil {
		return err
	}
	defer heaplimit.Start(int64(c.Memory))()
	opts := c.nodeOptions()
	opts.Identity, opts.Logger = id, log
	n, err := startNode(ctx, opts)
	if err != nil && ctx.Err() != nil {
		return nil // a signal is a clean stop, however early it comes
	}
	if errors.Is(err, datadir.ErrForeignFolder) || errors.Is(err, format.ErrUnreadable) || errors.As(err, new(*migrate.Refusal)) {
		return exit.Fail(exit.Usage, "", "start %s: %w", id.Self().Name, err)
	} else if err != nil {
		return fmt.Errorf("start %s: %w", id.Self().Name, err)
	}
	n.AwaitGreeting()
	err = c.serveClients(ctx, site{
		dir: c.Dir, log: log, ownTLS: id.APITLS(), customTLS: custom, peerAddress: cmp.Or(c.PeerListen, id.Self().Address),
		memory: c.Memory, scheduler: opts.Scheduler, handler: func(opts api.Options) api.Handler { return api.New(n, id, opts) },
	})
	return errors.Join(err, n.Close())
}

// startWhenRoomy repeats a start that must write to a disk which is full, as a member's first must.
func startWhenRoomy(ctx context.Context, opts node.Options) (*node.Node, error) {
	for tries := 0; ; tries++ {
		n, err := node.Start(opts)
		if !disk.NoSpace(err) {
			return n, err
		} else if tries == 0 {
			opts.Logger.Warn("the disk is full, so this member will start once there is room", "error", err)
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func startNode(ctx context.Context, opts node.Options) (*node.Node, error) {
	return startUnlessStopped(ctx, func() (*node.Node, error) { return startWhenRoomy(ctx, opts) })
}

// startUnlessStopped gives up when ctx ends, since a start can wait on a hung disk. To exit then is as safe as any crash.
func startUnlessStopped[T io.Closer](ctx context.Context, start func() (T, error)) (none T, _ error) {
	type started struct {
		site T
		err  error
	}
	done := make(chan started)
	go func() {
		n, err := start()
		select {
		case done <- started{n, err}:
		case <-ctx.Done():
			if err == nil {
				_ = n.Close() // nobody is left to tell
			}
		}
	}()
	select {
	case s := <-done:
		return s.site, s.err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// fileOptions are those of a member and of an edge.
type fileOptions struct {
	// PinFiles makes files readable with no link. It is off since each then takes this site's line and disk, whether or
	// not anyone reads it. Turn it on for the prefixes that its crews need during a cut. See journal/switches.md.
	PinFiles  []string   `env:"DEPOT_PIN_FILES" placeholder:"PREFIX" help:"Fetch the files under these prefixes ahead of need, so that they can be read with no link."`
	FileCache sizeOrNone `env:"DEPOT_FILE_CACHE" default:"1GiB" help:"Disk for other files that have been saved or read here. 0 keeps none."`
}
