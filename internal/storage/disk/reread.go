package disk

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"syscall"

	"depotledger.example/depot/internal/storage/vfs"
)

// ErrReadsFail says that the disk is failing its reads for now, as when its link is reset. Nothing is known of the bytes.
var ErrReadsFail = errors.New("the disk is failing its reads")

const (
	// readAttempts is how often a read must fail, while others succeed, to be taken for a bad sector.
	readAttempts = 6
	// probeReads is how many of those others must succeed in a row, each time. Whatever share
	// of its reads a disk fails at random, it passes that test once in 10^11 reads at most.
	probeReads = 32
	// probedFilesMax bounds what one failed read costs a disk that is failing them all.
	probedFilesMax = 16
	// euclean is how ext4 and XFS report one corrupt inode. Only Linux has it.
	euclean = syscall.Errno(117)
)

// Unreadable reports whether err is a disk's or a file system's way of saying that it cannot give some stored bytes.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EILSEQ) ||
		runtime.GOOS == "linux" && errors.Is(err, euclean)
}

// BadInode reports whether err says that the file system's own record of a file is damaged. Only a check of the file system can remove that file.
func BadInode(err error) bool { return Unreadable(err) && !errors.Is(err, syscall.EIO) }

// Insist calls read, which reads from path, until a failure can be judged. Its error is Unreadable only if
// read has failed again and again while the disk read other bytes without fail. Otherwise it is ErrReadsFail.
func Insist(files vfs.FS, path string, read func() error) (err error) {
	steady := true
	for range readAttempts {
		if err = read(); !Unreadable(err) {
			return err
		}
		steady = steady && readsOthers(files, path)
	}
	if !steady {
		return fmt.Errorf("%w: %s: %v", ErrReadsFail, path, err)
	}
	return err
}

// readsOthers reports whether the disk reads some byte near path, every time. Only tables vouch for a table, since a store always has several.
func readsOthers(files vfs.FS, path string) bool {
	p, dir := probe{files: Impatient(files), left: probedFilesMax}, files.PathDir(path)
	if v, ok := files.(*Volume); ok {
		dir = v.dir
	}
	for _, err := files.Stat(dir); BadInode(err) && files.PathDir(dir) != dir; _, err = files.Stat(dir) { // it has nothing to read
		dir = files.PathDir(dir)
	}
	if strings.HasSuffix(path, TableSuffix) {
		p.suffix = TableSuffix
	}
	if p.folder(dir) {
		return p.steady
	}
	return p.suffix != "" && readsNewTable(p.files, files.PathDir(path))
}

// readsNewTable is for a store whose tables are so few and small that bad sectors may have taken them all. It writes
// one more, if some other file in its folder can be read. If the write fails, that file must do.
func readsNewTable(files vfs.FS, dir string) bool {
	p := probe{files: files, left: probedFilesMax}
	if !p.folder(dir) || !p.steady {
		return false
	}
	path := files.PathJoin(dir, scratchName()+TableSuffix)
	f, err := files.Create(path)
	if err == nil {
		defer files.Remove(path) // or the next start does
		_, err = f.Write([]byte{0})
		err = errors.Join(err, f.Sync(), f.Close())
	}
	return err != nil || p.file(path, 1) && p.steady
}

// A probe looks for one byte that can be read, in a file whose name has a suffix.
type probe struct {
	files  vfs.FS
	suffix string
	left   int
	steady bool // the byte that it found was read every time
}

func (p *probe) folder(dir string) bool {
	names, _ := p.files.List(dir) // a folder that cannot be listed is no evidence
	for _, name := range names {
		path := p.files.PathJoin(dir, name)
		switch info, err := p.files.Stat(path); {
		case err != nil || p.left == 0:
		case info.IsDir() && p.folder(path):
			return true
		case info.Mode().IsRegular() && info.Size() > 0 && strings.HasSuffix(name, p.suffix) && p.file(path, info.Size()):
			return true
		}
	}
	return false
}

func (p *probe) file(path string, size int64) bool {
	p.left--
	f, err := p.files.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	if _, can := f.(vfs.Uncacher); can { // a page in memory says nothing of the disk
		_ = f.SyncData() // only clean pages go; the file's writer is told of any error too
	}
	reads := func(offset int64) bool {
		vfs.Uncache(f)
		n, _ := f.ReadAt(make([]byte, 1), offset)
		return n > 0
	}
	for _, offset := range []int64{0, size - 1} {
		if p.steady = reads(offset); p.steady {
			for range probeReads {
				p.steady = p.steady && reads(offset)
			}
			return true
		}
	}
	return false
}
