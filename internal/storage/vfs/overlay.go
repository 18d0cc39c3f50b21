package vfs

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Overlay returns a file system that begins as a view of lower, and keeps every change in memory. It never writes to lower,
// whose files must stay as they are meanwhile. Its disk has limit bytes.
func Overlay(lower FS, limit int64) FS {
	return &overlay{FS: lower, limit: limit, roots: map[string]*inode{}}
}

// An overlay takes only its paths and its locks from the FS below.
type overlay struct {
	FS
	limit int64

	mu    sync.Mutex // guards the inodes too
	used  int64
	roots map[string]*inode
}

// An inode is a file or a folder of an overlay.
type inode struct {
	lower string // the path of what it began as, unless it was made here
	links int
	// children is nil in a file. It has the names that have been looked up or changed, with nil for those that are gone.
	children        map[string]*inode
	lowerSize, size int64
	patches         []patch // the oldest first
}

// A patch is bytes that have been written to a file.
type patch struct {
	offset int64
	data   []byte
}

func newFolder(lower string) *inode {
	return &inode{lower: lower, links: 1, children: map[string]*inode{}}
}

func pathError(path string, err error) error {
	return &fs.PathError{Op: "overlay", Path: path, Err: err}
}

// find needs mu, as do all the unexported methods.
func (o *overlay) find(path string) (*inode, error) {
	if path = o.PathJoin(path); o.PathDir(path) == path {
		if o.roots[path] == nil {
			o.roots[path] = newFolder(path)
		}
		return o.roots[path], nil
	}
	dir, name, err := o.place(path)
	if err != nil {
		return nil, err
	} else if dir.children[name] == nil {
		return nil, pathError(path, fs.ErrNotExist)
	}
	return dir.children[name], nil
}

// place returns the folder that path is in and its name there, which has then been looked up.
func (o *overlay) place(path string) (dir *inode, name string, err error) {
	path = o.PathJoin(path)
	if dir, err = o.find(o.PathDir(path)); err != nil {
		return nil, "", err
	} else if dir.children == nil {
		return nil, "", pathError(path, syscall.ENOTDIR)
	}
	name = filepath.Base(path)
	if _, known := dir.children[name]; known || dir.lower == "" {
		return dir, name, nil
	}
	lower := o.PathJoin(dir.lower, name)
	switch info, err := o.FS.Stat(lower); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, "", err
	case info.IsDir():
		dir.children[name] = newFolder(lower)
	default:
		dir.children[name] = &inode{lower: lower, links: 1, lowerSize: info.Size(), size: info.Size()}
	}
	return dir, name, nil
}

// put gives a name to n, or to nothing, in place of whatever had it.
func (o *overlay) put(path string, n *inode) error {
	dir, name, err := o.place(path)
	if err != nil {
		return err
	}
	if n != nil {
		n.links++
	}
	o.unlink(dir.children[name])
	dir.children[name] = n
	return nil
}

func (o *overlay) unlink(n *inode) {
	if n == nil {
		return
	} else if n.links--; n.links > 0 {
		return
	}
	for _, p := range n.patches {
		o.used -= int64(len(p.data))
	}
	for _, child := range n.children {
		o.unlink(child)
	}
}

func (o *overlay) open(path string, n *inode) (_ File, err error) {
	f := &overlayFile{o: o, inode: n, name: filepath.Base(path)}
	if n.lower != "" && n.children == nil {
		if f.below, err = o.FS.Open(n.lower); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (o *overlay) create(path string) (File, error) {
	n := new(inode)
	if err := o.put(path, n); err != nil {
		return nil, err
	}
	return o.open(path, n)
}

func (o *overlay) Create(path string) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.create(path)
}

func (o *overlay) Open(path string) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.find(path)
	if err != nil {
		return nil, err
	}
	return o.open(path, n)
}

func (o *overlay) OpenDir(path string) (File, error) { return o.Open(path) }

func (o *overlay) OpenReadWrite(path string) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.find(path)
	if errors.Is(err, fs.ErrNotExist) {
		return o.create(path)
	} else if err != nil {
		return nil, err
	}
	return o.open(path, n)
}

func (o *overlay) Link(oldname, newname string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.find(oldname)
	if err != nil {
		return err
	} else if _, err := o.find(newname); err == nil {
		return pathError(newname, fs.ErrExist)
	}
	return o.put(newname, n)
}

func (o *overlay) Rename(oldname, newname string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.find(oldname)
	if err != nil || oldname == newname {
		return err
	} else if err := o.put(newname, n); err != nil {
		return err
	}
	return o.put(oldname, nil)
}

