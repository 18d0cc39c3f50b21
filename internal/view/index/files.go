package index

import (
	"fmt"
	"sync/atomic"
	"syscall"

	"depotledger.example/depot/internal/storage/vfs"
)

// descriptorShare is the part of the process's limit of open files that the indexes have between them.
// One index of 40 million documents keeps about 1,250 tables open.
const descriptorShare = 2

// A rationedFS bounds how many files are open for reading. An index that needs more fails, and is opened again later.
// If it took the last descriptor, the log would wait for one and its flush for the log, and no save would ever end.
type rationedFS struct {
	vfs.FS
	left atomic.Int64
}

func newRationedFS(files vfs.FS, most int64) *rationedFS {
	r := &rationedFS{FS: files}
	r.left.Store(most)
	return r
}

func (r *rationedFS) Open(name string) (vfs.File, error) {
	if r.left.Add(-1) < 0 {
		r.left.Add(1)
		return nil, fmt.Errorf("the indexes have their half of the limit of open files, so raise LimitNOFILE or ulimit -n: %w", syscall.EMFILE)
	}
	f, err := r.FS.Open(name)
	if err != nil {
		r.left.Add(1)
		return nil, err
	}
	counted := &rationedFile{File: f, of: r}
	if c, can := f.(cachedFile); can {
		return struct {
			*rationedFile
			cachedFile
		}{counted, c}, nil
	}
	return counted, nil
}

// A cachedFile is what a real file can do on Linux, beyond a vfs.File.
type cachedFile interface {
	vfs.Prefetcher
	vfs.Uncacher
}

type rationedFile struct {
	vfs.File
	of     *rationedFS
	closed atomic.Bool
}

func (f *rationedFile) Close() error {
	if !f.closed.Swap(true) {
		defer f.of.left.Add(1)
	}
	return f.File.Close()
}
