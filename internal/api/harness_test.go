package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
)

const patience = 30 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// A depot is member "a" of a cluster of two, as a real node behind the real
// server. Its peer is never up. Every answer is checked against openapi.json.
type depot struct {
	t         testing.TB
	dir       string
	authority *identity.Authority
	id        *identity.Identity
	node      *node.Node
	server    *server
	client    *http.Client
	address   string
	scheme    string
	token     string
	stop      func()

	// Set these before start.
	opts        Options
	wrap        func(Node) Node
	acceptStale bool
	nodeMemory  int64 // if not the API's
}

func found(t testing.TB) *depot {
	d := &depot{t: t, dir: t.TempDir(), scheme: "http", opts: Options{Memory: 32 << 20, Logger: quiet}, stop: func() {}}
	d.client = &http.Client{Transport: &http.Transport{}, Timeout: 2 * patience}
	d.must(identity.Found(d.dir, []roster.Member{{ID: 1, Name: "a", Address: "127.0.0.1:1"}, {ID: 2, Name: "b", Address: "127.0.0.1:2"}}))
	d.must(datadir.FoundLocal(vfs.Default, d.data()))
	var err error
	d.authority, err = identity.LoadAuthority(filepath.Join(d.dir, identity.AdminDir))
	d.must(err)
	d.id, err = identity.Load(filepath.Join(d.dir, "a", identity.MemberDir))
	d.must(err)
	d.token = d.sign(d.authority.NewGrant(token.Admin))
	t.Cleanup(func() { d.stop() })
	return d
}

func running(t testing.TB) *depot { return found(t).start() }

func (d *depot) data() string { return filepath.Join(d.dir, "a", "data") }

func (d *depot) start() *depot {
	var err error
	d.node, err = node.Start(node.Options{
		Dir: d.data(), Identity: d.id, PeerListen: "127.0.0.1:0", Logger: quiet, Version: "test", AcceptStaleData: d.acceptStale,
		GossipInterval: 50 * time.Millisecond, Retention: time.Hour, LogLimit: 64 << 20, Memory: cmp.Or(d.nodeMemory, 32<<20), MaxSiblings: 1024,
	})
	d.must(err)
	var served Node = d.node
	if d.wrap != nil {
		served = d.wrap(served)
	}
	d.server = New(served, d.id, d.opts).(*server)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	d.address = ln.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Serve(ctx, ln, d.server, d.opts) }()
	d.stop = func() {
		d.stop = func() {}
		d.client.CloseIdleConnections()
		cancel()
		d.must(<-stopped)
		d.must(d.node.Close())
	}
	return d
}

// loseDisk stops the depot and empties its data folder.
func (d *depot) loseDisk() {
	d.stop()
	d.must(os.RemoveAll(d.data()))
}

func (d *depot) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *depot) sign(g token.Grant) string {
	text, err := d.authority.Token(g)
	d.must(err)
	return text
}

// as returns the same depot, called with another token.
func (d *depot) as(text string) *depot {
	other := *d
	other.token = text
	return &other
}

func (d *depot) await(what string, done func() bool) {
	d.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// open sends a request. Headers are pairs of a name and a value.
func (d *depot) open(method, path string, body io.Reader, headers ...string) *http.Response {
	d.t.Helper()
	r, err := http.NewRequest(method, d.scheme+"://"+d.address+path, body)
	d.must(err)
	if d.token != "" {
		r.Header.Set("Authorization", "Bearer "+d.token)
	}
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Add(pair[0], pair[1])
	}
	resp, err := d.client.Do(r)
	d.must(err)
	return resp
}

func (d *depot) do(method, path, body string, headers ...string) *reply {
	d.t.Helper()
	return d.read(d.open(method, path, strings.NewReader(body), headers...))
}

func (d *depot) read(resp *http.Response) *reply {
	d.t.Helper()
	defer resp.Body.Close()
	r := &reply{t: d.t, resp: resp}
	var err error
	r.body, err = io.ReadAll(resp.Body)
	d.must(err)
	conform(d.t, resp, r.body)
	if bytes.HasPrefix(r.body, []byte("{")) {
		d.must(json.Unmarshal(r.body, r))
	}
	return r
}

func (d *depot) get(key string) *reply { d.t.Helper(); return d.do("GET", keyPath+key, "") }

func (d *depot) put(key, value string, headers ...string) *reply {
	d.t.Helper()
	return d.do("PUT", keyPath+key, value, headers...).is(200)
}

// A reply has the fields of every kind of answer.
type reply struct {
	t    testing.TB
	resp *http.Response
	body []byte

	Key, Context, Dot, Next, Digest, Last, State, Detail, ETag string

	Code         code
	Count        int
	Doc          json.RawMessage
	Items        []reply
	Results      []reply
	Docs, Values []reply
	Siblings     siblings
}

// siblings are those of a read. The answer to a put has their number under the same name.
type siblings []sibling

type sibling struct {
	Dot, Value, Member, Author string
	Binary                     []byte `json:"value_base64"`
	Time                       time.Time
}

func (s *siblings) UnmarshalJSON(text []byte) error {
	if n, err := strconv.Atoi(string(text)); err == nil {
		*s = make(siblings, n)
		return nil
	}
	return json.Unmarshal(text, (*[]sibling)(s))
}

func (r *reply) is(status int) *reply {
	r.t.Helper()
	if r.resp.StatusCode != status {
		r.t.Fatalf("%s %.80s: %d %.300s, want %d", r.resp.Request.Method, r.resp.Request.URL.RequestURI(), r.resp.StatusCode, r.body, status)
	}
	return r
}

func (r *reply) refused(status int, want code) *reply {
	r.t.Helper()
	if r.is(status).Code != want {
		r.t.Fatalf("%s %.80s: %s, want %s", r.resp.Request.Method, r.resp.Request.URL.RequestURI(), r.body, want)
	}
	if (status == 503) != (r.resp.Header.Get("Retry-After") != "") {
		r.t.Errorf("a %d has Retry-After %q", status, r.resp.Header.Get("Retry-After"))
	}
	return r
}

func (r *reply) session() string { return r.resp.Header.Get(sessionHeader) }

func (r *reply) values() (values []string) {
	for _, s := range r.Siblings {
		values = append(values, s.Value+string(s.Binary))
	}
	slices.Sort(values)
	return values
}

func (r *reply) holds(want ...string) *reply {
	r.t.Helper()
	if got := r.values(); !slices.Equal(got, want) {
		r.t.Fatalf("%s holds %.100q, want %.100q", r.Key, got, want)
	}
	if len(want) == 0 {
		return r.is(404)
	}
	return r.is(200)
}

func (r *reply) lists(want ...string) *reply {
	r.t.Helper()
	var got []string
	for _, it := range r.is(200).Items {
		got = append(got, it.Key)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("%s lists %q, want %q", r.resp.Request.URL.RequestURI(), got, want)
	}
	return r
}

type op map[string]any

func putOp(key, value string) op { return op{"op": "put", "key": key, "value": value} }

func batchOf(ops ...op) string {
	text, _ := json.Marshal(map[string]any{"ops": ops})
	return string(text)
}
