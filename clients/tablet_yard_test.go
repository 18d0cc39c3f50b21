//go:build linux

package clients_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/console/browsertest"
	"depotledger.example/depot/internal/edge/wire"
)

// A yard is one tablet, with a browser and a profile of its own, and its radio links to York and Leeds.
type yard struct {
	*user
	name    string // of the edge. It holds the keys that begin with this and a slash
	grant   grant
	atYork  *client.Client
	toYork  *radio
	toLeeds *radio

	profile string
	browser context.Context
	process *exec.Cmd
}

type grant struct{ ID, Token string }

// newTabletStage returns a stage whose site serves the packed client.
func newTabletStage(t *testing.T) *stage { return serveTablet(t, newStage(t)) }

// serveTablet adds the page that runs a tablet to a stage's site.
func serveTablet(t *testing.T, s *stage) *stage {
	project := installPackage(t)
	run(t, ".", "cp", "-r", "testdata/tablet", project)
	s.pages.Handle("/", http.FileServer(http.Dir(project)))
	s.pages.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `<!doctype html><script type="importmap">{"imports": {"depot-ledger": "/node_modules/depot-ledger/dist/index.js"}}</script>
			<script type="module" src="/tablet/page.mjs"></script>`)
	})
	return s
}

func newYard(t *testing.T, s *stage, name string) *yard {
	y := &yard{user: &user{t: t, stage: s}, name: name, profile: t.TempDir()}
	y.toYork, y.toLeeds = newRadio(t, s.york.URL), newRadio(t, s.Members()[1].URL)
	y.grant = y.addEdge(name + "/")
	var err error
	y.atYork, err = s.Client(s.york)
	must(t, err)
	y.startBrowser()
	return y
}

func (y *yard) addEdge(prefixes ...string) (g grant) {
	args := []string{"edge", "add", y.name, "--json", "--cluster", y.AdminDir() + "/.."}
	for _, prefix := range prefixes {
		args = append(args, "--prefix", prefix)
	}
	out, err := y.Depot(y.t.Context(), args...)
	must(y.t, err)
	must(y.t, json.Unmarshal(out, &g))
	return g
}

func (y *yard) startBrowser() {
	y.browser = browsertest.NewTab(y.t, chromedp.UserDataDir(y.profile), chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		cmd.SysProcAttr, y.process = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}, cmd
	}))
	must(y.t, chromedp.Do(y.browser, chromedp.Navigate(y.site.URL)))
	y.t.Cleanup(y.killBrowser)
}

// killBrowser ends all its processes at once, as a flat battery would, but for what the kernel has yet to write.
func (y *yard) killBrowser() {
	if y.process != nil {
		group := y.process.Process.Pid
		must(y.t, syscall.Kill(-group, syscall.SIGKILL))
		y.await("the browser to end", func() bool { return syscall.Kill(group, 0) != nil })
		y.process = nil
	}
}

func (y *yard) setOnline(online bool) {
	if !online {
		y.toLeeds.down.Store(true) // or the tablet may move there when York goes
	}
	y.toYork.setUp(online)
	y.toLeeds.setUp(online)
}

func (y *yard) evict() {
	_, err := chromedp.Call(y.browser, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: y.site.URL, StorageTypes: "indexeddb"})
	must(y.t, err)
}

func (y *yard) setQuota(bytes float64) {
	_, err := chromedp.Call(y.browser, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: y.site.URL, QuotaSize: &bytes})
	must(y.t, err)
}

// patch changes a document of the tablet's at a member, with the context of a read there.
func (y *yard) patch(at *client.Client, key, patch string) {
	y.t.Helper()
	doc, err := at.GetDoc(y.t.Context(), y.name+"/"+key)
	must(y.t, err)
	_, err = at.Patch(y.t.Context(), doc.Key, raw(patch), doc.Context)
	must(y.t, err)
}

// wantEverywhere waits for the tablet's writes to spread, and checks a document at both members and in the tab.
func (y *yard) wantEverywhere(tab *tab, key, want string) {
	y.t.Helper()
	tab.run(`await tablet.flush()`)
	y.converge()
	for _, member := range []*client.Client{y.atYork, y.leeds} {
		doc, err := member.GetDoc(y.t.Context(), y.name+"/"+key)
		must(y.t, err)
		y.want(key+" at a member", []any{doc.Doc, len(doc.Conflicts)}, []any{raw(want), 0})
	}
	tab.run(fmt.Sprintf(`await eventually(() => doc(%q), %s)`, key, want))
}

