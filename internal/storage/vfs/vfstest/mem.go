// Package vfstest adapts Pebble's file systems in memory to vfs.FS. Only tests
// import it, which keeps Pebble out of the program.
package vfstest

import (
	"io/fs"
	"math/rand/v2"

	pebble "github.com/cockroachdb/pebble/v2/vfs"

	"depotledger.example/depot/internal/storage/vfs"
)

// NewMem returns an empty file system that never loses anything.
func NewMem() vfs.FS { return Adapt(pebble.NewMem()) }

// A MemFS is a file system in memory that remembers what has been synced.
type MemFS struct {
	vfs.FS
	mem *pebble.MemFS
}

// NewCrashableMem returns an empty MemFS.
func NewCrashableMem() *MemFS { return crashable(pebble.NewCrashableMem()) }

func crashable(mem *pebble.MemFS) *MemFS { return &MemFS{Adapt(mem), mem} }

// Crash returns the files as a power cut would leave them. Each unsynced block
// and name has a chance of keepPercent to survive.
func (m *MemFS) Crash(keepPercent int, seed uint64) *MemFS {
	return crashable(m.mem.CrashClone(pebble.CrashCloneCfg{UnsyncedDataPercent: keepPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

// Adapt makes one of Pebble's file systems into one of ours.
func Adapt(files pebble.FS) vfs.FS { return adapted{files} }

type adapted struct{ pebble.FS }

func (a adapted) Create(name string) (vfs.File, error) {
	return adaptFile(a.FS.Create(name, pebble.WriteCategoryUnspecified))
}

func (a adapted) OpenReadWrite(name string) (vfs.File, error) {
	return adaptFile(a.FS.OpenReadWrite(name, pebble.WriteCategoryUnspecified))
}

func (a adapted) Open(name string) (vfs.File, error)    { return adaptFile(a.FS.Open(name)) }
func (a adapted) OpenDir(name string) (vfs.File, error) { return adaptFile(a.FS.OpenDir(name)) }
func (a adapted) Stat(name string) (fs.FileInfo, error) { return a.FS.Stat(name) }

func (a adapted) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := a.FS.GetDiskUsage(path)
	return vfs.DiskUsage{AvailBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}, err
}

type adaptedFile struct{ pebble.File }

func adaptFile(f pebble.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return adaptedFile{f}, nil
}

func (f adaptedFile) Stat() (fs.FileInfo, error) { return f.File.Stat() }
func (adaptedFile) StartSync(int64) error        { return nil }
func (adaptedFile) ReleaseUnused() error         { return nil }
