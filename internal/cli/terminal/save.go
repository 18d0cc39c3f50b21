package terminal

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// linksMax is how many symbolic links Linux follows in one path.
const linksMax = 40

// Save lets write fill what path leads to, and returns once that is on disk.
//
// A regular file is private, and appears or is replaced only once it is whole. Standard output,
// a pipe, a device and a descriptor such as /dev/fd/3 cannot be replaced, so they are written in place.
func (t *Terminal) Save(path string, write func(io.Writer) error) error {
	return t.save(path, write, replaceFile)
}

// SaveBeside is Save, but destroys nothing. A file that had other contents is kept under its name and a number, which it returns.
func (t *Terminal) SaveBeside(path string, write func(io.Writer) error) (kept string, _ error) {
	err := t.save(path, write, func(target string, write func(io.Writer) error) error {
		return replaceFile(target, func(w io.Writer) (err error) {
			written := sha256.New()
			if err = write(io.MultiWriter(w, written)); err == nil {
				kept, err = keepUnless(target, written.Sum(nil))
			}
			return err
		})
	})
	return kept, err
}

// keepUnless moves a file to the first free numbered name, unless it is missing, is empty or has some hash.
func keepUnless(path string, sum []byte) (kept string, _ error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err == nil { // one that cannot be read is kept too
		held := sha256.New()
		size, err := io.Copy(held, f)
		if err = errors.Join(err, f.Close()); err == nil && (size == 0 || bytes.Equal(held.Sum(nil), sum)) {
			return "", nil
		}
	}
	for n := 1; ; n++ {
		kept = fmt.Sprintf("%s.%d", path, n)
		if _, err := os.Lstat(kept); errors.Is(err, fs.ErrNotExist) {
			return kept, os.Rename(path, kept)
		} else if err != nil {
			return "", err
		}
	}
}

func (t *Terminal) save(path string, write func(io.Writer) error, replace func(string, func(io.Writer) error) error) error {
	if t.IsOutput(path) {
		if err := write(t.Out); err != nil {
			return err
		}
		return syncStream(fileOf(t.Out))
	}
	target, err := followLinks(path)
	if err != nil {
		return err
	}
	switch info, err := os.Stat(path); {
	case err == nil && info.IsDir():
		return exit.Fail(exit.Usage, "the name of a file in it", "%s is a folder", path)
	case err == nil && !info.Mode().IsRegular():
		return writeInPlace(path, 0, write)
	case isDescriptor(target):
		return writeInPlace(path, os.O_APPEND, write) // whoever opened it has emptied it, if that was wanted
	}
	return replace(target, write)
}

// IsOutput reports whether path is standard output, by any name. A summary must not be printed into it.
func (t *Terminal) IsOutput(path string) bool { return path == StandardStream || IsFile(t.Out, path) }

// IsFile reports whether path leads to the file that a stream reads or writes.
func IsFile(stream any, path string) bool {
	open, openErr := fileOf(stream).Stat()
	named, namedErr := os.Stat(path)
	return openErr == nil && namedErr == nil && os.SameFile(open, named)
}

// followLinks returns the name that path leads to, which need not exist yet. It stops at a descriptor.
func followLinks(path string) (string, error) {
	for range linksMax {
		dir, name := filepath.Split(path) // not cleaned: ".." after a link is the parent of the link's target
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 || isDescriptor(path) {
			return path, nil
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		} else if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

func isDescriptor(path string) bool {
	return strings.HasPrefix(path, "/proc/") || strings.HasPrefix(path, "/dev/fd/")
}

func replaceFile(path string, write func(io.Writer) error) error {
	dir := filepath.Dir(path)
	f, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer f.Cleanup()
	if err := write(f.File); err != nil {
		return err
	}
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir) // or a power cut could undo the rename
}

func writeInPlace(path string, flag int, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|flag, 0)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = syncStream(f)
	}
	return errors.Join(err, f.Close())
}

// syncStream syncs a regular file or a block device. Pipes and terminals have nothing to sync.
func syncStream(f *os.File) error {
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeDevice {
		return nil
	}
	return f.Sync()
}
