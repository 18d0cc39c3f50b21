// Package api is a member's HTTP interface. It checks tokens, keys and sizes,
// signs contexts and sessions, and leaves every decision about data to the node.
//
// It promises that a write answered 4xx or 503 was not made, and that what
// clients can make it hold is bounded. docs/api.md is the reference, and
// openapi.json beside this file is the same for programs.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/api/metrics"
	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/auth/role"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/system/required"
	"depotledger.example/depot/internal/view/index"
)

// A Node is what the API needs of a [node.Node].
type Node interface {
	Keys
	Watch(ctx context.Context, after replica.Session, prefix string, from replica.Session) (*replica.Watcher, replica.Session, error)
	Changes(ctx context.Context, after replica.Session, q replica.FeedQuery) (replica.FeedPage, replica.Session, error)
	Query(ctx context.Context, after replica.Session, q index.Query) (index.Answer, replica.Session, error)
	Indexes(ctx context.Context, after replica.Session) ([]index.Status, error)
	DeclareIndex(ctx context.Context, after replica.Session, d index.Declaration) error
	DropIndex(ctx context.Context, after replica.Session, name string) error
	Declare(ctx context.Context, after replica.Session, change declared.Change) (replica.Session, error)
	Archives(after replica.Session) (*archive.Service, error)
	DeclareArchives(ctx context.Context, after replica.Session, members []string, prefixes keyset.Set,
		keep time.Duration, author string) (replica.Session, error)
	Erasures(after replica.Session) (*erase.Service, error)
	Expiries(after replica.Session) (*overdue.Service, error)
	AwaitCopies(ctx context.Context, edit causal.Dot, wanted int) int

	Replica() *replica.Replica
	Delivered() causal.Cover
	InTouchAt() time.Time
	Parent() *parent.Parent
	Withdrawn() bool
	Status() node.Status
	Leaving(name string) bool
	Owes(name string) bool
	MemberName(causal.MemberID) string
	RosterLost() bool
	MayLackRevocations() bool
	Revocations() []string

	AddMember(context.Context, roster.Member) error
	SetAddress(ctx context.Context, name, address string) error
	RemoveMember(ctx context.Context, name string, force bool) (removed bool, err error)
	Excuse(names []string) error
	Upgrade(without []string) error
	Revoke(ctx context.Context, tokenID string) error
	Backup(context.Context, io.Writer) error
	Salvage(context.Context, node.SalvageRequest, salvage.Observer) (salvage.Report, error)
	Scrub()
	Damaged() []store.Range
}

// Options configure New and Serve. Give both the same.
type Options struct {
	Memory      int64             // the node's whole budget, of which the API uses a share; 0 for 1 GiB
	Scheduler   *budget.Scheduler // the node's; nil for calls to take no turns
	Logger      *slog.Logger      // nil for the default
	Console     http.Handler      // serves / and /console/; nil for none
	TLS         *tls.Config       // nil for plain HTTP, which a client on loopback may always use
	CORSOrigins []string          // the web sites whose pages may call the API, such as https://tablet.example
}

func (o Options) logger() *slog.Logger { return cmp.Or(o.Logger, slog.Default()) }

// A server is the API of one backend, and what all its calls share.
type server struct {
	cluster string
	backend Backend
	node    Node // nil unless the backend is a member; see route.servedAnywhere
	signer  *signed.Signer
	tokens  *token.Verifier
	roles   *declared.View[*role.Table]
	noRoles *role.Table
	console http.Handler
	log     *slog.Logger
	metrics *metrics.Metrics
	routes  map[string][]route // by path

	issuers  *declared.View[*issuer.Verifier]
	blocks   *declared.View[issuer.Blocks]
	schemas  *declared.View[*schema.Rules]
	askers   *semaphore.Weighted // of the archives
	required *declared.View[*required.Fields]

	deadlines  deadlines
	rechecks   rechecks
	diskErrors rate.Sometimes

	scheduler *budget.Scheduler
	bytes     *admission.Budget // of large requests and answers
	reads     *admission.Gate
	pages     *admission.Gate // which take turns, and so must not hold the places of reads
	queries   *admission.Gate // which may take seconds, and so must not hold those of pages
	writes    *admission.Gate
	watchers  *admission.Budget
	reports   *admission.Turnstile // watches that read or send their changes
	polls     *admission.Budget    // calls that wait for the feed
	pulls     *admission.Budget
	pushes    *admission.Budget
	relays    *admission.Budget // edges' calls for files
	backups   *admission.Budget
	awaiting  *admission.Budget // writes that wait for copies

	batchBodyMax int
	clusterTag   string
}

