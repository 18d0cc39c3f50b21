package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"

	"depotledger.example/depot/internal/storage/vfs"
)

// standInSuffix ends the name of a saved state whose own file has a bad inode, and so cannot be replaced.
const standInSuffix = ".anew"

// standIns is a file system on which such a stand-in takes its file's place. It does so for good,
// since a check of the file system may bring the file back with what it once held.
type standIns struct{ vfs.FS }

func (s standIns) Open(path string) (vfs.File, error) {
	if f, err := s.FS.Open(path + standInSuffix); !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	return s.FS.Open(path)
}

func (s standIns) Rename(from, to string) error {
	if _, err := s.Stat(to + standInSuffix); errors.Is(err, fs.ErrNotExist) {
		if err := s.FS.Rename(from, to); !BadInode(err) {
			return err
		}
	}
	return s.FS.Rename(from, to+standInSuffix)
}

// Lock takes a lock file, or its stand-in if it has a bad inode. Every process finds the same until the file system is checked.
func Lock(files vfs.FS, path string) (io.Closer, error) {
	lock, err := files.Lock(path)
	if BadInode(err) {
		return files.Lock(path + standInSuffix)
	}
	return lock, err
}

// Discard removes a folder. If a bad inode in it cannot be unlinked, what is left goes under a name that nothing reads.
func Discard(files vfs.FS, dir string) error {
	err := RemoveAll(files, dir)
	if parent := files.PathDir(dir); Unreadable(err) {
		if err = files.Rename(dir, files.PathJoin(parent, "unremovable-"+rand.Text())); err == nil {
			return SyncDir(files, parent)
		}
	}
	return err
}
