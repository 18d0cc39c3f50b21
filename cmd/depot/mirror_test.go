//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/mirror/postgrestest"
	"depotledger.example/depot/internal/lab/cluster"
)

// A mirrorStage is real members, a real PostgreSQL, and the mirrors of wagon/ that a test starts.
type mirrorStage struct {
	*cluster.Cluster
	t        testing.TB
	postgres *postgrestest.Server
	log      sharedLog
}

type sharedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *sharedLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *sharedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func newMirrorStage(t testing.TB, names []string, flags ...string) *mirrorStage {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	s := &mirrorStage{t: t, postgres: postgrestest.Start(t)}
	binary, err := exec.LookPath("depot")
	s.must(err)
	s.Cluster, err = cluster.Found(t.Context(), cluster.Config{
		Binary: binary, Dir: filepath.Join(t.TempDir(), "hollin"), Members: len(names), Names: names, Flags: flags,
		Env: []string{"GORACE=atexit_sleep_ms=0"},
	})
	s.must(err)
	t.Cleanup(s.Close)
	s.must(s.Start(t.Context()))
	return s
}

func (s *mirrorStage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("%v\n%s", err, s.log.String())
	}
}

func (s *mirrorStage) client(member int) *client.Client {
	c, err := client.New(s.Members()[member].URL, client.Options{Token: s.Token, NoSession: true, RetryFor: patience})
	s.must(err)
	s.t.Cleanup(c.Close)
	return c
}

// mirror starts one, which knows every member.
func (s *mirrorStage) mirror(flags ...string) *exec.Cmd {
	var urls []string
	for _, m := range s.Members() {
		urls = append(urls, m.URL)
	}
	args := []string{"mirror", s.postgres.URL, "--prefix", "wagon/", "--table", "wagons", "--url", strings.Join(urls, ",")}
	run := exec.Command("depot", append(args, flags...)...)
	run.Env = append(os.Environ(), "DEPOT_TOKEN="+s.Token, "GORACE=atexit_sleep_ms=0")
	run.Stdout, run.Stderr = &s.log, &s.log
	s.must(run.Start())
	s.t.Cleanup(func() { kill(run) })
	return run
}

func kill(run *exec.Cmd) {
	_ = run.Process.Kill() // it may have ended
	_ = run.Wait()
}

// awaitExact waits until the table has just the documents that a member has.
func (s *mirrorStage) awaitExact(member *client.Client) {
	s.t.Helper()
	var difference string
	for giveUp := time.Now().Add(3 * patience); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		if difference = s.difference(member); difference == "" {
			return
		}
	}
	s.t.Fatalf("the table is not exact: %s\n%s", difference, s.log.String())
}

func (s *mirrorStage) difference(member *client.Client) string {
	rows, err := s.postgres.Query("select json_build_object('key', key, 'doc', doc, 'conflicts', conflicts)::text from wagons order by key")
	if err != nil {
		return err.Error()
	}
	for doc, err := range member.ScanDocs(s.t.Context(), client.Query{Prefix: "wagon/", NoContexts: true}) {
		if s.must(err); len(doc.Conflicts) == 0 {
			doc.Conflicts = nil
		}
		var got, want any
		text, _ := json.Marshal(map[string]any{"key": doc.Key, "doc": doc.Doc, "conflicts": doc.Conflicts})
		if len(rows) == 0 || json.Unmarshal([]byte(rows[0]), &got) != nil || json.Unmarshal(text, &want) != nil || !reflect.DeepEqual(got, want) {
			return fmt.Sprintf("the next row is %s, want %s", rows[:min(len(rows), 1)], text)
		}
		rows = rows[1:]
	}
	return strings.Join(rows, "\n")
}

func patchOp(key string, patch map[string]any, seen client.Context) client.Op {
	value, _ := json.Marshal(patch)
	return client.Op{Doc: true, Key: key, Value: value, Context: seen}
}

// edit counts in some documents, deletes some, and gives some a conflict.
func (s *mirrorStage) edit(member *client.Client, random *rand.Rand) {
	var keys client.Keys
	for _, n := range random.Perm(300)[:60] {
		keys.Docs = append(keys.Docs, fmt.Sprint("wagon/", n))
	}
	read, err := member.Read(s.t.Context(), keys)
	s.must(err)
	var ops, rivals []client.Op
	for _, doc := range read.Docs {
		switch roll := random.IntN(5); {
		case roll == 0 && doc.Exists():
			ops = append(ops, client.Op{Doc: true, Key: doc.Key, Delete: true, Context: doc.Context})
		case roll == 1 && doc.Exists():
			rivals = append(rivals, patchOp(doc.Key, map[string]any{"status": "rival"}, doc.Context))
			fallthrough
		default:
			ops = append(ops, patchOp(doc.Key, map[string]any{"exams": client.Inc(1), "status": random.Int32()}, doc.Context))
		}
	}
	for _, batch := range [][]client.Op{ops, rivals} {
		if len(batch) > 0 {
			_, err = member.Batch(s.t.Context(), batch)
			s.must(err)
		}
	}
}

func TestAMirrorIsExactThroughKillsGapsAndAChangeOfMember(t *testing.T) {
	t.Parallel()
	s := newMirrorStage(t, []string{"york", "leeds"}, "--gossip-interval", "100ms", "--memory", "64MiB")
	york, leeds, random := s.Members()[0], s.Members()[1], rand.New(rand.NewPCG(1, 0))
	atYork, atLeeds := s.client(0), s.client(1)
	const hasty = "--retry-for=2s"
	s.edit(atYork, random)
	run := s.mirror(hasty)
	s.awaitExact(atYork)
	for range 5 {
		s.edit(atYork, random)
		kill(run)
		run = s.mirror(hasty)
		s.edit(atYork, random)
		s.awaitExact(atYork)
	}

	s.edit(atYork, random)
	s.postgres.Kill()
	s.edit(atYork, random)
	s.postgres.Restart()
	s.awaitExact(atYork)

	// What is deleted while the mirror is away, and its member too, only a scan can take out.
	s.must(s.Converge(t.Context(), s.Members()))
	kill(run)
	york.Kill()
	s.edit(atLeeds, random)
	run = s.mirror(hasty)
	s.awaitExact(atLeeds)

	// York comes back with an empty disk, and is then the only member.
	s.must(york.Wipe())
	s.must(york.Start(t.Context()))
	s.must(s.Converge(t.Context(), s.Members()))
	leeds.Kill()
	s.edit(atYork, random)
	s.awaitExact(atYork)

	s.must(run.Process.Signal(syscall.SIGTERM))
	s.must(run.Wait())
	if log := s.log.String(); strings.Contains(log, postgrestest.Password) || strings.Count(log, "scanning every document") < 3 {
		t.Errorf("the log has the password, or lacks a scan:\n%s", log)
	}
}
