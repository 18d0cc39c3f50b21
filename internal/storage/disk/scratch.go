package disk

import (
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/storage/vfs"
)

// scratchNames is more than are ever made at once. They come round, so that no crash leaves an empty file for good.
const scratchNames = 64

var scratchesMade atomic.Uint32

func scratchName() string { return fmt.Sprint("scratch-", scratchesMade.Add(1)%scratchNames) }

// Scratch returns a file with no name, or nil if the disk that holds dir cannot spare so many bytes. No write to it waits for room.
func Scratch(files vfs.FS, dir string, bytes int) vfs.File {
	if usage, err := files.GetDiskUsage(dir); err != nil || int64(usage.AvailBytes)-reserve(usage) < int64(bytes) {
		return nil
	}
	path := files.PathJoin(dir, scratchName())
	f, err := files.Create(path)
	if err != nil {
		return nil
	}
	_ = files.Remove(path) // or the next of that name does
	return f
}

// Volatile returns files for what no later start will read, on which it costs no sync to make or remove a file.
func Volatile(files vfs.FS) vfs.FS { return volatileFS{files} }

type volatileFS struct{ vfs.FS }

func (v volatileFS) Create(name string) (vfs.File, error)  { return volatile(v.FS.Create(name)) }
func (v volatileFS) OpenDir(name string) (vfs.File, error) { return volatile(v.FS.OpenDir(name)) }

func (v volatileFS) OpenReadWrite(name string) (vfs.File, error) {
	return volatile(v.FS.OpenReadWrite(name))
}

func volatile(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return volatileFile{f}, nil
}

// A volatileFile keeps SyncData, by which a writer that appends bounds the pages that it has left dirty.
type volatileFile struct{ vfs.File }

func (volatileFile) Sync() error { return nil }