func (o *overlay) Remove(path string) error {
	if names, _ := o.List(path); len(names) > 0 {
		return pathError(path, syscall.ENOTEMPTY)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, err := o.find(path); err != nil {
		return err
	}
	return o.put(path, nil)
}

func (o *overlay) RemoveAll(path string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.put(path, nil); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (o *overlay) MkdirAll(dir string, _ fs.FileMode) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.mkdirAll(dir)
}

func (o *overlay) mkdirAll(dir string) error {
	if _, err := o.find(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := o.mkdirAll(o.PathDir(dir)); err != nil {
		return err
	}
	return o.put(dir, &inode{children: map[string]*inode{}})
}

func (o *overlay) List(path string) (names []string, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	dir, err := o.find(path)
	if err != nil {
		return nil, err
	} else if dir.children == nil {
		return nil, pathError(path, syscall.ENOTDIR)
	}
	if dir.lower != "" {
		if names, err = o.FS.List(dir.lower); err != nil {
			return nil, err
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { _, known := dir.children[name]; return known })
	for name, child := range dir.children {
		if child != nil {
			names = append(names, name)
		}
	}
	return names, nil
}

func (o *overlay) Stat(path string) (fs.FileInfo, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.find(path)
	if err != nil {
		return nil, err
	}
	return n.info(filepath.Base(path)), nil
}

func (o *overlay) GetDiskUsage(string) (DiskUsage, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return DiskUsage{AvailBytes: uint64(o.limit - o.used), TotalBytes: uint64(o.limit)}, nil
}

// An overlayFile is an open inode.
type overlayFile struct {
	o *overlay
	*inode
	name     string
	below    File // what it began as, or nil
	position int64
}

func (f *overlayFile) ReadAt(p []byte, offset int64) (n int, err error) {
	clear(p)
	if below := min(int64(len(p)), f.lowerSize-offset); below > 0 {
		if n, err := f.below.ReadAt(p[:below], offset); int64(n) < below {
			return 0, err
		}
	}
	f.o.mu.Lock()
	defer f.o.mu.Unlock()
	for _, written := range f.patches {
		if from := max(offset, written.offset); from < offset+int64(len(p)) && from < written.offset+int64(len(written.data)) {
			copy(p[from-offset:], written.data[from-written.offset:])
		}
	}
	if left := max(0, f.size-offset); left < int64(len(p)) {
		return int(left), io.EOF
	}
	return len(p), nil
}

func (f *overlayFile) WriteAt(p []byte, offset int64) (int, error) {
	f.o.mu.Lock()
	defer f.o.mu.Unlock()
	if f.o.used+int64(len(p)) > f.o.limit {
		return 0, pathError(f.name, syscall.ENOSPC)
	}
	if n := len(f.patches); n == 0 || offset < f.patches[n-1].offset || offset > f.patches[n-1].offset+int64(len(f.patches[n-1].data)) {
		f.patches = append(f.patches, patch{offset: offset})
	}
	last := &f.patches[len(f.patches)-1]
	beyond := p[copy(last.data[offset-last.offset:], p):]
	if last.data = append(last.data, beyond...); f.links > 0 {
		f.o.used += int64(len(beyond))
	}
	f.size = max(f.size, offset+int64(len(p)))
	return len(p), nil
}

func (f *overlayFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *overlayFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *overlayFile) Stat() (fs.FileInfo, error) {
	f.o.mu.Lock()
	defer f.o.mu.Unlock()
	return f.info(f.name), nil
}

// Uncache implements Uncacher.
func (f *overlayFile) Uncache(offset, length int64) {
	if below, can := f.below.(Uncacher); can {
		below.Uncache(offset, length)
	}
}

func (f *overlayFile) Close() error {
	if f.below == nil {
		return nil
	}
	return f.below.Close()
}

func (*overlayFile) Sync() error                  { return nil }
func (*overlayFile) SyncData() error              { return nil }
func (*overlayFile) StartSync(int64) error        { return nil }
func (*overlayFile) Preallocate(_, _ int64) error { return nil }

func (n *inode) info(name string) fs.FileInfo {
	if n.children != nil {
		return inodeInfo{name, 0, fs.ModeDir | 0o700}
	}
	return inodeInfo{name, n.size, 0o600}
}

type inodeInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i inodeInfo) Name() string       { return i.name }
func (i inodeInfo) Size() int64        { return i.size }
func (i inodeInfo) Mode() fs.FileMode  { return i.mode }
func (i inodeInfo) IsDir() bool        { return i.mode.IsDir() }
func (i inodeInfo) ModTime() time.Time { return time.Time{} }
func (i inodeInfo) Sys() any           { return nil }
