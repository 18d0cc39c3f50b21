package migrate_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/lab/fixture"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// dataDir is where each member's data folder is, on a disk of its own.
const dataDir = "/data"

// A member is this release, running in the test, with a copy of an old program's folder on a disk in memory.
type member struct {
	t     *testing.T
	name  string
	id    *identity.Identity
	token string
	disk  *disktest.Disk
	net   *network
	old   fixture.Member

	node *node.Node
	api  http.Handler
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unpack(t *testing.T, name string) (*fixture.Fixture, []*member) {
	f, err := fixture.Unpack(filepath.Join("testdata", name+fixture.Suffix), t.TempDir())
	must(t, err)
	return f, membersOf(t, f)
}

func membersOf(t *testing.T, f *fixture.Fixture) (members []*member) {
	lines := &network{ports: map[string]string{}}
	token := strings.TrimSpace(string(read(t, filepath.Join(f.Dir, "admin", "token"))))
	for _, old := range f.Members {
		id, err := identity.Load(filepath.Join(f.MemberDir(old.Name), identity.MemberDir))
		must(t, err)
		m := &member{t: t, name: old.Name, id: id, token: token, disk: disktest.New(), net: lines, old: old}
		m.load(filepath.Join(f.MemberDir(old.Name), "data"))
		t.Cleanup(m.stop)
		members = append(members, m)
	}
	return members
}

// copyIn copies a folder to the member's disk.
func (m *member) copyIn(from, to string) {
	must(m.t, fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, disk.MakeDir(m.disk, filepath.Join(to, path)))
		}
		return disk.WriteFile(m.disk, filepath.Join(to, path), read(m.t, filepath.Join(from, path)))
	}))
}

// load copies a data folder to the member's disk, and makes it pass for the original.
func (m *member) load(from string) {
	m.copyIn(from, dataDir)
	m.changeState(func(state map[string]json.RawMessage) {
		var marker nodestate.Marker
		if json.Unmarshal(state["marker"], &marker) == nil {
			marker.Identity = "unknown" // as every file of a disk in memory is
			state["marker"], _ = json.Marshal(marker)
		}
	})
}

func (m *member) changeState(change func(map[string]json.RawMessage)) {
	var state map[string]json.RawMessage
	if path := filepath.Join(dataDir, nodestate.FileName); disk.Load(m.disk, path, &state) == nil {
		change(state)
		must(m.t, disk.Save(m.disk, path, state))
	}
}

func (m *member) tryStart(acceptStale bool) (err error) {
	m.node, err = node.Start(node.Options{
		Dir: dataDir, Identity: m.id, FS: m.disk, Network: port{m.net, m.id.Self().Address}, WallClock: time.Now,
		GossipInterval: 20 * time.Millisecond, Retention: time.Hour, LogLimit: 1 << 20, Memory: 32 << 20, MaxSiblings: 1024,
		AcceptStaleData: acceptStale, Logger: slog.New(slog.NewTextHandler(m.t.Output(), nil)).With("member", m.name),
	})
	if err == nil {
		m.api = api.New(m.node, m.id, api.Options{Memory: 64 << 20, Logger: slog.New(slog.DiscardHandler)})
	}
	return err
}

func (m *member) start() {
	m.t.Helper()
	must(m.t, m.tryStart(false))
}

func (m *member) stop() {
	if m.node != nil {
		must(m.t, m.node.Close())
		m.node = nil
	}
}

// call takes headers as pairs of a name and a value.
func (m *member) call(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+m.token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	m.api.ServeHTTP(answer, request)
	return answer
}

func valuePath(key string) string    { return "/v1/kv/" + url.PathEscape(key) }
func documentPath(key string) string { return "/v1/docs/" + url.PathEscape(key) }

// withoutContext returns all else that an answer says, but for the tag, which the old programs gave only in a header,
// and for the sources' mark of a $max or $min, which they did not give.
func withoutContext(t *testing.T, answer []byte) map[string]any {
	body := decode[map[string]any](t, answer)
	delete(body, "context")
	delete(body, "etag")
	sources, _ := body["sources"].([]any)
	for _, source := range sources {
		delete(source.(map[string]any), "extreme")
	}
	return body
}

// shows checks that the member gives an old program's answers for every key, and has no other key.
func (m *member) shows(want fixture.Answers) {
	m.t.Helper()
	for collection, answers := range map[string]map[string]json.RawMessage{"/v1/kv": want.Values, "/v1/docs": want.Documents} {
		for _, key := range slices.Sorted(maps.Keys(answers)) {
			path := valuePath(key)
			if collection == "/v1/docs" {
				path = documentPath(key) + "?sources=true"
			}
			got, want := withoutContext(m.t, m.call("GET", path, "").Body.Bytes()), withoutContext(m.t, answers[key])
			if !reflect.DeepEqual(got, want) {
				m.t.Errorf("%s answers %s with\n%.900v\nand the old program with\n%.900v", m.name, path, text(got), text(want))
			}
		}
		page := decode[struct{ Items []struct{ Key string } }](m.t, m.call("GET", collection+"?limit=1000", "").Body.Bytes())
		for _, item := range page.Items {
			if answers[item.Key] == nil {
				m.t.Errorf("%s has %q in %s, and the old program had not", m.name, item.Key, collection)
			}
		}
	}
}

func text(v any) string {
	encoded, _ := json.Marshal(v)
	return string(encoded)
}

// await fails only if something is stuck: the limit is far above what the slowest machine takes.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// converge waits until some running members are ready, and have the same edits.
func converge(t *testing.T, members ...*member) {
	t.Helper()
	await(t, "the members have the same edits", func() bool {
		digest := members[0].node.Status().ClockDigest
		return !slices.ContainsFunc(members, func(m *member) bool { return !m.node.Ready() || m.node.Status().ClockDigest != digest })
	})
}

// contents returns every file below a folder, by its path.
func contents(t *testing.T, files vfs.FS, dir string) map[string]string {
	all := map[string]string{}
	names, err := files.List(dir)
	must(t, err)
	for _, name := range names {
		path := filepath.Join(dir, name)
		if info, err := files.Stat(path); err == nil && info.IsDir() {
			for below, content := range contents(t, files, path) {
				all[name+"/"+below] = content
			}
		} else {
			content, err := disk.ReadFile(files, path)
			must(t, err)
			all[name] = string(content)
		}
	}
	return all
}

// A network gives each declared address a port that the kernel picks, so that tests of one fixture can run at once.
type network struct {
	mu    sync.Mutex
	ports map[string]string
}

type port struct {
	*network
	address string
}

func (p port) Listen() (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ports[p.address] = listener.Addr().String()
	return portListener{listener, p}, nil
}

// A portListener gives up its port before it is closed, since another test may be given that next.
type portListener struct {
	net.Listener
	port
}

func (l portListener) Close() error {
	l.mu.Lock()
	delete(l.ports, l.address)
	l.mu.Unlock()
	return l.Listener.Close()
}

func (p port) Dial(ctx context.Context, address string) (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ports[address] == "" {
		return nil, errors.New("nobody listens there")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", p.ports[address])
}
