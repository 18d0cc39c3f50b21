package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/budget/heaplimit"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/mtu"
	"depotledger.example/depot/internal/timegap"
)

// dialWait allows for a satellite's round trips, on a line that is busy.
const dialWait = 10 * time.Second

type edgeServeCmd struct {
	Dir    target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The edge's folder, which holds identity/ and data/."`
	Parent []string         `env:"DEPOT_PARENT" required:"" placeholder:"URL" help:"A member's API, such as https://york:7400. Give several, and the edge moves when one fails."`
	// ParentCA lets the edge trust a parent that has --tls-cert. It is off since the cluster's own authority is always trusted, and
	// any other could pass for a parent. Set it for such a parent, or a proxy in front of one. There is no gain to measure, and no journal entry.
	ParentCA    string   `env:"DEPOT_PARENT_CA" name:"parent-ca" placeholder:"FILE" predictor:"file" help:"Another authority to trust, for parents that have --tls-cert."`
	LogLimit    byteSize `env:"DEPOT_LOG_LIMIT" default:"64MiB" help:"Disk for recent changes, from which watches resume."`
	Memory      byteSize `env:"DEPOT_MEMORY" default:"64MiB" help:"The budget for caches and buffers."`
	MaxSiblings int      `env:"DEPOT_MAX_SIBLINGS" default:"1024" help:"Past this, a write that would only add a sibling is refused."`
	fileOptions
	// AcceptStaleData ends a wait that lasts as long as the link is down. It is off since the edge may then show deleted records, and miss its
	// own writes. Turn it on for one start, when the folder was moved and is not old. There is no gain to measure; see journal/restored-edges.md.
	AcceptStaleData bool `env:"DEPOT_ACCEPT_STALE_DATA" help:"Answer from a copied data folder without waiting for a parent: clients may see records go back in time."`
	serving
}

func (*edgeServeCmd) Help() string {
	return display.Help("Serves the API for the edge's prefixes, link or no link, and only dials out. SIGKILL and power loss are as safe as Ctrl-C.",
		"depot edge serve --dir ./hollin/quarry --parent https://york:7400 --parent https://leeds:7400")
}

// Validate makes a bad setting a usage error, on which a service is not restarted.
func (c *edgeServeCmd) Validate() error {
	if err := cmp.Or(c.serving.check(), c.options().Check()); err != nil {
		return err
	}
	for _, parent := range c.Parent {
		u, _ := url.Parse(parent) // it has been checked
		if u.Scheme == "http" && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback() && !c.InsecureHTTP {
			return fmt.Errorf("--parent %s would send the edge's token and records unencrypted: use https, or give --insecure-http", parent)
		}
	}
	return nil
}

func (c *edgeServeCmd) options() edge.Options {
	return edge.Options{
		Dir: c.Dir.Data(), Parents: c.Parent, Memory: int64(c.Memory), LogLimit: int64(c.LogLimit), MaxSiblings: c.MaxSiblings, Version: version(),
		AcceptStaleData: c.AcceptStaleData, PinFiles: c.PinFiles, FileCache: int64(c.FileCache),
	}
}

func (c *edgeServeCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	signal.Ignore(syscall.SIGPIPE) // or Go would end the program when the log's reader goes
	id, err := identity.LoadEdge(c.Dir.Identity())
	if err != nil {
		return &exit.Failure{Err: err, Code: settingExit(err), Try: "--dir DIR/NAME, a folder made by depot edge add"}
	}
	custom, customErr := c.customTLS()
	var calls mtu.Dialer
	transport, err := c.transport(id, &calls)
	if err = cmp.Or(customErr, err); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var background errgroup.Group
	defer background.Wait()
	defer stop()
	if err := c.servePprof(ctx, &background); err != nil {
		return err
	}
	defer heaplimit.Start(int64(c.Memory))()
	devices := timegap.OpenDevices()
	defer devices.Close()
	opts := c.options()
	opts.Name, opts.Cluster, opts.Token, opts.Expiry = id.Name(), id.Cluster(), id.SyncToken, id.Expiry
	opts.Logger, opts.Transport, opts.Hardware = c.logger(t).With("edge", id.Name()), transport, devices
	opts.Narrow = calls.Narrow
	e, err := startUnlessStopped(ctx, func() (*edge.Edge, error) { return edge.Open(opts) })
	switch {
	case err != nil && ctx.Err() != nil:
		return nil // a signal is a clean stop, however early it comes
	case errors.Is(err, edge.ErrForeignFolder):
		return exit.Fail(exit.Usage, "", "start %s: %w", id.Name(), err)
	case err != nil:
		return fmt.Errorf("start %s: %w", id.Name(), err)
	}
	err = c.serveClients(ctx, site{
		dir: c.Dir, log: opts.Logger, ownTLS: id.APITLS(), customTLS: custom,
		memory: c.Memory, scheduler: budget.NewScheduler(), handler: func(opts api.Options) api.Handler { return api.NewEdge(e, id, opts) },
	})
	return errors.Join(err, e.Close())
}

// transport returns how the edge calls its parents.
func (c *edgeServeCmd) transport(id *identity.Edge, calls *mtu.Dialer) (*http.Transport, error) {
	roots := id.Roots()
	if c.ParentCA != "" {
		if text, err := os.ReadFile(c.ParentCA); err != nil {
			return nil, exit.Fail(settingExit(err), "", "read --parent-ca: %w", err)
		} else if !roots.AppendCertsFromPEM(text) {
			return nil, exit.Fail(exit.Usage, "", "--parent-ca: %s holds no certificate", c.ParentCA)
		}
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return calls.Dial(ctx, net.Dialer{Timeout: dialWait}, address)
	}
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dial,
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout: dialWait,
		IdleConnTimeout:     30 * time.Second,
	}, nil
}
