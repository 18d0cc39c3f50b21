// Package disktest is a disk in memory for the tests of one package: it can be
// watched, made to fail, damaged, and copied as a power cut would leave it.
package disktest

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	pebble "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// A Disk is a vfs.FS that loses unsynced writes in a Crash.
type Disk struct {
	vfs.FS
	mem  *memory
	hook atomic.Pointer[func(errorfs.Op) error]
}

// A memory keeps links and crashes apart. A MemFS takes its read lock twice to
// make a link, and deadlocks if it is cloned in between.
type memory struct {
	*pebble.MemFS
	linking sync.Mutex
}

func (m *memory) Link(oldname, newname string) error {
	m.linking.Lock()
	defer m.linking.Unlock()
	return m.MemFS.Link(oldname, newname)
}

// New returns an empty disk.
func New() *Disk { return wrap(pebble.NewCrashableMem()) }

func wrap(mem *pebble.MemFS) *Disk {
	d := &Disk{mem: &memory{MemFS: mem}}
	d.FS = vfstest.Adapt(errorfs.Wrap(d.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := d.hook.Load(); hook != nil && *hook != nil {
			return (*hook)(op)
		}
		return nil
	})))
	return d
}

// Before calls hook before each operation, which fails with its error.
func (d *Disk) Before(hook func(errorfs.Op) error) { d.hook.Store(&hook) }

// IsSync reports whether op makes something durable.
func IsSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// Crash returns the disk as a power cut would leave it now, with about the
// given percentage of what was not synced.
func (d *Disk) Crash(unsyncedPercent int, seed uint64) *Disk {
	d.mem.linking.Lock()
	defer d.mem.linking.Unlock()
	return wrap(d.mem.CrashClone(pebble.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

// A Cut is a disk after a power cut, and what had been promised by then.
type Cut struct {
	Disk     *Disk
	Before   errorfs.Op
	Promised uint64
}

// CutEverywhere runs work, and returns the disk as a power cut before each of
// its writes would have left it, with none, half and all of the unsynced data.
func (d *Disk) CutEverywhere(promised *atomic.Uint64, work func()) []Cut {
	var mu sync.Mutex
	var cuts []Cut
	cut := func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			for _, percent := range []int{0, 50, 100} {
				promised := promised.Load()
				cuts = append(cuts, Cut{d.Crash(percent, uint64(len(cuts))), op, promised})
			}
		}
		return nil
	}
	d.Before(cut)
	work()
	d.Before(nil)
	_ = cut(errorfs.Op{Kind: errorfs.OpCreate, Path: "the end"})
	mu.Lock()
	defer mu.Unlock()
	return cuts
}

// Rewrite durably replaces a file with what change makes of its bytes.
func Rewrite(t testing.TB, files vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := disk.ReadFile(files, path)
	if err == nil {
		err = disk.WriteFile(files, path, change(data))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Flip damages one byte of a file.
func Flip(t testing.TB, files vfs.FS, path string, offset int) {
	t.Helper()
	Rewrite(t, files, path, func(data []byte) []byte {
		data[offset] ^= 0x40
		return data
	})
}
