package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/console"
)

// serving is the flags of every command that serves the API: a member's and an edge's.
type serving struct {
	Listen string `env:"DEPOT_LISTEN" default:"127.0.0.1:7400" help:"The client API and the console: plain HTTP on loopback, TLS elsewhere."`
	// TLSCert lets clients trust the member without the cluster's authority. It is off since the member's own certificate needs nothing more. Set
	// it for browsers that cannot be given that authority. The gain was not measured. journal/identity.md has the member's own.
	TLSCert string `env:"DEPOT_TLS_CERT" name:"tls-cert" and:"tls" placeholder:"FILE" predictor:"file" help:"A certificate chain to show to clients, in place of the member's own. It is read again when it changes."`
	TLSKey  string `env:"DEPOT_TLS_KEY" name:"tls-key" and:"tls" placeholder:"FILE" predictor:"file" help:"The key of --tls-cert."`
	// CORSOrigin lets another site's pages call the API. It is off since the console is the member's own, and no other
	// site should be trusted unasked. Set it for a web application that is served elsewhere. See journal/switches.md.
	CORSOrigin []string `env:"DEPOT_CORS_ORIGIN" name:"cors-origin" placeholder:"ORIGIN" help:"A web site whose pages may call the API, such as https://tablet.example, or * for any."`
	// InsecureHTTP spares clients the certificates. It is off since anybody on the network could read tokens and
	// records. Turn it on behind a proxy that ends TLS, or for a test cluster, on a private network. See
	// journal/switches.md.
	InsecureHTTP bool `env:"DEPOT_INSECURE_HTTP" name:"insecure-http" help:"Serve plain HTTP off loopback too: tokens and records cross the network unencrypted."`
	// Pprof shows where time and memory go. It is off since it asks for no token. Turn it on while tracing a slow member. Its cost and gain were
	// not measured; journal/timer-slack.md says what it misses.
	Pprof    string     `env:"DEPOT_PPROF" placeholder:"HOST:PORT" help:"Serve Go's profiler, on loopback only."`
	LogLevel slog.Level `env:"DEPOT_LOG_LEVEL" default:"info" help:"One of debug, info, warn, error."`
}

func (c *serving) check() error {
	for _, origin := range c.CORSOrigin {
		if err := checkOrigin(origin); err != nil {
			return fmt.Errorf("--cors-origin: %w", err)
		}
	}
	for flag, address := range map[string]string{"listen": c.Listen, "pprof": c.Pprof} {
		if err := checkListenAddress(address); err != nil && (address != "" || flag == "listen") {
			return fmt.Errorf("--%s: %w", flag, err)
		}
	}
	if c.InsecureHTTP && c.TLSCert != "" {
		return errors.New("--insecure-http would leave --tls-cert unused")
	}
	return nil
}

// customTLS returns nil unless the flags name a certificate.
func (c *serving) customTLS() (*tls.Config, error) {
	if c.TLSCert == "" {
		return nil, nil
	}
	custom, err := identity.CustomTLS(c.TLSCert, c.TLSKey)
	if err != nil {
		return nil, exit.Fail(settingExit(err), "", "read --tls-cert and --tls-key: %w", err)
	}
	return custom, nil
}

func (c *serving) logger(t *terminal.Terminal) *slog.Logger {
	return slog.New(slog.NewTextHandler(&logWriter{to: t.Err}, &slog.HandlerOptions{Level: c.LogLevel}))
}

// A site is a running member or edge, as serveClients needs it.
type site struct {
	dir               target.MemberDir
	log               *slog.Logger
	ownTLS, customTLS *tls.Config
	peerAddress       string // empty for an edge
	memory            byteSize
	scheduler         *budget.Scheduler
	handler           func(api.Options) api.Handler
}

func (c *serving) serveClients(ctx context.Context, s site) error {
	listener, err := listenWhenUp(ctx, c.Listen, s.dir, s.log)
	if err != nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return exit.Fail(listenExit(err, c.Listen, s.peerAddress, c.Pprof), "another --listen", "listen for clients: %w", err)
	}
	opts, scheme := api.Options{Memory: int64(s.memory), Scheduler: s.scheduler, Logger: s.log, Console: console.Handler(), CORSOrigins: c.CORSOrigin}, "https://"
	switch {
	case s.customTLS != nil:
		opts.TLS = s.customTLS
	case onLoopback(listener) || c.InsecureHTTP:
		scheme = "http://"
	default:
		opts.TLS = s.ownTLS
	}
	s.log.Info("serving", "url", scheme+listener.Addr().String(), "version", version())
	return api.Serve(ctx, listener, s.handler(opts), opts)
}

// servePprof takes no token, and a heap profile can hold records: hence loopback only.
func (c *serving) servePprof(ctx context.Context, background *errgroup.Group) error {
	if c.Pprof == "" {
		return nil
	}
	listener, err := net.Listen("tcp", c.Pprof)
	if err != nil {
		return exit.Fail(listenExit(err, c.Pprof), "another --pprof", "listen for the profiler: %w", err)
	}
	if !onLoopback(listener) {
		listener.Close()
		return exit.Fail(exit.Usage, "--pprof 127.0.0.1:6060", "the profiler takes no token, so it must stay on loopback")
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
