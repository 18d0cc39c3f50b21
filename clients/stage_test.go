//go:build linux

package clients_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	// patience only ends a test that has failed.
	patience = 90 * time.Second
	// impatience is shorter than any Retry-After.
	impatience = 500 * time.Millisecond
)

// A stage is York and Leeds, a proxy through which the client calls York, and a web site of another origin.
type stage struct {
	*cluster.Cluster
	york  *cluster.Member
	leeds *client.Client
	proxy *proxy
	site  *httptest.Server
	pages *http.ServeMux
}

var buildOnce = sync.OnceValues(func() (string, error) { return cluster.Build(context.Background(), sharedDir) })

func newStage(t *testing.T) *stage {
	binary, err := buildOnce()
	must(t, err)
	return newStageOf(t, binary)
}

// newStageOf is newStage with the members of some program.
func newStageOf(t *testing.T, binary string) *stage {
	s := &stage{pages: http.NewServeMux()}
	s.site = httptest.NewServer(s.pages)
	t.Cleanup(s.site.Close)
	var err error
	s.Cluster, err = cluster.Found(t.Context(), cluster.Config{
		Binary: binary, Dir: t.TempDir(), Members: 2, Names: []string{"york", "leeds"}, Links: &shaper.Links{},
		Flags: []string{"--gossip-interval", "100ms", "--memory", "64MiB", "--keep-changes", "1h", "--cors-origin", s.site.URL},
	})
	must(t, err)
	t.Cleanup(s.Close)
	must(t, s.Start(t.Context()))
	s.york = s.Members()[0]
	s.leeds, err = s.Client(s.Members()[1])
	must(t, err)
	s.proxy = newProxy(t, s.york.URL)
	return s
}

// A proxy passes calls on to a member, and makes chosen writes and all watches fail.
type proxy struct {
	*httptest.Server
	member http.Handler
	// rewrite, unless it is nil, changes the path of every call.
	rewrite func(path string) string

	mu      sync.Mutex
	faults  []fault  // for the next writes
	reads   fault    // for every read, unless it is nil
	body    []byte   // of the last write
	firsts  []string // what each write gave as its Idempotency-First-Attempt
	streams context.Context
	cut     context.CancelFunc
}

// A fault answers a write in place of the member.
type fault func(member http.Handler, w http.ResponseWriter, r *http.Request)

func newProxy(t *testing.T, member string) *proxy {
	target, err := url.Parse(member)
	must(t, err)
	reverse := httputil.NewSingleHostReverseProxy(target)
	reverse.ErrorLog = log.New(io.Discard, "", 0)
	p := &proxy{member: reverse}
	p.mendStreams()
	p.Server = httptest.NewServer(p)
	t.Cleanup(func() {
		p.breakStreams()
		p.Close()
	})
	return p
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := fault(http.Handler.ServeHTTP)
	p.mu.Lock()
	if p.rewrite != nil {
		r.URL.Path, r.URL.RawPath = p.rewrite(r.URL.Path), ""
	}
	if r.URL.Path == "/v1/watch" && r.Method == http.MethodGet {
		ctx, cancel := context.WithCancel(p.streams)
		defer context.AfterFunc(r.Context(), cancel)()
		r = r.WithContext(ctx)
	} else if r.Method == http.MethodGet && p.reads != nil {
		answer = p.reads
	} else if r.Method != http.MethodGet && r.Method != http.MethodOptions {
		said := r.Header.Get("Idempotency-First-Attempt")
		if said != "" && said == r.Header.Get("Depot-Session") {
			said = "its session"
		}
		p.firsts = append(p.firsts, said)
		p.body, _ = io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(p.body))
		if len(p.faults) > 0 {
			answer, p.faults = p.faults[0], p.faults[1:]
		}
	}
	p.mu.Unlock()
	answer(p.member, w, r)
}

func (p *proxy) locked(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *proxy) next(faults ...fault) { p.locked(func() { p.faults = faults }) }
func (p *proxy) onReads(f fault)      { p.locked(func() { p.reads = f }) }
func (p *proxy) breakStreams()        { p.locked(func() { p.cut() }) }
func (p *proxy) mendStreams() {
	p.locked(func() { p.streams, p.cut = context.WithCancel(context.Background()) })
}

// unused returns how many of the faults no write has met, and forgets them.
func (p *proxy) unused() (faults int) {
	p.locked(func() { faults, p.faults = len(p.faults), nil })
	return faults
}

func (p *proxy) lastBody() (body string) {
	p.locked(func() { body = string(p.body) })
	return body
}

func (p *proxy) lastFirsts(n int) (firsts []string) {
	p.locked(func() { firsts = append(firsts, p.firsts[len(p.firsts)-n:]...) })
	return firsts
}

