// Package vfs is the file system as a parameter. Every file of a member is
// reached through an FS, so that tests run the real storage code on a disk in
// memory, which can fail and lose power.
package vfs

import (
	"io"
	"io/fs"
)

// An FS is a tree of files.
type FS interface {
	// Create makes an empty file. One that had the name is unlinked and not
	// emptied, since a snapshot may hold another link to it.
	Create(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// OpenReadWrite opens a file at its start, and creates it if it is missing.
	OpenReadWrite(name string) (File, error)
	// OpenDir opens a folder, in order to sync it.
	OpenDir(name string) (File, error)

	Link(oldname, newname string) error
	Rename(oldname, newname string) error
	Remove(name string) error
	RemoveAll(name string) error
	MkdirAll(dir string, perm fs.FileMode) error
	// List returns the names in a folder, in no order.
	List(dir string) ([]string, error)
	Stat(name string) (fs.FileInfo, error)

	// Lock creates a file and holds it until Close. It fails at once if the file
	// is held already, by this process or another.
	Lock(name string) (io.Closer, error)
	// GetDiskUsage measures the disk that holds path.
	GetDiskUsage(path string) (DiskUsage, error)

	PathJoin(elem ...string) string
	PathDir(path string) string
}

// A File is an open file or folder. A write may scramble the bytes it is given.
type File interface {
	io.Reader
	io.ReaderAt
	io.Writer
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)

	// Sync makes the file durable.
	Sync() error
	// SyncData is Sync without the metadata that reading does not need.
	SyncData() error
	// StartSync starts writing the first length bytes out, and promises nothing.
	StartSync(length int64) error
	// Preallocate reserves space, and leaves the file's size as it is.
	Preallocate(offset, length int64) error
	// ReleaseUnused gives back the space that is reserved beyond the file's end.
	ReleaseUnused() error
}

// An Uncacher is a File that can drop its clean pages from the system's cache.
//
// It takes no range. Linux keeps every page that is only partly inside one, and it caches files in pages (folios) of
// up to megabytes, so no alignment is enough. A page that is dirty, or that another reader is copying, also stays.
type Uncacher interface {
	Uncache()
}

// Uncache makes the next read of each of a file's bytes go to the disk, where the system allows that.
// Whoever checks a file calls it first, since a good copy in memory would hide a bad one on the disk.
func Uncache(f File) {
	if cached, can := f.(Uncacher); can {
		cached.Uncache()
	}
}

// A Prefetcher is a File whose reader can take over the system's reading ahead.
type Prefetcher interface {
	// StopReadingAhead has the system read only what is asked for, through this File.
	StopReadingAhead()
	// Prefetch begins to bring some bytes into the system's cache.
	Prefetch(offset, length int64)
}

// DiskUsage is the size of a disk, and what this process may still use of it.
type DiskUsage struct {
	AvailBytes, TotalBytes uint64
}
