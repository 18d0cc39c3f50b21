package wal

import (
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// A badInode fails every call on one file, as ext4 does, though the file is still listed.
type badInode struct {
	vfs.FS
	path string
}

func (b badInode) Open(name string) (vfs.File, error) {
	if name == b.path {
		return nil, syscall.EBADMSG
	}
	return b.FS.Open(name)
}

func (b badInode) OpenReadWrite(name string) (vfs.File, error) {
	if name == b.path {
		return nil, syscall.EBADMSG
	}
	return b.FS.OpenReadWrite(name)
}

func (b badInode) Stat(name string) (fs.FileInfo, error) {
	if name == b.path {
		return nil, syscall.EBADMSG
	}
	return b.FS.Stat(name)
}

func (b badInode) RemoveAll(name string) error {
	if name == b.path {
		return syscall.EBADMSG
	}
	return b.FS.RemoveAll(name)
}

func TestABadInodeInEitherStreamCostsNothing(t *testing.T) {
	for _, name := range streams {
		synctest.Test(t, func(t *testing.T) {
			opts := options(disktest.New(), 1<<20)
			l := open(t, opts)
			add(t, l, own, 1, 10)
			must(t, l.Close())
			segments, err := listSegments(opts.FS, logDir+"/"+name)
			must(t, err)
			opts.FS = disk.NewVolume(t.Context(), badInode{opts.FS, logDir + "/" + name + "/" + segments[0].name()}, logDir)
			for start := range uint64(2) {
				l = open(t, opts)
				synctest.Wait()
				add(t, l, own, 11+start, 11+start)
				if got := counters(t, l.From(1))[own]; !slices.Equal(got, span1(11+start)) || start > 0 && l.DamageFound() > 0 {
					t.Errorf("%s, start %d: the log has %v, and %d damaged files", name, start, got, l.DamageFound())
				}
				must(t, l.Close())
			}
		})
	}
}

// failingBeyond fails each read that begins past the start of a file.
type failingBeyond struct{ vfs.FS }

type failingFile struct{ vfs.File }

func (f failingBeyond) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return failingFile{file}, err
}

func (f failingFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset > 0 {
		return 0, syscall.ETIMEDOUT
	}
	return f.File.ReadAt(p, offset)
}

func TestAStreamYieldsNothingAfterAnError(t *testing.T) {
	opts := options(disktest.New(), 64<<20)
	l := open(t, opts)
	add(t, l, own, 1, 1)
	large := entry(own, 2)
	large.Note = make([]byte, 2*chunkBytes)
	must(t, l.Sync(t.Context(), l.Append(large)))
	must(t, l.Close())
	l.own.files = failingBeyond{opts.FS}
	var last error
	for _, err := range l.own.entries(1, 3) {
		if last != nil {
			t.Fatalf("it went on after %v", last)
		}
		last = err
	}
	if last == nil {
		t.Error("no read failed")
	}
}