// hangUp closes the connection, after the member has made the write.
func hangUp(member http.Handler, _ http.ResponseWriter, r *http.Request) {
	member.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// loseAnswer is a gateway's timeout, after the member has made the write.
func loseAnswer(member http.Handler, w http.ResponseWriter, r *http.Request) {
	member.ServeHTTP(httptest.NewRecorder(), r)
	http.Error(w, "the gateway gave up", http.StatusGatewayTimeout)
}

func cutAnswerShort(member http.Handler, w http.ResponseWriter, r *http.Request) {
	whole := httptest.NewRecorder()
	member.ServeHTTP(whole, r)
	maps.Copy(w.Header(), whole.Header())
	io.WriteString(w, `{"dot":`)
	http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

func overload(_ http.Handler, w http.ResponseWriter, _ *http.Request) { unavailable(w, "overloaded") }
func fillDisk(_ http.Handler, w http.ResponseWriter, _ *http.Request) { unavailable(w, "disk_full") }

func unavailable(w http.ResponseWriter, code string) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	w.Header().Set("Retry-After", "1")
	problem(http.StatusServiceUnavailable, code)(nil, w, nil)
}

// answerWith stands in for a member in a state that is slow to reach.
func answerWith(status int, body string) fault {
	return func(_ http.Handler, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if status >= 400 {
			w.Header().Set("Content-Type", "application/problem+json")
		} else {
			w.Header().Set("Access-Control-Expose-Headers", "Depot-Session")
			w.Header().Set("Depot-Session", r.Header.Get("Depot-Session"))
		}
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func problem(status int, code string) fault {
	return answerWith(status, fmt.Sprintf(`{"status":%d,"code":%q}`, status, code))
}

func revoke(member http.Handler, w http.ResponseWriter, r *http.Request) {
	r.Header.Del("Authorization")
	member.ServeHTTP(w, r)
}

// repeatRevoked sends a write a second time, as a proxy does that has lost the first answer.
func repeatRevoked(member http.Handler, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	member.ServeHTTP(httptest.NewRecorder(), r)
	r.Body = io.NopCloser(bytes.NewReader(body))
	revoke(member, w, r)
}

// A request is one call of a client. Key is also the prefix of a scan, and After a session.
type request struct {
	Call       string          `json:"call"`
	Key        string          `json:"key,omitempty"`
	Value      []byte          `json:"value,omitempty"`
	Patch      json.RawMessage `json:"patch,omitempty"` // for an update, the fields that it assigns
	Context    client.Context  `json:"context,omitempty"`
	After      string          `json:"after,omitempty"`
	Until      string          `json:"until,omitempty"`
	Reverse    bool            `json:"reverse,omitempty"`
	Keys       []string        `json:"keys,omitempty"` // of a read, as documents and as values
	Docs       bool            `json:"docs,omitempty"`
	Conflicts  bool            `json:"conflicts,omitempty"`
	NoContexts bool            `json:"no_contexts,omitempty"`
	Ops        []request       `json:"ops,omitempty"`
	Options    options         `json:"options,omitzero"`
	Where      json.RawMessage `json:"where,omitempty"`
	Fields     []string        `json:"fields,omitempty"` // the first is also what to group by
	Index      string          `json:"index,omitempty"`
	Kind       string          `json:"kind,omitempty"` // of a declaration
	Scan       bool            `json:"scan,omitempty"`
	Times      int             `json:"times,omitempty"`
	Part       filePart        `json:"part,omitzero"`
	// Append is for an update: the element that it adds to each of these arrays.
	Append map[string]json.RawMessage `json:"append,omitempty"`
	// PauseSeconds stops the program for so long, when a patch first waits to try again.
	PauseSeconds float64 `json:"pause_seconds,omitempty"`

	URL            string   `json:"url,omitempty"`
	Token          string   `json:"token,omitempty"`
	Tokens         []string `json:"tokens,omitempty"`
	RetrySeconds   float64  `json:"retry_seconds,omitempty"`
	TimeoutSeconds float64  `json:"timeout_seconds,omitempty"`
}

type options struct {
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	IfMatch        string `json:"if_match,omitempty"`
	IfAbsent       bool   `json:"if_absent,omitempty"`
	Copies         int    `json:"copies,omitempty"`
}

// An answer has the fields of every kind of result.
type answer struct {
	Error, Key, ETag, Kind, Next, Session, Path string

	Context                  client.Context
	Values                   [][]byte
	Authors, Keys            []string
	Records                  []answer
	Doc, Groups              json.RawMessage
	Conflicts                map[string][]string
	Siblings, Copies, Count  int
	Behind, Partial, Rounded bool
}

type driver func(request) answer

// A user makes calls through one client.
type user struct {
	t *testing.T
	*stage
	driver driver
}

func (u *user) connect(token string, retryFor time.Duration) {
	u.do(request{Call: "connect", URL: u.proxy.URL, Token: token, RetrySeconds: retryFor.Seconds()})
}

func (u *user) do(q request) answer {
	u.t.Helper()
	return u.refused("", q)
}

func (u *user) refused(code string, q request) answer {
	u.t.Helper()
	a := u.driver(q)
	if a.Error != code {
		u.t.Fatalf("%s %.40q: got the error %q, want %q", q.Call, q.Key, a.Error, code)
	}
	return a
}

// want compares two values as JSON.
func (u *user) want(what string, got, want any) {
	u.t.Helper()
	var plain [2]any
	for i, v := range []any{got, want} {
		text, err := json.Marshal(v)
		must(u.t, err)
		must(u.t, json.Unmarshal(text, &plain[i]))
	}
	if !reflect.DeepEqual(plain[0], plain[1]) {
		u.t.Errorf("%s: got %v, want %v", what, plain[0], plain[1])
	}
}

func (u *user) wantValues(a answer, want ...string) {
	u.t.Helper()
	if !slices.EqualFunc(a.Values, want, func(got []byte, want string) bool { return string(got) == want }) {
		u.t.Errorf("%s holds %q, want %q", a.Key, a.Values, want)
	}
}

func (u *user) writeOnlyToken() string {
	token, err := u.Depot(u.t.Context(), "token", "create", "--cluster", u.AdminDir()+"/..", "--rights", "write")
	must(u.t, err)
	return strings.TrimSpace(string(token))
}

func (u *user) converge() { must(u.t, u.Converge(u.t.Context(), u.Members())) }

func (u *user) await(what string, done func() bool) {
	u.t.Helper()
	for giveUp := time.Now().Add(patience); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(giveUp) {
			u.t.Fatal("gave up waiting for " + what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
