package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/budget/heaplimit"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/console"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/storage/disk"
)

type serveCmd struct {
	Dir    memberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The member's folder, which holds identity/ and data/."`
	Listen string    `env:"DEPOT_LISTEN" default:"127.0.0.1:7400" help:"The client API and the console: plain HTTP on loopback, TLS elsewhere."`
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
	Linger      time.Duration `env:"DEPOT_LINGER" default:"0" help:"How long a busy link gathers edits before sending. 0 is automatic."`
	Neighbours  int           `env:"DEPOT_NEIGHBOURS" default:"0" help:"How many members this one keeps links to: an even number, and the same at all. 0 is automatic."`
	RepairRate  byteSize      `env:"DEPOT_REPAIR_RATE" default:"9MiB" help:"Bytes a second that may go to peers that are catching up."`
	// TLSCert lets clients trust the member without the cluster's authority. It is off since the member's own certificate needs nothing more. Set
	// it for browsers that cannot be given that authority. The gain was not measured. journal/identity.md has the member's own.
	TLSCert string `env:"DEPOT_TLS_CERT" name:"tls-cert" and:"tls" placeholder:"FILE" predictor:"file" help:"A certificate chain to show to clients, in place of the member's own. It is read again when it changes."`
	TLSKey  string `env:"DEPOT_TLS_KEY" name:"tls-key" and:"tls" placeholder:"FILE" predictor:"file" help:"The key of --tls-cert."`
	// CORSOrigin lets another site's pages call the API. It is off since the console is the member's own, and no other site should be trusted
	// unasked. Set it for a web application that is served elsewhere. The gain was not measured, and there is no journal entry.
	CORSOrigin []string `env:"DEPOT_CORS_ORIGIN" name:"cors-origin" placeholder:"ORIGIN" help:"A web site whose pages may call the API, such as https://tablet.example, or * for any."`
	// InsecureHTTP spares clients the certificates. It is off since anybody on the network could read tokens and records. Turn it on behind a
	// proxy that ends TLS, or for a test cluster, on a private network. The gain was not measured, and there is no journal entry.
	InsecureHTTP bool `env:"DEPOT_INSECURE_HTTP" name:"insecure-http" help:"Serve plain HTTP off loopback too: tokens and records cross the network unencrypted."`
	// AcceptStaleData ends a wait that lasts as long as another depot's outage; the time gained was not measured. It is off since the member may
	// then show deleted records and take revoked tokens. Turn it on for one start, when every disk is old or the runbook calls it reasonable. See
	// journal/bug-p13-refill-without-its-write.md.
	AcceptStaleData bool `env:"DEPOT_ACCEPT_STALE_DATA" help:"Answer from an old, empty or refused replica without waiting for peers: clients may see records go back in time."`
	// NotResumed ends the wait of a disk image whose last edits no peer can compare. It is off since only the operator knows
	// that, and a wrong word loses writes. It names the very edits, so it answers no later doubt. See journal/forks.md.
	NotResumed []dotFlag `env:"DEPOT_NOT_RESUMED" placeholder:"DOT" help:"Answers the condition edits_in_doubt, which gives the dots: only the disk went back, and the machine was not resumed from a snapshot of its memory."`
	// Pprof shows where time and memory go. It is off since it asks for no token. Turn it on while tracing a slow member. Its cost and gain were
	// not measured; journal/timer-slack.md says what it misses.
	Pprof    string     `env:"DEPOT_PPROF" placeholder:"HOST:PORT" help:"Serve Go's profiler, on loopback only."`
	LogLevel slog.Level `env:"DEPOT_LOG_LEVEL" default:"info" help:"One of debug, info, warn, error."`
}

func (*serveCmd) Help() string {
	return help("Runs until SIGTERM or Ctrl-C. SIGKILL and power loss are just as safe.",
		"depot serve --dir ./hollin/york",
		"depot serve --dir /var/lib/depot --listen :7400 --memory 1GiB")
}