// fill gives the tablet's prefix so many documents, with the keys part/000000 and on.
func (y *yard) fill(documents int, patch func(i int) string) {
	var ops []client.Op
	for i := range documents {
		ops = append(ops, client.Op{Doc: true, Key: fmt.Sprintf("%s/part/%06d", y.name, i), Value: []byte(patch(i))})
		if len(ops) == 1000 || i == documents-1 {
			_, err := y.atYork.Batch(y.t.Context(), ops)
			must(y.t, err)
			ops = nil
		}
	}
}

// A tab has the globals of testdata/tablet/page.mjs.
type tab struct {
	t     *testing.T
	ctx   context.Context
	close context.CancelFunc
}

// openTab returns a new tab, in which the tablet is open.
func (y *yard) openTab() *tab {
	y.t.Helper()
	ctx, closeTab := chromedp.NewContext(y.browser)
	must(y.t, chromedp.Do(ctx, chromedp.Navigate(y.site.URL)))
	opened := &tab{y.t, ctx, closeTab}
	opened.run(fmt.Sprintf(`await start(%q, %q, [%q, %q])`, y.name+"/", y.grant.Token, y.toYork.URL, y.toLeeds.URL))
	return opened
}

// run runs the body of an async function, and returns the JSON of its result. It fails the test if that throws.
func (tab *tab) run(body string) json.RawMessage {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	script := `(async () => {` + body + "\n" + `})().then((result) => JSON.stringify(result ?? null))`
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	if err != nil {
		ctx, cancel := context.WithTimeout(tab.ctx, 10*impatience)
		defer cancel()
		status, _ := chromedp.Run(ctx, chromedp.Evaluate[string](`tablet.status().then(JSON.stringify)`, chromedp.EvalAwaitPromise))
		tab.t.Fatalf("%v\nthe tablet's status is %s", err, status)
	}
	return json.RawMessage(text)
}

// A radio passes a tablet's calls on to a member, while it is up.
type radio struct {
	*httptest.Server
	down atomic.Bool
	// losesAnswers has every push made and its answer lost, and lets no pull through.
	losesAnswers atomic.Bool
	// pullBytesMax, unless it is zero, is where every pull's answer is cut.
	pullBytesMax atomic.Int64
	// faults has a fault for some paths, which answers their POSTs.
	faults sync.Map

	pulledBytes, pulls, pushes atomic.Int64
	sentBytes                  atomic.Int64 // of all requests' bodies
}

func newRadio(t *testing.T, member string) *radio {
	target, err := url.Parse(member)
	must(t, err)
	reverse := httputil.NewSingleHostReverseProxy(target)
	reverse.ErrorLog = log.New(io.Discard, "", 0)
	r := &radio{}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.sentBytes.Add(max(req.ContentLength, 0))
		switch post := req.Method == http.MethodPost; {
		case r.down.Load() || r.losesAnswers.Load() && req.URL.Path == wire.PullPath:
			panic(http.ErrAbortHandler)
		case post && req.URL.Path == wire.PullPath:
			r.pulls.Add(1)
			w = &meteredAnswer{ResponseWriter: w, radio: r}
		case post && req.URL.Path == wire.PushPath:
			defer r.pushes.Add(1)
			if r.losesAnswers.Load() {
				hangUp(reverse, w, req)
			}
		}
		if f, found := r.faults.Load(req.URL.Path); found && req.Method == http.MethodPost {
			f.(fault)(reverse, w, req)
			return
		}
		reverse.ServeHTTP(w, req)
	}))
	t.Cleanup(func() {
		r.setUp(false)
		r.Close()
	})
	return r
}

func (r *radio) setUp(up bool) {
	if r.down.Store(!up); !up {
		r.CloseClientConnections()
	}
}

func (r *radio) loseAnswers(loses bool) {
	r.losesAnswers.Store(loses)
	r.CloseClientConnections()
}

type meteredAnswer struct {
	http.ResponseWriter
	radio *radio
	bytes int64
}

func (m *meteredAnswer) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m *meteredAnswer) Write(b []byte) (int, error) {
	if limit := m.radio.pullBytesMax.Load(); limit > 0 && m.bytes+int64(len(b)) > limit {
		// The proxy hangs up after a short write. The link goes silent first, since a browser drops what it has yet to read.
		b = b[:max(limit-m.bytes, 0)]
		defer time.Sleep(impatience)
		defer http.NewResponseController(m.ResponseWriter).Flush()
	}
	m.bytes += int64(len(b))
	m.radio.pulledBytes.Add(int64(len(b)))
	return m.ResponseWriter.Write(b)
}
