package edges

import (
	"crypto/rand"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/sim"
)

// SettleRounds allows for a silent parent, a move, a member's wait for edits, and the watermark.
const SettleRounds = 150

// An Edge is one machine, which may be running an edge.
type Edge struct {
	Disk *sim.Disk
	Line *Line // to the members
	// Options are those of its next start.
	Options edge.Options
	// TokenID is that of its present sync token.
	TokenID string

	world       *World
	credentials credentials
	grant       atomic.Pointer[grant]
	run         atomic.Pointer[run]
	skew        atomic.Int64
}

type grant struct {
	token    string
	prefixes []string
}

// A run is one life of an edge's process.
type run struct {
	server
	edge     *edge.Edge
	cutPower func(keepPercent int)
	dead     atomic.Bool
}

type credentials struct {
	cluster string
	signer  *signed.Signer
	tokens  *token.Verifier
}

func (c credentials) Cluster() string         { return c.cluster }
func (c credentials) Signer() *signed.Signer  { return c.signer }
func (c credentials) Tokens() *token.Verifier { return c.tokens }
func (c credentials) Expiry() time.Time       { return time.Time{} }

// NewEdge returns an edge with an empty disk, which has not been started.
func (w *World) NewEdge(name string, prefixes []string, parents ...*sim.Member) *Edge {
	cluster := w.Members[0].Options.Identity.Cluster()
	e := &Edge{Disk: sim.NewDisk(), world: w, credentials: credentials{cluster, signed.New([]byte(rand.Text())), token.NewEdgeVerifier(name, w.publicKey())}}
	e.Line = &Line{world: w, find: func(host string) server { return w.server(w.Member(host)) }}
	e.Options = edge.Options{
		Dir: sim.DataDir, Name: name, Memory: 1 << 20, LogLimit: 1 << 20, FileCache: 8 << 20,
		WallClock: func() time.Time { return time.Now().Add(time.Duration(e.skew.Load())) },
		Token: func() (string, []string, error) {
			g := e.grant.Load()
			return g.token, g.prefixes, nil
		},
	}
	for _, m := range parents {
		e.Options.Parents = append(e.Options.Parents, "http://"+m.Name)
	}
	e.SetPrefixes(prefixes...)
	w.Edges = append(w.Edges, e)
	return e
}

// AddEdge starts a new edge, and waits until it has filled.
func (w *World) AddEdge(name string, prefixes []string, parents ...*sim.Member) *Edge {
	w.T.Helper()
	e := w.NewEdge(name, prefixes, parents...)
	e.Start()
	e.Settle()
	return e
}

func (e *Edge) String() string { return e.Options.Name }

// SetPrefixes gives the edge a new sync token, as depot edge add does.
func (e *Edge) SetPrefixes(prefixes ...string) {
	g := &grant{prefixes: prefixes}
	g.token, e.TokenID = e.world.Token(token.Grant{Name: e.Options.Name, Rights: []token.Right{token.Sync}, Prefixes: prefixes})
	e.grant.Store(g)
}

// Clone returns another machine with the same identity, and a copy of the disk. It has not been started.
func (e *Edge) Clone(parents ...*sim.Member) *Edge {
	clone := e.world.NewEdge(e.Options.Name, e.grant.Load().prefixes, parents...)
	clone.credentials = e.credentials
	clone.Disk.Load(e.Disk.Image())
	return clone
}

// Start starts the edge. A power cut during the start is no error, but leaves it down.
func (e *Edge) Start() {
	e.world.T.Helper()
	e.world.Must(e.TryStart())
}

// TryStart is Start, and returns why the edge could not.
func (e *Edge) TryStart() (err error) {
	w, r, started, opts := e.world, new(run), make(chan struct{}), e.Options
	w.Note("start %s", e)
	r.alive = func() bool { return !r.dead.Load() }
	opts.FS, r.cutPower = e.Disk.PowerOn(func() {
		if !r.dead.Swap(true) {
			w.Note("%s loses power", e)
			w.calls.Go(func() {
				if <-started; r.edge != nil {
					_ = r.edge.Close() // of files that nobody will see again
				}
			})
		}
	})
	opts.Transport, opts.Logger = plug{e.Line, r}, slog.New(slog.NewTextHandler(diarist{e, r}, nil))
	defer close(started)
	if r.edge, err = edge.Open(opts); err == nil {
		r.handler = api.NewEdge(r.edge, e.credentials, apiOptions)
	} else if r.dead.Swap(true) {
		err = nil
	}
	e.run.Store(r)
	return err
}

