package sim

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Every call that changes a disk goes through mount.do.

func (m *mount) open(name string, open func() (vfs.File, error)) (f vfs.File, err error) {
	if m.disk.noDescriptors.Load() {
		return nil, syscall.EMFILE
	}
	if err := m.do(Op{"create", name}, 0, func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &file{File: f, mount: m, path: name}, nil
}

func (m *mount) Create(name string) (vfs.File, error) {
	if m.disk.noInodes.Load() {
		return nil, syscall.ENOSPC
	}
	return m.open(name, func() (vfs.File, error) { return m.MemFS.Create(name) })
}

func (m *mount) OpenReadWrite(name string) (vfs.File, error) {
	return m.open(name, func() (vfs.File, error) { return m.MemFS.OpenReadWrite(name) })
}

func (m *mount) Open(name string) (vfs.File, error) { return m.openToRead(name, m.MemFS.Open) }

func (m *mount) OpenDir(name string) (vfs.File, error) { return m.openToRead(name, m.MemFS.OpenDir) }

func (m *mount) openToRead(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	if m.disk.noDescriptors.Load() {
		return nil, syscall.EMFILE
	} else if m.disk.spoiled(name) {
		return nil, syscall.EBADMSG
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return &file{File: f, mount: m, path: name}, nil
}

func (m *mount) Stat(name string) (fs.FileInfo, error) {
	if m.disk.spoiled(name) {
		return nil, syscall.EBADMSG
	}
	return m.MemFS.Stat(name)
}

func (m *mount) List(dir string) ([]string, error) {
	if m.disk.spoiled(dir) {
		return nil, syscall.EBADMSG
	}
	return m.MemFS.List(dir)
}

func (m *mount) Link(from, to string) error {
	if m.disk.spoiled(from) {
		return syscall.EBADMSG
	}
	return m.do(Op{"link", to}, 0, func() error { return m.MemFS.Link(from, to) })
}

func (m *mount) Rename(from, to string) error {
	if m.disk.spoiled(from) {
		return syscall.EBADMSG
	}
	return m.do(Op{"rename", to}, 0, func() error {
		err := m.MemFS.Rename(from, to)
		if bad, _ := m.disk.badInode.Load().(string); err == nil && strings.HasPrefix(bad, from+"/") {
			m.disk.badInode.Store(to + bad[len(from):]) // it moves with its folder
		}
		return err
	})
}

func (m *mount) Remove(name string) error {
	return m.do(Op{"remove", name}, 0, func() error { return m.MemFS.Remove(name) })
}

func (m *mount) RemoveAll(name string) error {
	if bad, _ := m.disk.badInode.Load().(string); strings.HasPrefix(bad, name+"/") {
		return syscall.EBADMSG
	}
	return m.do(Op{"remove", name}, 0, func() error { return m.MemFS.RemoveAll(name) })
}

func (m *mount) MkdirAll(name string, perm fs.FileMode) error {
	return m.do(Op{"mkdir", name}, 0, func() error { return m.MemFS.MkdirAll(name, perm) })
}

type file struct {
	vfs.File
	mount *mount
	path  string
	read  int64 // where Read goes on
}

// Preallocate needs room for the blocks that it adds. Writes within them then need none, unless the disk copies on write.
// Until they are written, they do not count as used.
func (f *file) Preallocate(offset, length int64) error {
	d := f.mount.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	path := strings.TrimSuffix(f.path, disk.TempSuffix)
	if d.copiesOnWrite || d.files != f.mount.MemFS {
		return nil
	} else if offset+length-max(offset, d.allocated[path]) > f.mount.free() {
		return syscall.ENOSPC
	}
	d.allocated[path] = max(d.allocated[path], offset+length)
	return nil
}

// needs returns how much room it takes to append some bytes. Blocks that were set aside are extra to a capacity that is set later.
func (f *file) needs(bytes int) int {
	d := f.mount.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := f.Stat()
	if err != nil || d.copiesOnWrite || d.capacity == Roomy || info.Size()+int64(bytes) > d.allocated[f.path] {
		return bytes
	}
	if f.mount.free() < int64(bytes) && d.files == f.mount.MemFS {
		d.capacity += int64(bytes)
	}
	return 0
}

func (f *file) Write(p []byte) (n int, err error) {
	op := Op{"write", f.path}
	err = f.mount.do(op, f.needs(len(p)), func() error {
		left, _ := f.mount.divert(op, p)
		n, err = f.File.Write(left)
		return err
	})
	return n, err
}

// WriteAt is taken to need no room. If it goes astray, the bytes that were there stay.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	op := Op{"write", f.path}
	err = f.mount.do(op, 0, func() error {
		left, astray := f.mount.divert(op, p)
		if astray {
			_, _ = f.File.ReadAt(left, offset)
		}
		n, err = f.File.WriteAt(left, offset)
		return err
	})
	return n, err
}

func (f *file) Sync() error {
	time.Sleep(f.mount.disk.timeToSync(f.path))
	f.mount.awaitHangs(f.path)
	return f.mount.do(Op{"sync", f.path}, 0, f.File.Sync)
}

func (f *file) SyncData() error { return f.Sync() }
