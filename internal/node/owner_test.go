package node_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// founders returns the identities of a new cluster of two.
func founders(t *testing.T) (a, b *identity.Identity) {
	dir := t.TempDir()
	must(t, identity.Found(dir, []roster.Member{{ID: 1, Name: "a", Address: "a:1"}, {ID: 2, Name: "b", Address: "b:1"}}))
	a, errA := identity.Load(filepath.Join(dir, "a", identity.MemberDir))
	b, errB := identity.Load(filepath.Join(dir, "b", identity.MemberDir))
	must(t, errors.Join(errA, errB))
	return a, b
}

// A machine has a real data folder, and no link.
type machine struct {
	t    *testing.T
	data string
}

func newMachine(t *testing.T) machine { return machine{t, filepath.Join(t.TempDir(), "data")} }

// serve starts a member, calls use, and stops it.
func (m machine) serve(id *identity.Identity, use func(*node.Node)) error {
	n, err := node.Start(node.Options{
		Dir: m.data, Identity: id, Network: &deadProxy{}, Logger: slog.New(slog.DiscardHandler),
		GossipInterval: 10 * time.Millisecond, Retention: time.Hour, LogLimit: 1 << 20, Memory: 1 << 20, MaxSiblings: 1,
	})
	if err != nil {
		return err
	}
	use(n)
	return n.Close()
}

// install copies a new founder's data folder over what is there.
func (m machine) install() {
	issued := newMachine(m.t)
	must(m.t, errors.Join(datadir.FoundLocal(vfs.Default, issued.data), os.MkdirAll(m.data, 0o700)))
	files, err := os.ReadDir(issued.data)
	must(m.t, err)
	for _, f := range files {
		content, err := os.ReadFile(filepath.Join(issued.data, f.Name()))
		must(m.t, errors.Join(err, os.WriteFile(filepath.Join(m.data, f.Name()), content, 0o600)))
	}
}

func (m machine) remove(pattern string) {
	paths, err := filepath.Glob(filepath.Join(m.data, pattern))
	must(m.t, err)
	for _, path := range paths {
		must(m.t, os.RemoveAll(path))
	}
}

func (m machine) asRelease1LeftIt() {
	m.remove("owner-*")
	m.remove("../served-*")
}

// wantStale starts a member, and checks whether it doubts its disk.
func (m machine) wantStale(id *identity.Identity, want bool) {
	m.t.Helper()
	stale := false
	must(m.t, m.serve(id, func(n *node.Node) {
		for _, c := range n.Status().Conditions {
			stale = stale || c.Code == "stale_disk"
		}
	}))
	if stale != want {
		m.t.Errorf("stale is %t, want %t", stale, want)
	}
}

func TestAFolderIsRefusedToAllButItsOwner(t *testing.T) {
	owner, neighbour := founders(t)
	stranger, _ := founders(t) // with the owner's number
	for name, c := range map[string]struct {
		finder *identity.Identity
		since  func(machine)
	}{
		"another cluster's founder is installed": {stranger, machine.install},
		"the same, over release 1.0":             {stranger, func(m machine) { m.asRelease1LeftIt(); m.install() }},
		"the same, with only its store left":     {stranger, func(m machine) { m.asRelease1LeftIt(); m.remove(replica.LogDir); m.install() }},
		"another cluster, with the state lost":   {stranger, func(m machine) { m.remove(nodestate.FileName) }},
		"another founder is installed":           {neighbour, machine.install},
		"another member":                         {neighbour, func(machine) {}},
		"another member, over release 1.0":       {neighbour, machine.asRelease1LeftIt},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			must(t, datadir.FoundLocal(vfs.Default, m.data))
			m.wantStale(owner, false)
			c.since(m)
			for range 2 {
				if m.serve(c.finder, func(*node.Node) {}) == nil {
					t.Fatal("it started")
				}
			}
		})
	}
}

