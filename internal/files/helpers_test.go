package files_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/system/declared"
)

const (
	piece = fileref.PieceBytes
	// keepDeleted is in rounds of a second.
	keepDeleted = 60
)

// A yard is a simulated cluster whose files are kept by a and b, until a story declares otherwise.
type yard struct {
	*sim.Cluster
	a, b, c, d *sim.Member
}

func inYard(t *testing.T, story func(yard)) {
	t.Parallel()
	runYard(t, sim.Config{Members: 4}, story)
}

func runYard(t *testing.T, config sim.Config, story func(yard)) {
	sim.Run(t, config, func(c *sim.Cluster) {
		y := yard{c, c.Members[0], c.Members[1], c.Members[2], c.Members[3]}
		c.Converge()
		y.Must(declare(y.a.Node(), 2, y.a, y.b))
		c.Converge()
		c.Rounds(2)
		story(y)
	})
}

func declare(at *node.Node, copies int, members ...*sim.Member) error {
	d := keepers.Declaration{Copies: copies, KeepDeleted: "60s"}
	for _, m := range members {
		d.Members = append(d.Members, m.Name)
	}
	old, _ := at.LastDeclared().Named(declared.Keepers, "all")
	d.Succeed(old)
	value, _ := json.Marshal(d)
	_, err := at.Declare(context.Background(), replica.Session{}, declared.Change{Kind: declared.Keepers, Name: "all", Value: value})
	return err
}

func (y yard) check(holds bool, format string, args ...any) {
	if y.T.Helper(); !holds {
		y.T.Fatalf(format+"\n%s", append(args, y.Cluster)...)
	}
}

// A file is one that a story has saved, or has tried to.
type file struct {
	shelf.Label
	data    []byte
	dot     causal.Dot
	context causal.Context
}

// trySave does what the API does. After an error, a file that has an ID may have been saved.
func trySave(ctx context.Context, n *node.Node, key string, size int, seen causal.Context) (f file, _ error) {
	f.data = make([]byte, size)
	seed := fileref.NewID()
	_, _ = rand.NewChaCha8([32]byte(append(seed[:], seed[:]...))).Read(f.data)
	if err := n.AdmitFile(ctx, key); err != nil {
		return f, err
	}
	site := n.Files()
	draft, err := site.Store.NewDraft(int64(size))
	if err != nil {
		return f, err
	}
	defer draft.Close()
	if _, err := draft.ReadFrom(bytes.NewReader(f.data)); err != nil {
		return f, err
	}
	ref := draft.Sum()
	ref.Type = "image/jpeg"
	save, err := site.Begin(key, ref, draft)
	if err != nil {
		return f, err
	}
	f.Label = save.Label
	op := replica.Op{Key: fileref.Prefix + key, Value: save.Ref.Append(nil), Context: seen}
	results, _, err := n.Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{op}, Author: "j.patel"})
	if err != nil {
		save.Close()
		return f, err
	}
	f.dot, f.context = results[0].Dot, results[0].Context
	save.Made(ctx, f.dot)
	return f, nil
}

func (y yard) save(m *sim.Member, key string, size int) file {
	y.T.Helper()
	f, err := trySave(y.T.Context(), m.Node(), key, size, causal.Context{})
	y.Must(err)
	return f
}

func (y yard) delete(m *sim.Member, f file) {
	y.T.Helper()
	m.Delete(fileref.Prefix+f.Key, m.Get(fileref.Prefix+f.Key).Context)
}

var errWrongBytes = errors.New("a read gave bytes that were not saved")

// tryRead fails with errWrongBytes if even one byte that it was given is wrong.
func tryRead(ctx context.Context, n *node.Node, f file) error {
	content, err := n.Files().Read(ctx, f.Key, files.Version{Ref: f.Ref, Dot: f.dot})
	if err != nil {
		return err
	}
	defer content.Close()
	got, err := io.ReadAll(content)
	if !bytes.HasPrefix(f.data, got) || err == nil && len(got) != len(f.data) {
		return errWrongBytes
	}
	return err
}

func (y yard) read(f file, at ...*sim.Member) {
	y.T.Helper()
	for _, m := range at {
		err := tryRead(y.T.Context(), m.Node(), f)
		y.check(err == nil, "read %s at %s: %v", f.Key, m, err)
	}
}

func (y yard) unavailable(f file, m *sim.Member) {
	y.T.Helper()
	err := tryRead(y.T.Context(), m.Node(), f)
	y.check(errors.Is(err, files.ErrUnavailable), "a read of %s at %s ended with %v", f.Key, m, err)
}

func shelfOf(m *sim.Member, f file) shelf.Shelf { return m.Node().Files().Store.Find(f.Name()) }

func (y yard) await(f file, on shelf.Shelf, rounds int, at ...*sim.Member) {
	y.T.Helper()
	y.Await(f.Key+" to be on the shelf "+string(on), rounds, func() bool {
		return !slices.ContainsFunc(at, func(m *sim.Member) bool { return shelfOf(m, f) != on })
	})
}

func (y yard) is(f file, on shelf.Shelf, at ...*sim.Member) {
	y.T.Helper()
	for _, m := range at {
		y.check(shelfOf(m, f) == on, "%s has %s on the shelf %q, and not %q", m, f.Key, shelfOf(m, f), on)
	}
}

// kept saves a file at c, and waits until its keepers have it, and nobody else.
func (y yard) kept(key string, size int) file {
	y.T.Helper()
	f := y.save(y.c, key, size)
	y.await(f, shelf.Kept, 20, y.a, y.b)
	y.await(f, shelf.Cached, 5, y.c)
	y.Must(y.c.Node().Files().Store.Move(f.Name(), shelf.Cached, shelf.Nowhere))
	return f
}

// flip damages a member's copy, at an offset from the start of its header.
func flip(m *sim.Member, f file, offset int64) {
	m.Disk.Flip(m.Disk.Files(f.Name().String())[0].Path, offset)
}

func (y yard) restart(m *sim.Member) {
	y.Must(m.Stop())
	m.Start()
}

func (y yard) scrub(m *sim.Member) {
	y.T.Helper()
	m.Node().Scrub()
	y.Await("the scrub", 60, func() bool { return !m.Status().Scrub.Running })
}