// Up reports whether the edge is running.
func (e *Edge) Up() bool { return e.server("").handler != nil }

func (e *Edge) server(string) server {
	if r := e.run.Load(); r != nil && r.alive() {
		return r.server
	}
	return server{}
}

// PowerCut stops the machine at once. Each unsynced block and name has some chance to survive, and at 100 it is a killed process.
func (e *Edge) PowerCut(keepPercent int) {
	if r := e.run.Load(); r != nil {
		r.cutPower(keepPercent)
	}
}

// Restart is a power cut that loses all that was not synced, and a start.
func (e *Edge) Restart() {
	e.world.T.Helper()
	e.PowerCut(0)
	e.Start()
}

// Restore starts the edge on an earlier image of its disk.
func (e *Edge) Restore(image sim.Image) {
	e.world.T.Helper()
	e.PowerCut(0)
	e.Disk.Load(image)
	e.Start()
}

// Suspend makes it seem to the edge that its machine has been stopped for a while, as for a snapshot.
func (e *Edge) Suspend(d time.Duration) { e.skew.Add(int64(d)) }

// Reach lets the edge call just these members.
func (e *Edge) Reach(members ...*sim.Member) {
	e.world.Note("%s reaches %v", e, members)
	for _, m := range e.world.Members {
		e.Line.SetCut(m.Name, !slices.Contains(members, m))
	}
}

// Status returns that of the running edge.
func (e *Edge) Status() edge.Status { return e.run.Load().edge.Status() }

// Says reports whether the edge's status has a condition.
func (e *Edge) Says(code string) bool {
	return slices.ContainsFunc(e.Status().Conditions, func(c health.Condition) bool { return c.Code == code })
}

// Await lets time pass until the edge stands as wanted with its parent.
func (e *Edge) Await(what string, done func(edge.SyncStatus) bool) {
	e.world.T.Helper()
	for began := time.Now(); !done(e.Status().Edge); e.world.Sleep(e.world.Config.Round / 4) {
		if time.Since(began) > SettleRounds*e.world.Config.Round {
			e.world.T.Fatalf("waited in vain for %s to %s: %+v\n%s", e, what, e.Status().Edge, e.world)
		}
	}
}

// Settle waits until the edge is following a parent with all its prefixes, and its outbox is empty.
func (e *Edge) Settle() {
	e.world.T.Helper()
	e.world.Rounds(2)
	e.Await("settle", func(s edge.SyncStatus) bool { return s.Linked && !s.Comparing && s.Outbox == 0 && !e.Says("filling") })
}

// MoveTo cuts the edge off from every other member, and waits until this one is its parent.
func (e *Edge) MoveTo(m *sim.Member) {
	e.world.T.Helper()
	e.Reach(m)
	e.Await("move to "+m.Name, func(s edge.SyncStatus) bool { return s.Linked && s.Parent == m.Name })
}

// Client returns a client of the edge, which may read and write.
func (e *Edge) Client() *client.Client { return e.ClientWith(client.Options{}) }

// ClientWith is Client with options. It makes a token unless they have one.
func (e *Edge) ClientWith(opts client.Options) *client.Client {
	if opts.Token == "" {
		opts.Token, _ = e.world.Token(token.Grant{Name: "crew", Rights: []token.Right{token.Read, token.Write}, Edge: e.Options.Name})
	}
	return e.world.newClient(opts, e.server)
}

// A plug is a run's hold on the line. Nothing leaves a machine that has lost power.
type plug struct {
	line *Line
	run  *run
}

func (p plug) RoundTrip(r *http.Request) (*http.Response, error) {
	if !p.run.alive() {
		return nil, syscall.ENETDOWN
	}
	response, err := p.line.RoundTrip(r)
	if err == nil {
		if end, upgraded := response.Body.(*duplexEnd); upgraded {
			response.Body = pluggedEnd{end, p.run}
		}
	}
	return response, err
}

type pluggedEnd struct {
	*duplexEnd
	run *run
}

func (e pluggedEnd) Write(p []byte) (int, error) {
	if !e.run.alive() {
		return 0, syscall.ENETDOWN
	}
	return e.duplexEnd.Write(p)
}

// A diarist adds a run's log to the cluster's diary.
type diarist struct {
	edge *Edge
	run  *run
}

func (d diarist) Write(line []byte) (int, error) {
	if _, said, _ := strings.Cut(string(line), "msg="); d.run.alive() {
		d.edge.world.Note("    %s: %s", d.edge, strings.TrimSpace(said))
	}
	return len(line), nil
}
