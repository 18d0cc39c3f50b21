//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/rogpeppe/go-internal/testscript"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

// patience is how long a script waits for something that must happen.
const patience = 90 * time.Second

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"depot": main}) }

// TestScripts runs the stories in testdata on real processes.
func TestScripts(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters of real processes")
	}
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	partslist := filepath.Join(t.TempDir(), "partslist")
	if out, err := exec.Command("go", "build", "-o", partslist, root+"/examples/partslist").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	runScripts(t, "testdata", "ROOT="+root, "PARTSLIST="+partslist)
}

// runScripts runs each script in a folder, with some more variables.
func runScripts(t *testing.T, dir string, variables ...string) {
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Values[stageKey{}] = &stage{}
			env.Vars = append(env.Vars, variables...)
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("XDG_CACHE_HOME", filepath.Join(env.WorkDir, ".cache"))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"found":      verb((*stage).found),
			"add":        verb((*stage).add),
			"edge":       verb((*stage).edge),
			"provider":   verb((*stage).provider),
			"signon":     verb((*stage).signOn),
			"start":      onMembers(func(s *stage, m *cluster.Member) error { return m.Start(s.ctx) }),
			"ready":      onMembers(func(s *stage, m *cluster.Member) error { return m.WaitReady(s.ctx) }),
			"term":       onMembers(func(_ *stage, m *cluster.Member) error { return m.Stop() }),
			"cut":        onMembers(func(s *stage, m *cluster.Member) error { s.Network.Isolate(shaper.Reset, m.Index); return nil }),
			"heal":       onMembers(func(s *stage, m *cluster.Member) error { s.Network.Isolate(shaper.Open, m.Index); return nil }),
			"rot":        onMembers(rot),
			"exits":      exits,
			"eventually": eventually,
			"capture":    capture,
		},
	})
}

// A stage is one script's cluster.
type stage struct {
	*cluster.Cluster
	ctx    context.Context
	edges  []*cluster.Member
	openID *openIDProvider
}

type stageKey struct{}

func verb(do func(*stage, *testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, _ bool, args []string) { do(ts.Value(stageKey{}).(*stage), ts, args) }
}

func onMembers(do func(*stage, *cluster.Member) error) func(*testscript.TestScript, bool, []string) {
	return verb(func(s *stage, ts *testscript.TestScript, names []string) {
		for _, name := range names {
			ts.Check(do(s, s.member(ts, name)))
		}
	})
}

func (s *stage) member(ts *testscript.TestScript, name string) *cluster.Member {
	members := append(s.Members(), s.edges...)
	i := slices.IndexFunc(members, func(m *cluster.Member) bool { return m.Name == name })
	if i < 0 {
		ts.Fatalf("no member is called %s", name)
	}
	return members[i]
}

// found NAME... founds a cluster in ./hollin, and puts each member's URL in $NAME. Peers reach it
// at $NAME_declared, through a link that can be cut, and could at $NAME_direct.
func (s *stage) found(ts *testscript.TestScript, names []string) {
	binary, err := exec.LookPath("depot")
	ts.Check(err)
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	ts.Defer(cancel)
	s.ctx = ctx
	s.Cluster, err = cluster.Found(ctx, cluster.Config{
		Binary: binary, Dir: ts.MkAbs("hollin"), Members: len(names), Names: append(names, "newcomer"),
		Links: &shaper.Links{},
		Flags: []string{"--gossip-interval", "100ms", "--memory", "64MiB"},
		Env:   []string{"GORACE=atexit_sleep_ms=0"},
	})
	ts.Check(err)
	ts.Defer(s.Close)
	for _, m := range s.Members() {
		ts.Setenv(m.Name, m.URL)
		ts.Setenv(m.Name+"_declared", m.Address.String())
		ts.Setenv(m.Name+"_direct", m.PeerListen.String())
	}
	ts.Setenv("DEPOT_URL", ts.Getenv(names[0]))
	ts.Setenv("DEPOT_TOKEN", s.Token)
	ts.Setenv("DEPOT_CLUSTER", ts.MkAbs("hollin"))
}

// add runs depot member add for a member called newcomer, whose peer address goes in $ADDRESS.
// With the argument TOKEN, which must lack the admin right, the addition fails once the identity has been issued.
func (s *stage) add(ts *testscript.TestScript, args []string) {
	defer func(admin string) { s.Token = admin }(s.Token)
	refused := len(args) > 0
	if refused {
		s.Token = args[0]
	}
	m, err := s.Add(s.ctx, s.Members()[0])
	if refused != (err != nil) {
		ts.Fatalf("the addition ended with %v", err)
	}
	ts.Setenv(m.Name, m.URL)
	ts.Setenv("ADDRESS", m.Address.String())
}

// edge NAME PREFIX... issues an edge of all the members. Its URL goes in $NAME, and a token for its clients in $NAME_token.
func (s *stage) edge(ts *testscript.TestScript, args []string) {
	e, err := s.AddEdge(s.ctx, args[0], args[1:], s.Members(), nil)
	ts.Check(err)
	s.edges = append(s.edges, e.Member)
	ts.Setenv(e.Name, e.URL)
	ts.Setenv(e.Name+"_token", e.Token)
}

// rot flips a bit in the middle of a member's largest table.
func rot(_ *stage, m *cluster.Member) error {
	var largest []byte
	var path string
	tables, _ := filepath.Glob(filepath.Join(m.Dir, "data", "store", "*.sst"))
	for _, table := range tables {
		if data, _ := os.ReadFile(table); len(data) > len(largest) {
			largest, path = data, table
		}
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	middle := len(largest) / 2
	_, err = f.WriteAt([]byte{largest[middle] ^ 1}, int64(middle))
	return errors.Join(err, f.Close())
}

// exits CODE PROGRAM ARG... runs a program that must end with that exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("want exit code %s, got %v", args[0], err)
	}
}

// eventually PATTERN PROGRAM ARG... runs a program until its output matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		_ = ts.Exec(args[1], args[2:]...) // What it printed decides.
		if pattern.MatchString(ts.ReadFile("stdout") + ts.ReadFile("stderr")) {
			return
		}
	}
	ts.Fatalf("the output never matched %s", args[0])
}

// capture NAME PATTERN puts the pattern's group, from the last output, in $NAME.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("the output does not match %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// TestTheManualNamesEveryCommandAndFlag keeps docs/cli.md from falling behind.
func TestTheManualNamesEveryCommandAndFlag(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range kong.Must(&commands{}).Model.Leaves(true) {
		names := []string{"depot " + command.Path()}
		for _, flag := range command.Flags {
			names = append(names, "--"+flag.Name)
		}
		for _, name := range names {
			if !strings.Contains(string(manual), name) {
				t.Errorf("docs/cli.md does not mention %s (of %s)", name, command.Path())
			}
		}
	}
}
