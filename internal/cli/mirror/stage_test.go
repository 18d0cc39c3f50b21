//go:build linux

package mirror

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/api"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/mirror/postgrestest"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/tiertest"
)

// These tests need PostgreSQL, so go test -short runs none.
func TestMain(m *testing.M) { tiertest.ShortRunsOnly(m) }

const patience = 3 * time.Minute

var quiet = slog.New(slog.DiscardHandler)

// A stage is a real cluster of one, and the options of a mirror that reaches it through a front which a story can work.
type stage struct {
	t          *testing.T
	postgres   *postgrestest.Server
	opts       Options
	member     *client.Client // for the story's own calls
	dir, token string
	node       *node.Node

	mu      sync.Mutex // guards what follows, and is held while front runs
	handler http.Handler
	front   func(http.ResponseWriter, *http.Request) (answered bool)
}

func newStage(t *testing.T, postgres *postgrestest.Server, table string) *stage {
	s := &stage{t: t, postgres: postgres, dir: t.TempDir()}
	s.must(identity.Found(s.dir, []roster.Member{{ID: 1, Name: "york", Address: "127.0.0.1:7401"}}))
	s.must(datadir.FoundLocal(vfs.Default, s.data()))
	token, err := os.ReadFile(filepath.Join(s.dir, identity.AdminDir, identity.TokenFile))
	s.must(err)
	s.token = strings.TrimSpace(string(token))
	s.startNode(false)
	t.Cleanup(func() { s.must(s.node.Close()) })
	s.member = s.serve(func(w http.ResponseWriter, r *http.Request) { s.api().ServeHTTP(w, r) })
	fronted := s.serve(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		answered := s.front != nil && s.front(w, r)
		if s.mu.Unlock(); !answered {
			s.api().ServeHTTP(w, r)
		}
	})
	database, err := ParseDatabase(postgres.URL)
	s.must(err)
	s.opts = Options{Database: database, Table: table, Members: []*client.Client{fronted}, Logger: quiet}
	return s
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) data() string { return filepath.Join(s.dir, "york", "data") }

func (s *stage) startNode(stale bool) {
	const memory = 256 << 20
	id, err := identity.Load(filepath.Join(s.dir, "york", identity.MemberDir))
	s.must(err)
	s.node, err = node.Start(node.Options{
		Dir: s.data(), Identity: id, PeerListen: "127.0.0.1:0", Logger: quiet, AcceptStaleData: stale,
		GossipInterval: time.Second, Retention: time.Hour, KeepChanges: time.Hour, LogLimit: 1 << 30, Memory: memory, MaxSiblings: 16,
	})
	s.must(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handler = api.New(s.node, id, api.Options{Memory: memory, Logger: quiet})
}

// copyDisk returns a function that puts the member's present disk back.
func (s *stage) copyDisk() (rollBack func()) {
	copied := filepath.Join(s.dir, "copy")
	s.must(s.node.Close())
	s.must(os.CopyFS(copied, os.DirFS(s.data())))
	s.startNode(false)
	return func() {
		s.must(s.node.Close())
		s.must(os.RemoveAll(s.data()))
		s.must(os.Rename(copied, s.data()))
		s.startNode(true)
	}
}

func (s *stage) api() http.Handler {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handler
}

func (s *stage) serve(handle http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handle)
	s.t.Cleanup(server.Close)
	c, err := client.New(server.URL, client.Options{Token: s.token, RetryFor: patience, AttemptTimeout: patience})
	s.must(err)
	return c
}

func (s *stage) intercept(front func(http.ResponseWriter, *http.Request) (answered bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.front = front
}

func refuse(w http.ResponseWriter, status int, code client.Code) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"status":%d,"code":%q}`, status, string(code))
}

func (s *stage) get(key string) client.Document {
	s.t.Helper()
	doc, err := s.member.GetDoc(s.t.Context(), key)
	s.must(err)
	return doc
}

func (s *stage) patch(key, patch string) {
	s.t.Helper()
	_, err := s.member.Patch(s.t.Context(), key, json.RawMessage(patch), s.get(key).Context)
	s.must(err)
}

func (s *stage) delete(key string) {
	s.t.Helper()
	_, err := s.member.DeleteDoc(s.t.Context(), key, s.get(key).Context)
	s.must(err)
}

func (s *stage) runOnce() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	opts := s.opts
	opts.Once = true
	return Run(ctx, opts)
}

func (s *stage) once() { s.t.Helper(); s.must(s.runOnce()) }

func (s *stage) refused(reason string) error {
	s.t.Helper()
	err := s.runOnce()
	if err == nil || !strings.Contains(err.Error(), reason) {
		s.t.Fatalf("the run ended with %v, want %s", err, reason)
	}
	return err
}

// start runs a mirror until the story ends.
func (s *stage) start(behindMax time.Duration) <-chan error {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	m := &mirror{Options: s.opts, writer: rand.Text(), behindMax: behindMax}
	ended := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() { ended <- m.run(ctx) })
	s.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return ended
}

func (s *stage) tryQuery(statement string, args ...any) ([]string, error) {
	return s.postgres.Query(newTable(nil, s.opts.Table).sql(statement), args...)
}

func (s *stage) query(statement string, args ...any) []string {
	s.t.Helper()
	rows, err := s.tryQuery(statement, args...)
	s.must(err)
	return rows
}

func (s *stage) want(statement string, want ...string) {
	s.t.Helper()
	if got := s.query(statement); !slices.Equal(got, want) {
		s.t.Fatalf("%s gives %.200q, want %q", statement, got, want)
	}
}

func (s *stage) wantRows(want ...string) {
	s.t.Helper()
	s.want("select concat_ws(' ', key, doc, conflicts, raw) from {rows} order by key", want...)
}

func (s *stage) await(statement string, want ...string) {
	s.t.Helper()
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		if got, err := s.tryQuery(statement); err == nil && slices.Equal(got, want) {
			return
		}
	}
	s.want(statement, want...)
}