func TestAFounderTakesAStoreThatNoMemberHasServed(t *testing.T) {
	owner, _ := founders(t)
	m := newMachine(t)
	dir := filepath.Join(m.data, replica.StoreDir)
	must(t, errors.Join(datadir.FoundLocal(vfs.Default, m.data), os.Mkdir(dir, 0o700)))
	s, err := store.Open(store.Options{FS: vfs.Default, Dir: dir})
	must(t, err)
	must(t, errors.Join(s.Flush(t.Context()), s.Close()))
	m.wantStale(owner, false)
}

func TestAFoundersFolderThatIsCopiedOverItsOwnReplicaMakesItOld(t *testing.T) {
	owner, _ := founders(t)
	m := newMachine(t)
	must(t, datadir.FoundLocal(vfs.Default, m.data))
	m.wantStale(owner, false)
	m.install()
	m.wantStale(owner, true)
}

// What is left there, such as a log that was set aside, would be taken in.
func TestARestoreRefusesAnotherOwnersFolder(t *testing.T) {
	id, backup := sampleBackup(t)
	stranger, _ := founders(t)
	m := newMachine(t)
	m.wantStale(stranger, true)
	m.remove(replica.StoreDir)
	m.remove(replica.LogDir)
	if err := datadir.Restore(vfs.Default, m.data, id, bytes.NewReader(backup), nil); !errors.Is(err, datadir.ErrForeignFolder) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderThatIsMovedAsideAndBackIsOldIfAnotherWasServedMeanwhile(t *testing.T) {
	owner, _ := founders(t)
	for _, anotherServed := range []bool{false, true} {
		m := newMachine(t)
		must(t, datadir.FoundLocal(vfs.Default, m.data))
		m.wantStale(owner, false)
		must(t, os.Rename(m.data, m.data+".old"))
		if anotherServed {
			m.wantStale(owner, true)
			must(t, os.Rename(m.data, m.data+".new"))
		}
		must(t, os.Rename(m.data+".old", m.data))
		m.wantStale(owner, anotherServed)
		m.wantStale(owner, anotherServed) // a restart does not make it forget
	}
}

func TestWhatAnEarlierClusterLeftBesideTheFolderMakesNoFounderWait(t *testing.T) {
	earlier, _ := founders(t)
	owner, _ := founders(t)
	m := newMachine(t)
	m.wantStale(earlier, true)
	must(t, errors.Join(os.Rename(m.data, m.data+".old"), datadir.FoundLocal(vfs.Default, m.data)))
	m.wantStale(owner, false)
}

// The operator's own folder has never been served, but a copy of it may have been.
func TestAFoundingFolderBeginsNoClusterThatHasGrown(t *testing.T) {
	owner, _ := founders(t)
	issued, rebuilt := newMachine(t), newMachine(t)
	must(t, errors.Join(datadir.NoteGrowth(issued.data), datadir.FoundLocal(vfs.Default, issued.data), datadir.NoteGrowth(issued.data)))
	must(t, os.CopyFS(rebuilt.data, os.DirFS(issued.data)))
	for name, m := range map[string]machine{"the copy": rebuilt, "the original": issued} {
		must(t, m.serve(owner, func(*node.Node) {}))
		state, err := nodestate.Load(vfs.Default, m.data)
		if must(t, err); state.Get().Stale != nodestate.Outgrown {
			t.Errorf("%s is stale because %q", name, state.Get().Stale)
		}
	}
}

func TestAFolderOfRelease1StillServesItsOwner(t *testing.T) {
	owner, neighbour := founders(t)
	m := newMachine(t)
	must(t, datadir.FoundLocal(vfs.Default, m.data))
	m.wantStale(owner, false)
	m.asRelease1LeftIt()
	if err := m.serve(neighbour, func(*node.Node) {}); !errors.Is(err, datadir.ErrForeignFolder) {
		t.Errorf("another member got %v", err)
	}
	m.wantStale(owner, false)
}

// It has no marker, so nothing says that it is not a copy.
func TestAFoundingFolderOfRelease1IsNotTrusted(t *testing.T) {
	owner, _ := founders(t)
	m := newMachine(t)
	must(t, errors.Join(os.Mkdir(m.data, 0o700), nodestate.New(vfs.Default, m.data, nodestate.State{}).Save()))
	m.wantStale(owner, true)
}
