package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// Each process has its own cluster, and refuses another's backups at the first
// entry. So the input is a change to a good backup, and not a backup.
func FuzzRestore(f *testing.F) {
	id, backup := sampleBackup(f)
	want, err := restored(f, id, backup)
	if err != nil {
		f.Fatal(err)
	}
	const tarBlock = 512
	for at := 0; at < len(backup); at += tarBlock {
		f.Add(uint16(at), uint16(len(backup)), []byte{})
		f.Add(uint16(at), uint16(2*tarBlock), []byte{})
		f.Add(uint16(at+9), uint16(1), []byte("?"))
	}
	f.Fuzz(func(t *testing.T, at, drop uint16, insert []byte) {
		from := int(at) % len(backup)
		changed := slices.Concat(backup[:from], insert, backup[min(from+int(drop), len(backup)):])
		if got, err := restored(t, id, changed); err == nil && got != want {
			t.Fatalf("a changed backup was taken, and holds\n%s\nin place of\n%s", got, want)
		}
	})
}

// restored describes the store that a backup gives, or returns its refusal.
func restored(t testing.TB, id *identity.Identity, backup []byte) (contents string, refusal error) {
	files := vfstest.NewMem()
	dir := files.PathJoin("data", replica.StoreDir)
	if refusal = datadir.Restore(files, "data", id, bytes.NewReader(backup), nil); refusal != nil {
		if disk.Exists(files, dir) {
			t.Fatalf("a store is left after the refusal %q", refusal)
		}
		return "", refusal
	}
	s, err := store.Open(store.Options{FS: files, Dir: dir, MustExist: true, ReadOnly: true})
	must(t, err)
	records := s.Records("")
	for ; records.Valid(); records.Next() {
		contents += fmt.Sprintln(records.Key(), records.Peek())
	}
	tombstones, _, _, queueErr := s.CountQueue("", 1<<30, func() {})
	contents += fmt.Sprintln(s.Progress().Clock, tombstones)
	must(t, errors.Join(records.Close(), queueErr, s.Close()))
	return contents, nil
}

// sampleBackup has values, tombstones, idempotency records and pending removals.
func sampleBackup(t testing.TB) (*identity.Identity, []byte) {
	dir, files := t.TempDir(), vfstest.NewMem()
	must(t, identity.Found(dir, []roster.Member{{ID: 1, Name: "a", Address: "a:1"}, {ID: 2, Name: "b", Address: "b:1"}}))
	id, err := identity.Load(filepath.Join(dir, "a", identity.MemberDir))
	must(t, errors.Join(err, datadir.FoundLocal(files, "data")))
	n, err := node.Start(node.Options{
		Dir: "data", Identity: id, FS: files, Network: &deadProxy{}, Logger: slog.New(slog.DiscardHandler),
		GossipInterval: time.Second, Retention: time.Hour, LogLimit: 1 << 20, Memory: 1 << 20, MaxSiblings: 1,
	})
	must(t, err)
	defer n.Close()
	for i := range uint64(30) {
		unseen := causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: i + 1}
		op := replica.Op{Key: fmt.Sprint("wagon/", i), Value: []byte("inspected"), Delete: i%3 == 0, Context: causal.Context{Seen: causal.DotSet{causal.Only(unseen)}}}
		_, _, err := n.Write(t.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}, IdempotencyKey: op.Key})
		must(t, err)
	}
	var backup bytes.Buffer
	must(t, n.Backup(t.Context(), &backup))
	return id, backup.Bytes()
}

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}