// A Handler is the API of a member or an edge.
type Handler = admission.Handler

// New returns the API of a node.
func New(n Node, id *identity.Identity, opts Options) Handler {
	s := newServer(member{n}, id, opts, metrics.Sources{Status: n.Status, Members: n.Members, Edges: func() []parent.Edge { return n.Parent().OwnEdges() }})
	s.node = n
	return allowOrigins(s, opts.CORSOrigins)
}

func newServer(backend Backend, id Credentials, opts Options, sources metrics.Sources) *server {
	l := limitsFor(opts.Memory)
	s := &server{
		backend:   backend,
		cluster:   id.Cluster(),
		signer:    id.Signer(),
		tokens:    id.Tokens(),
		roles:     declared.NewView(declared.Roles, role.NewTable),
		noRoles:   role.NewTable(nil),
		console:   opts.Console,
		log:       opts.logger(),
		scheduler: opts.Scheduler,
		bytes:     admission.NewBudget(l.bytes),
		reads:     admission.NewGate(l.reads, l.queue),
		pages:     admission.NewGate(l.reads, l.queue),
		queries:   admission.NewGate(max(l.reads/2, pageWeight), l.queue),
		writes:    admission.NewGate(l.writes, l.queue),
		watchers:  admission.NewBudget(l.watchers),
		reports:   admission.NewTurnstile(l.reads / 2),
		polls:     admission.NewBudget(l.streams),
		pulls:     admission.NewBudget(l.streams),
		pushes:    admission.NewBudget(l.streams),
		relays:    admission.NewBudget(l.writes),
		backups:   admission.NewBudget(1),
		awaiting:  admission.NewBudget(int64(l.writes)),

		batchBodyMax: l.batchBody,
		clusterTag:   clusterTag(id.Cluster()),

		issuers: declared.NewView(declared.Issuers, issuer.NewVerifier),
		blocks:  declared.NewView(declared.Blocks, issuer.ReadBlocks),
		schemas: declared.NewView(declared.Schemas, new(schemaCompiler).rules), required: required.NewView(),
		askers: semaphore.NewWeighted(askersMax),
	}
	sources.CertificateExpiry, sources.Bytes, sources.Watchers, sources.ErrorCodes = id.Expiry, s.bytes, s.watchers, problemCodes()
	s.metrics = metrics.New(sources)
	s.routes = routeTable(s.metrics)
	s.diskErrors.Interval = diskErrorsEvery
	return s
}

// Serve serves h on ln until ctx ends, then lets answers in progress finish.
// It bounds the connections, and closes those of slow or stuck clients.
func Serve(ctx context.Context, ln net.Listener, h Handler, opts Options) error {
	l := limitsFor(opts.Memory)
	problem, _ := problemOf(overloaded.with("too many requests with large headers are in progress"))
	noTurn, _ := json.Marshal(problem)
	return admission.Server{
		Handler:         h,
		Scheduler:       opts.Scheduler,
		TLS:             opts.TLS,
		PlainOnLoopback: true,
		Connections:     l.connections,
		Lobby:           l.lobby,
		LargeHeaders:    l.largeHeaders,
		NoTurn:          noTurn,
		Shed:            shedProblem,
		Logger:          opts.logger(),
	}.Serve(ctx, ln)
}