// Validate makes a bad setting a usage error, on which a service is not restarted.
func (c *serveCmd) Validate() error {
	for _, origin := range c.CORSOrigin {
		if err := checkOrigin(origin); err != nil {
			return fmt.Errorf("--cors-origin: %w", err)
		}
	}
	for flag, address := range map[string]string{"listen": c.Listen, "peer-listen": c.PeerListen, "pprof": c.Pprof} {
		if err := checkListenAddress(address); err != nil && (address != "" || flag == "listen") {
			return fmt.Errorf("--%s: %w", flag, err)
		}
	}
	if c.InsecureHTTP && c.TLSCert != "" {
		return errors.New("--insecure-http would leave --tls-cert unused")
	}
	return c.nodeOptions().Check()
}

func (c *serveCmd) nodeOptions() node.Options {
	var notResumed []causal.Dot
	for _, d := range c.NotResumed {
		notResumed = append(notResumed, causal.Dot(d))
	}
	return node.Options{
		Dir:             c.Dir.data(),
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
		AcceptStaleData: c.AcceptStaleData,
		NotResumed:      notResumed,
		Version:         version(),
	}
}

func (c *serveCmd) Run(ctx context.Context, t *terminal) error {
	signal.Ignore(syscall.SIGPIPE) // or Go would end the program when the log's reader goes
	id, err := c.Dir.load()
	if err != nil {
		return &failure{err: err, code: settingExit(err), try: explain(err).try}
	}
	var custom *tls.Config
	if c.TLSCert != "" {
		if custom, err = identity.CustomTLS(c.TLSCert, c.TLSKey); err != nil {
			return fail(settingExit(err), "", "read --tls-cert and --tls-key: %w", err)
		}
	}
	log := slog.New(slog.NewTextHandler(&logWriter{to: t.err}, &slog.HandlerOptions{Level: c.LogLevel})).With("member", id.Self().Name)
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
		return fail(exitUsage, "", "start %s: %w", id.Self().Name, err)
	} else if err != nil {
		return fmt.Errorf("start %s: %w", id.Self().Name, err)
	}
	n.AwaitGreeting()
	err = c.serveClients(ctx, n, id, custom, log)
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

// startNode gives up when ctx ends, since a start can wait on a hung disk. To exit then is as safe as any crash.
func startNode(ctx context.Context, opts node.Options) (*node.Node, error) {
	type started struct {
		*node.Node
		err error
	}
	done := make(chan started)
	go func() {
		n, err := startWhenRoomy(ctx, opts)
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
		return s.Node, s.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *serveCmd) serveClients(ctx context.Context, n *node.Node, id *identity.Identity, custom *tls.Config, log *slog.Logger) error {
	listener, err := listenWhenUp(ctx, c.Listen, c.Dir, log)
	if err != nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		own := []string{cmp.Or(c.PeerListen, id.Self().Address), c.Pprof}
		return fail(listenExit(err, c.Listen, own...), "another --listen", "listen for clients: %w", err)
	}
	opts, scheme := api.Options{Memory: int64(c.Memory), Logger: log, Console: console.Handler(), CORSOrigins: c.CORSOrigin}, "https://"
	switch {
	case custom != nil:
		opts.TLS = custom
	case onLoopback(listener) || c.InsecureHTTP:
		scheme = "http://"
	default:
		opts.TLS = id.APITLS()
	}
	log.Info("serving", "url", scheme+listener.Addr().String(), "version", version())
	return api.Serve(ctx, listener, api.New(n, id, opts), opts)
}

// servePprof takes no token, and a heap profile can hold records: hence loopback only.
func (c *serveCmd) servePprof(ctx context.Context, background *errgroup.Group) error {
	if c.Pprof == "" {
		return nil
	}
	listener, err := net.Listen("tcp", c.Pprof)
	if err != nil {
		return fail(listenExit(err, c.Pprof), "another --pprof", "listen for the profiler: %w", err)
	}
	if !onLoopback(listener) {
		listener.Close()
		return fail(exitUsage, "--pprof 127.0.0.1:6060", "the profiler takes no token, so it must stay on loopback")
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	background.Go(func() error { return server.Serve(listener) })
	return nil
}
