package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// The faults here are those of a disk that does not keep its word. They change
// files in place, so a member that is running meets them in the files that it has open.

// SectorBytes is the unit in which a disk becomes unreadable.
const SectorBytes = 512

// badSector begins an unreadable sector. Being in the file, it follows links,
// renames and power cuts, and a write over it mends the sector, as on a real disk.
var badSector = []byte("\xbaD5EC\x70r")

// A File is a file's path and its size.
type File struct {
	Path string
	Size int64
}

// Files returns the files that are not empty and whose path contains some text, the largest first.
func (d *Disk) Files(text string) []File {
	d.mu.Lock()
	defer d.mu.Unlock()
	found := slices.DeleteFunc(filesIn(d.files, "/"), func(f File) bool { return f.Size == 0 || !strings.Contains(f.Path, text) })
	slices.SortStableFunc(found, func(a, b File) int { return int(b.Size - a.Size) })
	return found
}

func filesIn(files vfs.FS, dir string) (found []File) {
	names, _ := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := files.PathJoin(dir, name)
		if info, err := files.Stat(path); err == nil && info.IsDir() {
			found = append(found, filesIn(files, path)...)
		} else if err == nil {
			found = append(found, File{path, info.Size()})
		}
	}
	return found
}

// Flip inverts one bit of the byte at an offset. Like Unreadable, it does nothing if there is no such byte.
func (d *Disk) Flip(path string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if data, err := disk.ReadFile(d.files, path); err == nil && offset < int64(len(data)) {
		overwrite(d.files, path, offset, []byte{data[offset] ^ 1<<(offset%8)})
	}
}

// Unreadable makes every read of the sector that holds an offset fail with an I/O error.
func (d *Disk) Unreadable(path string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hasBadSectors.Store(true)
	overwrite(d.files, path, offset/SectorBytes*SectorBytes, badSector)
}

// Faulty returns the files as a member finds them, with their unreadable sectors.
func (d *Disk) Faulty() vfs.FS { return d.mount(func() {}) }

// overwrite durably changes some bytes of a file, and never makes it longer.
func overwrite(files vfs.FS, path string, offset int64, data []byte) {
	if info, err := files.Stat(path); err == nil && offset < info.Size() {
		if f, err := files.OpenReadWrite(path); err == nil {
			_, err = f.WriteAt(bytes.Clone(data[:min(int64(len(data)), info.Size()-offset)]), offset)
			_ = errors.Join(err, f.Sync(), f.Close()) // a file in memory does not fail
		}
	}
}

// A stray is a write that the disk acknowledges, and does not make where it should.
type stray struct {
	chosen func(Op) bool
	to     *File // where it goes instead, with Size for the offset
}

// LoseWriteAt makes the next chosen write leave the file's bytes as they were, which at its end is zeros.
func (d *Disk) LoseWriteAt(chosen func(Op) bool) { d.addStray(stray{chosen, nil}) }

// MisdirectWriteAt is LoseWriteAt, but the bytes land at an offset in some other file.
func (d *Disk) MisdirectWriteAt(chosen func(Op) bool, path string, offset int64) {
	d.addStray(stray{chosen, &File{path, offset}})
}

func (d *Disk) addStray(s stray) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strays = append(d.strays, s)
}

// divert returns the bytes that a write leaves in its own file. It needs Disk.mu.
func (m *mount) divert(op Op, p []byte) (left []byte, astray bool) {
	d := m.disk
	i := slices.IndexFunc(d.strays, func(s stray) bool { return d.files == m.MemFS && s.chosen(op) })
	if i < 0 {
		return p, false
	}
	if to := d.strays[i].to; to != nil {
		overwrite(d.files, to.Path, to.Size, p)
	}
	d.strays = slices.Delete(d.strays, i, i+1)
	return make([]byte, len(p)), true
}

// A hang holds up the syncs of some files.
type hang struct{ text string }

// HangSyncs makes each sync of a file whose path contains some text wait until
// release, Mend or a power cut.
func (d *Disk) HangSyncs(text string) (release func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := &hang{text}
	d.hangs = append(d.hangs, h)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.hangs = slices.DeleteFunc(d.hangs, func(other *hang) bool { return other == h })
		d.unhung.Send()
	}
}

// awaitHangs returns when a sync of path may go on.
func (m *mount) awaitHangs(path string) {
	for d := m.disk; ; {
		d.mu.Lock()
		changed := d.unhung.Next()
		hung := d.files == m.MemFS && slices.ContainsFunc(d.hangs, func(h *hang) bool { return strings.Contains(path, h.text) })
		if d.mu.Unlock(); !hung {
			return
		}
		<-changed
	}
}

// ReadAt stops at an unreadable sector, as pread does.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if chosen := f.mount.disk.failingReads.Load(); chosen != nil && f.mount.disk.looking.Load() == 0 && (*chosen)(f.path, offset) {
		return 0, syscall.EIO
	}
	n, err := f.File.ReadAt(p, offset)
	if !f.mount.disk.hasBadSectors.Load() {
		return n, err
	}
	start := make([]byte, len(badSector))
	for at := offset / SectorBytes * SectorBytes; at < offset+int64(n); at += SectorBytes {
		if read, _ := f.File.ReadAt(start, at); bytes.Equal(start[:read], badSector) {
			return int(max(0, at-offset)), syscall.EIO
		}
	}
	return n, err
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	if f.read += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}
